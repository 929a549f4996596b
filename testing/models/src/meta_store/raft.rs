//! Raft's elections and appends, with the checks that the restart rule adds to them.

use super::state::{Ballot, Member, Role, State};
use super::{MetaStore, Weakening::*};
use crate::require;

impl MetaStore {
    /// A candidate may skip ballots, which stands for the elections that it lost meanwhile.
    pub(super) fn campaign(&self, state: &mut State, member: usize, ballot: Ballot) -> Option<()> {
        let candidate = state.members[member];
        require(candidate.role.takes_part() && ballot > candidate.ballot)?;
        require(!candidate.is_below_floor() || self.has(CampaignBelowFloor))?;
        require(state.voters(candidate.log).include(&candidate))?;
        let is_unused = state.count(|other| other.owns.contains(ballot)) == 0;
        require(is_unused || candidate.owns.contains(ballot))?;

        state.raise(member, ballot);
        state.assume(member, Role::Candidate);
        state.members[member].owns.insert(ballot);
        state.members[member].counted_by.insert(ballot);
        Some(())
    }

    pub(super) fn vote(&self, state: &mut State, member: usize, candidate: usize) -> Option<()> {
        let Member { ballot, log, role, .. } = state.members[candidate];
        let voter = state.members[member];
        require(role == Role::Candidate && voter.role.takes_part())?;
        require(ballot >= voter.ballot && log >= voter.log)?;
        require(log >= voter.floor || self.has(NoFloor))?;
        require(!voter.refuses.contains(ballot) || self.has(NoStamp))?;

        state.raise(member, ballot);
        state.members[member].counted_by.insert(ballot);
        if self.is_majority(state, log, |other| other.counted_by.contains(ballot)) {
            take_office(state, candidate);
        }
        Some(())
    }

    /// The leader writes its entry as late as it can, so that polls see as little as they can.
    pub(super) fn append(&self, state: &mut State, member: usize, leader: usize) -> Option<()> {
        let Member { ballot, mut log, role, .. } = state.members[leader];
        let follower = state.members[member];
        require(role == Role::Leader && follower.role.takes_part() && ballot >= follower.ballot)?;

        if !log.contains(ballot) {
            state.history.voters[usize::from(ballot)] = state.voters(log);
            log.insert(ballot);
        }
        state.raise(member, ballot);
        for writer in [leader, member] {
            state.members[writer].log = log;
            state.members[writer].raise_floor(log);
            state.members[writer].counted_by.insert(ballot);
        }
        if self.is_majority(state, log, |other| other.counted_by.contains(ballot)) {
            state.history.committed[usize::from(ballot)] = Some(log);
        }
        Some(())
    }
}

pub(super) fn take_office(state: &mut State, member: usize) {
    let Member { ballot, log, .. } = state.members[member];
    state.assume(member, Role::Leader);
    let elected_with = &mut state.history.elected_with[usize::from(ballot)];
    state.history.ballot_won_twice |= elected_with.replace(log).is_some();
}
