//! What a loop does: it looks at the sockets, runs all that is ready, and sleeps.
//!
//! An idle node wakes for each message, so a lone client never waits. A loop that did so under load
//! would always be busy, at any rate. So there it reads its clients' sockets only once in each
//! *turn*, and all their reads share one round. It looks for its peers' messages far more often, so a
//! request waits for one turn to begin, and for none after that. In between it naps by the clock, which
//! spares senders the cost of waking it, and keeps it on its own core.

use std::future::poll_fn;
use std::task::Poll;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::MutexGuard;

use super::peer_sockets::OF_CONTROL;
use super::queues::Work;
use super::task::{self, Ready};
use super::{Locked, Loops, State, Watch};
use crate::control::as_control;
use crate::real::idle::IdleThreads;

/// A busy node's requests wait half of this.
const TURN: Duration = Duration::from_micros(800);
/// How often a busy node looks at the peers' sockets.
const LOOK_PERIOD: Duration = Duration::from_micros(150);
/// The node is busy if one look at the sockets leaves so many clients' tasks ready.
const BUSY_CLIENTS: usize = 4;
const BUSY_FOR: Duration = Duration::from_millis(8);

impl Loops {
    pub(super) fn note_busy(&self) {
        self.state.lock().busy_until = Instant::now() + BUSY_FOR;
    }

    /// A loop's life.
    pub(super) fn run(&'static self) {
        let state = &mut self.state.lock();
        loop {
            (state.is_loop_coming, state.now) = (false, Instant::now());
            self.work_while_needed(state);
            if IdleThreads::wait(state, |state| &mut state.idle).is_none() {
                return;
            }
        }
    }

    /// Returns when there is nothing to do, and another loop will see to what comes next.
    fn work_while_needed(&'static self, state: &mut Locked) {
        loop {
            if state.is_look_due() {
                self.look(state);
            }
            let now = state.now;
            state.utilization.report(now);
            state.queues.end_gathering_if_late(now);
            if state.queues.has_work() {
                self.run_ready_work(state);
                continue;
            }
            let (others, next_turn) = (state.loops(), state.next_turn);
            match next_turn {
                Some(_) if state.napping > 0 && others >= state.utilization.loops_needed() => {
                    return;
                }
                Some(next_turn) => self.nap(state, next_turn),
                None if state.is_a_loop_free() => return,
                None if state.queues.end_gathering() => {}
                None => self.wait(state),
            }
        }
    }

    /// Runs one piece, and more until none is ready or it is time to look at the sockets. Each has
    /// a poll of its own, and so a fresh budget from tokio that makes it yield on a full socket.
    fn run_ready_work(&'static self, state: &mut Locked) {
        self.reactor.handle().block_on(poll_fn(|context| {
            self.run_next(state);
            if !state.queues.has_work() {
                state.backlog_since = None;
            } else if !state.is_look_due() {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            Poll::Ready(())
        }));
    }

    fn run_next(&'static self, state: &mut Locked) {
        let began = state.now;
        let Some(work) = state.queues.take(began) else { return };
        state.running.push(began);
        state.backlog_since = state.queues.has_work().then(|| state.backlog_since.unwrap_or(began));
        self.add_loop_if_needed(state);
        match work {
            Work::Control(task) => self.run_control(state, task),
            Work::Job(job) => {
                self.set_alarm(state);
                unlocked(state, job);
            }
            Work::Client(task) => {
                self.set_alarm(state);
                let owner = task.metadata().owner.get().copied();
                let (ready_again, ended) = (unlocked(state, || task::poll_client(task)), state.now);
                state.queues.end_client(owner, ended - began, ready_again);
            }
        }
        let place = state.running.iter().position(|it| *it == began);
        state.running.swap_remove(place.expect("it was added above"));
    }

    pub(super) fn run_control(&'static self, state: &mut Locked, task: Ready) {
        OF_CONTROL.set(Some(&self.peer_sockets));
        let ready_again = unlocked(state, || as_control(|| task::poll(task)));
        OF_CONTROL.set(None);
        state.queues.end_control(ready_again);
    }

    /// Wakes the tasks that have something to do, of those whose time it is. Nobody else may be watching.
    pub(super) fn look(&self, state: &mut Locked) {
        state.watch = Watch::Looking;
        unlocked(state, || self.peer_sockets.wake_tasks());
        if state.next_turn.is_none_or(|due| due <= state.now) {
            unlocked(state, || self.reactor.block_on(tokio::task::yield_now()));
            state.begin_turn();
        }
        (state.watch, state.last_look) = (Watch::Nobody, state.now);
    }

    /// The more loops are napping already, the less this one is missed.
    fn nap(&self, state: &mut Locked, next_turn: Instant) {
        state.napping += 1;
        let (nap, turn_left) = (LOOK_PERIOD * state.napping, next_turn - state.now);
        // With none left, another loop is just beginning the turn.
        unlocked(state, || std::thread::sleep(turn_left.clamp(Duration::from_micros(1), nap)));
        state.napping -= 1;
    }

    fn wait(&self, state: &mut Locked) {
        self.clear_alarm(state);
        state.watch = Watch::Waiting;
        let waiting = async {
            tokio::select! {
                biased;
                () = self.peer_sockets.until_ready() => true,
                () = self.interrupt.notified() => false,
            }
        };
        let has_message = unlocked(state, || self.reactor.block_on(waiting));
        state.watch = Watch::Looking;
        if has_message {
            MutexGuard::unlocked(state, || self.peer_sockets.wake_tasks());
        }
        state.begin_turn();
        (state.watch, state.last_look) = (Watch::Nobody, state.now);
    }
}

impl State {
    /// Follows each look at the clients' sockets.
    fn begin_turn(&mut self) {
        if self.queues.clients_ready() >= BUSY_CLIENTS {
            self.busy_until = self.now + BUSY_FOR;
        }
        self.next_turn = (self.now < self.busy_until).then(next_turn);
    }

    fn is_look_due(&self) -> bool {
        let due = self.last_look + LOOK_PERIOD;
        self.watch == Watch::Nobody && self.now >= self.next_turn.map_or(due, |it| it.min(due))
    }
}

/// Then reads the clock, which is the one reading that `work` costs.
fn unlocked<T>(state: &mut Locked, work: impl FnOnce() -> T) -> T {
    let (result, ended) = MutexGuard::unlocked(state, || (work(), Instant::now()));
    state.now = state.now.max(ended);
    result
}

/// Turns follow the wall clock. Where clocks agree, a peer's question finds the node awake, and the
/// answer shares a packet with its own question.
fn next_turn() -> Instant {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Instant::now() + TURN - Duration::from_nanos((wall.as_nanos() % TURN.as_nanos()) as u64)
}
