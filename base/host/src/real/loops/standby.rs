//! The thread that notices when every loop is held by its work, which they cannot do themselves.
//!
//! It sleeps on an alarm that the loops keep putting off, so it wakes only when they are held. It
//! then adds a loop. It also runs the control tasks itself, so heartbeats, seals and the MetaStore
//! go on even if no thread can be started. It runs nothing else, so nothing can hold it.

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use super::{BLIND_TIME_MAX, Loops, Reactor, State};

pub(super) struct Alarm(OwnedFd);

impl Alarm {
    pub fn new() -> std::io::Result<Self> {
        Ok(Self(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?))
    }

    /// Zero switches it off.
    fn set(&self, after: Duration) {
        let it_value = Timespec { tv_sec: 0, tv_nsec: after.subsec_nanos().into() };
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once).expect("the time is valid");
    }

    fn wait(&self) {
        while rustix::io::read(&self.0, &mut [0; size_of::<u64>()]) == Err(Errno::INTR) {}
    }
}

impl Loops {
    /// Must come before any work that could hold its loop. That is noticed within twice the blind time.
    pub(super) fn set_alarm(&self, state: &mut State, now: Instant) {
        let is_far = state.alarm_due.is_some_and(|due| due - now >= BLIND_TIME_MAX);
        if crate::knob!("alarm", 1) == 1 && !is_far && state.reactor != Reactor::Waiting {
            state.alarm_due = Some(now + 2 * BLIND_TIME_MAX);
            self.alarm.set(2 * BLIND_TIME_MAX);
        }
    }

    /// For a loop that is about to wait in the reactor, and so sees all that the standby thread would.
    pub(super) fn clear_alarm(&self, state: &mut State) {
        if state.alarm_due.take().is_some() {
            self.alarm.set(Duration::ZERO);
        }
    }

    pub(super) fn stand_by(&'static self) {
        loop {
            self.alarm.wait();
            let state = &mut self.state.lock();
            let now = Instant::now();
            state.alarm_due = None;
            self.add_loop_if_needed(state, now);
            if state.is_blind(now) {
                self.poll(state, Reactor::Polling);
                if state.queues.begin_control() {
                    self.run_control(state);
                }
                // A loop may have gone to sleep meanwhile, and there may be control tasks left.
                self.add_loop_if_needed(state, Instant::now());
            }
            self.set_alarm(state, Instant::now());
        }
    }
}
