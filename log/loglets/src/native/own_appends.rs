//! Whether the sequencer's own node is about to append. If so, forwarded records wait to share that round.

use std::time::Duration;

use stratum_host::{Instant, Pace};

/// An append this large was gathered from a stream of writes.
const BUSY_BYTES: usize = 4 << 10;
/// So were this many in a row, each about as long after the last as a [`Pace`] stretches its gap.
const PACED_APPENDS: u32 = 4;
const GAP_MIN: Duration = Pace::STRETCH_MAX.saturating_sub(Duration::from_millis(1));
const GAP_MAX: Duration = Pace::STRETCH_MAX.saturating_add(Duration::from_millis(2));

#[derive(Default)]
pub(super) struct OwnAppends {
    last: Instant,
    last_bytes: usize,
    paced: u32,
}

impl OwnAppends {
    pub fn note(&mut self, bytes: usize, now: Instant) {
        let is_paced = (GAP_MIN..GAP_MAX).contains(&(now - self.last));
        self.paced = if is_paced { self.paced.saturating_add(1) } else { 0 };
        (self.last, self.last_bytes) = (now, bytes);
    }

    /// Until when the next is worth waiting for, if at all.
    pub fn next_by(&self, now: Instant) -> Option<Instant> {
        let is_busy = self.last_bytes >= BUSY_BYTES || self.paced >= PACED_APPENDS;
        Some(self.last + GAP_MAX).filter(|&due| is_busy && now < due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expects_another(bytes: usize, gaps_ms: &[u64], after_ms: u64) -> bool {
        let (mut appends, mut now) = (OwnAppends::default(), Instant::default());
        for &gap in gaps_ms {
            now = now + Duration::from_millis(gap);
            appends.note(bytes, now);
        }
        appends.next_by(now + Duration::from_millis(after_ms)).is_some()
    }

    #[test]
    fn only_a_stream_that_goes_on_is_waited_for() {
        assert!(expects_another(BUSY_BYTES, &[100], 1));
        assert!(expects_another(100, &[100, 4, 3, 4, 4], 1));
        assert!(!expects_another(100, &[100, 4, 3, 4, 4], 6));
        assert!(!expects_another(100, &[100, 4, 4, 4, 1, 4], 1));
        assert!(!expects_another(100, &[100, 4, 4, 4, 9, 4], 1));
    }
}
