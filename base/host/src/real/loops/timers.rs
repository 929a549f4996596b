//! The loops' timers, in the order of their deadlines.
//!
//! Tokio keeps its own in a wheel, and wakes the thread each time that one moves down a level. On a
//! quiet node that is two needless wake-ups for each timer. These wake it once, and a busy loop only
//! looks at the first in each turn.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::Instant;
use crate::real::steady_clock;

/// Milliseconds since boot. Timers that end within the same one share a wake-up.
type Millis = u64;
/// A deadline, and a number that tells its timers apart.
type Key = (Millis, u64);

pub(super) struct Timers {
    /// Wakes the loop that waits in the reactor.
    bell: AsyncFd<OwnedFd>,
    /// The timers up to this have ended. It changes only under the lock.
    passed: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    waiting: BTreeMap<Key, Waker>,
    last_number: u64,
    is_loop_waiting: bool,
    bell_due: Option<Millis>,
}

impl Timers {
    /// The loops' reactor must have been entered.
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        #[expect(deprecated, reason = "it is unsound only for a file that it does not own")]
        let bell = AsyncFd::with_interest(timer, Interest::READABLE)?;
        Ok(Self { bell, passed: AtomicU64::new(0), state: Mutex::default() })
    }

    /// Even with a deadline in the past it lasts into the next millisecond, so no task can spin on it.
    pub fn sleep_until(&'static self, deadline: Instant) -> Sleep {
        let due = millis(deadline.max(steady_clock())).saturating_add(1);
        Sleep { timers: self, due, registered: None }
    }

    pub fn wake_those_due(&self) {
        let (now, mut due) = (millis(steady_clock()), Vec::new());
        if now > self.passed.load(SeqCst) {
            let waiting = &mut self.state.lock().waiting;
            self.passed.fetch_max(now, SeqCst);
            while let Some(timer) = waiting.first_entry().filter(|it| it.key().0 <= now) {
                due.push(timer.remove());
            }
        }
        due.into_iter().for_each(Waker::wake);
    }

    /// For the loop that waits in the reactor. It wakes tasks as their timers end, until `interrupt`.
    pub async fn keep_waking_until(&self, interrupt: impl Future<Output = ()>) {
        tokio::select! {
            biased;
            never = self.keep_waking() => match never {},
            () = interrupt => self.state.lock().is_loop_waiting = false,
        }
    }

    async fn keep_waking(&self) -> Infallible {
        loop {
            {
                let state = &mut self.state.lock();
                state.is_loop_waiting = true;
                self.set_bell(state);
            }
            self.bell.readable().await.expect("the reactor lasts").clear_ready();
            self.state.lock().bell_due = None;
            self.wake_those_due();
        }
    }

    fn set_bell(&self, state: &mut State) {
        let first = state.waiting.first_key_value().map(|(&(due, _), _)| due);
        if std::mem::replace(&mut state.bell_due, first) != first {
            // It is relative, so it needs no agreement with the kernel's clock. Zero switches it off.
            let left = |due| Duration::from_millis(due).saturating_sub(steady_clock().since_boot());
            let wait = first.map_or(Duration::ZERO, |due| left(due).max(Duration::from_nanos(1)));
            let it_value = Timespec::try_from(wait).expect("its seconds fit");
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.bell, TimerfdTimerFlags::empty(), &once).expect("it is valid");
        }
    }
}

fn millis(time: Instant) -> Millis {
    time.since_boot().as_millis().try_into().unwrap_or(Millis::MAX)
}

pub(super) struct Sleep {
    timers: &'static Timers,
    due: Millis,
    /// With a copy of its waker, so that polling it again takes no lock.
    registered: Option<(Key, Waker)>,
}

impl Sleep {
    fn has_ended(&self) -> bool {
        self.due <= self.timers.passed.load(SeqCst)
    }

    fn unregister(&mut self) {
        if let Some((key, _)) = self.registered.take().filter(|_| !self.has_ended()) {
            // Dropping a task's last waker takes the loops' lock.
            let _unlocked_first = self.timers.state.lock().waiting.remove(&key);
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let waker = context.waker();
        if self.has_ended() {
            return Poll::Ready(());
        } else if self.registered.as_ref().is_some_and(|(_, known)| known.will_wake(waker)) {
            return Poll::Pending;
        }
        self.unregister();
        let timers = self.timers;
        let state = &mut timers.state.lock();
        if self.has_ended() {
            return Poll::Ready(());
        }
        state.last_number += 1;
        let key = (self.due, state.last_number);
        state.waiting.insert(key, waker.clone());
        self.registered = Some((key, waker.clone()));
        if state.is_loop_waiting {
            timers.set_bell(state);
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.unregister();
    }
}
