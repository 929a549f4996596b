//! Calls to one etcd cluster, through one of its members at a time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use prost::Message;
use stratum_host::Host;
use stratum_log::Unavailable;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Status};
use tonic_prost::ProstCodec;

use super::messages::{Keys, Txn, TxnReply, Watch, WatchReply};
use super::metered::Metered;

const TXN: &str = "/etcdserverpb.KV/Txn";
const WATCH: &str = "/etcdserverpb.Watch/Watch";
/// Longer than an election, with etcd's default settings.
const CALL_TIME: Duration = Duration::from_secs(5);
/// A call is given as long again while its link carries this much in that time, which polls alone
/// do not. It may be large, or behind one that is, and asking again would only fill the link.
const BUSY_BYTES_MIN: u64 = 128 << 10;
const EXTENSIONS_MAX: u32 = 60;

pub(super) struct Client {
    host: Host,
    members: Vec<String>,
    /// Made at the first call, and again after each failure.
    link: Mutex<Option<Arc<Link>>>,
    links_made: Mutex<usize>,
}

struct Link {
    member: String,
    grpc: Grpc<Channel>,
    /// Both ways.
    carried_bytes: Arc<AtomicU64>,
}

impl Client {
    pub fn new(host: Host, members: Vec<String>) -> Self {
        Self { host, members, link: Mutex::default(), links_made: Mutex::default() }
    }

    /// Tries each member once, so the transaction must be safe to repeat. After an error it may
    /// have taken effect, or may yet.
    pub async fn transact(&self, txn: Txn) -> Result<TxnReply, Unavailable> {
        self.transact_with_grace(txn, Duration::ZERO).await
    }

    /// Each try may be silent for `grace` longer, since bytes count as carried while they still
    /// wait in buffers. It is cut to what the request needs on the slowest link that counts as busy.
    pub async fn transact_with_grace(
        &self,
        txn: Txn,
        grace: Duration,
    ) -> Result<TxnReply, Unavailable> {
        let periods = (txn.encoded_len() as u64 / BUSY_BYTES_MIN) as u32;
        let grace = grace.min(CALL_TIME * periods);
        for _ in 1..self.members.len() {
            if let Ok(reply) = self.call(txn.clone(), grace).await {
                return Ok(reply);
            }
        }
        self.call(txn, grace).await
    }

    /// Some of the values that a key is given from now on. It may end, or fall silent, at any time.
    pub async fn watch(&self, key: Bytes) -> Option<impl Stream<Item = Bytes> + use<>> {
        let mut grpc = self.link().grpc.clone();
        let requests =
            stream::iter([Watch { keys: Some(Keys::only(key)) }]).chain(stream::pending());
        let (path, codec) =
            (PathAndQuery::from_static(WATCH), ProstCodec::<_, WatchReply>::default());
        grpc.ready().await.ok()?;
        let replies = grpc.streaming(Request::new(requests), path, codec).await.ok()?.into_inner();
        Some(replies.filter_map(async |reply| reply.ok()?.into_value()))
    }

    pub async fn transact_once(&self, txn: Txn) -> Result<TxnReply, Unavailable> {
        self.call(txn, Duration::ZERO).await
    }

    async fn call(&self, txn: Txn, grace: Duration) -> Result<TxnReply, Unavailable> {
        let link = self.link();
        let calling = async {
            let (mut grpc, path) = (link.grpc.clone(), PathAndQuery::from_static(TXN));
            grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
            grpc.unary(Request::new(txn), path, ProstCodec::default()).await
        };
        let why = tokio::select! {
            biased;
            answer = calling => match answer {
                Ok(reply) => return Ok(reply.into_inner()),
                Err(status) => root_cause(&status),
            },
            () = self.until_overdue(&link, grace) => "it does not answer".into(),
        };
        self.link.lock().take_if(|current| Arc::ptr_eq(current, &link));
        Err(Unavailable(format!("etcd at {}: {why}", link.member)))
    }

    async fn until_overdue(&self, link: &Link, grace: Duration) {
        for _ in 0..=EXTENSIONS_MAX {
            let before = link.carried_bytes.load(Relaxed);
            self.host.sleep(CALL_TIME).await;
            if link.carried_bytes.load(Relaxed) - before < BUSY_BYTES_MIN {
                break;
            }
        }
        self.host.sleep(grace).await;
    }

    fn link(&self) -> Arc<Link> {
        self.link.lock().get_or_insert_with(|| Arc::new(self.link_to_next_member())).clone()
    }

    fn link_to_next_member(&self) -> Link {
        let mut made = self.links_made.lock();
        let member = self.members[*made % self.members.len()].clone();
        *made += 1;
        let carried_bytes = Arc::<AtomicU64>::default();
        let (host, address, bytes) = (self.host.clone(), member.clone(), carried_bytes.clone());
        let dial = tower::service_fn(move |_| {
            let (host, address, bytes) = (host.clone(), address.clone(), bytes.clone());
            let metered = |stream| TokioIo::new(Metered { stream, bytes });
            async move { host.network().connect(&address).await.map(metered) }
        });
        let channel = Endpoint::from_static("http://etcd").connect_with_connector_lazy(dial);
        let grpc = Grpc::new(channel).max_decoding_message_size(usize::MAX);
        Link { member, grpc, carried_bytes }
    }
}

fn root_cause(status: &Status) -> String {
    let causes = std::iter::successors(std::error::Error::source(status), |it| it.source());
    causes.last().map_or_else(|| status.message().into(), ToString::to_string)
}
