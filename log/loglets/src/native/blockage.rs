//! Finds a sequencer that answers pings, and commits its own records, but gets no large packets.
//!
//! One node cannot tell that from a fault of its own link, or from overload. So one whose records are
//! not taken has every server try its own way there. A way is blocked if a small message passes and a
//! large one does not, or if a connection takes nothing at all for seconds. The sequencer gives way only
//! if most of the servers that are up say so. Until then, records go to it by way of another server.
//!
//! A sequencer that has stalled tries the other direction by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_net::{Handler, Peers};
use stratum_types::NodeId;
use tokio::sync::watch;

use super::messages::{Blocked, Echo, Padding, TryWay};

/// More than a jumbo frame.
const PADDING: &[u8] = &[0; 16 << 10];
/// A connection that takes nothing is given up well within this.
const TRY_TIME_MAX: Duration = Duration::from_secs(20);
/// A large message is taken for lost after this, plus so many times what a small one just took.
const ECHO_WAIT: Duration = Duration::from_secs(1);
const ECHO_WAIT_ROUND_TRIPS: u32 = 20;
const COMPLAINT_MEMORY: Duration = Duration::from_secs(30);

pub(super) struct Blockage {
    peers: Peers,
    trying: Mutex<BTreeSet<NodeId>>,
    /// When each node last answered a small message from here, and then no large one.
    large_lost_at: Mutex<BTreeMap<NodeId, Instant>>,
    /// When each node last said that its way here is blocked.
    pub complaints: watch::Sender<BTreeMap<NodeId, Instant>>,
}

impl Blockage {
    pub fn new(peers: Peers) -> Arc<Self> {
        Arc::new(Self {
            peers,
            trying: Mutex::default(),
            large_lost_at: Mutex::default(),
            complaints: watch::Sender::default(),
        })
    }

    pub fn serve(self: &Arc<Self>) -> [Handler; 4] {
        let (trying, noting) = (self.clone(), self.clone());
        [
            self.peers.on(move |_, TryWay(node)| {
                if trying.trying.lock().insert(node) {
                    trying.peers.host().spawn(trying.clone().try_way_to(node)).detach();
                }
            }),
            self.peers.serve(|_, Padding(_), responder| responder.reply(&())),
            self.peers.serve(|_, Echo(_), responder| responder.reply(&())),
            self.peers.on(move |node, Blocked| {
                let now = noting.peers.host().now();
                noting.complaints.send_modify(|all| _ = all.insert(node, now));
            }),
        ]
    }

    async fn try_way_to(self: Arc<Self>, node: NodeId) {
        let padding = Padding(Bytes::from_static(PADDING));
        let passing = self.peers.call(node, &padding, TRY_TIME_MAX);
        let has_passed = futures::join!(passing, self.complain_if_deaf(node)).0.is_ok();
        if !has_passed && self.peers.is_blocked(node) {
            self.peers.send(node, &Blocked);
        }
        self.trying.lock().remove(&node);
    }

    pub async fn complain_if_deaf(&self, node: NodeId) {
        let began = self.peers.host().now();
        self.compare_sizes_to(node).await;
        if self.large_lost_at.lock().get(&node).is_some_and(|&at| at > began) {
            self.peers.send(node, &Blocked);
        }
    }

    /// Finds out, sooner than a connection times out, whether only large packets to `node` are lost.
    pub async fn compare_sizes_to(&self, node: NodeId) {
        let (host, began) = (self.peers.host(), self.peers.host().now());
        let echo =
            async |bytes, wait| self.peers.call(node, &Echo(Bytes::from_static(bytes)), wait).await;
        if echo(&[], ECHO_WAIT).await.is_ok() {
            let wait =
                ECHO_WAIT * self.peers.slowdown() + (host.now() - began) * ECHO_WAIT_ROUND_TRIPS;
            match echo(PADDING, wait).await {
                Ok(()) => _ = self.large_lost_at.lock().remove(&node),
                Err(_) if self.peers.health(node).is_down() => {}
                Err(_) => _ = self.large_lost_at.lock().insert(node, host.now()),
            }
        }
    }

    /// Whether this node's large packets have lately not got to `node`, though its pings have.
    pub fn is_blocked(&self, node: NodeId) -> bool {
        let lost_at = self.large_lost_at.lock().get(&node).copied();
        self.peers.is_blocked(node)
            || lost_at.is_some_and(|at| self.peers.host().now() - at < COMPLAINT_MEMORY)
    }

    /// Whether most of those `servers` that are up cannot get large packets to this node.
    pub fn is_deaf_to(&self, servers: impl Iterator<Item = NodeId>) -> bool {
        let (now, complaints) = (self.peers.host().now(), self.complaints.borrow());
        let complains =
            |node: &NodeId| complaints.get(node).is_some_and(|&at| now - at < COMPLAINT_MEMORY);
        let up = servers.filter(|&node| !self.peers.health(node).is_down());
        let (blocked, clear): (Vec<_>, Vec<_>) = up.partition(complains);
        blocked.len() > clear.len()
    }
}
