//! A store from before a split may be the last copy of a descendant's rows. So it is not replaced,
//! deleted or taken past the fork until some replica of that descendant says that it has a store.

use std::collections::BTreeSet;

use futures::stream::{FuturesUnordered, StreamExt};
use stratum_stack::StoredState;
use stratum_types::{LogId, NodeId, Position};

use crate::Node;
use crate::map::Map;

impl Node {
    /// Says why this node must keep `store`, its own of `shard`, if it must.
    pub(crate) async fn check_descendants_have_stores(
        &self,
        shard: LogId,
        store: &StoredState,
    ) -> Result<(), String> {
        let storeless = self.storeless(|map, it| map.holds_rows_of(shard, store, it)).await?;
        storeless.first().map_or(Ok(()), |&it| Err(self.keep_rows_of(it)))
    }

    /// The same, before a snapshot from `donor` replaces it.
    pub(crate) async fn check_snapshot_may_replace(
        &self,
        shard: LogId,
        store: &StoredState,
        donor: NodeId,
    ) -> Result<(), String> {
        // A node that was paused may have heard of the trim, and not yet of a split.
        match self.read_shard(shard).await {
            Ok(Some(record)) if !record.lineage.children.is_empty() => {
                self.refresh_own_map().await.map_err(|why| why.to_string())?;
                self.check_descendants_have_stores(shard, store).await
            }
            Ok(_) => Ok(()),
            Err(why) => {
                let (own, donated) = (&store.ownership, self.stored_state_on(donor, shard).await);
                let has_missed_no_split = own.dependant().is_none()
                    && donated.is_some_and(|it| {
                        it.position > store.position && it.ownership.children() == own.children()
                    });
                if has_missed_no_split { Ok(()) } else { Err(why.to_string()) }
            }
        }
    }

    /// Those of `child` and its descendants whose rows may be only in this node's store at its fork.
    pub(crate) async fn storeless_at_fork(&self, child: LogId) -> Result<Vec<LogId>, String> {
        let mut storeless = self.storeless(|map, it| map.inherits_through(child, it)).await?;
        if let Some(replica) = self.replica(child).filter(|_| !storeless.is_empty())
            && let Ok(copy) = replica.stored_state().await
        {
            storeless.retain(|&it| !self.map().holds_rows_of(child, &copy, it));
        }
        Ok(storeless)
    }

    /// The shards that are `held`, and of which no running replica shows a store.
    async fn storeless(&self, held: impl Fn(&Map, LogId) -> bool) -> Result<Vec<LogId>, String> {
        let (mut asked, mut storeless) = (BTreeSet::new(), Vec::new());
        loop {
            let next = {
                let map = self.map();
                map.shards.keys().copied().find(|&it| !asked.contains(&it) && held(&map, it))
            };
            let Some(shard) = next else { return Ok(storeless) };
            asked.insert(shard);
            let Some(StoredState { ownership, .. }) = self.any_store_of(shard).await? else {
                storeless.push(shard);
                continue;
            };
            let is_news =
                |it| ownership.dependant() != Some(it) && !self.map().has_its_own_stores(it);
            if ownership.children().into_iter().any(is_news) {
                self.refresh_own_map().await.map_err(|why| why.to_string())?;
            }
        }
    }

    pub(crate) async fn any_store_of(&self, shard: LogId) -> Result<Option<StoredState>, String> {
        let ask = |node| self.stored_state_on(node, shard);
        let replicas = self.replicas_of(shard).await.map_err(|why| why.to_string())?;
        let mut answers = FuturesUnordered::from_iter(replicas.into_iter().map(ask));
        while let Some(store) = answers.next().await {
            if store.as_ref().is_some_and(|it| it.position > Position::ZERO) {
                return Ok(store);
            }
        }
        Ok(None)
    }

    /// Returns what operators are told.
    pub(crate) fn keep_rows_of(&self, shard: LogId) -> String {
        self.host().mark("split.old_store_kept");
        format!(
            "no running replica of {shard} has a store, so {} keeps its rows from before the split. \
             Start the nodes of {shard}, or run `stratum recover` if their disks are lost",
            self.id()
        )
    }
}
