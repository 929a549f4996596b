//! Moves a busy shard's lead off a node whose cores other work has taken: a neighbour on its machine,
//! or a hypervisor.
//!
//! The new leader's cores may then be as full. So a node that gives a lead away takes none for a
//! while, and a shard that finds no room anywhere comes to rest after a seal for each replica.

use std::time::Duration;

use stratum_log::Change;
use stratum_types::{LogId, NodeId};

use crate::{Node, ShardLoad};

/// A follower whose cores are less used than this can lead.
const ROOMY_PERCENT: u8 = 50;
/// Fewer calls a second are not worth a seal.
const CALLS_MIN: u64 = 1000;
const HANDOVER_WAIT: Duration = Duration::from_secs(3);

impl Node {
    /// For a crowded node. Says whether it has given up one of the shards that it has `led`.
    pub(super) async fn leave_crowd(&self, led: impl Iterator<Item = (LogId, ShardLoad)>) -> bool {
        let calls = led.map(|(shard, it)| (it.reads_per_second + it.writes_per_second, shard));
        let Some((_, shard)) = calls.max().filter(|&(calls, _)| calls >= CALLS_MIN) else {
            return false;
        };
        // Two leaders on one machine are crowded together, and only one of them need go.
        if self.host().random().is_multiple_of(2) {
            return false;
        }
        let handing_over = self.host().timeout(HANDOVER_WAIT, self.hand_to_roomier(shard));
        matches!(handing_over.await, Ok(Some(())))
    }

    async fn hand_to_roomier(&self, shard: LogId) -> Option<()> {
        let log = self.log(shard)?;
        let live = log.chain().live().clone();
        live.config.sequencer.filter(|&node| node == self.id())?;
        let answers = self.ask_busyness(&self.possible_leaders(shard, &live.config.servers)).await;
        for (_, node) in answers.into_iter().filter(|&(percent, _)| percent < ROOMY_PERCENT) {
            if self.is_fit_to_lead(node, shard).await {
                self.note_crowded();
                let why = format!("other work has taken the cores of {}", self.id());
                let change = Change { sequencer: Some(node), ..Change::because(why) };
                // A failover that has come since knows better.
                let sealing = log.reconfigure(Change { replaces: Some(live.number), ..change });
                let warn = |why: &_| tracing::warn!("cannot hand over {shard} yet: {why}");
                sealing.await.inspect_err(warn).ok()?;
                self.host().mark("crowding.handed_over");
                return Some(());
            }
        }
        None
    }

    /// None if an operator has placed the shard, or the controller is at work on it.
    fn possible_leaders(&self, shard: LogId, servers: &[NodeId]) -> Vec<NodeId> {
        let (map, zone) = (self.map(), self.settings().leader_zone.as_ref());
        let is_preferred =
            |node| map.nodes.get(&node).is_some_and(|it| Some(&it.location.zone) == zone);
        let record = map
            .shards
            .get(&shard)
            .filter(|it| !it.is_pinned && it.moving.is_none() && it.lineage.split.is_none());
        let replicas = record.into_iter().flat_map(|record| record.replicas.iter().copied());
        let may_lead = |&node: &NodeId| {
            servers.contains(&node)
                && !map.roll.is_leaving(node)
                && is_preferred(node) >= is_preferred(self.id())
        };
        replicas.filter(may_lead).collect()
    }
}
