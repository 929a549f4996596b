//! Which nodes belong together. It follows from their IDs, so a node that joins or leaves changes
//! nothing for the other groups, and nodes whose maps differ still agree.

use std::collections::BTreeMap;
use std::ops::Range;

use stratum_meta::Relays;
use stratum_stack::{Feature, Format};
use stratum_types::NodeId;

/// The square root of a thousand.
const NODES_PER_GROUP: u32 = 32;
/// If this many of a group's first nodes are all down, the others go to the MetaStore themselves.
const RELAYS_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Group(u32);

impl Group {
    pub fn of(node: NodeId) -> Self {
        Self(node.0.saturating_sub(1) / NODES_PER_GROUP)
    }

    fn before(self, node: NodeId) -> Range<NodeId> {
        NodeId(self.0 * NODES_PER_GROUP + 1)..node
    }
}

/// Whom `node` should hear the map from, best first. Their IDs are lower, so there are no circles.
/// The first group has none: it is all of a small cluster, which has no need of them.
pub(crate) fn relays_for<R>(node: NodeId, nodes: &BTreeMap<NodeId, R>) -> Vec<NodeId> {
    match Group::of(node) {
        Group(0) => Vec::new(),
        group => nodes.range(group.before(node)).map(|(&id, _)| id).take(RELAYS_MAX).collect(),
    }
}

/// The same, with what they can do for it in a cluster of this format.
pub(crate) fn relays_in<R>(node: NodeId, nodes: &BTreeMap<NodeId, R>, format: Format) -> Relays {
    let nodes = relays_for(node, nodes);
    Relays { take_operations: !nodes.is_empty() && format.has(Feature::OperationsByRelay), nodes }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_hears_from_the_first_of_its_group() {
        let nodes = (1..=100).filter(|&id| id != 66).map(|id| (NodeId(id), ())).collect();
        let relays = |id| Vec::from_iter(relays_for(NodeId(id), &nodes).iter().map(|it| it.0));
        assert!(relays(32).is_empty() && relays(33).is_empty());
        assert_eq!(relays(34), [33]);
        assert_eq!(relays(64), [33, 34, 35]);
        assert_eq!(relays(96), [65, 67, 68]);
    }
}
