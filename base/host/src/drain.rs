//! Asks whoever serves a connection to answer what it has begun, begin no more, and close.

use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::watch;

/// Either of two may ask: the connection's listener, and its node.
#[derive(Clone)]
pub struct Drain([Option<watch::Receiver<()>>; 2]);

/// Ends when a drain is asked for, and is ready at each poll after that. Most polls only read two
/// flags, so a busy connection may poll it in every turn.
pub struct UntilAsked {
    drain: Drain,
    /// Who was last registered to be woken, and the registrations.
    waiting: Option<Box<(Waker, Vec<BoxFuture<'static, ()>>)>>,
}

impl Drain {
    pub const NEVER: Self = Self([None, None]);

    /// Nothing may be sent on `sender`.
    pub fn once_dropped(sender: &watch::Sender<()>) -> Self {
        Self([Some(sender.subscribe()), None])
    }

    /// # Panics
    /// If either is itself made of two.
    pub fn or(self, other: Self) -> Self {
        let (Self([first, None]), Self([second, None])) = (self, other) else {
            panic!("a drain has two causes at most")
        };
        Self([first, second])
    }

    pub fn is_asked(&self) -> bool {
        self.0.iter().flatten().any(|it| it.has_changed().is_err())
    }

    pub fn until_asked(&self) -> UntilAsked {
        UntilAsked { drain: self.clone(), waiting: None }
    }
}

impl Future for UntilAsked {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let Self { drain, waiting } = &mut *self;
        let is_registered = waiting.as_ref().is_some_and(|it| it.0.will_wake(context.waker()));
        if !is_registered && !drain.is_asked() {
            // Under tokio's budget, a poll might not register anybody.
            let register = |mut it: watch::Receiver<()>| {
                tokio::task::unconstrained(async move { _ = it.changed().await }).boxed()
            };
            let mut all = Vec::from_iter(drain.0.iter().flatten().cloned().map(register));
            all.retain_mut(|it| it.poll_unpin(context).is_pending());
            *waiting = Some(Box::new((context.waker().clone(), all)));
        }
        if drain.is_asked() { Poll::Ready(()) } else { Poll::Pending }
    }
}
