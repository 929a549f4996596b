//! The loops' timers, in the order of their deadlines.
//!
//! Tokio rounds its own up to a millisecond, which is as long as a round of the log. It also wakes
//! the thread each time that one moves down a level of its wheel.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Microseconds on the monotonic clock.
type Micros = u64;
/// A deadline, and a number that tells its timers apart.
type Key = (Micros, u64);

/// A deadline is rounded up to a multiple of one of these, so that timers share wake-ups.
const FINE_GRAIN: Micros = 50;
const COARSE_GRAIN: Micros = 1000;
const FINE_WAIT_MAX: Micros = 8000;

pub(super) struct Timers {
    /// Wakes the loop that waits in the reactor.
    timerfd: AsyncFd<OwnedFd>,
    /// The timers up to this have ended. It changes only under the lock.
    passed: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    waiting: BTreeMap<Key, Waker>,
    last_number: u64,
    is_loop_waiting: bool,
    timerfd_due: Option<Micros>,
}

impl Timers {
    /// The loops' reactor must have been entered.
    pub fn new() -> io::Result<Self> {
        let timerfd = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        #[expect(deprecated, reason = "it is unsound only for a file that it does not own")]
        let timerfd = AsyncFd::with_interest(timerfd, Interest::READABLE)?;
        Ok(Self { timerfd, passed: AtomicU64::new(0), state: Mutex::default() })
    }

    /// Even with no `wait` it lasts until the next turn, so no task can spin on it.
    pub fn sleep(&'static self, wait: Duration) -> Sleep {
        let wait = wait.as_nanos().div_ceil(1000).try_into().unwrap_or(Micros::MAX);
        let deadline = now().saturating_add(wait);
        let grain = if wait <= FINE_WAIT_MAX { FINE_GRAIN } else { COARSE_GRAIN };
        let due = (deadline - deadline % grain).saturating_add(grain);
        Sleep { timers: self, due, registered: None }
    }

    pub fn show(&self) -> String {
        let (state, now) = (self.state.lock(), now() as i64);
        format!("timers={} first={:?} fd={:?} passed={} w={}", state.waiting.len(), state.first().map(|it| it as i64 - now), state.timerfd_due.map(|it| it as i64 - now), self.passed.load(SeqCst) as i64 - now, state.is_loop_waiting)
    }

    /// How long it is until the first ends.
    pub fn first_in(&self) -> Option<Duration> {
        self.state.lock().first().map(time_until)
    }

    pub fn wake_those_due(&self) {
        let (now, mut due) = (now(), Vec::new());
        let mut state = self.state.lock();
        self.passed.fetch_max(now, SeqCst);
        while let Some(timer) = state.waiting.first_entry().filter(|it| it.key().0 <= now) {
            due.push(timer.remove());
        }
        drop(state);
        due.into_iter().for_each(Waker::wake);
    }

    /// For the loop that waits in the reactor. Ends when a timer is due, or at `interrupt`.
    pub async fn until_due_or(&self, interrupt: impl Future<Output = ()>) {
        {
            let state = &mut self.state.lock();
            state.is_loop_waiting = true;
            self.set_timerfd(state);
        }
        tokio::select! {
            biased;
            ready = self.timerfd.readable() => {
                ready.expect("the reactor lasts").clear_ready();
                self.state.lock().timerfd_due = None;
            }
            () = interrupt => {}
        }
        self.state.lock().is_loop_waiting = false;
    }

    fn set_timerfd(&self, state: &mut State) {
        let first = state.first();
        if std::mem::replace(&mut state.timerfd_due, first) != first {
            // Zero switches it off.
            let wait =
                first.map_or(Duration::ZERO, |due| time_until(due) + Duration::from_nanos(1));
            let it_value = Timespec::try_from(wait).expect("its seconds fit");
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.timerfd, TimerfdTimerFlags::empty(), &once).expect("it is valid");
        }
    }
}

impl State {
    fn first(&self) -> Option<Micros> {
        self.waiting.first_key_value().map(|(&(due, _), _)| due)
    }
}

fn now() -> Micros {
    let reading = clock_gettime(ClockId::Monotonic);
    reading.tv_sec as u64 * 1_000_000 + reading.tv_nsec as u64 / 1000
}

fn time_until(due: Micros) -> Duration {
    Duration::from_micros(due.saturating_sub(now()))
}

pub(super) struct Sleep {
    timers: &'static Timers,
    due: Micros,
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
        if state.is_loop_waiting && state.timerfd_due.is_none_or(|due| self.due < due) {
            timers.set_timerfd(state);
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.unregister();
    }
}
