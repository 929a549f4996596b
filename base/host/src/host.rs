//! The handle that protocol code is given.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::oneshot;

use crate::disk_health::DiskHealth;
use crate::node_window::NodeWindow;
use crate::{CatchUpBudget, Disk, Instant, Metrics, Network, Task, WallTime};

/// With smaller batches, gathering saves too little for the time that it adds to each request.
const BUSY_THRESHOLD: usize = 24;

/// What a real or a simulated machine provides. Protocol code uses it through [`Host`].
pub trait Machine: Send + Sync + 'static {
    fn now(&self) -> Instant;
    fn wall_time(&self) -> WallTime;
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;
    fn random(&self) -> u64;
    fn spawn(&self, task: BoxFuture<'static, ()>) -> Task;
    /// See [`Host::spawn_trailing`].
    fn spawn_trailing(&self, task: BoxFuture<'static, ()>) -> Task {
        self.spawn(task)
    }
    /// Runs `work` where blocking holds up no task.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);
    /// The same for a write and a sync, which peers wait for.
    fn spawn_sync(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(work);
    }
    /// See [`Host::unblock_read`].
    fn spawn_read(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(work);
    }
    /// Runs `work` where it holds up no task and no other work, even if it never returns.
    fn spawn_isolated(&self, work: Box<dyn FnOnce() + Send>);
    /// See [`Host::isolate_if_slow`].
    fn spawn_brief(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn_isolated(work);
    }
    fn network(&self) -> &dyn Network;
    fn disk(&self) -> Arc<dyn Disk>;
    /// See [`Host::cores`].
    fn cores(&self) -> usize {
        8
    }
    /// See [`Host::time_on_each_core`].
    fn time_on_each_core(&self) -> Duration {
        Duration::ZERO
    }
    /// See [`Host::idle_time_of_each_core`].
    fn idle_time_of_each_core(&self) -> Option<Duration> {
        None
    }
    fn note_busy(&self) {}
    /// See [`Host::have_clients_work`].
    fn have_clients_work(&self) -> bool {
        false
    }
    /// See [`Host::work_for`]. Says whether the running task must yield, to take its new place.
    fn assign_task(&self, _: Owner) -> bool {
        false
    }
    /// Whether [`Host::contain_panic`] may stop this panic.
    fn may_contain(&self, _panic: &(dyn Any + Send)) -> bool {
        true
    }
    /// Says that a rare path ran, so that a test can insist that it did.
    fn mark(&self, _path: &'static str) {}
}

/// One node's view of the world. Clones share it.
#[derive(Clone)]
pub struct Host {
    pub(crate) machine: Arc<dyn Machine>,
    started: Instant,
    /// Where work for clients runs, if that is elsewhere.
    clients: Option<Arc<dyn Machine>>,
    metrics: Metrics,
    pub(crate) disk_health: Arc<DiskHealth>,
    /// The logical time, as it would have been when the steady clock began.
    pub(crate) logical_base: Arc<AtomicU64>,
    pub(crate) node_window: Arc<NodeWindow>,
    catch_up_budget: Arc<CatchUpBudget>,
    /// In nanoseconds. See [`Host::in_order`].
    highest_reading: Arc<AtomicU64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimedOut;

/// Whom a task works for. No two clients in a process have one number, nor do two connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    pub client: u64,
    pub connection: u64,
}

impl Host {
    pub fn new(machine: Arc<dyn Machine>) -> Self {
        let (metrics, disk_health, logical_base, node_window, highest_reading) = Default::default();
        let started = machine.now();
        Self {
            machine,
            started,
            clients: None,
            metrics,
            disk_health,
            logical_base,
            node_window,
            catch_up_budget: Arc::default(),
            highest_reading,
        }
    }

    /// This host, metrics and all, on a machine that wraps its own.
    pub(crate) fn with_machine(
        &self,
        wrap: impl FnOnce(Arc<dyn Machine>) -> Arc<dyn Machine>,
    ) -> Self {
        Self { machine: wrap(self.machine.clone()), ..self.clone() }
    }

    /// This host, with `clients` as what [`for_clients`](Self::for_clients) gives.
    pub fn serving_clients_on(&self, clients: &Host) -> Self {
        Self { clients: Some(clients.machine.clone()), ..self.clone() }
    }

    /// The host for tasks that serve a client, read rows, or do any work whose size a client
    /// chooses. On a real node they run apart from the control work that this host's tasks do.
    pub fn for_clients(&self) -> Self {
        self.with_machine(|own| self.clients.clone().unwrap_or(own))
    }

    /// Gives the running task to `owner` for good, unless it has one. On [loops](crate::real::on_loops),
    /// clients take turns by time, and a connection's tasks never run at once.
    pub fn work_for(&self, owner: Owner) -> impl Future<Output = ()> + use<> {
        let mut machine = Some(self.machine.clone());
        std::future::poll_fn(move |context| {
            if machine.take().is_some_and(|machine| machine.assign_task(owner)) {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            Poll::Ready(())
        })
    }

    /// Whether some client's task waits for a thread. Work that can be put off may yield until none does.
    pub fn have_clients_work(&self) -> bool {
        self.machine.have_clients_work()
    }

    /// The steady clock.
    pub fn now(&self) -> Instant {
        self.machine.now()
    }

    /// Raises a reading of the steady clock to the highest that was passed here before. Of two results the
    /// higher is then the later, even if the clock has gone back. [`now`](Self::now) spares its callers that cost.
    pub fn in_order(&self, reading: Instant) -> Instant {
        let nanos = reading.since_boot().as_nanos() as u64;
        let highest = self.highest_reading.fetch_max(nanos, Ordering::Relaxed);
        Instant::after_boot(Duration::from_nanos(highest.max(nanos)))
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

    /// Waits for the [next tick](Self::next_tick). A task that looks at something now and then should
    /// use this, so that an idle node wakes once for all of them.
    pub fn tick(&self, period: Duration) -> BoxFuture<'static, ()> {
        self.sleep_until(self.next_tick(period))
    }

    /// The next multiple of `period` since this host started.
    pub fn next_tick(&self, period: Duration) -> Instant {
        let now = self.now();
        let since_last = (now - self.started).as_nanos() % period.as_nanos().max(1);
        now + (period - Duration::from_nanos(since_last as u64))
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

    /// For a task that sends what others have queued. If it is a control task, it runs when no other
    /// is ready, so that it takes all that one event has caused.
    pub fn spawn_trailing(&self, task: impl Future<Output = ()> + Send + 'static) -> Task {
        self.machine.spawn_trailing(Box::pin(self.enter(task)))
    }

    /// Runs `work` as a task of this host, from now until it ends or the result is dropped.
    pub fn run<W>(&self, work: W) -> impl Future<Output = W::Output> + Send + use<W>
    where
        W: Future<Output: Send> + Send + 'static,
    {
        let (done, result) = oneshot::channel();
        let task = self.spawn(async move { drop(done.send(work.await)) });
        async move { (received(result).await, drop(task)).0 }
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

    /// Like [`unblock`](Self::unblock), for reads into large buffers. A thread keeps some of that
    /// memory, so they go to as few as will do. The caller must bound how many it starts.
    pub fn unblock_read<T, W>(&self, work: W) -> impl Future<Output = T> + Send + use<T, W>
    where
        T: Send + 'static,
        W: FnOnce() -> T + Send + 'static,
    {
        let (work, result) = with_result(work);
        self.machine.spawn_read(work);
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

    /// Like [`isolate`](Self::isolate), for work that should take less than a millisecond. It runs
    /// between tasks, and wakes no thread. If it lasts, they move to another within milliseconds.
    pub fn isolate_if_slow<T, W>(&self, work: W) -> impl Future<Output = T> + Send + use<T, W>
    where
        T: Send + 'static,
        W: FnOnce() -> T + Send + 'static,
    {
        let (work, result) = with_result(work);
        self.machine.spawn_brief(work);
        result
    }

    /// How many the process may use.
    pub fn cores(&self) -> usize {
        self.machine.cores()
    }

    /// The CPU time that the process has used, divided by the cores that it may use.
    pub fn time_on_each_core(&self) -> Duration {
        self.machine.time_on_each_core()
    }

    /// For how long nothing at all has run on the cores that the process may use, on average.
    pub fn idle_time_of_each_core(&self) -> Option<Duration> {
        self.machine.idle_time_of_each_core()
    }

    pub fn network(&self) -> &dyn Network {
        self.machine.network()
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        self.machine.disk()
    }

    pub fn catch_up_budget(&self) -> &CatchUpBudget {
        &self.catch_up_budget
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
}

pub(crate) fn with_result<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> (Box<dyn FnOnce() + Send>, impl Future<Output = T> + Send) {
    let (done, result) = oneshot::channel();
    (Box::new(move || drop(done.send(work()))), received(result))
}

async fn received<T>(result: oneshot::Receiver<T>) -> T {
    match result.await {
        Ok(value) => value,
        // The work was dropped, which happens only as the node ends.
        Err(_) => std::future::pending().await,
    }
}
