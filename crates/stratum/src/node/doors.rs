//! The databases that this program has, and where their clients come in.

use std::collections::BTreeMap;
use std::sync::Arc;

use stratum_cluster::Node;
use stratum_stack::{Database, Stack};
use stratum_table::Table;

use super::config::{Config, Port};

/// The top of every shard's stack.
pub(super) fn databases(layers: Stack) -> Stack {
    layers.serve(Table)
}

pub(super) fn addresses(config: &Config) -> BTreeMap<String, String> {
    [(Table::NAME.to_owned(), config.address(Port::Table))].into()
}

/// Returns only if a door cannot be opened.
pub(super) async fn serve(node: &Node, config: &Config) -> anyhow::Result<()> {
    serve_grpc(node, config).await
}

async fn serve_grpc(node: &Node, config: &Config) -> anyhow::Result<()> {
    use stratum_table::door;

    let host = node.host();
    let listener = host.network().listen(&config.listen_address(Port::Table)).await?;
    let routes = door::routes(host.clone(), Arc::new(node.clone()), config.secret.clone().into()).await;
    door::serve(host.clone(), listener, routes).await;
    Ok(())
}
