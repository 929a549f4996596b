//! How a program of your own adds layers, databases and frontends to every node.

use stratum_cluster::Node;
use stratum_stack::Stack;

use super::config::Config;

/// Pass one to `stratum::main`, and your program is `stratum` with more in it: the same
/// commands, the same cluster, the same log. `docs/write-a-database.md` builds one.
#[allow(unused_variables)]
pub trait Extension: Send + Sync + 'static {
    /// Adds layers, services and databases to the stack of every shard. A layer goes on top, or
    /// [anywhere else](Stack::layer_below). It is called once for each replica, and once more as the
    /// node starts, to [check](Stack::check) the result.
    fn stack(&self, standard: Stack) -> Stack;

    /// Lets clients in, on every node: see [`serve_database`](super::serve_database). An error stops
    /// the node. It runs among the clients' tasks, and `node.host().for_clients()` starts more.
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
