//! The leader makes the voters match the roster: each node on it, with the disk that it has now.
//! So one path serves founding, an operator's change, and a member that comes back empty.
//!
//! A newcomer first copies the log as a learner, and then becomes a voter by joint consensus. Raft
//! would add or remove one voter in a single entry, but a [large quorum](super::large_quorum) of
//! the one side would then miss what the other had committed.
//!
//! It is also here that the dead are [sealed out](super::sealing_out), and taken back.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::Precondition;
use openraft::{EntryPayload, LogIdOptionExt};
use stratum_host::Instant;
use stratum_types::NodeId;

use super::Member;
use super::sealing_out::with_configs;
use super::slot_messages::Enlist;
use crate::raft::{Address, MemberId, Members, Membership, Narrowing, Voters, demoted};
use crate::reach::{Reach, backoff};
use crate::registers::{Command, Roster};

const ENLIST_TIME_MAX: Duration = Duration::from_secs(2);
const RETRY_MIN: Duration = Duration::from_millis(5);
const RETRY_MAX: Duration = Duration::from_secs(1);

type Enlisted = BTreeMap<NodeId, MemberId>;
type Target = BTreeMap<MemberId, Address>;

enum Progress {
    Made,
    Awaited,
    /// Members are to be sealed out by then.
    Due(Instant),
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
        let narrowing = Narrowing::of(committed.membership());
        let voters = match (&committed.get_joint_config()[..], narrowing) {
            ([voters], _) => voters,
            (_, Some(Narrowing { core, is_settled: true, .. })) => core,
            _ => return false,
        };
        let away = narrowing.into_iter().flat_map(Narrowing::sealed_out).chain(demoted(&committed));
        let away = away.filter(|id| self.is_lost(id.node));
        let mut nodes = Vec::from_iter(voters.iter().copied().chain(away).map(|id| id.node));
        nodes.sort();
        self.node.feed.read(|registers| nodes.iter().eq(registers.roster.keys()))
    }

    /// Whether it is down or has a bad disk. The leader is woken when that changes.
    pub(super) fn is_lost(&self, node: NodeId) -> bool {
        self.peers().health(node).is_down() || self.peers().has_bad_disk(node)
    }

    async fn reconcile(&self) {
        let (mut tries, mut short_since) = (0, None);
        loop {
            let longest = match self.advance(&mut short_since).await {
                Progress::NothingToDo => return,
                Progress::Made => {
                    tries = 0;
                    continue;
                }
                Progress::Awaited => RETRY_MAX,
                Progress::Due(due) => due - self.host().now(),
            };
            let pause = backoff(RETRY_MIN, tries, RETRY_MAX).min(longest);
            let _ = self.host().timeout(pause, self.check_roster.notified()).await;
            tries += 1;
        }
    }

    async fn advance(&self, short_since: &mut Option<Instant>) -> Progress {
        let (roster, is_open) = self.node.feed.read(|it| (it.roster.clone(), it.is_open));
        let enlisted = self.enlist(&roster).await;
        let membership = self.server().membership_config;
        let answers = |id: &MemberId| enlisted.get(&id.node) == Some(id);
        let is_accounted_for = |node: &NodeId| enlisted.contains_key(node) || self.is_lost(*node);
        let whole = whole_target(&roster, &enlisted, &membership);
        let target = whole.clone().unwrap_or_else(|| present_target(&enlisted, &membership));

        let now = self.host().now();
        let is_steady = whole.is_some() && membership.voter_ids().eq(target.keys().copied());
        let core = self.core_for(&membership, answers).filter(|_| is_steady);
        *short_since = core.as_ref().and(short_since.or(self.shortage.lock().since).or(Some(now)));
        if let Some((core, since)) = core.zip(*short_since) {
            if self.host().has_bad_disk()
                && let Some(successor) = core.first()
            {
                // It could not write the change. But where all disks crawl, some always look sound.
                if !self.host().is_disk_crawling() {
                    self.hand_over(successor.node).await;
                }
                return Progress::Awaited;
            }
            if now >= since + self.wait_to_seal_out(&membership) {
                self.host().mark("meta.sealing_out");
                let voters = &target.into_keys().collect();
                let configs = Narrowing { voters, core: &core, is_settled: false }.configs();
                return self
                    .change(&membership, with_configs(membership.membership(), configs))
                    .await;
            }
        }

        let is_away = |id: MemberId| {
            !enlisted.contains_key(&id.node) && (roster.contains_key(&id.node) || whole.is_none())
        };
        if let Some(next) = self.next_step(&target, answers, &membership, is_away) {
            if next.get_joint_config().len() > 1 && self.is_only_voter() {
                let cluster = self.storage.read(|contents| contents.founding.cluster());
                let since = membership.log_id().next_index();
                if self.growth().remember(cluster, since, target).await.is_err() {
                    return Progress::Awaited;
                }
            }
            self.change(&membership, next).await
        } else if let Some(since) = *short_since {
            Progress::Due(since + self.wait_to_seal_out(&membership))
        } else if !self.has_whole_roster() || !membership.voter_ids().eq(target.into_keys()) {
            Progress::Awaited
        } else if !is_open {
            self.raft
                .client_write(Command::Open)
                .await
                .map_or(Progress::Awaited, |_| Progress::Made)
        } else if roster.keys().all(is_accounted_for) {
            Progress::NothingToDo
        } else {
            Progress::Awaited
        }
    }

    /// Raft refuses unless `from` is still its newest membership, and is committed.
    async fn change(&self, from: &Membership, to: Members) -> Progress {
        tracing::info!("MetaStore membership: {to}");
        let unchanged =
            Precondition::LastMembershipLogId { last_membership_log_id: *from.log_id() };
        let changing = self.raft.append_membership(to, EntryPayload::Blank, [unchanged]);
        changing.await.map_or(Progress::Awaited, |_| Progress::Made)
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

    /// The next membership on the way to `target`, if the time for it has come.
    fn next_step(
        &self,
        target: &Target,
        answers: impl Fn(&MemberId) -> bool,
        membership: &Membership,
        is_away: impl Fn(MemberId) -> bool,
    ) -> Option<Members> {
        let (members, configs) = (membership.membership(), membership.get_joint_config());
        let (voters, narrowing) = (configs.last()?, Narrowing::of(members));
        let mut nodes: Target = members.nodes().map(|(&id, at)| (id, at.clone())).collect();
        if configs.len() > 1 && narrowing.is_none() {
            nodes.retain(|id, _| voters.contains(id) || configs.iter().all(|it| !it.contains(id)));
            return Members::new(vec![voters.clone()], nodes).ok();
        }
        // Adding comes first, so that a demoted node with a new disk is listed throughout.
        if target.keys().any(|id| !nodes.contains_key(id)) {
            self.host().mark("meta.learners_added");
            return Members::new(
                configs.clone(),
                Target::from_iter(target.clone().into_iter().chain(nodes)),
            )
            .ok();
        }
        let is_awaited = |id: MemberId| demoted(membership).any(|it| it == id) && is_away(id);
        nodes.retain(|id, _| voters.contains(id) || target.contains_key(id) || is_awaited(*id));
        if nodes.len() < members.nodes().count() {
            return Members::new(configs.clone(), nodes).ok();
        }
        // A change cannot be taken back, and stops the store if the new voters have no majority.
        let matched = self.raft.data_metrics().borrow_watched().replication.clone()?;
        let is_ready = |id: &MemberId| answers(id) && matched.get(id) >= Some(membership.log_id());
        let wanted = Voters::from_iter(target.keys().copied());
        let can_change = wanted != *voters
            && wanted.iter().all(|id| voters.contains(id) || is_ready(id))
            && wanted.iter().filter(|id| is_ready(id)).count() > wanted.len() / 2;
        let configs = match narrowing {
            Some(it) if can_change || it.sealed_out().any(|id| answers(&id)) => {
                self.host().mark("meta.widening");
                let unsettled = Narrowing { is_settled: false, ..it };
                if it.is_settled { unsettled.configs() } else { vec![voters.clone()] }
            }
            // A change that is only waiting for its newcomer would undo this again.
            Some(it) if !it.is_settled && wanted == *voters => {
                Narrowing { is_settled: true, ..it }.configs()
            }
            None if can_change => {
                self.host().mark("meta.voters_changed");
                vec![voters.clone(), wanted]
            }
            _ => return None,
        };
        Members::new(configs, nodes).ok()
    }
}

/// The voters to aim for, unless a node that is new to the roster does not answer. One that is
/// [`demoted`] holds no change up.
fn whole_target(roster: &Roster, enlisted: &Enlisted, membership: &Membership) -> Option<Target> {
    let voter_on = |node| membership.voter_ids().find(|id| id.node == node);
    let member_on = |node| enlisted.get(&node).copied().or_else(|| voter_on(node));
    let is_away = |id: &MemberId| roster.contains_key(&id.node) && member_on(id.node).is_none();
    let excused = demoted(membership).find(is_away).filter(|_| roster.len() % 2 == 1);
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
    membership.voter_ids().chain(demoted(membership).find(is_back)).filter_map(present).collect()
}
