//! The handle that protocols send and receive through.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use stratum_host::{Host, Spare};
use stratum_types::{DataOwner, Incarnation, LogId, NodeId, wire};
use tokio::sync::{Notify, watch};

use crate::calls::{CallId, Calls};
use crate::distance::UsualRoundTrip;
use crate::frame::{Envelope, Route};
use crate::inbound::Handlers;
use crate::introductions::Introductions;
use crate::link::Link;
use crate::pace::Pace;
use crate::reply_room::ReplyCharge;
use crate::strand::Strand;
use crate::tunnel::Tunnels;
use crate::{
    Affiliation, CallError, Distrust, Handler, Identity, Lane, Message, Request, Responder,
};

const RECENT_CALLERS_MAX: usize = 4;
const FEW_NODES_MAX: usize = 64;
/// Its own, and one for a callee that must ask others, or for a connection that is not open yet.
const ROUND_TRIPS_A_CALL: u32 = 2;

/// A node's way to the others, and to itself. Clones share it, and it lasts as long as the node.
#[derive(Clone)]
pub struct Peers {
    shared: Arc<Shared>,
    /// Zero for the node as a whole, or else one more than a log's number, or the hash of a name.
    topic: u32,
}

struct Shared {
    host: Host,
    me: NodeId,
    identity: RwLock<Arc<Identity>>,
    affiliation: Affiliation,
    addresses: RwLock<BTreeMap<NodeId, String>>,
    /// The nodes whose addresses only the config gives, each with the others that it may have.
    unconfirmed: Mutex<BTreeMap<NodeId, BTreeSet<String>>>,
    links: RwLock<BTreeMap<NodeId, Arc<Link>>>,
    /// Those to other nodes that are not dormant.
    active_links: Mutex<BTreeMap<NodeId, Arc<Link>>>,
    handlers: Handlers,
    tunnels: Tunnels,
    distrust: Distrust,
    calls: Calls,
    pace: Mutex<Pace>,
    usual_round_trip: UsualRoundTrip,
    introductions: Introductions,
    shares_suspicions: AtomicBool,
    health_changes: watch::Sender<()>,
    last_complaint: Mutex<String>,
    duplicate_refusals: watch::Sender<String>,
    /// By the node that turned this one away as a stranger.
    refusals: Mutex<BTreeMap<NodeId, String>>,
    /// Newest first.
    recent_callers: Mutex<Vec<NodeId>>,
    /// Wakes the ticker when a link begins or ceases to need every tick.
    ticks_changed: Notify,
}

impl Peers {
    /// Starts a node that is blank, and has no secret.
    pub async fn start(host: Host, identity: Identity, listen: &str) -> io::Result<Self> {
        let affiliation = Affiliation::new(DataOwner::blank(identity.node), b"");
        Self::start_as(host, identity, affiliation, listen).await
    }

    /// Starts listening on `listen`, which is where `identity.address` leads.
    pub async fn start_as(
        host: Host,
        identity: Identity,
        affiliation: Affiliation,
        listen: &str,
    ) -> io::Result<Self> {
        let listener = host.network().listen_sparing(listen, Spare::FROM_PEERS).await?;
        let shared = Shared {
            calls: Calls::new(host.random()),
            host: host.clone(),
            me: identity.node,
            identity: RwLock::new(Arc::new(identity)),
            affiliation,
            addresses: RwLock::default(),
            unconfirmed: Mutex::default(),
            links: RwLock::default(),
            active_links: Mutex::default(),
            handlers: Handlers::default(),
            tunnels: Tunnels::default(),
            distrust: Distrust::default(),
            pace: Mutex::default(),
            usual_round_trip: UsualRoundTrip::default(),
            introductions: Introductions::default(),
            shares_suspicions: AtomicBool::new(false),
            health_changes: watch::Sender::new(()),
            last_complaint: Mutex::default(),
            duplicate_refusals: watch::Sender::default(),
            refusals: Mutex::default(),
            recent_callers: Mutex::default(),
            ticks_changed: Notify::new(),
        };
        let peers = Self { shared: Arc::new(shared), topic: 0 };
        host.spawn(peers.clone().accept_from(listener)).detach();
        host.spawn(peers.clone().keep_ticking()).detach();
        Ok(peers)
    }

    /// The same peers, for one log or shard: what is sent through the result reaches only the
    /// handlers that were added for the same `log`.
    pub fn about(&self, log: LogId) -> Self {
        Self { shared: self.shared.clone(), topic: log.0.wrapping_add(1) }
    }

    /// The same peers, for the node as a whole.
    pub fn about_node(&self) -> Self {
        Self { shared: self.shared.clone(), topic: 0 }
    }

    /// Like [`about`](Self::about), for messages whose handlers are told apart by a name.
    pub fn about_name(&self, name: &str) -> Self {
        let topic = xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u32;
        Self { shared: self.shared.clone(), topic }
    }

    pub fn me(&self) -> NodeId {
        self.shared.me
    }

    pub fn identity(&self) -> Arc<Identity> {
        self.shared.identity.read().clone()
    }

    /// Makes this node count as restarted, here at once and elsewhere from its next pong.
    /// It is for a node that has had to read its disk again, after a write to it failed.
    pub fn begin_incarnation(&self, incarnation: Incarnation) {
        Arc::make_mut(&mut self.shared.identity.write()).incarnation = incarnation;
        self.announce_health_change();
    }

    pub fn host(&self) -> &Host {
        &self.shared.host
    }

    /// Says where a node listens. A node that calls us says so itself.
    pub fn set_address(&self, node: NodeId, address: String) {
        let mut addresses = self.shared.addresses.write();
        self.shared.unconfirmed.lock().remove(&node);
        addresses.insert(node, address);
    }

    /// Says where the config has a node. That may be older or newer than an address that is
    /// [suggested](Self::suggest_address), so all are dialled until the node is found.
    pub fn set_seed_address(&self, node: NodeId, address: String) {
        let mut addresses = self.shared.addresses.write();
        self.shared.unconfirmed.lock().insert(node, BTreeSet::new());
        addresses.insert(node, address);
    }

    /// An address that we heard at second hand. It never replaces one that is known to be right.
    pub fn suggest_address(&self, node: NodeId, address: &str) {
        let mut addresses = self.shared.addresses.write();
        if addresses.entry(node).or_insert_with(|| address.into()) != address
            && let Some(others) = self.shared.unconfirmed.lock().get_mut(&node)
        {
            others.insert(address.into());
        }
    }

    pub(crate) fn other_addresses(&self, node: NodeId) -> Vec<String> {
        self.shared.unconfirmed.lock().get(&node).into_iter().flatten().cloned().collect()
    }

    /// The node has answered there.
    pub(crate) fn confirm_address(&self, node: NodeId, address: &str) {
        let mut addresses = self.shared.addresses.write();
        if self.shared.unconfirmed.lock().remove(&node).is_some() {
            addresses.insert(node, address.into());
        }
    }

    pub fn address(&self, node: NodeId) -> Option<String> {
        self.shared.addresses.read().get(&node).cloned()
    }

    /// Every node that this one has been told of, or been called by.
    pub fn addresses(&self) -> Vec<(NodeId, String)> {
        self.shared.addresses.read().iter().map(|(&node, at)| (node, at.clone())).collect()
    }

    /// Whether there are too many nodes for all to call on one, or one on all, at every retry.
    pub fn is_cluster_large(&self) -> bool {
        self.cluster_size() > FEW_NODES_MAX
    }

    /// How many nodes this one has heard of.
    pub fn cluster_size(&self) -> usize {
        self.shared.addresses.read().len()
    }

    /// From now on, a [follower](Self::follow) that misses its leader has the others look at once.
    pub fn start_sharing_suspicions(&self) {
        self.shared.shares_suspicions.store(true, Relaxed);
    }

    pub(crate) fn shares_suspicions(&self) -> bool {
        self.shared.shares_suspicions.load(Relaxed)
    }

    /// The last few nodes that opened a connection to this one, newest first.
    pub fn recent_callers(&self) -> Vec<NodeId> {
        self.shared.recent_callers.lock().clone()
    }

    pub(crate) fn note_caller(&self, node: NodeId) {
        let mut callers = self.shared.recent_callers.lock();
        callers.retain(|&other| other != node);
        callers.insert(0, node);
        callers.truncate(RECENT_CALLERS_MAX);
    }

    pub fn distrust(&self) -> &Distrust {
        &self.shared.distrust
    }

    pub(crate) fn affiliation(&self) -> &Affiliation {
        &self.shared.affiliation
    }

    pub(crate) fn refusals(&self) -> &Mutex<BTreeMap<NodeId, String>> {
        &self.shared.refusals
    }

    pub(crate) fn duplicate_refusals(&self) -> &watch::Sender<String> {
        &self.shared.duplicate_refusals
    }

    /// Queues a message. It never waits: `false` means that the queue was full.
    pub fn send<M: Message>(&self, to: NodeId, message: &M) -> bool {
        let envelope = Envelope::Message(Route::of::<M>(self.topic));
        self.post::<M>(to, Strand::first_of(M::LANE), envelope, message, None)
    }

    /// How much waits to be written to a node on the first connection of a lane. A sender that
    /// would rather wait than have a message dropped looks at this first.
    pub fn queued_bytes(&self, to: NodeId, lane: Lane) -> usize {
        self.existing_link(to).map_or(0, |link| link.queued_bytes(Strand::first_of(lane)))
    }

    /// Sends a request now, and returns a future for its reply. A reply belongs to this very
    /// call, so it was made after the call began.
    ///
    /// The callee has so much time for its `work`, and the link's [round trips](Self::round_trip) are added.
    pub fn call<R: Request>(
        &self,
        to: NodeId,
        request: &R,
        work: Duration,
    ) -> impl Future<Output = Result<R::Reply, CallError>> + Send + use<R> {
        let (peers, reply) = (self.clone(), self.call_unlimited(to, request));
        async move {
            let (mut reply, mut wait) = (pin!(reply), work);
            for is_last in [false, true] {
                if let Ok(reply) = peers.host().timeout(wait, &mut reply).await {
                    return reply;
                }
                wait = peers.round_trip(to) * ROUND_TRIPS_A_CALL;
                if is_last || wait.is_zero() {
                    break;
                }
            }
            peers.doubt_distance(&peers.link(to), Duration::MAX);
            Err(CallError::TimedOut(to))
        }
    }

    /// The same for a reply that is of no use after `limit`, however far the callee is.
    pub fn call_within<R: Request>(
        &self,
        to: NodeId,
        request: &R,
        limit: Duration,
    ) -> impl Future<Output = Result<R::Reply, CallError>> + Send + use<R> {
        let (host, reply) = (self.host().clone(), self.call_unlimited(to, request));
        async move { host.timeout(limit, reply).await.unwrap_or(Err(CallError::TimedOut(to))) }
    }

    /// The same with no timer, for a caller that has one for several calls. It may never end.
    pub fn call_unlimited<R: Request>(
        &self,
        to: NodeId,
        request: &R,
    ) -> impl Future<Output = Result<R::Reply, CallError>> + Send + use<R> {
        let (id, answered) = self.calls().begin(to, R::LANE);
        let call = OpenCall { peers: self.clone(), id };
        let envelope = Envelope::Request(Route::of::<R>(self.topic), id);
        if !self.post::<R>(to, Strand::of_call(R::LANE, id), envelope, request, None) {
            self.calls().forget(id);
        }
        async move {
            let reply = answered.await.map_err(|_| CallError::Unreachable(to))??;
            if !R::IS_ROUTINE {
                call.peers.link(to).traffic.note_reply_heard();
            }
            drop(call);
            wire::decode_message(&reply).map_err(|error| {
                tracing::warn!("{to} sent a bad reply: {error}");
                CallError::Unanswered(to)
            })
        }
    }

    /// Handles every `M`. The handler runs on the connection's task, so it must be brief.
    pub fn on<M: Message>(&self, handle: impl Fn(NodeId, M) + Send + Sync + 'static) -> Handler {
        let awaiting_replies = M::IS_REPLY.then(|| self.clone());
        self.handlers().add::<M>(
            self.topic,
            Arc::new(move |from, _, body| {
                if let Some(peers) = &awaiting_replies {
                    peers.link(from).traffic.note_reply_heard();
                }
                wire::decode_message(body).map(|message| handle(from, message))
            }),
        )
    }

    /// Handles every `R`, like [`on`](Self::on). The responder may be kept and used later.
    pub fn serve<R: Request>(
        &self,
        handle: impl Fn(NodeId, R, Responder<R>) + Send + Sync + 'static,
    ) -> Handler {
        let peers = self.clone();
        self.handlers().add::<R>(
            self.topic,
            Arc::new(move |from, id, body| {
                if let Some(id) = id {
                    handle(
                        from,
                        wire::decode_message(body)?,
                        Responder::new(peers.clone(), from, id),
                    );
                }
                Ok(())
            }),
        )
    }

    /// Changes whenever some node's [`health`](Self::health), [`incarnation`](Self::incarnation) or
    /// [disk](Self::has_bad_disk) does, and now and then for no reason.
    pub fn health_changes(&self) -> watch::Receiver<()> {
        self.shared.health_changes.subscribe()
    }

    /// Sends an `M`, or an answer to one.
    pub(crate) fn post<M: Message>(
        &self,
        to: NodeId,
        by: Strand,
        head: Envelope,
        body: &impl Serialize,
        charge: Option<ReplyCharge>,
    ) -> bool {
        let link = self.link(to);
        let counts = || match head {
            Envelope::Reply(_) => link.traffic.note_reply_sent(),
            _ if M::IS_REPLY => link.traffic.note_reply_sent(),
            _ => !M::IS_STREAMED || link.traffic.note_streamed(),
        };
        if M::IS_ROUTINE {
            self.note_routine_use(&link)
        } else if counts() {
            self.note_use(&link)
        }
        link.post_charged(by, head, body, charge)
    }

    /// Must follow whatever makes a link need every tick.
    pub(crate) fn hasten(&self, link: &Arc<Link>) {
        self.rouse(link);
        self.reconsider_ticks();
    }

    pub(crate) fn reconsider_ticks(&self) {
        self.shared.ticks_changed.notify_one();
    }

    /// Must follow whatever ends a link's dormancy, with its vitals unlocked.
    pub(crate) fn rouse(&self, link: &Arc<Link>) {
        if link.node != self.me() {
            self.shared.active_links.lock().entry(link.node).or_insert_with(|| link.clone());
        }
    }

    pub(crate) fn all_links(&self) -> Vec<Arc<Link>> {
        self.shared.links.read().values().cloned().collect()
    }

    pub(crate) fn set_dormant_links_aside(&self) {
        self.shared.active_links.lock().retain(|_, link| !link.is_dormant());
    }

    pub(crate) fn existing_link(&self, node: NodeId) -> Option<Arc<Link>> {
        self.shared.links.read().get(&node).cloned()
    }

    pub(crate) fn link(&self, node: NodeId) -> Arc<Link> {
        if let Some(link) = self.existing_link(node) {
            return link;
        }
        let mut links = self.shared.links.write();
        let link = links.entry(node).or_insert_with(|| Link::open(self, node));
        if node != self.me() {
            link.ping();
        }
        link.clone()
    }

    pub(crate) fn active_links(&self) -> Vec<Arc<Link>> {
        self.shared.active_links.lock().values().cloned().collect()
    }

    pub(crate) async fn until_ticks_change(&self) {
        self.shared.ticks_changed.notified().await;
    }

    pub(crate) fn announce_health_change(&self) {
        self.shared.health_changes.send_replace(());
    }

    /// Whether a refused caller is news. One that is misconfigured calls many times a second.
    pub(crate) fn is_new_complaint(&self, complaint: &io::Error) -> bool {
        let complaint = complaint.to_string();
        std::mem::replace(&mut *self.shared.last_complaint.lock(), complaint.clone()) != complaint
    }

    pub(crate) fn pace(&self) -> &Mutex<Pace> {
        &self.shared.pace
    }

    pub(crate) fn usual(&self) -> &UsualRoundTrip {
        &self.shared.usual_round_trip
    }

    pub(crate) fn introductions(&self) -> &Introductions {
        &self.shared.introductions
    }

    pub(crate) fn calls(&self) -> &Calls {
        &self.shared.calls
    }

    pub(crate) fn handlers(&self) -> &Handlers {
        &self.shared.handlers
    }

    pub(crate) fn tunnels(&self) -> &Tunnels {
        &self.shared.tunnels
    }

    pub(crate) fn route<M: Message>(&self) -> Route {
        Route::of::<M>(self.topic)
    }
}

/// Forgets a call whose caller has stopped waiting.
struct OpenCall {
    peers: Peers,
    id: CallId,
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.peers.calls().forget(self.id);
    }
}
