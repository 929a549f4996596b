//! How a program of your own adds layers, databases and frontends to every node.

use anyhow::Context;
use axum::Router;
use stratum_cluster::{Node, Purpose};
use stratum_host::real;
use stratum_stack::{Database, Handle, Replica, Stack};

use super::config::{Config, Port};
use super::listen;

/// Pass one to [`main`](crate::main), and your program is `stratum` with more in it: the same
/// commands, the same cluster, the same log. `docs/write-a-database.md` builds one.
#[allow(unused_variables)]
pub trait Extension: Send + Sync + 'static {
    /// Adds layers, services and databases to the stack of every shard. A layer goes on top, or
    /// [anywhere else](Stack::layer_below). It is called once for each replica, and once more as the
    /// node starts, to [check](Stack::check) the result.
    fn stack(&self, standard: Stack) -> Stack;

    /// Lets clients in, on [`Port::Extension`]. An error stops the node.
    fn serve(&self, node: &Node, config: &Config) -> impl Future<Output = anyhow::Result<()>> {
        async { Ok(()) }
    }
}

/// Adds nothing.
impl Extension for () {
    fn stack(&self, standard: Stack) -> Stack {
        standard
    }
}

/// The simplest frontend, for a database that is not sharded: HTTP on the extension's port, while
/// this node has a replica. If the cluster has TLS then so has the frontend, and it admits only
/// administrators. For anything else, begin with [`listen`].
pub async fn serve_http_frontend<D: Database>(
    node: &Node,
    config: &Config,
    routes: impl Fn(Handle<D>) -> Router,
) -> anyhow::Result<()> {
    let host = real::on_threads(node.host(), "extension", config.tuning.threads);
    let serve = async |replica: Replica| {
        let database = replica.database().context("add the database in `Extension::stack`")?;
        let entrance = listen(node, config, Port::Extension).await?;
        match stratum_frontend::serve_http(host.clone(), entrance, routes(database)).await {}
    };
    node.while_replica_of(Purpose::HOME, &serve).await
}
