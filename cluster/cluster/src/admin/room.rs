//! Checks that an operator's split or move will fit on the disks, before it begins.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_stack::{Headroom, Priority, mebibytes};
use stratum_types::{LogId, NodeId};

use super::AdminError;
use crate::fleet::{Census, Report};
use crate::placement::Bulk;
use crate::{Node, ShardLoad};

const ANSWER_WAIT: Duration = Duration::from_millis(500);

/// What the nodes have just said of their disks and shards. One that did not answer is taken to
/// have room, since that is another trouble, with words of its own.
pub(crate) struct Rooms {
    census: Census,
    bulks: BTreeMap<LogId, Bulk>,
}

impl Node {
    pub(crate) async fn survey_rooms(&self) -> Rooms {
        let (mut census, nodes) =
            (Census::default(), Vec::from_iter(self.map().nodes.keys().copied()));
        census.take(self.peers(), &nodes, ANSWER_WAIT).await;
        let bulk_of = |(shard, reports): (LogId, BTreeMap<NodeId, &Report>)| {
            let loads = reports.values().filter_map(|it| Some(it.playing.as_ref()?.load));
            (shard, Bulk::of(ShardLoad::of_all(loads)))
        };
        Rooms { bulks: census.reports().into_iter().map(bulk_of).collect(), census }
    }
}

impl Rooms {
    /// Each half rewrites its rows, and until both have, the files that they share stay.
    pub fn check_split(&self, shard: LogId, replicas: &[NodeId]) -> Result<(), AdminError> {
        let (bytes, what) = (self.bulk_of(shard).bytes, format!("to split {shard}"));
        replicas.iter().try_for_each(|&node| self.check(node, bytes, Priority::Data, &what))
    }

    /// Whether `node` has room for a copy of the shard.
    pub fn check_copy(
        &self,
        shard: LogId,
        node: NodeId,
        priority: Priority,
    ) -> Result<(), AdminError> {
        let bytes = Headroom::cost_of_store(self.bulk_of(shard).bytes);
        self.check(node, bytes, priority, &format!("for a copy of {shard}"))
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

    pub fn bulk_of(&self, shard: LogId) -> Bulk {
        self.bulks.get(&shard).copied().unwrap_or_default()
    }

    fn check(
        &self,
        node: NodeId,
        bytes: u64,
        priority: Priority,
        what: &str,
    ) -> Result<(), AdminError> {
        let headroom = self.census.disk_of(node).and_then(|disk| disk.headroom);
        let Some(headroom) = headroom.filter(|it| !it.fits(bytes, priority)) else { return Ok(()) };
        Err(AdminError::Invalid(format!(
            "{node} has no room on its disk {what}: that takes {}, and it has {} to spare; delete \
             data, or add disk space or nodes",
            mebibytes(bytes),
            mebibytes(headroom.room_for(priority))
        )))
    }
}
