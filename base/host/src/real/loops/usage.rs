//! Where a loop's time has gone: on its core, asleep by choice, or stalled.
//!
//! The kernel counts a wait in its own run queue. It knows nothing of a wait for a core that the
//! hypervisor has withheld, so that is what is left over. A wait for a disk or a lock is among it.

use std::fs::File;
use std::mem::{replace, take};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// To read a thread's CPU time is a system call.
const READING_INTERVAL: Duration = Duration::from_millis(1);
/// Shorter waits are normal: a halted core takes a tenth of this to end a nap.
const STALL_MIN: Duration = Duration::from_millis(1);
/// One long piece of work, or one pause of the process, is no reason for many loops.
const COUNTED_MAX: Duration = Duration::from_millis(5);
/// The run queue's count is dear to read, so that is done only for this long after a stall.
const ATTENTION_SPAN: Duration = Duration::from_secs(1);

/// Of one loop, between two readings.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Usage {
    pub cpu_time: Duration,
    /// A stall behind other threads of this machine.
    pub queued: Duration,
    /// Any other stall.
    pub withheld: Duration,
}

/// The kernel's totals for one thread.
pub(super) trait ThreadTimes {
    fn cpu_time(&self) -> Duration;
    fn queued(&self) -> Option<Duration>;
}

pub(super) struct ThisThread;

impl ThreadTimes for ThisThread {
    fn cpu_time(&self) -> Duration {
        let reading = clock_gettime(ClockId::ThreadCPUTime);
        Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32)
    }

    fn queued(&self) -> Option<Duration> {
        thread_local! {
            static SCHEDSTAT: Option<File> = File::open("/proc/thread-self/schedstat").ok();
        }
        let mut text = [0; 80];
        let length = SCHEDSTAT.with(|it| rustix::io::pread(it.as_ref()?, &mut text, 0).ok())?;
        let nanos = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(Duration::from_nanos(nanos))
    }
}

pub(super) struct UsageClock {
    read_at: Instant,
    /// Since then.
    rested: Duration,
    /// The totals then.
    cpu_time: Duration,
    queued: Option<Duration>,
    attentive_until: Instant,
}

impl UsageClock {
    /// For a thread that has just started.
    pub fn new(now: Instant) -> Self {
        let (rested, cpu_time, queued) = Default::default();
        Self { read_at: now, rested, cpu_time, queued, attentive_until: now }
    }

    /// The loop has chosen to sleep for so long. If it woke later, the rest was a stall.
    pub fn note_rest(&mut self, time: Duration) {
        self.rested += time;
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now - self.read_at >= READING_INTERVAL
    }

    /// A stall whose cause the kernel does not tell is left out.
    pub fn read(&mut self, thread: &impl ThreadTimes, now: Instant) -> Usage {
        let total = thread.cpu_time();
        let cpu_time = total.saturating_sub(replace(&mut self.cpu_time, total));
        let elapsed = now - replace(&mut self.read_at, now);
        let waited = elapsed.saturating_sub(cpu_time + take(&mut self.rested));
        if waited >= STALL_MIN {
            self.attentive_until = now + ATTENTION_SPAN;
        }
        let total = (now < self.attentive_until).then(|| thread.queued()).flatten();
        let queued = total.zip(replace(&mut self.queued, total));
        let queued = queued.map(|(total, earlier)| total.saturating_sub(earlier));
        let stall = |wait: Option<Duration>| {
            wait.filter(|&it| it >= STALL_MIN).unwrap_or_default().min(COUNTED_MAX)
        };
        Usage {
            cpu_time: cpu_time.min(COUNTED_MAX),
            queued: stall(queued),
            withheld: stall(queued.map(|queued| waited.saturating_sub(queued))),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[derive(Default)]
    struct FakeThread {
        cpu_time: Duration,
        queued: Option<Duration>,
        queue_readings: Cell<usize>,
    }

    impl ThreadTimes for FakeThread {
        fn cpu_time(&self) -> Duration {
            self.cpu_time
        }

        fn queued(&self) -> Option<Duration> {
            self.queue_readings.update(|it| it + 1);
            self.queued
        }
    }

    /// Each turn has the µs that it ran, rested, was queued and was withheld. Returns the last
    /// turn's µs on its core, queued and withheld.
    fn last_of(turns: &[[u64; 4]], thread: &mut FakeThread) -> [u128; 3] {
        let mut now = Instant::now();
        let (mut clock, mut usage) = (UsageClock::new(now), Usage::default());
        for turn in turns {
            let [ran, rested, queued, withheld] = turn.map(Duration::from_micros);
            now += ran + rested + queued + withheld;
            thread.cpu_time += ran;
            thread.queued = thread.queued.map(|it| it + queued);
            clock.note_rest(rested);
            usage = clock.read(thread, now);
        }
        [usage.cpu_time, usage.queued, usage.withheld].map(|it| it.as_micros())
    }

    fn with_schedstat() -> FakeThread {
        FakeThread { queued: Some(Duration::from_secs(7)), ..FakeThread::default() }
    }

    #[test]
    fn a_stall_is_put_down_to_its_cause() {
        let second_of = |turn| last_of(&[turn, turn], &mut with_schedstat());
        assert_eq!(second_of([600, 400, 0, 4000]), [600, 0, 4000]);
        assert_eq!(second_of([600, 400, 4000, 0]), [600, 4000, 0]);
        assert_eq!(second_of([600, 400, 2000, 3000]), [600, 2000, 3000]);
        assert_eq!(second_of([9000, 0, 0, 60_000_000]), [5000, 0, 5000]);
    }

    #[test]
    fn sleep_and_short_waits_are_no_stalls_and_cost_no_reading() {
        let mut thread = with_schedstat();
        assert_eq!(last_of(&[[600, 50_000, 300, 300]; 100], &mut thread), [600, 0, 0]);
        assert_eq!(thread.queue_readings.get(), 0);
    }

    #[test]
    fn a_stall_of_unknown_cause_is_left_out() {
        let (stalled, long_sleep) = ([600, 400, 4000, 0], [600, 2_000_000, 0, 0]);
        assert_eq!(last_of(&[stalled; 3], &mut FakeThread::default()), [600, 0, 0]);
        assert_eq!(last_of(&[stalled, long_sleep, stalled], &mut with_schedstat()), [600, 0, 0]);
    }
}
