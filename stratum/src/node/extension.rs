//! How a program of your own adds layers, databases and frontends to every node.

use anyhow::Context;
use axum::Router;
use stratum_cluster::{Node, Purpose};
use stratum_stack::{Database, Handle, Replica, Stack};

use super::config::{Config, Port};
use super::listen;

/// Pass one to [`main`](crate::main), and your program is `stratum` with more in it: the same
/// commands, the same cluster, the same log. `docs/write-a-database.md` builds one.
#[allow(unused_variables)]
pub trait Extension: Send + Sync + 'static {
    /// Adds to the stack of every shard, above the standard layers.
    fn stack(&self, standard: Stack) -> Stack;

    /// Lets clients in, on [`Port::Extension`]. An error stops the node. It runs on the clients'
    /// threads, and `node.host().for_clients()` starts more tasks there.
    fn serve(
        &self,
        node: &Node,
        config: &Config,
    ) -> impl Future<Output = anyhow::Result<()>> + Send {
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
    let host = node.host().for_clients();
    let serve = async |replica: Replica| {
        let database = replica.database().context("add the database in `Extension::stack`")?;
        let entrance = listen(node, config, Port::Extension).await?;
        match stratum_frontend::serve_http(host.clone(), entrance, routes(database)).await {}
    };
    node.while_replica_of(Purpose::HOME, &serve).await
}
