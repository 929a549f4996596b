//! When operations are due. It never waits for answers, so a slow server cannot hide its delays by
//! slowing the benchmark down.

use std::io;
use std::os::fd::OwnedFd;
use std::str::FromStr;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub const RATE_MAX: u64 = 1_000_000_000;

/// A stretch of a run with one rate.
#[derive(Clone, Copy)]
pub struct Phase {
    pub rate: u64,
    pub seconds: u32,
}

impl FromStr for Phase {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(rate, seconds): (&str, &str)| {
            Some(Self { rate: rate.parse().ok()?, seconds: seconds.parse().ok()? })
        };
        let is_sound = |phase: &Self| phase.rate <= RATE_MAX && phase.seconds > 0;
        let phase = text.split_once(':').and_then(parse).filter(is_sound);
        phase.ok_or("give a rate and a number of seconds, such as 500000:10")
    }
}

/// One thread's share of evenly spaced operations.
pub struct Schedule {
    pub start: Instant,
    pub rate: u64,
    /// This thread's next operation, counted over all threads.
    pub next: u64,
    pub threads: u64,
    pub total: u64,
}

impl Schedule {
    pub fn next_due(&self) -> Option<Instant> {
        let nanos = || u128::from(self.next) * 1_000_000_000 / u128::from(self.rate);
        (self.next < self.total).then(|| self.start + Duration::from_nanos_u128(nanos()))
    }

    /// Takes the next operation if it is due by `now`, and says when it was.
    pub fn take_due(&mut self, now: Instant) -> Option<Instant> {
        self.next_due().filter(|&due| due <= now).inspect(|_| self.next += self.threads)
    }

    pub fn left(&self) -> u64 {
        self.total.saturating_sub(self.next).div_ceil(self.threads)
    }
}

/// Tokio's timers round up to a millisecond, which would be most of a read's measured latency.
pub struct Alarm(AsyncFd<OwnedFd>);

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` stays open and the same until it is dropped, and nothing replaces
        // it.
        #[allow(unsafe_code)]
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) };
        Ok(Self(timer?))
    }

    /// Always lets other tasks run, even if the time has passed.
    pub async fn sleep_until(&self, time: Instant) -> io::Result<()> {
        // A wait of zero would disarm it.
        let wait = time.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = Timespec::try_from(wait).map_err(io::Error::other)?;
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
        self.0.readable().await?.clear_ready();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_falls_behind_keeps_the_times_that_its_operations_were_due() {
        let start = Instant::now();
        let at = |millis| start + Duration::from_millis(millis);
        let mut second_of_two = Schedule { start, rate: 100, next: 1, threads: 2, total: 8 };
        let taken = Vec::from_iter(std::iter::from_fn(|| second_of_two.take_due(at(55))));
        assert_eq!(taken, [at(10), at(30), at(50)]);
        assert_eq!((second_of_two.next_due(), second_of_two.left()), (Some(at(70)), 1));
    }
}
