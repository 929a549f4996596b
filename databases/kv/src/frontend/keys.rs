//! The KV service.

use stratum_stack::View;
use tonic::Status;

use super::checks::{check, check_range, operations, writes};
use super::{Frontend, PATIENCE, STEPS_CHECK};
use crate::history::{Deletion, Revision, Totals};
use crate::machine::{self, Command, Proto};
use crate::pb;
use crate::pb::request_op::Request;
use crate::pb::response_op::Response;

impl Frontend {
    pub async fn range(&self, request: pb::RangeRequest) -> Result<pb::RangeResponse, Status> {
        check_range(&request)?;
        let view = self.view_for(stale_from(&request)).await?;
        let reading = self.query(view, move |view, totals| machine::range(view, totals, &request));
        let (revision, found) = reading.await?;
        Ok(pb::RangeResponse { header: self.header(revision), ..found })
    }

    pub async fn put(&self, request: pb::PutRequest) -> Result<pb::PutResponse, Status> {
        match self.write(Request::Put(request)).await? {
            (header, Some(Response::Put(done))) => Ok(pb::PutResponse { header, ..done }),
            _ => Err(mismatch()),
        }
    }

    pub async fn delete(&self, request: pb::DeleteRequest) -> Result<pb::DeleteResponse, Status> {
        let (header, Some(Response::Delete(done))) = self.write(Request::Delete(request)).await?
        else {
            return Err(mismatch());
        };
        // Large deletions go one at a time, so this client's next must not meet its last.
        let is_this =
            |it: Deletion| Some(it.next.revision) == header.as_ref().map(|it| it.revision);
        let stored = || Deletion::load(&self.handle.read_stale().ok()?).ok()?;
        let recording = async {
            while stored().is_some_and(is_this) {
                self.host.sleep(STEPS_CHECK).await;
            }
        };
        let _it_has_taken_effect = self.host.timeout(PATIENCE / 2, recording).await;
        Ok(pb::DeleteResponse { header, ..done })
    }

    pub async fn txn(&self, request: pb::TxnRequest) -> Result<pb::TxnResponse, Status> {
        if operations(&request).any(writes) {
            return match self.write(Request::Txn(request)).await? {
                (header, Some(Response::Txn(done))) => Ok(pb::TxnResponse { header, ..done }),
                _ => Err(mismatch()),
            };
        }
        check(&Request::Txn(request.clone()))?;
        let needs = operations(&request).map(|op| match op {
            Request::Range(range) => stale_from(range),
            _ => Revision::MAX,
        });
        let needed = needs.max().unwrap_or(Revision::MAX);
        let view = self.view_for(needed).await?;
        let reading =
            self.query(view, move |view, totals| machine::read_only(view, totals, &request));
        let (revision, found) = reading.await?;
        Ok(pb::TxnResponse { header: self.header(revision), ..found.ok_or_else(mismatch)? })
    }

    pub async fn compact(&self, request: pb::CompactRequest) -> Result<pb::Done, Status> {
        let reply = self.propose(Command::Compact(request.revision)).await?;
        Ok(pb::Done { header: self.header(reply.revision) })
    }

    /// What this replica has, if that reaches the `needed` revision, and otherwise a fresh view.
    async fn view_for(&self, needed: Revision) -> Result<View, Status> {
        let stale = self.stale_view()?;
        let will_do =
            needed < Revision::MAX && self.sound(Totals::load(&stale))?.revision >= needed;
        if will_do { Ok(stale) } else { self.fresh_view().await }
    }

    async fn write(
        &self,
        request: Request,
    ) -> Result<(Option<pb::Header>, Option<Response>), Status> {
        check(&request)?;
        let op = pb::RequestOp { request: Some(request) };
        let reply = self.propose(Command::Write(Proto(op))).await?;
        Ok((self.header(reply.revision), reply.op.0.response))
    }
}

/// A client may have seen a revision at another node, and must not be told that it is in the
/// future.
fn stale_from(request: &pb::RangeRequest) -> Revision {
    if request.serializable { request.revision } else { Revision::MAX }
}

fn mismatch() -> Status {
    Status::internal("the answer is of another kind than the request; report this as a bug")
}
