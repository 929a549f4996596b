//! The databases that this program has, and where their clients come in.

use std::collections::BTreeMap;

use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use stratum_access::Entrance;
use stratum_cluster::Node;
use stratum_cluster_name::ClusterName;
use stratum_host::{Host, Listener, Spare};
use stratum_kv::Kv;
use stratum_namespace::Namespace;
use stratum_stack::{Database, Stack};
use stratum_table::Table;
use stratum_table::frontend::Services;
use tonic::service::Routes;

use super::bare_logs::BareLogs;
use super::config::{Config, Port};
use super::etcd_frontend::EtcdFrontend;
use super::needs;
use super::zookeeper_frontend::ZooKeeperFrontend;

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
    let [zookeeper_port, etcd_port] =
        [Port::ZooKeeper, Port::Etcd].map(|it| config.listen_address(it));
    futures::try_join!(
        serve_grpc(node, config, tables),
        node.serve_instances(&zookeeper_port, ZooKeeperFrontend(node.clone(), config.clone())),
        node.serve_instances(&etcd_port, EtcdFrontend(node.clone(), config.clone()))
    )?;
    Ok(())
}

async fn serve_grpc(
    node: &Node,
    config: &Config,
    Tables(host, routes): Tables,
) -> std::io::Result<()> {
    let listener = listen(node, config, Port::Table).await?;
    let routes = routes.add_service(stratum_log_service::frontend::service(BareLogs(node.clone())));
    let checking = from_fn_with_state(node.clone(), check_cluster);
    let routes = Routes::from(routes.into_axum_router().layer(checking));
    host.run_as_group(stratum_frontend::serve_grpc(host.clone(), listener, routes)).await;
    Ok(())
}

/// Refuses a call that is for another cluster, and names this one in every answer. A node that has joined none refuses
/// too, since a stream may last until it has joined another.
async fn check_cluster(State(node): State<Node>, request: Request, next: Next) -> Response {
    let own = node.peers().owner().cluster().map(|it| it.to_string()).unwrap_or_default();
    if request.headers().get(ClusterName::HEADER).is_some_and(|named| *named != own) {
        // Clients may follow a cluster that names itself, and only a restored one can be their own.
        return ClusterName::refusal(if node.is_cluster_restored() { &own } else { "" })
            .into_http();
    }
    let mut response = next.run(request).await;
    response.headers_mut().insert(ClusterName::HEADER, own.try_into().expect("it is in hex"));
    response
}

/// Opens one of the node's ports to clients. It speaks TLS if the node does.
pub async fn listen(node: &Node, config: &Config, port: Port) -> std::io::Result<Entrance> {
    let (network, address) = (node.host().network(), config.listen_address(port));
    let listener = match port {
        Port::Http => network.listen_for_operators(&address).await?,
        _ => network.listen_sparing(&address, Spare::FROM_CLIENTS).await?,
    };
    Ok(entrance(node, config, port, listener))
}

/// For connections that speak the protocol of `port`.
pub(super) fn entrance(
    node: &Node,
    config: &Config,
    port: Port,
    listener: Box<dyn Listener>,
) -> Entrance {
    let mut entrance = Entrance::new(node.host().clone(), listener, node.gate().clone());
    entrance.needs = needs::on(port);
    entrance.one_client_connections = config.tuning.one_client_connections;
    entrance.has_tls = config.tls.is_some();
    entrance
}
