//! Bringing a cluster into being. Only an operator does this: nodes that find their disks empty
//! cannot know whether the cluster is new, or whether they have lost it.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_log::MetaError;
use stratum_meta::MEMBERS_MAX;
use stratum_stack::Feature;

use super::{AdminError, unavailable};
use crate::map::{ClusterRecord, FIRST_SHARDS_MAX, Key, to_json};
use crate::placement::COPIES;
use crate::{Node, Purpose};

const JOIN_WAIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founding {
    /// How many nodes to wait for before the first shards are placed.
    pub nodes: usize,
    /// How many shards to make, which is also what a dataset gets by default.
    pub shards: u32,
}

impl Founding {
    /// With a shard for every five nodes, up to what a new dataset should begin on.
    pub fn usual(nodes: usize) -> Self {
        Self { nodes, shards: nodes.div_ceil(COPIES).min(FIRST_SHARDS_MAX as usize) as u32 }
    }
}

impl Node {
    /// Founds the MetaStore on this node's seeds, and makes the first shards.
    pub async fn found(&self, Founding { nodes, shards }: Founding) -> Result<(), AdminError> {
        if nodes == 0 || shards == 0 {
            return Err(AdminError::Invalid("a cluster needs a node and a shard at least".into()));
        }
        let cluster = ClusterRecord { shards_per_dataset: shards, ..Default::default() };
        self.found_with(vec![(Key::Cluster.to_string(), to_json(&cluster))], nodes).await?;
        if shards > FIRST_SHARDS_MAX && self.format().has(Feature::FiveReplicas) {
            let uncap =
                |it: Option<ClusterRecord>| Some(ClusterRecord { is_uncapped: true, ..it? });
            self.update(Key::Cluster, uncap).await.map_err(unavailable)?;
        }
        let indexes = 0..self.map().first_dataset_shard() + shards;
        let purposes = Vec::from_iter(indexes.map(Purpose::Databases));
        self.ensure_shards(&purposes).await.map_err(unavailable)?;
        self.await_lease_default().await;
        Ok(())
    }

    /// Founds the MetaStore with these registers, and waits for so many nodes.
    pub(crate) async fn found_with(
        &self,
        registers: Vec<(String, Bytes)>,
        nodes: usize,
    ) -> Result<(), AdminError> {
        if nodes > 1 {
            self.allow_growth().await?;
        }
        self.meta().growth_intent().forbid_unless_allowed().await.map_err(unavailable)?;
        let members = self.settings().seeds.keys().copied().take(MEMBERS_MAX).collect();
        self.meta().found(members, registers).await.map_err(|error| match error {
            stratum_meta::AdminError::AlreadyFounded(_) => {
                let advice = self.meta().advice_on_founding().map(|it| format!("; {it}"));
                AdminError::Invalid(format!("{error}{}", advice.unwrap_or_default()))
            }
            _ => unavailable(error),
        })?;
        self.until_joined(nodes).await?;
        self.retry_for(JOIN_WAIT, || self.raise_format()).await.map_err(unavailable)?;
        self.show_id_if_new().await.map_err(unavailable)
    }

    /// What tells this cluster from an earlier one with the same name. It never changes once there is a shard.
    pub fn cluster_identity(&self) -> String {
        let name = self.peers().identity().cluster.clone();
        let shows_its_id = self.map().cluster.as_ref().is_some_and(|it| it.shows_its_id);
        match self.peers().owner().cluster().filter(|_| shows_its_id) {
            Some(id) => format!("{name}#{id}"),
            None => name,
        }
    }

    async fn show_id_if_new(&self) -> Result<(), MetaError> {
        self.refresh_map().await?;
        if self.format().has(Feature::ClustersShowTheirIds) && self.map().shards.is_empty() {
            let show =
                |it: Option<ClusterRecord>| Some(ClusterRecord { shows_its_id: true, ..it? });
            self.update(Key::Cluster, show).await?;
        }
        Ok(())
    }

    async fn until_joined(&self, nodes: usize) -> Result<(), AdminError> {
        let mut changes = self.map_changes();
        let joined = || self.map().nodes.len();
        let joining = async { while joined() < nodes && changes.changed().await.is_ok() {} };
        self.host().timeout(JOIN_WAIT, joining).await.map_err(|_| {
            unavailable(format!("only {} of {nodes} nodes have joined; start the others", joined()))
        })
    }
}
