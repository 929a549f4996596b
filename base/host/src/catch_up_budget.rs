//! One budget of memory for all of a node's catching up, and for what it sends to peers that do.
//!
//! Those that are far behind take turns at it. Any other that finds no room goes on with one small
//! step at a time, and so do all if no turn comes. So a shard that is stuck with its reservation only
//! slows the rest, and nothing can deadlock.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::{Host, Instant};

/// More is reserved only while several shards catch up, or one is far behind.
const BUSY_BYTES: usize = 8 << 20;
/// Nobody waits for a turn once none has come for this long.
const PATIENCE: Duration = Duration::from_secs(1);

pub struct CatchUpBudget {
    free: Arc<Semaphore>,
    busy: Notify,
    last_turn: Mutex<Instant>,
}

/// Bytes of the budget, until it is dropped.
pub struct Reservation(OwnedSemaphorePermit);

impl Default for CatchUpBudget {
    fn default() -> Self {
        let free = Arc::new(Semaphore::new(Self::BYTES));
        Self { free, busy: Notify::new(), last_turn: Mutex::default() }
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

    /// Waits in line for as long as the line moves.
    pub async fn reserve_in_turn(&self, host: &Host, bytes: usize) -> Option<Reservation> {
        let mut reserving = pin!(self.reserve(bytes));
        loop {
            let last_turn = *self.last_turn.lock();
            tokio::select! {
                biased;
                reservation = &mut reserving => {
                    *self.last_turn.lock() = host.now();
                    return Some(reservation);
                }
                () = host.sleep_until(last_turn + PATIENCE) => {}
            }
            if *self.last_turn.lock() == last_turn {
                return None;
            }
        }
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
