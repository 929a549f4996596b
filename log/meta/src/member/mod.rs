//! A member: one Raft node, and the policy around it.
//!
//! - [`slot`]: how a node becomes a member, and stops being one. [`slot_messages`] has its messages.
//!   It also decides when a member takes a new ID, of which a [`pledge`] is one cause.
//! - [`history`]: what becomes of a member when the store is rebuilt without it.
//! - [`lone_voter`]: what the only voter asks before it trusts that it is the only one.
//! - [`gate`]: other members' requests pass here on their way to Raft.
//! - [`supervisor`]: decides between [`leading`] and [`following`], which may call an [`election`].
//! - [`voters`]: the leader brings the membership in line with the nodes and lives that exist.
//! - [`serve`] and [`feed`]: clients' calls and watches.

mod election;
mod feed;
mod following;
mod gate;
mod history;
mod leading;
mod lone_voter;
mod pledge;
mod report;
mod serve;
mod slot;
mod slot_messages;
mod supervisor;
mod voters;

use std::sync::Arc;
use std::time::Duration;

pub use election::{Candidacy, Stamp};
pub use feed::Feed;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use openraft::metrics::RaftServerMetrics;
use parking_lot::Mutex;
pub use slot::MemberSlot;
pub use slot_messages::{AskCluster, Enquire, Found, Occupancy};
use stratum_host::{DiskPace, Host};
use stratum_net::{Handler, Peers, Request};
use stratum_types::{History, NodeId};
pub use supervisor::IDLE_CHECK;
use tokio::sync::{Notify, RwLock, Semaphore, watch};

use self::gate::Gate;
use crate::Settings;
use crate::growth::{FORKED, Growth};
use crate::patience::Patience;
use crate::protocol::For;
use crate::raft::{self, Ballot, MemberId, Membership, Network, Raft, StateMachine, Types};
use crate::storage::Storage;
use crate::view::{Directory, View};

/// Requests of one kind that other members may have in progress here.
const REQUESTS_MAX: usize = 256;

/// Where a node stands with the MetaStore.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has no data, or is not among the voters.
    Outside,
    Leaderless,
    Following {
        leader: NodeId,
        is_current: bool,
    },
    Leading,
    /// It takes no part, and awaits this.
    Failed(String),
}

impl Standing {
    pub fn is_outside(&self) -> bool {
        *self == Standing::Outside
    }

    pub fn has_leader(&self) -> bool {
        matches!(self, Standing::Leading | Standing::Following { .. })
    }

    pub fn is_current(&self) -> bool {
        matches!(self, Standing::Leading | Standing::Following { is_current: true, .. })
    }
}

/// What a node has whether it is a member or not.
#[derive(Clone)]
struct Shared {
    peers: Peers,
    settings: Settings,
    directory: Directory,
    feed: Arc<Feed>,
    standing: watch::Sender<Standing>,
}

impl Shared {
    /// Whether the disk hangs, and does not merely crawl.
    fn is_disk_stopped(&self) -> bool {
        let host = self.peers.host();
        host.disk_pace() == DiskPace::Hung && !host.is_disk_crawling()
    }

    fn stand(&self, standing: Standing) {
        if *self.standing.borrow() != standing {
            tracing::info!("MetaStore: {standing:?}");
            self.feed.set_current(standing.is_current());
            self.standing.send_replace(standing);
        }
    }
}

pub struct Member {
    id: MemberId,
    history: History,
    node: Shared,
    raft: Raft,
    storage: Storage,
    gate: Gate,
    candidacy: Arc<Candidacy>,
    patience: Patience,
    /// The ballot of a leader that has asked this member to take over.
    invitation: Mutex<Option<Ballot>>,
    /// Raft's state machine holds a receiver of this.
    machine_in_use: watch::Sender<()>,
    /// Writes hold this to read, and a hand-over to write.
    writes: RwLock<()>,
    /// Held from reading the roster until it is written.
    roster_writes: tokio::sync::Mutex<()>,
    pending_change: Mutex<Option<voters::PendingChange>>,
    check_leader: Notify,
    check_roster: Notify,
}

impl Member {
    async fn start(node: Shared, storage: Storage) -> Result<Arc<Self>, String> {
        let (id, candidacy) = (storage.read(|contents| contents.me), Arc::<Candidacy>::default());
        let (host, entries) = (node.peers.host().clone(), node.settings.entries_per_snapshot);
        let history = storage.read(|contents| contents.history.clone());
        // Raft applies its log from the start.
        node.feed.clear(history.generation());
        let (machine_in_use, in_use) = watch::channel(());
        let machine = StateMachine::new(host, storage.clone(), node.feed.clone(), entries, in_use);
        let (peers, patience) = (node.peers.clone(), Patience::new(node.peers.clone()));
        let network = Network { peers, candidacy: candidacy.clone(), patience: patience.clone() };
        let raft = Raft::new(id, raft::config(entries), network, storage.clone(), machine).await;
        let raft = raft.map_err(|error| error.to_string())?;
        Ok(Arc::new(Self {
            id,
            history,
            node,
            raft,
            storage,
            gate: Gate::default(),
            candidacy,
            patience,
            invitation: Mutex::default(),
            machine_in_use,
            writes: RwLock::default(),
            roster_writes: tokio::sync::Mutex::default(),
            pending_change: Mutex::default(),
            check_leader: Notify::new(),
            check_roster: Notify::new(),
        }))
    }

    /// Runs until Raft stops, and says why it did.
    async fn run(&self) -> String {
        let duties = async {
            tokio::join!(biased; self.keep_a_leader(), self.keep_roster(), self.node.feed.spread_view())
        };
        let mut metrics = self.raft.metrics();
        tokio::select! {
            biased;
            () = self.until_forked() => FORKED.into(),
            () = self.growth().until_forked() => FORKED.into(),
            why = self.gate.until_contradicted() => why,
            (never, ..) = duties => match never {},
            never = self.host().probe_disk_while_idle() => match never {},
            last = metrics.wait_until(|metrics| metrics.running_state.is_err()) => {
                let fatal = last.ok().and_then(|last| last.running_state.err());
                fatal.unwrap_or(Fatal::Stopped).to_string()
            }
        }
    }

    /// Returns once Raft can change neither the storage nor the registers.
    async fn stop(&self) {
        let _ = self.raft.shutdown().await;
        self.machine_in_use.closed().await;
    }

    /// Whether a membership that is not joint has been committed with this member's ID. Until then,
    /// the restart of one more member could stop a store of three. Later changes keep it in their
    /// outgoing set.
    pub fn has_joined(&self) -> bool {
        let committed = self.server().committed_membership_config;
        committed.get_joint_config().first().is_some_and(|voters| voters.contains(&self.id))
    }

    fn listen(self: &Arc<Self>) -> Vec<Handler> {
        vec![
            self.serve(|it, request| async move { it.append(request).await }),
            self.serve(|it, request| async move { it.vote(request).await }),
            self.serve(|it, piece| async move { it.receive_snapshot(piece).await }),
            self.serve(|it, pre_vote| async move { it.answer_pre_vote(pre_vote).await }),
            self.serve(|it, report::Probe| async move { it.report().await }),
            self.serve(|it, nudge| async move { it.answer_nudge(nudge) }),
        ]
    }

    /// Answers each `R` that is meant for this member. `None` refuses it.
    fn serve<R, F>(self: &Arc<Self>, answer: fn(Arc<Self>, R) -> F) -> Handler
    where
        R: Request,
        F: Future<Output = Option<R::Reply>> + Send + 'static,
    {
        let (this, room) = (self.clone(), Arc::new(Semaphore::new(REQUESTS_MAX)));
        self.peers().serve(move |_, For { member, request }, responder| {
            let Ok(place) = room.clone().try_acquire_owned() else { return };
            if member == this.id && !this.is_superseded() {
                let answering = answer(this.clone(), request);
                let replying = async move {
                    if let Some(reply) = answering.await {
                        responder.reply(&reply);
                    }
                    drop(place);
                };
                this.host().spawn(replying).detach();
            }
        })
    }

    async fn call<R: Request>(
        &self,
        to: MemberId,
        request: R,
        limit: Duration,
    ) -> Option<R::Reply> {
        self.patience.call(to.node, For { member: to, request }, limit).await.ok()
    }

    fn peers(&self) -> &Peers {
        &self.node.peers
    }

    fn growth(&self) -> &Growth {
        self.node.directory.growth()
    }

    fn host(&self) -> &Host {
        self.node.peers.host()
    }

    /// Raft's vote, role and membership, as of a moment ago.
    fn server(&self) -> RaftServerMetrics<Types> {
        self.raft.server_metrics().borrow_watched().clone()
    }

    /// Tells this node, and those that poll it, that `ballot` leads.
    fn announce(&self, ballot: Ballot) {
        let committed = self.server().committed_membership_config;
        if self.node.directory.adopt(&self.history) {
            let (cluster, history) = (self.peers().owner().cluster(), self.history.clone());
            self.node.directory.learn(View::of(cluster, history, ballot, &committed));
        }
    }

    fn learn_addresses(&self, membership: &Membership) {
        membership.nodes().for_each(|(id, address)| self.peers().suggest_address(id.node, address));
    }
}

/// Whether `holds` is true of a majority of the voters; during a change, of both the old and new.
pub fn majority(membership: &Membership, holds: impl Fn(MemberId) -> bool) -> bool {
    let mut configs = membership.get_joint_config().iter();
    configs.all(|voters| voters.iter().filter(|&&id| holds(id)).count() > voters.len() / 2)
}
