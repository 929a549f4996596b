//! Has the shards split that `growth` chooses. Balancing then parts the halves.

use stratum_types::LogId;

use super::Controller;
use super::growth::LastSplit;
use super::job::Job;
use crate::map::{Map, ShardRecord};
use crate::placement::Bulk;

impl Controller {
    pub(super) fn split(&mut self, shard: LogId) {
        let node = self.node.clone();
        let splitting = async move {
            match node.split_shard(shard).await {
                Ok(_) => node.host().mark("controller.split"),
                Err(why) => tracing::warn!("{shard} should split, but has not: {why}"),
            }
        };
        self.tally.note_split(shard, self.node.host().now());
        self.splitting.insert(shard, Job::start(self.node.host(), splitting));
    }

    pub(super) fn last_split(
        &self,
        map: &Map,
        id: LogId,
        record: &ShardRecord,
    ) -> Option<LastSplit> {
        let lineage = &record.lineage;
        let other = *lineage.children.last().or(lineage.parent.as_ref())?;
        // Where the map does not say, it is taken to have been at the limits.
        let (bytes, load) = (self.settings.split_above_bytes, self.settings.split_above_load);
        let whole = lineage.last_split_at.unwrap_or(Bulk { bytes, load });
        let (mut other_half, mut family) = (Bulk::default(), vec![other]);
        while let Some(shard) = family.pop() {
            let Bulk { bytes, load } = self.tally.bulk_of(shard);
            other_half = Bulk { bytes: other_half.bytes + bytes, load: other_half.load + load };
            let children = map.shards.get(&shard).into_iter().flat_map(|it| &it.lineage.children);
            family.extend(children.rev().take_while(|&&child| child != id));
        }
        Some(LastSplit { whole, other_half })
    }
}
