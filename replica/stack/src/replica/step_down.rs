//! A replica that seems to play but gets nowhere, while others could serve its clients.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use super::{Replica, Shared};
use crate::{Failure, FailureKind};

impl Replica {
    /// Why it is not [in service](Self::check_in_service). Other nodes know it by these words.
    pub const AWAITS_AUDIT: &str = "this replica has met damage, and serves once another replica \
                                    is seen to have the same rows; try another node";

    /// While stepped down it refuses reads and commands, and its layers get no view. It plays on as
    /// best it can. Each call with `true` tells those in flight that their outcome is unknown.
    pub fn set_stepped_down(&self, is_stepped_down: bool) {
        self.shared.is_stepped_down.store(is_stepped_down, Relaxed);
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
        self.shared.is_unaudited.load(SeqCst)
    }

    /// Fails while it is stepped down, or its store awaits an audit.
    pub fn check_in_service(&self) -> Result<(), Failure> {
        self.shared.check_in_service()
    }
}

impl Shared {
    pub(crate) fn check_in_service(&self) -> Result<(), Failure> {
        if self.is_unaudited.load(SeqCst) {
            return Err(FailureKind::Unavailable.because(Replica::AWAITS_AUDIT));
        }
        if self.is_stepped_down.load(Relaxed) {
            let why = "this replica is stuck, or its disk hangs; try another node";
            return Err(FailureKind::Unavailable.because(why));
        }
        Ok(())
    }
}
