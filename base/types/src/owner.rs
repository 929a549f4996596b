//! Whose data a node's disk holds.

use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Drawn at random when a cluster is founded or restored. It tells apart clusters that have the
/// same name and config.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Is written with each part of a data folder that could be moved by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataStamp {
    pub cluster: ClusterId,
    pub node: NodeId,
}

/// A running node, and its cluster. Clones share it.
///
/// A node that starts with no stamp on its disk is *blank*, and stores nothing until it has joined
/// a cluster. It joins once, and for good.
#[derive(Clone, Debug)]
pub struct DataOwner {
    node: NodeId,
    cluster: Arc<OnceLock<ClusterId>>,
}

impl DataOwner {
    pub fn blank(node: NodeId) -> Self {
        Self { node, cluster: Arc::default() }
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster.get().copied()
    }

    pub fn stamp(&self) -> Option<DataStamp> {
        Some(DataStamp { cluster: self.cluster()?, node: self.node })
    }

    /// Joins `cluster` if this node is blank. Returns whether it is now in that one.
    #[must_use]
    pub fn join(&self, cluster: ClusterId) -> bool {
        *self.cluster.get_or_init(|| cluster) == cluster
    }

    /// Takes in the stamp that was found at `path`. The first says which cluster this node is in.
    pub fn check(&self, path: &str, DataStamp { cluster, node }: DataStamp) -> io::Result<()> {
        let mismatch = match *self.cluster.get_or_init(|| cluster) {
            own if own != cluster => format!("cluster {cluster}, and the rest of it to {own}"),
            _ if node != self.node => format!("{node}, and this is {}", self.node),
            _ => return Ok(()),
        };
        Err(io::Error::other(format!(
            "`{path}` in the data folder belongs to {mismatch}; put this node's own data back, or \
             move all of the folder's contents away and it will copy its data from the others"
        )))
    }
}
