//! Threads for work that may never return.

use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;

use super::idle::IdleThreads;

pub(super) type Job = Box<dyn FnOnce() + Send>;

/// As deep as a main thread's.
pub(super) const STACK_BYTES: usize = 8 << 20;

static IDLE: Mutex<IdleThreads<(Handle, Job)>> = Mutex::new(IdleThreads::new());

/// A thread starts whenever none is idle, so work that hangs takes nothing that other work needs.
/// Any timer that the work sets is `runtime`'s.
pub(super) fn spawn(runtime: Handle, work: Job) {
    let Err(first) = IDLE.lock().wake_one((runtime, work)) else { return };
    let run = |(runtime, work): (Handle, Job)| {
        let _entered = runtime.enter();
        work();
    };
    let thread = std::thread::Builder::new().name("apply".into()).stack_size(STACK_BYTES);
    let started = thread.spawn(move || {
        run(first);
        let mut idle = IDLE.lock();
        while let Some(job) = IdleThreads::wait(&mut idle, |idle| idle) {
            MutexGuard::unlocked(&mut idle, || run(job));
        }
    });
    started.expect("no thread could be started; raise the limit on threads");
}
