//! An operator's say in where a shard is. These commands record a wish, and wait for the controller
//! to meet it, which it does even if nobody waits any longer.

use std::time::Duration;

use futures::future::try_join_all;
use stratum_log::SegmentNumber;
use stratum_stack::Priority;
use stratum_types::{LogId, NodeId};

use super::orders::{Order, Task};
use super::{AdminError, unavailable};
use crate::controller::is_confined;
use crate::map::{Key, Map, Reason, ShardRecord};
use crate::placement::{COPIES, Placement, majority, union, without};
use crate::{Node, Purpose};

const SETTLE_CHECK: Duration = Duration::from_millis(50);
const SETTLE_WAIT: Duration = Duration::from_secs(3600);
/// A node that is taking on a shard is busy, and may well seem down for a moment.
const SILENCE_MAX: Duration = Duration::from_secs(10);

impl Node {
    /// Makes `nodes` the shard's log servers, and pins it there. Its replicas go with them.
    pub async fn move_shard(&self, shard: LogId, nodes: Vec<NodeId>) -> Result<(), AdminError> {
        let (servers, id) = (union(&nodes, &[]), self.host().random());
        let rooms = self.survey_rooms().await;
        self.amend_shard(shard, |map, record| {
            if record.lineage.split.is_some() {
                return Err(unavailable(format!("{shard} is splitting; try again in a moment")));
            }
            record.check_not_recovering(shard)?;
            let to = check_move(map, shard, &record, servers.clone())?;
            for node in without(&to.replicas, &record.replicas) {
                rooms.check_copy(shard, node, Priority::Data)?;
            }
            Ok(record.sent(id, &to, Reason::Operator))
        })
        .await?;
        let has_ended = |it: &ShardRecord| it.moving.as_ref().is_none_or(|it| it.id != id);
        let record = self.until_record(shard, has_ended).await?;
        if record.placement().servers == servers && record.destination().servers == servers {
            return Ok(());
        }
        Err(match servers.iter().find(|&&node| self.peers().health(node).is_down()) {
            Some(node) => unavailable(format!("{node} cannot take {shard}: it does not answer")),
            None => unavailable(format!("another move of {shard} came between; try again")),
        })
    }

    /// Lets the controller move a shard to even things out, though an operator placed it.
    pub async fn unpin_shard(&self, shard: LogId) -> Result<(), AdminError> {
        self.amend_shard(shard, |_, record| Ok(ShardRecord { is_pinned: false, ..record })).await
    }

    /// Gives a shard this many replicas from now on, or with `None` the usual number.
    pub async fn set_replicas(&self, shard: LogId, count: Option<usize>) -> Result<(), AdminError> {
        let rooms = self.survey_rooms().await;
        self.amend_shard(shard, |map, record| {
            let record = ShardRecord { replicas_wanted: count, ..record };
            count.map_or(Ok(()), |count| check_replicas(map, shard, &record, count))?;
            check_not_confined(map, shard, &record)?;
            let more = count.unwrap_or(0).saturating_sub(record.replicas.len());
            map.check_builds_for(&record, more).map_err(AdminError::Invalid)?;
            rooms.check_copies(shard, map.nodes_free_for(&record), more)?;
            Ok(record)
        })
        .await?;
        self.until_map(|map| {
            let Some(record) = map.shards.get(&shard) else { return true };
            let wanted = map.replicas_wanted(record).unwrap_or(record.placement().servers.len());
            record.replicas_wanted != count
                || (record.moving.is_none()
                    && (record.replicas.len() == wanted || is_confined(map, record)))
        })
        .await;
        let record = self.known_record(shard)?;
        check_not_confined(&self.map(), shard, &record)?;
        if record.replicas_wanted == count {
            return Ok(());
        }
        Err(unavailable(format!("another number of replicas was asked for {shard} meanwhile")))
    }

    /// For a shard that has been on this node's map.
    pub(crate) fn known_record(&self, shard: LogId) -> Result<ShardRecord, AdminError> {
        let record = self.map().shards.get(&shard).cloned();
        record.ok_or_else(|| AdminError::NotFound(format!("{shard} was dropped meanwhile")))
    }

    pub(super) async fn until_record(
        &self,
        shard: LogId,
        holds: impl Fn(&ShardRecord) -> bool,
    ) -> Result<ShardRecord, AdminError> {
        self.until_map(|map| map.shards.get(&shard).is_none_or(&holds)).await;
        self.known_record(shard)
    }

    pub(super) async fn amend_shard(
        &self,
        shard: LogId,
        amend: impl Fn(&Map, ShardRecord) -> Result<ShardRecord, AdminError>,
    ) -> Result<(), AdminError> {
        self.refresh_own_map().await?;
        self.replicas_of(shard).await?;
        let gone = || AdminError::NotFound(format!("there is no shard {shard}"));
        self.amend(Key::Shard(shard), |map, record| amend(map, record.ok_or_else(gone)?)).await
    }

    /// Succeeds if `node` knows of the segment `since`, holds all that it should of the log, and
    /// has a durable store that is up to date if it is to have one.
    pub(crate) async fn settle(
        &self,
        shard: LogId,
        node: NodeId,
        is_replica: bool,
        since: SegmentNumber,
    ) -> Result<(), AdminError> {
        let is_replica = is_replica && self.runs_stack(shard);
        self.order(node, Order(shard, Task::Settle { is_replica, since })).await.map(drop)
    }

    /// Waits for each of `nodes`, unless a move takes the shard off it meanwhile.
    pub(crate) async fn until_settled(
        &self,
        shard: LogId,
        nodes: &[NodeId],
    ) -> Result<(), AdminError> {
        let deadline = self.host().now() + SETTLE_WAIT;
        let settle = async |&node: &NodeId| {
            let mut heard = self.host().now();
            while let Err(why) = self.settle(shard, node, true, SegmentNumber::ZERO).await {
                if !self.replicas_of(shard).await?.contains(&node) {
                    break;
                }
                let now = self.host().now();
                if !self.peers().health(node).is_down() {
                    heard = now;
                }
                if now - heard > SILENCE_MAX || now > deadline {
                    return Err(unavailable(format!("{node} cannot take {shard}: {why}")));
                }
                self.host().sleep(SETTLE_CHECK).await;
            }
            Ok(())
        };
        try_join_all(nodes.iter().map(settle)).await.map(drop)
    }
}

impl ShardRecord {
    pub(crate) fn check_not_recovering(&self, shard: LogId) -> Result<(), AdminError> {
        if self.is_recovering {
            return Err(unavailable(format!(
                "{shard} is being recovered; try again once `stratum recover` has succeeded"
            )));
        }
        Ok(())
    }
}

fn check_move(
    map: &Map,
    shard: LogId,
    record: &ShardRecord,
    servers: Vec<NodeId>,
) -> Result<Placement, AdminError> {
    let (layout, now) = (map.filled_layout(|_| false), record.placement());
    let (copies, missing) = (now.servers.len(), map.missing_databases());
    let barred = missing.barred_from(record);
    let why = if let Some(node) = servers.iter().find(|node| !map.nodes.contains_key(node)) {
        format!("{node} has not joined the cluster")
    } else if let Some(node) = servers.iter().find(|node| map.roll.draining.contains(node)) {
        format!("{node} is drained; name another, or run `stratum node drain {node} --cancel`")
    } else if let Some(node) = map.outdated_nodes().find(|node| servers.contains(node)) {
        format!("{node} runs a build that cannot read {shard}; upgrade it first, or name another")
    } else if let Some((node, database)) = servers.iter().find_map(|it| barred.get_key_value(it)) {
        format!("{node} runs a build without {database:?}; upgrade it first, or name another")
    } else if let Some(node) = servers.iter().find(|node| map.roll.lost.contains(node)) {
        format!("{node} has been down too long to be given anything; name another")
    } else if servers.len() < copies {
        format!("{shard} has {copies} copies and would be left with fewer; name {copies} nodes")
    } else if layout.least_crowding(servers.len()).is_some_and(|it| it < layout.crowding(&servers))
    {
        format!("one zone or rack would hold more of {shard} than it need; see `stratum node list`")
    } else {
        let wanted = map.replicas_wanted(record).map(|it| it.max(majority(servers.len())));
        let is_unfit = |node| map.roll.is_leaving(node) || barred.contains_key(&node);
        return Ok(layout.with_replicas(servers, &now, wanted, &is_unfit));
    };
    Err(AdminError::Invalid(why))
}

fn check_not_confined(map: &Map, shard: LogId, record: &ShardRecord) -> Result<(), AdminError> {
    if is_confined(map, record) && map.replicas_wanted(record) > Some(1) {
        return Err(AdminError::Invalid(format!(
            "{shard} is confined to one node; run `stratum log switch {shard} native` first"
        )));
    }
    Ok(())
}

fn check_replicas(
    map: &Map,
    shard: LogId,
    record: &ShardRecord,
    count: usize,
) -> Result<(), AdminError> {
    let least = majority(record.destination().servers.len().max(COPIES));
    let most = map.nodes.keys().filter(|&&node| !map.roll.is_leaving(node)).count();
    let why = if matches!(record.purpose, Purpose::Bare(_)) {
        format!("{shard} is a bare log, which has no replicas")
    } else if count < least {
        format!("stores are the only copies of what was trimmed, so {shard} needs {least} or more")
    } else if count > most {
        format!("there are only {most} nodes to put {count} replicas on; add nodes first")
    } else {
        return Ok(());
    };
    Err(AdminError::Invalid(why))
}
