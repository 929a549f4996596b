//! Before format 8, a large cluster gave the home shard more replicas than log servers.

use stratum_stack::Feature;

use super::{Map, Purpose, ShardRecord};
use crate::placement::COPIES;

const NODES_PER_HOME_REPLICA: usize = 10;
const HOME_REPLICAS_MAX: usize = 40;

impl Map {
    /// What the previous release's controller gives a shard, so that neither undoes the other's moves.
    pub(super) fn replicas_before_format_8(&self, record: &ShardRecord) -> Option<usize> {
        self.replicas_by_size(record).filter(|_| !self.format.has(Feature::FiveReplicas))
    }

    /// Whether a shard may still have such replicas, which it should now give up.
    pub fn may_have_surplus_replicas(&self, record: &ShardRecord) -> bool {
        self.replicas_wanted(record).is_none() && self.replicas_by_size(record).is_some()
    }

    fn replicas_by_size(&self, record: &ShardRecord) -> Option<usize> {
        let replicas = (self.size() / NODES_PER_HOME_REPLICA).min(HOME_REPLICAS_MAX);
        (record.purpose == Purpose::HOME && replicas > COPIES).then_some(replicas)
    }
}
