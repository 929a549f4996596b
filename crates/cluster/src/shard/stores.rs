//! Where a node keeps its shards' stores, and deleting those of shards that have left it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stratum_log::SegmentNumber;
use stratum_store::{Store, StoreError};
use stratum_types::LogId;

use crate::Node;
use crate::map::ShardRecord;

const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// Every call may block.
pub trait Stores: Send + Sync {
    /// Makes an empty one if there is none. It fails while anything still holds the store open.
    fn open(&self, shard: LogId) -> Result<Arc<dyn Store>, StoreError>;

    /// The shards that have a store on this disk.
    fn list(&self) -> Result<Vec<LogId>, StoreError>;

    /// Fails while anything holds the store open. A crash leaves all of it or none.
    fn remove(&self, shard: LogId) -> Result<(), StoreError>;
}

impl Node {
    pub(crate) async fn discard_old_stores(&self) {
        let (mut changes, stores) = (self.map_changes(), &self.settings().stores);
        let listing = stores.clone();
        let mut held = self.host().unblock(move || listing.list()).await.unwrap_or_default();
        loop {
            changes.mark_unchanged();
            held.extend(self.hosted().borrow().keys());
            held.sort();
            held.dedup();
            let mut is_pending = false;
            for shard in held.clone() {
                if self.record_if_gone(shard).is_none() {
                    continue;
                }
                match self.discard(shard).await {
                    Some(()) => held.retain(|&other| other != shard),
                    None => is_pending = true,
                }
            }
            // Many changes to the map are then looked at as one.
            self.host().sleep(self.host().jitter(RETRY_PAUSE)).await;
            if !is_pending {
                let _ = changes.changed().await;
            }
        }
    }

    /// The record of a shard that is at rest, with no replica here.
    fn record_if_gone(&self, shard: LogId) -> Option<ShardRecord> {
        let map = self.map();
        let record = map.shards.get(&shard)?;
        (record.moving.is_none() && !record.replicas.contains(&self.id())).then(|| record.clone())
    }

    /// This store may be one of the few copies of what was trimmed, so it goes only once every
    /// replica has said, just now, that it has a durable store that is up to date.
    async fn discard(&self, shard: LogId) -> Option<()> {
        let stores = self.settings().stores.clone();
        let listing = stores.clone();
        if !self.host().unblock(move || listing.list()).await.ok()?.contains(&shard) {
            return Some(());
        }
        self.read_shard(shard).await.ok()?;
        let record = self.record_if_gone(shard)?;
        if record.replicas.iter().any(|&node| self.peers().health(node).is_down()) {
            return None;
        }
        let settle = |&node| self.settle(shard, node, true, SegmentNumber::ZERO);
        let answers = join_all(record.replicas.iter().map(settle)).await;
        if answers.iter().any(Result::is_err) || self.record_if_gone(shard)? != record {
            return None;
        }
        self.host().unblock(move || stores.remove(shard)).await.ok()?;
        tracing::info!("deleted this node's store of {shard}, which has moved away");
        self.host().mark("cluster.store_discarded");
        Some(())
    }
}
