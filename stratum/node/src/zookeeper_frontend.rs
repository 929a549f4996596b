//! Serves each instance of the namespace: as a gateway to its clients, and from any replica here to gateways.

use std::time::Duration;

use stratum_access::{ConnectionMemory, Entrance};
use stratum_cluster::{Instance, InstanceFrontend, Node};
use stratum_host::{Listener, real};
use stratum_namespace::{Namespace, frontend};
use stratum_serving::{Served, Share};
use stratum_stack::Handle;

use super::config::{Config, Port};

/// How often status learns the number of connections.
const REPORT_EVERY: Duration = Duration::from_secs(3);

pub(super) struct ZooKeeperFrontend(pub Node, pub Config);

impl InstanceFrontend for ZooKeeperFrontend {
    type Database = Namespace;

    fn entrance(&self, listener: Box<dyn Listener>) -> Entrance {
        let mut entrance = super::frontends::entrance(&self.0, &self.1, Port::ZooKeeper, listener);
        entrance.admit_surplus(self.1.tuning.zookeeper_connections_max());
        entrance
    }

    async fn serve(
        &self,
        instance: &Instance,
        served: Served<Namespace>,
        namespace: Handle<Namespace>,
        entrance: Entrance,
    ) {
        let (Self(node, config), shard) = (self, namespace.replica().shard());
        let settings = self.settings(instance);
        let quota = entrance.quota_of_one_client(settings.connections_max);
        let (same, memory) = (namespace.clone(), entrance.connection_memory.clone());
        let reporting = async {
            if instance.is_default() {
                keep_reporting_room(node, &same, quota, memory).await;
            }
        };
        let servers = || match config.tuning.zookeeper_lists_servers {
            true => node.members_of_instance(shard, instance),
            false => Vec::new(),
        };
        let listing = frontend::keep_listing_servers(served.clone(), namespace.clone(), servers);
        let importing = super::import_reports::keep_reporting(node, instance, namespace.clone());
        let serving = frontend::serve(served, namespace, entrance, settings);
        futures::join!(serving, reporting, listing, importing);
    }

    /// Only a replica's own frontend can spread sessions.
    fn gateways_share(&self) -> Share {
        if self.1.tuning.zookeeper_spreads_sessions { Share::Rest } else { Share::All }
    }

    async fn serve_as_gateway(
        &self,
        instance: &Instance,
        served: Served<Namespace>,
        entrance: impl FnOnce() -> Entrance + Send,
    ) {
        frontend::serve_as_gateway(served, entrance(), self.settings(instance)).await;
    }
}

impl ZooKeeperFrontend {
    fn settings(&self, instance: &Instance) -> frontend::Settings {
        let Self(node, config) = self;
        frontend::Settings {
            session_timeout_min: config.tuning.zookeeper_session_timeout_min,
            session_timeout_max: config.tuning.zookeeper_session_timeout_max,
            request_bytes_max: config.tuning.zookeeper_request_bytes_max,
            connections_max: config.tuning.zookeeper_connections_max(),
            spreads_sessions: config.tuning.zookeeper_spreads_sessions,
            ttl_nodes_max: config.tuning.ttl_nodes_max,
            port: node.own_port_of(instance).unwrap_or(config.port + Port::ZooKeeper as u16),
            count_files: super::process_metrics::files,
            ..Default::default()
        }
    }
}

/// Tells status how many connections the ZooKeeper port has, and how many it could have beside all
/// else that takes the node's files and memory.
async fn keep_reporting_room(
    node: &Node,
    namespace: &Handle<Namespace>,
    quota: usize,
    memory: ConnectionMemory,
) {
    loop {
        let files_left = node.host().unblock(real::files_left).await.unwrap_or(quota);
        let open = frontend::open_connections(namespace);
        let room = quota.min(open + files_left.min(memory.connections_left()));
        node.frontend_health().zookeeper_connections_max = room as u64;
        node.frontend_health().zookeeper_connections = open as u64;
        node.host().tick(REPORT_EVERY).await;
    }
}
