//! Whether a busy node could do with one loop fewer.

use std::time::{Duration, Instant};

/// It is long against the bursts that read rounds and apply batches make.
const WINDOW: Duration = Duration::from_millis(30);
/// A loop leaves if the others would then work less than this share of the time.
const PERCENT_MAX: u32 = 70;

pub(super) struct Utilization {
    since: Instant,
    /// By all loops together.
    pub worked: Duration,
}

impl Utilization {
    pub fn since(now: Instant) -> Self {
        Self { since: now, worked: Duration::ZERO }
    }

    /// Whether so many `loops` would have been enough. It says so once in a window at most.
    pub fn needs_only(&mut self, loops: u32, now: Instant) -> bool {
        let window = now - self.since;
        window >= WINDOW
            && std::mem::replace(self, Self::since(now)).worked * 100 < window * loops * PERCENT_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loops_leave_one_at_a_time_until_the_rest_are_needed_and_the_last_stays() {
        for (cores, needed) in [(0.0, 1), (0.4, 1), (0.9, 2), (2.0, 3)] {
            let (began, mut loops) = (Instant::now(), 8);
            let mut utilization = Utilization::since(began);
            for tenth in 1..100 {
                utilization.worked += WINDOW.mul_f64(cores / 10.0);
                loops -= u32::from(utilization.needs_only(loops - 1, began + WINDOW / 10 * tenth));
                assert!(loops + tenth / 10 >= 8);
            }
            assert_eq!(loops, needed);
        }
    }
}
