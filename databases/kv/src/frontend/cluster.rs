//! What the Cluster and Maintenance services tell. The members are the shard's replicas.

use stratum_types::NodeId;
use tonic::Status;

use super::{Frontend, translate};
use crate::history::Totals;
use crate::pb::{self, alarm_request::Action};

/// Clients go by this. Before raising it, check that all which etcd's changelog has mended up to the
/// new one holds here. See `journal/decisions/databases/what-sites-raise.md`.
pub(super) const ETCD_VERSION: &str = "3.5.26";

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

    pub(super) async fn stale_header(&self) -> Result<Option<pb::Header>, Status> {
        let totals = self.pinned.read_stale(Totals::load).await.map_err(translate)?;
        Ok(self.header(totals.revision))
    }

    /// There is never anything to do.
    pub async fn defragment(&self, _: pb::Empty) -> Result<pb::Done, Status> {
        Ok(pb::Done { header: self.stale_header().await? })
    }

    /// The one alarm shows that the disks are full. It comes and goes by itself.
    pub async fn alarm(&self, request: pb::AlarmRequest) -> Result<pb::AlarmResponse, Status> {
        let (header, is_raised) = (self.stale_header().await?, (self.settings.is_out_of_space)());
        let member_id = self.handle.replica().node().0.into();
        let alarms = Vec::from_iter(
            is_raised.then(|| pb::Alarm { member_id, alarm: pb::alarm::Kind::Nospace.into() }),
        );
        match request.action() {
            Action::Activate => Err(Status::unimplemented("only full disks raise an alarm")),
            Action::Deactivate if is_raised => Err(Status::failed_precondition(
                "the alarm ends by itself, once the disks have room",
            )),
            Action::Get | Action::Deactivate => Ok(pb::AlarmResponse { header, alarms }),
        }
    }
}
