//! Whom a restarted member must hear from: enough that every majority has a member among them
//! that has forgotten nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use openraft::EntryPayload;
use stratum_net::Request;
use stratum_types::NodeId;

use super::report::Report;
use super::{Enquire, Member, Occupancy};
use crate::raft::{Entry, MemberId, Membership};
use crate::reach::Reach;
use crate::registers::{Command, Roster};

const ROUND_TIME_MAX: Duration = Duration::from_secs(2);

/// The nodes whose answers would let the member go on.
pub type Awaited = BTreeSet<NodeId>;

/// `None` for a member that was asked and did not answer.
type Answers = BTreeMap<MemberId, Option<Report>>;

/// How many of `voters` must answer, if `forgetful` of them may have forgotten. It is no use
/// counting those that say they have restarted: one may answer a fence, and only then roll back.
pub(super) fn large_quorum(voters: usize, forgetful: usize) -> usize {
    let majority = voters / 2 + 1;
    voters.min(voters + 1 - majority + forgetful)
}

/// The membership in the best log that answered. The asker's own may be long out of date.
fn best_membership<'a>(
    reports: impl IntoIterator<Item = &'a Report>,
) -> Result<&'a Membership, Awaited> {
    let best = reports.into_iter().max_by_key(|report| report.last_log);
    best.map(|report| &*report.membership).ok_or_else(Awaited::new)
}

impl Member {
    /// Asks this member and all the others, and waits for all that are not down.
    pub(super) async fn poll<R>(&self, request: R) -> Result<Vec<Report>, Awaited>
    where
        R: Request<Reply = Report> + Clone,
    {
        let mut answers = Answers::new();
        let known = self.node.directory.view().voters.into_keys().chain([self.id]).collect();
        self.ask(known, &request, &mut answers).await?;
        if best_membership(answers.values().flatten())?.voter_ids().count() == 1 {
            self.look_for_a_larger_store(&request, &mut answers).await?;
        }
        Ok(answers.into_values().flatten().collect())
    }

    pub(super) fn check_large_quorum(&self, reports: &[Report]) -> Result<(), Awaited> {
        let report_of = |id: &MemberId| reports.iter().find(|report| report.id == *id);
        report_of(&self.id).ok_or_else(Awaited::new)?;
        let tolerated = self.node.settings.rollbacks_tolerated;
        for voters in best_membership(reports)?.get_joint_config() {
            // The poll matters only if this member is one of those that rolled back.
            let forgetful = tolerated.saturating_sub(usize::from(!voters.contains(&self.id)));
            let known = voters.iter().filter_map(report_of).filter(|it| it.is_rolled_back).count();
            let forgetful = forgetful.max(known);
            if voters.iter().filter_map(report_of).count() < large_quorum(voters.len(), forgetful) {
                let absent = voters.iter().filter(|id| report_of(id).is_none());
                return Err(absent.map(|id| id.node).collect());
            }
        }
        Ok(())
    }

    /// Asks `members`, and then whichever voters their answers bring to light.
    async fn ask<R>(
        &self,
        mut members: BTreeSet<MemberId>,
        request: &R,
        answers: &mut Answers,
    ) -> Result<(), Awaited>
    where
        R: Request<Reply = Report> + Clone,
    {
        while !members.is_empty() {
            let calls = members.iter().map(|&id| self.call(id, request.clone(), ROUND_TIME_MAX));
            let replies = join_all(calls).await;
            answers.extend(members.into_iter().zip(replies));
            let membership = best_membership(answers.values().flatten())?;
            self.learn_addresses(membership);
            members = membership.voter_ids().filter(|id| !answers.contains_key(id)).collect();
        }
        Ok(())
    }

    /// A lone voter has no witness to what it forgot, and every store begins as one. So it also
    /// asks the seeds, and must hear from a large quorum of the roster that it was gathering.
    async fn look_for_a_larger_store<R>(
        &self,
        request: &R,
        answers: &mut Answers,
    ) -> Result<(), Awaited>
    where
        R: Request<Reply = Report> + Clone,
    {
        let (roster, ours) = (self.newest_roster(), self.storage.read(|it| it.founding));
        roster.iter().for_each(|(&node, address)| self.peers().suggest_address(node, address));
        let nodes: BTreeSet<_> = roster.keys().chain(&self.node.settings.seeds).copied().collect();
        let enquiries = nodes.into_iter().map(|node| async move {
            (node, self.peers().call_unless_down(node, Enquire, ROUND_TIME_MAX).await)
        });
        let (mut absent, mut members) =
            (Awaited::from_iter(roster.keys().copied()), BTreeSet::new());
        for (node, occupancy) in join_all(enquiries).await {
            match occupancy {
                Ok(Occupancy::Taken(founding, id)) if founding == ours => members.insert(id),
                Ok(_) => absent.remove(&node),
                Err(_) => continue,
            };
        }
        self.ask(members, request, answers).await?;
        absent.retain(|node| answers.values().flatten().all(|report| report.id.node != *node));
        let is_enough = roster.len() - absent.len() >= large_quorum(roster.len(), 1)
            || self.node.settings.rollbacks_tolerated == 0
            || best_membership(answers.values().flatten())?.voter_ids().count() > 1;
        if is_enough { Ok(()) } else { Err(absent) }
    }

    /// The last roster in this member's log, applied or not.
    fn newest_roster(&self) -> Roster {
        let roster_in = |entry: &Entry| match &entry.payload {
            EntryPayload::Normal(Command::Found { roster, .. } | Command::SetRoster(roster)) => {
                Some(roster.clone())
            }
            _ => None,
        };
        let logged = self.storage.read(|it| it.entries.values().rev().find_map(roster_in));
        logged.unwrap_or_else(|| self.node.feed.read(|registers| registers.roster.clone()))
    }
}
