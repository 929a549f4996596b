//! The Lock service. The keys are laid out as by etcd's `concurrency` package, so the two mix:
//! each contender has a key under the lock's name, and the oldest key holds it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use stratum_access::Permit;
use tokio::sync::oneshot;
use tonic::{Code, Status};

use super::leases::Exists;
use super::{Frontend, Streaming, timed_out};
use crate::history::Revision;
use crate::pb::compare::{Operand, Relation, Target};
use crate::pb::range_request::SortTarget;
use crate::pb::request_op::Request;
use crate::pb::response_op::Response;
use crate::pb::{self, SortOrder, watch_request};

/// For the lease of a contender that brought none.
const TTL_SECONDS: i64 = 60;
/// About what a contender's task and its reads take. They may outlast its call.
const CONTENDER_BYTES: usize = 16 << 10;
/// So that a caller whose watches are refused does not look again without rest.
const REFUSED_WATCH_PAUSE: Duration = Duration::from_millis(100);

impl Frontend {
    pub async fn lock(
        self: &Arc<Self>,
        permit: &Permit,
        request: pb::CampaignRequest,
    ) -> Result<pb::LockResponse, Status> {
        let pb::CampaignResponse { header, leader } = self.campaign(permit, request).await?;
        Ok(pb::LockResponse { header, key: leader.unwrap_or_default().key })
    }

    pub async fn unlock(&self, request: pb::UnlockRequest) -> Result<pb::Done, Status> {
        let delete = pb::DeleteRequest { key: request.key, ..Default::default() };
        Ok(pb::Done { header: self.delete(delete).await?.header })
    }

    /// Joins the line, and waits to be first. It runs as a task of its own, so that it can leave
    /// the line when the caller has gone.
    pub async fn campaign(
        self: &Arc<Self>,
        permit: &Permit,
        request: pb::CampaignRequest,
    ) -> Result<pb::CampaignResponse, Status> {
        let (frontend, (mut answer, answered)) = (self.clone(), oneshot::channel());
        let permit = permit.clone();
        let contending = async move {
            let _charge = frontend.account().hold(CONTENDER_BYTES);
            let (leader, joined) = match frontend.join(&permit, request).await {
                Ok(place) => place,
                Err(status) => return drop(answer.send(Err(status))),
            };
            let is_late = answer.is_closed();
            let first = tokio::select! {
                biased;
                () = answer.closed() => Err(timed_out()),
                first = frontend.until_first(&permit, &leader) => first.map_err(after_joining),
            };
            let won =
                first.map(|header| pb::CampaignResponse { header, leader: Some(leader.clone()) });
            let (is_first, is_told) = (won.is_ok(), answer.send(won).is_ok());
            // A late put that met a key has most likely met that of its own retry, which still
            // waits.
            let has_met_retry = is_late && leader.rev != joined;
            if !(is_first && is_told || has_met_retry) {
                let _or_with_its_lease = frontend.leave(leader, joined).await;
            }
        };
        self.host.spawn(self.account().schedule(&self.host, contending)).detach();
        answered.await.map_err(|_| timed_out())?
    }

    /// Deletes the key of a call that did not give its client the lock, unless another call may
    /// have.
    ///
    /// All calls with one lease share the key, and their puts land in any order. So the key must be
    /// untouched since this call's put, and besides either no put came before that one, or somebody
    /// is still ahead, and then always was. Both are decided in the log, however late it gets
    /// there.
    async fn leave(&self, place: pb::LeaderKey, joined: Revision) -> Result<(), Status> {
        let delete = pb::DeleteRequest { key: place.key.clone(), ..Default::default() };
        let mut leaving = Request::Delete(delete);
        if place.rev != joined {
            let pb::RangeRequest { key, range_end, .. } = line(&place.name, SortOrder::Ascend);
            let none_is_older = pb::Compare {
                key,
                range_end,
                target: Target::Create.into(),
                relation: Relation::Greater.into(),
                operand: Some(Operand::CreateRevision(place.rev - 1)),
            };
            leaving = Request::Txn(pb::TxnRequest {
                compare: vec![none_is_older],
                success: Vec::new(),
                failure: vec![pb::RequestOp { request: Some(leaving) }],
            });
        }
        let untouched = (Target::Mod, Operand::ModRevision(joined));
        self.only_if(&place.key, untouched, leaving).await.map(drop)
    }

    /// Returns the contender's place, which it keeps if it had one, and the revision of this put.
    async fn join(
        &self,
        permit: &Permit,
        request: pb::CampaignRequest,
    ) -> Result<(pb::LeaderKey, Revision), Status> {
        let pb::CampaignRequest { name, mut lease, value } = request;
        if lease == 0 {
            lease = self.grant_to(permit, pb::GrantRequest { ttl: TTL_SECONDS, id: 0 }).await?.id;
        }
        let sign = if lease < 0 { "-" } else { "" };
        let key = under(&name, &format!("/{sign}{:x}", lease.unsigned_abs()));
        let put =
            pb::PutRequest { key: key.clone(), value, lease, prev_kv: true, ..Default::default() };
        let put = self.put(put).await.map_err(|status| match status.code() {
            Code::NotFound => Status::unknown(status.message()), // as etcd's own service has it
            _ => status,
        })?;
        let joined = put.header.unwrap_or_default().revision;
        let rev = put.prev_kv.map_or(joined, |before| before.create_revision);
        Ok((pb::LeaderKey { name, key, rev, lease }, joined))
    }

    async fn until_first(
        self: &Arc<Self>,
        permit: &Permit,
        place: &pb::LeaderKey,
    ) -> Result<Option<pb::Header>, Status> {
        let just_ahead = pb::RangeRequest {
            max_create_revision: place.rev - 1,
            keys_only: true,
            ..line(&place.name, SortOrder::Descend)
        };
        loop {
            let in_line = (Target::Create, Operand::CreateRevision(place.rev));
            let look =
                self.only_if(&place.key, in_line, Request::Range(just_ahead.clone())).await?;
            let Some(Response::Range(found)) =
                look.responses.into_iter().find_map(|op| op.response)
            else {
                return Err(match self.ask(Exists(place.lease)).await? {
                    false => Status::unknown("mutex: session is expired"),
                    true => {
                        Status::aborted("mutex: the key was deleted while it waited; ask again")
                    }
                });
            };
            let Some(ahead) = found.kvs.into_iter().next() else { return Ok(look.header) };
            let start_revision = look.header.unwrap_or_default().revision + 1;
            let (key, filters) = (ahead.key, vec![pb::event::Kind::Put.into()]);
            let watch = pb::WatchCreate { key, filters, start_revision, ..Default::default() };
            let mut changes = self.clone().changes(watch);
            tokio::select! {
                biased;
                // The wait may never end, and would keep its client from being sent away.
                () = permit.drain().until_asked() => return Err(timed_out()),
                change = changes.try_next() => change?,
            };
        }
    }

    pub(super) async fn only_if(
        &self,
        key: &Bytes,
        (target, operand): (Target, Operand),
        request: Request,
    ) -> Result<pb::TxnResponse, Status> {
        let (key, target, operand) = (key.clone(), target.into(), Some(operand));
        let compare = vec![pb::Compare { key, target, operand, ..Default::default() }];
        let success = vec![pb::RequestOp { request: Some(request) }];
        self.txn(pb::TxnRequest { compare, success, failure: Vec::new() }).await
    }

    /// The events of one watch, which end if the watch is cancelled. The caller
    /// has checked the client's rights.
    pub(super) fn changes(self: Arc<Self>, watch: pb::WatchCreate) -> Streaming<pb::Event> {
        let create = pb::WatchRequest { request: Some(watch_request::Request::Create(watch)) };
        let permit = Permit::UNLIMITED.charging(self.account().clone());
        let host = self.host.clone();
        let responses = self.watch_within(permit, stream::iter([Ok(create)]).boxed(), false);
        let open = responses.try_take_while(move |response| {
            let (is_open, is_refused) = (!response.canceled, response.canceled && response.created);
            let pause = OptionFuture::from(is_refused.then(|| host.sleep(REFUSED_WATCH_PAUSE)));
            pause.map(move |_| Ok(is_open))
        });
        open.map_ok(|response| stream::iter(response.events).map(Ok)).try_flatten().boxed()
    }
}

/// The contender's key is in the line, and may stay there, so no failure may pass for a refusal.
fn after_joining(failure: Status) -> Status {
    match failure.code() {
        Code::Unavailable | Code::ResourceExhausted => timed_out(),
        _ => failure,
    }
}

/// Asks for the contender at one end of a name's line.
pub(super) fn line(name: &[u8], order: SortOrder) -> pb::RangeRequest {
    pb::RangeRequest {
        key: under(name, "/"),
        range_end: under(name, "0"),
        limit: 1,
        sort_target: SortTarget::Create.into(),
        sort_order: order.into(),
        ..Default::default()
    }
}

fn under(name: &[u8], suffix: &str) -> Bytes {
    [name, suffix.as_bytes()].concat().into()
}
