//! The databases that this program has, and where their clients come in.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_access::users::TokenKey;
use stratum_access::{ConnectionMemory, Entrance};
use stratum_cluster::{Node, Purpose};
use stratum_host::{Gauge, Host, Spare, real};
use stratum_kv::Kv;
use stratum_namespace::Namespace;
use stratum_stack::{Database, Priority, Replica, Stack};
use stratum_table::Table;
use stratum_table::frontend::Services;
use tonic::service::Routes;

use super::bare_logs::BareLogs;
use super::config::{Config, Port};
use super::needs;

/// How often status learns the number of connections.
const REPORT_EVERY: Duration = Duration::from_secs(3);

/// The top of every shard's stack.
pub(super) fn databases(layers: Stack) -> Stack {
    layers.serve(Table).serve(Namespace).serve(Kv)
}

pub(super) fn addresses(config: &Config) -> BTreeMap<String, String> {
    let frontends =
        [(Table::NAME, Port::Table), (Namespace::NAME, Port::ZooKeeper), (Kv::NAME, Port::Etcd)];
    frontends.map(|(database, port)| (database.to_owned(), config.address(port))).into()
}

/// Has this node do the calls that others forward, whether or not its own ports are open.
pub(super) fn start_serving(node: &Node) {
    node.serve::<Namespace>(&node.host().for_clients(), None);
    node.serve::<Kv>(&node.host().for_clients(), None);
}

/// The table store's gRPC services.
pub(super) struct Tables(Host, Routes);

/// Also gives the paths of the same frontend on the HTTP port.
pub(super) fn open_tables(node: &Node, config: &Config) -> (Tables, axum::Router) {
    let host = node.host().for_clients();
    let secret = config.secret.0.clone().into();
    let Services { grpc, json } = stratum_table::frontend::open(node.serve(&host, None), secret);
    (Tables(host, grpc), json)
}

/// Returns only if a frontend cannot be opened.
pub(super) async fn serve(node: &Node, config: &Config, tables: Tables) -> anyhow::Result<()> {
    futures::try_join!(
        serve_grpc(node, config, tables),
        serve_zookeeper(node, config),
        serve_etcd(node, config)
    )
    .map(drop)
}

async fn serve_grpc(
    node: &Node,
    config: &Config,
    Tables(host, routes): Tables,
) -> anyhow::Result<()> {
    let listener = listen(node, config, Port::Table).await?;
    let routes = routes.add_service(stratum_log_service::frontend::service(BareLogs(node.clone())));
    stratum_frontend::serve_grpc(host.clone(), listener, routes).await;
    Ok(())
}

/// The port is open only where the namespace has a replica, so that clients pass other nodes by.
async fn serve_zookeeper(node: &Node, config: &Config) -> anyhow::Result<()> {
    use stratum_namespace::frontend;

    let host = node.host().for_clients();
    let serve = async |replica: Replica| {
        let namespace = replica.database().expect("every stack has the namespace");
        let listener = listen(node, config, Port::ZooKeeper).await?;
        let settings = frontend::Settings {
            connections_max: config.tuning.zookeeper_connections_max(),
            ttl_nodes_max: config.tuning.ttl_nodes_max,
            port: config.port + Port::ZooKeeper as u16,
            ..Default::default()
        };
        let quota = listener.quota_of_one_client(settings.connections_max);
        let (open, memory) =
            (frontend::open_connections(&namespace), listener.connection_memory.clone());
        let reporting = keep_reporting_room(node, open, quota, memory);
        let servers = || match config.tuning.zookeeper_lists_servers {
            true => node.hosts_of(replica.shard(), Namespace::NAME),
            false => Vec::new(),
        };
        let listing =
            frontend::keep_listing_servers(node.serve(&host, None), namespace.clone(), servers);
        let serving = frontend::serve(node.serve(&host, None), namespace, listener, settings);
        futures::join!(serving, reporting, listing);
        Ok(())
    };
    node.while_replica_of(Purpose::HOME, &serve).await
}

/// Tells status how many connections the ZooKeeper port has, and how many it could have beside all
/// else that takes the node's files and memory.
async fn keep_reporting_room(node: &Node, open: Gauge, quota: usize, memory: ConnectionMemory) {
    loop {
        let files_left = node.host().unblock(real::files_left).await.unwrap_or(quota);
        let open = open.get() as usize;
        let room = quota.min(open + files_left.min(memory.connections_left()));
        node.frontend_health().zookeeper_connections_max = room as u64;
        node.frontend_health().zookeeper_connections = open as u64;
        node.host().tick(REPORT_EVERY).await;
    }
}

/// This port too is open only where there is a replica.
async fn serve_etcd(node: &Node, config: &Config) -> anyhow::Result<()> {
    use stratum_kv::frontend::{Frontend, Settings};

    let host = node.host().for_clients();
    let serve = async |replica: Replica| {
        let mut listener = listen(node, config, Port::Etcd).await?;
        let served = node.serve(&host, None);
        let (metrics, auth, own) =
            (super::http::metrics_route(node, &host), etcd_auth(node, config), node.clone());
        let (node, shard, scheme) = (node.clone(), replica.shard(), config.scheme());
        let settings = Settings {
            cluster_id: xxhash_rust::xxh3::xxh3_64(config.cluster.as_bytes()),
            history: config.tuning.kv_history,
            leases_max: config.tuning.kv_leases_max,
            auth: Some(auth),
            is_out_of_space: Box::new(move || {
                own.quota(shard).and_then(|it| it.refused()) == Some(Priority::Coordination)
            }),
            url_of: Box::new(move |member| {
                let mut frontends = node.hosts_of(shard, Kv::NAME).into_iter();
                frontends
                    .find(|(id, _)| *id == member)
                    .map(|(_, frontend)| format!("{scheme}://{frontend}"))
            }),
        };
        let kv = replica.database().expect("every stack has the key-value store");
        let (frontend, _open) = Frontend::open(served, kv, settings);
        let paths = frontend.clone().http_routes().merge(metrics);
        stratum_frontend::share_with_http1(host.clone(), &mut listener, paths);
        stratum_frontend::serve_grpc(host.clone(), listener, frontend.routes()).await;
        Ok(())
    };
    node.while_replica_of(Purpose::HOME, &serve).await
}

fn etcd_auth(node: &Node, config: &Config) -> stratum_kv::frontend::Auth {
    let (gate, node) = (node.gate().clone(), node.clone());
    gate.mark_needed();
    stratum_kv::frontend::Auth {
        gate,
        token_key: TokenKey::new(config.secret.0.as_bytes()),
        change_users: Box::new(move |change| {
            let own = node.clone();
            Box::pin(node.host().run(async move { own.change_users(change).await }))
        }),
    }
}

/// Opens one of the node's ports to clients. It speaks TLS if the node does.
pub async fn listen(node: &Node, config: &Config, port: Port) -> std::io::Result<Entrance> {
    let spare = if let Port::Http = port { Spare::FROM_OPERATORS } else { Spare::FROM_CLIENTS };
    let host = node.host();
    let listener = host.network().listen_sparing(&config.listen_address(port), spare).await?;
    let mut entrance = Entrance::new(host.clone(), listener, node.gate().clone());
    entrance.needs = needs::on(port);
    entrance.one_client_connections = config.tuning.one_client_connections;
    entrance.has_tls = config.tls.is_some();
    Ok(entrance)
}
