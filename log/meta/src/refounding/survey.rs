//! The first step of a refounding: who answers, with which log, and whether that is enough.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
pub use stratum_log::Awaited;
use stratum_net::{CallError, Peers};
use stratum_types::{History, NodeId};

use super::{MemberState, ReadState, WasPutBack};
use crate::growth::Growth;
use crate::member::majority;
use crate::raft::{LogId, Membership};
use crate::reach::Reach;
use crate::storage::Founding;

pub const SURVEY_TIME_MAX: Duration = Duration::from_secs(2);

pub type Nodes = BTreeSet<NodeId>;

/// Whom a refounding may do without, in each set of voters.
#[derive(Clone, Copy)]
pub enum Mode<'a> {
    /// All must answer. The lost must leave room for one more disk that is old unnoticed, unless
    /// every majority has a voter that has kept its ID.
    Unaided,
    /// A minority of these nodes may be silent. With the lost, the silent must not be a majority.
    Resume(&'a Nodes),
    /// A majority must answer, if only empty. Writes may be lost.
    Recover,
}

pub enum Verdict {
    HasLeader,
    /// Raft can elect a leader, or another node is refounding the store.
    LeaderExpected,
    Waits(Awaited),
    Refound,
}

pub struct Survey {
    pub(super) peers: Peers,
    pub(super) growth: Arc<Growth>,
    asked: Nodes,
    pub(super) states: BTreeMap<NodeId, MemberState>,
    /// Nodes that listen, but whose members have not opened their files yet.
    pub(super) starting: Nodes,
    /// Nodes that count as one more set of voters.
    remembered: Nodes,
    /// Nodes that must answer as voters must, but may be empty.
    witnesses: Nodes,
    /// The voters that had kept their IDs until they pledged.
    were_living: Nodes,
    /// The nodes whose machines saw their disks go back.
    put_back: Nodes,
    /// The longest that any node has adopted.
    pub history: History,
    /// Whether a tentative seed may be the best log.
    is_for_recovery: bool,
    /// Stands for the log of each empty node, in a recovery that has found none.
    presumed: Option<MemberState>,
}

impl Survey {
    pub fn new(peers: Peers, growth: Arc<Growth>) -> Self {
        let (asked, states, starting, remembered, witnesses, were_living, put_back) =
            Default::default();
        let (history, is_for_recovery) = (peers.history(), false);
        Self {
            peers,
            growth,
            asked,
            states,
            starting,
            remembered,
            witnesses,
            were_living,
            put_back,
            history,
            is_for_recovery,
            presumed: None,
        }
    }

    pub fn for_recovery(peers: Peers, growth: Arc<Growth>) -> Self {
        Self { is_for_recovery: true, ..Self::new(peers, growth) }
    }

    pub(super) fn without_answers(&self) -> Self {
        let (history, is_for_recovery) = (self.history.clone(), self.is_for_recovery);
        let were_living = self.living();
        Self {
            history,
            is_for_recovery,
            were_living,
            put_back: self.put_back.clone(),
            presumed: self.presumed.clone(),
            ..Self::new(self.peers.clone(), self.growth.clone())
        }
    }

    /// Takes `nodes` for silent, without asking them.
    pub fn skip(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.asked.extend(nodes);
    }

    /// Asks `nodes`, and then whichever voters their answers bring to light.
    pub async fn ask(&mut self, nodes: Nodes, limit: Duration) {
        let mut nodes = &nodes - &self.asked;
        while !nodes.is_empty() {
            let peers = self.peers.clone();
            let read = async |&node| (node, peers.call_unless_down(node, ReadState, limit).await);
            for (node, reply) in join_all(Vec::from_iter(nodes.iter().map(read))).await {
                if let Err(CallError::Unhandled(_)) = reply {
                    self.starting.insert(node);
                }
                let Ok(state) = reply else { continue };
                if state.is_rolled_back
                    && let Ok(true) = peers.call_unless_down(node, WasPutBack, limit).await
                {
                    self.put_back.insert(node);
                }
                self.add(node, state);
            }
            self.asked.extend(nodes);
            nodes = &self.voters() - &self.asked;
        }
    }

    /// Takes every empty node to have a log that ends at `last_log`, with only `membership` in it.
    pub fn presume(&mut self, founding: Founding, last_log: LogId, membership: Membership) {
        let (founding, last_log) = (Some(founding), Some(last_log));
        self.presumed = Some(MemberState { founding, last_log, membership, ..Default::default() });
        std::mem::take(&mut self.states).into_iter().for_each(|(node, it)| self.add(node, it));
    }

    pub(super) fn add(&mut self, node: NodeId, mut state: MemberState) {
        // A blank node may be hearing from a cluster that it will never join.
        if self.peers.owner().cluster().is_some() {
            self.growth.note(&state.membership);
        }
        state.membership.nodes().for_each(|(id, at)| self.peers.suggest_address(id.node, at));
        if state.adopted.includes(&self.history) {
            self.history = state.adopted.clone();
        }
        if let Some(MemberState { founding, last_log, membership, .. }) = self.presumed.clone()
            && state.last_log.is_none()
        {
            state = MemberState { founding, last_log, membership, ..state };
        }
        self.states.insert(node, state);
    }

    /// The nodes of a history that diverges from the one which this survey goes by. Only a node that
    /// missed both recoveries can hear from both sides.
    pub fn diverged(&self) -> Nodes {
        let diverged = self.states.iter().filter(|(_, it)| !self.history.includes(&it.adopted));
        diverged.map(|(&node, _)| node).collect()
    }

    pub(super) fn is_superseded(&self, state: &MemberState) -> bool {
        !state.history.includes(&self.history)
    }

    /// Orders logs by their histories, since log IDs compare only within one.
    fn rank(&self, history: &History) -> (usize, bool) {
        (history.shared_with(&self.history), self.is_for_recovery || *history == self.history)
    }

    /// Adds the nodes that a lone voter must hear from: those in its members file, and others that
    /// would know if the store had grown.
    pub fn require(&mut self, remembered: Nodes, witnesses: Nodes) {
        (self.remembered, self.witnesses) = (remembered, witnesses);
    }

    /// The highest last log ID, and its node. A log of another history comes last, as does one from
    /// before the store grew.
    pub fn best(&self) -> Option<(NodeId, &MemberState)> {
        let logs = self.states.iter().filter(|(_, state)| state.last_log.is_some());
        logs.map(|(&node, state)| (node, state)).max_by_key(|(node, state)| {
            let has_grown = !self.growth.has_outgrown(&state.membership);
            (self.rank(&state.history), has_grown, state.last_log, *node == self.peers.me())
        })
    }

    /// The nodes that vote in the best log's last membership.
    pub fn voters(&self) -> Nodes {
        self.voter_sets().into_iter().flatten().collect()
    }

    /// The lowest term that is above every vote.
    pub fn next_term(&self) -> u64 {
        self.states.values().filter_map(|it| it.ballot).fold(0, |top, it| top.max(it.term)) + 1
    }

    /// Whether `node` has gone on alone, on a disk from before the store grew.
    fn has_forked(&self, node: NodeId) -> bool {
        let votes_alone =
            |it: &MemberState| it.is_voter() && self.growth.has_outgrown(&it.membership);
        self.states.get(&node).is_some_and(votes_alone) || self.has_rival_log(node)
    }

    /// Whether the log of `node` lacks the growth, and yet is later than the best that has it.
    pub fn has_rival_log(&self, node: NodeId) -> bool {
        self.states.get(&node).zip(self.best()).is_some_and(|(state, (_, best))| {
            self.missed_own_growth(node, state) && state.last_log > best.last_log
        })
    }

    /// Whether only this node answers, and it knows that its log is from before the store grew.
    pub fn is_alone_and_outgrown(&self) -> bool {
        let me = self.peers.me();
        self.states.len() == 1
            && self.remembered.is_empty()
            && self.states.get(&me).is_some_and(|state| self.missed_own_growth(me, state))
    }

    fn missed_own_growth(&self, node: NodeId, state: &MemberState) -> bool {
        self.growth.has_outgrown(&state.membership)
            && state.membership.voter_ids().all(|id| id.node == node)
    }

    pub fn verdict(&self, mode: Mode) -> Verdict {
        let answers = || self.states.keys().filter_map(|&node| self.answer(node));
        let is_under_way = answers().any(|state| state.is_coordinating);
        let answers = || answers().filter(|state| !self.is_superseded(state));
        if answers().any(|state| state.has_leader) {
            Verdict::HasLeader
        } else if is_under_way || answers().any(|state| self.could_win(state)) {
            Verdict::LeaderExpected
        } else {
            self.check(mode).map_or_else(Verdict::Waits, |()| Verdict::Refound)
        }
    }

    /// Whether enough nodes have answered, with enough sound disks among them.
    pub fn check(&self, mode: Mode) -> Result<(), Awaited> {
        if self.is_enough(mode) {
            return Ok(());
        }
        let members = &self.voters() | &self.remembered;
        let silent = self.silent_among(&(&members | &self.witnesses));
        let can_resume = self.is_enough(Mode::Resume(&silent));
        Err(Awaited { silent, lost: self.lost_among(&members), can_resume })
    }

    fn is_enough(&self, mode: Mode) -> bool {
        let Some((_, best)) = self.best() else { return false };
        let living = &self.living() | &self.were_living;
        let allows = |nodes: &Nodes, lost: usize| {
            let (silent, minority) = (self.silent_among(nodes), nodes.len().saturating_sub(1) / 2);
            let is_majority = |count| count > nodes.len() / 2;
            match mode {
                Mode::Unaided => {
                    let has_room = lost == 0 || lost < minority;
                    silent.is_empty()
                        && !is_majority(lost)
                        && (has_room || !is_majority(nodes.difference(&living).count()))
                }
                Mode::Resume(without) => {
                    silent.is_subset(without)
                        && silent.len() <= minority
                        && !is_majority(silent.len() + lost)
                }
                Mode::Recover => silent.len() <= minority,
            }
        };
        // If every disk went back, an operator has put the whole cluster back on purpose.
        let went_back = |node| {
            self.put_back.contains(&node) && self.answer(node).is_some_and(|it| it.is_rolled_back)
        };
        let is_put_back = self.voters().into_iter().all(went_back);
        let lost = |voters| if is_put_back { 0 } else { self.lost_among(voters).len() };
        let is_current =
            best.history == self.history && !self.growth.has_outgrown(&best.membership);
        self.voter_sets().iter().all(|voters| allows(voters, lost(voters)))
            && allows(&self.remembered, self.lost_among(&self.remembered).len())
            && allows(&self.witnesses, 0)
            && self.diverged().is_empty()
            && (matches!(mode, Mode::Recover) || is_current)
    }

    /// Whether a quorum of its own last membership still have their IDs, and would vote for it.
    fn could_win(&self, candidate: &MemberState) -> bool {
        candidate.is_voter()
            && majority(&candidate.membership, |id| {
                self.answer(id.node)
                    .is_some_and(|it| it.id == Some(id) && it.last_log <= candidate.last_log)
            })
    }

    /// The state of `node`, unless it is silent, has forked, or is a member of another store.
    pub(super) fn answer(&self, node: NodeId) -> Option<&MemberState> {
        let ours = self.best().and_then(|(_, best)| best.founding);
        let state = self.states.get(&node).filter(|_| !self.has_forked(node))?;
        (state.founding.is_none() || state.founding == ours).then_some(state)
    }

    fn voter_sets(&self) -> Vec<Nodes> {
        let sets = self.best().into_iter().flat_map(|(_, best)| best.membership.get_joint_config());
        sets.map(|voters| voters.iter().map(|id| id.node).collect()).collect()
    }

    /// The nodes that vote in the best log under their present IDs, and are not lost.
    fn living(&self) -> Nodes {
        let voters = self.best().into_iter().flat_map(|(_, best)| best.membership.voter_ids());
        let kept = voters.filter(|&id| self.answer(id.node).is_some_and(|it| it.id == Some(id)));
        let kept = kept.map(|id| id.node).collect();
        &kept - &self.lost_among(&kept)
    }

    fn silent_among(&self, nodes: &Nodes) -> Nodes {
        nodes.iter().copied().filter(|&node| self.answer(node).is_none()).collect()
    }

    /// A member that missed a rebuilding is merely behind, as long as some log is of the new history.
    /// One with a tentative seed has dropped what it acknowledged.
    fn lost_among(&self, nodes: &Nodes) -> Nodes {
        let has_current_log = self.best().is_some_and(|(_, best)| best.history == self.history);
        let is_lost = |&node: &NodeId| {
            self.answer(node).is_some_and(|state| {
                state.last_log.is_none()
                    || state.is_rolled_back
                    || !(has_current_log && self.history.includes(&state.history))
                    || self.missed_own_growth(node, state)
            })
        };
        nodes.iter().copied().filter(is_lost).collect()
    }
}
