//! Groups of clients' tasks, which share a node's threads equally.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::Host;

/// A task is in the group of the task that spawned it. The default is for a node's own tasks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct TaskGroup(u64);

thread_local! {
    static CURRENT: Cell<TaskGroup> = const { Cell::new(TaskGroup(0)) };
}

impl TaskGroup {
    pub fn new() -> Self {
        static ISSUED: AtomicU64 = AtomicU64::new(0);
        Self(ISSUED.fetch_add(1, Relaxed) + 1)
    }

    pub fn current() -> Self {
        CURRENT.get()
    }

    /// The tasks that `work` spawns are in this group.
    pub fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        let outer = CURRENT.replace(self);
        let result = work();
        CURRENT.set(outer);
        result
    }
}

impl Host {
    /// Like [`run`](Self::run), for the server of one port. On [loops](crate::real::on_loops), it and
    /// all the tasks that descend from it have one share of the threads, however many clients they serve.
    pub fn run_as_group<W>(&self, work: W) -> impl Future<Output = W::Output> + Send + use<W>
    where
        W: Future<Output: Send> + Send + 'static,
    {
        TaskGroup::new().enter(|| self.run(work))
    }
}
