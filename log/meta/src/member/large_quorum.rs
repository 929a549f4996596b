//! Whom a restarted member must hear from: enough that every majority has a member among them
//! that has forgotten nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use stratum_net::Request;
use stratum_types::NodeId;

use super::Member;
use super::report::Report;
use crate::raft::{MemberId, Membership, Narrowing, Voters};

pub(super) const ROUND_TIME_MAX: Duration = Duration::from_secs(2);

/// The nodes whose answers would let the member go on.
pub type Awaited = BTreeSet<NodeId>;

/// `None` for a member that was asked and did not answer.
pub(super) type Answers = BTreeMap<MemberId, Option<Report>>;

/// How many of `voters` must answer, if `forgetful` of them may have forgotten. It is no use
/// counting those that say they have restarted: one may answer a fence, and only then roll back.
pub(super) fn large_quorum(voters: usize, forgetful: usize) -> usize {
    let majority = voters / 2 + 1;
    voters.min(voters + 1 - majority + forgetful)
}

/// Whether every quorum that has a majority of `core` has a member there that has not forgotten.
/// No rule survives the forgetting of a majority of `voters`, so more than that is not asked.
pub(super) fn is_core_enough(core: &Voters, voters: &Voters, tolerated: usize) -> bool {
    core.len() / 2 >= tolerated.min(voters.len() / 2)
}

/// Whether those that answer let `poller` go on. Some of them may be known to have gone back.
pub(super) fn is_large_quorum(
    membership: &Membership,
    poller: MemberId,
    tolerated: usize,
    answers: impl Fn(MemberId) -> bool,
    went_back: impl Fn(MemberId) -> bool,
) -> bool {
    let is_enough_of = |voters| is_enough_of(voters, poller, tolerated, &answers, &went_back);
    let Some(Narrowing { voters, core, is_settled }) = Narrowing::of(membership.membership())
    else {
        return membership.get_joint_config().iter().all(is_enough_of);
    };
    let is_core_heard = is_settled && core.contains(&poller) && core.iter().all(|&id| answers(id));
    let known = core.iter().filter(|&&id| went_back(id)).count();
    is_enough_of(voters)
        || (is_core_heard && is_core_enough(core, voters, tolerated) && known <= core.len() / 2)
}

fn is_enough_of(
    voters: &Voters,
    poller: MemberId,
    tolerated: usize,
    answers: impl Fn(MemberId) -> bool,
    went_back: impl Fn(MemberId) -> bool,
) -> bool {
    // The poll matters only if the poller is one of those that rolled back.
    let forgetful = tolerated.saturating_sub(usize::from(!voters.contains(&poller)));
    let forgetful = forgetful.max(voters.iter().filter(|&&id| went_back(id)).count());
    voters.iter().filter(|&&id| answers(id)).count() >= large_quorum(voters.len(), forgetful)
}

/// The membership in the best log that answered. The asker's own may be long out of date.
pub(super) fn best_membership<'a>(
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
        let report_of = |id| reports.iter().find(|report| report.id == id);
        report_of(self.id).ok_or_else(Awaited::new)?;
        let answers = |id| report_of(id).is_some();
        let went_back = |id| report_of(id).is_some_and(|report| report.is_rolled_back);
        let absent =
            |voters: Voters| voters.into_iter().filter(|&id| !answers(id)).map(|id| id.node);
        let tolerated = self.node.settings.rollbacks_tolerated;
        let membership = best_membership(reports)?;
        let voters = Voters::from_iter(membership.voter_ids());
        if !is_large_quorum(membership, self.id, tolerated, answers, went_back) {
            return Err(absent(voters).collect());
        }
        // A core that lacks a committed entry is an old one, which the store has gone on without.
        let applied = self.storage.last_applied();
        let is_outdated = Narrowing::of(membership.membership()).is_some()
            && reports.iter().all(|report| applied.is_missing_from(report.last_log));
        if is_outdated && !voters.iter().all(|&id| answers(id)) {
            return Err(absent(voters).collect());
        }
        // The members file is a change of members that no rollback takes out of the log.
        let remembered = Voters::from_iter(self.growth().voters());
        if voters.len() == 1 && !is_enough_of(&remembered, self.id, tolerated, answers, went_back) {
            return Err(absent(remembered).collect());
        }
        Ok(())
    }

    /// Asks `members`, and then whichever voters their answers bring to light.
    pub(super) async fn ask<R>(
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
            self.forget_forks(answers);
            let membership = best_membership(answers.values().flatten())?;
            self.learn_addresses(membership);
            members = membership.voter_ids().filter(|id| !answers.contains_key(id)).collect();
        }
        Ok(())
    }

    /// Takes no notice of a first member that has gone on alone, since its log may look the best.
    fn forget_forks(&self, answers: &mut Answers) {
        let growth = self.growth();
        answers.values().flatten().for_each(|report| growth.note(&report.membership));
        let grown = answers.values().flatten().filter(|it| !growth.has_outgrown(&it.membership));
        let best = grown.filter_map(|report| report.last_log).max();
        for answer in answers.values_mut() {
            answer.take_if(|it| {
                let has_gone_on = it.is_leading || it.last_log > best;
                it.id != self.id && growth.has_outgrown(&it.membership) && has_gone_on
            });
        }
    }
}
