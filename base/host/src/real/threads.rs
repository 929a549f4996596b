//! Further threads for a node: some with an event loop of their own, and some for isolated work.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::{Disk, Host, Instant, Machine, Network, Task, WallTime};

/// A pool with no limit, so work that hangs takes nothing that other work needs. A thread starts
/// when all are busy, and ends after ten idle seconds. Its stack is as deep as a main thread's.
pub(super) static ISOLATED: LazyLock<Runtime> = LazyLock::new(|| {
    let mut pool = Builder::new_current_thread();
    pool.thread_name("apply").thread_stack_size(8 << 20).max_blocking_threads(usize::MAX / 2);
    pool.build().expect("a runtime with no drivers needs nothing that can fail")
});

thread_local! {
    /// The name of the further threads that this is one of.
    static GROUP: Cell<&'static str> = const { Cell::new("") };
}

/// `host`, but with its tasks dealt out to `count` new threads, which start when first needed.
///
/// A task stays on its thread, with its sockets, its timers and the tasks that it spawns. So one
/// connection's work never passes from core to core, and wakes no thread but its own.
pub fn on_threads(host: &Host, name: &'static str, count: usize) -> Host {
    let runtimes = std::iter::repeat_with(OnceLock::new).take(count.max(1)).collect();
    host.with_machine(|base| Arc::new(Threads { base, name, runtimes, dealt: AtomicUsize::new(0) }))
}

struct Threads {
    base: Arc<dyn Machine>,
    name: &'static str,
    runtimes: Vec<OnceLock<Handle>>,
    dealt: AtomicUsize,
}

impl Threads {
    fn start_thread(&self) -> Handle {
        let runtime = Builder::new_current_thread().enable_all().build();
        let runtime = runtime.expect("no event loop could be made; raise the limit on open files");
        let (handle, name) = (runtime.handle().clone(), self.name);
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
            GROUP.set(name);
            runtime.block_on(std::future::pending::<()>());
        });
        thread.expect("no thread could be started; raise the limit on threads");
        handle
    }
}

impl Machine for Threads {
    fn spawn(&self, task: BoxFuture<'static, ()>) -> Task {
        let running = if GROUP.get() == self.name {
            tokio::spawn(task)
        } else {
            let next = &self.runtimes[self.dealt.fetch_add(1, Relaxed) % self.runtimes.len()];
            next.get_or_init(|| self.start_thread()).spawn(task)
        };
        Task::stopped_by(move || running.abort())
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
