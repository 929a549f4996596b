//! Named instances of the databases that are not sharded, each on a shard of its own.
//!
//! Every shard runs the same stack, so an instance is only a shard whose purpose names it.
//!
//! ```text
//! making    claiming a name and a port, and opening the shard to clients
//! floor     beginning above the revisions of one that was dropped
//! dropping  taking one off the map, and its data off the disks
//! serving   each node's gateways and frontends
//! gateways  which nodes clients are advised to call
//! ports     what other nodes are asked about their ports
//! ```

mod dropping;
mod floor;
mod gateways;
mod making;
mod ports;
mod serving;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stratum_types::{LogId, NodeId};

pub(crate) use self::making::Beginning;
pub use self::making::NewInstance;
pub(crate) use self::ports::Ports;
pub(crate) use self::serving::CLIENTS_LEAVE_TIME;
pub use self::serving::InstanceFrontend;
use crate::map::{Map, Stage};
use crate::{AdminError, Instance, Node};

/// An instance, as it is listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstanceStatus {
    pub name: String,
    pub database: String,
    /// What grants call it.
    pub qualified_name: String,
    pub shard: LogId,
    /// False while it is being made or restored, and if that was cut short.
    pub is_open: bool,
    pub replicas: Vec<NodeId>,
    /// Where clients reach it, on every node that is not being drained.
    pub addresses: BTreeMap<NodeId, String>,
    /// By zone, the few nodes that its clients should call.
    #[serde(default)]
    pub gateways: BTreeMap<String, Vec<NodeId>>,
}

/// An instance that has been made or dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstanceChange {
    pub instance: InstanceStatus,
    /// The nodes that have not followed yet, and why. They do so by themselves when they can.
    pub unconfirmed: BTreeMap<NodeId, String>,
}

impl Node {
    /// By its [qualified name](Instance::qualified_name), as far as this node has heard.
    pub fn shard_of_instance(&self, name: &str) -> Option<LogId> {
        let mut open = self.map().open_instances_of(name.split('/').next()?).into_iter();
        open.find(|(_, instance)| instance.qualified_name() == name).map(|(shard, _)| shard)
    }

    /// Those that are `wanted`, as far as this node has heard, with the defaults first.
    pub fn instances(&self, wanted: impl Fn(&Instance) -> bool) -> Vec<InstanceStatus> {
        let Some(map) = self.own_map() else { return Vec::new() };
        let defaults = (self.ports().databases().into_iter())
            .filter_map(|it| Some((map.default_shard_of(it)?, Instance::default_of(it))));
        let named = map.instances().filter(|(_, instance, _)| !instance.is_default());
        let all = defaults.chain(named.map(|(shard, instance, _)| (shard, instance.clone())));
        all.filter(|(_, it)| wanted(it))
            .filter_map(|(shard, it)| self.describe(&map, shard, &it))
            .collect()
    }

    /// The shard of a database's open instance, as of some moment of this call.
    pub async fn find_instance(&self, database: &str, name: &str) -> Result<LogId, AdminError> {
        self.refresh_whole_map().await?;
        let mut open = self.map().open_instances_of(database).into_iter();
        open.find(|(_, instance)| instance.name == name).map(|(shard, _)| shard).ok_or_else(|| {
            let why = format!("{database} has no instance {name:?}; see `stratum instance list`");
            AdminError::NotFound(why)
        })
    }

    /// Those whose default instances have shards of their own.
    pub fn databases_apart_from_home(&self) -> Vec<String> {
        self.map().cluster.as_ref().map_or(Vec::new(), |it| it.apart_from_home.clone())
    }

    /// The replicas of an instance's shard, each with where clients reach the instance there.
    pub fn members_of_instance(&self, shard: LogId, instance: &Instance) -> Vec<(NodeId, String)> {
        let map = self.map();
        let replicas = map.shards.get(&shard).into_iter().flat_map(|record| &record.replicas);
        replicas.filter_map(|&node| Some((node, map.address_of(instance, node)?))).collect()
    }

    fn describe(&self, map: &Map, shard: LogId, instance: &Instance) -> Option<InstanceStatus> {
        let record = map.shards.get(&shard)?;
        let nodes = map.nodes.keys().filter(|node| !map.roll.draining.contains(node));
        let addresses = nodes.filter_map(|&it| Some((it, map.address_of(instance, it)?))).collect();
        Some(InstanceStatus {
            name: instance.name.clone(),
            database: instance.database.clone(),
            qualified_name: instance.qualified_name(),
            shard,
            is_open: record.stage == Stage::Open,
            replicas: record.replicas.clone(),
            gateways: gateways::by_zone(map, shard, &addresses, &self.meta().status().members),
            addresses,
        })
    }
}
