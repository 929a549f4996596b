//! Spaces a proposer's batches, so that its player is never left with a backlog.
//!
//! A read waits until all that was committed before it has been applied. So in an overload writes
//! must wait before the log, where they hold up no read. The time that the player then has to spare
//! also lets other replicas make up for a hiccup.

use std::time::Duration;

use stratum_host::Instant;

use super::batch_size::{MEMORY, PLAYING_TIME};

/// The part of its time that a player is given work for.
const BUSY_SHARE_MAX: f64 = 0.9;
/// A proposer may take this part of that, however much the others send.
const OWN_SHARE_MIN: f64 = 0.15;
const GAP_MAX: Duration = PLAYING_TIME.saturating_mul(8);
/// Gaps grow with the lag, since the time that applying takes here is only a part of what a batch costs.
const LAG_THAT_DOUBLES_GAPS: Duration = PLAYING_TIME.saturating_mul(3);
const STRETCH_MAX: f64 = 16.0;

/// Its sums are over the latest apply batches.
#[derive(Default)]
pub(super) struct ApplyPace {
    /// How long committed entries are waiting to be applied.
    pub lag: Duration,
    weight: f64,
    seconds: f64,
    bytes: f64,
    own_bytes: f64,
    /// When the player will have had time for all that was sent.
    played_by: Instant,
}

impl ApplyPace {
    /// For each apply batch, whoever proposed its entries.
    pub fn note_applied(&mut self, weight: usize, bytes: usize, took: Duration) {
        // One stall must not slow the batches after it.
        let took = took.min(2 * self.time_to_play(weight) + PLAYING_TIME / 4);
        self.weight = self.weight * MEMORY + weight as f64;
        self.seconds = self.seconds * MEMORY + took.as_secs_f64();
        self.bytes = self.bytes * MEMORY + bytes as f64;
        self.own_bytes *= MEMORY;
    }

    /// Follows [`note_applied`](Self::note_applied), for each of the proposer's own entries.
    pub fn note_own(&mut self, bytes: usize) {
        self.own_bytes += bytes as f64;
    }

    pub fn note_sent(&mut self, weight: usize, now: Instant) {
        let own_share = (self.own_bytes / self.bytes.max(1.0)).clamp(OWN_SHARE_MIN, 1.0);
        let gap = self.time_to_play(weight).div_f64(own_share * BUSY_SHARE_MAX * stratum_host::knob!("share", 90) as f64 / 90.0);
        let excess = self.lag.saturating_sub(PLAYING_TIME);
        let stretch = STRETCH_MAX.min(1.0 + excess.div_duration_f64(LAG_THAT_DOUBLES_GAPS));
        self.played_by = self.played_by.max(now) + gap.min(GAP_MAX).mul_f64(stretch);
    }

    /// When the next batch may be sent, unless it may now. That is early enough for a late timer.
    pub fn wait_until(&self, now: Instant) -> Option<Instant> {
        let wait = (self.played_by - now).saturating_sub(stratum_host::micros!("play", 4000) * 3 / 4);
        (!wait.is_zero()).then(|| now + wait)
    }

    fn time_to_play(&self, weight: usize) -> Duration {
        Duration::from_secs_f64(
            weight as f64 * self.seconds / self.weight.max(weight as f64).max(1.0),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many batches of 4 ms are sent in the second second, if each is applied with so many others'.
    fn batches_sent(others: usize, stall_at: u64) -> usize {
        let mut pace = ApplyPace::default();
        let sends = (0..2000).filter(|&millis| {
            let now = Instant::after_boot(Duration::from_millis(millis));
            if millis == stall_at {
                pace.note_applied(1000, 0, Duration::from_secs(1));
            }
            if pace.wait_until(now).is_some() {
                return false;
            }
            pace.note_sent(1000, now);
            let all = 1 + others;
            pace.note_applied(1000 * all, 100 * all, PLAYING_TIME * all as u32);
            pace.note_own(100);
            millis >= 1000
        });
        sends.count()
    }

    #[test]
    fn proposers_together_leave_the_player_a_tenth_of_its_time_and_a_stall_costs_little() {
        assert!((224..=226).contains(&batches_sent(0, 0)));
        assert!((44..=46).contains(&batches_sent(4, 0)));
        assert!(batches_sent(0, 1100) > 220);
    }

    #[test]
    fn a_player_that_takes_twice_as_long_as_it_seems_to_is_kept_busy_with_a_short_backlog() {
        let (mut pace, mut idle_from, mut sent) = (ApplyPace::default(), Instant::default(), 0);
        for millis in 0..2000 {
            let now = Instant::after_boot(Duration::from_millis(millis));
            pace.lag = idle_from - now;
            assert!(pace.lag < 5 * PLAYING_TIME, "{:?} at {millis} ms", pace.lag);
            if pace.wait_until(now).is_none() {
                pace.note_sent(1000, now);
                pace.note_applied(1000, 100, PLAYING_TIME / 2);
                pace.note_own(100);
                (idle_from, sent) = (idle_from.max(now) + PLAYING_TIME, sent + 1);
            }
        }
        assert!(sent >= 495, "{sent}");
    }
}
