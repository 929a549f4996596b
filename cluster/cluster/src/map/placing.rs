//! What the map says of where things should be.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use stratum_log::LogletConfig;
use stratum_loglets::{local, native};
use stratum_types::NodeId;

use super::{Map, Purpose, ShardRecord};
use crate::Node;
use crate::placement::{COPIES, Layout, LeadCounts, Placement, Presence, Weight, majority, union};

/// From this many nodes on, new datasets keep off the namespace's shard, so that a busy table
/// cannot hold up locks and sessions.
const HOME_APART_FROM_NODES: usize = 20;

/// The nodes that are to hold nothing. It is one register, so that two drains cannot each count on
/// the other's node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Roll {
    /// By an operator's wish. They stay here once they are empty.
    pub draining: BTreeSet<NodeId>,
    /// Down for too long, and until they answer again.
    pub lost: BTreeSet<NodeId>,
}

/// A move that is under way. Meanwhile the shard's replicas are those of both ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// Tells it from an earlier move between the same places.
    pub id: u64,
    pub from: Placement,
    pub to: Placement,
    pub reason: Reason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Operator,
    /// A node is lost or drained, or the shard has not the copies that it should.
    Repair,
    /// A zone or a rack holds too much of it.
    Spread,
    Balance,
    /// A node could not take it, so it goes back.
    Undo,
}

impl Reason {
    pub(crate) fn mark(self) -> &'static str {
        match self {
            Self::Operator => "move.operator",
            Self::Repair => "move.repair",
            Self::Spread => "move.spread",
            Self::Balance => "move.balance",
            Self::Undo => "move.undo",
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.mark().trim_start_matches("move."))
    }
}

impl Roll {
    pub fn is_leaving(&self, node: NodeId) -> bool {
        self.draining.contains(&node) || self.lost.contains(&node)
    }
}

impl ShardRecord {
    /// Where it is, or was before the move that is under way.
    pub fn placement(&self) -> Placement {
        let servers = if self.servers.is_empty() { &self.replicas } else { &self.servers };
        let here = || Placement { servers: servers.clone(), replicas: self.replicas.clone() };
        self.moving.as_ref().map_or_else(here, |moving| moving.from.clone())
    }

    pub fn destination(&self) -> Placement {
        self.moving.as_ref().map_or_else(|| self.placement(), |moving| moving.to.clone())
    }

    /// All that have a part in it, at either end of a move.
    pub fn nodes(&self) -> Vec<NodeId> {
        union(&self.replicas, &union(&self.placement().servers, &self.destination().servers))
    }

    /// On its way to `to`, in place of wherever it was going. It gives up no replica yet.
    pub fn sent(self, id: u64, to: &Placement, reason: Reason) -> Self {
        let moving = Move { id, from: self.placement(), to: to.clone(), reason };
        Self { replicas: union(&self.replicas, &to.replicas), moving: Some(moving), ..self }
    }

    pub fn arrived(self) -> Self {
        let Placement { servers, replicas } = self.destination();
        let is_pinned =
            self.is_pinned || self.moving.is_some_and(|it| it.reason == Reason::Operator);
        Self { servers, replicas, moving: None, is_pinned, ..self }
    }
}

impl Map {
    /// The nodes, with no shard on them yet.
    pub fn layout(&self, is_down: impl Fn(NodeId) -> bool) -> Layout {
        Layout::new(self.nodes.iter().map(|(&node, record)| {
            let presence =
                Presence { is_down: is_down(node), is_leaving: self.roll.is_leaving(node) };
            (node, &record.location, presence)
        }))
    }

    /// The nodes with their shards, each of which counts the same.
    pub fn filled_layout(&self, is_down: impl Fn(NodeId) -> bool) -> Layout {
        let mut layout = self.layout(|node| self.roll.lost.contains(&node) || is_down(node));
        self.shards.values().for_each(|record| layout.add(&record.destination(), Weight::IDLE));
        layout
    }

    /// Lost nodes count, so that an outage changes nothing that depends on the cluster's size.
    pub(super) fn size(&self) -> usize {
        self.nodes.len().saturating_sub(self.roll.draining.len())
    }

    /// The nodes that could be given a replica of this shard.
    pub fn nodes_free_for(&self, record: &ShardRecord) -> impl Iterator<Item = NodeId> {
        let is_free =
            |node: &NodeId| !record.replicas.contains(node) && !self.roll.is_leaving(*node);
        self.nodes.keys().copied().filter(is_free)
    }

    /// The index of the first shard that a new dataset may get.
    pub fn first_dataset_shard(&self) -> u32 {
        (self.size() >= HOME_APART_FROM_NODES).into()
    }

    /// How many replicas a shard should have, if not one on each log server.
    pub fn replicas_wanted(&self, record: &ShardRecord) -> Option<usize> {
        // The log is trimmed only to what as many stores hold as it would itself.
        let least = majority(record.destination().servers.len().max(COPIES));
        let asked = record.replicas_wanted.map(|asked| asked.max(least));
        asked.or(self.replicas_before_format_8(record))
    }
}

impl Node {
    /// The first loglets of new shards with these purposes, or none if no node can take them.
    pub(crate) fn first_loglets<'a>(
        &self,
        purposes: impl IntoIterator<Item = &'a Purpose>,
        is_down: impl Fn(NodeId) -> bool,
    ) -> Vec<LogletConfig> {
        let meta_members = self.meta().status().members;
        self.map().first_loglets(purposes, &meta_members, is_down)
    }
}

impl Map {
    fn first_loglets<'a>(
        &self,
        purposes: impl IntoIterator<Item = &'a Purpose>,
        meta_members: &[NodeId],
        is_down: impl Fn(NodeId) -> bool,
    ) -> Vec<LogletConfig> {
        let (mut layout, mut leads) = (self.filled_layout(is_down), LeadCounts::default());
        self.dedicate_nodes(&mut layout, meta_members);
        let leaders = self.shards.keys().filter_map(|&shard| self.sequencer(shard));
        leaders.for_each(|leader| leads.add(&layout, leader));
        let place = |purpose: &Purpose| {
            let placement = layout.place(|node| self.roll.draining.contains(&node));
            layout.add(&placement, Weight::IDLE);
            if *purpose == Purpose::HOME && self.is_large() {
                layout.dedicate(&placement.servers);
            }
            // Among nodes that lead equally, the lowest comes last, since it is the MetaStore's
            // first leader. Each group begins elsewhere, or one zone would lead all.
            let servers = placement.servers;
            let lowest = *servers.first()?;
            let turn = (layout.burden(lowest).0 / Weight::IDLE.0) as usize;
            let turn = turn + (lowest.0 as usize).saturating_sub(1) / COPIES;
            let in_turn = servers.iter().cycle().skip(turn).take(servers.len());
            let open = in_turn.copied().filter(|&node| layout.is_open(node));
            let sequencer = open.min_by_key(|&node| leads.at(&layout, node)).unwrap_or(lowest);
            leads.add(&layout, sequencer);
            Some(match servers[..] {
                [only] => local::founding(only),
                _ => native::founding(servers, sequencer),
            })
        };
        purposes.into_iter().map_while(place).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::map::NodeRecord;
    use crate::placement::Location;

    #[test]
    fn new_shards_fill_every_zone_and_no_rack_leads_much_more_than_its_share() {
        let rack_of = |node: NodeId| (node.0 - 1) / 10;
        let record = |node| {
            let (zone, rack) = (format!("z{}", rack_of(node) / 4), format!("r{}", rack_of(node)));
            let (peer_address, frontends) = Default::default();
            (
                node,
                NodeRecord {
                    peer_address,
                    frontends,
                    location: Location { zone, rack },
                    labels: Default::default(),
                },
            )
        };
        let map = Map { nodes: (1..=120).map(NodeId).map(record).collect(), ..Map::default() };
        let loglets = map.first_loglets(&vec![Purpose::Databases(1); 24], &[], |_| false);
        assert_eq!(BTreeSet::from_iter(loglets.iter().flat_map(|it| &it.servers)).len(), 120);
        let mut led = BTreeMap::<_, u32>::new();
        loglets.iter().for_each(|it| *led.entry(it.sequencer.map(rack_of)).or_default() += 1);
        assert!(led.values().all(|&shards| shards <= 3), "{led:?}");
    }
}
