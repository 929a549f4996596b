//! Wakes the jobs that wait for a change, and only those that it concerns. A missed wake-up would
//! cost time and no change, since each job reads the stored feed.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stratum_host::Task;
use stratum_stack::{DatasetId, Feed, Handle};
use stratum_table_api::partition_hash;
use stratum_types::LogId;
use tokio::sync::watch;

use crate::{Changed, Table};

/// A table, or the hash of one of its partitions.
type Topic = (DatasetId, Option<u64>);
type Bells = Arc<Mutex<BTreeMap<Topic, watch::Sender<()>>>>;

#[derive(Default)]
pub(super) struct Waiters(Mutex<BTreeMap<LogId, Weak<Listener>>>);

/// It lasts while anybody waits on its replica.
struct Listener {
    replica: Handle<Table>,
    bells: Bells,
    _ringing: Task,
}

pub(super) struct Waiter {
    listener: Arc<Listener>,
    topic: Topic,
    bell: Option<watch::Receiver<()>>,
}

impl Waiters {
    pub fn join(
        &self,
        replica: &Handle<Table>,
        table: DatasetId,
        partition: Option<&[u8]>,
    ) -> Waiter {
        let (listener, topic) = (self.listener(replica), (table, partition.map(partition_hash)));
        let bell = Some(listener.bells.lock().entry(topic).or_default().subscribe());
        Waiter { listener, topic, bell }
    }

    fn listener(&self, replica: &Handle<Table>) -> Arc<Listener> {
        let mut listeners = self.0.lock();
        let known = listeners.entry(replica.replica().shard()).or_default();
        // One whose replica has stopped may have been left behind by another.
        known.upgrade().filter(|it| it.replica.read_stale().is_ok()).unwrap_or_else(|| {
            let bells = Bells::default();
            let ringing =
                replica.host().for_clients().spawn(keep_ringing(replica.feed(), bells.clone()));
            let listener =
                Arc::new(Listener { replica: replica.clone(), bells, _ringing: ringing });
            *known = Arc::downgrade(&listener);
            listener
        })
    }
}

async fn keep_ringing(feed: Feed<Changed>, bells: Bells) {
    loop {
        feed.ready().await;
        while let Some(played) = feed.try_next() {
            let bells = bells.lock();
            if played.after_gap {
                bells.values().for_each(|bell| bell.send_replace(()));
            }
            let topics =
                played.events.iter().flat_map(|it| [(it.table, None), (it.table, Some(it.hash))]);
            topics.filter_map(|topic| bells.get(&topic)).for_each(|bell| bell.send_replace(()));
        }
    }
}

impl Waiter {
    /// Waits until there has been a change since it joined.
    pub async fn changed(&mut self) {
        if let Some(bell) = &mut self.bell {
            let _ = bell.changed().await;
        }
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let mut bells = self.listener.bells.lock();
        self.bell = None;
        if bells.get(&self.topic).is_some_and(watch::Sender::is_closed) {
            bells.remove(&self.topic);
        }
    }
}
