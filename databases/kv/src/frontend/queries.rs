//! The reads, as values that any replica can answer.

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};
use stratum_serving::{Query, Served};
use stratum_stack::{Abort, Fault, View};
use tonic::Status;

use super::listings::NextPage;
use super::local::Local;
use super::translate;
use crate::history::{Deletion, Lease, Revision, Totals, Version};
use crate::machine::{self, Proto};
use crate::refusal::Checked;
use crate::{Kv, Refusal, pb};

pub(super) fn answering_all(served: Served<Kv>) -> Served<Kv> {
    served
        .answering::<Proto<pb::RangeRequest>>()
        .answering::<NextPage>()
        .answering::<Proto<pb::TxnRequest>>()
        .answering::<Proto<pb::TimeToLiveRequest>>()
        .answering::<Proto<pb::Empty>>()
}

/// A request that only reads. The frontend fills in its response's header.
pub trait ReadOnly: Message + Default + Clone + 'static {
    const NAME: &'static str;
    type Response: Message + Default + 'static;

    fn answer(&self, view: &View, totals: &Totals) -> Checked<Self::Response>;
}

/// What a read found, and the revision that it saw.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Found<R: ReadOnly>(Revision, Result<Proto<R::Response>, Refusal>);

impl<R: ReadOnly> Query for Proto<R> {
    type Database = Kv;
    const NAME: &'static str = R::NAME;
    type Answer = Found<R>;

    fn read(&self, view: &View) -> Result<Found<R>, Fault> {
        Found::in_view(view, |totals| self.0.answer(view, totals))
    }
}

impl<R: ReadOnly> Found<R> {
    fn into_answer(self) -> Answered<R> {
        Ok((self.0, self.1?))
    }

    pub(super) fn in_view(
        view: &View,
        answer: impl FnOnce(&Totals) -> Checked<R::Response>,
    ) -> Result<Self, Fault> {
        let totals = Totals::load(view)?;
        match totals.check_is_open().map_err(Abort::from).and_then(|()| answer(&totals)) {
            Ok(response) => Ok(Found(totals.revision, Ok(Proto(response)))),
            Err(Abort::Rejected(refusal)) => Ok(Found(totals.revision, Err(refusal))),
            Err(Abort::Fault(fault)) => Err(fault),
        }
    }
}

impl Local {
    /// A linearizable read.
    pub(super) async fn read<R: ReadOnly>(&self, request: R) -> Answered<R> {
        self.served().read(Proto(request)).await.map_err(translate)?.into_answer()
    }

    /// Reads what this replica has, if that reaches the `needed` revision, and otherwise afresh.
    pub(super) async fn read_from<R: ReadOnly>(&self, needed: Revision, request: R) -> Answered<R> {
        self.query_from(needed, Proto(request)).await
    }

    pub(super) async fn query_from<R: ReadOnly>(
        &self,
        needed: Revision,
        query: impl Query<Database = Kv, Answer = Found<R>>,
    ) -> Answered<R> {
        if needed < Revision::MAX {
            let query = query.clone();
            let reading = self.pinned.read_stale(move |view| {
                (Totals::load(view)?.revision >= needed).then(|| query.read(view)).transpose()
            });
            if let Some(found) = reading.await.map_err(translate)? {
                return found.into_answer();
            }
        }
        self.served().read(query).await.map_err(translate)?.into_answer()
    }
}

/// A response that has no header, and the revision for that.
pub(super) type Revised<T> = (Revision, Proto<T>);
pub(super) type Answered<R> = Result<Revised<<R as ReadOnly>::Response>, Status>;

impl ReadOnly for pb::RangeRequest {
    const NAME: &'static str = "range";
    type Response = pb::RangeResponse;

    fn answer(&self, view: &View, totals: &Totals) -> Checked<pb::RangeResponse> {
        machine::range(view, totals, self)
    }
}

/// For a transaction that has no writes.
impl ReadOnly for pb::TxnRequest {
    const NAME: &'static str = "txn";
    type Response = pb::TxnResponse;

    fn answer(&self, view: &View, totals: &Totals) -> Checked<pb::TxnResponse> {
        // A write is no operation here, and that is how etcd refuses a missing one.
        Ok(machine::read_only(view, totals, self)?.ok_or(Refusal::KeyNotFound)?)
    }
}

/// It leaves out the time that is left, which is not in the state.
impl ReadOnly for pb::TimeToLiveRequest {
    const NAME: &'static str = "lease";
    type Response = pb::TimeToLiveResponse;

    fn answer(&self, view: &View, _: &Totals) -> Checked<pb::TimeToLiveResponse> {
        let mut answer = pb::TimeToLiveResponse::default();
        let Some(lease) = Lease::load(view, self.id)? else { return Ok(answer) };
        answer.granted_ttl = lease.ttl_seconds;
        if self.keys {
            answer.keys = Lease::keys(view, self.id, &[]).collect::<Result<_, _>>()?;
            if let Some(deletion) = Deletion::of_range(view)? {
                let is_hidden = |key: &Bytes| {
                    deletion.span.contains(key) && matches!(Version::current(view, key), Ok(None))
                };
                answer.keys.retain(|key| !is_hidden(key));
            }
        }
        Ok(answer)
    }
}

/// Lists the leases.
impl ReadOnly for pb::Empty {
    const NAME: &'static str = "leases";
    type Response = pb::LeasesResponse;

    fn answer(&self, view: &View, _: &Totals) -> Checked<pb::LeasesResponse> {
        let leases = Lease::ids(view).map(|id| Ok(pb::LeaseId { id: id? }));
        Ok(pb::LeasesResponse { header: None, leases: leases.collect::<Checked<_>>()? })
    }
}
