//! Memory for large replies, which is reserved before they are read and held until they are written.

use std::sync::Arc;

use stratum_host::{CatchUpBudget, Reservation};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// So one peer cannot take the node's whole budget, and peers get their turns at it. It is half of a
/// strand's queue, which leaves the rest to messages.
const BYTES_MAX: usize = 8 << 20;

/// What one peer may have on one lane.
pub(crate) struct ReplyRoom {
    bytes: Arc<Semaphore>,
    /// One reply at a time needs none of the budget, which peers that do not read may be holding.
    assured: Arc<Semaphore>,
}

/// The room of one reply, until it is dropped.
pub(crate) struct ReplyCharge {
    _of_peer: OwnedSemaphorePermit,
    _of_node: Result<Reservation, OwnedSemaphorePermit>,
}

impl Default for ReplyRoom {
    fn default() -> Self {
        Self { bytes: Arc::new(Semaphore::new(BYTES_MAX)), assured: Arc::new(Semaphore::new(1)) }
    }
}

impl ReplyRoom {
    /// In the order of asking.
    pub async fn take(&self, budget: &CatchUpBudget, bytes: usize) -> ReplyCharge {
        let never_closed = "the semaphore is never closed";
        let of_peer = self.bytes.clone().acquire_many_owned(bytes.min(BYTES_MAX) as u32);
        let _of_peer = of_peer.await.expect(never_closed);
        let _of_node = tokio::select! {
            biased;
            reservation = budget.reserve(bytes) => Ok(reservation),
            turn = self.assured.clone().acquire_owned() => Err(turn.expect(never_closed)),
        };
        ReplyCharge { _of_peer, _of_node }
    }
}
