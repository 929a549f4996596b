//! Passing a call to a node that has a replica of its shard.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_access::{Resource, Right};
use stratum_frontend::permit_of;
use stratum_host::{Connection, Counter, Host};
use stratum_serving::{Directory, Frontends};
use stratum_stack::ClientId;
use stratum_table_api::pb::Code;
use stratum_table_api::pb::call::Request;
use stratum_table_api::shallow::reply::Response;
use stratum_table_api::{Dial, Link, Patience, partition_hash};
use tonic::metadata::{MetadataMap, MetadataValue};

use super::{PATIENCE, Relay};
use crate::Table;

/// Marks a stream whose calls have been forwarded once, and must not be again.
const FORWARDED: &str = "stratum-forwarded";
const SILENCE_MAX: Duration = Duration::from_secs(1);
/// A little over the other node's patience, since its own failure says more than ours.
const WAIT_MAX: Duration = PATIENCE.saturating_add(Duration::from_millis(500));

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Caller {
    Client,
    Node,
}

impl Caller {
    pub fn of<T>(request: &tonic::Request<T>) -> Self {
        let is_trusted = || permit_of(request).allows(Right::Admin, Resource::CLUSTER);
        if request.metadata().contains_key(FORWARDED) && is_trusted() {
            Self::Node
        } else {
            Self::Client
        }
    }
}

/// What other nodes know a client of this one by. They cannot confuse it with one of their own, or
/// of a third node, except by a chance that would only make two clients share a turn.
pub(super) fn client_elsewhere(own_frontend: &str, client: ClientId) -> u64 {
    partition_hash(own_frontend.as_bytes()) ^ client.0
}

/// One link to each node, shared by all of this node's streams.
pub(super) struct Forwarder {
    dial: HostDial,
    links: Mutex<BTreeMap<String, Arc<Link>>>,
    forwarded: Counter,
}

/// The other nodes with a replica of one shard, in the order to try them.
pub(super) struct Detour {
    readers: Arc<[Arc<Link>]>,
    writers: Arc<[Arc<Link>]>,
    forwarded: Counter,
}

impl Forwarder {
    pub fn new(host: &Host) -> Self {
        let forwarded = host.metrics().counter("table_forwarded", "Calls passed to another node");
        Self { dial: HostDial(host.clone()), links: Mutex::default(), forwarded }
    }

    pub fn detour(
        &self,
        Frontends { mut readers, writers }: Frontends,
        own_frontend: &str,
    ) -> Detour {
        let first_reader = self.dial.0.random() as usize % readers.len().max(1);
        readers.rotate_left(first_reader);
        let fallbacks = writers.iter().filter(|writer| !readers.contains(writer));
        Detour {
            readers: self.links_to(readers.iter().chain(fallbacks), own_frontend),
            writers: self.links_to(writers.iter(), own_frontend),
            forwarded: self.forwarded.clone(),
        }
    }

    fn links_to<'a>(
        &self,
        frontends: impl Iterator<Item = &'a String>,
        own_frontend: &str,
    ) -> Arc<[Arc<Link>]> {
        let mut pool = self.links.lock();
        let (suspects, trusted): (Vec<_>, Vec<_>) = frontends
            .filter(|&frontend| frontend != own_frontend)
            .map(|frontend| {
                pool.entry(frontend.clone()).or_insert_with(|| self.open(frontend)).clone()
            })
            .partition(|link| link.is_suspect());
        trusted.into_iter().chain(suspects).collect()
    }

    fn open(&self, frontend: &str) -> Arc<Link> {
        let mut metadata = MetadataMap::new();
        metadata.insert(FORWARDED, MetadataValue::from_static("1"));
        Arc::new(Link::new(frontend, self.dial.clone(), metadata, SILENCE_MAX))
    }
}

impl Detour {
    /// Tries each node in turn, for as long as it is certain that nothing has changed.
    pub fn send(
        &self,
        client: Option<u64>,
        request: Request,
    ) -> impl Future<Output = Response> + Send + use<> {
        self.forwarded.inc();
        let links = if request.is_write() { self.writers.clone() } else { self.readers.clone() };
        let deadline = tokio::time::Instant::now() + WAIT_MAX;
        async move {
            let mut refusal = Code::Refused.because("no replica could be tried; retry shortly");
            for link in links.iter().take_while(|_| tokio::time::Instant::now() < deadline) {
                refusal = match link.call_shallow(client, &request, Patience::until(deadline)).await
                {
                    Ok(Response::Failure(failure)) if failure.code() == Code::Refused => failure,
                    Ok(response) => return response,
                    Err(lost) if lost.may_have_arrived && request.is_write() => {
                        return Response::Failure(Code::OutcomeUnknown.because(format!(
                            "the write was forwarded ({}); send it again with the same WriteId",
                            lost.why
                        )));
                    }
                    Err(lost) => Code::Refused
                        .because(format!("cannot reach a replica ({}); retry shortly", lost.why)),
                };
            }
            Response::Failure(refusal)
        }
    }
}

/// It has links of its own, since its replies are large and forwarded gets would wait for them.
pub(super) fn relay(host: &Host, directory: &Arc<dyn Directory<Table>>) -> Relay {
    let (forwarder, directory) = (Forwarder::new(host), directory.clone());
    Box::new(move |shard, work| {
        let detour = forwarder.detour(directory.frontends(shard), directory.own_frontend());
        let sending = detour.send(None, Request::Part(work));
        Box::pin(async move {
            match sending.await {
                Response::Part(reply) => Ok(reply),
                Response::Failure(failure) => Err(failure),
                _ => Err(Code::Refused.because("another node gave a reply of the wrong kind")),
            }
        })
    })
}

#[derive(Clone)]
struct HostDial(Host);

impl Dial for HostDial {
    type Connection = Box<dyn Connection>;

    async fn dial(&self, address: &str) -> io::Result<Self::Connection> {
        self.0.network().connect(address).await
    }
}
