//! Replaces the replicas that a stalled split has lost. It cannot wait for the controller, which
//! moves neither half until the split is finished.
//!
//! Replicas are only added, and to the child first. So every store that may be the child's only
//! source stays, and no replica of the parent counts towards trimming without one of the child's
//! beside it. The controller takes the surplus away afterwards.

use stratum_log::MetaError;
use stratum_types::NodeId;

use crate::Node;
use crate::map::{Key, ShardRecord, SplitPlan};
use crate::placement::{Placement, union};

impl Node {
    pub(super) async fn add_stand_ins(&self, plan: &SplitPlan) -> Result<(), MetaError> {
        let is_splitting = |record: &ShardRecord| record.lineage.split.as_ref() == Some(plan);
        let widen = |record: ShardRecord, more: &[NodeId]| {
            let (servers, replicas) = (record.placement().servers, union(&record.replicas, more));
            (replicas != record.replicas).then_some(ShardRecord { servers, replicas, ..record })
        };
        let widen_child = |record: Option<ShardRecord>| {
            let record = record.filter(is_splitting)?;
            let more = self.with_stand_ins(&record)?;
            widen(record, &more)
        };
        self.update(Key::Shard(plan.fork.child), widen_child).await?;

        let child = self.map().shards.get(&plan.fork.child).cloned().filter(is_splitting);
        let Some(ShardRecord { replicas, .. }) = child else { return Ok(()) };
        let widen_parent = |it: Option<ShardRecord>| widen(it.filter(is_splitting)?, &replicas);
        if self.update(Key::Shard(plan.parent), widen_parent).await? {
            tracing::warn!("the split of {} goes on with replicas on {replicas:?}", plan.parent);
            self.host().mark("split.stand_in_added");
        }
        Ok(())
    }

    /// The shard's replicas, and another for each that it lacks. Log servers come first.
    fn with_stand_ins(&self, record: &ShardRecord) -> Option<Vec<NodeId>> {
        let (map, Placement { servers, replicas }) = (self.map(), record.placement());
        let layout = map.filled_layout(|node| self.peers().health_if_watched(node).is_down());
        let staying = replicas.iter().filter(|&&node| !map.roll.is_leaving(node)).count();
        let lacking = map.replicas_wanted(record).unwrap_or(servers.len()).saturating_sub(staying);
        if lacking == 0 || !layout.has_majority_up(&servers) {
            return None;
        }
        let size = replicas.len() + lacking;
        let group = layout.fill(replicas, size, |it| servers.contains(&it) && layout.is_open(it));
        if group.len() == size {
            return Some(group);
        }
        // A placement has other replicas only once every log server has one.
        let all = union(&group, &servers);
        let size = size + all.len() - group.len();
        Some(layout.fill(all, size, |node| layout.is_open(node)))
    }
}
