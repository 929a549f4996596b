//! How a call names its cluster, and how a node of another one refuses it.

use std::sync::Arc;

use parking_lot::RwLock;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::{Request, Status};

/// Followed by the node's own ID, which is empty if it has none yet, and a closing bracket.
const FOREIGN: &str = "this node is of another cluster (";

/// The ID that a client's calls bear, once it knows one. Clones share it.
#[derive(Clone, Default)]
pub struct ClusterName(Arc<RwLock<Option<AsciiMetadataValue>>>);

impl ClusterName {
    pub const HEADER: &str = "stratum-cluster";

    pub fn is_known(&self) -> bool {
        self.0.read().is_some()
    }

    pub fn is(&self, id: &str) -> bool {
        self.0.read().as_ref().is_some_and(|own| own == id)
    }

    pub fn set(&self, id: &str) {
        *self.0.write() = id.parse().ok();
    }

    /// What a node says to a call that names a cluster other than its `own`.
    pub fn refusal(own: &str) -> Status {
        Status::unavailable(format!(
            "{FOREIGN}{own}); check the client's list of nodes, and restart it"
        ))
    }

    /// The refusing node's ID, if this is the message of such a refusal.
    pub fn in_refusal(message: &str) -> Option<&str> {
        Some(message.strip_prefix(FOREIGN)?.split_once(')')?.0)
    }
}

impl Interceptor for ClusterName {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(id) = self.0.read().clone() {
            request.metadata_mut().insert(Self::HEADER, id);
        }
        Ok(request)
    }
}
