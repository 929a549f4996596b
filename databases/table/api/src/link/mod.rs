//! The calling end of a pipeline. `calls` is the calls in flight, and `driver` is the task that
//! moves them.

mod driver;
mod pending_calls;
mod progress;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use self::driver::Driver;
use self::pending_calls::PendingCalls;
use self::progress::Observed;
use crate::Dial;
use crate::pb::call::Request;
use crate::pb::reply::Response;

/// One pipeline to one node. It opens when it is needed, and closes when it is idle. Calls made
/// before its task next runs share a batch.
pub struct Link {
    shared: Arc<Shared>,
    driver: JoinHandle<()>,
}

#[derive(Default)]
struct Shared {
    calls: Mutex<PendingCalls>,
    /// The last stream broke or this one is quiet, and the node has not been heard from since.
    suspect: AtomicBool,
    /// A stream is open, or is being opened.
    is_open: AtomicBool,
    /// The node has answered, on any stream.
    was_heard: AtomicBool,
    /// There is a call to watch over.
    needed: Notify,
    /// Somebody wants to know whether the node is back.
    asked: Notify,
}

/// A call that got no reply.
#[derive(Clone, Debug)]
pub struct Lost {
    /// If not, the node never saw it.
    pub may_have_arrived: bool,
    pub why: Arc<str>,
}

/// How long a call waits for its reply.
#[derive(Clone, Copy)]
pub struct Patience {
    pub deadline: Instant,
    /// The deadline while the node takes some writes and sheds others. A write is then most likely
    /// in a queue that moves, and a second copy would only make that longer.
    pub deadline_in_overload: Instant,
    /// Whether the call is lost as soon as the node becomes suspect, too.
    pub is_hasty: bool,
}

impl Patience {
    pub fn until(deadline: Instant) -> Self {
        Self { deadline, deadline_in_overload: deadline, is_hasty: false }
    }
}

impl Link {
    /// A node that owes replies, and for `silence_max` answers not even a ping, is given up on.
    /// It is suspect after a fifth of that. The next connections get up to four times as long.
    pub fn new(address: &str, dial: impl Dial, silence_max: Duration) -> Self {
        let (shared, dial) = (Arc::<Shared>::default(), Observed::new(dial));
        let driver = Driver { shared: shared.clone(), address: address.into(), dial, silence_max };
        Self { shared, driver: tokio::spawn(driver.run()) }
    }

    /// Queues a call now. It is lost soon after `deadline`, if it has no reply by then.
    pub fn call(
        &self,
        request: &Request,
        deadline: Instant,
    ) -> impl Future<Output = Result<Response, Lost>> + Send + use<> {
        self.call_with(request, Patience::until(deadline))
    }

    pub fn call_with(
        &self,
        request: &Request,
        patience: Patience,
    ) -> impl Future<Output = Result<Response, Lost>> + Send + use<> {
        let mut calls = self.shared.calls.lock();
        if calls.is_settled() {
            self.shared.needed.notify_one();
        }
        let reply = calls.add(request, patience);
        async {
            let closed =
                |_| Err(Lost { may_have_arrived: true, why: "the link was closed".into() });
            let garbled = |why| Lost { may_have_arrived: true, why: format!("{why}").into() };
            reply.await.unwrap_or_else(closed)?.decode_rows().map_err(garbled)
        }
    }

    /// Whether a call would need no new connection.
    pub fn is_open(&self) -> bool {
        self.shared.is_open.load(Relaxed) || !self.shared.calls.lock().is_settled()
    }

    /// Whether the node has ever answered.
    pub fn was_heard(&self) -> bool {
        self.shared.was_heard.load(Relaxed)
    }

    /// Whether the node is better avoided. While it is, asking has the link try the node again,
    /// ever more seldom.
    pub fn is_suspect(&self) -> bool {
        let suspect = self.shared.suspect.load(Relaxed);
        if suspect {
            self.shared.asked.notify_one();
        }
        suspect
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.driver.abort();
        self.shared.calls.lock().end_stream("the link was closed".into());
    }
}
