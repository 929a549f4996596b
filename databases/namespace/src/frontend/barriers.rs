//! One read barrier at a time, for all of the connections that wait for one.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Frontend;
use super::mailbox::Mailbox;

#[derive(Default)]
pub(super) struct Barriers {
    /// A connection is here once at most.
    waiting: Mutex<Vec<(Arc<Mailbox>, u64)>>,
    wanted: Notify,
}

impl Barriers {
    /// Has the mailbox [freshened](Mailbox::freshen) for `count` requests, which have all arrived.
    pub fn request(&self, mailbox: Arc<Mailbox>, count: u64) {
        self.waiting.lock().push((mailbox, count));
        self.wanted.notify_one();
    }
}

impl Frontend {
    pub(super) async fn keep_passing_barriers(self: Arc<Self>) {
        loop {
            self.barriers.wanted.notified().await;
            let waiting = std::mem::take(&mut *self.barriers.waiting.lock());
            // Reads sit out a failover. If it is more than that, the isolation_check sends clients
            // away.
            while !waiting.is_empty() && self.handle.read().await.is_err() {
                self.host().mark("namespace.barrier_retried");
                self.back_off().await;
            }
            waiting.into_iter().for_each(|(mailbox, count)| mailbox.freshen(count));
        }
    }
}
