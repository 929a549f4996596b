//! Background work that belongs to someone.

use std::task::Poll;

/// A running task. Dropping this stops it, so a component's tasks end with the component.
#[must_use = "dropping a task stops it; keep it, or call `detach`"]
pub struct Task {
    stop: Option<Box<dyn FnOnce() + Send + Sync>>,
}

impl Task {
    /// For a [`Machine`](crate::Machine): `stop` must end the task, later, without running it.
    pub fn stopped_by(stop: impl FnOnce() + Send + Sync + 'static) -> Self {
        Self { stop: Some(Box::new(stop)) }
    }

    /// Lets the task run until it ends or its node does.
    pub fn detach(mut self) {
        self.stop = None;
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        if let Some(stop) = self.stop.take() {
            stop();
        }
    }
}

/// Lets other tasks run. A loop that may never have to wait calls this once a turn.
pub async fn yield_now() {
    let mut yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
