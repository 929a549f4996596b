//! Wakes the jobs that wait for a change, and only those that it concerns. A missed wake-up would
//! cost time and no change, since each job reads the stored history.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_host::Task;
use stratum_stack::{Database, Failure, Handle, Played, View};
use stratum_types::LogId;

use super::Watchable;
use crate::Served;
use crate::hub::{FanOut, Hub, Mailbox, Overflow, Protocol, Topic};
use crate::limits::over_budget;

/// Those of this node's replicas that anybody waits on.
pub(crate) struct Doorbells<D: Database>(Mutex<BTreeMap<LogId, Weak<Doorbell<D>>>>);

struct Doorbell<D: Database> {
    hub: Arc<Hub<Ringing<D>>>,
    _running: Task,
}

/// Notices and lapses say nothing but "look again".
struct Ringing<D: Database> {
    changed_key: fn(&D::Event) -> Option<&[u8]>,
}

pub(super) struct Waiter<D: Database> {
    doorbell: Arc<Doorbell<D>>,
    mailbox: Arc<Mailbox<Ringing<D>>>,
}

impl<D: Database> Default for Doorbells<D> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<D: Watchable> Served<D> {
    pub(super) fn wait_for_change(
        &self,
        replica: &Handle<D>,
        prefix: &Bytes,
    ) -> Result<Waiter<D>, Failure> {
        let doorbell = self.doorbell_of(replica);
        let (mailbox, subscribed) = doorbell.hub.with(|_, subscriptions| {
            // With no room, the first notice makes it lapse, and no notice is kept for it.
            let mailbox = subscriptions.open(&self.account, 0);
            let subscribed = subscriptions.subscribe(&mailbox, 0, Topic::Prefix(prefix.clone()));
            (mailbox, subscribed)
        });
        let waiter = Waiter { doorbell, mailbox };
        subscribed.map(|()| waiter).map_err(over_budget)
    }

    fn doorbell_of(&self, replica: &Handle<D>) -> Arc<Doorbell<D>> {
        let mut doorbells = self.shared.doorbells.0.lock();
        let known = doorbells.entry(replica.replica().shard()).or_default();
        // One whose replica has stopped may have been left behind by another.
        known.upgrade().filter(|it| it.hub.handle().read_stale().is_ok()).unwrap_or_else(|| {
            let hub =
                Arc::new(Hub::new(replica.clone(), || Ringing { changed_key: D::changed_key }));
            let (host, running) = (self.host().clone(), hub.clone());
            let _running = self.host().spawn(async move { running.run(&host).await });
            let doorbell = Arc::new(Doorbell { hub, _running });
            *known = Arc::downgrade(&doorbell);
            doorbell
        })
    }
}

impl<D: Database> Waiter<D> {
    /// Waits until there may have been a change since it began to wait, and gives a view that shows
    /// that change, unless the replica is out of order.
    pub async fn changed(self) -> Option<View> {
        self.mailbox.news().await;
        self.doorbell.hub.at_view(|view, _, _| view).ok()
    }
}

impl<D: Database> Drop for Waiter<D> {
    fn drop(&mut self) {
        self.doorbell.hub.with(|_, subscriptions| subscriptions.close(&self.mailbox));
    }
}

impl<D: Database> Protocol for Ringing<D> {
    type Database = D;
    type Notice = ();
    type Lapse = ();
    const HAS_HISTORY: bool = true;

    fn hear(&mut self, played: &Played<D::Event>, fan_out: &mut FanOut<Self>) {
        let logged = played.logged_keys.iter().map(|key| &key[..]);
        for key in logged.chain(played.events.iter().filter_map(self.changed_key)) {
            fan_out.publish(&[key], &());
        }
    }

    fn gap(&mut self, _: &View) {}

    fn overflow((): &(), _: Overflow) {}

    fn weight((): &()) -> usize {
        1
    }
}
