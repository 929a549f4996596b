//! Whether ranges that miss RocksDB's cache have lately been quick, as they are when the system's
//! page cache has their blocks.
//!
//! To hand such a range to another thread costs three times what it does, and a millisecond. RocksDB
//! cannot ask for a block without waiting, so this goes by how long the last ones took.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const QUICK: Duration = Duration::from_micros(500);
/// One this slow uses up all of the credit.
const STALL: Duration = Duration::from_millis(10);
/// A quick range earns one, and a slow one costs this many.
const SLOW_COST: u32 = 16;
const CREDIT_NEEDED: u32 = 4 * SLOW_COST;
const CREDIT_MAX: u32 = 2 * CREDIT_NEEDED;
/// If the disk hangs, no more than this many threads that serve clients hang with it.
const RISKS_MAX: usize = 2;

/// For one store.
#[derive(Default)]
pub(super) struct FetchTimes(Mutex<State>);

#[derive(Default)]
struct State {
    credit: u32,
    risks: usize,
}

/// A range that may wait for the disk, and the longest that any of its steps took.
pub(super) struct Fetch {
    times: Arc<FetchTimes>,
    is_risk: bool,
    longest: Duration,
}

impl FetchTimes {
    /// For a thread that may wait.
    pub fn begin(self: &Arc<Self>) -> Fetch {
        Fetch { times: self.clone(), is_risk: false, longest: Duration::ZERO }
    }

    /// For a thread that should not, if it probably will not.
    pub fn risk(self: &Arc<Self>) -> Option<Fetch> {
        let mut state = self.0.lock();
        (state.credit >= CREDIT_NEEDED && state.risks < RISKS_MAX).then(|| {
            state.risks += 1;
            Fetch { times: self.clone(), is_risk: true, longest: Duration::ZERO }
        })
    }
}

impl Fetch {
    pub fn time<T>(&mut self, step: impl FnOnce() -> T) -> T {
        let (began, result) = (Instant::now(), step());
        self.longest = self.longest.max(began.elapsed());
        result
    }
}

impl Drop for Fetch {
    fn drop(&mut self) {
        let mut state = self.times.0.lock();
        state.risks -= usize::from(self.is_risk);
        state.credit = match self.longest {
            took if took < QUICK => CREDIT_MAX.min(state.credit + 1),
            took if took < STALL => state.credit.saturating_sub(SLOW_COST),
            _ => 0,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_risk_is_taken_only_after_many_quick_fetches_and_by_few_at_once() {
        let times = Arc::<FetchTimes>::default();
        assert!(times.risk().is_none());
        (0..CREDIT_MAX).for_each(|_| drop(times.begin()));
        let mut risks = Vec::from_iter(std::iter::from_fn(|| times.risk()));
        assert_eq!(risks.len(), RISKS_MAX);

        risks[0].longest = QUICK;
        risks.clear();
        times.risk().expect("one slow fetch may be the scheduler's doing").longest = STALL;
        assert!(times.risk().is_none());
    }
}
