//! Gives a new shard its first store, where its log begins past the start. One replica builds that, and
//! the others take it as they would any snapshot.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use stratum_net::Request;
use stratum_stack::{Priority, Replica, ReplicaState};
use stratum_types::{LogId, NodeId, Position};

use super::{AdminError, unavailable};
use crate::Node;
use crate::fleet::Census;
use crate::placement::majority;

/// A node that dies is given up on much sooner.
const BUILD_WAIT: Duration = Duration::from_secs(24 * 3600);
const ANSWER_WAIT: Duration = Duration::from_secs(5);
const OPEN_WAIT: Duration = Duration::from_secs(60);
const ROOM_CHECK: Duration = Duration::from_secs(2);
/// Room may come back, as other shards' stores are compacted.
const ROOM_WAIT: Duration = Duration::from_secs(30);
const BUILDERS_ROOM_CHECK: Duration = Duration::from_millis(20);
/// About what a builder writes at once.
const STEP_BYTES: u64 = 8 << 20;

impl Node {
    /// Sends `build` to one replica. Waits until a majority has that durably, and every other that is up
    /// and has room.
    pub(crate) async fn fill_shard(
        &self,
        shard: LogId,
        build: &impl Request<Reply = Result<(), AdminError>>,
    ) -> Result<(), AdminError> {
        let replicas = self.replicas_of(shard).await?;
        self.build_on_any(shard, &replicas, build).await?;
        let settle =
            |&node: &NodeId| async move { (node, self.until_settled(shard, &[node]).await) };
        let mut settling = FuturesUnordered::from_iter(replicas.iter().map(settle));
        let (mut awaited, mut settled, mut failure) = (replicas.clone(), 0, None);
        let (is_up, majority) =
            (|node: &NodeId| !self.peers().health(*node).is_down(), majority(replicas.len()));
        let (mut cramped, mut had_room) = (Vec::new(), self.host().now());
        while settled < majority || awaited.iter().any(|it| is_up(it) && !cramped.contains(it)) {
            let Ok(next) = self.host().timeout(ROOM_CHECK, settling.next()).await else {
                cramped = self.without_room(shard, &awaited).await;
                if replicas.len() - cramped.len() >= majority {
                    had_room = self.host().now();
                } else if self.host().now() - had_room > ROOM_WAIT {
                    return Err(no_room(shard, &cramped));
                }
                continue;
            };
            let Some((node, outcome)) = next else { break };
            awaited.retain(|&it| it != node);
            match outcome {
                Ok(()) => settled += 1,
                Err(why) if is_up(&node) => return Err(why),
                Err(why) => failure = Some(why),
            }
        }
        failure.filter(|_| settled < majority).map_or(Ok(()), Err)
    }

    /// Shards take turns, and a repeat finds the same builder for as long as that answers and has room.
    async fn build_on_any(
        &self,
        shard: LogId,
        replicas: &[NodeId],
        build: &impl Request<Reply = Result<(), AdminError>>,
    ) -> Result<(), AdminError> {
        let (before, after) = replicas.split_at(shard.0 as usize % replicas.len());
        let mut cramped = Vec::new();
        for &node in after.iter().chain(before) {
            if !self.is_sound(node, ANSWER_WAIT).await {
                continue;
            }
            match self.peers().call(node, build, BUILD_WAIT).await.map_err(unavailable)? {
                Err(AdminError::NoRoom(why)) => {
                    tracing::warn!("{node} cannot build {shard}: {why}")
                }
                outcome => return outcome,
            }
            cramped.push(node);
            if replicas.len() - cramped.len() < majority(replicas.len()) {
                return Err(no_room(shard, &cramped));
            }
        }
        Err(unavailable(format!("no replica of {shard} answers, and can write")))
    }

    /// Those of `nodes` that say that they have no room for the shard's snapshot.
    async fn without_room(&self, shard: LogId, nodes: &[NodeId]) -> Vec<NodeId> {
        let census = Census::take_directly(self.peers(), nodes, ROOM_CHECK).await;
        let mut reports = census.reports().remove(&shard).unwrap_or_default();
        reports.retain(|_, it| it.state == Some(ReplicaState::NeedsRoom));
        reports.into_keys().collect()
    }

    /// For the builder. If it runs out of room, it gives back what it has taken. In a cluster that serves
    /// clients, it leaves the reserve to them.
    pub(crate) async fn build_within_room(
        &self,
        replica: &Replica,
        start: Position,
        building: impl Future<Output = Result<(), AdminError>>,
    ) -> Result<(), AdminError> {
        let (budget, serves) = (self.disk_budget(), || self.map().check_is_whole().is_ok());
        let running_short = async {
            while !serves() || budget.headroom().await.fits(STEP_BYTES, Priority::Data) {
                self.host().sleep(BUILDERS_ROOM_CHECK).await;
            }
        };
        let why = tokio::select! {
            biased;
            built = building => match built {
                Err(AdminError::NoRoom(why)) => why,
                Err(why) if budget.headroom().await.room_for_repair() <= 0 => why.to_string(),
                outcome => return outcome,
            },
            () = running_short => "its disk has no room beyond the reserve".to_owned(),
        };
        let _emptied = self.host().timeout(OPEN_WAIT, replica.rebuild(start)).await;
        Err(AdminError::NoRoom(why))
    }

    /// For the builder, which may not have heard of the shard yet.
    pub(crate) async fn replica_to_fill(&self, shard: LogId) -> Result<Replica, AdminError> {
        let late = |_| unavailable(format!("{} has not opened {shard}", self.id()));
        self.host().timeout(OPEN_WAIT, self.until_replica(shard)).await.map_err(late)
    }
}

fn no_room(shard: LogId, nodes: &[NodeId]) -> AdminError {
    let nodes = Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ");
    AdminError::Invalid(format!(
        "the disks of {nodes} have no room for {shard}, which needs a majority; add disk space, and try again"
    ))
}
