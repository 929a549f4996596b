//! The host of the running task, for libraries that cannot be handed one.

use std::cell::RefCell;
use std::pin::Pin;
use std::task::{Context, Poll};

use crate::Host;

thread_local! {
    static CURRENT: RefCell<Option<Host>> = const { RefCell::new(None) };
}

impl Host {
    /// The host whose task is being polled. This is only for libraries with static runtime hooks,
    /// such as openraft: our own code is given its host.
    ///
    /// # Panics
    /// Outside a future that was given to [`spawn`](Self::spawn) or [`enter`](Self::enter).
    pub fn current() -> Self {
        Self::try_current().expect("no current host: wrap this future in `Host::enter`")
    }

    pub fn try_current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// Makes this the [`current`](Self::current) host whenever `work` is polled.
    pub fn enter<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        Entered { host: Some(self.clone()), work }
    }
}

pin_project_lite::pin_project! {
    struct Entered<F> {
        host: Option<Host>,
        #[pin]
        work: F,
    }
}

impl<F: Future> Future for Entered<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let _lent = Lent::new(this.host);
        this.work.poll(context)
    }
}

/// Swaps a host in and back out, which costs a poll no reference count.
struct Lent<'a>(&'a mut Option<Host>);

impl<'a> Lent<'a> {
    fn new(host: &'a mut Option<Host>) -> Self {
        CURRENT.with_borrow_mut(|current| std::mem::swap(current, host));
        Self(host)
    }
}

impl Drop for Lent<'_> {
    fn drop(&mut self) {
        CURRENT.with_borrow_mut(|current| std::mem::swap(current, self.0));
    }
}
