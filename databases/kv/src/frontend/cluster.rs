//! What the Cluster and Maintenance services tell. The members are the shard's replicas.

use stratum_types::NodeId;
use tonic::Status;

use super::{Frontend, translate};
use crate::history::Totals;
use crate::pb;

/// Clients go by this. It is the first release whose answers to progress requests can be trusted.
const ETCD_VERSION: &str = "3.5.13";

impl Frontend {
    pub async fn members(&self, _: pb::Empty) -> Result<pb::MembersResponse, Status> {
        let member = |node: NodeId| pb::Member {
            id: node.0.into(),
            name: node.to_string(),
            client_urls: (self.settings.url_of)(node).into_iter().collect(),
        };
        let members = self.handle.replica().members().replicas.into_iter().map(member).collect();
        Ok(pb::MembersResponse { header: self.header(0), members })
    }

    pub async fn status(&self, _: pb::Empty) -> Result<pb::StatusResponse, Status> {
        let reading = self.pinned.read_stale(|view| Ok((Totals::load(view)?, view.position())));
        let ((totals, position), replica) =
            (reading.await.map_err(translate)?, self.handle.replica());
        Ok(pb::StatusResponse {
            header: self.header(totals.revision),
            version: ETCD_VERSION.into(),
            // Clients divide by it.
            db_size: totals.bytes.cast_signed().max(1),
            db_size_in_use: totals.bytes.cast_signed().max(1),
            leader: replica.check_writable().map_or(0, |()| replica.members().leader.0.into()),
            raft_index: position.0,
            raft_applied_index: position.0,
            raft_term: 1,
        })
    }

    /// There is never anything to do.
    pub async fn defragment(&self, _: pb::Empty) -> Result<pb::Done, Status> {
        Ok(pb::Done { header: self.status(pb::Empty {}).await?.header })
    }

    /// Health checks list the alarms, of which there are none.
    pub async fn alarm(&self, request: pb::AlarmRequest) -> Result<pb::Done, Status> {
        match request.action {
            0 => self.defragment(pb::Empty {}).await,
            _ => {
                Err(Status::unimplemented("there are no alarms: writes resume once there is room"))
            }
        }
    }
}
