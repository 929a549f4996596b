//! Which groups have nodes of their own. In a large cluster the MetaStore and the instances do, so
//! that no table's load or disk can hold up a failover, a lock or a session.

use stratum_stack::Feature;
use stratum_types::NodeId;

use super::{Map, Purpose};
use crate::placement::{COPIES, Layout};

/// At most one node in this many is kept from the tables.
const NODES_PER_DEDICATED: usize = 5;

impl Map {
    /// Whether it can spare nodes for both the MetaStore and the home shard, which takes fifty.
    pub(super) fn is_large(&self) -> bool {
        self.dedicated_instances_max() > 0
    }

    /// How many instances' shards can have nodes of their own, beside the MetaStore.
    fn dedicated_instances_max(&self) -> usize {
        let groups = self.size() / NODES_PER_DEDICATED / COPIES;
        if self.format.has(Feature::FiveReplicas) { groups.saturating_sub(1) } else { 0 }
    }

    /// Marks the MetaStore's members, and the log servers of the home shard and the oldest instances.
    pub fn dedicate_nodes(&self, layout: &mut Layout, meta_members: &[NodeId]) {
        if !self.is_large() {
            return;
        }
        layout.dedicate(meta_members);
        let mut instances = Vec::from_iter(self.shards.values());
        instances.retain(|record| record.purpose.has_instance());
        instances.sort_by_key(|record| record.purpose != Purpose::HOME);
        for record in instances.into_iter().take(self.dedicated_instances_max()) {
            layout.dedicate(&record.destination().servers);
        }
    }
}
