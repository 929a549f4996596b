//! Moving a shard to other nodes. It grows before it shrinks, so a move that is cut short leaves
//! only spare copies behind, and giving the command again finishes it.

use std::time::Duration;

use futures::future::try_join_all;
use stratum_log::{Chain, Change, MetaStore, chain_key};
use stratum_types::{LogId, NodeId};

use super::orders::{Order, Task};
use super::{AdminError, unavailable};
use crate::Node;
use crate::map::{Key, ShardRecord};

const SETTLE_CHECK: Duration = Duration::from_millis(50);
const SETTLE_WAIT: Duration = Duration::from_secs(3600);
/// A node that is taking on a shard is busy, and may well seem down for a moment.
const SILENCE_MAX: Duration = Duration::from_secs(10);

impl Node {
    /// Makes `nodes` the shard's log servers and its replicas.
    pub async fn move_shard(&self, shard: LogId, mut nodes: Vec<NodeId>) -> Result<(), AdminError> {
        nodes.sort();
        nodes.dedup();
        self.refresh_map().await.map_err(unavailable)?;
        self.check_move(shard, &nodes).await?;

        let mut widened = Vec::new();
        let is_widened = self
            .change_replicas(shard, |replicas| {
                widened = [replicas, &nodes].concat();
                widened.sort();
                widened.dedup();
                Some(widened.clone())
            })
            .await?;
        if !is_widened {
            return Err(unavailable(format!("{shard} is splitting; try again in a moment")));
        }
        self.until_settled(shard, &nodes).await?;

        let change =
            Change { servers: Some(nodes.clone()), ..Change::because("the shard was moved") };
        self.reconfigure(shard, change).await?;
        self.until_settled(shard, &nodes).await?;

        // The log's servers are checked too, since another move may have widened to the same
        // replicas and then taken the log elsewhere.
        let narrow = |replicas: &[NodeId]| (replicas == widened).then(|| nodes.clone());
        if self.log_servers(shard).await? != nodes
            || !self.change_replicas(shard, narrow).await?
            || self.log_servers(shard).await? != nodes
        {
            return Err(unavailable(format!("another move of {shard} came between; try again")));
        }
        Ok(())
    }

    /// As the MetaStore has them now, in order.
    async fn log_servers(&self, shard: LogId) -> Result<Vec<NodeId>, AdminError> {
        let register = self.meta().read(&chain_key(shard)).await.map_err(unavailable)?;
        let mut servers =
            Chain::decode(&register.value).map_err(unavailable)?.live().config.servers.clone();
        servers.sort();
        Ok(servers)
    }

    async fn check_move(&self, shard: LogId, nodes: &[NodeId]) -> Result<(), AdminError> {
        self.replicas_of(shard).await?;
        let map = self.map();
        if let Some(stranger) = nodes.iter().find(|node| !map.nodes.contains_key(node)) {
            return Err(AdminError::Invalid(format!("{stranger} has not joined the cluster")));
        }
        let copies = map.chains.get(&shard).map_or(1, |chain| chain.live().config.servers.len());
        if nodes.len() < copies {
            let why = format!(
                "{shard} has {copies} copies and would be left with fewer; name {copies} nodes"
            );
            return Err(AdminError::Invalid(why));
        }
        Ok(())
    }

    async fn change_replicas(
        &self,
        shard: LogId,
        mut change: impl FnMut(&[NodeId]) -> Option<Vec<NodeId>>,
    ) -> Result<bool, AdminError> {
        let change_record = |record: Option<ShardRecord>| {
            let record = record.filter(|record| record.lineage.split.is_none())?;
            Some(ShardRecord { replicas: change(&record.replicas)?, ..record })
        };
        self.update(Key::Shard(shard), change_record).await.map_err(unavailable)
    }

    pub(super) async fn until_settled(
        &self,
        shard: LogId,
        nodes: &[NodeId],
    ) -> Result<(), AdminError> {
        let is_replica = self.runs_stack(shard);
        let deadline = self.host().now() + SETTLE_WAIT;
        let settle = async |&node: &NodeId| {
            let mut heard = self.host().now();
            while let Err(why) = self.order(node, Order(shard, Task::Settle { is_replica })).await {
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
