//! When so many members have long been silent that a restart of another would have to wait for
//! them, the leader seals them out by [narrowing](Narrowing) the quorums. It widens them again as
//! soon as one answers. A node with a bad disk counts as silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use openraft::EntryPayload;
use stratum_host::Instant;

use super::gate::Admission;
use super::large_quorum::{ROUND_TIME_MAX, is_core_enough, large_quorum};
use super::{Enquire, Member, Occupancy, Standing, majority};
use crate::raft::{MemberId, Members, Membership, Narrowing, Voters};
use crate::reach::Reach;
use crate::registers::Registers;

/// For so long after members were taken back, nobody is sealed out early. So members that come and
/// go, as on a busy machine, do not keep changing the quorums.
const CALM: Duration = Duration::from_secs(60);
/// How often a member that has no leader asks whether the core still has its disks.
const CORE_CHECK: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Shortage {
    /// Since when so many voters have seemed lost from here that they should be sealed out.
    pub since: Option<Instant>,
    /// They have been lost ever since a majority was, so they may only be the last to come back.
    follows_outage: bool,
    last_narrow: Option<Instant>,
    last_seen: Arc<Membership>,
}

impl Member {
    /// Every member times the wait for sealing out, so that a new leader does not begin it anew.
    /// Time in which this member saw no majority does not count: it may be the one that was cut off.
    pub(super) fn time_shortage(&self) {
        let (membership, now) = (self.server().membership_config, self.host().now());
        let is_short = self.core_for(&membership, |id| !self.is_lost(id.node)).is_some();
        let is_outage = !majority(&membership, |id| !self.peers().health(id.node).is_down());
        let mut shortage = self.shortage.lock();
        shortage.follows_outage = is_outage || (is_short && shortage.follows_outage);
        shortage.since = is_short.then(|| shortage.since.unwrap_or(now));
        // One that was away itself finds only the same members again, in a later entry.
        let before = std::mem::replace(&mut shortage.last_seen, membership.clone());
        let has_missed_it = before != membership && before.membership() == membership.membership();
        if has_missed_it || Narrowing::of(membership.membership()).is_some() {
            shortage.last_narrow = Some(now);
        }
    }

    /// The voters that answer, if they are too few for a restart, and would be enough as a core.
    pub(super) fn core_for(
        &self,
        membership: &Membership,
        answers: impl Fn(&MemberId) -> bool,
    ) -> Option<Voters> {
        let [voters] = &membership.get_joint_config()[..] else { return None };
        let core: Voters = voters.iter().copied().filter(answers).collect();
        let tolerated = self.node.settings.rollbacks_tolerated;
        let is_short =
            (voters.len() / 2 + 1..large_quorum(voters.len(), tolerated)).contains(&core.len());
        (is_short && is_core_enough(&core, voters, tolerated)).then_some(core)
    }

    /// Sealing out one member takes every quorum that it would have completed, so that waits long.
    /// Sealing out two takes only those that need both.
    pub(super) fn wait_to_seal_out(&self, membership: &Membership) -> Duration {
        let (settings, now) = (&self.node.settings, self.host().now());
        let down = membership.voter_ids().filter(|id| self.peers().health(id.node).is_down());
        let Shortage { follows_outage, last_narrow, .. } = *self.shortage.lock();
        let is_calm = !follows_outage && last_narrow.is_none_or(|last| now - last >= CALM);
        match down.count() >= 2 && is_calm {
            true => settings.seal_out_two_after.min(settings.seal_out_after),
            false => settings.seal_out_after,
        }
    }

    /// Returns the core once so many of its nodes answer from other disks that it has no majority,
    /// while the voters have one. No leader can then be elected to widen the quorums. Any sooner
    /// would gain nothing, and the disks may yet come back.
    ///
    /// One of the core must have been admitted first. It may have run on another machine, which only
    /// the lost disks knew, and without the core the others would confirm its proof. For that reason
    /// too, they must draw new tokens for it before they can get a log from it that has no core.
    pub(super) async fn until_core_is_lost(&self) -> Voters {
        let mut standing = self.node.standing.subscribe();
        loop {
            let is_stuck =
                |it: &Standing| matches!(it, Standing::Leaderless | Standing::Polling { .. });
            let _ = standing.wait_for(is_stuck).await;
            let membership = self.server().membership_config;
            if let Some(Narrowing { voters, core, .. }) = Narrowing::of(membership.membership())
                && (self.gate.admission() != Admission::None || !core.contains(&self.id))
            {
                let asking = voters.iter().map(async |&id| (id, self.has_its_disk(id).await));
                let found = BTreeMap::from_iter(join_all(asking).await);
                let present = || voters.iter().copied().filter(|id| found[id] == Some(true));
                if core.iter().filter(|id| found[id] != Some(false)).count() <= core.len() / 2
                    && present().count() > voters.len() / 2
                {
                    let unaware =
                        present().filter(|id| !core.contains(id) && core.contains(&self.id));
                    if !join_all(unaware.map(|id| self.void_token_at(id))).await.contains(&None) {
                        return core.clone();
                    }
                }
            }
            self.host().sleep(CORE_CHECK).await;
        }
    }

    /// `None` if its node does not answer, or is in another cluster.
    async fn has_its_disk(&self, member: MemberId) -> Option<bool> {
        let ours = self.storage.read(|contents| contents.founding);
        match self.peers().call_unless_down(member.node, Enquire, ROUND_TIME_MAX).await.ok()? {
            Occupancy::Empty(_) => Some(false),
            Occupancy::Taken(founding, id) => (founding == ours).then_some(id == member),
        }
    }

    /// Stops Raft, and takes `core` out of the memberships on this disk, for a new Raft to start on.
    ///
    /// Members need not agree on this at once. Every quorum is a majority of the same voters either
    /// way, and the narrow ones served only a poll of the whole core. But a disk that comes back would
    /// still trust such a poll. So this leaves a joint membership, which a leader must end in its log.
    pub(super) async fn give_up(&self, core: &Voters) {
        tracing::warn!("MetaStore: the members that were sealed out make up for lost disks");
        self.host().mark("meta.core_given_up");
        let _ = self.raft.shutdown().await;
        // Its log will no longer show that one of the core could have rejoined unseen.
        core.iter().filter(|&&id| id != self.id).for_each(|id| self.redraw_token(id.node));
        let widen = |members: &Members| match Narrowing::of(members) {
            Some(it) if it.core == core => with_configs(members, vec![it.voters.clone(); 2]),
            _ => members.clone(),
        };
        self.storage.rewrite(|contents| {
            for entry in contents.entries.values_mut() {
                if let EntryPayload::Membership(members) = &mut entry.payload {
                    *members = widen(members);
                }
            }
            if let Some(snapshot) = &mut contents.snapshot {
                let last = &mut snapshot.meta.last_membership;
                *last = Membership::new(*last.log_id(), widen(last.membership()));
            }
        });
        // The new Raft applies its log from the start.
        self.node.feed.replace(Registers::default());
    }
}

/// The same nodes, which must include these voters.
pub(super) fn with_configs(members: &Members, configs: Vec<Voters>) -> Members {
    let nodes = members.nodes().map(|(&id, address)| (id, address.clone()));
    Members::new(configs, BTreeMap::from_iter(nodes)).expect("voters are nodes")
}
