//! How many loops a busy node needs. It goes by their CPU time, since loops that wait for a core
//! seem busy, and are not helped by more.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// It is long against the bursts that read rounds and apply batches make.
const WINDOW: Duration = Duration::from_millis(30);
/// Reading a thread's CPU time takes a system call.
const REPORT_PERIOD: Duration = Duration::from_millis(1);
/// Of a core, for each loop.
const PERCENT_MAX: u32 = 65;

thread_local! {
    /// When this thread last reported, and its CPU time then.
    static REPORTED: Cell<(Instant, Duration)> = Cell::new((Instant::now(), Duration::ZERO));
}

pub(super) struct Utilization {
    since: Instant,
    /// By all loops together.
    used: Duration,
    loops_needed: u32,
}

impl Utilization {
    pub fn since(now: Instant) -> Self {
        Self { since: now, used: Duration::ZERO, loops_needed: 1 }
    }

    pub fn loops_needed(&self) -> u32 {
        self.loops_needed
    }

    /// Every loop calls this between its pieces of work.
    pub fn report(&mut self, now: Instant) {
        let (last, before) = REPORTED.get();
        if now - last >= REPORT_PERIOD {
            let used = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or(before);
            REPORTED.set((now, used));
            self.add(used.saturating_sub(before), now);
        }
    }

    fn add(&mut self, used: Duration, now: Instant) {
        self.used += used;
        if now - self.since >= WINDOW {
            let filled = (self.used * 100).div_duration_f64((now - self.since) * PERCENT_MAX);
            *self = Self { loops_needed: filled as u32 + 1, ..Self::since(now) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_loops_that_are_needed_follow_the_cores_that_are_used() {
        let mut now = Instant::now();
        let mut utilization = Utilization::since(now);
        for (cores, needed) in [(0.4, 1), (0.9, 2), (3.0, 5), (0.0, 1)] {
            now += WINDOW;
            utilization.add(WINDOW.mul_f64(cores), now);
            assert_eq!(utilization.loops_needed(), needed);
        }
    }
}
