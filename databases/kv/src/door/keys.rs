//! The KV service.

use tonic::Status;

use super::Door;
use super::checks::{check, check_range, operations, writes};
use crate::machine::{self, Command, Proto};
use crate::pb;
use crate::pb::request_op::Request;
use crate::pb::response_op::Response;

impl Door {
    pub async fn range(&self, request: pb::RangeRequest) -> Result<pb::RangeResponse, Status> {
        check_range(&request)?;
        let view =
            if request.serializable { self.stale_view()? } else { self.fresh_view().await? };
        let reading = self
            .query(view, move |view, totals, meter| machine::range(view, totals, &request, meter));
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
        match self.write(Request::Delete(request)).await? {
            (header, Some(Response::Delete(done))) => Ok(pb::DeleteResponse { header, ..done }),
            _ => Err(mismatch()),
        }
    }

    pub async fn txn(&self, request: pb::TxnRequest) -> Result<pb::TxnResponse, Status> {
        if operations(&request).any(writes) {
            return match self.write(Request::Txn(request)).await? {
                (header, Some(Response::Txn(done))) => Ok(pb::TxnResponse { header, ..done }),
                _ => Err(mismatch()),
            };
        }
        check(&Request::Txn(request.clone()))?;
        let asks_for_stale = |op: &Request| matches!(op, Request::Range(it) if it.serializable);
        let may_be_stale =
            operations(&request).next().is_some() && operations(&request).all(asks_for_stale);
        let view = if may_be_stale { self.stale_view()? } else { self.fresh_view().await? };
        let reading = self.query(view, move |view, totals, meter| {
            machine::read_only(view, totals, &request, meter)
        });
        let (revision, found) = reading.await?;
        Ok(pb::TxnResponse { header: self.header(revision), ..found.ok_or_else(mismatch)? })
    }

    pub async fn compact(&self, request: pb::CompactRequest) -> Result<pb::Done, Status> {
        let reply = self.propose(Command::Compact(request.revision)).await?;
        Ok(pb::Done { header: self.header(reply.revision) })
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

fn mismatch() -> Status {
    Status::internal("the answer is of another kind than the request; report this as a bug")
}
