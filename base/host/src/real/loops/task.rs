//! A task on the loops: how it starts, is polled and stops.

use std::cell::Cell;
use std::sync::OnceLock;

use async_task::{Builder, ScheduleInfo, WithInfo};
use futures::future::BoxFuture;

use crate::task_group::TaskGroup;
use crate::{Owner, Task};

/// A task that is ready. There is at most one of these for each.
pub(super) type Ready = async_task::Runnable<Facts>;

pub(super) struct Facts {
    group: TaskGroup,
    owner: OnceLock<Owner>,
}

impl Facts {
    /// Whose turns the task takes.
    pub fn place(&self) -> (TaskGroup, Option<Owner>) {
        (self.group, self.owner.get().copied())
    }
}

thread_local! {
    /// While a client's task that has no owner is polled: the one that it has asked for, if any.
    static ASSIGNED: Cell<Option<Option<Owner>>> = const { Cell::new(None) };
    /// The task that was woken during its own poll.
    static READY_AGAIN: Cell<Option<Ready>> = const { Cell::new(None) };
}

/// `queue` is given the task whenever it becomes ready, unless [`poll`] returns it.
pub(super) fn spawn(
    mut work: BoxFuture<'static, ()>,
    queue: impl Fn(Ready) + Send + Sync + 'static,
) -> Task {
    // A task is dropped with its last waker, so it keeps one.
    let mut waker = None;
    let work = std::future::poll_fn(move |context| {
        waker.get_or_insert_with(|| context.waker().clone());
        work.as_mut().poll(context)
    });
    let schedule = move |task, how: ScheduleInfo| match how.woken_while_running {
        true => READY_AGAIN.set(Some(task)),
        false => queue(task),
    };
    let facts = Facts { group: TaskGroup::current(), owner: OnceLock::new() };
    let builder = Builder::new().metadata(facts).propagate_panic(true);
    let (task, handle) = builder.spawn(|_| work, WithInfo(schedule));
    task.schedule();
    let handle = Detached(Some(handle));
    Task::stopped_by(move || handle.cancel())
}

/// Lets the task run on when this is dropped.
struct Detached(Option<async_task::Task<(), Facts>>);

impl Detached {
    fn cancel(mut self) {
        self.0 = None;
    }
}

impl Drop for Detached {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(async_task::Task::detach);
    }
}

/// Returns the task if it is ready again.
pub(super) fn poll(task: Ready) -> Option<Ready> {
    task.run();
    READY_AGAIN.take()
}

/// The same for a client's task, which may [`assign`] itself.
pub(super) fn poll_client(task: Ready) -> Option<Ready> {
    ASSIGNED.set(task.metadata().owner.get().is_none().then_some(None));
    let ready_again = task.metadata().group.enter(|| poll(task));
    if let (Some(Some(owner)), Some(task)) = (ASSIGNED.take(), &ready_again) {
        task.metadata().owner.get_or_init(|| owner);
    }
    ready_again
}

/// Says whether the running task had no owner. If so it must wake itself, to get this one.
pub(super) fn assign(owner: Owner) -> bool {
    let Some(earlier) = ASSIGNED.get() else { return false };
    ASSIGNED.set(Some(earlier.or(Some(owner))));
    true
}
