//! How much one client may retry after refusals for overload.
//!
//! So many calls may be backing off at once. That is too few for the backlog that a busy client has
//! after a failover, so successes also save up retries. In a lasting overload those add a tenth at most.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use stratum_table_api::limits::SMALL_BYTES_MAX;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const SUCCESSES_FOR_A_RETRY: usize = 10;
const SAVED_RETRIES_MAX: usize = 16 << 10;

pub(crate) struct RetryBudget {
    backing_off: Arc<Semaphore>,
    backing_off_max: usize,
    successes: AtomicUsize,
}

impl RetryBudget {
    pub fn new(backing_off_max: usize) -> Self {
        let backing_off = Arc::new(Semaphore::new(backing_off_max.min(Semaphore::MAX_PERMITS)));
        Self { backing_off, backing_off_max, successes: AtomicUsize::new(0) }
    }

    pub fn note_success(&self) {
        let one_more = |it| (it < SAVED_RETRIES_MAX * SUCCESSES_FOR_A_RETRY).then_some(it + 1);
        let _ = self.successes.fetch_update(Relaxed, Relaxed, one_more);
    }

    /// Lets a call of so many `bytes` retry for as long as it keeps the result.
    pub fn room_to_back_off(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let calls = calls_in(bytes).min(self.backing_off_max).max(1);
        self.backing_off.clone().try_acquire_many_owned(calls as u32).ok()
    }

    /// Pays for one retry of a call that has no such room, if enough is saved.
    pub fn spend(&self, bytes: usize) -> bool {
        let price = calls_in(bytes) * SUCCESSES_FOR_A_RETRY;
        self.successes.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(price)).is_ok()
    }
}

/// A node must read a request again at each retry, if only to refuse it.
fn calls_in(bytes: usize) -> usize {
    bytes.div_ceil(SMALL_BYTES_MAX).max(1)
}
