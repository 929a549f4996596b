//! Takes one replica across a fork. It needs no driver, so a replica that comes to the entry days
//! later does the same as the first.

use std::time::Duration;

use stratum_layers::split::{Fork, Split};
use stratum_stack::Replica;
use stratum_types::{LogId, Position};

use crate::Node;
use crate::map::Map;

/// How long one try waits for the child shard's replica, which may leave this node meanwhile.
const TRY_MAX: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

impl Node {
    pub(super) async fn hand_over_at_forks(&self, replica: &Replica) {
        let Some(layer) = replica.layer::<Split>() else { return };
        loop {
            let (fork, position) = layer.until_forking().await;
            match self.hand_over(replica, &fork, position).await {
                true => {
                    layer.go_on(position);
                    tracing::info!("{} has half of {} on this node", fork.child, replica.shard());
                    self.host().mark("split.handed_over");
                }
                false => self.host().sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// A store that went back to the middle of a finished split would keep its log for ever.
    pub(super) async fn release_forgotten_children(&self, replica: &Replica) {
        let Some(layer) = replica.layer::<Split>() else { return };
        let mut unreleased = layer.unreleased();
        loop {
            let child = *unreleased.borrow_and_update();
            if let Some(child) = child {
                self.until_map(|map| has_its_own_stores(map, child)).await;
                while layer.release(child).await.is_err() {
                    self.host().sleep(TRY_MAX).await;
                }
            }
            let _ = unreleased.changed().await;
        }
    }

    /// Says whether the replica may go on. Until a split is finished, its store and log may be
    /// the only source of the child shard's state, so it passes the child shard by only after that.
    async fn hand_over(&self, replica: &Replica, fork: &Fork, position: Position) -> bool {
        let Ok(replicas) = self.replicas_of(fork.child).await else { return false };
        if !replicas.contains(&self.id()) {
            // Until then the child shard is wherever the parent is, so this node's map must be
            // behind.
            let is_finished = has_its_own_stores(&self.map(), fork.child);
            if is_finished && self.check_has_store(fork.child).await.is_err() {
                self.host().sleep(TRY_MAX).await;
                return false;
            }
            return is_finished;
        }
        let Some(child) = self.replica(fork.child) else { return false };
        if self.host().timeout(TRY_MAX, child.until_needs_snapshot_or_at(fork.start)).await.is_err()
        {
            return has_its_own_stores(&self.map(), fork.child);
        }
        !self.must_keep_unusable_store(fork.child).await
            && replica.fork(position, &child, fork.starting_mark()).await
    }

    /// Whether this node cannot use its store of a shard that is down. It may be the last with the
    /// writes since the split, so no fork replaces it.
    pub(crate) async fn must_keep_unusable_store(&self, shard: LogId) -> bool {
        let Some((replica, log)) = self.replica(shard).zip(self.log(shard)) else { return false };
        replica.stored_state().await.is_err()
            && (log.barrier().await.is_err() || self.is_recovering(shard, &log.chain()))
    }
}

fn has_its_own_stores(map: &Map, child: LogId) -> bool {
    map.shards.contains_key(&child) && map.split_making(child).is_none()
}
