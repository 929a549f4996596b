//! Where a node keeps its shards' stores, and deleting those of shards that have left it.

use std::path::PathBuf;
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

    /// Where on the host's disk to keep the stamp of a store that is open. Whoever moves the store
    /// should be moving this too.
    fn stamp_path(&self, shard: LogId) -> PathBuf;

    /// The shards that have a store on this disk.
    fn list(&self) -> Result<Vec<LogId>, StoreError>;

    /// Fails while anything holds the store open. A crash leaves all of it or none.
    fn remove(&self, shard: LogId) -> Result<(), StoreError>;
}

impl Node {
    pub(crate) async fn discard_old_stores(&self) {
        let (mut map, mut started) = (self.map_changes(), self.started().subscribe());
        'listing: loop {
            started.mark_unchanged();
            let held = self.list_stores().await.unwrap_or_default();
            let has_left = |&shard: &LogId| self.record_if_gone(shard).is_some();
            // A replica that runs may have no files yet.
            let running = started.borrow().clone();
            while !held.iter().chain(&running).any(has_left) {
                tokio::select! {
                    biased;
                    _ = started.changed() => continue 'listing,
                    _ = map.changed() => {}
                }
            }
            self.host().sleep(self.host().jitter(RETRY_PAUSE)).await;
            for shard in self.list_stores().await.unwrap_or_default() {
                if self.record_if_gone(shard).is_some() {
                    self.discard(shard).await;
                }
            }
        }
    }

    pub(crate) async fn list_stores(&self) -> Result<Vec<LogId>, StoreError> {
        let stores = self.settings().stores.clone();
        self.host().unblock(move || stores.list()).await
    }

    /// The record of a shard that is at rest, with no replica here and no evidence to keep.
    fn record_if_gone(&self, shard: LogId) -> Option<ShardRecord> {
        let map = self.map();
        let record = map.shards.get(&shard).filter(|_| !self.is_quarantined(shard))?;
        let is_at_rest = record.moving.is_none() && !record.is_recovering;
        (is_at_rest && !record.replicas.contains(&self.id())).then(|| record.clone())
    }

    /// This store may be one of the few copies of what was trimmed, so it goes only once every
    /// replica has said, just now, that it has a durable store that is up to date.
    async fn discard(&self, shard: LogId) -> Option<()> {
        self.read_shard(shard).await.ok()?;
        let record = self.record_if_gone(shard)?;
        if record.replicas.iter().any(|&node| self.peers().health(node).is_down()) {
            return None;
        }
        if !record.lineage.children.is_empty() {
            // A replica that is finishing its transfers still holds the store open.
            if self.started().borrow().contains(&shard) {
                return None;
            }
            if let Ok(Some(store)) = self.read_own_store(shard).await {
                self.check_descendants_have_stores(shard, &store).await.ok()?;
            }
        }
        let settle = |&node| self.settle(shard, node, true, SegmentNumber::ZERO);
        let answers = join_all(record.replicas.iter().map(settle)).await;
        if answers.iter().any(Result::is_err) || self.record_if_gone(shard)? != record {
            return None;
        }
        let stores = self.settings().stores.clone();
        self.host().unblock(move || stores.remove(shard)).await.ok()?;
        tracing::info!("deleted this node's store of {shard}, which has moved away");
        self.host().mark("cluster.store_discarded");
        Some(())
    }
}
