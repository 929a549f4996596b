//! A child of which no store is left, while its parent goes back to before the split.
//!
//! Such a parent still has the child's rows as they were. So the split counts as unfinished again, and
//! the parent forks into the child as it skips the gap, as in any [recovery](super::recovery).
//!
//! The child's log is first trimmed past a gap of its own, and the fork is made there. A child takes
//! no fork from before its trim point, and its old entries must not be played on other rows.

use stratum_layers::split::Fork;
use stratum_log::{Chain, MetaStore, Swap};
use stratum_stack::{Slice, StoredState};
use stratum_types::{LogId, NodeId, Position};

use super::lost_splits::unfinished_split_of;
use super::recovery::{Findings, START_WAIT};
use super::{AdminError, unavailable};
use crate::Node;
use crate::map::{Key, Map, ShardRecord, SplitPlan};

impl Node {
    /// Those of the shards that are `down` whose rows only their parent, which is down too, may have.
    pub(super) async fn storeless_children(&self, down: &[LogId]) -> Vec<LogId> {
        let mut children = Vec::new();
        for &shard in down {
            let parent = self.map().shards.get(&shard).and_then(|it| it.lineage.parent);
            if parent.is_some_and(|it| down.contains(&it)) && self.has_no_store(shard).await {
                children.push(shard);
            }
        }
        children
    }

    /// Whether `shard` is to be recovered only after its parent, which may fork into it.
    pub(super) fn awaits_parent(&self, shard: LogId, storeless: &[LogId]) -> bool {
        let map = self.map();
        map.split_making(shard).is_some() || storeless.contains(&shard) && is_childless(&map, shard)
    }

    /// One that cannot be used just now may not be empty.
    async fn has_no_store(&self, shard: LogId) -> bool {
        let describing = || async {
            let mut nodes = self.replicas_of(shard).await?;
            nodes.retain(|&node| !self.peers().health(node).is_down());
            self.describe_stores(shard, &nodes).await.into_iter().collect::<Result<Vec<_>, _>>()
        };
        let is_empty = |store: &Option<StoredState>| {
            store.as_ref().is_some_and(|it| it.position == Position::ZERO)
        };
        self.retry_for(START_WAIT, describing).await.is_ok_and(|stores| stores.iter().all(is_empty))
    }

    /// `parent` is about to go on from its store on `node`.
    pub(super) async fn reopen_split(
        &self,
        parent: LogId,
        node: NodeId,
        storeless: &[LogId],
        found: &mut Findings,
    ) -> Result<(), AdminError> {
        if storeless.is_empty() {
            return Ok(());
        }
        self.refresh_own_map().await?;
        let Some((child, slices)) = split_to_repeat(&self.map(), parent, storeless) else {
            return Ok(());
        };
        let has_rows = |store: StoredState| {
            store.position > Position::ZERO && slices.iter().all(|&it| store.ownership.can_cede(it))
        };
        // A replica of the parent may have come to the fork as it played out. And a new fork is of a
        // new era, in which a grandchild that the map has lost would be passed over.
        if !self.describe_stores(parent, &[node]).await.remove(0)?.is_some_and(has_rows)
            || self.chain(parent).await?.live().start >= self.chain(child).await?.live().start
            || !self.has_no_store(child).await
            || self.has_orphan_in(&slices).await?
        {
            return Ok(());
        }
        let start = self.restart_log(child).await;
        let start = start.map_err(|why| unavailable(format!("its child {child}: {why}")))?;
        let plan = SplitPlan { parent, fork: Fork { child, start, slices } };
        // The parent's first: if this is cut short, its nodes finish a split that only it records.
        for shard in [parent, child] {
            let reopen = |record: Option<ShardRecord>| {
                let mut record = record?;
                let is_free = record.lineage.split.as_ref().is_none_or(|it| it.fork.child == child);
                record.lineage.split = Some(plan.clone());
                (is_free && record.moving.is_none()).then_some(record)
            };
            if !self.update(Key::Shard(shard), reopen).await.map_err(unavailable)? {
                return Err(unavailable(format!("{shard} has just changed; repeat this command")));
            }
        }
        let caveat = format!(
            "no running node has a store of {child}, so it is split off {parent} again. It lacks \
             every write since the store of {node}, which is from before the split"
        );
        tracing::error!("{caveat}");
        found.caveats.push(caveat);
        Ok(())
    }

    /// Gives up all that is left of the log of `child`, and returns where it now begins.
    async fn restart_log(&self, child: LogId) -> Result<Position, AdminError> {
        self.seal_with_gap(child, self.gap(), Position::ZERO).await?;
        let key = Key::Chain(child).to_string();
        let mut register = self.meta().read(&key).await.map_err(unavailable)?;
        loop {
            let chain = Chain::decode(&register.value).map_err(unavailable)?;
            let start = chain.live().start;
            let trimmed = chain.trimmed_to(start).encode();
            match self.meta().swap(&key, register.version, trimmed).await.map_err(unavailable)? {
                Swap::Done(_) => return Ok(start),
                Swap::Lost(newer) => register = newer,
            }
        }
    }
}

/// A shard has a part in one split at a time, and a new fork knows of no grandchild. It also has the
/// parent sweep away the rows of any other child.
fn split_to_repeat(map: &Map, parent: LogId, storeless: &[LogId]) -> Option<(LogId, Vec<Slice>)> {
    let record = map.shards.get(&parent)?;
    let mut lost = record.lineage.children.iter().filter(|it| storeless.contains(it));
    let (Some(&child), None) = (lost.next(), lost.next()) else { return None };
    let (own, slices) = (map.shards.get(&child)?, map.inheritance_of(child));
    let is_busy = record.moving.is_some()
        || own.moving.is_some()
        || record.lineage.split.as_ref().is_some_and(|it| it.fork.child != child)
        || own.lineage.split.is_some()
        || record.lineage.children.iter().any(|&it| map.split_making(it).is_some());
    (!is_busy && is_childless(map, child) && !slices.is_empty()).then_some((child, slices))
}

fn is_childless(map: &Map, shard: LogId) -> bool {
    map.shards.get(&shard).is_some_and(|it| it.lineage.children.is_empty())
        && unfinished_split_of(map, shard).is_none()
}
