//! openraft's tasks, clock and randomness, taken from the current [`Host`].

use std::convert::Infallible;
use std::io;
use std::ops::{Add, AddAssign, Sub, SubAssign};
use std::pin::Pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, Map, Select, select};
use openraft::{AsyncRuntime, Instant as _};
use stratum_host::Host;
use tokio::sync::oneshot;

use super::channels::{Lock, Tokio};

#[derive(Debug)]
pub struct HostRuntime;

#[derive(Debug, thiserror::Error)]
#[error("timed out")]
pub struct Elapsed;

type Sleep = BoxFuture<'static, ()>;
type Winner<R, F> = Either<(R, Sleep), ((), Pin<Box<F>>)>;

impl AsyncRuntime for HostRuntime {
    type JoinError = oneshot::error::RecvError;
    type JoinHandle<T: Send + 'static> = oneshot::Receiver<T>;
    type Sleep = Sleep;
    type Instant = Instant;
    type TimeoutError = Elapsed;
    type Timeout<R, F: Future<Output = R> + Send> =
        Map<Select<Pin<Box<F>>, Sleep>, fn(Winner<R, F>) -> Result<R, Elapsed>>;
    type ThreadLocalRng = Random;
    type Mpsc = Tokio;
    type Watch = Tokio;
    type Oneshot = Tokio;
    type Mutex<T: Send + 'static> = Lock<T>;

    fn spawn<T>(work: T) -> Self::JoinHandle<T::Output>
    where
        T: Future + Send + 'static,
        T::Output: Send + 'static,
    {
        let (done, result) = oneshot::channel();
        Host::current().spawn(work.map(|output| drop(done.send(output)))).detach();
        result
    }

    fn spawn_blocking<F, T>(work: F) -> impl Future<Output = io::Result<T>> + Send
    where
        F: FnOnce() -> T + Send + 'static,
        T: Send + 'static,
    {
        Host::current().unblock(work).map(Ok)
    }

    fn sleep(duration: Duration) -> Sleep {
        Host::current().sleep(duration)
    }

    fn sleep_until(deadline: Instant) -> Sleep {
        Self::sleep(deadline - Instant::now())
    }

    fn timeout<R, F: Future<Output = R> + Send>(limit: Duration, work: F) -> Self::Timeout<R, F> {
        select(Box::pin(work), Self::sleep(limit)).map(|winner| match winner {
            Either::Left((output, _)) => Ok(output),
            Either::Right(_) => Err(Elapsed),
        })
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(end: Instant, work: F) -> Self::Timeout<R, F> {
        Self::timeout(end - Instant::now(), work)
    }

    /// A panic aborts the process, so nobody is left to ask.
    fn is_panic(_: &Self::JoinError) -> bool {
        false
    }

    fn thread_rng() -> Random {
        Random(Host::current())
    }

    fn new(_threads: usize) -> Self {
        Self
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, _: F) -> T {
        unreachable!("only openraft's own test suites run a runtime; ours belongs to the host")
    }
}

pub struct Random(Host);

impl rand_core::TryRng for Random {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.0.random() as u32)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self.0.random())
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        bytes.fill_with(|| self.0.random() as u8);
        Ok(())
    }
}

/// The steady clock, counted from long before boot: openraft subtracts leases from the present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(Duration);

const BEFORE_BOOT: Duration = Duration::from_secs(1 << 32);

impl openraft::Instant for Instant {
    fn now() -> Self {
        Self(BEFORE_BOOT + Host::current().now().since_boot())
    }

    fn checked_add(&self, duration: Duration) -> Option<Self> {
        self.0.checked_add(duration).map(Self)
    }

    fn checked_sub(&self, duration: Duration) -> Option<Self> {
        self.0.checked_sub(duration).map(Self)
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, later: Duration) -> Self {
        Self(self.0.saturating_add(later))
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, earlier: Duration) -> Self {
        Self(self.0.saturating_sub(earlier))
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, later: Duration) {
        *self = *self + later;
    }
}

impl SubAssign<Duration> for Instant {
    fn sub_assign(&mut self, earlier: Duration) {
        *self = *self - earlier;
    }
}
