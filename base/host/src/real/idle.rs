//! Threads that wait to be given something to do, and end if they are not.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

const IDLE_TIME_MAX: Duration = Duration::from_secs(10);

/// The last to arrive is the first to be woken. Its caches are warm, and the others get to end.
/// It belongs under a lock, with whatever decides that a thread is needed.
pub(super) struct IdleThreads<T>(Vec<Arc<Waiter<T>>>);

pub(super) struct Waiter<T> {
    given: Mutex<Option<T>>,
    woken: Condvar,
    at: Mutex<Instant>,
    tid: rustix::thread::Pid,
    steered: std::sync::atomic::AtomicBool,
}

impl<T> Waiter<T> {
    pub fn wake(&self) {
        if crate::knob!("x", 0) == 1 {
            let mut others = *ALLOWED;
            others.unset(rustix::thread::sched_getcpu());
            SEEN.lock().iter().for_each(|it| others.unset(it.1));
            self.steered.store(true, std::sync::atomic::Ordering::SeqCst);
            let _ = rustix::thread::sched_setaffinity(Some(self.tid), &others);
        }
        *self.at.lock() = Instant::now();
        self.woken.notify_one();
    }
}

impl<T> Default for IdleThreads<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T> IdleThreads<T> {
    pub const fn new() -> Self {
        Self(Vec::new())
    }

    /// Gives `job` to a thread, which the caller must wake, or gives it back if none is idle.
    pub fn choose(&mut self, job: T) -> Result<Arc<Waiter<T>>, T> {
        let Some(waiter) = self.0.pop() else { return Err(job) };
        *waiter.given.lock() = Some(job);
        Ok(waiter)
    }

    /// Lets go of the lock until this thread is given a job. `None` says that it should end.
    pub fn wait<S>(state: &mut MutexGuard<S>, idle: fn(&mut S) -> &mut Self) -> Option<T> {
        let waiter = Arc::new(Waiter { given: Mutex::new(None), woken: Condvar::new(), at: Mutex::new(Instant::now()), tid: TID.with(|it| *it), steered: false.into() });
        idle(state).0.push(waiter.clone());
        MutexGuard::unlocked(state, || {
            let (mut given, deadline) = (waiter.given.lock(), Instant::now() + IDLE_TIME_MAX);
            note_core(false);
            staying_put(crate::knob!("pi", 0) == 1, || waiter.woken.wait_while_until(&mut given, |given| given.is_none(), deadline));
            if waiter.at.lock().elapsed() > Duration::from_micros(200) && rand::random::<u8>() < 64 { HOME.set(usize::MAX); }
            if waiter.steered.load(std::sync::atomic::Ordering::SeqCst) {
                let _ = rustix::thread::sched_setaffinity(None, &ALLOWED);
            }
        });
        idle(state).0.retain(|other| !Arc::ptr_eq(other, &waiter));
        waiter.given.lock().take()
    }
}

pub(super) fn staying_put<T>(is_on: bool, sleep: impl FnOnce() -> T) -> T {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
    if !is_on {
        return sleep();
    }
    let allowed = sched_getaffinity(None).unwrap();
    let mut here = CpuSet::new();
    if HOME.get() == usize::MAX {
        let all = Vec::from_iter((0..256).filter(|it| allowed.is_set(*it)));
        HOME.set(all[rand::random::<u32>() as usize % all.len()]);
    }
    here.set(HOME.get());
    let _ = sched_setaffinity(None, &here);
    let result = sleep();
    let _ = sched_setaffinity(None, &allowed);
    result
}

static ALLOWED: std::sync::LazyLock<rustix::thread::CpuSet> = std::sync::LazyLock::new(|| rustix::thread::sched_getaffinity(Some(rustix::process::getpid())).unwrap());
/// The core on which each thread that is not idle was last seen.
static SEEN: Mutex<Vec<(rustix::thread::Pid, usize)>> = Mutex::new(Vec::new());
thread_local! { static HOME: std::cell::Cell<usize> = const { std::cell::Cell::new(usize::MAX) }; static TID: rustix::thread::Pid = rustix::thread::gettid(); }
pub(super) fn note_core(is_awake: bool) {
    let (tid, mut seen) = (TID.with(|it| *it), SEEN.lock());
    seen.retain(|it| it.0 != tid);
    if is_awake { seen.push((tid, rustix::thread::sched_getcpu())); }
}
