//! Gives a new shard its first store, where its log begins past the start. One replica builds that, and
//! the others take it as they would any snapshot.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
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
        let settle =
            |&node: &NodeId| async move { (node, self.until_settled(shard, &[node]).await) };
        let mut settling = FuturesUnordered::from_iter(replicas.iter().map(settle));
        let (mut awaited, mut settled, mut failure) = (replicas.clone(), 0, None);
        let is_up = |node: &NodeId| !self.peers().health(*node).is_down();
        while (settled <= replicas.len() / 2 || awaited.iter().any(is_up))
            && let Some((node, outcome)) = settling.next().await
        {
            awaited.retain(|&it| it != node);
            match outcome {
                Ok(()) => settled += 1,
                Err(why) if is_up(&node) => return Err(why),
                Err(why) => failure = Some(why),
            }
        }
        failure.filter(|_| settled <= replicas.len() / 2).map_or(Ok(()), Err)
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
