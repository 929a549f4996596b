//! The frontend's methods, by their gRPC names.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::response::Response;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use prost::Message;
use stratum_access::Permit;
use stratum_access::users::Login;
use stratum_frontend::{
    Health, Lasting, admit_lasting, count_fields, encode_protobuf, permit_of, requests_of,
    send_replies, send_reply,
};
use stratum_serving::{self as serving, Meter, Ticket};
use tonic::service::Routes;
use tonic::{Code, Status};

use self::Effect::{Reads, Writes};
use super::auth::Metadata;
use super::checks::{leases_in, operations, writes};
use super::rights::{DENIED, Guarded};
use super::source::Source;
use super::watch::resumable;
use super::{Frontend, Streaming, metering, overloaded};
use crate::Refusal::TooManyOps;
use crate::pb;

/// For a request, with those nested in it. An operation has two.
const FIELDS_MAX: usize = 1 << 17;
/// Where they nest: a transaction's branches, and the transaction in an operation.
const TXN_FIELDS: &[&[u32]] = &[&[2, 3], &[4]];
/// A contender's name is in the keys and ranges of each of its steps.
const NAME_COPIES: usize = 16;

impl Frontend {
    pub fn routes(self: Arc<Self>) -> Routes {
        let routes = Routes::from(axum::Router::new().fallback(dispatch).with_state(self.clone()));
        routes.add_service(Health::server(self.host.clone(), "etcdserverpb.KV", move || {
            self.clone().is_serving()
        }))
    }
}

async fn dispatch(State(frontend): State<Arc<Frontend>>, request: Request) -> Response {
    let uri = request.uri().clone();
    let metadata = Metadata::of(request.headers());
    let request = tonic::Request::from_http(request);
    if let Some(Err(refusal)) = lasting(uri.path()).map(|kind| admit_lasting(&request, kind)) {
        return refusal.into_http();
    }
    let (permit, requests) = (
        &permit_of(&request).clone(),
        requests_of(&request, frontend.settings.requests.message_bytes()),
    );
    drop(request);
    let frontend = &frontend.for_client(permit.account().clone());
    let wants_leader = metadata.wants_leader;
    let answering = answer(frontend, uri.path(), permit, metadata, Source::Grpc(requests));
    answering.await.unwrap_or_else(|status| match (uri.path(), status.code()) {
        // etcd's client logs in again for each stream, and takes a failure of that for the stream's.
        ("/etcdserverpb.Watch/Watch", _)
        | ("/etcdserverpb.Auth/Authenticate", Code::Unavailable) => {
            resumable(status, wants_leader).into_http()
        }
        _ => status.into_http(),
    })
}

pub(super) async fn answer(
    frontend: &Arc<Frontend>,
    path: &str,
    connection: &Permit,
    metadata: Metadata,
    requests: Source,
) -> Answer {
    let call = frontend.traffic.begin(path);
    let answer = call_method(frontend, path, connection, metadata, requests).await;
    frontend.traffic.end(call, answer)
}

async fn call_method(
    frontend: &Arc<Frontend>,
    path: &str,
    connection: &Permit,
    Metadata { wants_leader, token }: Metadata,
    requests: Source,
) -> Answer {
    let login = frontend.login_for(path, connection, token).await;
    let login = login.inspect_err(|_| frontend.served().meter().count_refusal())?;
    let login = login.as_deref();
    let permit = login.map_or(connection, |it| &it.permit);
    if login.is_some() || permit.holder_name().is_some() {
        frontend.check_not_long_cut_off().await?;
    }
    if let (Some(_), Source::Grpc(requests)) = (login, &requests) {
        requests.set_permit(permit.clone());
    }
    let of_user = login.map(|it| frontend.for_caller(frontend.account(), Some(it.user.clone())));
    let frontend = of_user.as_ref().unwrap_or(frontend);
    let served = frontend.served();
    let meter = login.map_or_else(|| served.meter(), |it| served.meter_for(&it.user));
    let (ticket, request_bytes) = (meter.ticket(), 0);
    let call = Call { frontend, path, permit, login, requests, meter, ticket, request_bytes };
    match path {
        "/etcdserverpb.KV/Range" => {
            call.metered(Reads, metering::range, |it| frontend.range(it)).await
        }
        "/etcdserverpb.KV/RangeStream" => Box::pin(call.range_stream()).await,
        "/etcdserverpb.KV/Put" => call.put().await,
        "/etcdserverpb.KV/DeleteRange" => {
            call.metered(Writes, metering::delete, |it| frontend.delete(it)).await
        }
        "/etcdserverpb.KV/Txn" => call.txn().await,
        "/etcdserverpb.KV/Compact" => call.unary(Writes, |it| frontend.compact(it)).await,
        "/etcdserverpb.Watch/Watch" => {
            let copies = call.requests.answer_copies();
            call.stream(|it| {
                frontend.clone().watch_in_copies(permit.clone(), it, wants_leader, copies)
            })
        }
        "/etcdserverpb.Lease/LeaseGrant" => {
            call.metered(Writes, metering::grant, |it| frontend.grant_to(permit, it)).await
        }
        "/etcdserverpb.Lease/LeaseRevoke" => {
            call.unary(Writes, |it| frontend.revoke_within(permit, it)).await
        }
        "/etcdserverpb.Lease/LeaseKeepAlive" => {
            call.stream(|it| frontend.clone().keep_alive_within(permit.clone(), it))
        }
        "/etcdserverpb.Lease/LeaseTimeToLive" => {
            call.unary(Reads, |it| frontend.time_to_live_within(permit, it)).await
        }
        "/etcdserverpb.Lease/LeaseLeases" => {
            call.unary(Reads, |it| frontend.leases_within(permit, it)).await
        }
        "/v3lockpb.Lock/Lock" => call.contend(|it| frontend.lock(permit, it)).await,
        "/v3lockpb.Lock/Unlock" => call.unary(Writes, |it| frontend.unlock(it)).await,
        "/v3electionpb.Election/Campaign" => call.contend(|it| frontend.campaign(permit, it)).await,
        "/v3electionpb.Election/Proclaim" => call.proclaim().await,
        "/v3electionpb.Election/Resign" => call.unary(Writes, |it| frontend.resign(it)).await,
        "/v3electionpb.Election/Leader" => {
            call.metered(Reads, metering::leader, |it| frontend.leader(it)).await
        }
        "/v3electionpb.Election/Observe" => call.observe().await,
        "/etcdserverpb.Cluster/MemberList" => call.unary(Reads, |it| frontend.members(it)).await,
        "/etcdserverpb.Maintenance/Status" => call.unary(Reads, |it| frontend.status(it)).await,
        "/etcdserverpb.Maintenance/Alarm" => call.unary(Reads, |it| frontend.alarm(it)).await,
        "/etcdserverpb.Maintenance/Defragment" => {
            call.unary(Reads, |it| frontend.defragment(it)).await
        }
        "/etcdserverpb.Maintenance/Hash" | "/etcdserverpb.Maintenance/HashKV" => {
            call.unary(Reads, |it| Box::pin(frontend.clone().hash(it))).await
        }
        _ => match path.strip_prefix("/etcdserverpb.Auth/") {
            Some(method) => Box::pin(call.auth(method)).await,
            None => Err(not_served(path)),
        },
    }
}

pub(super) fn not_served(method: &str) -> Status {
    Status::unimplemented(format!("{method} is not served here; see docs/kv.md"))
}

fn lasting(path: &str) -> Option<Lasting> {
    match path.rsplit_once('/')?.1 {
        "Watch" | "Lock" | "Campaign" | "Observe" => Some(Lasting::Wait),
        "LeaseKeepAlive" => Some(Lasting::Renewal),
        _ => None,
    }
}

pub(super) struct Call<'a> {
    pub frontend: &'a Arc<Frontend>,
    pub path: &'a str,
    pub permit: &'a Permit,
    pub login: Option<&'a Login>,
    requests: Source,
    meter: Meter<'a>,
    ticket: Ticket,
    request_bytes: usize,
}

/// Only a read's answer can be refused for want of room, since a refusal says that nothing changed.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Effect {
    Reads,
    Writes,
}

pub(super) type Answer = Result<Response, Status>;

pub(super) trait Payload: Message + Default + Guarded + 'static {}

impl<M: Message + Default + Guarded + 'static> Payload for M {}

impl Call<'_> {
    /// For a method that no quota refuses.
    pub fn unary<In: Payload, Out: Message + 'static, F>(
        self,
        effect: Effect,
        method: impl Fn(In) -> F,
    ) -> impl Future<Output = Answer>
    where
        F: Future<Output = Result<Out, Status>>,
    {
        self.metered(effect, |_| serving::Call::default(), method)
    }

    async fn metered<In: Payload, Out: Message + 'static, F>(
        mut self,
        effect: Effect,
        describe: fn(&In) -> serving::Call,
        method: impl Fn(In) -> F,
    ) -> Answer
    where
        F: Future<Output = Result<Out, Status>>,
    {
        let request = self.request(&[]).await?;
        self.meter(describe(&request))?;
        self.reply(method(request).await?, effect)
    }

    async fn put(mut self) -> Answer {
        let put: pb::PutRequest = self.request(&[]).await?;
        self.meter(metering::put(&put))?;
        self.frontend.check_leases(self.permit, &[put.lease]).await?;
        self.reply(self.frontend.put(put).await?, Writes)
    }

    async fn proclaim(mut self) -> Answer {
        let request: pb::ProclaimRequest = self.request(&[]).await?;
        self.meter(metering::proclaim(&request))?;
        let lease = request.leader.as_ref().map_or(0, |it| it.lease);
        self.frontend.check_leases(self.permit, &[lease]).await?;
        self.reply(self.frontend.proclaim(request).await?, Writes)
    }

    async fn txn(mut self) -> Answer {
        let txn = self.request(TXN_FIELDS).await?;
        self.meter(metering::txn(&txn))?;
        self.frontend.check_leases(self.permit, &leases_in(&txn)).await?;
        let effect = if operations(&txn).any(writes) { Writes } else { Reads };
        self.reply(self.frontend.txn(txn).await?, effect)
    }

    async fn contend<Out: Message + 'static, F>(
        mut self,
        method: impl Fn(pb::CampaignRequest) -> F,
    ) -> Answer
    where
        F: Future<Output = Result<Out, Status>>,
    {
        let request: pb::CampaignRequest = self.request(&[]).await?;
        self.requests.charge_decoded(0, NAME_COPIES * request.name.len()).map_err(as_etcd)?;
        self.meter_lasting(serving::Effect::Write.on(&request.name))?;
        self.frontend.check_leases(self.permit, &[request.lease]).await?;
        tokio::select! {
            biased;
            answer = method(request) => self.reply(answer?, Writes),
            outdated = self.frontend.until_outdated(self.permit, self.login) => Err(outdated),
        }
    }

    async fn range_stream(mut self) -> Answer {
        let request = self.request(&[]).await?;
        self.meter_lasting(metering::range(&request))?;
        let mut ticket = std::mem::take(&mut self.ticket);
        let answers = self.frontend.clone().range_stream(request).await?;
        let answers = answers.inspect_ok(move |it| ticket.count_answer(it.encoded_len())).boxed();
        Ok(replies(self.frontend, self.permit, self.login, answers))
    }

    async fn observe(mut self) -> Answer {
        let request: pb::LeaderRequest = self.request(&[]).await?;
        self.requests.charge_decoded(0, NAME_COPIES * request.name.len()).map_err(as_etcd)?;
        self.meter_lasting(metering::leader(&request))?;
        let answers = self.frontend.clone().observe(request).await?;
        Ok(replies(self.frontend, self.permit, self.login, answers))
    }

    fn stream<In: Payload, Out: Message + 'static>(
        mut self,
        method: impl Fn(Streaming<In>) -> Streaming<Out>,
    ) -> Answer {
        self.ticket.succeed_untimed();
        let (permit, received) =
            (self.permit.clone(), self.frontend.traffic.bytes_received.clone());
        let requests = self.requests.inspect_ok(move |it| _ = received.inc_by(it.len() as u64));
        let requests = requests.map(move |it| decode(&permit, it.map_err(as_etcd)?));
        Ok(replies(self.frontend, self.permit, self.login, method(requests.boxed())))
    }

    /// The one request of a call that takes no stream.
    async fn request<In: Payload>(&mut self, nested: &[&[u32]]) -> Result<In, Status> {
        let message = self.requests.try_next().await.map_err(as_etcd)?;
        let message = message.ok_or_else(|| Status::internal("the call has no request"))?;
        self.requests.close();
        self.request_bytes = message.len();
        self.frontend.traffic.bytes_received.inc_by(message.len() as u64);
        self.frontend.check_still_admitted(self.path, self.permit, self.login)?;
        let fields = count_fields(&message, nested, FIELDS_MAX).map_err(malformed)?;
        if fields > FIELDS_MAX {
            return Err(TooManyOps.into());
        }
        self.requests.charge_decoded(fields, 0).map_err(as_etcd)?;
        decode(self.permit, message)
    }

    fn meter(&mut self, call: serving::Call) -> Result<(), Status> {
        let call = serving::Call { bytes: self.request_bytes, ..call };
        let metered = self.meter.check(&mut self.ticket, call);
        metered.map_err(|over| Status::resource_exhausted(over.failure.message))
    }

    fn meter_lasting(&mut self, call: serving::Call) -> Result<(), Status> {
        self.meter(call).map(|()| self.ticket.succeed_untimed())
    }

    fn reply(&mut self, answer: impl Message + 'static, effect: Effect) -> Answer {
        let bytes = answer.encoded_len();
        if effect == Reads {
            let bytes = bytes * self.requests.answer_copies();
            self.permit.account().check_room_for(bytes).map_err(|_| overloaded())?;
        }
        if self.ticket.counts_answer() {
            self.ticket.count_answer(bytes);
        }
        self.frontend.traffic.bytes_sent.inc_by(bytes as u64);
        self.ticket.succeed();
        Ok(send_reply(answer))
    }
}

fn replies<Out: Message + 'static>(
    frontend: &Frontend,
    permit: &Permit,
    login: Option<&Login>,
    answers: Streaming<Out>,
) -> Response {
    let (leaving, outdated) = (frontend.until_leaving(), frontend.until_outdated(permit, login));
    let (drain, stopped) =
        (permit.drain().until_asked(), || Status::unavailable("etcdserver: server stopped"));
    let ending = async move {
        tokio::select! {
            biased;
            () = leaving => stopped(),
            () = drain => stopped(),
            outdated = outdated => outdated,
        }
    };
    send_replies(&frontend.host, ended_by(ending, answers), Code::Unavailable, encode_protobuf)
}

fn decode<In: Payload>(permit: &Permit, message: Bytes) -> Result<In, Status> {
    let request = In::decode(message).map_err(malformed)?;
    request.check(permit).map(|()| request)
}

fn malformed(why: prost::DecodeError) -> Status {
    Status::internal(why.to_string())
}

/// Gives a refusal of admission etcd's code or words, since its clients go by those.
fn as_etcd(refusal: Status) -> Status {
    match refusal.code() {
        Code::OutOfRange => Status::resource_exhausted(refusal.message()),
        Code::ResourceExhausted => overloaded(),
        Code::PermissionDenied => Status::permission_denied(DENIED),
        _ => refusal,
    }
}

/// No response passes once `ending` is ready.
fn ended_by<T: Send + 'static>(
    ending: impl Future<Output = Status> + Send + 'static,
    responses: Streaming<T>,
) -> Streaming<T> {
    let ending = stream::once(ending).map(|status| Some(Err(status)));
    let responses = responses.map(Some).chain(stream::iter([None]));
    let both =
        stream::select_with_strategy(ending, responses, |(): &mut ()| stream::PollNext::Left);
    both.scan((), |(), next| future::ready(next)).boxed()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pb::request_op::Request::Txn;

    fn items(txn: &pb::TxnRequest) -> usize {
        let within =
            |op: &pb::RequestOp| if let Some(Txn(it)) = &op.request { items(it) } else { 0 };
        txn.compare.len()
            + txn.success.iter().chain(&txn.failure).map(|op| 1 + within(op)).sum::<usize>()
    }

    #[test]
    fn no_damaged_transaction_decodes_to_more_than_was_counted() {
        let mut txn = pb::TxnRequest::default();
        for _ in 0..4 {
            let success = vec![pb::RequestOp { request: Some(Txn(txn)) }];
            let (compare, failure) = (vec![Default::default(); 8], vec![Default::default(); 8]);
            txn = pb::TxnRequest { compare, success, failure };
        }
        let (sound, sim) = (txn.encode_to_vec(), stratum_host::sim::Sim::new(0));
        for _ in 0..200_000 {
            let mut message = sound.clone();
            for _ in 0..=sim.below(3) {
                message[sim.below(sound.len() as u64) as usize] = sim.below(256) as u8;
            }
            if let Ok(counted) = count_fields(&message, TXN_FIELDS, FIELDS_MAX) {
                let mut decoded = pb::TxnRequest::default();
                let _what_it_has_built_counts = decoded.merge(&message[..]);
                assert!(items(&decoded) <= counted, "{message:?}");
            }
        }
    }
}
