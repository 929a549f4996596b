//! The KV service.

use prost::Message;
use serde::{Deserialize, Serialize};
use tonic::Status;

use super::checks::{check, check_range, operations, writes};
use super::local::Local;
use super::queries::Revised;
use super::questions::Question;
use super::{Frontend, PATIENCE, translate};
use crate::history::{Deletion, Revision, Totals};
use crate::machine::{Command, Proto, is_page};
use crate::pb;
use crate::pb::request_op::Request;
use crate::pb::response_op::Response;

impl Frontend {
    pub async fn range(&self, request: pb::RangeRequest) -> Result<pb::RangeResponse, Status> {
        check_range(&request)?;
        let (revision, Proto(found)) = self.ask(Range(Proto(request))).await?;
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
        if done.deleted > 1 {
            let recording = self.ask(AwaitDeletion(header.unwrap_or_default().revision));
            let _it_has_taken_effect = self.host.timeout(PATIENCE / 2, recording).await;
        }
        Ok(pb::DeleteResponse { header, ..done })
    }

    pub async fn txn(&self, request: pb::TxnRequest) -> Result<pb::TxnResponse, Status> {
        if operations(&request).any(writes) {
            return match self.write(Request::Txn(request)).await? {
                (header, Some(Response::Txn(done))) => Ok(pb::TxnResponse { header, ..done }),
                _ => Err(mismatch()),
            };
        }
        check(&Request::Txn(request.clone()), self.settings.requests)?;
        let (revision, Proto(found)) = self.ask(ReadOnlyTxn(Proto(request))).await?;
        Ok(pb::TxnResponse { header: self.header(revision), ..found })
    }

    pub async fn compact(&self, request: pb::CompactRequest) -> Result<pb::Done, Status> {
        let reply = self.propose(Command::Compact(request.revision)).await?;
        Ok(pb::Done { header: self.header(reply.revision) })
    }

    async fn write(
        &self,
        request: Request,
    ) -> Result<(Option<pb::Header>, Option<Response>), Status> {
        check(&request, self.settings.requests)?;
        let op = pb::RequestOp { request: Some(request) };
        let reply = self.propose(Command::Write(Proto(op))).await?;
        let op = pb::ResponseOp::decode(reply.op).map_err(|_| mismatch())?;
        Ok((self.header(reply.revision), op.response))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Range(Proto<pb::RangeRequest>);

impl Question for Range {
    type Answer = Revised<pb::RangeResponse>;

    async fn answer(self, local: &Local) -> Result<Self::Answer, Status> {
        let Self(Proto(request)) = self;
        match is_page(&request) {
            true => local.read_page(stale_from(&request), request).await,
            false => local.read_from(stale_from(&request), request).await,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReadOnlyTxn(Proto<pb::TxnRequest>);

impl Question for ReadOnlyTxn {
    type Answer = Revised<pb::TxnResponse>;

    async fn answer(self, local: &Local) -> Result<Self::Answer, Status> {
        let Self(Proto(request)) = self;
        let needs = operations(&request).map(|op| match op {
            Request::Range(range) => stale_from(range),
            _ => Revision::MAX,
        });
        local.read_from(needs.max().unwrap_or(Revision::MAX), request).await
    }
}

/// Is answered once the deletion of this revision is all recorded.
#[derive(Serialize, Deserialize)]
pub(super) struct AwaitDeletion(Revision);

impl Question for AwaitDeletion {
    type Answer = ();

    async fn answer(self, local: &Local) -> Result<(), Status> {
        let Self(begun) = self;
        let recording = local.pinned.read_until(move |view| {
            let is_under_way =
                Deletion::of_range(view)?.is_some_and(|it| it.next.revision == begun);
            Ok((Totals::load(view)?.revision >= begun && !is_under_way).then_some(()))
        });
        recording.await.map_err(translate)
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
