//! Spreads compaction out. At full speed it takes the whole disk for seconds, and the log's syncs
//! wait behind it. RocksDB's own limiter cannot be told how far behind compaction is.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// While no store has more unmerged files than start a compaction. Each further one adds a half.
const BYTES_PER_SECOND_MIN: f64 = 40e6;
const GROWTH: f64 = 1.5;
/// The pace is also this many times what the stores lately took in, since about as much will have to
/// be rewritten. A flood then needs no backlog to be kept up with.
const PACE_AN_INFLOW: f64 = 5.0;
/// The inflow is an average over about this long.
const INFLOW_MEMORY: Duration = Duration::from_secs(15);
/// A store's count of files is heeded for this long, unless a worse one comes.
const BACKLOG_LIFE: Duration = Duration::from_secs(15);
const SLEEP_MIN: Duration = Duration::from_millis(5);
/// The clock is read once in so many bytes.
const STEP_BYTES: usize = 32 << 10;

/// One pace for all of a node's stores, since they share its disk and its compaction threads.
pub(super) struct Throttle {
    state: Mutex<State>,
    uncharged_bytes: AtomicUsize,
}

struct State {
    backlog: u64,
    backlog_noted: Instant,
    /// In bytes a second, as of that time.
    inflow: (f64, Instant),
    /// When the bytes so far will have been paid for.
    paid_until: Instant,
}

impl Default for Throttle {
    fn default() -> Self {
        let now = Instant::now();
        let state = State { backlog: 0, backlog_noted: now, inflow: (0.0, now), paid_until: now };
        Self { state: state.into(), uncharged_bytes: 0.into() }
    }
}

impl Throttle {
    /// Some store has this many files more than start a compaction.
    pub fn note_backlog(&self, files: u64) {
        let mut state = self.state.lock();
        if files >= state.backlog || state.backlog_noted.elapsed() > BACKLOG_LIFE {
            (state.backlog, state.backlog_noted) = (files, Instant::now());
        }
    }

    /// Some store has taken in a file of this size.
    pub fn note_inflow(&self, bytes: usize) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.inflow = (state.inflow_at(now) + bytes as f64 / INFLOW_MEMORY.as_secs_f64(), now);
    }

    /// Called by a compaction for each row. It sleeps if that is ahead of the pace.
    pub fn pass(&self, bytes: usize) {
        if self.uncharged_bytes.fetch_add(bytes, Relaxed) + bytes < STEP_BYTES {
            return;
        }
        let ahead = self.state.lock().charge(self.uncharged_bytes.swap(0, Relaxed), Instant::now());
        if ahead > SLEEP_MIN {
            std::thread::sleep(ahead);
        }
    }
}

impl State {
    fn inflow_at(&self, now: Instant) -> f64 {
        let (inflow, noted) = self.inflow;
        inflow * (-now.saturating_duration_since(noted).div_duration_f64(INFLOW_MEMORY)).exp()
    }

    fn charge(&mut self, bytes: usize, now: Instant) -> Duration {
        let usual = BYTES_PER_SECOND_MIN.max(PACE_AN_INFLOW * self.inflow_at(now));
        let rate = usual * GROWTH.powi(self.backlog.min(32) as i32);
        // A little credit is kept, so that the time between two rows counts.
        let earliest = now.checked_sub(SLEEP_MIN).unwrap_or(now);
        self.paid_until =
            self.paid_until.max(earliest) + Duration::from_secs_f64(bytes as f64 / rate);
        self.paid_until.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_lifts_the_limit_and_a_better_count_does_not_hide_it() {
        let wait_with = |backlogs: &[u64]| {
            let throttle = Throttle::default();
            backlogs.iter().for_each(|&files| throttle.note_backlog(files));
            throttle.state.lock().charge(400_000_000, Instant::now())
        };
        assert!(wait_with(&[0]) > Duration::from_secs(9));
        assert!(wait_with(&[12]) < Duration::from_millis(100));
        assert!(wait_with(&[0, 12, 1]) < wait_with(&[1]));
    }

    #[test]
    fn a_flood_lifts_the_limit_for_as_long_as_it_lasts() {
        let wait_after = |pause| {
            let throttle = Throttle::default();
            throttle.note_inflow(3_000_000_000);
            let mut state = throttle.state.lock();
            let now = state.inflow.1 + pause;
            state.charge(400_000_000, now)
        };
        assert!(wait_after(Duration::ZERO) < Duration::from_secs(1));
        assert!(wait_after(Duration::from_secs(60)) > Duration::from_secs(4));
    }
}
