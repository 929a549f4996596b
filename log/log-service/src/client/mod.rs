//! The calling end of `log.proto`. It finds the log's hosts, and moves on when one fails.

mod appender;
mod follower;

use std::error::Error;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::time::{Duration, Instant};

use hyper_util::rt::TokioIo;
use stratum_cluster_name::ClusterName;
use stratum_tls::Dialer;
use stratum_types::Position;
use tonic::metadata::MetadataMap;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint};
use tonic::{Response, Status};

pub use self::appender::Appender;
pub use self::follower::Follower;
use crate::pb::logs_client::LogsClient;
use crate::pb::{self, Code, Failure};
use crate::{HOSTS_KEY, MESSAGE_BYTES_MAX};

/// How long a call goes on trying nodes, unless it is told otherwise.
const PATIENCE: Duration = Duration::from_secs(10);
/// Each try takes a new connection, so between these the pause is a quarter of the time lost so far.
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(10);
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(500);
const CONNECT_WAIT: Duration = Duration::from_secs(1);
/// A node that leaves a ping unanswered for this long is paused or cut off.
const SILENCE_MAX: Duration = Duration::from_secs(3);
const PING_PERIOD: Duration = Duration::from_secs(1);
/// Wide enough that HTTP/2's flow control costs no round trip between batches.
const WINDOW_BYTES: u32 = 4 << 20;
const FRAME_BYTES_MAX: u32 = 256 << 10;

type Stub = LogsClient<InterceptedService<Channel, ClusterName>>;

/// One bare log. Its calls need a tokio runtime, and always the same one.
pub struct Log {
    name: String,
    /// The one in use comes first.
    addresses: Vec<String>,
    cluster: ClusterName,
    connection: Option<Stub>,
    patience: Duration,
    dialer: Dialer,
}

impl Log {
    /// `addresses` are the table ports of any of the cluster's nodes, in the order to try them.
    pub fn new(name: impl Into<String>, addresses: Vec<String>) -> Self {
        Self {
            name: name.into(),
            cluster: ClusterName::new(&addresses),
            addresses,
            connection: None,
            patience: PATIENCE,
            dialer: Dialer::default(),
        }
    }

    /// For a cluster with TLS.
    pub fn with_dialer(self, dialer: Dialer) -> Self {
        Self { dialer, ..self }
    }

    /// Sets how long a call goes on trying nodes.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Makes the log, unless it exists.
    pub async fn create(&mut self) -> Result<pb::Location, Failure> {
        self.call(|mut stub, log| async move { stub.create(named(log)).await }).await
    }

    pub async fn locate(&mut self) -> Result<pb::Location, Failure> {
        self.call(|mut stub, log| async move { stub.locate(named(log)).await }).await
    }

    /// The positions that are kept. They end beyond every entry acknowledged before this call.
    pub async fn bounds(&mut self) -> Result<Range<Position>, Failure> {
        let asking = |mut stub: Stub, log| async move { stub.get_bounds(named(log)).await };
        self.call(asking).await.map(kept)
    }

    /// As [`bounds`](Self::bounds), but it also answers while the MetaStore is down. The start may
    /// then have been trimmed.
    pub async fn known_bounds(&mut self) -> Result<Range<Position>, Failure> {
        let asking = |mut stub: Stub, log| async move {
            stub.get_bounds(pb::Name { log, allow_stale_first_kept: true }).await
        };
        self.call(asking).await.map(kept)
    }

    /// Gives up the entries below `before`, and says what is left.
    pub async fn trim(&mut self, Position(before): Position) -> Result<Range<Position>, Failure> {
        let trimming =
            |mut stub: Stub, log| async move { stub.trim(pb::TrimRequest { log, before }).await };
        self.call(trimming).await.map(kept).map_err(|failure| match failure.code() {
            Code::Invalid => failure,
            _ => Code::OutcomeUnknown.because(failure.message),
        })
    }

    /// Makes a call that is safe to repeat, at one node after another.
    async fn call<T, F>(&mut self, mut call: impl FnMut(Stub, String) -> F) -> Result<T, Failure>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let (began, mut last_reason) = (Instant::now(), String::new());
        loop {
            match call(self.connect()?, self.name.clone()).await {
                Ok(answer) => {
                    self.learn_cluster(answer.metadata());
                    return Ok(answer.into_inner());
                }
                // A node that only names the log's hosts does not know why those refuse.
                Err(status) if status.metadata().contains_key(HOSTS_KEY) => {
                    self.recover(&status, began).await.map_err(|mut failure| {
                        failure.message += &last_reason;
                        failure
                    })?
                }
                Err(status) => {
                    last_reason = format!("; before that, {}", root_cause(&status));
                    self.recover(&status, began).await?
                }
            }
        }
    }

    /// Gets ready to try elsewhere, unless that would not help or has gone on too long.
    async fn recover(&mut self, status: &Status, since: Instant) -> Result<(), Failure> {
        use tonic::Code::{InvalidArgument, NotFound, OutOfRange, PermissionDenied};
        if matches!(status.code(), InvalidArgument | NotFound | OutOfRange | PermissionDenied) {
            return Err(Code::Invalid.because(status.message()));
        }
        let why = self.leave(status);
        if since.elapsed() > self.patience {
            return Err(Code::Refused.because(format!("no node serves the log; {why}")));
        }
        // A dead node needs no sparing, and many may be listed before the first that lives.
        let lost = if found_nobody(status) { Duration::ZERO } else { since.elapsed() };
        let pause = (lost / 4).clamp(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
        tokio::time::sleep(rand::random_range(pause / 2..=pause)).await;
        Ok(())
    }

    /// Gives up on the node in use, for the hosts that it named or else the next. Says why.
    fn leave(&mut self, status: &Status) -> String {
        let why = format!("{}: {}", self.addresses[0], root_cause(status));
        self.connection = None;
        self.learn_cluster(status.metadata());
        if let Some(rival) = self.cluster.note_failure(&self.addresses[0], status.message()) {
            let probe = |mut stub: Stub| async move { stub.locate(pb::Name::default()).await };
            let probes = self.addresses.iter().flat_map(|it| self.stub_at(it)).map(probe).collect();
            tokio::spawn(self.cluster.clone().follow_if_gone(rival, probes));
        }
        let hosts = status.metadata().get(HOSTS_KEY).and_then(|hosts| hosts.to_str().ok());
        let hosts = Vec::from_iter(hosts.unwrap_or("").split_terminator(',').map(String::from));
        // A host that has yet to open the log names itself, and is passed by like any other.
        if hosts.is_empty() || hosts.contains(&self.addresses[0]) {
            self.addresses.rotate_left(1);
        } else {
            self.addresses.retain(|address| !hosts.contains(address));
            self.addresses.splice(..0, hosts);
        }
        why
    }

    fn learn_cluster(&self, answer: &MetadataMap) {
        self.cluster
            .learn(answer.get(ClusterName::HEADER).and_then(|it| it.to_str().ok()).unwrap_or(""));
    }

    fn connect(&mut self) -> Result<Stub, Failure> {
        if let Some(stub) = &self.connection {
            return Ok(stub.clone());
        }
        let address = self.addresses.first().ok_or(Code::Invalid.because("name a node"))?;
        let stub = self.stub_at(address)?;
        Ok(self.connection.insert(stub).clone())
    }

    /// Nothing is dialled until it is used.
    fn stub_at(&self, address: &str) -> Result<Stub, Failure> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))
            .map_err(|_| Code::Invalid.because(format!("write {address:?} as host:port")))?
            .connect_timeout(CONNECT_WAIT)
            .http2_keep_alive_interval(PING_PERIOD)
            .keep_alive_timeout(SILENCE_MAX)
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES_MAX);
        let (dialer, address) = (self.dialer.clone(), address.to_owned());
        let connector = tower::service_fn(move |_| {
            let (dialer, address) = (dialer.clone(), address.clone());
            async move { dialer.dial(&address).await.map(TokioIo::new) }
        });
        let channel = endpoint.connect_with_connector_lazy(connector);
        let stub = LogsClient::with_interceptor(channel, self.cluster.clone());
        Ok(stub.max_decoding_message_size(MESSAGE_BYTES_MAX))
    }
}

fn named(log: String) -> pb::Name {
    pb::Name { log, ..Default::default() }
}

fn kept(bounds: pb::Bounds) -> Range<Position> {
    Position(bounds.first_kept)..Position(bounds.tail)
}

fn causes(status: &Status) -> impl Iterator<Item = &(dyn Error + 'static)> {
    std::iter::successors(status.source(), |&error| error.source())
}

fn found_nobody(status: &Status) -> bool {
    use ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable};
    let mut errors = causes(status).filter_map(|cause| cause.downcast_ref::<io::Error>());
    errors.any(|it| matches!(it.kind(), ConnectionRefused | HostUnreachable | NetworkUnreachable))
}

/// Such as "connection refused", where the status itself only says "transport error".
fn root_cause(status: &Status) -> String {
    causes(status).last().map_or_else(|| status.message().into(), ToString::to_string)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A busy machine only makes for fewer tries.
    #[tokio::test]
    async fn tries_grow_rarer_while_no_node_serves() {
        let mut log = Log::new("events", vec!["127.0.0.1:1".into()]);
        log.patience = Duration::from_secs(2);
        let mut tries = 0;
        let refuse = |_, _| {
            tries += 1;
            std::future::ready(Err::<Response<()>, _>(Status::unavailable("busy")))
        };
        assert!(log.call(refuse).await.is_err());
        assert!(tries < 50, "{tries}");
    }

    /// It takes about two seconds. With growing pauses it would take over a minute.
    #[tokio::test]
    async fn a_long_run_of_dead_nodes_is_passed_in_time() {
        let mut log = Log::new("events", vec!["127.0.0.1:1".into(); 200]);
        log.patience = Duration::from_secs(30);
        let mut dead = 0..200;
        let ask = |mut stub: Stub, log| {
            let is_dead = dead.next().is_some();
            async move {
                if is_dead {
                    stub.locate(named(log)).await?;
                }
                Ok(Response::new(()))
            }
        };
        log.call(ask).await.unwrap();
    }

    /// A machine that is switched off refuses nothing. Its neighbours say that it cannot be reached.
    #[tokio::test]
    async fn a_long_run_of_unreachable_nodes_is_passed_in_time() {
        let mut log = Log::new("events", vec!["127.0.0.1:1".into(); 200]);
        log.patience = Duration::from_secs(30);
        let mut dead = [ErrorKind::HostUnreachable, ErrorKind::NetworkUnreachable].repeat(100);
        let ask = |_, _| {
            let failure = dead.pop().map(|kind| Status::from_error(io::Error::from(kind).into()));
            std::future::ready(failure.map_or(Ok(Response::new(())), Err))
        };
        log.call(ask).await.unwrap();
    }
}
