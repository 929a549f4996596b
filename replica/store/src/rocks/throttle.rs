//! Spreads compaction out. At full speed it takes the whole disk for seconds, and the log's syncs
//! wait behind it. RocksDB's own limiter cannot be told how far behind compaction is.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// While no store has more unmerged files than start a compaction. Each further one adds a half.
const BYTES_PER_SECOND_MIN: f64 = 40e6;
const GROWTH: f64 = 1.5;
/// A shard that has split takes twice its disk, and cannot move, until its stores are rewritten. So
/// that goes as fast as a snapshot does while clients wait.
const RECLAIM_BYTES_PER_SECOND_MIN: f64 = 100e6;
/// A store's count of files is heeded for this long, unless a worse one comes.
const BACKLOG_LIFE: Duration = Duration::from_secs(15);
/// Once a sync of the log has waited this long, compaction goes slower for a while. Five more files make
/// up for that, so it still keeps up, on a disk that is always slow too.
const SYNC_WAIT_MAX: Duration = Duration::from_millis(8);
const GIVES_WAY_FOR: Duration = Duration::from_secs(2);
const SLOWDOWN: f64 = 8.0;
const SLEEP_MIN: Duration = Duration::from_millis(5);
/// The clock is read once in so many bytes.
const STEP_BYTES: usize = 32 << 10;

/// One pace for all of a node's stores, since they share its disk and its compaction threads.
pub(super) struct Throttle {
    state: Mutex<State>,
    uncharged_bytes: AtomicUsize,
    sync_wait: Box<dyn Fn() -> Duration + Send + Sync>,
}

struct State {
    backlog: u64,
    backlog_noted: Instant,
    reclaims: usize,
    /// Where the disk is short of it, compaction does not give way.
    has_room: bool,
    gives_way_until: Instant,
    /// When the bytes so far will have been paid for.
    paid_until: Instant,
}

impl Default for Throttle {
    fn default() -> Self {
        let now = Instant::now();
        let state = Mutex::new(State {
            backlog: 0,
            backlog_noted: now,
            reclaims: 0,
            has_room: false,
            gives_way_until: now,
            paid_until: now,
        });
        Self { state, uncharged_bytes: 0.into(), sync_wait: Box::new(Duration::default) }
    }
}

impl Throttle {
    /// `sync_wait` says how long the log's oldest unfinished sync has taken.
    pub fn heeding(sync_wait: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self { sync_wait: Box::new(sync_wait), ..Self::default() }
    }

    pub fn note_room(&self, has_room: bool) {
        self.state.lock().has_room = has_room;
    }

    /// Some store has this many files more than start a compaction.
    pub fn note_backlog(&self, files: u64) {
        let mut state = self.state.lock();
        if files >= state.backlog || state.backlog_noted.elapsed() > BACKLOG_LIFE {
            (state.backlog, state.backlog_noted) = (files, Instant::now());
        }
    }

    pub fn hurry_during(&self, reclaim: impl FnOnce()) {
        self.state.lock().reclaims += 1;
        reclaim();
        self.state.lock().reclaims -= 1;
    }

    /// Called by a compaction for each row. It sleeps if that is ahead of the pace.
    pub fn pass(&self, bytes: usize) {
        if self.uncharged_bytes.fetch_add(bytes, Relaxed) + bytes < STEP_BYTES {
            return;
        }
        let now = Instant::now();
        if (self.sync_wait)() > SYNC_WAIT_MAX {
            self.state.lock().gives_way_until = now + GIVES_WAY_FOR;
        }
        let ahead = self.state.lock().charge(self.uncharged_bytes.swap(0, Relaxed), now);
        if ahead > SLEEP_MIN {
            std::thread::sleep(ahead);
        }
    }
}

impl State {
    fn charge(&mut self, bytes: usize, now: Instant) -> Duration {
        let rate = BYTES_PER_SECOND_MIN * GROWTH.powi(self.backlog.min(32) as i32);
        let rate = if self.has_room && now < self.gives_way_until { rate / SLOWDOWN } else { rate };
        let rate = if self.reclaims > 0 { rate.max(RECLAIM_BYTES_PER_SECOND_MIN) } else { rate };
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
    fn a_slow_sync_slows_it_for_a_while_unless_the_disk_is_short_of_room() {
        let seconds_owed = |sync_ms, has_room, later| {
            let throttle = Throttle::heeding(move || Duration::from_millis(sync_ms));
            throttle.note_room(has_room);
            let now = Instant::now();
            throttle.pass(STEP_BYTES);
            let mut state = throttle.state.lock();
            state.paid_until = now;
            state.charge(400_000_000, now + Duration::from_secs(later)).as_secs_f64().round()
        };
        assert_eq!(seconds_owed(20, true, 0), 80.0);
        assert_eq!(
            [seconds_owed(2, true, 0), seconds_owed(20, false, 0), seconds_owed(20, true, 600)],
            [10.0; 3]
        );
    }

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
    fn a_reclaim_quickens_the_pace_only_while_it_lasts() {
        let (throttle, now) = (Throttle::default(), Instant::now());
        let seconds_owed = || throttle.state.lock().charge(400_000_000, now).as_secs_f64().round();
        throttle.hurry_during(|| assert_eq!(seconds_owed(), 4.0));
        assert_eq!(seconds_owed(), 4.0 + 10.0);
    }
}
