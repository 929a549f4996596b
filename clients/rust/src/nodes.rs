//! The nodes that a client knows, and the choice of one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stratum_table_api::limits::SMALL_BYTES_MAX;
use stratum_table_api::pb::call::Request;
use stratum_table_api::{Link, Stub, stub, wide_stub};
use stratum_tls::Dialer;

/// How many calls in a row go to the same one of several equal nodes, to share a batch.
const CALLS_A_TURN: usize = 32;

pub(crate) struct Node {
    pub address: String,
    small: Link,
    /// For what is large or may bring much back. Everything on one connection would wait for it.
    large: Link,
    /// For the calls that a pipeline does not carry.
    pub stub: Stub,
    /// For watches, which may go unread, and so use up what a node allows one connection.
    pub watches: Stub,
}

impl Node {
    pub fn link_for(&self, request: &Request) -> &Link {
        match request {
            Request::Scan(_) => &self.large,
            Request::Write(_) if request.encoded_len() > SMALL_BYTES_MAX => &self.large,
            _ => &self.small,
        }
    }

    fn is_suspect(&self) -> bool {
        self.small.is_suspect() | self.large.is_suspect()
    }
}

pub(crate) struct Nodes {
    /// Those that the client was given. There is at least one.
    seeds: Vec<Arc<Node>>,
    /// Those, and the ones that routes have named.
    known: Mutex<BTreeMap<String, Arc<Node>>>,
    dialer: Dialer,
    silence_max: Duration,
    calls: AtomicUsize,
}

impl Nodes {
    pub fn new(seeds: &[String], dialer: Dialer, silence_max: Duration) -> Self {
        let calls = AtomicUsize::new(rand::random::<u16>().into());
        let mut nodes =
            Self { seeds: Vec::new(), known: Mutex::default(), dialer, silence_max, calls };
        nodes.seeds = seeds.iter().map(|address| nodes.at(address)).collect();
        nodes
    }

    /// Nothing is dialled until the node is used.
    pub fn at(&self, address: &str) -> Arc<Node> {
        let open = || Node {
            address: address.into(),
            small: Link::new(address, self.dialer.clone(), self.silence_max),
            large: Link::new(address, self.dialer.clone(), self.silence_max),
            stub: stub(address, self.dialer.clone()),
            watches: wide_stub(address, self.dialer.clone()),
        };
        self.known.lock().entry(address.into()).or_insert_with(|| Arc::new(open())).clone()
    }

    /// Where to start in a list of equals, so that calls spread over all of them.
    pub fn turn(&self) -> usize {
        self.calls.fetch_add(1, Relaxed) / CALLS_A_TURN
    }

    /// A node at random, since any node serves any call. It is a usable one if there is one.
    pub fn any(&self, tried: &[Arc<Node>]) -> Arc<Node> {
        let start = rand::random_range(0..self.seeds.len());
        let routed =
            || first_usable(&Vec::from_iter(self.known.lock().values().cloned()), start, tried);
        first_usable(&self.seeds, start, tried)
            .or_else(routed)
            .or_else(|| first_usable(&self.seeds, start, &[]))
            .unwrap_or_else(|| self.seeds[start].clone())
    }
}

/// The first from `start` on, going round, that was not tried and is not suspect.
pub(crate) fn first_usable(
    nodes: &[Arc<Node>],
    start: usize,
    tried: &[Arc<Node>],
) -> Option<Arc<Node>> {
    let (before, after) = nodes.split_at(start % nodes.len().max(1));
    let is_usable = |node: &&Arc<Node>| {
        !tried.iter().any(|other| Arc::ptr_eq(node, other)) && !node.is_suspect()
    };
    after.iter().chain(before).find(is_usable).cloned()
}
