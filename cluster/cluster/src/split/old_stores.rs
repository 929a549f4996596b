//! A store from before a split may be the last copy of a descendant's rows. So it is not replaced,
//! deleted or taken past the fork until some replica of that descendant says that it has a store.

use futures::stream::{FuturesUnordered, StreamExt};
use stratum_stack::StoredState;
use stratum_types::{LogId, Position};

use crate::Node;

impl Node {
    /// Says why this node must keep `store`, its own of `shard`, if it must.
    pub(crate) async fn check_descendants_have_stores(
        &self,
        shard: LogId,
        store: &StoredState,
    ) -> Result<(), String> {
        let descendants = {
            let map = self.map();
            let is_held = |&it: &LogId| {
                map.ancestors(it).any(|ancestor| ancestor == shard)
                    && (store.ownership.dependant() == Some(it)
                        || map.can_stand_in(shard, store, it))
            };
            Vec::from_iter(map.shards.keys().copied().filter(is_held))
        };
        for descendant in descendants {
            self.check_has_store(descendant).await?;
        }
        Ok(())
    }

    pub(crate) async fn check_has_store(&self, shard: LogId) -> Result<(), String> {
        let ask = |node| self.stored_state_on(node, shard);
        let replicas = self.replicas_of(shard).await.map_err(|why| why.to_string())?;
        let mut answers = FuturesUnordered::from_iter(replicas.into_iter().map(ask));
        while let Some(store) = answers.next().await {
            if store.is_some_and(|it| it.position > Position::ZERO) {
                return Ok(());
            }
        }
        self.host().mark("split.old_store_kept");
        Err(format!(
            "no running replica of {shard} has a store, so {} keeps its rows from before the split. \
             Start the nodes of {shard}, or run `stratum recover` if their disks are lost",
            self.id()
        ))
    }
}
