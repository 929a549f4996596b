//! Makes sure that there is a leader, in place of Raft's heartbeats and election timer. A member
//! looks again whenever its circumstances change, and otherwise only every few seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use stratum_net::Health;
use stratum_types::{Incarnation, NodeId};

use super::following::Elections;
use super::{Member, Standing};
use crate::protocol::{For, request};
use crate::raft::{Ballot, LogId, MemberId, Vote};

/// The safety net under lost messages.
pub const IDLE_CHECK: Duration = Duration::from_secs(5);
const LEADER_PING_GAP: Duration = Duration::from_millis(100);

/// Tells a member to look again now.
#[derive(Serialize, Deserialize)]
pub struct Nudge {
    /// Asks it to take over from this leader.
    invitation: Option<Ballot>,
}
request!(Nudge, "meta.nudge", ());

#[derive(PartialEq)]
struct Circumstances {
    vote: Vote,
    is_leader: bool,
    /// The newest membership and the committed one.
    memberships: [Option<LogId>; 2],
    is_outside: bool,
    members: BTreeMap<MemberId, (Health, Option<Incarnation>, bool)>,
}

impl Member {
    pub(super) async fn keep_a_leader(&self) -> Infallible {
        let mut elections = Elections::default();
        let mut followers = BTreeSet::new();
        loop {
            let now = self.circumstances();
            let alone_in = now.memberships[0].filter(|_| self.has_gone_on_alone());
            self.growth().set_alone_at(alone_in.map(|id| id.index));
            // Nothing else tells a follower that it was removed, or that its leader stepped aside.
            let led =
                if now.is_leader { now.members.keys().copied().collect() } else { BTreeSet::new() };
            followers.difference(&led).for_each(|&id| self.nudge(id, None));
            followers = led;
            let nodes = BTreeSet::from_iter(now.members.keys().map(|id| id.node));
            let leader = Some(now.vote.leader_id.node_id.node).filter(|it| nodes.contains(it));
            let _following = leader.map(|leader| self.peers().follow(leader, nodes));
            tokio::select! {
                biased;
                () = self.host().until_disk_stops() => self.sit_out_hang(now.is_leader).await,
                () = self.until_changed(&now) => {}
                () = self.check_leader.notified() => {}
                () = self.act(&now, &mut elections) => {}
                never = self.keep_pinging(leader) => match never {},
            }
        }
    }

    /// In a large cluster the members share no shard, so nothing else would show them that their leader
    /// is lost, until the shards that were lost with it came to be sealed.
    async fn keep_pinging(&self, leader: Option<NodeId>) -> Infallible {
        let peers = self.peers();
        let Some(leader) = leader.filter(|&it| it != peers.me() && peers.is_cluster_large()) else {
            return std::future::pending().await;
        };
        loop {
            self.host().sleep(self.host().jitter(LEADER_PING_GAP * peers.slowdown())).await;
            if peers.health(leader).is_up() {
                peers.probe(leader);
            }
        }
    }

    /// Sends clients and watches elsewhere. A leader cannot step aside, which takes a write, so it
    /// has its followers look again: they replace it if a majority of them have prompt disks.
    async fn sit_out_hang(&self, is_leader: bool) {
        self.host().mark("meta.disk_hung");
        self.node.stand(Standing::Leaderless);
        if is_leader {
            self.nudge_all();
        }
        self.host().while_disk_is_stopped().await;
    }

    pub(super) fn answer_nudge(&self, nudge: Nudge) -> Option<()> {
        // An invitation that is being acted on must not interrupt that.
        let is_repeat =
            nudge.invitation.is_some_and(|it| self.invitation.lock().replace(it) == Some(it));
        if !is_repeat {
            self.check_leader.notify_one();
        }
        Some(())
    }

    fn circumstances(&self) -> Circumstances {
        let (server, view, peers) = (self.server(), self.node.directory.view(), self.peers());
        let newest = &server.membership_config;
        self.learn_addresses(newest);
        let vitals = |node| (peers.health(node), peers.incarnation(node), peers.has_bad_disk(node));
        let is_removed = view.history == self.history
            && view.voters_since >= newest.log_id().map(|id| id.index)
            && !view.nodes().contains(&self.id.node)
            && !(newest.voter_ids().any(|id| id == self.id)
                && self.node.directory.predates_member(&view));
        Circumstances {
            vote: server.vote,
            is_leader: server.state == ServerState::Leader,
            memberships: [*newest.log_id(), *server.committed_membership_config.log_id()],
            is_outside: is_removed || self.is_superseded(),
            members: newest.nodes().map(|(&id, _)| (id, vitals(id.node))).collect(),
        }
    }

    async fn until_changed(&self, before: &Circumstances) {
        let (mut raft, mut health) = (self.raft.server_metrics(), self.peers().health_changes());
        let mut view = self.node.directory.changes();
        while self.circumstances() == *before {
            tokio::select! {
                biased;
                Ok(()) = raft.changed() => {}
                _ = health.changed() => {}
                _ = view.changed() => {}
            }
        }
    }

    async fn act(&self, now: &Circumstances, elections: &mut Elections) {
        let ballot = now.vote.leader_id;
        if !now.is_leader && *self.node.standing.borrow() == Standing::Leading {
            self.node.stand(Standing::Leaderless);
        }
        if now.is_leader {
            *elections = Elections::default();
            self.lead(ballot, now.is_outside).await;
        } else if now.is_outside {
            self.node.stand(Standing::Outside);
        } else if *self.invitation.lock() == Some(ballot) {
            if self.campaign(Some(ballot)).await.is_none() {
                *self.invitation.lock() = None;
                return;
            }
        } else {
            let leader = self.find_leader(now.vote, elections).await;
            *elections = Elections::default();
            if !self.follow(leader).await {
                return;
            }
        }
        self.host().sleep(IDLE_CHECK).await;
    }

    pub(super) fn nudge_all(&self) {
        self.server().membership_config.voter_ids().for_each(|id| self.nudge(id, None));
    }

    pub(super) fn nudge(&self, member: MemberId, invitation: Option<Ballot>) {
        let nudge = For { member, request: Nudge { invitation } };
        drop(self.peers().call(member.node, &nudge, Duration::ZERO));
    }
}
