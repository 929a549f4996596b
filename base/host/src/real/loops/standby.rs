//! The thread that notices when every loop is held by its work, which they cannot do themselves.
//!
//! It sleeps on an alarm that the loops keep putting off, so it wakes only when they are held. It
//! then adds a loop. If no thread can be started it runs the control tasks itself, so that
//! heartbeats, seals and the MetaStore go on. It runs nothing else, so nothing can hold it.

use std::time::{Duration, Instant};

use super::{Loops, State};

/// Loops are held if none has looked at the sockets for this long. It is noticed within twice that.
const BLIND_TIME_MAX: Duration = Duration::from_millis(2);

impl Loops {
    /// Must come before any work that could hold its loop.
    pub(super) fn set_alarm(&self, state: &mut State) {
        if state.alarm_due.is_none_or(|due| due - state.now < BLIND_TIME_MAX) {
            state.alarm_due = Some(state.now + 2 * BLIND_TIME_MAX);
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
            (state.alarm_due, state.now) = (None, Instant::now());
            if state.is_a_loop_free() {
                continue;
            }
            if state.now - state.last_look >= BLIND_TIME_MAX && !self.add_loop(state) {
                self.look(state);
                let until = state.now + BLIND_TIME_MAX;
                while state.now < until
                    && let Some(task) = state.queues.take_any_control()
                {
                    self.reactor.handle().block_on(async { self.run_control(state, task) });
                }
                // A loop may have come free and gone to sleep meanwhile.
                self.add_loop_if_needed(state);
            }
            self.set_alarm(state);
        }
    }
}
