//! Finding a leader, standing for election if there is none, and keeping up with it.

use std::time::Duration;

use openraft::async_runtime::WatchReceiver;

use super::report::Report;
use super::{Member, Standing};
use crate::raft::{Ballot, MemberId, Vote};
use crate::reach::backoff;

/// A follower that is further behind the leader than this sends watches elsewhere.
const LAG_MAX: Duration = Duration::from_millis(250);
/// Members stand in order, this far apart, so that the first usually wins unopposed.
const STAGGER: Duration = Duration::from_millis(12);
const PRE_VOTE_PAUSE_MIN: Duration = Duration::from_millis(20);
const PRE_VOTE_PAUSE_MAX: Duration = Duration::from_millis(400);
/// The pause after an election that nobody won. It doubles each time, which ends any duel.
const DUEL_PAUSE_MIN: Duration = Duration::from_millis(40);
const DUEL_PAUSE_MAX: Duration = Duration::from_secs(2);

/// Counts the elections that a member has seen since it last had a leader.
#[derive(Default)]
pub struct Elections {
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
    /// Campaigns for as long as the member that this one voted for does not lead.
    pub(super) async fn find_leader(&self, vote: Vote, elections: &mut Elections) -> Report {
        let patience = elections.patience(vote);
        let mut tries = 0;
        loop {
            let chosen = match self.probe_leader(vote.leader_id).await {
                Some(leader) if leader.is_leading => return leader,
                chosen => chosen,
            };
            self.node.stand(Standing::Leaderless);
            if let Some(leader) = self.leader_that_went_on_without_us().await {
                self.host().mark("meta.left_behind");
                return leader;
            }
            if chosen.is_none() {
                let pause = self.host().jitter(patience)
                    + STAGGER * self.place_in_line(vote) * self.peers().slowdown();
                self.host().sleep(pause).await;
                self.campaign(None).await;
            }
            let retry = backoff(PRE_VOTE_PAUSE_MIN, tries, PRE_VOTE_PAUSE_MAX);
            self.host().sleep(self.host().jitter(retry)).await;
            tries += 1;
        }
    }

    /// No leader calls on a new life, or on a member whose log ends in a change that would have made
    /// it a voter but was never committed. So such a member has to ask.
    async fn leader_that_went_on_without_us(&self) -> Option<Report> {
        let view = Some(self.node.directory.view()).filter(|it| it.history == self.history)?;
        let winner = view.winner.filter(|_| !view.voters.contains_key(&self.id))?;
        self.probe_leader(winner).await.filter(|report| report.is_leading)
    }

    /// A leader that has just stepped aside goes last, but for those with bad disks.
    fn place_in_line(&self, vote: Vote) -> u32 {
        let has_led = |id: MemberId| id.node == vote.leader_id.node_id.node;
        let place = |id: MemberId| (self.peers().has_bad_disk(id.node), has_led(id), id);
        let is_ahead =
            |id: &MemberId| place(*id) < place(self.id) && !self.peers().health(id.node).is_down();
        self.server().membership_config.voter_ids().filter(is_ahead).count() as u32
    }

    /// Returns whether all is well, so that there is no need to look again soon.
    pub(super) async fn follow(&self, report: Report) -> bool {
        let leader = report.id.node;
        let mut metrics = self.raft.data_metrics();
        let is_level = metrics.borrow_watched().last_applied >= report.committed;
        self.announce(report.ballot);
        let is_fed = report.membership.get_node(&self.id).is_some();
        if !is_fed && !self.node.directory.view().voters.contains_key(&self.id) {
            if report.membership.voter_ids().any(|id| id.node == self.id.node) {
                // The leader has yet to swap this life in for the last.
                self.nudge(report.id, None);
            }
            self.node.stand(Standing::Outside);
            return true;
        }
        if !(is_fed && self.node.standing.borrow().is_current()) {
            self.node.stand(Standing::Following { leader, is_current: false });
        }
        if is_fed && !(is_level && self.server().vote.committed) {
            // An idle leader sends nothing, so a restarted member would not learn what is committed.
            self.nudge(report.id, None);
        }
        // Until a leader has committed an entry of its own, it may know of no commit since its last
        // snapshot.
        let levelling = metrics.wait_until(|it| {
            let is_of_this_leader = it.last_applied.is_some_and(|id| id.leader_id >= report.ballot);
            is_fed && it.last_applied >= report.committed && is_of_this_leader
        });
        let is_current =
            self.host().timeout(LAG_MAX * self.peers().slowdown(), levelling).await.is_ok();
        self.node.stand(Standing::Following { leader, is_current });
        is_current
    }
}
