//! Where a new shard goes.

use stratum_log::LogletConfig;
use stratum_loglets::{local, native};
use stratum_types::{LogId, NodeId};

const COPIES_MAX: usize = 5;

/// A shard's first log servers, which are also its replicas, with its sequencer first.
///
/// Shards take consecutive runs of nodes, so that a node has few peers. It follows from the ID
/// alone, so two nodes that make the same shard at once agree.
pub(super) fn place(shard: LogId, nodes: &[NodeId]) -> Vec<NodeId> {
    let copies = nodes.len().min(COPIES_MAX);
    let first = (shard.0 as usize - 1) * copies;
    let mut servers: Vec<_> = (first..first + copies).map(|at| nodes[at % nodes.len()]).collect();
    // Shards on the same nodes take turns to lead. The lowest node comes last, since it is the
    // MetaStore's first leader.
    servers.rotate_left((first / nodes.len() + 1) % copies);
    servers
}

pub(super) fn first_loglet(servers: &[NodeId]) -> LogletConfig {
    match *servers {
        [only] => local::founding(only),
        _ => {
            let mut sorted = servers.to_vec();
            sorted.sort();
            native::founding(sorted, servers[0])
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn placed(shard: u32, nodes: u32) -> Vec<u32> {
        let nodes: Vec<_> = (1..=nodes).map(NodeId).collect();
        place(LogId(shard), &nodes).into_iter().map(|node| node.0).collect()
    }

    #[test]
    fn shards_spread_over_nodes_and_take_turns_to_lead() {
        assert_eq!(placed(1, 1), [1]);
        assert_eq!(placed(2, 9), [7, 8, 9, 1, 6]);
        assert_eq!([1, 2, 3, 4, 5].map(|shard| placed(shard, 5)[0]), [2, 3, 4, 5, 1]);
    }
}
