//! The restart rule. A disk may silently be an older copy of itself, so a member that restarts may
//! have forgotten votes and acknowledgements, and some of those may not have been counted yet.
//!
//! It takes no part until a [large quorum](super::large_quorum) has answered two rounds:
//! 1. The **survey** finds the highest ballot. It also changes each member's [`Stamp`], so no
//!    election that is under way can complete on a forgotten vote.
//! 2. The **fence** raises each member's vote, so no leader can commit on a forgotten
//!    acknowledgement, and then finds the best log. A leader that answered the survey is spared:
//!    its own log covers whatever was acknowledged to it.
//!
//! That best log is the member's *floor*. Until its own log gets there, it elects nobody below.
//!
//! Only if too few answer either round, or its floor is out of reach, does it fall back on a
//! [proof](super::proof). The survey decides whether it has one. Without one, its fence has the
//! others draw new tokens for it.
//!
//! If a majority of the voters are known to have gone back, no poll can find what only they held,
//! and it waits for an operator.
//!
//! [`Stamp`]: super::Stamp

use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};

use stratum_types::{BootId, NodeId};

use super::gate::Admission;
use super::large_quorum::{Awaited, ROUND_TIME_MAX, best_membership};
use super::report::{Probe, Report};
use super::{Member, Standing};
use crate::protocol::request;
use crate::raft::{Ballot, LogId, MemberId, fence};
use crate::reach::backoff;
use crate::storage::Change;

const RETRY_MIN: Duration = Duration::from_millis(10);
const RETRY_MAX: Duration = Duration::from_millis(250);

#[derive(Clone, Serialize, Deserialize)]
pub struct Survey {
    node: NodeId,
    boot: BootId,
}
request!(Survey, "meta.survey", Report);

#[derive(Clone, Serialize, Deserialize)]
pub struct Fence(NodeId, Ballot);
request!(Fence, "meta.fence", Report);

/// A fence voids the tokens for the node that it names. One that need void none names this.
const NO_NODE: NodeId = NodeId(u32::MAX);

/// The best log among those that can lead. A learner's may be better, but only by entries that
/// were never committed, and no election could reach a floor that was set there.
fn best_log<'a>(reports: impl IntoIterator<Item = &'a Report>) -> Option<LogId> {
    let can_lead = |it: &&Report| it.is_leading || it.membership.voter_ids().any(|id| id == it.id);
    reports.into_iter().filter(can_lead).filter_map(|report| report.last_log).max()
}

/// The ballot to adopt, and the leader that it spares.
fn fence_for(surveyed: &[Report]) -> Result<(Ballot, Option<&Report>), Awaited> {
    // To go on without a leader that serves the others would depose it, for no gain.
    let is_absent = |node: &NodeId| surveyed.iter().all(|report| report.id.node != *node);
    let leaders: Awaited = surveyed.iter().filter_map(|it| it.follows).filter(is_absent).collect();
    if !leaders.is_empty() {
        return Err(leaders);
    }
    let highest = surveyed.iter().map(|report| report.ballot).max().ok_or_else(Awaited::new)?;
    let leader = surveyed.iter().find(|report| report.is_leading && report.ballot == highest);
    Ok((if leader.is_some() { highest } else { fence(highest) }, leader))
}

/// Those that are known to have gone back, if they are a majority. If all have, an operator has put
/// the whole cluster back, and it goes on.
fn forgetful_majority(reports: &[Report]) -> Option<Awaited> {
    // While the voters change, every commit has a majority of the new ones.
    let voters = best_membership(reports).ok()?.get_joint_config().last()?;
    let back = reports.iter().filter(|it| it.is_rolled_back && voters.contains(&it.id));
    let back = Awaited::from_iter(back.map(|report| report.id.node));
    let is_everyone = back.len() == voters.len() && reports.iter().all(|it| it.is_rolled_back);
    (back.len() > voters.len() / 2 && !is_everyone).then_some(back)
}

impl From<Awaited> for Standing {
    fn from(awaited: Awaited) -> Self {
        Self::Polling { awaited }
    }
}

impl Member {
    /// Only a member that can write answers. Else the asker would begin a fence that cannot end,
    /// and have no proof for its next restart until it had collected the tokens again.
    pub(super) async fn answer_survey(&self, Survey { node, boot }: Survey) -> Option<Report> {
        let is_news = tokio::select! {
            biased;
            is_news = self.gate.hear_of_restart(node, boot) => is_news,
            // A vote holds the stamp until it is written.
            () = self.host().until_disk_stops() => return None,
        };
        if is_news {
            let unchanged = self.storage.read(|contents| contents.issued.of(node));
            self.storage.change(Change::Issue(node, unchanged));
        }
        tokio::select! {
            biased;
            () = self.host().until_disk_stops() => return None,
            flushed = self.storage.flush() => flushed.ok()?,
        }
        self.report().await
    }

    pub(super) async fn answer_fence(&self, Fence(node, ballot): Fence) -> Option<Report> {
        self.redraw_token(node);
        self.adopt(ballot).await?;
        self.storage.flush().await.ok()?;
        self.check_tokens.notify_one();
        self.report().await
    }

    /// Returns once this member may vote and acknowledge, and says whether it has a proof.
    pub(super) async fn poll_after_restart(&self) -> bool {
        let mut tries = 0;
        while self.gate.admission() == Admission::None {
            self.growth().listen_for_callers().await;
            let mut health = self.peers().health_changes();
            match self.rejoin().await {
                Ok(is_proven) => return is_proven,
                Err(standing) => self.node.stand(standing),
            }
            self.growth().set_doubted(self.is_only_voter());
            self.host().mark("meta.restart_awaits_quorum");
            let pause = backoff(RETRY_MIN, tries, RETRY_MAX);
            let _ = self.host().timeout(pause, health.changed()).await;
            tries += 1;
        }
        false
    }

    async fn rejoin(&self) -> Result<bool, Standing> {
        let surveyed = self.survey().await?;
        let is_proven = self.is_proven_by(&surveyed).await;
        match self.fence_off(&surveyed, !is_proven).await {
            Ok(()) => return Ok(is_proven),
            Err(standing) if !is_proven => return Err(standing),
            Err(_) => {}
        }
        // An incarnation elsewhere may have answered another member's fence, though it took no
        // other part.
        self.adopt(fence_for(&surveyed)?.0).await.ok_or_else(Awaited::new)?;
        self.host().mark("meta.proof_confirmed");
        self.gate.admit(Admission::Full);
        Ok(true)
    }

    /// Returns once this member's disk holds a log as good as its floor.
    pub(super) async fn reach_floor(&self, is_proven: bool) {
        while let Admission::Above { floor } = self.gate.admission() {
            let mut metrics = self.raft.data_metrics();
            let reaching = metrics.wait_until(|metrics| metrics.last_log >= floor);
            if let Ok(Ok(_)) = self.host().timeout(RETRY_MAX, reaching).await {
                if self.storage.flush().await.is_ok() && self.save_first_tokens().await.is_some() {
                    self.gate.admit(Admission::Full);
                    self.check_leader.notify_one();
                }
                return;
            }
            // The floor may be an entry that was never committed, and whose only holder has died.
            // Each poll is sound by itself, so a later and lower floor is as good.
            if *self.node.standing.borrow() == Standing::Leaderless
                && let Ok(surveyed) = self.survey().await
                && best_log(&surveyed) < floor
            {
                if self.fence_off(&surveyed, false).await.is_ok() {
                    self.host().mark("meta.floor_lowered");
                } else if is_proven {
                    self.host().mark("meta.floor_waived");
                    self.gate.admit(Admission::Full);
                    self.check_leader.notify_one();
                }
            }
        }
    }

    async fn survey(&self) -> Result<Vec<Report>, Awaited> {
        self.poll(Survey { node: self.id.node, boot: self.node.boot }).await
    }

    async fn fence_off(&self, surveyed: &[Report], voids_tokens: bool) -> Result<(), Standing> {
        self.check_answers(surveyed)?;
        let (ballot, leader) = fence_for(surveyed)?;
        let fenced = match voids_tokens {
            true => self.fence_anew(ballot).await?,
            false => self.fence(Fence(NO_NODE, ballot)).await?,
        };
        self.host().mark(if leader.is_some() { "meta.leader_spared" } else { "meta.fenced" });
        self.gate.admit(Admission::Above { floor: best_log(fenced.iter().chain(leader)) });
        Ok(())
    }

    /// A member may answer the fence, roll back, and take its old token back from others that the
    /// fence has yet to reach. So only those count that still have their new ones when it is over.
    async fn fence_anew(&self, ballot: Ballot) -> Result<Vec<Report>, Standing> {
        self.void_tokens();
        let mut fenced = self.fence(Fence(self.id.node, ballot)).await?;
        let later = join_all(fenced.iter().map(|it| self.call(it.id, Probe, ROUND_TIME_MAX))).await;
        let token_in = |report: &Report| (report.id, report.tokens.of(self.id.node));
        fenced.retain(|it| later.iter().flatten().any(|later| token_in(later) == token_in(it)));
        self.check_answers(&fenced)?;
        self.keep_tokens(&fenced).await;
        Ok(fenced)
    }

    /// Has `member` durably draw a new token for this one, and leaves its vote as it is.
    pub(super) async fn void_token_at(&self, member: MemberId) -> Option<()> {
        let lowest = Ballot { term: 0, node_id: self.id };
        self.call(member, Fence(self.id.node, lowest), ROUND_TIME_MAX).await.map(drop)
    }

    async fn fence(&self, fence: Fence) -> Result<Vec<Report>, Standing> {
        let fenced = self.poll(fence).await?;
        self.check_answers(&fenced).inspect_err(|_| self.host().mark("meta.fence_failed"))?;
        Ok(fenced)
    }

    fn check_answers(&self, reports: &[Report]) -> Result<(), Standing> {
        self.check_large_quorum(reports)?;
        forgetful_majority(reports)
            .map_or(Ok(()), |nodes| Err(Standing::MajorityWentBack { nodes }))
    }

    /// Stops saying that it went back, but only once a majority has rejoined. If all went back,
    /// those that came later would otherwise find a forgetful majority that is not everyone.
    pub(super) async fn note_caught_up(&self) {
        if self.storage.read(|contents| contents.is_rolled_back) {
            let _ = self.node.standing.subscribe().wait_for(Standing::is_current).await;
            self.storage.note_caught_up();
        }
    }
}
