//! Whether the loops get the cores that they ask for. If not, more of them only get in each other's way.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// A thread's CPU time takes a system call, so only one stretch of work in so many is timed.
const SAMPLED_EVERY: u32 = 4;
/// About how much of the work that was timed is remembered.
const MEMORY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct CpuShare {
    stretches: u32,
    worked: Duration,
    on_a_core: Duration,
    is_short: bool,
}

pub(super) struct Sample(Instant, Duration);

impl CpuShare {
    /// Whether the loops have lately spent over a quarter of their working time off their cores.
    pub fn is_short(&self) -> bool {
        self.is_short
    }

    /// Before a stretch of work on this thread.
    pub fn begin(&mut self, now: Instant) -> Option<Sample> {
        self.stretches = self.stretches.wrapping_add(1);
        self.stretches.is_multiple_of(SAMPLED_EVERY).then(|| Sample(now, thread_time()))
    }

    pub fn end(&mut self, Sample(began, used): Sample, now: Instant) {
        if self.worked > MEMORY {
            let kept = MEMORY.div_duration_f64(self.worked) / 2.0;
            (self.worked, self.on_a_core) =
                (self.worked.mul_f64(kept), self.on_a_core.mul_f64(kept));
        }
        self.worked += now - began;
        self.on_a_core += thread_time().saturating_sub(used);
        self.is_short = self.on_a_core * 4 < self.worked * 3;
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
