//! The threads that serve a node's clients, at all of its ports.
//!
//! Waking a thread costs as much as serving a dozen requests. So connections are packed on as few
//! threads as their load needs, where one wake-up serves many of them. They connect long before
//! their load is known, so they move when `packing` changes that number.
//! `journal/packing-connections.md` has the measurements.

mod packing;

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, poll_fn};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::task::AbortHandle;

use self::packing::{Packing, WINDOW};
use super::event_loop::{POLL_INTERVAL, is_busy};
use crate::{Disk, Host, Machine, Network, Task, WallTime};

/// Clones share the threads, which start when first needed and last as long as the process.
#[derive(Clone)]
pub struct ClientThreads(Arc<Pool>);

struct Pool {
    event_loops: Vec<OnceLock<Handle>>,
    packing: Mutex<Packing>,
    /// A copy of the packing's count, since every poll reads it.
    in_use: AtomicUsize,
}

/// How a thread of a pool has spent its time.
#[derive(Clone, Copy)]
struct Usage {
    window_began: Instant,
    /// How long it has slept since then.
    idle: Duration,
    woke: Instant,
    parked: Instant,
    /// Whether work came within a poll interval, when it last waited for some.
    is_woken_often: bool,
}

thread_local! {
    static USAGE: Cell<Option<Usage>> = const { Cell::new(None) };
    /// The number of the connection whose task is being polled.
    static CONNECTION: Cell<Option<usize>> = const { Cell::new(None) };
}

impl ClientThreads {
    pub fn new(count_max: usize) -> Self {
        let count_max = count_max.max(1);
        Self(Arc::new(Pool {
            event_loops: std::iter::repeat_with(OnceLock::new).take(count_max).collect(),
            packing: Mutex::new(Packing::new(count_max, Instant::now())),
            in_use: AtomicUsize::new(1),
        }))
    }

    /// `host`, but with its tasks on these threads. Make one for each port, so that each port's
    /// connections are dealt out evenly.
    ///
    /// A task that is spawned from elsewhere counts as a connection. The tasks that it spawns go
    /// wherever it goes, so one connection's work does not pass from core to core. An accepted
    /// socket follows too, and must be both read and written by one task.
    pub fn host(&self, host: &Host) -> Host {
        let (pool, dealt) = (self.0.clone(), AtomicUsize::new(0));
        host.with_machine(|base| Arc::new(OnPool { base, pool, dealt }))
    }
}

pub(super) fn is_client_thread() -> bool {
    USAGE.get().is_some()
}

/// A task, on whichever thread it is.
struct Movable {
    pool: Arc<Pool>,
    connection: usize,
    /// `None` once it has been stopped.
    running: Mutex<Option<AbortHandle>>,
}

impl Movable {
    fn thread(&self) -> usize {
        self.connection % self.pool.in_use.load(Relaxed)
    }

    /// Runs `work` where it belongs. It moves on when it is woken and belongs elsewhere, so an idle
    /// connection costs nothing.
    fn start(self: &Arc<Self>, work: BoxFuture<'static, ()>) -> AbortHandle {
        let (task, thread, mut work) = (self.clone(), self.thread(), Some(work));
        let polling = poll_fn(move |context| {
            task.pool.report_load_if_due(thread);
            let Some(here) = work.as_mut().filter(|_| task.thread() == thread) else {
                if let Some(running) = &mut *task.running.lock() {
                    *running = task.start(work.take().expect("it moves only once"));
                }
                return Poll::Ready(());
            };
            CONNECTION.set(Some(task.connection));
            let polled = here.as_mut().poll(context);
            CONNECTION.set(None);
            polled
        });
        self.pool.event_loops[thread].get_or_init(start_thread).spawn(polling).abort_handle()
    }
}

impl Pool {
    fn report_load_if_due(&self, thread: usize) {
        let (Some(usage), now) = (USAGE.get(), Instant::now()) else { return };
        let window = now - usage.window_began;
        if window >= WINDOW {
            USAGE.set(Some(Usage { window_began: now, idle: Duration::ZERO, ..usage }));
            let (load, mut packing) =
                (1.0 - usage.idle.div_duration_f64(window), self.packing.lock());
            self.in_use.store(packing.note_load(thread, load, now), Relaxed);
        }
    }
}

fn start_thread() -> Handle {
    let mut builder = Builder::new_current_thread();
    let runtime = builder.on_thread_park(park).on_thread_unpark(unpark).enable_all().build();
    let runtime = runtime.expect("no event loop could be made; raise the limit on open files");
    let handle = runtime.handle().clone();
    let thread = std::thread::Builder::new().name("clients".into()).spawn(move || {
        let (now, idle) = (Instant::now(), Duration::ZERO);
        USAGE.set(Some(Usage {
            window_began: now,
            idle,
            woke: now,
            parked: now,
            is_woken_often: false,
        }));
        runtime.block_on(std::future::pending::<()>());
    });
    thread.expect("no thread could be started; raise the limit on threads");
    handle
}

/// While the node is busy, a thread that is woken often polls by the clock instead, as the
/// protocols' event loop does.
fn park() {
    let (Some(mut usage), now) = (USAGE.get(), Instant::now()) else { return };
    usage.parked = now;
    if usage.is_woken_often && is_busy() {
        std::thread::sleep(POLL_INTERVAL.saturating_sub(now - usage.woke));
        usage.parked = Instant::now();
        usage.idle += usage.parked - now;
    }
    USAGE.set(Some(usage));
}

fn unpark() {
    let (Some(usage), woke) = (USAGE.get(), Instant::now()) else { return };
    let waited = woke - usage.parked;
    let (idle, is_woken_often) = (usage.idle + waited, waited < POLL_INTERVAL);
    USAGE.set(Some(Usage { idle, woke, is_woken_often, ..usage }));
}

struct OnPool {
    base: Arc<dyn Machine>,
    pool: Arc<Pool>,
    dealt: AtomicUsize,
}

impl Machine for OnPool {
    fn spawn(&self, work: BoxFuture<'static, ()>) -> Task {
        let connection = CONNECTION.get().unwrap_or_else(|| self.dealt.fetch_add(1, Relaxed));
        let task =
            Arc::new(Movable { pool: self.pool.clone(), connection, running: Mutex::new(None) });
        // It is locked first, since the task may want to move before this returns.
        let mut running = task.running.lock();
        *running = Some(task.start(work));
        drop(running);
        Task::stopped_by(move || task.running.lock().take().iter().for_each(AbortHandle::abort))
    }

    fn now(&self) -> crate::Instant {
        self.base.now()
    }

    fn wall_time(&self) -> WallTime {
        self.base.wall_time()
    }

    fn sleep_until(&self, deadline: crate::Instant) -> BoxFuture<'static, ()> {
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

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::thread::ThreadId;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::mpsc;

    use super::*;
    use crate::real::{host, unused_address};

    impl ClientThreads {
        /// Has it use so many threads, whatever their load.
        fn fix_at(&self, count: usize) {
            let mut packing = self.0.packing.lock();
            *packing = Packing::fixed_at(count);
            self.0.in_use.store(count, Relaxed);
        }
    }

    #[tokio::test]
    async fn connections_move_with_their_sockets_and_tasks_and_can_still_be_stopped() {
        let (folder, threads, address) =
            (tempfile::tempdir().unwrap(), ClientThreads::new(4), unused_address());
        let host = threads.host(&host(folder.path(), None).unwrap());
        let mut listener = host.network().listen(&address).await.unwrap();
        let (tell, mut told) = mpsc::unbounded_channel::<[ThreadId; 2]>();
        let (mut clients, mut tasks) = (Vec::new(), Vec::new());
        for _ in 0..4 {
            clients.push(host.network().connect(&address).await.unwrap());
            let (mut socket, _) = listener.accept().await.unwrap().0.await.unwrap();
            let (spawner, tell) = (host.clone(), tell.clone());
            tasks.push(host.spawn(async move {
                while socket.read_u8().await.is_ok() {
                    let (tell, own) = (tell.clone(), std::thread::current().id());
                    let call =
                        async move { tell.send([own, std::thread::current().id()]).unwrap() };
                    spawner.spawn(call).detach();
                }
            }));
        }
        for count in [1, 4, 2, 1, 4] {
            threads.fix_at(count);
            let mut used = HashSet::new();
            for client in &mut clients {
                client.write_u8(0).await.unwrap();
                let [connection, call] = told.recv().await.unwrap();
                assert_eq!(connection, call);
                used.insert(connection);
            }
            assert_eq!(used.len(), count);
        }

        // A socket that had stayed with its first event loop would now never be found readable.
        let (blocked, mut blocking) = mpsc::unbounded_channel();
        let (_release, released) = std::sync::mpsc::channel::<()>();
        let first = threads.0.event_loops[0].get().unwrap();
        first.spawn(async move { (blocked.send(()), released.recv()) });
        blocking.recv().await;
        clients[3].write_u8(0).await.unwrap();
        host.timeout(Duration::from_secs(30), told.recv()).await.unwrap();

        drop(tasks);
        assert!(clients[3].read_u8().await.is_err());
    }
}
