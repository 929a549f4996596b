//! How long reads wait for each other, to share a round of the barrier.
//!
//! A round costs as much as a hundred reads. So while reads keep coming, a round begins only once
//! their waits add up to what it is worth: soon at a busy replica, and later at a quiet one. Readers
//! who each wait for their answers bring no more in that time, and are not held back.

use std::time::Duration;

use stratum_host::Instant;

/// What all the reads of a round wait for it to begin, together.
const WAITS_WORTH_A_ROUND: Duration = Duration::from_millis(30);
const GAP_MAX: Duration = Duration::from_micros(1500);
/// The gap and the round trip together stay within this, so far zones shorten the gap.
const DELAY_MAX: Duration = Duration::from_millis(2);
/// The least round trip is forgotten by this much at each round.
const ROUND_TRIP_DRIFT: Duration = Duration::from_micros(10);
/// Rounds that are not spaced wait once in this time, to see whether more reads would come.
const TRIAL_PERIOD: Duration = Duration::from_millis(100);
/// Each gap in whose last third a read came earns a credit, and each other one costs one.
const CREDIT_MAX: u8 = 8;

#[derive(Default)]
pub(super) struct ReadPace {
    last_began: Instant,
    /// The mean time between two reads.
    spacing: Duration,
    round_trip: Duration,
    /// Rounds are spaced while there is any.
    credit: u8,
    next_trial: Instant,
    has_overlapped: bool,
}

impl ReadPace {
    /// When the next round may begin.
    pub fn due(&self) -> Instant {
        self.last_began + if self.credit > 0 { self.gap() } else { Duration::ZERO }
    }

    /// `reads` have come since the last round began, and the last of them at `last_arrival`.
    pub fn begin_round(&mut self, now: Instant, reads: u64, last_arrival: Instant) {
        let kept_coming =
            std::mem::take(&mut self.has_overlapped) || now - last_arrival <= self.gap() / 3;
        if self.credit > 0 {
            self.credit = match reads > 1 && kept_coming {
                true => (self.credit + 1).min(CREDIT_MAX),
                false => self.credit.saturating_sub(1),
            };
            self.next_trial = now + TRIAL_PERIOD;
        } else if reads > 1 && now >= self.next_trial {
            self.credit = 1;
        }
        let spacing = (now - self.last_began).min(GAP_MAX).div_f64(reads.max(1) as f64);
        (self.spacing, self.last_began) = ((self.spacing * 7 + spacing) / 8, now);
    }

    /// `has_overlapped` says that a read waits for the next round already.
    pub fn end_round(&mut self, took: Duration, has_overlapped: bool) {
        stratum_host::stat!("r2.round_trip", took, 1);
        self.round_trip = took.min(self.round_trip + ROUND_TRIP_DRIFT.max(self.round_trip / 64));
        self.has_overlapped |= has_overlapped;
    }

    fn gap(&self) -> Duration {
        // A gap gathers `gap / spacing` reads, which wait half of it each.
        let squared = 2.0 * stratum_host::micros!("rworth", WAITS_WORTH_A_ROUND.as_micros() as i64).as_secs_f64() * self.spacing.as_secs_f64();
        let limit = stratum_host::micros!("rdelay", 2000).saturating_sub(self.round_trip).min(stratum_host::micros!("rgap", 1500));
        Duration::from_secs_f64(squared.sqrt()).min(limit)
    }
}
