//! Help with messages for people.

use stratum_types::NodeId;

/// Such as `n1, n2, n5`.
pub(crate) fn list(nodes: impl IntoIterator<Item = NodeId>) -> String {
    nodes.into_iter().map(|node| node.to_string()).collect::<Vec<_>>().join(", ")
}
