//! A member comes back on the same disk, an older copy of it, or an empty one.

use super::raft::take_office;
use super::state::{Ballot, Log, Role, State};
use super::{MetaStore, Weakening::*};
use crate::set::Set;
use crate::{require, spend};

impl MetaStore {
    pub(super) fn restart(&self, state: &mut State, member: usize) -> Option<()> {
        spend(&mut state.restarts)?;
        self.boot(state, member, state.members[member].ballot, state.members[member].log)
    }

    /// Goes back to a copy taken just after the entry of `ballot` arrived, or at the very start.
    pub(super) fn roll_back(&self, state: &mut State, member: usize, ballot: Ballot) -> Option<()> {
        spend(&mut state.rollbacks)?;
        state.members[member].has_forgotten = true;
        require(state.count(|other| other.has_forgotten) <= usize::from(self.bounds.tolerated))?;
        let log = state.members[member].log.below(ballot + 1);
        require(log.highest().unwrap_or(0) == ballot)?;
        self.boot(state, member, ballot, log)
    }

    pub(super) fn wipe(&self, state: &mut State, member: usize) -> Option<()> {
        spend(&mut state.wipes)?;
        self.boot(state, member, 0, Log::default())?;
        if !self.has(EmptyDiskKeepsSeat) {
            state.assume(member, Role::Gone);
        }
        Some(())
    }

    fn boot(&self, state: &mut State, member: usize, ballot: Ballot, log: Log) -> Option<()> {
        require(state.members[member].role != Role::Gone)?;
        state.assume(member, Role::Follower);
        let booted = &mut state.members[member];
        (booted.ballot, booted.log, booted.floor) = (ballot, log, Log::default());
        let was_leader = booted.owns.contains(ballot) && log.contains(ballot);

        if self.has(StampOutlivesRestart) {
            state.members[member].refuses = Set::default();
        } else {
            state.renew_stamp(member);
        }
        if was_leader && self.has(LeaderResumes) {
            take_office(state, member);
        } else if !self.has(NoPoll) {
            self.begin_poll(state, member);
        }
        Some(())
    }
}
