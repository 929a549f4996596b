//! The handle that protocol code is given.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::oneshot;

use crate::disk_health::DiskHealth;
use crate::{Disk, Instant, Metrics, Network, Task, WallTime};

/// With smaller batches, gathering saves too little for the time that it adds to each request.
const BUSY_THRESHOLD: usize = 24;

/// What a real or a simulated machine provides. Protocol code uses it through [`Host`].
pub trait Machine: Send + Sync + 'static {
    fn now(&self) -> Instant;
    fn wall_time(&self) -> WallTime;
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;
    fn random(&self) -> u64;
    fn spawn(&self, task: BoxFuture<'static, ()>) -> Task;
    /// Runs `work` where blocking holds up no task.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);
    /// Runs `work` where it holds up no task and no other work, even if it never returns.
    fn spawn_isolated(&self, work: Box<dyn FnOnce() + Send>);
    fn network(&self) -> &dyn Network;
    fn disk(&self) -> Arc<dyn Disk>;
    fn note_busy(&self) {}
    /// Whether [`Host::contain_panic`] may stop this panic.
    fn may_contain(&self, _panic: &(dyn Any + Send)) -> bool {
        true
    }
    /// Says that a rare path ran, so that a test can insist that it did.
    fn mark(&self, _path: &'static str) {}
    /// See [`Host::is_replayed`].
    fn is_replayed(&self) -> bool {
        false
    }
}

/// One node's view of the world. Clones share it.
#[derive(Clone)]
pub struct Host {
    pub(crate) machine: Arc<dyn Machine>,
    metrics: Metrics,
    pub(crate) disk_health: Arc<DiskHealth>,
    /// The logical time, as it would have been when the steady clock began.
    pub(crate) logical_base: Arc<AtomicU64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimedOut;

impl Host {
    pub fn new(machine: Arc<dyn Machine>) -> Self {
        let (metrics, disk_health, logical_base) = Default::default();
        Self { machine, metrics, disk_health, logical_base }
    }

    /// This host, metrics and all, on a machine that wraps its own.
    pub(crate) fn with_machine(
        &self,
        wrap: impl FnOnce(Arc<dyn Machine>) -> Arc<dyn Machine>,
    ) -> Self {
        Self { machine: wrap(self.machine.clone()), ..self.clone() }
    }

    /// The steady clock.
    pub fn now(&self) -> Instant {
        self.machine.now()
    }

    pub fn wall_time(&self) -> WallTime {
        self.machine.wall_time()
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep_until(self.now() + duration)
    }

    pub fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.machine.sleep_until(deadline)
    }

    /// Gives up on `work` after `limit`. No timer is set for work that is ready at once.
    pub async fn timeout<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, TimedOut> {
        tokio::select! {
            biased;
            result = work => Ok(result),
            () = async { self.sleep(limit).await } => Err(TimedOut),
        }
    }

    /// 64 random bits, fit for secrets on a real host.
    pub fn random(&self) -> u64 {
        self.machine.random()
    }

    /// Between half of `duration` and all of it, so that nodes do not retry in step.
    pub fn jitter(&self, duration: Duration) -> Duration {
        duration / 2 + duration * (self.random() % 1024) as u32 / 2048
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> Task {
        self.machine.spawn(Box::pin(self.enter(task)))
    }

    /// Runs blocking `work` away from the tasks. It starts now, and runs to its end even if the
    /// returned future is dropped.
    pub fn unblock<T, W>(&self, work: W) -> impl Future<Output = T> + Send + use<T, W>
    where
        T: Send + 'static,
        W: FnOnce() -> T + Send + 'static,
    {
        let (work, result) = with_result(work);
        self.machine.spawn_blocking(work);
        result
    }

    /// Like [`unblock`](Self::unblock), for work that computes and may never return. It never
    /// waits for a thread, so the caller must bound how many it starts.
    pub fn isolate<T, W>(&self, work: W) -> impl Future<Output = T> + Send + use<T, W>
    where
        T: Send + 'static,
        W: FnOnce() -> T + Send + 'static,
    {
        let (work, result) = with_result(work);
        self.machine.spawn_isolated(work);
        result
    }

    pub fn network(&self) -> &dyn Network {
        self.machine.network()
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        self.machine.disk()
    }

    /// What this node shows at `/metrics`.
    pub fn metrics(&self) -> &Metrics {
        &self.metrics
    }

    /// Says that so many requests have just been served together. While that is over the busy
    /// threshold, the machine may keep messages waiting for a fraction of a millisecond, to serve
    /// more of them at once.
    pub fn note_batch(&self, requests: usize) {
        if requests >= BUSY_THRESHOLD {
            self.machine.note_busy();
        }
    }

    /// Says that a rare path ran, so that a simulation can insist that it did.
    pub fn mark(&self, path: &'static str) {
        self.machine.mark(path);
    }

    /// Whether the running task is a simulation's, which a seed must replay exactly. The simulator
    /// sorts the tasks that were woken together, so a scheduler of our own must let it see each wake.
    pub fn is_replayed(&self) -> bool {
        self.machine.is_replayed()
    }
}

fn with_result<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> (Box<dyn FnOnce() + Send>, impl Future<Output = T> + Send) {
    let (done, result) = oneshot::channel();
    let result = async move {
        match result.await {
            Ok(value) => value,
            // The work was dropped, which happens only as the node ends.
            Err(_) => std::future::pending().await,
        }
    };
    (Box::new(move || drop(done.send(work()))), result)
}
