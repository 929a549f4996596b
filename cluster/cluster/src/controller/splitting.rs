//! Chooses a shard that has outgrown its nodes, and has it split.

use stratum_host::Instant;
use stratum_stack::Priority;
use stratum_types::LogId;

use super::Controller;
use super::job::Job;
use crate::map::ShardRecord;
use crate::placement::Layout;

/// A store shrinks only once it has compacted. So a shard that has split is not judged again for
/// this many times `balance_after`.
const SPLIT_REST: u32 = 10;

impl Controller {
    /// Splits the heaviest shard that is too large or too busy. Balancing then parts the halves.
    pub(super) fn split(&mut self, layout: &Layout, now: Instant) {
        if self.splitting.is_running() {
            return;
        }
        let Some(shard) = self.shard_to_split(layout, now) else { return };
        self.tally.note_split(shard, now);
        let node = self.node.clone();
        let splitting = async move {
            match node.split_shard(shard).await {
                Ok(_) => node.host().mark("controller.split"),
                Err(why) => tracing::warn!("{shard} should split, but has not: {why}"),
            }
        };
        self.splitting = Job::start(self.node.host(), splitting);
    }

    fn shard_to_split(&self, layout: &Layout, now: Instant) -> Option<LogId> {
        let (map, bulks) = (self.node.map(), &self.tally.bulks);
        let is_due = |&(&id, record): &(&LogId, &ShardRecord)| {
            let (placement, lineage) = (record.placement(), &record.lineage);
            let sibling = lineage.children.last().or(lineage.parent.as_ref());
            let rest = self.settings.balance_after * if sibling.is_some() { SPLIT_REST } else { 1 };
            let sibling = sibling.map(|it| bulks.get(it).copied().unwrap_or_default());
            bulks
                .get(&id)
                .is_some_and(|it| it.should_split(sibling, (layout, &placement), &self.settings))
                && record.moving.is_none()
                && lineage.split.is_none()
                && self.tally.clean_for(id, now) > rest
                && placement.servers.iter().all(|&node| layout.is_open(node))
                && map.has_dataset_on(id)
                && (record.replicas.iter())
                    .all(|&it| layout.fits(it, bulks[&id].bytes, Priority::Data))
        };
        map.shards.iter().filter(is_due).map(|(&id, _)| id).max_by_key(|id| bulks[id].weight())
    }
}
