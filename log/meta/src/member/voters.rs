//! The leader makes the voters match the roster: each node on it, with the disk that it has now.
//! So one path serves founding, an operator's change, and a member that comes back empty.
//!
//! A newcomer first copies the log as a learner, and then becomes a voter by joint consensus.
//!
//! When so many members have long been silent that a restart of another would have to wait for
//! them, one is *sealed out*: it is a learner until it answers again. Five voters become four, or
//! three become two, so a majority takes as many as before, and a [large
//! quorum](super::large_quorum) one fewer. A node with a bad disk does not answer [`Enlist`], and
//! so counts as silent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, LogIdOptionExt};
use stratum_host::Instant;
use stratum_types::NodeId;

use super::Member;
use super::large_quorum::large_quorum;
use super::slot_messages::Enlist;
use crate::raft::{Address, MemberId, Membership, sealed_out};
use crate::reach::{Reach, backoff};
use crate::registers::{Command, Roster};

const ENLIST_TIME_MAX: Duration = Duration::from_secs(2);
const RETRY_MIN: Duration = Duration::from_millis(5);
const RETRY_MAX: Duration = Duration::from_secs(1);

type Step = ChangeMembers<MemberId, Address>;
type Enlisted = BTreeMap<NodeId, MemberId>;
type Target = BTreeMap<MemberId, Address>;

enum Progress {
    Made,
    Awaited,
    NothingToDo,
}

impl Member {
    pub(super) async fn keep_roster(&self) {
        loop {
            self.check_roster.notified().await;
            self.while_leading(self.reconcile()).await;
        }
    }

    /// Whether the store is open, with the whole roster voting and nobody else. A node that is
    /// sealed out and still lost counts as voting, since it will once it is back.
    pub(super) fn is_settled(&self) -> bool {
        self.has_whole_roster() && self.node.feed.read(|registers| registers.is_open)
    }

    fn has_whole_roster(&self) -> bool {
        let committed = self.server().committed_membership_config;
        let [voters] = &committed.get_joint_config()[..] else { return false };
        let away = sealed_out(&committed).filter(|id| self.is_lost(id.node));
        let mut nodes = Vec::from_iter(voters.iter().copied().chain(away).map(|id| id.node));
        nodes.sort();
        self.node.feed.read(|registers| nodes.iter().eq(registers.roster.keys()))
    }

    /// Whether it is down or has a bad disk. The leader is woken when that changes.
    fn is_lost(&self, node: NodeId) -> bool {
        self.peers().health(node).is_down() || self.peers().has_bad_disk(node)
    }

    /// Every member times the wait for sealing out, so that a new leader does not begin it anew.
    /// Time in which this member saw no majority does not count: it may be the one that was cut off.
    pub(super) fn time_shortage(&self) {
        let is_present = |id: &MemberId| !self.is_lost(id.node);
        let is_short = !self.dispensable(&self.server().membership_config, is_present).is_empty();
        let mut since = self.short_since.lock();
        *since = is_short.then(|| since.unwrap_or(self.host().now()));
    }

    async fn reconcile(&self) {
        let (mut tries, mut short_since) = (0, None);
        loop {
            match self.advance(&mut short_since).await {
                Progress::NothingToDo => return,
                Progress::Made => tries = 0,
                Progress::Awaited => {
                    let (now, patience) = (self.host().now(), self.node.settings.seal_out_after);
                    let due = short_since.map(|since| since + patience).filter(|due| now < *due);
                    let longest = due.map_or(RETRY_MAX, |due| RETRY_MAX.min(due - now));
                    let pause = backoff(RETRY_MIN, tries, RETRY_MAX).min(longest);
                    let _ = self.host().timeout(pause, self.check_roster.notified()).await;
                    tries += 1;
                }
            }
        }
    }

    async fn advance(&self, short_since: &mut Option<Instant>) -> Progress {
        let (roster, is_open) = self.node.feed.read(|it| (it.roster.clone(), it.is_open));
        let enlisted = self.enlist(&roster).await;
        let membership = self.server().membership_config;
        let is_accounted_for = |node: &NodeId| enlisted.contains_key(node) || self.is_lost(*node);
        let whole = whole_target(&roster, &enlisted, &membership);
        let mut target = whole.clone().unwrap_or_else(|| present_target(&enlisted, &membership));

        let now = self.host().now();
        let is_steady = whole.is_some() && membership.voter_ids().eq(target.keys().copied());
        let silent = self.dispensable(&membership, |id| enlisted.get(&id.node) == Some(id));
        let dispensable =
            silent.into_iter().rfind(|id| is_steady && !enlisted.contains_key(&id.node));
        if dispensable.is_some()
            && self.host().has_bad_disk()
            && let Some(successor) =
                membership.voter_ids().find(|id| enlisted.get(&id.node) == Some(id))
        {
            // It could not write the change.
            self.hand_over(successor.node).await;
            return Progress::Awaited;
        }
        *short_since = dispensable.and(short_since.or(*self.short_since.lock()).or(Some(now)));
        if short_since.is_some_and(|since| now - since >= self.node.settings.seal_out_after) {
            self.host().mark("meta.sealing_out");
            target.retain(|id, _| Some(*id) != dispensable);
        }

        let is_away = |id: MemberId| {
            !enlisted.contains_key(&id.node) && (roster.contains_key(&id.node) || whole.is_none())
        };
        let step = self.next_step(&target, &enlisted, &membership, is_away);
        if matches!(step, Some(Step::ReplaceAllVoters(_))) && self.is_only_voter() {
            let cluster = self.storage.read(|contents| contents.founding.cluster());
            let since = membership.log_id().next_index();
            if self.growth().remember(cluster, since, target.clone()).await.is_err() {
                return Progress::Awaited;
            }
        }
        let is_done = if let Some(step) = step {
            tracing::info!("MetaStore membership: {step:?}");
            let keeps_learners =
                membership.voter_ids().any(|id| is_away(id) && !target.contains_key(&id));
            self.raft.change_membership(step, keeps_learners).await.is_ok()
        } else if dispensable.is_some()
            || !self.has_whole_roster()
            || !membership.voter_ids().eq(target.into_keys())
        {
            false
        } else if !is_open {
            self.raft.client_write(Command::Open).await.is_ok()
        } else if roster.keys().all(is_accounted_for) {
            return Progress::NothingToDo;
        } else {
            false
        };
        if is_done { Progress::Made } else { Progress::Awaited }
    }

    /// The silent voters, if those that answer are too few for a restart, and would be enough
    /// without one of them.
    fn dispensable(
        &self,
        membership: &Membership,
        answers: impl Fn(&MemberId) -> bool,
    ) -> Vec<MemberId> {
        let Some(voters) = membership.get_joint_config().first() else { return Vec::new() };
        let answering = voters.iter().filter(|id| answers(id)).count();
        let needed = |voters| large_quorum(voters, self.node.settings.rollbacks_tolerated);
        let helps = voters.len() % 2 == 1
            && answering < needed(voters.len())
            && answering >= needed(voters.len() - 1);
        voters.iter().copied().filter(|id| helps && !answers(id)).collect()
    }

    /// Which member each node on the roster is now, if it answers.
    async fn enlist(&self, roster: &Roster) -> Enlisted {
        let founding = self.storage.read(|contents| contents.founding);
        let calls = roster.iter().map(|(&node, address)| async move {
            self.peers().suggest_address(node, address);
            let reply = self.peers().call_unless_down(node, Enlist(founding), ENLIST_TIME_MAX);
            Some((node, reply.await.ok()?))
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    fn next_step(
        &self,
        target: &Target,
        enlisted: &Enlisted,
        membership: &Membership,
        is_away: impl Fn(MemberId) -> bool,
    ) -> Option<Step> {
        let voters = match &membership.get_joint_config()[..] {
            [voters] => voters,
            [.., begun] => return Some(Step::ReplaceAllVoters(begun.clone())),
            [] => return None,
        };
        // Adding comes first, so that a sealed-out node with a new disk is listed throughout.
        let mut unknown = target.clone();
        unknown.retain(|id, _| membership.get_node(id).is_none());
        if !unknown.is_empty() {
            self.host().mark("meta.learners_added");
            return Some(Step::AddNodes(unknown));
        }
        let learners = membership.membership().non_write_voter_ids();
        let mut unwanted: BTreeSet<_> = learners.filter(|id| !target.contains_key(id)).collect();
        sealed_out(membership).filter(|id| is_away(*id)).for_each(|id| _ = unwanted.remove(&id));
        if !unwanted.is_empty() {
            return Some(Step::RemoveNodes(unwanted));
        }
        // A change cannot be taken back, and stops the store if the new voters have no majority.
        let matched = self.raft.data_metrics().borrow_watched().replication.clone()?;
        let is_ready = |id: &MemberId| {
            enlisted.get(&id.node) == Some(id) && matched.get(id) >= Some(membership.log_id())
        };
        let can_change = target.keys().all(|id| voters.contains(id) || is_ready(id))
            && target.keys().filter(|id| is_ready(id)).count() > target.len() / 2;
        (can_change && !voters.iter().eq(target.keys())).then(|| {
            self.host().mark("meta.voters_changed");
            Step::ReplaceAllVoters(target.keys().copied().collect())
        })
    }
}

/// The voters to aim for, unless a node that is new to the roster does not answer. One that is
/// sealed out holds no change up.
fn whole_target(roster: &Roster, enlisted: &Enlisted, membership: &Membership) -> Option<Target> {
    let voter_on = |node| membership.voter_ids().find(|id| id.node == node);
    let member_on = |node| enlisted.get(&node).copied().or_else(|| voter_on(node));
    let is_away = |id: &MemberId| roster.contains_key(&id.node) && member_on(id.node).is_none();
    let excused = sealed_out(membership).find(is_away).filter(|_| roster.len() % 2 == 1);
    let expected = roster.iter().filter(|(node, _)| excused.is_none_or(|id| id.node != **node));
    expected.map(|(&node, address)| Some((member_on(node)?, address.clone()))).collect()
}

/// Until then the present nodes stay, so that a change of roster never shrinks the store on the
/// way.
fn present_target(enlisted: &Enlisted, membership: &Membership) -> Target {
    let is_back = |id: &MemberId| {
        enlisted.contains_key(&id.node) && membership.voter_ids().all(|it| it.node != id.node)
    };
    let present = |id: MemberId| {
        Some((*enlisted.get(&id.node).unwrap_or(&id), membership.get_node(&id)?.clone()))
    };
    membership.voter_ids().chain(sealed_out(membership).find(is_back)).filter_map(present).collect()
}
