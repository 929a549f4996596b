//! A host whose tasks run on further threads.

use std::sync::Arc;
use std::task::Waker;

use futures::future::BoxFuture;

use super::workers::Workers;
use crate::{Disk, Host, Instant, Machine, Network, Task, WallTime};

/// `host`, but with its tasks on up to `count` new threads, which start as the load needs them and
/// end when it does not. Any of them may run any task.
pub fn on_threads(host: &Host, name: &'static str, count: usize) -> Host {
    host.with_machine(|base| Arc::new(Threads { base, workers: Workers::new(name, count.max(1)) }))
}

struct Threads {
    base: Arc<dyn Machine>,
    workers: &'static Workers,
}

impl Machine for Threads {
    fn spawn(&self, task: BoxFuture<'static, ()>) -> Task {
        self.workers.spawn(task)
    }

    fn wake_after_poll(&self, waker: Waker) {
        self.workers.wake_after_poll(waker);
    }

    fn wake_next(&self, waker: Waker) {
        Workers::wake_next(waker);
    }

    fn now(&self) -> Instant {
        self.base.now()
    }

    fn wall_time(&self) -> WallTime {
        self.base.wall_time()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.base.sleep_until(deadline)
    }

    fn random(&self) -> u64 {
        self.base.random()
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.base.spawn_blocking(work);
    }

    fn spawn_isolated(&self, work: Box<dyn FnOnce() + Send>) {
        self.base.spawn_isolated(work);
    }

    fn network(&self) -> &dyn Network {
        self.base.network()
    }

    fn disk(&self) -> Arc<dyn Disk> {
        self.base.disk()
    }
}
