//! What each request counts as, in `stratum top` and against quotas. A range counts as its first key.

use stratum_serving::{Call, Effect};

use super::checks::operations;
use crate::pb;
use crate::pb::request_op::Request;

pub(super) fn range(request: &pb::RangeRequest) -> Call<'_> {
    Effect::Read.on(&request.key)
}

pub(super) fn put(request: &pb::PutRequest) -> Call<'_> {
    Effect::Write.on(&request.key)
}

pub(super) fn delete(request: &pb::DeleteRequest) -> Call<'_> {
    Effect::Delete.on(&request.key)
}

/// As its first put in either branch, at any depth, or else its first deletion, or else its first read.
pub(super) fn txn(request: &pb::TxnRequest) -> Call<'_> {
    let calls = operations(request).map(|operation| match operation {
        Request::Range(it) => range(it),
        Request::Put(it) => put(it),
        Request::Delete(it) => delete(it),
        Request::Txn(nested) => txn(nested),
    });
    let compared = Effect::Read.on(request.compare.first().map_or(&[], |it| &it.key));
    calls
        .min_by_key(|it| (it.effect != Effect::Write, it.effect != Effect::Delete))
        .unwrap_or(compared)
}

pub(super) fn grant(_: &pb::GrantRequest) -> Call<'_> {
    Effect::Write.on(b"")
}

pub(super) fn proclaim(request: &pb::ProclaimRequest) -> Call<'_> {
    Effect::Write.on(request.leader.as_ref().map_or(&[], |leader| &leader.key))
}

pub(super) fn leader(request: &pb::LeaderRequest) -> Call<'_> {
    Effect::Read.on(&request.name)
}
