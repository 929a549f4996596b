//! Whether ranges that miss RocksDB's cache have lately been quick, as they are when the system's
//! page cache has their blocks.
//!
//! To hand such a range to another thread costs three times what it does, and a millisecond. RocksDB
//! cannot ask for a block without waiting, so this goes by how long the last ones took.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

const QUICK: Duration = Duration::from_micros(500);
/// One this slow uses up all of the credit.
const STALL: Duration = Duration::from_millis(10);
/// A quick range earns one, and a slow one costs this many.
const SLOW_COST: u32 = 16;
const CREDIT_NEEDED: u32 = 4 * SLOW_COST;
const CREDIT_MAX: u32 = 2 * CREDIT_NEEDED;

/// If the disk hangs, so many of a node's threads for clients hang with it. It has one for each core.
pub(super) static RISKS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(std::thread::available_parallelism().map_or(0, |cores| (cores.get() / 4).min(2)))
});

/// For one store.
#[derive(Default)]
pub(super) struct FetchTimes {
    credit: Mutex<u32>,
}

/// A range that may wait for the disk, and the longest that any of its steps took.
pub(super) struct Fetch<'a> {
    times: &'a FetchTimes,
    longest: Duration,
    _risk: Option<SemaphorePermit<'a>>,
}

impl FetchTimes {
    /// For a thread that may wait.
    pub fn begin(&self) -> Fetch<'_> {
        Fetch { times: self, longest: Duration::ZERO, _risk: None }
    }

    /// For a thread that should not, if it probably will not.
    pub fn risk<'a>(&'a self, risks: &'a Semaphore) -> Option<Fetch<'a>> {
        let risk = (*self.credit.lock() >= CREDIT_NEEDED).then(|| risks.try_acquire().ok())??;
        Some(Fetch { times: self, longest: Duration::ZERO, _risk: Some(risk) })
    }
}

impl Fetch<'_> {
    pub fn time<T>(&mut self, step: impl FnOnce() -> T) -> T {
        let (began, result) = (Instant::now(), step());
        self.longest = self.longest.max(began.elapsed());
        result
    }
}

impl Drop for Fetch<'_> {
    fn drop(&mut self) {
        let mut credit = self.times.credit.lock();
        *credit = match self.longest {
            took if took < QUICK => CREDIT_MAX.min(*credit + 1),
            took if took < STALL => credit.saturating_sub(SLOW_COST),
            _ => 0,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_risk_is_taken_only_after_many_quick_fetches_and_by_few_at_once() {
        let (times, permits) = (FetchTimes::default(), Semaphore::new(2));
        assert!(times.risk(&permits).is_none());
        (0..CREDIT_MAX).for_each(|_| drop(times.begin()));
        let mut risks = Vec::from_iter(std::iter::from_fn(|| times.risk(&permits)));
        assert_eq!(risks.len(), 2);

        risks[0].longest = QUICK;
        risks.clear();
        times.risk(&permits).expect("one slow fetch may be the scheduler's doing").longest = STALL;
        assert!(times.risk(&permits).is_none());
    }
}
