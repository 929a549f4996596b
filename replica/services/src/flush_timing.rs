//! When a replica flushes its store.
//!
//! Each flush makes a file, and every few files make the store rewrite a level. So a store that is
//! being written to puts its flush off. A large one waits until its write buffer is full, and drains by
//! itself. The log is kept meanwhile, and a restart plays it again, so that wait has bounds.

use std::time::Duration;

use stratum_host::Instant;

/// A smaller store has one level, which is cheap to rewrite.
const LARGE_STORE_BYTES: u64 = 1 << 30;
/// A store is busy if so much was played between two looks. A large one is with far less.
const BUSY_BYTES: u64 = 4 << 20;
const LARGE_BUSY_BYTES: u64 = 64 << 10;
/// A flush waits for no more of the log than this, or than this fraction of the store.
const LOG_BYTES_MAX: u64 = 256 << 20;
const LOG_STORE_SHARE: u64 = 32;
/// How many times a small store puts its flush off.
const DELAYS_MAX: u32 = 3;

pub(crate) struct FlushTiming {
    /// How long a large store may.
    wait_max: Duration,
    played_at_look: u64,
    /// Between the last two looks.
    played_lately: u64,
    /// The first flush is not put off, or a node that restarts often would replay ever more.
    last_flush: Option<Flush>,
}

struct Flush {
    at: Instant,
    played: u64,
    later_looks: u32,
}

impl FlushTiming {
    pub fn new(wait_max: Duration) -> Self {
        Self { wait_max, played_at_look: 0, played_lately: 0, last_flush: None }
    }

    /// Takes all the bytes that the replica has played.
    pub fn look(&mut self, played: u64) {
        self.played_lately = played - std::mem::replace(&mut self.played_at_look, played);
        self.last_flush.iter_mut().for_each(|flush| flush.later_looks += 1);
    }

    /// Whether any store would be busy with that. To ask a store its size wakes another thread.
    pub fn has_played_much(&self) -> bool {
        self.is_busy(LARGE_STORE_BYTES)
    }

    pub fn is_busy(&self, store_bytes: u64) -> bool {
        let is_large = store_bytes >= LARGE_STORE_BYTES;
        self.played_lately >= if is_large { LARGE_BUSY_BYTES } else { BUSY_BYTES }
    }

    /// For a busy store.
    pub fn may_put_off(&self, store_bytes: u64, now: Instant) -> bool {
        self.last_flush.as_ref().is_some_and(|flush| {
            let has_time = match store_bytes >= LARGE_STORE_BYTES {
                true => now - flush.at < self.wait_max,
                false => flush.later_looks <= DELAYS_MAX,
            };
            let log_bytes_max = LOG_BYTES_MAX.max(store_bytes / LOG_STORE_SHARE);
            has_time && self.played_at_look - flush.played < log_bytes_max
        })
    }

    /// A drain counts as one.
    pub fn note_flush(&mut self, now: Instant) {
        self.last_flush = Some(Flush { at: now, played: self.played_at_look, later_looks: 0 });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With a look every ten seconds, after the first flush.
    fn seconds_between_flushes(store_bytes: u64, bytes_per_second: u64) -> u64 {
        let mut timing = FlushTiming::new(Duration::from_secs(240));
        let at = |seconds| Instant::default() + Duration::from_secs(seconds);
        assert!(!timing.may_put_off(store_bytes, at(0)));
        timing.note_flush(at(0));
        let is_flushed = |&seconds: &u64| {
            timing.look(seconds * bytes_per_second);
            !(timing.is_busy(store_bytes) && timing.may_put_off(store_bytes, at(seconds)))
        };
        (10..).step_by(10).find(is_flushed).unwrap()
    }

    #[test]
    fn a_large_store_waits_for_minutes_unless_it_is_quiet_or_its_log_grows_long() {
        let rates = [100, 100_000, 2_000_000, 20_000_000];
        assert_eq!(rates.map(|it| seconds_between_flushes(22 << 30, it)), [10, 240, 240, 40]);
        assert_eq!(rates.map(|it| seconds_between_flushes(100 << 20, it)), [10, 10, 40, 20]);
    }
}
