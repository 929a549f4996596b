//! How many loops a node's work needs, by the CPU time that they have lately had.
//!
//! A backlog cannot tell that. Each loop makes the others' work dearer, since they pass its data and
//! locks between cores, so loops that join for a backlog make more of one.
//! `journal/decisions/speed/fewer-loops-and-honest-gaps.md` has the figures.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// The loops should be this busy at most.
const UTILIZATION_MAX: f32 = 0.8;
/// The same in a surge, whose height the loops cannot show until there are enough of them.
const SURGE_UTILIZATION_MAX: f32 = 0.52;
/// It is a surge while the short average is this many times the long one, and for a while after.
const SURGE_RATIO: f32 = 1.3;
const SURGE_LASTS: Duration = Duration::from_millis(30);
/// The time constants of the two averages.
const DECAY_TIMES: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(30)];
/// To read a thread's CPU time is a system call.
const READING_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct Demand {
    /// The short average, and the long one.
    cores: [f32; 2],
    updated: Instant,
    surge_until: Instant,
}

impl Demand {
    pub fn new(now: Instant) -> Self {
        Self { cores: [0.0; 2], updated: now, surge_until: now }
    }

    pub fn add(&mut self, cpu_time: Duration, now: Instant) {
        for (cores, decay_time) in self.cores.iter_mut().zip(DECAY_TIMES) {
            let kept = |age: Duration| (-age.div_duration_f32(decay_time)).exp();
            *cores = *cores * kept(now - self.updated) + (1.0 - kept(cpu_time));
        }
        self.updated = self.updated.max(now);
        let [short, long] = &mut self.cores;
        if *short > SURGE_RATIO * *long {
            self.surge_until = now + SURGE_LASTS;
        }
        // Else loops that are still needed would leave when the surge ends.
        if now < self.surge_until {
            *long = long.max(*short);
        }
    }

    pub fn is_met_by(&self, loops: usize) -> bool {
        let ([_, long], is_surge) = (self.cores, self.updated < self.surge_until);
        long <= loops as f32 * if is_surge { SURGE_UTILIZATION_MAX } else { UTILIZATION_MAX } * crate::knob!("util", 80) as f32 / 80.0
    }
}

/// Of the thread that made it, from that thread's start.
pub(super) struct CpuClock {
    last_reading: Duration,
    read_at: Instant,
}

impl CpuClock {
    pub fn for_new_thread() -> Self {
        Self { last_reading: Duration::ZERO, read_at: Instant::now() }
    }

    /// What the thread has used since the last reading, unless that was just now. One long piece of
    /// work is no demand for many loops, so it counts for little.
    pub fn read(&mut self, now: Instant) -> Option<Duration> {
        (now - self.read_at >= READING_INTERVAL).then(|| {
            let reading = clock_gettime(ClockId::ThreadCPUTime);
            let reading = Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32);
            self.read_at = now;
            reading
                .saturating_sub(std::mem::replace(&mut self.last_reading, reading))
                .min(DECAY_TIMES[0])
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The loops that are needed after each stretch of so many milliseconds on so many cores.
    fn loops_after<const N: usize>(stretches: [(u32, f32); N]) -> [usize; N] {
        let mut now = Instant::now();
        let mut demand = Demand::new(now);
        stretches.map(|(millis, cores)| {
            for _ in 0..10 * millis {
                now += Duration::from_micros(100);
                demand.add(Duration::from_micros(100).mul_f32(cores), now);
            }
            (1..100).find(|&loops| demand.is_met_by(loops)).unwrap()
        })
    }

    #[test]
    fn the_loops_follow_the_load_both_ways() {
        assert_eq!(loops_after([(200, 0.3), (200, 1.0), (200, 3.9), (200, 0.3)]), [1, 2, 5, 1]);
    }

    #[test]
    fn a_surge_gets_another_loop_within_milliseconds() {
        assert_eq!(loops_after([(200, 0.3), (3, 1.0), (3, 2.0), (3, 3.0)]), [1, 2, 3, 4]);
    }

    #[test]
    fn the_loops_that_a_surge_needs_outlast_it() {
        for millis in 10..200 {
            assert!(loops_after([(200, 0.3), (millis, 3.9)])[1] >= 5, "after {millis} ms");
        }
    }

    #[test]
    fn a_brief_lull_or_burst_changes_nothing() {
        assert_eq!(loops_after([(200, 2.1), (3, 0.0), (3, 3.0)]), [3, 3, 3]);
    }
}
