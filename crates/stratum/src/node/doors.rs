//! The databases that this program has, and where their clients come in.

use std::collections::BTreeMap;

use stratum_cluster::Node;
use stratum_stack::Stack;

use super::config::Config;

/// The top of every shard's stack.
pub(super) fn databases(layers: Stack) -> Stack {
    layers
}

pub(super) fn addresses(_config: &Config) -> BTreeMap<String, String> {
    BTreeMap::new()
}

/// Returns only if a door cannot be opened.
pub(super) async fn serve(_node: &Node, _config: &Config) -> anyhow::Result<()> {
    std::future::pending().await
}
