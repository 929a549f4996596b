//! Threads for work that may never return.

use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;

use super::idle::IdleThreads;

pub(super) type Job = Box<dyn FnOnce() + Send>;

/// As deep as a main thread's.
pub(super) const STACK_BYTES: usize = 8 << 20;

pub(super) static APPLY_THREADS: Pool = Pool::named("apply");
pub(super) static SYNC_THREADS: Pool = Pool::named("sync");

pub(super) struct Pool {
    name: &'static str,
    idle: Mutex<IdleThreads<(Handle, Job)>>,
}

impl Pool {
    const fn named(name: &'static str) -> Self {
        Self { name, idle: Mutex::new(IdleThreads::new()) }
    }

    /// A thread starts whenever none is idle, so work that hangs takes nothing that other work needs.
    /// Any timer that the work sets is `runtime`'s.
    pub fn spawn(&'static self, runtime: Handle, work: Job) {
        let Err(first) = self.idle.lock().wake_one((runtime, work)) else { return };
        let run = |(runtime, work): (Handle, Job)| {
            let _entered = runtime.enter();
            work();
        };
        let thread = std::thread::Builder::new().name(self.name.into()).stack_size(STACK_BYTES);
        let started = thread.spawn(move || {
            run(first);
            let mut idle = self.idle.lock();
            while let Some(job) = IdleThreads::wait(&mut idle, |idle| idle) {
                MutexGuard::unlocked(&mut idle, || run(job));
            }
        });
        started.expect("no thread could be started; raise the limit on threads");
    }
}
