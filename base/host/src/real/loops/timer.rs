//! A timer of the kernel's. Unlike tokio's, it needs no loop to run.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::io::Errno;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

pub(super) struct Timer(OwnedFd);

impl Timer {
    pub fn new() -> io::Result<Self> {
        Ok(Self(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?))
    }

    /// It goes off once, in place of any earlier setting. Zero switches it off.
    pub fn set(&self, after: Duration) {
        let it_value = after.try_into().expect("the time is short");
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once).expect("the time is valid");
    }

    pub fn wait(&self) {
        while rustix::io::read(&self.0, &mut [0; size_of::<u64>()]) == Err(Errno::INTR) {}
    }
}
