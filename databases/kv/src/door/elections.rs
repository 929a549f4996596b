//! The Election service. An election is a lock whose holder has a value to show.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use prost::Message;
use stratum_access::Permit;
use stratum_door::run_aside;
use tonic::Status;

use super::locks::line;
use super::{Door, Streaming, overloaded};
use crate::Refusal::Compacted;
use crate::history::Revision;
use crate::pb::compare::{Operand, Target};
use crate::pb::request_op::Request;
use crate::pb::{self, SortOrder};

impl Door {
    pub async fn proclaim(&self, request: pb::ProclaimRequest) -> Result<pb::Done, Status> {
        let pb::LeaderKey { key, rev, lease, .. } = request.leader.ok_or_else(no_leader_key)?;
        let put =
            pb::PutRequest { key: key.clone(), value: request.value, lease, ..Default::default() };
        let leads = (Target::Create, Operand::CreateRevision(rev));
        let done = self.only_if(&key, leads, Request::Put(put)).await?;
        let deposed = || Status::unknown("election: not leader");
        done.succeeded.then_some(pb::Done { header: done.header }).ok_or_else(deposed)
    }

    pub async fn resign(&self, request: pb::ProclaimRequest) -> Result<pb::Done, Status> {
        let pb::LeaderKey { key, rev, .. } = request.leader.ok_or_else(no_leader_key)?;
        let delete = pb::DeleteRequest { key: key.clone(), ..Default::default() };
        let leads = (Target::Create, Operand::CreateRevision(rev));
        Ok(pb::Done { header: self.only_if(&key, leads, Request::Delete(delete)).await?.header })
    }

    pub async fn leader(&self, request: pb::LeaderRequest) -> Result<pb::LeaderResponse, Status> {
        let found = self.leader_at(&request.name, 0).await?;
        if found.kv.is_some() { Ok(found) } else { Err(Status::unknown("election: no leader")) }
    }

    /// Every leader from now on, and every value that each proclaims.
    pub async fn observe(
        self: Arc<Self>,
        permit: Permit,
        pb::LeaderRequest { name }: pb::LeaderRequest,
    ) -> Result<Streaming<pb::LeaderResponse>, Status> {
        let first = self.leader_at(&name, 0).await?;
        let pb::RangeRequest { key, range_end, .. } = line(&name, SortOrder::Ascend);
        let start_revision = first.header.unwrap_or_default().revision + 1;
        let watch = pb::WatchCreate { key, range_end, start_revision, ..Default::default() };
        let account = permit.account().clone();
        let changes =
            self.clone().changes(permit, watch).chain(stream::iter([Err(Compacted.into())]));
        let later = changes.and_then(move |revision| {
            let (door, name, account) = (self.clone(), name.clone(), account.clone());
            async move {
                let host = door.host.clone();
                let reading = async move { door.leader_at(&name, revision).await };
                let bytes_of = |read: &Result<_, _>| read.as_ref().map_or(0, Message::encoded_len);
                run_aside(&host, &account, reading, bytes_of).await.map_err(|_| overloaded())?.0
            }
        });
        let mut told = None;
        let is_news = move |now: &pb::LeaderResponse| {
            // Not the value, which would be kept for as long as the stream lasts.
            let now = now.kv.as_ref().map(|kv| (kv.key.clone(), kv.mod_revision));
            future::ready(std::mem::replace(&mut told, now) != told && told.is_some())
        };
        Ok(stream::iter([Ok(first)]).chain(later).try_filter(is_news).boxed())
    }

    async fn leader_at(
        &self,
        name: &[u8],
        revision: Revision,
    ) -> Result<pb::LeaderResponse, Status> {
        let mut found =
            self.range(pb::RangeRequest { revision, ..line(name, SortOrder::Ascend) }).await?;
        Ok(pb::LeaderResponse { header: found.header, kv: found.kvs.pop() })
    }
}

fn no_leader_key() -> Status {
    Status::unknown("\"leader\" field must be provided")
}
