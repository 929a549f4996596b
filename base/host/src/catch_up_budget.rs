//! One budget of memory for all of a node's catching up, and for what it sends to peers that do.
//!
//! Whoever finds no room goes on with one small step at a time, and does not wait for others. So
//! a shard that is stuck with its reservation slows the rest a little, and nothing can deadlock.

use std::sync::Arc;

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// More is reserved only while several shards catch up, or one is far behind.
const BUSY_BYTES: usize = 8 << 20;

pub struct CatchUpBudget {
    free: Arc<Semaphore>,
    busy: Notify,
}

/// Bytes of the budget, until it is dropped.
pub struct Reservation(OwnedSemaphorePermit);

impl Default for CatchUpBudget {
    fn default() -> Self {
        Self { free: Arc::new(Semaphore::new(Self::BYTES)), busy: Notify::new() }
    }
}

impl CatchUpBudget {
    /// It keeps five players supplied, or a link of 25 Gbit/s busy over a round trip of 20 ms.
    pub const BYTES: usize = 64 << 20;
    /// How much of a log may be read at a time with no reservation.
    pub const SMALL_STEP_BYTES: usize = 256 << 10;

    pub fn try_reserve(&self, bytes: usize) -> Option<Reservation> {
        self.free.clone().try_acquire_many_owned(permits(bytes)).ok().map(|it| self.granted(it))
    }

    /// It goes before those that only try. It may never end, so the caller needs another way on.
    pub async fn reserve(&self, bytes: usize) -> Reservation {
        let permit = self.free.clone().acquire_many_owned(permits(bytes)).await;
        self.granted(permit.expect("the semaphore is never closed"))
    }

    /// Waits until much has been reserved at once, since this last returned. It is for one waiter.
    pub async fn until_busy(&self) {
        self.busy.notified().await;
    }

    fn granted(&self, permit: OwnedSemaphorePermit) -> Reservation {
        if Self::BYTES - self.free.available_permits() >= BUSY_BYTES {
            self.busy.notify_one();
        }
        Reservation(permit)
    }
}

impl Reservation {
    /// Gives back what a read turned out not to need.
    pub fn shrink_to(&mut self, bytes: usize) {
        drop(self.0.split(self.0.num_permits().saturating_sub(bytes)));
    }
}

fn permits(bytes: usize) -> u32 {
    bytes.min(CatchUpBudget::BYTES) as u32
}
