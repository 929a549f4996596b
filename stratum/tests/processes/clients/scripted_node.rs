//! A node that opens sessions, and treats each attempt at a write, a get or a transaction as a script says.

use std::collections::VecDeque;
use std::future::{pending, ready};
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use stratum_table_api::ClusterName;
use stratum_table_api::pb::{self, Code, call, reply, value};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;
use tonic::server::Grpc;
use tonic::{Request, Response, Status, Streaming};
use tonic_prost::ProstCodec;
use tower::service_fn;

use super::scripted_transactions::Conversation;

/// Stands for [`Step::Reset`] on its way out. A pipeline just ends with it.
const RESET: tonic::Code = tonic::Code::DataLoss;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// It answers that the sum is 1.
    Apply,
    Fail(Code),
    /// It refuses as a quota does, and says to wait for so many milliseconds.
    Postpone(u32),
    /// It says that the session is not this cluster's, as one that was restored does.
    Disown,
    /// It ends the call, or the whole pipeline, with a status that stands for no failure.
    End(tonic::Code),
    /// It resets the stream with ENHANCE_YOUR_CALM, which gRPC's libraries report as overload.
    Reset,
    /// It closes the connection.
    HangUp,
    /// The connection carries nothing more, as if a firewall had forgotten it. New ones work.
    FallSilent,
    /// It never answers, though it answers other calls.
    Hold,
}

pub struct ScriptedNode {
    pub address: String,
    state: Arc<Mutex<State>>,
    _runtime: Runtime,
}

#[derive(Default)]
struct State {
    /// The last one is repeated.
    steps: VecDeque<Step>,
    /// Those of other partitions are late attempts from an earlier script.
    partition: String,
    attempts: Vec<pb::WriteId>,
    address: String,
    sessions: u64,
    routes: Vec<pb::Route>,
    cluster: String,
    conversation: Conversation,
}

/// The script, and the two ways to end the connection that a call came on.
#[derive(Clone)]
struct Connection {
    state: Arc<Mutex<State>>,
    hang_up: Arc<Notify>,
    fall_silent: Arc<Notify>,
    /// The cluster that the call names.
    named: Option<String>,
}

/// `pb` has this and [`Replies`] only in their encoded form.
#[derive(prost::Message)]
struct Calls {
    #[prost(message, repeated, tag = "1")]
    calls: Vec<pb::Call>,
}

#[derive(prost::Message)]
struct Replies {
    #[prost(message, repeated, tag = "1")]
    replies: Vec<pb::Reply>,
}

impl ScriptedNode {
    pub fn start() -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let state = Arc::new(Mutex::new(State { address: address.clone(), ..State::default() }));
        let shared = Arc::clone(&state);
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (hang_up, fall_silent) = Default::default();
                let connection =
                    Connection { state: Arc::clone(&shared), hang_up, fall_silent, named: None };
                tokio::spawn(connection.serve(socket));
            }
        });
        Self { address, state, _runtime: runtime }
    }

    /// Until then it knows no routes.
    pub fn route_to(&self, replica: &Self) {
        let (readers, writers) = (vec![replica.address.clone()], vec![replica.address.clone()]);
        self.state.lock().routes =
            vec![pb::Route { first_hash: 0, last_hash: u64::MAX, readers, writers }];
    }

    /// From now on it refuses the calls that name another, also on open streams.
    pub fn join(&self, cluster: &str) {
        self.state.lock().cluster = cluster.into();
    }

    /// Gives the last one.
    pub fn begin(&self, conversation: Conversation) -> Conversation {
        std::mem::replace(&mut self.state.lock().conversation, conversation)
    }

    pub fn has_opened(&self, session: &[u8]) -> bool {
        session.starts_with(format!("{}/", self.address).as_bytes())
    }

    /// Returns the partition whose writes are to meet these steps.
    pub fn script(&self, steps: &[Step]) -> String {
        let partition = rand::random::<u64>().to_string();
        self.script_for(&partition, steps);
        partition
    }

    pub fn script_for(&self, partition: &str, steps: &[Step]) {
        let mut state = self.state.lock();
        (state.steps, state.attempts) = (steps.iter().copied().collect(), Vec::new());
        state.partition = partition.into();
    }

    /// Those that have come since the script was set.
    pub fn attempts(&self) -> Vec<pb::WriteId> {
        self.state.lock().attempts.clone()
    }
}

impl Connection {
    async fn serve(self, socket: TcpStream) {
        socket.set_nodelay(true).unwrap();
        let routing = self.clone();
        let route = move |request: hyper::Request<Incoming>| {
            let named =
                request.headers().get(ClusterName::HEADER).map(|it| it.to_str().unwrap().into());
            Self { named, ..routing.clone() }.route(request).map(reset_if_asked)
        };
        let service = hyper::service::service_fn(route);
        let server = http2::Builder::new(TokioExecutor::new());
        let mut serving = server.serve_connection(TokioIo::new(socket), service);
        tokio::select! {
            _ = &mut serving => {}
            () = self.hang_up.notified() => {}
            () = self.fall_silent.notified() => pending().await,
        }
    }

    async fn route(self, request: hyper::Request<Incoming>) -> hyper::Response<tonic::body::Body> {
        if let Err(refusal) = self.check_cluster() {
            return refusal.into_http();
        }
        match request.uri().path().rsplit('/').next() {
            Some("CreateTable") => {
                let create = service_fn(|request: Request<pb::CreateTableRequest>| {
                    let key = pb::Key {
                        partition: request.into_inner().table.into(),
                        ..Default::default()
                    };
                    let mutations = vec![pb::Mutation { key: Some(key), ..Default::default() }];
                    let write = pb::WriteRequest {
                        mutations,
                        id: Some(Default::default()),
                        ..Default::default()
                    };
                    let created = pb::CreateTableResponse::default();
                    self.clone()
                        .write(write)
                        .map(move |it| Ok(Response::new(it?.map(|_| created)?)))
                });
                Grpc::new(ProstCodec::default()).unary(create, request).await
            }
            Some("Get") => {
                let get = service_fn(|request: Request<pb::GetRequest>| {
                    ready(match self.converse(&call::Request::Get(request.into_inner())) {
                        reply::Response::Get(found) => Ok(Response::new(found)),
                        other => Err(status_of(other)),
                    })
                });
                Grpc::new(ProstCodec::default()).unary(get, request).await
            }
            Some("Transact") => {
                let transact = service_fn(|request: Request<pb::TransactRequest>| {
                    ready(match self.converse(&call::Request::Transact(request.into_inner())) {
                        reply::Response::Transact(ended) => Ok(Response::new(ended)),
                        other => Err(status_of(other)),
                    })
                });
                Grpc::new(ProstCodec::default()).unary(transact, request).await
            }
            Some("OpenSession") => {
                let open = service_fn(|_: Request<pb::OpenSessionRequest>| {
                    let mut state = self.state.lock();
                    state.sessions += 1;
                    let session = format!("{}/{}", state.address, state.sessions).into();
                    ready(Ok(Response::new(pb::OpenSessionResponse { session })))
                });
                Grpc::new(ProstCodec::default()).unary(open, request).await
            }
            Some("Routes") => {
                let routes = |_: Request<pb::RoutesRequest>| {
                    let state = self.state.lock();
                    let (routes, cluster) = (state.routes.clone(), state.cluster.clone());
                    ready(Ok(Response::new(pb::RoutesResponse { routes, cluster, unchanged: 0 })))
                };
                Grpc::new(ProstCodec::default()).unary(service_fn(routes), request).await
            }
            Some("Write") => {
                let write = service_fn(|request: Request<pb::WriteRequest>| {
                    let writing = self.clone().write(request.into_inner());
                    writing.map(|it| Ok(Response::new(it?.map_err(Status::from)?)))
                });
                Grpc::new(ProstCodec::default()).unary(write, request).await
            }
            Some("Pipeline") => {
                let pipeline = service_fn(|request: Request<Streaming<Calls>>| {
                    let calls = request.into_inner().map_ok(|it| it.calls.into_iter().map(Ok));
                    let (calls, this) =
                        (calls.map_ok(futures::stream::iter).try_flatten(), self.clone());
                    let replies = calls.map(move |call| this.clone().reply(call));
                    ready(Ok(Response::new(replies.buffer_unordered(usize::MAX))))
                });
                Grpc::new(ProstCodec::default()).streaming(pipeline, request).await
            }
            _ => Status::unimplemented("it is not in the script").into_http(),
        }
    }

    async fn reply(self, call: Result<pb::Call, Status>) -> Result<Replies, Status> {
        let pb::Call { tag, request } = call?;
        self.check_cluster()?;
        let response = match request {
            Some(call::Request::Write(write)) => self
                .write(write)
                .await?
                .map_or_else(reply::Response::Failure, reply::Response::Write),
            Some(other) => self.converse(&other),
            None => reply::Response::Failure(Code::Invalid.because("the call is empty")),
        };
        Ok(Replies { replies: vec![pb::Reply { tag, response: Some(response) }] })
    }

    fn check_cluster(&self) -> Result<(), Status> {
        let own = &self.state.lock().cluster;
        if self.named.as_ref().is_none_or(|it| it == own) {
            Ok(())
        } else {
            Err(ClusterName::refusal(own))
        }
    }

    fn converse(&self, request: &call::Request) -> reply::Response {
        self.state.lock().conversation.answer(request)
    }

    async fn write(
        self,
        write: pb::WriteRequest,
    ) -> Result<Result<pb::WriteResponse, pb::Failure>, Status> {
        match self.take_step(write) {
            Step::Apply => {
                let columns = [("n".into(), pb::Value { kind: Some(value::Kind::Integer(1)) })];
                let rows = vec![pb::Row { columns: columns.into(), ..Default::default() }];
                return Ok(Ok(pb::WriteResponse { applied: true, version: 1, rows, unmet: None }));
            }
            Step::Fail(code) => return Ok(Err(code.because("as the script says"))),
            Step::Postpone(retry_after_ms) => {
                return Ok(Err(pb::Failure {
                    retry_after_ms,
                    ..Code::Overloaded.because("over quota")
                }));
            }
            Step::Disown => return Ok(Err(Code::Invalid.because("we did not issue that session"))),
            Step::End(status) => return Err(Status::new(status, "as the script says")),
            Step::Reset => return Err(Status::new(RESET, "as the script says")),
            Step::HangUp => self.hang_up.notify_one(),
            Step::FallSilent => self.fall_silent.notify_one(),
            Step::Hold => {}
        }
        pending().await
    }

    fn take_step(&self, write: pb::WriteRequest) -> Step {
        let mut state = self.state.lock();
        if write.mutations[0].key.as_ref().unwrap().partition != state.partition {
            return Step::Hold;
        }
        state.attempts.push(write.id.expect("every write is numbered"));
        if state.steps.len() > 1 { state.steps.pop_front().unwrap() } else { state.steps[0] }
    }
}

fn status_of(response: reply::Response) -> Status {
    let reply::Response::Failure(failure) = response else { panic!("{response:?} does not fit") };
    failure.into()
}

fn reset_if_asked<B>(response: hyper::Response<B>) -> Result<hyper::Response<B>, h2::Error> {
    match Status::from_header_map(response.headers()) {
        Some(status) if status.code() == RESET => Err(h2::Reason::ENHANCE_YOUR_CALM.into()),
        _ => Ok(response),
    }
}
