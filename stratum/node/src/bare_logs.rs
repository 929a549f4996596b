//! The cluster's bare logs, as the log service sees them.

use async_trait::async_trait;
use stratum_cluster::{AdminError, Node};
use stratum_host::Host;
use stratum_log::{AppendError, Unavailable, VirtualLog};
use stratum_log_service::frontend::{AdmitToDisk, LogNode};
use stratum_stack::{Database, FailureKind, Priority};
use stratum_table::Table;
use stratum_types::{LogId, NodeId};
use tonic::Status;

pub(super) struct BareLogs(pub Node);

#[async_trait]
impl LogNode for BareLogs {
    fn id(&self) -> NodeId {
        self.0.id()
    }

    fn host(&self) -> &Host {
        self.0.host()
    }

    async fn create(&self, name: &str) -> Result<LogId, Status> {
        self.0.create_bare_log(name).await.map_err(translate)
    }

    async fn find(&self, name: &str) -> Result<LogId, Status> {
        self.0.find_bare_log(name).await.map_err(translate)
    }

    fn open(&self, log: LogId) -> Option<VirtualLog> {
        self.0.log(log)
    }

    fn disk_admission(&self, log: LogId) -> Option<AdmitToDisk> {
        let (quota, host) = (self.0.quota(log)?, self.0.host().clone());
        Some(Box::new(move |bytes| {
            quota.admit(Priority::Data, bytes, host.now()).map_err(|failure| match failure.kind {
                FailureKind::DiskFull => Unavailable(failure.message).into(),
                _ => AppendError::Overloaded,
            })
        }))
    }

    /// The service shares the tables' port.
    fn hosts_of(&self, log: LogId) -> Vec<(NodeId, String)> {
        self.0.hosts_of(log, Table::NAME)
    }

    async fn until_not_hosting(&self, log: LogId) {
        self.0.until_not_hosting(log).await;
    }
}

fn translate(error: AdminError) -> Status {
    match error {
        AdminError::NotFound(why) => Status::not_found(why),
        AdminError::Invalid(why) => Status::invalid_argument(why),
        AdminError::Unavailable(why) | AdminError::NoRoom(why) => Status::unavailable(why),
    }
}
