//! A member comes back on the same disk, an older copy of it, or an empty one.

use super::raft::take_office;
use super::state::{Ballot, Entry, Log, Poll, Role, Round, State};
use super::{MetaStore, Weakening::*};
use crate::set::Set;
use crate::{require, spend};

impl MetaStore {
    pub(super) fn restart(&self, state: &mut State, member: usize) -> Option<()> {
        spend(&mut state.restarts)?;
        self.boot(state, member, state.members[member].ballot, state.members[member].log)
    }

    /// Goes back to a copy taken just after `entry` arrived, or at the very start.
    pub(super) fn roll_back(&self, state: &mut State, member: usize, entry: Entry) -> Option<()> {
        spend(&mut state.rollbacks)?;
        let is_another_away = state.members[member].left_behind.is_none()
            && state.count(|other| other.left_behind.is_some()) > 0;
        require(is_another_away || !self.bounds.moves)?;
        self.forget(state, member)?;
        let (ballot, log) = (entry & !1, state.members[member].log.up_to(entry));
        require(log.highest().unwrap_or(0) == entry)?;
        state.members[member].has_new_token = false;
        if self.has(ProofOfIdentityOnly) {
            return self.start(state, member, ballot, log);
        }
        self.boot(state, member, ballot, log)
    }

    pub(super) fn forget(&self, state: &mut State, member: usize) -> Option<()> {
        let is_surveying =
            |role| matches!(role, Role::Polling(Poll { round: Round::Survey { .. }, .. }));
        let are_together = self.bounds.no_reboots
            && state.count(|other| other.has_forgotten && !is_surveying(other.role)) == 0;
        state.members[member].has_forgotten = true;
        if self.bounds.at_any_time {
            // The code's `fence_anew` asks again, and counts no answer that has been forgotten.
            for poller in state.members {
                if let Role::Polling(Poll { round: Round::Fence(_), id, .. }) = poller.role {
                    state.members[member].answered.remove(id);
                }
            }
            return Some(());
        }
        let forgetful = state.count(|other| other.has_forgotten);
        require(are_together || forgetful <= usize::from(self.bounds.tolerated))
    }

    pub(super) fn wipe(&self, state: &mut State, member: usize) -> Option<()> {
        spend(&mut state.wipes)?;
        self.boot(state, member, 0, Log::default())?;
        if !self.has(EmptyDiskStaysMember) {
            state.assume(member, Role::Gone);
        }
        Some(())
    }

    /// Starts a member as a follower.
    pub(super) fn start(
        &self,
        state: &mut State,
        member: usize,
        ballot: Ballot,
        log: Log,
    ) -> Option<()> {
        require(state.members[member].role != Role::Gone)?;
        state.assume(member, Role::Follower);
        let booted = &mut state.members[member];
        (booted.ballot, booted.log, booted.floor) = (ballot, log, Log::default());
        if self.has(StampOutlivesRestart) {
            state.members[member].refuses = Set::default();
        } else {
            state.renew_stamp(member);
        }
        Some(())
    }

    /// Starts a member that has no proof.
    pub(super) fn boot(
        &self,
        state: &mut State,
        member: usize,
        ballot: Ballot,
        log: Log,
    ) -> Option<()> {
        self.start(state, member, ballot, log)?;
        let has_moved = self.bounds.moves && !state.may_move;
        state.members[member].has_new_token |= has_moved && !self.has(TokensOutlivePoll);
        let was_leader = state.members[member].owns.contains(ballot) && log.contains(ballot);
        if was_leader && self.has(LeaderResumes) {
            take_office(state, member);
        } else if !self.has(NoPoll) {
            let survey = Round::Survey { highest: ballot, leader_log: None };
            self.begin_poll(state, member, survey);
        }
        Some(())
    }
}
