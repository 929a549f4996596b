//! How many loops a node's work needs, by the CPU time that they have lately had.
//!
//! A backlog cannot tell that. Each loop makes the others' work dearer, since they pass its data and
//! locks between cores, so loops that join for a backlog make more of one.
//! `journal/decisions/speed/fewer-loops-and-honest-gaps.md` has the figures.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::trial::{self, switch};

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
    wary_until: Instant,
    wariness: f32,
}

impl Demand {
    pub fn new(now: Instant) -> Self {
        Self { cores: [0.0; 2], updated: now, surge_until: now, wary_until: now, wariness: 0.0 }
    }

    pub fn note_stall(&mut self, (lost, queued): (Duration, Duration), now: Instant) {
        let kept = (-(now - self.wary_until).as_secs_f32() / trial::or('r', 3) as f32).exp();
        self.wary_until = self.wary_until.max(now);
        let net = lost.as_secs_f32() - queued.as_secs_f32() * trial::or('q', 100) as f32 / 100.0;
        self.wariness = (self.wariness * kept + net * trial::or('k', 20) as f32).clamp(0.0, trial::or('v', 200) as f32 / 100.0);
        self.wariness = if switch('w') == 0 { 0.0 } else if switch('w') == 3 { trial::or('v', 200) as f32 / 100.0 } else { self.wariness };
    }

    pub fn wariness(&self) -> f32 {
        self.wariness
    }

    pub fn is_wary(&self) -> bool {
        self.wariness > 0.4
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
        let usual = trial::or('u', (UTILIZATION_MAX * 100.0) as u64) as f32 / 100.0;
        if self.is_wary() {
            return loops >= trial::or('m', 1) as usize && long * (0.6 + self.wariness) <= loops as f32 * usual;
        }
        long <= loops as f32 * if is_surge { SURGE_UTILIZATION_MAX.min(usual) } else { usual }
    }
}

pub(super) struct CpuClock {
    last_reading: Duration,
    read_at: Instant,
    pub rested: Duration,
    schedstat: Option<std::fs::File>,
    last_queued: Duration,
}

impl CpuClock {
    pub fn for_new_thread() -> Self {
        let schedstat = std::fs::File::open("/proc/thread-self/schedstat").ok();
        let (last_reading, rested, last_queued) = Default::default();
        Self { last_reading, read_at: Instant::now(), rested, schedstat, last_queued }
    }

    fn newly_queued(&mut self) -> Option<Duration> {
        let mut text = [0; 80];
        let length = rustix::io::pread(self.schedstat.as_ref()?, &mut text, 0).ok()?;
        let nanos = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        let queued = Duration::from_nanos(nanos);
        Some(queued.saturating_sub(std::mem::replace(&mut self.last_queued, queued)))
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now - self.read_at >= READING_INTERVAL
    }

    pub fn read(&mut self, now: Instant) -> Option<(Duration, (Duration, Duration))> {
        use std::mem::{replace, take};
        (now - self.read_at >= READING_INTERVAL).then(|| {
            let reading = clock_gettime(ClockId::ThreadCPUTime);
            let reading = Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32);
            let used = reading.saturating_sub(replace(&mut self.last_reading, reading));
            let awake = (now - replace(&mut self.read_at, now)).saturating_sub(take(&mut self.rested));
            let queued = self.newly_queued().unwrap_or_default();
            let long_queued = if queued >= Duration::from_millis(1) { queued.min(DECAY_TIMES[0]) } else { Duration::ZERO };
            trial::add(5, long_queued.as_micros() as u64);
            let excused = if switch('w') == 2 { Duration::ZERO } else { queued };
            let lost = awake.saturating_sub(used + excused);
            let lost = if lost >= Duration::from_millis(1) { lost.min(DECAY_TIMES[0]) } else { Duration::ZERO };
            if !lost.is_zero() {
                trial::add(2, 1);
                trial::add(3, lost.as_micros() as u64);
            }
            let used = if switch('x') == 1 { used + lost } else { used };
            (used.min(DECAY_TIMES[0]), (lost, long_queued))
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
