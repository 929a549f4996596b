//! Which nodes a shard should be on. Nothing here does I/O or reads a clock.
//!
//! ```text
//! bulk     a shard's size and load, and what they weigh
//! layout   the nodes, their failure domains and their burdens; picks the best node for a group
//! mend     where one shard should be, given who is leaving and how many copies it should have
//! balance  which replicas to move from heavy nodes to light ones
//! zones    keeps a group from depending on one zone, while some nodes are away and once they are back
//! leaders  which shard another of its nodes should lead
//! ```

mod balance;
mod bulk;
mod layout;
mod leaders;
mod mend;
#[cfg(test)]
pub(crate) mod tests;
mod zones;

use serde::{Deserialize, Serialize};
use stratum_types::NodeId;

pub(crate) use self::bulk::Bulk;
pub(crate) use self::layout::{Layout, Presence, Weight};
pub(crate) use self::leaders::{Lead, LeadCounts, next_handover};

/// How many log servers a shard has, where there are that many nodes.
pub(crate) const COPIES: usize = 5;

/// What a node fails together with. Nodes that name no zone, or no rack, count as sharing one.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default)]
pub struct Location {
    pub zone: String,
    /// Racks of one name in different zones are different racks.
    pub rack: String,
}

/// Both lists are in order, and the shorter is part of the longer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Who stores the log.
    pub servers: Vec<NodeId>,
    /// Who plays it.
    pub replicas: Vec<NodeId>,
}

impl Placement {
    pub fn nodes(&self) -> Vec<NodeId> {
        union(&self.servers, &self.replicas)
    }

    pub(crate) fn contains(&self, node: NodeId) -> bool {
        self.servers.contains(&node) || self.replicas.contains(&node)
    }

    /// The nodes that have something to fetch on the way here from `earlier`.
    pub(crate) fn newcomers(&self, earlier: &Self) -> Vec<NodeId> {
        union(
            &without(&self.servers, &earlier.servers),
            &without(&self.replicas, &earlier.replicas),
        )
    }
}

pub(crate) fn majority(group: usize) -> usize {
    group / 2 + 1
}

/// In order, and each once.
pub(crate) fn union(some: &[NodeId], others: &[NodeId]) -> Vec<NodeId> {
    let mut all = [some, others].concat();
    all.sort();
    all.dedup();
    all
}

pub(crate) fn without(some: &[NodeId], others: &[NodeId]) -> Vec<NodeId> {
    some.iter().copied().filter(|node| !others.contains(node)).collect()
}
