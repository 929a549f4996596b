//! Giving up on work.
//!
//! This is a future written by hand, since an `async fn` keeps room for its argument twice. Limits
//! nest, so each would double what every waiting call takes.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;

use crate::{Host, Instant, TimedOut};

impl Host {
    /// Gives up on `work` after `limit`. No timer is set for work that is ready at once.
    pub fn timeout<F: Future>(
        &self,
        limit: Duration,
        work: F,
    ) -> impl Future<Output = Result<F::Output, TimedOut>> {
        Timeout { host: self, work: Some(work), alarm: Alarm::After(limit) }
    }

    /// The same, with a deadline.
    pub fn timeout_at<F: Future>(
        &self,
        deadline: Instant,
        work: F,
    ) -> impl Future<Output = Result<F::Output, TimedOut>> {
        Timeout { host: self, work: Some(work), alarm: Alarm::At(deadline) }
    }
}

enum Alarm {
    After(Duration),
    At(Instant),
    Set(BoxFuture<'static, ()>),
}

pin_project_lite::pin_project! {
    struct Timeout<'a, F> {
        host: &'a Host,
        // Dropped as soon as it has ended, or is given up.
        #[pin]
        work: Option<F>,
        alarm: Alarm,
    }
}

impl<F: Future> Future for Timeout<'_, F> {
    type Output = Result<F::Output, TimedOut>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let mut this = self.project();
        let outcome = match this.work.as_mut().as_pin_mut().expect("it has not ended").poll(context)
        {
            Poll::Ready(output) => Ok(output),
            Poll::Pending => Err(ready!(this.alarm.poll(this.host, context))),
        };
        this.work.set(None);
        Poll::Ready(outcome)
    }
}

impl Alarm {
    fn poll(&mut self, host: &Host, context: &mut Context) -> Poll<TimedOut> {
        loop {
            *self = Self::Set(match self {
                Self::After(limit) => host.sleep(*limit),
                Self::At(deadline) => host.sleep_until(*deadline),
                Self::Set(sleep) => return sleep.poll_unpin(context).map(|()| TimedOut),
            });
        }
    }
}
