//! Checks that an operator's split or move will fit on the disks, before it begins.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_stack::{Headroom, Priority, mebibytes};
use stratum_types::{LogId, NodeId};

use super::AdminError;
use crate::fleet::{Census, Report};
use crate::map::{Map, Roll};
use crate::placement::Bulk;
use crate::{Node, ShardLoad};

const ANSWER_WAIT: Duration = Duration::from_millis(500);

/// What the nodes have just said of their disks and shards. One that did not answer is taken to
/// have room, since that is another trouble, with words of its own.
pub(crate) struct Rooms {
    census: Census,
    bulks: BTreeMap<LogId, Bulk>,
    costs_of_copies: BTreeMap<LogId, u64>,
}

impl Node {
    pub(crate) async fn survey_rooms(&self) -> Rooms {
        let (mut census, nodes) =
            (Census::default(), Vec::from_iter(self.map().nodes.keys().copied()));
        census.take(self.peers(), &nodes, ANSWER_WAIT).await;
        let bulk_of = |(shard, reports): (LogId, BTreeMap<NodeId, &Report>)| {
            (shard, Bulk::of(ShardLoad::of_all(reports.into_values())))
        };
        let bulks = BTreeMap::from_iter(census.reports().into_iter().map(bulk_of));
        let cost_of = |(&shard, bulk): (&LogId, &Bulk)| {
            Some((shard, self.map().shards.get(&shard)?.purpose.cost_of_copy(bulk.bytes)))
        };
        Rooms { costs_of_copies: bulks.iter().filter_map(cost_of).collect(), bulks, census }
    }
}

impl Rooms {
    /// Each half rewrites its rows, and until both have, the files that they share stay.
    pub fn check_split(&self, shard: LogId, replicas: &[NodeId]) -> Result<(), AdminError> {
        let (bytes, what) = (self.bulk_of(shard).bytes, format!("to split {shard}"));
        let check =
            |&node: &NodeId| check(node, self.headroom_of(node), bytes, Priority::Data, &what);
        replicas.iter().try_for_each(check)
    }

    /// Whether `node` has room for a copy of the shard.
    pub fn check_copy(
        &self,
        shard: LogId,
        node: NodeId,
        priority: Priority,
    ) -> Result<(), AdminError> {
        let what = format!("for a copy of {shard}");
        check(node, self.headroom_of(node), self.cost_of_copy(shard), priority, &what)
    }

    /// Whether so many of `nodes` have room for a copy that the controller would make. That there
    /// are too few nodes at all is not its concern.
    pub fn check_copies(
        &self,
        shard: LogId,
        nodes: impl Iterator<Item = NodeId>,
        copies: usize,
    ) -> Result<(), AdminError> {
        if copies == 0 {
            return Ok(());
        }
        let checks = nodes.map(|node| self.check_copy(shard, node, Priority::Coordination));
        let (fit, unfit): (Vec<_>, Vec<_>) = checks.partition(Result::is_ok);
        unfit.into_iter().next().filter(|_| fit.len() < copies).unwrap_or(Ok(()))
    }

    /// Whether all of the shards on `drained` fit elsewhere, placed in turn as the controller would,
    /// beside those of the other nodes that are leaving by `roll`.
    pub fn check_drain(&self, map: &Map, roll: &Roll, drained: NodeId) -> Result<(), AdminError> {
        let mut layout = map.layout(|node| roll.lost.contains(&node));
        layout.set_headrooms(|node| self.headroom_of(node));
        let weight_of = |shard| self.bulk_of(shard).weight();
        map.shards.iter().for_each(|(&id, it)| layout.add(&it.destination(), weight_of(id)));
        let (missing, priority) = (map.missing_databases(), Priority::Coordination);
        for (&shard, record) in &map.shards {
            let (now, bytes) = (record.destination(), self.cost_of_copy(shard));
            if !now.nodes().into_iter().any(|node| roll.is_leaving(node)) {
                continue;
            }
            let barred = missing.barred_from(record);
            let is_free =
                |it| !(now.contains(it) || roll.is_leaving(it) || barred.contains_key(&it));
            let may_have = |node| match now.contains(node) {
                true => !roll.is_leaving(node),
                false => is_free(node) && layout.fits(node, bytes, priority),
            };
            let to = layout.mend(&now, map.replicas_wanted(record), &|node| !may_have(node));
            if to.contains(drained) {
                let what = format!("for a copy of {shard}, beside the others that must move");
                let mut passed_over = layout.nodes().filter(|&it| is_free(it) && !to.contains(it));
                passed_over
                    .try_for_each(|it| check(it, layout.headroom(it), bytes, priority, &what))?;
            }
            to.newcomers(&now).into_iter().for_each(|node| layout.take_headroom(node, bytes));
            layout.remove(&now, weight_of(shard));
            layout.add(&to, weight_of(shard));
        }
        Ok(())
    }

    pub fn bulk_of(&self, shard: LogId) -> Bulk {
        self.bulks.get(&shard).copied().unwrap_or_default()
    }

    fn cost_of_copy(&self, shard: LogId) -> u64 {
        self.costs_of_copies.get(&shard).copied().unwrap_or(0)
    }

    fn headroom_of(&self, node: NodeId) -> Option<Headroom> {
        self.census.disk_of(node)?.headroom
    }
}

fn check(
    node: NodeId,
    headroom: Option<Headroom>,
    bytes: u64,
    priority: Priority,
    what: &str,
) -> Result<(), AdminError> {
    let Some(headroom) = headroom.filter(|it| !it.fits(bytes, priority)) else { return Ok(()) };
    Err(AdminError::Invalid(format!(
        "{node} has no room on its disk {what}: that takes {}, and it has {} to spare; delete \
         data, or add disk space or nodes",
        mebibytes(bytes),
        mebibytes(headroom.room_for(priority))
    )))
}
