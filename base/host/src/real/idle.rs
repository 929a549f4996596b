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
}

impl<T> Waiter<T> {
    pub fn wake(&self) {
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
        let waiter = Arc::new(Waiter { given: Mutex::new(None), woken: Condvar::new() });
        idle(state).0.push(waiter.clone());
        MutexGuard::unlocked(state, || {
            let (mut given, deadline) = (waiter.given.lock(), Instant::now() + IDLE_TIME_MAX);
            waiter.woken.wait_while_until(&mut given, |given| given.is_none(), deadline);
        });
        idle(state).0.retain(|other| !Arc::ptr_eq(other, &waiter));
        waiter.given.lock().take()
    }
}
