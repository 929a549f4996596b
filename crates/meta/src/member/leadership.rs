//! Makes sure that there is a leader, in place of Raft's heartbeats and election timer. A member
//! looks again whenever its circumstances change, and otherwise only every few seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{ReadPolicy, ServerState};
use serde::{Deserialize, Serialize};
use stratum_net::Health;
use stratum_types::{Incarnation, NodeId};

use super::election::PROBE_TIME_MAX;
use super::report::Report;
use super::{Member, Standing, majority};
use crate::protocol::{For, request};
use crate::raft::{Ballot, LogId, MemberId, Vote, fence};
use crate::reach::backoff;

/// The safety net under lost messages.
const IDLE_CHECK: Duration = Duration::from_secs(5);

/// A follower that is further behind the leader than this sends watches elsewhere.
const LAG_MAX: Duration = Duration::from_millis(250);
/// A leader steps aside if its peers seem up and yet no majority answers for this long.
const CONFIRM_TIME_MAX: Duration = Duration::from_secs(2);
const HEARTBEAT_RESEND: Duration = Duration::from_millis(200);
const HAND_OVER_TIME_MAX: Duration = Duration::from_millis(500);
/// Members stand in order, this far apart, so that the first usually wins unopposed.
const STAGGER: Duration = Duration::from_millis(12);
const CANVASS_PAUSE_MIN: Duration = Duration::from_millis(20);
const CANVASS_PAUSE_MAX: Duration = Duration::from_millis(400);
/// The pause after an election that nobody won. It doubles each time, which ends any duel.
const DUEL_PAUSE_MIN: Duration = Duration::from_millis(40);
const DUEL_PAUSE_MAX: Duration = Duration::from_secs(2);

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
    members: BTreeMap<MemberId, (Health, Option<Incarnation>)>,
}

/// Counts the elections that a member has seen since it last had a leader.
#[derive(Default)]
struct Elections {
    last: Option<Ballot>,
    count: u32,
}

impl Elections {
    /// How long to hold back once it is clear that `vote` gave this member no leader.
    fn patience(&mut self, vote: Vote) -> Duration {
        if vote.committed || vote.leader_id.node_id.is_nobody() {
            return Duration::ZERO;
        }
        if self.last.replace(vote.leader_id).is_some_and(|last| last.term < vote.leader_id.term) {
            self.count += 1;
        }
        backoff(DUEL_PAUSE_MIN, self.count, DUEL_PAUSE_MAX)
    }
}

impl Member {
    pub(super) async fn keep_a_leader(&self) -> Infallible {
        let mut elections = Elections::default();
        let mut followers = BTreeSet::new();
        loop {
            let now = self.circumstances();
            // Nothing else tells a follower that it was removed, or that its leader stepped aside.
            let led =
                if now.is_leader { now.members.keys().copied().collect() } else { BTreeSet::new() };
            followers.difference(&led).for_each(|&id| self.nudge(id, None));
            followers = led;
            tokio::select! {
                biased;
                () = self.until_changed(&now) => {}
                () = self.check_leader.notified() => {}
                () = self.act(&now, &mut elections) => {}
            }
        }
    }

    pub(super) fn answer_nudge(&self, nudge: Nudge) -> Option<()> {
        if nudge.invitation.is_some() {
            *self.invitation.lock() = nudge.invitation;
        }
        self.check_leader.notify_one();
        Some(())
    }

    /// Holds writes back until `node` has the whole log, and invites it to stand.
    pub(super) async fn hand_over(&self, node: NodeId) {
        let server = self.server();
        let Some(heir) = server.membership_config.voter_ids().find(|id| id.node == node) else {
            return;
        };
        let handing_over = async {
            let _no_writes = self.writes.write().await;
            let mut metrics = self.raft.data_metrics();
            let level = metrics.wait_until(|metrics| {
                metrics
                    .replication
                    .as_ref()
                    .is_none_or(|it| it.get(&heir) == Some(&metrics.last_log))
            });
            let _ = level.await;
            self.nudge(heir, Some(server.vote.leader_id));
            std::future::pending::<()>().await
        };
        let _ = self.host().timeout(HAND_OVER_TIME_MAX, handing_over).await;
    }

    fn circumstances(&self) -> Circumstances {
        let (server, view, peers) = (self.server(), self.node.directory.view(), self.peers());
        let newest = &server.membership_config;
        self.learn_addresses(newest);
        let vitals = |node| (peers.health(node), peers.incarnation(node));
        Circumstances {
            vote: server.vote,
            is_leader: server.state == ServerState::Leader,
            memberships: [*newest.log_id(), *server.committed_membership_config.log_id()],
            is_outside: view.voters_since >= newest.log_id().map(|id| id.index)
                && !view.voters.contains_key(&self.id),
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
            self.lead(now).await;
        } else if now.is_outside {
            self.node.stand(Standing::Outside);
        } else if self.invitation.lock().take() == Some(ballot) {
            if self.campaign(Some(ballot)).await.is_none() {
                return;
            }
        } else {
            let leader = self.find_leader(now, elections).await;
            *elections = Elections::default();
            if !self.follow(leader).await {
                return;
            }
        }
        self.host().sleep(IDLE_CHECK).await;
    }

    async fn lead(&self, now: &Circumstances) {
        let (ballot, membership) = (now.vote.leader_id, self.server().membership_config);
        let is_reached = majority(&membership, |id| !self.peers().health(id.node).is_down());
        if is_reached && !now.is_outside && self.confirm_leadership().await {
            self.announce(ballot);
            self.node.stand(Standing::Leading);
            self.check_roster.notify_one();
            return;
        }
        self.host().mark("meta.stepped_aside");
        self.node.stand(Standing::Leaderless);
        self.adopt(fence(ballot)).await;
    }

    async fn confirm_leadership(&self) -> bool {
        let resending = async {
            for _ in 0..CONFIRM_TIME_MAX.div_duration_f32(HEARTBEAT_RESEND) as u32 {
                self.host().sleep(HEARTBEAT_RESEND).await;
                let _ = self.raft.trigger().heartbeat().await;
            }
        };
        tokio::select! {
            biased;
            confirmed = self.read_barrier() => confirmed.is_some(),
            () = resending => false,
        }
    }

    /// Returns once a majority has confirmed this leader, and all that was committed before the
    /// call is applied here.
    pub(super) async fn read_barrier(&self) -> Option<()> {
        let fresh = openraft::LinearizerOption::from(ReadPolicy::ReadIndex);
        let confirming = self.raft.ensure_linearizable(fresh.with_wait_timeout(CONFIRM_TIME_MAX));
        confirming.await.ok().map(drop)
    }

    /// Campaigns for as long as the member that this one voted for does not lead.
    async fn find_leader(&self, now: &Circumstances, elections: &mut Elections) -> Report {
        let patience = elections.patience(now.vote);

        let mut tries = 0;
        loop {
            let chosen = match self.probe_leader(now.vote.leader_id, PROBE_TIME_MAX).await {
                Some(leader) if leader.is_leading => return leader,
                chosen => chosen,
            };
            self.node.stand(Standing::Leaderless);
            if chosen.is_none() {
                self.host()
                    .sleep(self.host().jitter(patience) + STAGGER * self.place_in_line(now.vote))
                    .await;
                self.campaign(None).await;
            }
            let retry = backoff(CANVASS_PAUSE_MIN, tries, CANVASS_PAUSE_MAX);
            self.host().sleep(self.host().jitter(retry)).await;
            tries += 1;
        }
    }

    /// A leader that has just stepped aside goes last.
    fn place_in_line(&self, vote: Vote) -> u32 {
        let place = |id: MemberId| (id.node == vote.leader_id.node_id.node, id);
        let is_ahead =
            |id: &MemberId| place(*id) < place(self.id) && !self.peers().health(id.node).is_down();
        self.server().membership_config.voter_ids().filter(is_ahead).count() as u32
    }

    /// Returns whether this member has applied all that `leader` had committed.
    async fn follow(&self, report: Report) -> bool {
        let leader = report.id.node;
        let mut metrics = self.raft.data_metrics();
        let is_level = metrics.borrow_watched().last_applied >= report.committed;
        self.announce(report.ballot);
        let is_fed = report.membership.get_node(&self.id).is_some();
        if !(is_fed && self.node.standing.borrow().is_current()) {
            self.node.stand(Standing::Following { leader, is_current: false });
        }
        if is_fed && !(is_level && self.server().vote.committed) {
            // The leader may believe that this member holds what it has forgotten.
            self.nudge(report.id, None);
        }
        let levelling = metrics.wait_until(|it| is_fed && it.last_applied >= report.committed);
        let is_current = self.host().timeout(LAG_MAX, levelling).await.is_ok();
        self.node.stand(Standing::Following { leader, is_current });
        is_current
    }

    pub(super) fn nudge_all(&self) {
        self.server().membership_config.voter_ids().for_each(|id| self.nudge(id, None));
    }

    fn nudge(&self, member: MemberId, invitation: Option<Ballot>) {
        let nudge = For { member, request: Nudge { invitation } };
        drop(self.peers().call(member.node, &nudge, Duration::ZERO));
    }
}
