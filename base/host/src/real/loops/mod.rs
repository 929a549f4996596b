//! Runs a node's work on as few threads as its load needs.
//!
//! Waking a thread costs as much as dozens of requests do, and a task that moves to another finds
//! its data in no cache. So one *loop* runs control tasks, clients' tasks and brief apply batches
//! to completion: work that is woken wakes no thread if a loop is sure to come by. Another loop
//! joins in only when a backlog lasts, or when some work holds its thread. It stays until the others
//! could do without it, since a kernel may leave a thread that it has just woken on a busy core.
//! `journal/decisions/speed/loops-that-stay.md` has the alternatives.

mod clients;
mod machine;
mod peer_sockets;
mod queues;
mod standby;
mod task;
mod timer;
mod turn;
mod utilization;

use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Runtime;
use tokio::sync::Notify;

pub use self::machine::on_loops;
use self::peer_sockets::PeerSockets;
pub(super) use self::peer_sockets::adopt;
use self::queues::Queues;
use self::timer::Timer;
use self::utilization::Utilization;
use super::idle::IdleThreads;
use super::isolated::STACK_BYTES;

/// A backlog that has lasted this long gets another loop. It must last four times as long for each
/// loop beyond those that the load has lately needed.
const BACKLOG_TIME_MAX: Duration = Duration::from_millis(1);

struct Loops {
    name: &'static str,
    /// It has the timers and the clients' sockets, and runs only what a library gives to `tokio::spawn`.
    reactor: Runtime,
    /// Ends a wait in the reactor.
    interrupt: Notify,
    peer_sockets: PeerSockets,
    state: Mutex<State>,
    /// Wakes the standby thread.
    alarm: Timer,
}

struct State {
    queues: Queues,
    /// The latest reading of the clock by any loop.
    now: Instant,
    watch: Watch,
    /// At the peers' sockets.
    last_look: Instant,
    /// While the node is busy: when a loop is next to look at the clients' sockets and the timers.
    next_turn: Option<Instant>,
    busy_until: Instant,
    /// Since when there has always been work that another loop could take.
    backlog_since: Option<Instant>,
    /// When each piece of work that is running began.
    running: Vec<Instant>,
    /// A loop has been woken or started, and has yet to run.
    is_loop_coming: bool,
    napping: u32,
    utilization: Utilization,
    idle: IdleThreads<()>,
    alarm_due: Option<Instant>,
}

/// What the one loop that attends to the sockets is doing.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Watch {
    Nobody,
    /// It will be back at once.
    Looking,
    /// It sleeps until any message or timer.
    Waiting,
}

type Locked<'a> = MutexGuard<'a, State>;

impl Loops {
    /// They last as long as the process.
    fn new(name: &'static str, clients_max: usize) -> &'static Self {
        let advice = "no event loop could be made; raise the limit on open files";
        let (reactor, alarm) = (super::event_loop().expect(advice), Timer::new().expect(advice));
        let peer_sockets = (reactor.enter(), PeerSockets::new()).1.expect(advice);
        let (now, interrupt) = (Instant::now(), Notify::new());
        let state = Mutex::new(State {
            queues: Queues::new(clients_max),
            now,
            watch: Watch::Nobody,
            last_look: now,
            next_turn: None,
            busy_until: now,
            backlog_since: None,
            running: Vec::new(),
            is_loop_coming: false,
            napping: 0,
            utilization: Utilization::since(now),
            idle: IdleThreads::default(),
            alarm_due: None,
        });
        let loops = Self { name, reactor, interrupt, peer_sockets, state, alarm };
        let loops = &*Box::leak(Box::new(loops));
        assert!(loops.start_thread("standby", Self::stand_by), "raise the limit on threads");
        loops
    }

    fn enqueue(&'static self, push: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        push(&mut state);
        self.add_loop_if_needed(&mut state);
    }

    fn add_loop_if_needed(&'static self, state: &mut Locked) {
        if state.needs_loop() {
            self.add_loop(state);
        }
    }

    /// Says whether it did. Waking a thread takes long, so the lock is let go meanwhile.
    fn add_loop(&'static self, state: &mut Locked) -> bool {
        if state.watch == Watch::Waiting {
            state.watch = Watch::Looking;
            MutexGuard::unlocked(state, || self.interrupt.notify_one());
            return true;
        }
        state.backlog_since = None;
        let Ok(idle) = state.idle.choose(()) else {
            state.is_loop_coming = self.start_thread(self.name, Self::run);
            return state.is_loop_coming;
        };
        state.is_loop_coming = true;
        MutexGuard::unlocked(state, || idle.wake());
        true
    }

    /// Says whether it did. Those that there are can do the work, if more slowly.
    fn start_thread(&'static self, name: &str, life: fn(&'static Self)) -> bool {
        let thread = std::thread::Builder::new().name(name.into()).stack_size(STACK_BYTES);
        thread.spawn(move || life(self)).is_ok()
    }
}

impl State {
    fn needs_loop(&self) -> bool {
        if self.is_loop_coming || self.napping > 0 || !self.queues.has_work() {
            return false;
        }
        let spare = (self.loops() + 1).saturating_sub(self.utilization.loops_needed());
        let has_lasted = |since| self.now - since >= BACKLOG_TIME_MAX * 4_u32.saturating_pow(spare);
        self.loops() == 0
            || self.watch == Watch::Waiting
            || self.backlog_since.is_some_and(has_lasted)
    }

    /// How many are running work, watching the sockets or napping.
    fn loops(&self) -> u32 {
        self.running.len() as u32 + u32::from(self.watch != Watch::Nobody) + self.napping
    }

    /// Whether some loop runs nothing, and will look at the queues and the sockets when it is time.
    fn is_a_loop_free(&self) -> bool {
        self.watch != Watch::Nobody || self.is_loop_coming || self.napping > 0
    }
}
