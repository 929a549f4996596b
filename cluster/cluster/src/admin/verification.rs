//! Having every shard's replicas compare their states, and what the result means.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_layers::checksum::DigestComparison;
use stratum_types::{LogId, NodeId, Position};

use super::orders::{Done, Task};
use crate::Node;

/// Each replica's digest of its state at one position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verification {
    pub id: LogId,
    /// None has diverged, and none is missing.
    pub ok: bool,
    /// Two of the digests differ.
    pub diverged: bool,
    pub position: Position,
    pub digests: BTreeMap<NodeId, String>,
    /// The replicas that should have given a digest, and did not.
    pub missing: Vec<NodeId>,
    /// Those that gave none since a move was filling them, or has taken them away.
    pub moving: Vec<NodeId>,
    pub problem: Option<String>,
}

impl Verification {
    /// Whether every replica agreed, with none excused.
    pub fn is_unanimous(&self) -> bool {
        self.ok && self.moving.is_empty()
    }

    fn of(
        id: LogId,
        DigestComparison { position, digests }: DigestComparison,
        due: &BTreeSet<NodeId>,
    ) -> Self {
        let silent = digests.iter().filter(|(_, digest)| digest.is_none()).map(|(&node, _)| node);
        let (missing, moving): (Vec<_>, _) = silent.partition(|node| due.contains(node));
        let digests =
            BTreeMap::from_iter(digests.into_iter().filter_map(|(node, it)| Some((node, it?))));
        let distinct = BTreeSet::from_iter(digests.values()).len();
        let (ok, diverged) = (distinct == 1 && missing.is_empty(), distinct > 1);
        Self { id, ok, diverged, position, digests, missing, moving, problem: None }
    }
}

impl Node {
    pub async fn verify(&self) -> Vec<Verification> {
        let mut shards = self.map().shards.clone();
        shards.retain(|_, record| record.holds_rows());
        join_all(shards.into_keys().map(|shard| self.verify_shard(shard))).await
    }

    async fn verify_shard(&self, id: LogId) -> Verification {
        let before = self.established_replicas(id);
        let problem = match self.delegate(id, Task::Verify).await {
            Ok(Done::Verified(position, digests)) => {
                let due = &before & &self.established_replicas(id);
                return Verification::of(id, DigestComparison { position, digests }, &due);
            }
            other => other.err().map(|why| why.to_string()),
        };
        let digests = before.iter().map(|&node| (node, None)).collect();
        let silence = DigestComparison { position: Position::ZERO, digests };
        Verification { problem, ..Verification::of(id, silence, &before) }
    }

    /// All but those that a move is adding.
    fn established_replicas(&self, shard: LogId) -> BTreeSet<NodeId> {
        let map = self.map();
        let Some(record) = map.shards.get(&shard) else { return BTreeSet::new() };
        let had = |node: &NodeId| record.moving.iter().all(|it| it.from.replicas.contains(node));
        record.replicas.iter().copied().filter(had).collect()
    }
}
