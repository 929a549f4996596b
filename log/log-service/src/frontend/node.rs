//! What the service needs of the node that it runs on.

use stratum_host::Host;
use stratum_log::{AppendError, VirtualLog};
use stratum_types::{LogId, NodeId};
use tonic::Status;

/// Says whether the disks have room for an entry of so many bytes, and charges them for it.
pub type AdmitToDisk = Box<dyn Fn(usize) -> Result<(), AppendError> + Send + Sync>;

#[tonic::async_trait]
pub trait LogNode: Send + Sync + 'static {
    fn id(&self) -> NodeId;

    fn host(&self) -> &Host;

    /// Finds the bare log with this name, or makes it.
    async fn create(&self, name: &str) -> Result<LogId, Status>;

    /// It never finds a log that has a database on it, whatever the name.
    async fn find(&self, name: &str) -> Result<LogId, Status>;

    /// `None` if this node does not host the log.
    fn open(&self, log: LogId) -> Option<VirtualLog>;

    /// `None` if this node does not host the log.
    fn disk_admission(&self, log: LogId) -> Option<AdmitToDisk>;

    /// The nodes that host a log, best first, each with the address of this service.
    fn hosts_of(&self, log: LogId) -> Vec<(NodeId, String)>;

    async fn until_not_hosting(&self, log: LogId);
}
