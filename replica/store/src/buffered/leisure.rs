//! Spreads out a drain that nobody waits for.
//!
//! At full speed it takes a whole core, and much of the disk. A lower priority does not keep it out of
//! the calls' way, and could not be raised again for a writer who comes to wait.
//! `journal/decisions/speed/loops-on-a-shared-host.md` has the figures.

use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;

/// After this the drain goes on at full speed, since the log is kept until it has ended.
const LEISURE_MAX: Duration = Duration::from_secs(4);
const STEP: Duration = Duration::from_micros(500);
/// A longer step has waited for the disk, or for a core.
const STEP_COUNTED_MAX: Duration = Duration::from_millis(2);
const PAUSE_A_STEP: u32 = 5;
/// How full the next buffer may be at the start of a drain that pauses, and at its end.
const FULLNESS_MAX: (f64, f64) = (0.125, 0.375);

#[derive(Default)]
pub(super) struct Leisure(Mutex<Option<Pace>>);

struct Pace {
    ends: Instant,
    step_began: Instant,
}

impl Leisure {
    pub fn begin(&self, now: Instant) {
        *self.0.lock() = Some(Pace { ends: now + LEISURE_MAX, step_began: now });
    }

    pub fn end(&self) {
        *self.0.lock() = None;
    }

    /// How long the drain should sleep now. `progress` gives the part of it that is done, and how full
    /// the next buffer is.
    pub fn pause(&self, now: Instant, progress: impl FnOnce() -> (f64, f64)) -> Option<Duration> {
        let worked =
            self.0.lock().as_ref().filter(|it| now < it.ends).map(|it| now - it.step_began);
        let worked = worked.filter(|&it| it >= STEP)?;
        let ((part_drained, fullness), (first, last)) = (progress(), FULLNESS_MAX);
        if fullness > first + (last - first) * part_drained {
            self.end();
            return None;
        }
        let pause = worked.min(STEP_COUNTED_MAX) * PAUSE_A_STEP;
        self.0.lock().as_mut()?.step_began = now + pause;
        Some(pause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many milliseconds a drain takes that has so many of work, while the next buffer fills at
    /// that rate a second.
    fn time_to_drain(leisure: &Leisure, millis: u32, fill_rate: f64) -> u128 {
        let (began, steps) = (Instant::default(), 10 * millis);
        let mut now = began;
        for step in 0..steps {
            now = now + Duration::from_micros(100);
            let fullness = (now - began).as_secs_f64() * fill_rate;
            let progress = || (f64::from(step) / f64::from(steps), fullness);
            now = now + leisure.pause(now, progress).unwrap_or_default();
        }
        (now - began).as_millis()
    }

    fn begun() -> Leisure {
        let leisure = Leisure::default();
        leisure.begin(Instant::default());
        leisure
    }

    #[test]
    fn a_drain_at_leisure_works_a_sixth_of_the_time_for_a_while() {
        assert_eq!(time_to_drain(&begun(), 300, 0.1), 1800);
        assert!((5300..5400).contains(&time_to_drain(&begun(), 2000, 0.0)));
    }

    #[test]
    fn a_flood_or_a_waiter_ends_the_leisure() {
        assert!(time_to_drain(&begun(), 300, 1.0) < 450);
        let awaited = begun();
        awaited.end();
        assert_eq!(time_to_drain(&awaited, 300, 0.0), 300);
    }
}
