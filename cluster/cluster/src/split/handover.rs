//! Takes one replica across a fork. It needs no driver, so a replica that comes to the entry days
//! later does the same as the first.

use std::time::Duration;

use stratum_layers::split::{Fork, Split};
use stratum_stack::Replica;
use stratum_types::{LogId, Position};

use crate::Node;

/// How long one try waits for the child shard's replica, which may leave this node meanwhile.
const TRY_MAX: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

impl Node {
    pub(super) async fn hand_over_at_forks(&self, replica: &Replica) {
        let Some(layer) = replica.layer::<Split>() else { return };
        loop {
            let (fork, position) = layer.until_forking().await;
            if !self.hand_over(replica, &fork, position).await {
                self.host().sleep(RETRY_PAUSE).await;
            } else if let Err(why) = self.secure_heirs(replica, fork.child, position).await {
                tracing::warn!("the replica of {} waits: {why}", replica.shard());
                replica.set_waiting_at_fork(Some(position));
                self.host().sleep(TRY_MAX).await;
            } else {
                replica.set_waiting_at_fork(None);
                layer.go_on(position);
                tracing::info!("{} has half of {} on this node", fork.child, replica.shard());
                self.host().mark("split.handed_over");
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
                self.until_map(|map| map.has_its_own_stores(child)).await;
                while layer.release(child).await.is_err() {
                    self.host().sleep(TRY_MAX).await;
                }
            }
            let _ = unreleased.changed().await;
        }
    }

    /// Says whether the child needs no copy here. Until a split is finished, its store and log may be
    /// the only source of the child shard's state, so it passes the child shard by only after that.
    async fn hand_over(&self, replica: &Replica, fork: &Fork, position: Position) -> bool {
        let Ok(replicas) = self.replicas_of(fork.child).await else { return false };
        if !replicas.contains(&self.id()) {
            // Until then the child shard is wherever the parent is, so this node's map must be
            // behind.
            return self.map().has_its_own_stores(fork.child);
        }
        let Some(child) = self.replica(fork.child) else { return false };
        if self.host().timeout(TRY_MAX, child.until_needs_snapshot_or_at(fork.start)).await.is_err()
        {
            return self.map().has_its_own_stores(fork.child);
        }
        !self.must_keep_unusable_store(fork.child).await
            && replica.fork(position, &child, fork.starting_mark()).await
    }

    /// Fails until every shard that has rows of this fork has a store. One that is being recovered
    /// on this node gets a stand-in.
    pub(crate) async fn secure_heirs(
        &self,
        replica: &Replica,
        child: LogId,
        position: Position,
    ) -> Result<(), String> {
        let mut outcome = Ok(());
        for shard in self.storeless_at_fork(child).await? {
            if let Some(heir) = self.replica(shard)
                && self.map().is_recovering(shard)
                && heir.stored_state().await.is_ok_and(|it| it.position == Position::ZERO)
                && self.stand_in(&heir, replica.shard(), position).await.is_ok()
            {
                self.host().mark("split.stand_in_at_fork");
            } else {
                outcome = Err(self.keep_rows_of(shard));
            }
        }
        outcome
    }

    /// Whether this node cannot use its store of a shard that is down. It may be the last with the
    /// writes since the split, so no fork replaces it.
    pub(crate) async fn must_keep_unusable_store(&self, shard: LogId) -> bool {
        let Some((replica, log)) = self.replica(shard).zip(self.log(shard)) else { return false };
        replica.stored_state().await.is_err()
            && (log.barrier().await.is_err() || self.is_recovering(shard, &log.chain()))
    }
}
