//! The nodes that a client knows, and the choice of one.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use stratum_table_api::limits::SMALL_BYTES_MAX;
use stratum_table_api::pb::RoutesRequest;
use stratum_table_api::pb::call::Request;
use stratum_table_api::{ClusterName, Dial, Link, Stub, stub, wide_stub};
use stratum_tls::Dialer;
use tokio::time::Instant;

use crate::retry::TRIED_MAX;

/// How many calls in a row go to the same one of several equal nodes, to share a batch.
const CALLS_A_TURN: usize = 32;
/// What no route places goes to one of so many nodes. If a client in trouble tried every node, each
/// would have to serve every client, and to forward to every shard.
const CONTACTS_MAX: usize = TRIED_MAX;
/// At most one contact is replaced in this time.
const REPLACEMENT_GAP: Duration = Duration::from_millis(500);
/// So many nodes may be dialled at once because better ones fail, and then one in each gap. That is
/// enough for a few dead nodes. If all fail, more connections would not help, and cost much.
const DETOURS_AT_ONCE: u32 = 8;
const DETOUR_GAP: Duration = Duration::from_secs(1);
/// Calls stay with their shards' replicas for this long, since no other node can shorten a failover.
pub(crate) const FAILOVER_TIME: Duration = Duration::from_secs(1);
/// Trouble that no call has met for this long is over.
const TROUBLE_MEMORY: Duration = Duration::from_secs(5);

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
            Request::Write(_) | Request::ConditionalWrite(_) | Request::Transact(_)
                if request.encoded_len() > SMALL_BYTES_MAX =>
            {
                &self.large
            }
            _ => &self.small,
        }
    }

    pub fn is_open(&self) -> bool {
        self.small.is_open() || self.large.is_open()
    }

    pub fn was_heard(&self) -> bool {
        self.small.was_heard() || self.large.was_heard()
    }

    pub fn is_suspect(&self) -> bool {
        self.small.is_suspect() | self.large.is_suspect()
    }
}

type Known = Mutex<BTreeMap<String, Arc<Node>>>;

pub(crate) struct Nodes {
    /// Those that the client was given. There is at least one.
    seeds: Vec<Arc<Node>>,
    /// Those, and the ones that routes have named.
    known: Arc<Known>,
    contacts: Mutex<Contacts>,
    /// When the detours that were opened will have been paid for, at one in each gap.
    detours_paid: Mutex<Instant>,
    /// When calls began to run out of replicas, and when one last did.
    trouble: Mutex<Option<(Instant, Instant)>>,
    pub cluster: ClusterName,
    dialer: NamingDialer,
    silence_max: Duration,
    calls: AtomicUsize,
}

/// Its connections' calls name the cluster.
#[derive(Clone)]
struct NamingDialer(Dialer, ClusterName, Weak<Known>);

impl Dial for NamingDialer {
    type Connection = <Dialer as Dial>::Connection;

    async fn dial(&self, address: &str) -> std::io::Result<Self::Connection> {
        self.0.dial(address).await
    }

    fn cluster(&self) -> ClusterName {
        self.1.clone()
    }

    fn note_failure(&self, address: &str, message: &str) {
        let Some(rival) = self.1.note_failure(address, message) else { return };
        let Some(known) = self.2.upgrade() else { return };
        let probe = |mut stub: Stub| async move { stub.routes(RoutesRequest::default()).await };
        let probes = known.lock().values().map(|node| probe(node.stub.clone())).collect();
        tokio::spawn(self.cluster().follow_if_gone(rival, probes));
    }
}

#[derive(Default)]
struct Contacts {
    nodes: Vec<Arc<Node>>,
    replaced: Option<Instant>,
}

impl Nodes {
    pub fn new(seeds: &[String], dialer: Dialer, silence_max: Duration) -> Self {
        let calls = AtomicUsize::new(rand::random::<u16>().into());
        let (known, contacts, trouble): (Arc<Known>, _, _) = Default::default();
        let (detours_paid, cluster) = (Mutex::new(Instant::now()), ClusterName::new(seeds));
        let mut nodes = Self {
            seeds: Vec::new(),
            dialer: NamingDialer(dialer, cluster.clone(), Arc::downgrade(&known)),
            known,
            contacts,
            detours_paid,
            trouble,
            cluster,
            silence_max,
            calls,
        };
        nodes.seeds = seeds.iter().map(|address| nodes.at(address)).collect();
        nodes.contacts.get_mut().nodes =
            nodes.seeds.choose_multiple(&mut rand::rng(), CONTACTS_MAX).cloned().collect();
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

    /// For the message of any failure, which may tell of a restore.
    pub fn note_failure(&self, address: &str, message: &str) {
        self.dialer.note_failure(address, message);
    }

    pub fn shares_a_seed_with(&self, other: &Self) -> bool {
        self.seeds.iter().any(|own| other.seeds.iter().any(|it| it.address == own.address))
    }

    /// Where to start in a list of equals, so that calls spread over all of them.
    pub fn turn(&self) -> usize {
        self.calls.fetch_add(1, Relaxed) / CALLS_A_TURN
    }

    pub fn may_open_detour(&self) -> bool {
        let (mut paid, now) = (self.detours_paid.lock(), Instant::now());
        let next = now.max(*paid) + DETOUR_GAP;
        let may = next <= now + DETOUR_GAP * DETOURS_AT_ONCE;
        if may {
            *paid = next;
        }
        may
    }

    /// For a call that has run out of replicas. Another node would have to dial them on its behalf,
    /// so that is left for trouble that outlasts a failover, and may be this client's own.
    pub fn may_leave_shard(&self) -> bool {
        let (mut trouble, now) = (self.trouble.lock(), Instant::now());
        let lasting = trouble.filter(|&(_, last)| now - last < TROUBLE_MEMORY);
        let since = lasting.map_or(now, |(since, _)| since);
        *trouble = Some((since, now));
        now - since >= FAILOVER_TIME
    }

    /// A contact at random, since any node serves any call. It is a usable one if there is one.
    pub fn any(&self, tried: &[Arc<Node>]) -> Arc<Node> {
        let contacts = &mut *self.contacts.lock();
        if contacts.replaced.is_none_or(|then| then.elapsed() >= REPLACEMENT_GAP)
            && self.replace_one(&mut contacts.nodes, tried)
        {
            contacts.replaced = Some(Instant::now());
        }
        let start = rand::random_range(0..contacts.nodes.len());
        first_usable(&contacts.nodes, start, tried)
            .or_else(|| first_usable(&contacts.nodes, start, &[]))
            .unwrap_or_else(|| contacts.nodes[start].clone())
    }

    /// Looks for a node to replace the oldest contact that is not usable, if there is such a one.
    /// Only the seeds are known to be within the client's reach, so they come first.
    fn replace_one(&self, contacts: &mut Vec<Arc<Node>>, tried: &[Arc<Node>]) -> bool {
        let Some(failed) = contacts.iter().position(|it| !is_usable(it, tried)) else {
            return false;
        };
        let (start, passed) = (rand::random::<u32>() as usize, [tried, contacts].concat());
        let routed = || {
            let is_needed = first_usable(contacts, 0, tried).is_none();
            let known = Vec::from_iter(self.known.lock().values().filter(|_| is_needed).cloned());
            first_usable(&known, start, &passed)
        };
        let found = first_usable(&self.seeds, start, &passed).or_else(routed);
        contacts.extend(found);
        let contacts_min = if is_among(&contacts[failed], &self.seeds) { CONTACTS_MAX } else { 1 };
        if contacts.len() > contacts_min {
            contacts.remove(failed);
        }
        true
    }
}

/// The first from `start` on, going round, that was not tried and is not suspect.
pub(crate) fn first_usable(
    nodes: &[Arc<Node>],
    start: usize,
    tried: &[Arc<Node>],
) -> Option<Arc<Node>> {
    let (before, after) = nodes.split_at(start % nodes.len().max(1));
    after.iter().chain(before).find(|node| is_usable(node, tried)).cloned()
}

fn is_usable(node: &Arc<Node>, tried: &[Arc<Node>]) -> bool {
    !is_among(node, tried) && !node.is_suspect()
}

fn is_among(node: &Arc<Node>, nodes: &[Arc<Node>]) -> bool {
    nodes.iter().any(|other| Arc::ptr_eq(node, other))
}
