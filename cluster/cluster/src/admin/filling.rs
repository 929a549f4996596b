//! Gives a new shard its first store, where its log begins past the start. One replica builds that, and
//! the others take it as they would any snapshot.

use std::time::Duration;

use futures::future::try_join_all;
use stratum_net::Request;
use stratum_stack::Replica;
use stratum_types::{LogId, NodeId};

use super::{AdminError, unavailable};
use crate::Node;

/// A node that dies is given up on much sooner.
const BUILD_WAIT: Duration = Duration::from_secs(24 * 3600);
const ANSWER_WAIT: Duration = Duration::from_secs(5);
const OPEN_WAIT: Duration = Duration::from_secs(60);

impl Node {
    /// Sends `build` to one replica. Waits until a majority has that durably, and every
    /// other that is up.
    pub(crate) async fn fill_shard(
        &self,
        shard: LogId,
        build: &impl Request<Reply = Result<(), AdminError>>,
    ) -> Result<(), AdminError> {
        let replicas = self.replicas_of(shard).await?;
        let builder = self.choose_builder(shard, &replicas).await?;
        self.peers().call(builder, build, BUILD_WAIT).await.map_err(unavailable)??;
        let settle = async |&node: &NodeId| match self.until_settled(shard, &[node]).await {
            Err(why) if self.peers().health(node).is_down() => Ok(Some(why)),
            settled => settled.map(|()| None),
        };
        let absent = try_join_all(replicas.iter().map(settle)).await?;
        let absent_max = (replicas.len() - 1) / 2;
        absent.into_iter().flatten().nth(absent_max).map_or(Ok(()), Err)
    }

    /// Shards take turns, and a repeat finds the same builder for as long as that answers.
    async fn choose_builder(
        &self,
        shard: LogId,
        replicas: &[NodeId],
    ) -> Result<NodeId, AdminError> {
        let (before, after) = replicas.split_at(shard.0 as usize % replicas.len());
        for &node in after.iter().chain(before) {
            if self.is_sound(node, ANSWER_WAIT).await {
                return Ok(node);
            }
        }
        Err(unavailable(format!("no replica of {shard} answers, and can write")))
    }

    /// For the builder, which may not have heard of the shard yet.
    pub(crate) async fn replica_to_fill(&self, shard: LogId) -> Result<Replica, AdminError> {
        let late = |_| unavailable(format!("{} has not opened {shard}", self.id()));
        self.host().timeout(OPEN_WAIT, self.until_replica(shard)).await.map_err(late)
    }
}
