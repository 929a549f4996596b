//! How long reads wait for each other, to share a round of the barrier.
//!
//! A round costs as much as a hundred reads. So while reads keep coming, a round begins only once
//! their waits add up to what it is worth: soon at a busy replica, and later at a quiet one. Readers
//! who each wait for their answers bring no more in that time, and are not held back.

use std::time::Duration;

use stratum_host::Instant;

/// What all the reads of a round wait for it to begin, together.
const WAITS_WORTH_A_ROUND: Duration = Duration::from_millis(30);
/// Each round also brings each client another message, so closer ones cost more than they save.
const GAP_MIN: Duration = Duration::from_micros(900);
const GAP_MAX: Duration = Duration::from_micros(1500);
/// The gap and the usual round together stay within this, so far zones and slow rounds shorten the gap.
const DELAY_MAX: Duration = Duration::from_micros(2200);
/// [Patient](super::patience) readers also wait until they are so many, within wider limits. It is a
/// count, so that a greater number who each wait for their answers cannot keep the gap wide.
const READS_WORTH_A_ROUND: f64 = 64.0;
const PATIENT_GAP_MAX: Duration = Duration::from_micros(2500);
const PATIENT_DELAY_MAX: Duration = Duration::from_micros(2800);
/// But rounds that take much longer than the quickest have waited for a core, and more would make that
/// worse. The gap is at least half of that wait, up to this.
const CROWDED_GAP_MAX: Duration = Duration::from_millis(4);
/// The least round trip is forgotten by this much at each round.
const ROUND_TRIP_DRIFT: Duration = Duration::from_micros(10);
/// Rounds that are not spaced wait once in this time, to see whether more reads would come.
const TRIAL_PERIOD: Duration = Duration::from_millis(100);
/// Each gap in whose last third a read came earns a credit, and each other one costs one.
const CREDIT_MAX: u8 = 8;
/// How much of the past the rate keeps at each round.
const MEMORY: f64 = 0.9;

#[derive(Default)]
pub(super) struct ReadPace {
    pub is_patient: bool,
    last_began: Instant,
    /// How long after it was due the last round began. A busy loop's timers are late by half a gap.
    lateness: Duration,
    /// Sums over the latest rounds. Reads are counted in clumps, so one round says little of their rate.
    reads: f64,
    seconds: f64,
    least_round_time: Duration,
    mean_round_time: Duration,
    /// Rounds are spaced while there is any.
    credit: u8,
    next_trial: Instant,
    has_overlapped: bool,
}

impl ReadPace {
    /// When the next round may begin.
    pub fn due(&self) -> Instant {
        match self.credit {
            0 => self.last_began,
            _ => self.last_began + self.gap().saturating_sub(self.lateness),
        }
    }

    /// `reads` have come since the last round began, and the last of them at `last_arrival`.
    pub fn begin_round(&mut self, now: Instant, reads: u64, last_arrival: Instant) {
        let (gap, has_overlapped) = (self.gap(), std::mem::take(&mut self.has_overlapped));
        let kept_coming = reads > 1 && (has_overlapped || now - last_arrival <= gap / 3);
        let was_spaced = self.credit > 0 && kept_coming;
        self.lateness =
            if was_spaced { (now - self.due()).min(gap * 2 / 3) } else { Duration::ZERO };
        if self.credit > 0 {
            self.credit =
                if kept_coming { (self.credit + 1).min(CREDIT_MAX) } else { self.credit - 1 };
            self.next_trial = now + TRIAL_PERIOD;
        } else if reads > 1 && now >= self.next_trial {
            self.credit = 1;
        }
        self.reads = self.reads * MEMORY + reads as f64;
        self.seconds =
            self.seconds * MEMORY + (now - self.last_began).min(2 * GAP_MAX).as_secs_f64();
        self.last_began = now;
    }

    /// `has_overlapped` says that a read waits for the next round already.
    pub fn end_round(&mut self, took: Duration, has_overlapped: bool) {
        let (least, mean) = (self.least_round_time, self.mean_round_time);
        self.least_round_time = took.min(least + ROUND_TRIP_DRIFT.max(least / 64));
        // One stall must not widen the gaps after it.
        self.mean_round_time = (mean * 31 + took.min(2 * mean + DELAY_MAX)) / 32;
        self.has_overlapped |= has_overlapped;
    }

    fn gap(&self) -> Duration {
        // A gap gathers `gap / spacing` reads, which wait half of it each.
        let spacing = self.seconds / self.reads.max(1.0);
        let squared = 2.0 * WAITS_WORTH_A_ROUND.as_secs_f64() * spacing;
        let worthy = Duration::from_secs_f64(squared.sqrt()).clamp(GAP_MIN, GAP_MAX);
        let wait_for_cores = self.mean_round_time.saturating_sub(self.least_round_time);
        let allowed = DELAY_MAX.saturating_sub(self.mean_round_time);
        let crowded = (wait_for_cores / 2).min(CROWDED_GAP_MAX);
        worthy.min(allowed).max(crowded).max(self.patient_gap(spacing))
    }

    fn patient_gap(&self, spacing_seconds: f64) -> Duration {
        if !self.is_patient {
            return Duration::ZERO;
        }
        let worthy = Duration::from_secs_f64(READS_WORTH_A_ROUND * spacing_seconds);
        worthy.min(PATIENT_GAP_MAX).min(PATIENT_DELAY_MAX.saturating_sub(self.mean_round_time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean gap in µs, under a steady stream of so many reads a second. Rounds take the times in
    /// `round_micros` by turns, and each begins `late_micros` after it is due.
    fn mean_gap(rate: f64, round_micros: &[u64], late_micros: u64) -> u128 {
        mean_gap_of(ReadPace::default(), rate, round_micros, late_micros)
    }

    fn mean_gap_of(mut pace: ReadPace, rate: f64, round_micros: &[u64], late_micros: u64) -> u128 {
        let mut now = Instant::default();
        let mut began = now;
        for (round, &took) in round_micros.iter().cycle().take(2000).enumerate() {
            let last = now;
            now = pace.due().max(last) + Duration::from_micros(late_micros.max(1));
            pace.begin_round(now, ((now - last).as_secs_f64() * rate).max(2.0) as u64, now);
            pace.end_round(Duration::from_micros(took), true);
            began = if round == 999 { now } else { began };
        }
        (now - began).as_micros() / 1000
    }

    #[test]
    fn the_gap_follows_the_rate_however_late_the_timers_are() {
        for late in [0, 200, 500] {
            assert_eq!(mean_gap(25_000.0, &[200], late), 1500);
            assert!((1080..1110).contains(&mean_gap(50_000.0, &[200], late)));
            assert_eq!(mean_gap(1_000_000.0, &[200], late), 900);
        }
    }

    #[test]
    fn reads_that_are_counted_in_clumps_get_the_gap_of_their_rate() {
        let (mut pace, mut now) = (ReadPace::default(), Instant::default());
        for reads in [2, 398].repeat(50) {
            now = now + Duration::from_millis(1);
            pace.begin_round(now, reads, now);
        }
        assert_eq!(pace.gap(), GAP_MIN);
    }

    #[test]
    fn patient_readers_wait_for_longer_only_if_they_are_few_and_the_servers_near() {
        let gap = |rate, round_micros| {
            mean_gap_of(
                ReadPace { is_patient: true, ..Default::default() },
                rate,
                &[round_micros],
                0,
            )
        };
        assert_eq!(gap(20_000.0, 200), 2500);
        assert!((1590..1650).contains(&gap(40_000.0, 200)));
        assert_eq!(gap(100_000.0, 200), mean_gap(100_000.0, &[200], 0));
        assert!((390..410).contains(&gap(20_000.0, 2400)));
    }

    #[test]
    fn many_patient_readers_who_wait_for_their_answers_get_no_wider_gap() {
        let [brisk, patient] = [false, true].map(|is_patient| {
            let (mut pace, mut now) =
                (ReadPace { is_patient, ..Default::default() }, Instant::default());
            for _ in 0..200 {
                now = now + pace.gap();
                pace.begin_round(now, 100, now);
            }
            pace.gap()
        });
        assert_eq!(patient, brisk);
    }

    #[test]
    fn distance_shortens_the_gap() {
        assert!((1190..1210).contains(&mean_gap(25_000.0, &[1000], 0)));
        assert!(mean_gap(25_000.0, &[2400], 0) < 10);
    }

    #[test]
    fn waits_for_a_core_widen_the_gap_and_one_stall_does_not() {
        assert!((2500..3100).contains(&mean_gap(25_000.0, &[200, 8000, 8000, 8000], 0)));
        let mut one_stall = [200; 2000];
        one_stall[1500] = 1_000_000;
        assert_eq!(mean_gap(25_000.0, &one_stall, 0), 1500);
    }
}
