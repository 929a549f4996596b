//! The short lists of gateways that clients are given.
//!
//! Any node takes any client, but a gateway with few clients has nothing to batch. A list changes as
//! little as it can when nodes come and go, and different instances get different ones.

use std::collections::{BTreeMap, BTreeSet};

use stratum_types::{LogId, NodeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::map::Map;

const IN_ZONE_MAX: usize = 8;
/// Nodes that have more urgent work are named only to make up so many.
const IN_ZONE_MIN: usize = 3;

/// The lower is the better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    None,
    /// The MetaStore, or another instance.
    Other,
    /// Its clients would be served by its replica, and fail with that.
    Replica,
}

pub(super) fn by_zone(
    map: &Map,
    shard: LogId,
    addresses: &BTreeMap<NodeId, String>,
    meta_members: &[NodeId],
) -> BTreeMap<String, Vec<NodeId>> {
    let instances = map.shards.values().filter(|record| record.purpose.has_instance());
    let busy = BTreeSet::from_iter(instances.flat_map(|it| &it.replicas).chain(meta_members));
    let mut zones = BTreeMap::<String, Vec<_>>::new();
    for (node, record) in &map.nodes {
        if addresses.contains_key(node) && !map.roll.lost.contains(node) {
            let duty = match map.shards.get(&shard).is_some_and(|it| it.replicas.contains(node)) {
                true => Duty::Replica,
                false if busy.contains(node) => Duty::Other,
                false => Duty::None,
            };
            zones.entry(record.location.zone.clone()).or_default().push((duty, *node));
        }
    }
    zones.into_iter().map(|(zone, nodes)| (zone, choose(nodes, shard))).collect()
}

fn choose(mut nodes: Vec<(Duty, NodeId)>, shard: LogId) -> Vec<NodeId> {
    let drawn = |node: NodeId| xxh3_64_with_seed(&node.0.to_le_bytes(), shard.0.into());
    nodes.sort_by_cached_key(|&(duty, node)| (duty, drawn(node)));
    let free = nodes.partition_point(|(duty, _)| *duty == Duty::None);
    nodes.truncate(free.clamp(IN_ZONE_MIN, IN_ZONE_MAX));
    let mut chosen = Vec::from_iter(nodes.into_iter().map(|(_, node)| node));
    chosen.sort_unstable();
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(free: std::ops::Range<u32>) -> BTreeSet<u32> {
        let busy = [(Duty::Replica, NodeId(1)), (Duty::Other, NodeId(2))];
        let nodes = free.map(|it| (Duty::None, NodeId(it))).chain(busy).collect();
        choose(nodes, LogId(1)).into_iter().map(|it| it.0).collect()
    }

    #[test]
    fn a_list_is_short_and_steady_and_has_busy_nodes_only_if_it_must() {
        assert_eq!(chosen(10..12), [2, 10, 11].into());
        assert_eq!(chosen(10..14), [10, 11, 12, 13].into());
        for last in 100..120 {
            let (before, after) = (chosen(10..last), chosen(10..last + 1));
            assert!(after.len() == IN_ZONE_MAX && before.difference(&after).count() <= 1);
        }
    }
}
