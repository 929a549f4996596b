//! A replica that seems to play but gets nowhere, while others could serve its clients.

use super::{Event, Replica};
use crate::Failure;

impl Replica {
    /// While stepped down it refuses reads and commands, and its layers get no view. It plays on as
    /// best it can. Each call with `true` tells those in flight that their outcome is unknown.
    pub fn set_stepped_down(&self, is_stepped_down: bool) {
        self.shared.tell(Event::SteppedDown(is_stepped_down));
        if is_stepped_down {
            self.shared.inbox.abandon_in_flight();
        }
    }

    /// See [`Store::is_read_overdue`](stratum_store::Store::is_read_overdue).
    pub fn is_read_overdue(&self) -> bool {
        self.shared.store.is_read_overdue()
    }

    /// Whether its store has met damage and was tried again, even if it is not playing now.
    pub fn awaits_audit(&self) -> bool {
        self.shared.is_unaudited()
    }

    /// Fails while it is stepped down, or its store awaits an audit.
    pub fn check_in_service(&self) -> Result<(), Failure> {
        self.shared.check_in_service()
    }
}
