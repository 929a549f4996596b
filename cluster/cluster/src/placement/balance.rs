//! Evens out what nodes have to do, one shard at a time.

use std::cmp::Reverse;

use stratum_types::NodeId;

use super::{Layout, Placement, Weight, union, without};

impl Layout {
    /// The common nodes, lightest first.
    pub fn by_burden(&self) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.common_nodes());
        nodes.sort_by_key(|&node| self.burden(node));
        nodes
    }

    /// The log servers of a shard once its replica on `heavy` has gone to the first of `candidates`
    /// that is worth it. They come lightest first, and the layout must not count this shard.
    ///
    /// Its other replicas that are worth moving go along. The newcomers then copy side by side,
    /// from different donors, where a move for each would take five times as long and seal five
    /// times.
    pub fn relieve(
        &self,
        heavy: NodeId,
        (now, weight): (&Placement, Weight),
        candidates: impl Iterator<Item = NodeId> + Clone,
    ) -> Option<Vec<NodeId>> {
        let candidates = candidates.filter(|&node| !now.contains(node));
        let swap =
            |servers: &[NodeId], replica| self.swap(replica, (servers, weight), candidates.clone());
        let servers = swap(&now.servers, heavy)?;
        let mut others = without(&now.servers, &[heavy]);
        others.sort_by_key(|&node| Reverse(self.burden(node)));
        Some(others.into_iter().fold(servers, |it, replica| swap(&it, replica).unwrap_or(it)))
    }

    fn swap(
        &self,
        heavy: NodeId,
        (servers, weight): (&[NodeId], Weight),
        candidates: impl Iterator<Item = NodeId>,
    ) -> Option<Vec<NodeId>> {
        let (rest, crowding) = (without(servers, &[heavy]), self.crowding(servers));
        candidates
            .filter(|node| !servers.contains(node))
            .take_while(|&node| weight.is_worth_moving(self.burden(heavy), self.burden(node)))
            .filter(|&node| self.has_room(&rest, node))
            .map(|node| union(&rest, &[node]))
            .find(|servers| self.crowding(servers) <= crowding)
    }
}
