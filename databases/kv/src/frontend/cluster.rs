//! What the Cluster and Maintenance services tell. The members are the shard's replicas.

use serde::{Deserialize, Serialize};
use stratum_types::NodeId;
use tonic::Status;

use super::local::{Local, ReadTotals};
use super::questions::Question;
use super::{Frontend, translate};
use crate::history::{Revision, Totals};
use crate::machine::Proto;
use crate::pb::{self, alarm_request::Action};

/// Clients go by this. Before raising it, check that all which etcd's changelog has mended up to the
/// new one holds here. See `journal/decisions/databases/what-sites-raise.md`.
pub(super) const ETCD_VERSION: &str = "3.5.26";

#[derive(Serialize, Deserialize)]
pub(super) struct Members;

impl Question for Members {
    type Answer = Proto<pb::MembersResponse>;

    async fn answer(self, local: &Local) -> Result<Self::Answer, Status> {
        let member = |node: NodeId| pb::Member {
            id: member_id(node),
            name: node.to_string(),
            client_urls: (local.settings.url_of)(node).into_iter().collect(),
        };
        let members = local.handle.replica().members().replicas.into_iter().map(member).collect();
        Ok(Proto(pb::MembersResponse { header: None, members }))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReplicaStatus;

impl Question for ReplicaStatus {
    type Answer = (Revision, Proto<pb::StatusResponse>);

    async fn answer(self, local: &Local) -> Result<Self::Answer, Status> {
        let reading = local.pinned.read_stale(|view| Ok((Totals::load(view)?, view.position())));
        let ((totals, position), replica) =
            (reading.await.map_err(translate)?, local.handle.replica());
        let status = pb::StatusResponse {
            header: None,
            version: ETCD_VERSION.into(),
            // Clients divide by it.
            db_size: totals.bytes.cast_signed().max(1),
            db_size_in_use: totals.bytes.cast_signed().max(1),
            leader: replica.check_writable().map_or(0, |()| member_id(replica.members().leader)),
            raft_index: replica.committed().max(position).0,
            raft_applied_index: position.0,
            raft_term: 1,
        };
        Ok((totals.revision, Proto(status)))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct IsOutOfSpace;

impl Question for IsOutOfSpace {
    type Answer = bool;

    async fn answer(self, local: &Local) -> Result<bool, Status> {
        Ok((local.settings.is_out_of_space)())
    }
}

impl Frontend {
    pub async fn members(&self, _: pb::Empty) -> Result<pb::MembersResponse, Status> {
        let Proto(members) = self.ask(Members).await?;
        Ok(pb::MembersResponse { header: self.header(0), ..members })
    }

    pub async fn status(&self, _: pb::Empty) -> Result<pb::StatusResponse, Status> {
        let (revision, Proto(status)) = self.ask(ReplicaStatus).await?;
        Ok(pb::StatusResponse { header: self.header(revision), ..status })
    }

    pub(super) async fn stale_header(&self) -> Result<Option<pb::Header>, Status> {
        Ok(self.header(self.ask(ReadTotals::Stale).await?.revision))
    }

    /// There is never anything to do.
    pub async fn defragment(&self, _: pb::Empty) -> Result<pb::Done, Status> {
        Ok(pb::Done { header: self.stale_header().await? })
    }

    /// The one alarm shows that the disks are full. It comes and goes by itself.
    pub async fn alarm(&self, request: pb::AlarmRequest) -> Result<pb::AlarmResponse, Status> {
        let (header, is_raised) = (self.stale_header().await?, self.ask(IsOutOfSpace).await?);
        let member_id = member_id(self.member());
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

/// To etcd's clients 0 means nobody, so n0 gets a number that no other node can have.
pub(super) fn member_id(node: NodeId) -> u64 {
    if node.0 == 0 { 1 << u32::BITS } else { node.0.into() }
}
