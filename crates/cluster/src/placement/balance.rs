//! Evens out what nodes have to do, one seat at a time.

use stratum_types::NodeId;

use super::{Layout, Placement, Weight, union, without};

impl Layout {
    /// The open nodes, lightest first.
    pub fn by_burden(&self) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.nodes().filter(|&node| self.is_open(node)));
        nodes.sort_by_key(|&node| self.burden(node));
        nodes
    }

    /// The log servers of a shard once its seat on `heavy` has gone to the first of `candidates`
    /// that is worth it. They come lightest first, and the layout must not count this shard.
    ///
    /// The other node must be lighter by over half the shard's weight, even with the shard left
    /// out. So every move makes the cluster more even, and load must change much to undo one.
    pub fn relieve(
        &self,
        heavy: NodeId,
        (now, weight): (&Placement, Weight),
        candidates: impl Iterator<Item = NodeId>,
    ) -> Option<Vec<NodeId>> {
        let (rest, crowding) = (without(&now.servers, &[heavy]), self.crowding(&now.servers));
        candidates
            .filter(|&node| !now.contains(node))
            .take_while(|&node| self.burden(node).0 + weight.0 / 2 < self.burden(heavy).0)
            .filter(|&node| self.has_room(&rest, node))
            .map(|node| union(&rest, &[node]))
            .find(|servers| self.crowding(servers) <= crowding)
    }
}
