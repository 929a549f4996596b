//! Limits on one client's memory, on its long steps, and on its costly calls.

use std::time::Duration;

use stratum_stack::{ClientId, Database, Failure, Turns};

use crate::Served;
use crate::limits::{over_budget, overloaded};

/// Clients share a thread by turns. A step longer than this would make too long a turn, so it also
/// leaves the thread idle for as long.
const UNPACED_WORK_MAX: Duration = Duration::from_millis(20);

impl<D: Database> Served<D> {
    /// Comes before a step that takes memory of the client's choosing, such as decoding a request.
    pub fn check_room_for(&self, bytes: usize) -> Result<(), Failure> {
        self.account.check_room_for(bytes).map_err(over_budget)
    }

    /// Whether [`pace`](Self::pace) would wait.
    pub fn is_paced(&self, work: Duration) -> bool {
        work > UNPACED_WORK_MAX
    }

    /// Comes before a step that cannot be interrupted, with an estimate of its `work`. The client
    /// is charged for the `bytes` that are held meanwhile.
    pub async fn pace(&self, work: Duration, bytes: usize) {
        if self.is_paced(work) {
            let _charge = self.account.hold(bytes);
            self.account.pace(self.host(), work).await;
        }
    }
}

/// Limits how many calls a client has under way, of those whose cost lies on other nodes or cannot
/// be known before. The rest wait, and take no more memory than any call.
pub(crate) struct CostlyCalls {
    /// Each has about two pages on their way to it.
    pub listings: Turns,
    /// Each makes the MetaStore write, and every node read the map again.
    pub changes_to_map: Turns,
    /// For [`Pinned::take_turn`](crate::Pinned::take_turn).
    pub large_copies: Turns,
    /// Each is a batch of a watch, from before it is read until it has been sent.
    pub large_batches: Turns,
}

impl Default for CostlyCalls {
    fn default() -> Self {
        Self {
            listings: Turns::for_each_client(8),
            changes_to_map: Turns::for_each_client(4),
            large_copies: Turns::for_each_client(1),
            large_batches: Turns::for_each_client(8),
        }
    }
}

impl<D: Database> Served<D> {
    /// The turn lasts until the result is dropped. A node's own calls need none.
    pub(crate) async fn take_turn(&self, turns: &Turns) -> Result<impl Send + use<D>, Failure> {
        let payer = self.account.payer();
        if payer == ClientId::default() {
            return Ok(None);
        }
        let turn = self.host().timeout(self.patience(), turns.take(payer)).await;
        turn.map(Some).map_err(|_| overloaded())
    }
}
