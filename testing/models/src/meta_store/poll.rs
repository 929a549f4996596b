//! The two rounds that a restarted member runs. Each may be answered by different members.

use super::state::{Ballot, Log, Member, Poll, Role, Round, State, fence_above};
use super::{MetaStore, Weakening::*};
use crate::quorum::{MAJORITY, SERVERS, larger_quorum};
use crate::require;
use crate::set::Set;

impl MetaStore {
    pub(super) fn begin_poll(&self, state: &mut State, poller: usize, round: Round) {
        let is_free = |&id: &u8| state.count(|other| other.answered.contains(id)) == 0;
        let id = (0..).find(is_free).expect("there are more IDs than pollers");
        self.begin_round(state, poller, id, round);
    }

    pub(super) fn answer(&self, state: &mut State, member: usize, poller: usize) -> Option<()> {
        self.note_answer(state, member, poller)?;
        if let Some(poll) = self.finished_poll(state, poller) {
            self.finish_round(state, poller, poll);
        }
        Some(())
    }

    /// Members answer whether or not they have finished polls of their own.
    fn note_answer(&self, state: &mut State, member: usize, poller: usize) -> Option<()> {
        let Role::Polling(mut poll) = state.members[poller].role else { return None };
        let answer = state.members[member];
        require(answer.role != Role::Gone && state.members[member].answered.insert(poll.id))?;
        if self.bounds.voters.is_some() {
            poll.best = poll.best.max(answer.log);
        }
        if poll.round == Round::Confirm {
            return self.confirm(state, member, poller, poll);
        }
        if self.has(OnlySuspectsCount) && !answer.is_caught_up() {
            poll.suspects = self.bounds.tolerated.min(poll.suspects + 1);
        }
        poll.rolled_back += self.known_rollbacks(&answer);
        let is_survey = matches!(poll.round, Round::Survey { .. });
        let can_lead = answer.role == Role::Leader || state.voters(answer.log).include(&answer);
        if is_survey == self.has(LogsBeforeFence) && can_lead {
            state.members[poller].raise_floor(answer.log);
        }
        match &mut poll.round {
            Round::Survey { highest, leader_log } => {
                state.renew_stamp(member);
                note_ballot(highest, leader_log, &answer);
            }
            Round::Fence(_) if self.has(NoFence) => {}
            Round::Fence(fence) => state.raise(member, *fence),
            Round::Confirm => {}
        }
        state.members[member].has_new_token |=
            !is_survey && state.members[poller].left_behind.is_some();
        state.members[poller].role = Role::Polling(poll);
        Some(())
    }

    fn finished_poll(&self, state: &State, poller: usize) -> Option<Poll> {
        let Role::Polling(poll) = state.members[poller].role else { return None };
        let needs_operator =
            usize::from(poll.rolled_back) >= MAJORITY && !self.has(ForgetfulMajorityGoesOn);
        require(poll.round != Round::Confirm && !needs_operator)?;
        self.is_large_quorum(state, poller, poll).then_some(poll)
    }

    /// The answers of `first` are too few, and that of `last` ends the round, or is the last to be had.
    ///
    /// Nothing here may hang on the members' numbers. The search takes states that differ only in
    /// those for one, and would miss runs by chance.
    pub(super) fn whole_round(
        &self,
        state: &mut State,
        first: Set,
        last: usize,
        poller: usize,
    ) -> Option<()> {
        for member in (0..SERVERS).filter(|&member| first.contains(member as u8)) {
            self.note_answer(state, member, poller)?;
        }
        require(self.finished_poll(state, poller).is_none())?;
        self.note_answer(state, last, poller)?;
        match self.finished_poll(state, poller) {
            Some(poll) => self.finish_round(state, poller, poll),
            None => require(first.count() + 2 == SERVERS)?,
        }
        Some(())
    }

    fn finish_round(&self, state: &mut State, poller: usize, poll: Poll) {
        let Round::Survey { highest, leader_log } = poll.round else {
            self.keep_token(state, poller, poll);
            return state.assume(poller, Role::Follower);
        };
        let is_spared = leader_log.is_some() || self.has(FenceSparesSilentLeader);
        let fence = if is_spared { highest } else { fence_above(highest) };
        if let Some(log) = leader_log.filter(|_| !self.has(SparedLogIgnored)) {
            state.members[poller].raise_floor(log);
        }
        if !self.has(KeepOwnBallot) {
            state.raise(poller, fence);
        }
        self.begin_round(state, poller, poll.id, Round::Fence(fence));
    }

    fn known_rollbacks(&self, member: &Member) -> u8 {
        u8::from(self.bounds.no_reboots && member.has_forgotten && !self.has(KnownRollbackCounts))
    }

    /// Allows for M rollbacks whoever answers, since a member may roll back after it has answered.
    pub(super) fn quorum(&self, Poll { suspects, rolled_back, .. }: Poll) -> usize {
        let tolerated = self.bounds.tolerated.max(rolled_back);
        match self.weakening {
            Some(MajorityPoll) => MAJORITY,
            Some(OnlySuspectsCount) => larger_quorum(suspects, tolerated),
            _ => larger_quorum(tolerated, tolerated),
        }
    }

    fn begin_round(&self, state: &mut State, poller: usize, id: u8, round: Round) {
        let best = self.bounds.voters.map_or(Log::default(), |_| state.members[poller].log);
        let rolled_back = self.known_rollbacks(&state.members[poller]);
        let poll = Poll { id, round, suspects: 1, rolled_back, best, is_wide: false };
        state.assume(poller, Role::Polling(poll));
        state.members[poller].answered.insert(id);
    }
}

fn note_ballot(highest: &mut Ballot, leader_log: &mut Option<Log>, answer: &Member) {
    if answer.ballot > *highest {
        (*highest, *leader_log) = (answer.ballot, None);
    }
    if answer.ballot == *highest && answer.role == Role::Leader {
        *leader_log = Some(answer.log);
    }
}
