//! Which replica a node relays to, and noticing that it no longer serves.
//!
//! A node keeps to one replica while that works, so that nodes do not all talk to all replicas. A
//! client has chosen this node, and cannot choose again for it. So when the replica is silent or cut
//! off while another serves, its tunnels are closed, and the clients' next connections go elsewhere.
//! They are closed too when this node is cut off itself, so that the clients try another.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, select};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::{Instant, Rounds};
use stratum_net::{Handler, Health, Message, Peers, Request, Tunnel};
use stratum_stack::{Database, Handle};
use stratum_types::NodeId;
use tokio::sync::{Notify, Semaphore, watch};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::relay::RelayedClient;
use crate::PATIENCE;
use crate::gateway::Shared;

/// So that a storm of clients leaves room at the replica's port for its peers' own connections.
const DIALS_AT_ONCE: usize = 128;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const ISOLATION_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Twice this outlasts a failover.
const CHECK_WAIT: Duration = Duration::from_secs(1);
/// The same before a new connection, which loses nothing by going elsewhere.
const VETTING_WAIT: Duration = Duration::from_millis(200);
/// Less than it takes a replica that is cut off to send its clients away.
const VETTED_FOR: Duration = Duration::from_millis(300);
const COMPARED_MAX: usize = 4;
/// For one connection. Each try is a dial, and the next connection begins with other replicas.
const TRIED_MAX: usize = 5;
const CHECK_RETRY_PAUSE: Duration = Duration::from_millis(100);
const AVOID_FOR: Duration = Duration::from_secs(30);

/// Is answered once the replica has passed a read barrier.
#[derive(Serialize, Deserialize)]
struct CheckUpstream;

impl Message for CheckUpstream {
    const NAME: &'static str = "serving.check_upstream";
    const IS_ROUTINE: bool = true;
}

impl Request for CheckUpstream {
    type Reply = bool;
}

pub(in crate::gateway) struct Upstreams {
    /// Each tunnel has a receiver, and closes when the sender is dropped.
    in_use: Mutex<BTreeMap<NodeId, watch::Sender<()>>>,
    opened: Notify,
    /// These are tried last until then.
    avoided: Mutex<BTreeMap<NodeId, Instant>>,
    vetted_until: Mutex<Instant>,
    vettings: Rounds<()>,
    dials: Semaphore,
}

impl Default for Upstreams {
    fn default() -> Self {
        let (in_use, opened, avoided, vetted_until, vettings) = Default::default();
        Self {
            in_use,
            opened,
            avoided,
            vetted_until,
            vettings,
            dials: Semaphore::new(DIALS_AT_ONCE),
        }
    }
}

impl Upstreams {
    pub(in crate::gateway) fn nodes_in_use(&self) -> Vec<NodeId> {
        let mut in_use = self.in_use.lock();
        in_use.retain(|_, tunnels| !tunnels.is_closed());
        in_use.keys().copied().collect()
    }
}

pub(in crate::gateway) fn answer_checks<D: Database>(peers: &Peers, replica: Handle<D>) -> Handler {
    peers.serve(move |_, CheckUpstream, responder| {
        let same = replica.clone();
        let checking = async move {
            let read = same.host().timeout(CHECK_WAIT, same.read()).await;
            responder.reply(&matches!(read, Ok(Ok(_))));
        };
        replica.host().spawn(checking).detach();
    })
}

impl<D: Database> Shared<D> {
    /// A tunnel to the first replica that takes it. It must be closed once the receiver is.
    ///
    /// A client that has `closed` its side may still want an answer, or may have given up. So it is
    /// dialled for only if it need not wait for its turn.
    pub(in crate::gateway) async fn reach_any(
        &self,
        client: &RelayedClient,
        closed: impl Future<Output = ()>,
    ) -> Option<(NodeId, Tunnel, watch::Receiver<()>)> {
        let upstreams = &self.upstreams;
        let reaching = async {
            if !self.is_vetted() {
                upstreams.vettings.join().await;
            }
            let _turn = tokio::select! {
                biased;
                turn = upstreams.dials.acquire() => turn,
                () = closed => return None,
            };
            for node in self.replicas_in_order().into_iter().take(TRIED_MAX) {
                let reached = tokio::select! {
                    biased;
                    () = self.until_down(node) => Err(ErrorKind::TimedOut.into()),
                    reached = self.reach(node, client) => reached,
                };
                match reached {
                    Ok(tunnel) => {
                        let in_use = upstreams.in_use.lock().entry(node).or_default().subscribe();
                        upstreams.opened.notify_one();
                        return Some((node, tunnel, in_use));
                    }
                    Err(error) if error.kind() == ErrorKind::QuotaExceeded => break,
                    Err(_) => self.avoid(node),
                }
            }
            None
        };
        self.host().timeout(PATIENCE, reaching).await.ok()?
    }

    fn is_vetted(&self) -> bool {
        self.host().now() < *self.upstreams.vetted_until.lock()
    }

    /// New connections wait for this, so that none is taken back to a replica that has sent it away.
    async fn keep_vetting_first_choice(&self) {
        loop {
            let announce = self.upstreams.vettings.begin().await;
            if !self.is_vetted()
                && let Some(&first) = self.replicas_in_order().first()
            {
                if self.is_outdone(first, VETTING_WAIT).await {
                    self.avoid(first);
                }
                *self.upstreams.vetted_until.lock() = self.host().now() + VETTED_FOR;
            }
            let _ = announce.send(());
        }
    }

    /// Nodes are dealt out evenly to the replicas. Their further choices differ, so that the clients
    /// of a replica that fails are spread over the rest.
    pub(in crate::gateway) fn replicas_in_order(&self) -> Vec<NodeId> {
        let (me, now) = (self.peers.me(), self.host().now());
        let mut nodes = self.served.shared.directory.hosts(self.shard).writers;
        nodes.retain(|&node| node != me);
        nodes.sort();
        let dealt = nodes.get(me.0 as usize % nodes.len().max(1)).copied();
        let mut avoided = self.upstreams.avoided.lock();
        avoided.retain(|_, until| now < *until);
        nodes.sort_by_cached_key(|&node| {
            let drawn = xxh3_64_with_seed(&node.0.to_le_bytes(), me.0.into());
            (avoided.get(&node).copied(), Some(node) != dealt, drawn)
        });
        nodes
    }

    fn avoid(&self, node: NodeId) {
        self.upstreams.avoided.lock().insert(node, self.host().now() + AVOID_FOR);
    }

    /// What was known of the node may be old, so a dial gets a moment in any case. Most end within
    /// that, and cost no pings.
    async fn until_down(&self, node: NodeId) {
        loop {
            self.host().sleep(CHECK_RETRY_PAUSE).await;
            if self.peers.health(node).is_down() {
                return;
            }
        }
    }

    pub(in crate::gateway) async fn keep_checking_upstreams(self: Arc<Self>) {
        join(self.keep_vetting_first_choice(), self.keep_checking_those_in_use()).await;
    }

    /// Ends when a replica in use, and most replicas, have been silent at two looks in a row. Replicas
    /// that are gone are gone for every node, so they are no sign of a cut.
    async fn until_cut_off(&self) {
        let is_silent = |node: &NodeId| self.peers.health(*node) == Health::Silent;
        let mut looks = 0;
        while looks < 2 {
            self.host().tick(ISOLATION_CHECK_INTERVAL).await;
            let (in_use, all) = (self.upstreams.nodes_in_use(), self.replicas_in_order());
            let is_cut_off = in_use.iter().any(is_silent)
                && all.iter().filter(|it| is_silent(it)).count() > all.len() / 2;
            looks = if is_cut_off { looks + 1 } else { 0 };
        }
    }

    async fn keep_checking_those_in_use(&self) {
        loop {
            self.upstreams.opened.notified().await;
            let checking = async {
                while let nodes @ [_, ..] = &self.upstreams.nodes_in_use()[..] {
                    join_all(nodes.iter().map(|&node| self.check(node))).await;
                    self.host().tick(CHECK_INTERVAL).await;
                }
            };
            let dismissing_when_cut_off = async {
                loop {
                    self.until_cut_off().await;
                    self.host().mark("serving.cut_off");
                    self.upstreams.in_use.lock().retain(|&it, _| self.peers.health(it).is_up());
                }
            };
            select(pin!(checking), pin!(dismissing_when_cut_off)).await;
        }
    }

    async fn check(&self, node: NodeId) {
        if self.is_outdone(node, CHECK_WAIT).await {
            self.host().mark("serving.upstream_abandoned");
            self.avoid(node);
            self.upstreams.in_use.lock().remove(&node);
        }
    }

    /// Whether `node` fails to serve for twice `wait`, while another replica serves promptly. If none
    /// does, the shard is down or overloaded, and moving would not help.
    async fn is_outdone(&self, node: NodeId, wait: Duration) -> bool {
        let comparing = async {
            self.host().sleep(wait).await;
            let others = self.replicas_in_order().into_iter().filter(|&other| other != node);
            let others = others.take(COMPARED_MAX).map(|it| self.serves_within(wait / 2, it));
            join(join_all(others), self.host().sleep(wait)).await.0.contains(&true)
        };
        tokio::select! {
            biased;
            true = self.serves_within(2 * wait, node) => false,
            does_another = comparing => does_another,
        }
    }

    async fn serves_within(&self, limit: Duration, node: NodeId) -> bool {
        let asking = async {
            while self.peers.call_unlimited(node, &CheckUpstream).await != Ok(true) {
                self.host().sleep(CHECK_RETRY_PAUSE).await;
            }
        };
        self.host().timeout(limit, asking).await.is_ok()
    }
}
