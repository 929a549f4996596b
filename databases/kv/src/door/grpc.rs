//! The door's methods, by their gRPC names.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::response::Response;
use futures::{StreamExt, future, stream};
use http_body_util::BodyExt;
use prost::Message;
use stratum_access::Permit;
use stratum_door::ended_if_unread;
use stratum_stack::Replica;
use tonic::server::Grpc;
use tonic::service::Routes;
use tonic::{Code, Status};
use tonic_prost::ProstCodec;

use super::checks::REQUEST_BYTES_MAX;
use super::rights::Guarded;
use super::{Door, Streaming};
use crate::pb;

/// As in etcd, a request that is only a little too large gets as far as being told so.
pub(super) const MESSAGE_BYTES_MAX: usize = REQUEST_BYTES_MAX + (512 << 10);

impl Door {
    pub fn routes(self: Arc<Self>) -> Routes {
        axum::Router::new().fallback(dispatch).with_state(self).into()
    }
}

async fn dispatch(State(door): State<Arc<Door>>, mut request: Request) -> Response {
    door.calls.inc();
    let (uri, door) = (request.uri().clone(), &door);
    let wants_leader = request.headers().get("hasleader").is_some_and(|it| it == "true");
    let permit: &Permit = &request.extensions_mut().remove().expect("`serve_grpc` gives one");
    let call = Call { door, permit, request };
    match uri.path() {
        "/etcdserverpb.KV/Range" => call.unary(|it| door.range(it)).await,
        "/etcdserverpb.KV/Put" => call.unary(|it| door.put(it)).await,
        "/etcdserverpb.KV/DeleteRange" => call.unary(|it| door.delete(it)).await,
        "/etcdserverpb.KV/Txn" => call.unary(|it| door.txn(it)).await,
        "/etcdserverpb.KV/Compact" => call.unary(|it| door.compact(it)).await,
        "/etcdserverpb.Watch/Watch" => {
            call.stream(|it| async move {
                Ok(door.clone().watch_within(permit.clone(), it, wants_leader))
            })
            .await
        }
        "/etcdserverpb.Lease/LeaseGrant" => call.unary(|it| door.grant(it)).await,
        "/etcdserverpb.Lease/LeaseRevoke" => call.unary(|it| door.revoke_within(permit, it)).await,
        "/etcdserverpb.Lease/LeaseKeepAlive" => {
            call.stream(|it| async move { Ok(door.clone().keep_alive(it)) }).await
        }
        "/etcdserverpb.Lease/LeaseTimeToLive" => {
            call.unary(|it| door.time_to_live_within(permit, it)).await
        }
        "/etcdserverpb.Lease/LeaseLeases" => call.unary(|it| door.leases_within(permit, it)).await,
        "/v3lockpb.Lock/Lock" => call.unary(|it| door.lock(it)).await,
        "/v3lockpb.Lock/Unlock" => call.unary(|it| door.unlock(it)).await,
        "/v3electionpb.Election/Campaign" => call.unary(|it| door.campaign(it)).await,
        "/v3electionpb.Election/Proclaim" => call.unary(|it| door.proclaim(it)).await,
        "/v3electionpb.Election/Resign" => call.unary(|it| door.resign(it)).await,
        "/v3electionpb.Election/Leader" => call.unary(|it| door.leader(it)).await,
        "/v3electionpb.Election/Observe" => {
            let observe = |mut it: Streaming<pb::LeaderRequest>| async move {
                door.clone().observe(it.next().await.transpose()?.unwrap_or_default()).await
            };
            call.stream(observe).await
        }
        "/etcdserverpb.Cluster/MemberList" => call.unary(|it| door.members(it)).await,
        "/etcdserverpb.Maintenance/Status" => call.unary(|it| door.status(it)).await,
        "/etcdserverpb.Maintenance/Alarm" => call.unary(|it| door.alarm(it)).await,
        "/etcdserverpb.Maintenance/Defragment" => call.unary(|it| door.defragment(it)).await,
        path => {
            Status::unimplemented(format!("{path} is not served here; see docs/kv.md")).into_http()
        }
    }
}

struct Call<'a> {
    door: &'a Door,
    permit: &'a Permit,
    request: Request,
}

trait Payload: Message + Default + 'static {}

impl<M: Message + Default + 'static> Payload for M {}

impl Call<'_> {
    /// An answer counts against the node's budget until it has been sent.
    async fn unary<In: Payload + Guarded, Out: Payload, F>(
        self,
        method: impl Fn(In) -> F,
    ) -> Response
    where
        F: Future<Output = Result<Out, Status>>,
    {
        let service = tower::service_fn(|request: tonic::Request<In>| {
            let answering =
                request.get_ref().check(self.permit).map(|()| method(request.into_inner()));
            async { answering?.await.map(tonic::Response::new) }
        });
        let mut share = self.door.budget.share();
        let response = server::<In, Out>().unary(service, self.request).await;
        match Status::from_header_map(response.headers()) {
            Some(status)
                if status.code() == Code::OutOfRange && !status.message().starts_with("etcd") =>
            {
                Status::resource_exhausted(status.message()).into_http()
            }
            _ => response.map(|body| {
                Body::new(body.map_frame(move |frame| {
                    frame.data_ref().inspect(|data| share.hold(data.len()));
                    frame
                }))
            }),
        }
    }

    async fn stream<In: Payload + Guarded, Out: Payload, F>(
        self,
        method: impl Fn(Streaming<In>) -> F + Sync,
    ) -> Response
    where
        F: Future<Output = Result<Streaming<Out>, Status>>,
    {
        let (host, replica) = (&self.door.host, self.door.handle.replica());
        let service = tower::service_fn(|request: tonic::Request<tonic::Streaming<In>>| {
            let permit = self.permit.clone();
            let checked =
                move |it: Result<In, Status>| it.and_then(|it| it.check(&permit).map(|()| it));
            let opening = method(request.into_inner().map(checked).boxed());
            async {
                Ok(tonic::Response::new(ended_if_unread(
                    host,
                    ended_if_leaving(replica.clone(), opening.await?),
                )))
            }
        });
        server::<In, Out>().streaming(service, self.request).await.map(Body::new)
    }
}

fn ended_if_leaving<T: Send + 'static>(replica: Replica, responses: Streaming<T>) -> Streaming<T> {
    let stopped = Err(Status::unavailable("etcdserver: server stopped"));
    let leaving = stream::once(async move { (replica.until_leaving().await, stopped).1 });
    let ending = responses.map(Some).chain(stream::iter([None]));
    stream::select(ending, leaving.map(Some)).scan((), |(), next| future::ready(next)).boxed()
}

fn server<In: Payload, Out: Payload>() -> Grpc<ProstCodec<Out, In>> {
    Grpc::new(ProstCodec::default()).max_decoding_message_size(MESSAGE_BYTES_MAX)
}
