//! The gate that a node closes when it is to stop, and the count of what it then waits for.
//!
//! Whoever may owe an answer holds a [`ShutdownGuard`] until that has been delivered. A connection takes
//! one for all its calls, so a call touches nothing that the node shares.

use std::sync::Arc;

use parking_lot::Mutex;
use stratum_host::Drain;
use tokio::sync::watch;

/// Clones share it.
#[derive(Clone)]
pub struct Shutdown(Arc<Shared>);

struct Shared {
    /// There is none once the gate is closed. Guards are made under its lock, so whoever takes one is
    /// either waited for, or finds the drain asked for.
    open: Mutex<Option<watch::Sender<()>>>,
    drain: Drain,
    /// Each receiver is a guard.
    guards: watch::Sender<()>,
}

/// The node does not stop while this is kept, unless its deadline passes.
#[must_use]
pub struct ShutdownGuard {
    _counted: watch::Receiver<()>,
}

impl Default for Shutdown {
    fn default() -> Self {
        let (open, guards) = Default::default();
        let drain = Drain::once_dropped(&open);
        Self(Arc::new(Shared { open: Mutex::new(Some(open)), drain, guards }))
    }
}

impl Shutdown {
    /// For new work, which must be refused if there is no guard.
    pub fn admit(&self) -> Option<ShutdownGuard> {
        self.0.open.lock().as_ref().map(|_| ShutdownGuard { _counted: self.0.guards.subscribe() })
    }

    /// For what must follow work that was admitted, or begins nothing once the drain is asked for.
    pub fn hold(&self) -> ShutdownGuard {
        let _in_order = self.0.open.lock();
        ShutdownGuard { _counted: self.0.guards.subscribe() }
    }

    /// It is asked for when the gate closes.
    pub fn drain(&self) -> &Drain {
        &self.0.drain
    }

    pub fn is_closed(&self) -> bool {
        self.0.drain.is_asked()
    }

    /// Closes the gate now, and for good. The result ends when no guard is left.
    pub fn close(&self) -> impl Future<Output = ()> + Send + use<> {
        *self.0.open.lock() = None;
        let shared = self.0.clone();
        async move { shared.guards.closed().await }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_closed_gate_admits_nothing_and_waits_for_what_it_admitted_and_what_follows_that() {
        let shutdown = Shutdown::default();
        let (admitted, mut asked) = (shutdown.admit().unwrap(), shutdown.drain().until_asked());
        assert!((&mut asked).now_or_never().is_none());
        let mut idle = shutdown.close().boxed();
        assert!(shutdown.admit().is_none() && asked.now_or_never().is_some());
        let following = shutdown.hold();
        drop(admitted);
        assert!((&mut idle).now_or_never().is_none());
        drop(following);
        assert!(idle.now_or_never().is_some());
    }
}
