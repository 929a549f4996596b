//! A member: one Raft node, and the policy around it.
//!
//! - [`slot`]: how a node becomes a member, and stops being one. [`slot_messages`] has its messages.
//! - [`restart`]: what a member must learn before its disk, which may be an old copy, counts again.
//!   It polls a [`large_quorum`], or has a majority confirm its [`proof`].
//!   A [`lone_voter`] has more to ask.
//! - [`gate`]: Raft's requests pass here, and are refused until then.
//! - [`supervisor`]: decides between [`leading`] and [`following`], which may call an [`election`].
//! - [`voters`]: the leader brings the membership in line with the nodes and disks that exist,
//!   and sees to the [`sealing_out`] of the dead.
//! - [`serve`] and [`feed`]: clients' calls and watches.

mod election;
mod feed;
mod following;
mod gate;
mod large_quorum;
mod leading;
mod lone_voter;
mod proof;
mod report;
mod restart;
mod sealing_out;
mod serve;
mod slot;
mod slot_messages;
mod supervisor;
mod voters;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

pub use election::Candidacy;
pub use feed::Feed;
pub use gate::Stamp;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use openraft::metrics::RaftServerMetrics;
use parking_lot::Mutex;
pub use slot::MemberSlot;
pub use slot_messages::{
    AskCluster, Enquire, Found, Occupancy, ReplaceState, ReplaceWithStaged, StagePiece,
};
use stratum_host::Host;
use stratum_net::{Handler, Peers, Request};
use stratum_types::{BootId, NodeId};
use tokio::sync::{Notify, RwLock, Semaphore, watch};

use self::gate::{Admission, Gate};
use self::sealing_out::Shortage;
use crate::Settings;
use crate::growth::{FORKED, Growth};
use crate::patience::Patience;
use crate::protocol::For;
use crate::raft::{self, Ballot, MemberId, Membership, Network, Raft, StateMachine, Types};
use crate::reach::Reach;
use crate::storage::Storage;
use crate::view::{Directory, View};

/// Requests of one kind that other members may have in progress here.
const REQUESTS_MAX: usize = 256;

/// Where a node stands with the MetaStore.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has no data, or is not among the voters.
    Outside,
    /// It has restarted, and the restart rule needs answers from these nodes.
    Polling {
        awaited: BTreeSet<NodeId>,
    },
    /// These nodes' disks are older copies, and may have been the only ones to hold a write.
    MajorityWentBack {
        nodes: BTreeSet<NodeId>,
    },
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
    /// Drawn each time that the member's file is loaded, which may be more than once in a process.
    boot: BootId,
    voided: Arc<proof::Voided>,
}

impl Shared {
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
    node: Shared,
    raft: Raft,
    storage: Storage,
    gate: Gate,
    candidacy: Arc<Candidacy>,
    patience: Patience,
    /// The ballot of a leader that has asked this member to take over.
    invitation: Mutex<Option<Ballot>>,
    shortage: Mutex<Shortage>,
    /// It is new, and has yet to store the others' tokens. A kill would leave it with no proof.
    awaits_tokens: AtomicBool,
    /// Writes hold this to read, and a hand-over to write.
    writes: RwLock<()>,
    check_leader: Notify,
    check_roster: Notify,
    check_tokens: Notify,
}

impl Member {
    async fn start(node: Shared, storage: Storage, gate: Gate) -> Result<Arc<Self>, String> {
        let (id, candidacy) = (storage.read(|contents| contents.me), Arc::<Candidacy>::default());
        let (host, entries) = (node.peers.host().clone(), node.settings.entries_per_snapshot);
        let machine = StateMachine::new(host, storage.clone(), node.feed.clone(), entries);
        let (peers, patience) = (node.peers.clone(), Patience::new(node.peers.clone()));
        let network = Network { peers, candidacy: candidacy.clone(), patience: patience.clone() };
        let raft = Raft::new(id, raft::config(entries), network, storage.clone(), machine).await;
        let raft = raft.map_err(|error| error.to_string())?;
        Ok(Arc::new(Self {
            id,
            node,
            raft,
            storage,
            awaits_tokens: AtomicBool::new(gate.admission() == Admission::Full),
            gate,
            candidacy,
            patience,
            invitation: Mutex::default(),
            shortage: Mutex::default(),
            writes: RwLock::default(),
            check_leader: Notify::new(),
            check_roster: Notify::new(),
            check_tokens: Notify::new(),
        }))
    }

    /// Runs until Raft stops, and says why it did.
    async fn run(&self) -> String {
        let duties = async {
            let is_proven = self.poll_after_restart().await;
            self.growth().set_doubted(false);
            let spreading = self.node.feed.spread_view();
            let catching_up = async {
                self.reach_floor(is_proven).await;
                tokio::join!(biased; self.note_caught_up(), self.collect_tokens());
            };
            tokio::join!(biased; self.keep_a_leader(), catching_up, self.keep_roster(), spreading)
        };
        let mut metrics = self.raft.metrics();
        tokio::select! {
            biased;
            () = self.until_forked() => FORKED.into(),
            why = self.gate.until_contradicted() => why,
            (never, ..) = duties => match never {},
            never = self.host().probe_disk_while_idle() => match never {},
            last = metrics.wait_until(|metrics| metrics.running_state.is_err()) => {
                let fatal = last.ok().and_then(|last| last.running_state.err());
                fatal.unwrap_or(Fatal::Stopped).to_string()
            }
        }
    }

    fn listen(self: &Arc<Self>) -> Vec<Handler> {
        vec![
            self.serve(|it, request| async move { it.append(request).await }),
            self.serve(|it, request| async move { it.vote(request).await }),
            self.serve(|it, piece| async move { it.receive_snapshot(piece).await }),
            self.serve(|it, survey| async move { it.answer_survey(survey).await }),
            self.serve(|it, fence| async move { it.answer_fence(fence).await }),
            self.serve(|it, align| async move { it.align_token(align).await }),
            self.serve(|it, proof::ListMemberships| async move { Some(it.storage.memberships()) }),
            self.serve(|it, proof::ListTokens| async move { Some(it.list_tokens()) }),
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
            if member == this.id {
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
        self.node.directory.learn(View::of(self.peers().owner().cluster(), ballot, &committed));
    }

    fn learn_addresses(&self, membership: &Membership) {
        membership.nodes().for_each(|(id, address)| self.peers().suggest_address(id.node, address));
    }
}

/// Whether `holds` is true of a majority of the voters; during a change, of both the old and new.
fn majority(membership: &Membership, holds: impl Fn(MemberId) -> bool) -> bool {
    let mut configs = membership.get_joint_config().iter();
    configs.all(|voters| voters.iter().filter(|&&id| holds(id)).count() > voters.len() / 2)
}
