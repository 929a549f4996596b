//! Every task of the world, and which of them can run.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Wake, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;

use super::world::ProcessId;

pub(super) type TaskId = u64;
pub(super) type Work = BoxFuture<'static, ()>;

#[derive(Default)]
pub(super) struct Tasks {
    all: BTreeMap<TaskId, Slot>,
    last_id: TaskId,
    /// Has a lock of its own, so that a task can be woken while the world is locked.
    woken: Arc<Mutex<Vec<TaskId>>>,
    ready: Vec<TaskId>,
    /// Ready, but their process is paused.
    held: Vec<TaskId>,
    /// Stopped, and waiting to be dropped outside the world's lock.
    pub stopped: Vec<Work>,
    /// Whose task is being polled.
    pub running: Option<ProcessId>,
}

struct Slot {
    process: ProcessId,
    /// Absent while it is polled, and for the test's future, which the executor keeps.
    work: Option<Work>,
    signal: Arc<Signal>,
}

struct Signal {
    id: TaskId,
    queued: AtomicBool,
    woken: Arc<Mutex<Vec<TaskId>>>,
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.queued.swap(true, Ordering::Relaxed) {
            self.woken.lock().push(self.id);
        }
    }
}

/// A task taken out to be polled once.
pub(super) struct Turn {
    pub id: TaskId,
    pub process: ProcessId,
    pub work: Option<Work>,
    pub waker: Waker,
}

impl Tasks {
    pub fn add(&mut self, process: ProcessId, work: Option<Work>) -> TaskId {
        self.last_id += 1;
        let id = self.last_id;
        let signal = Arc::new(Signal { id, queued: false.into(), woken: self.woken.clone() });
        signal.wake_by_ref();
        self.all.insert(id, Slot { process, work, signal });
        id
    }

    pub fn stop(&mut self, id: TaskId) {
        self.stopped.extend(self.all.remove(&id).and_then(|slot| slot.work));
    }

    pub fn stop_all(&mut self, doomed: impl Fn(ProcessId) -> bool) {
        let slots = self.all.extract_if(.., |_, slot| doomed(slot.process));
        self.stopped.extend(slots.filter_map(|(_, slot)| slot.work));
    }

    pub fn release_held(&mut self) {
        self.ready.append(&mut self.held);
    }

    /// Draws one of the tasks that can run. The order in which they were woken plays no part.
    pub fn draw(
        &mut self,
        random: &mut SmallRng,
        is_paused: impl Fn(ProcessId) -> bool,
    ) -> Option<Turn> {
        let known = self.ready.len();
        self.ready.append(&mut self.woken.lock());
        self.ready[known..].sort_unstable();
        while !self.ready.is_empty() {
            let id = self.ready.swap_remove(random.random_range(0..self.ready.len()));
            let Some(Slot { process, work, signal }) = self.all.get_mut(&id) else { continue };
            if is_paused(*process) {
                self.held.push(id);
                continue;
            }
            signal.queued.store(false, Ordering::Relaxed);
            let waker = signal.clone().into();
            return Some(Turn { id, process: *process, work: work.take(), waker });
        }
        None
    }

    /// Takes back a task that has more to do, unless it was stopped during its turn.
    pub fn put_back(&mut self, id: TaskId, work: Work) {
        match self.all.get_mut(&id) {
            Some(slot) => slot.work = Some(work),
            None => self.stopped.push(work),
        }
    }
}
