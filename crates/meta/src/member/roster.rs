//! The leader makes the voters match the roster: each node on it, with the disk that it has now.
//! So one path serves founding, an operator's change, and a member that comes back empty.
//!
//! A newcomer first copies the log as a learner, and then becomes a voter by joint consensus.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use stratum_types::NodeId;

use super::Member;
use super::seating::Enlist;
use crate::raft::{Address, MemberId, Membership};
use crate::reach::{Reach, backoff};
use crate::registers::{Command, Roster};

const ENLIST_TIME_MAX: Duration = Duration::from_secs(2);
const RETRY_MIN: Duration = Duration::from_millis(5);
const RETRY_MAX: Duration = Duration::from_secs(1);

type Step = ChangeMembers<MemberId, Address>;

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

    /// Whether the store is open, with the whole roster voting and nobody else.
    pub(super) fn is_settled(&self) -> bool {
        self.has_whole_roster() && self.node.feed.read(|registers| registers.is_open)
    }

    fn has_whole_roster(&self) -> bool {
        let committed = self.server().committed_membership_config;
        let [voters] = &committed.get_joint_config()[..] else { return false };
        let nodes = voters.iter().map(|id| &id.node);
        self.node.feed.read(|registers| nodes.eq(registers.roster.keys()))
    }

    async fn reconcile(&self) {
        let mut tries = 0;
        loop {
            match self.advance().await {
                Progress::NothingToDo => return,
                Progress::Made => tries = 0,
                Progress::Awaited => {
                    let pause = backoff(RETRY_MIN, tries, RETRY_MAX);
                    let _ = self.host().timeout(pause, self.check_roster.notified()).await;
                    tries += 1;
                }
            }
        }
    }

    async fn advance(&self) -> Progress {
        let (roster, is_open) = self.node.feed.read(|it| (it.roster.clone(), it.is_open));
        let enlisted = self.enlist(&roster).await;
        let membership = self.server().membership_config;
        let is_accounted_for =
            |node: &NodeId| enlisted.contains_key(node) || self.peers().health(*node).is_down();
        let target = target(&roster, &enlisted, &membership);
        let is_done = if let Some(step) = self.next_step(&target, &enlisted, &membership) {
            tracing::info!("MetaStore membership: {step:?}");
            self.raft.change_membership(step, false).await.is_ok()
        } else if !self.has_whole_roster() || !membership.voter_ids().eq(target.into_keys()) {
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

    /// Which member each node on the roster is now, if it answers.
    async fn enlist(&self, roster: &Roster) -> BTreeMap<NodeId, MemberId> {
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
        target: &BTreeMap<MemberId, Address>,
        enlisted: &BTreeMap<NodeId, MemberId>,
        membership: &Membership,
    ) -> Option<Step> {
        let voters = match &membership.get_joint_config()[..] {
            [voters] => voters,
            [.., begun] => return Some(Step::ReplaceAllVoters(begun.clone())),
            [] => return None,
        };
        let learners = membership.membership().non_write_voter_ids();
        let unwanted: BTreeSet<_> = learners.filter(|id| !target.contains_key(id)).collect();
        if !unwanted.is_empty() {
            return Some(Step::RemoveNodes(unwanted));
        }
        let mut unknown = target.clone();
        unknown.retain(|id, _| membership.get_node(id).is_none());
        if !unknown.is_empty() {
            return Some(Step::AddNodes(unknown));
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

/// The voters to aim for. While a node that is new to the roster does not answer, the present
/// nodes stay, so that a change of roster never shrinks the store on the way.
fn target(
    roster: &Roster,
    enlisted: &BTreeMap<NodeId, MemberId>,
    membership: &Membership,
) -> BTreeMap<MemberId, Address> {
    let voter_on = |node| membership.voter_ids().find(|id| id.node == node);
    let member_on = |node| enlisted.get(&node).copied().or_else(|| voter_on(node));
    let whole = roster.iter().map(|(&node, address)| Some((member_on(node)?, address.clone())));
    whole.collect::<Option<_>>().unwrap_or_else(|| {
        let present = |id: MemberId| Some((member_on(id.node)?, membership.get_node(&id)?.clone()));
        membership.voter_ids().filter_map(present).collect()
    })
}
