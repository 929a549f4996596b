//! Appending, applying and announcing.

use super::state::{Entry, Position, Replica, State};
use super::{Lease, Weakening::*, clock};
use crate::set::Set;
use crate::{require, spend};

impl Lease {
    pub(super) fn append(&self, state: &mut State, entry: Entry) -> Option<()> {
        require(state.tail() < self.bounds.entries)?;
        state.log[usize::from(state.tail())] = Some(entry);
        Some(())
    }

    /// Commits the moment that it is proposed: any delay would only shorten the lease.
    pub(super) fn claim(&self, state: &mut State, replica: usize) -> Option<()> {
        let claim = state.tail();
        self.append(state, Entry::Claim)?;
        state.replicas[replica].own.insert(claim);
        if self.has(ClaimCountsBeforeApply) {
            state.replicas[replica].lease = Some(claim);
        }
        Some(())
    }

    pub(super) fn apply(&self, state: &mut State, replica: usize) -> Option<()> {
        require(self.may_apply(state, replica))?;
        let position = state.replicas[replica].applied;
        if self.has(TimedFromApply) && state.replicas[replica].own.contains(position) {
            state.replicas[replica].ages[usize::from(position)] = 0;
        }
        let run = if self.has(RunCrossesClaim) { 2 } else { 1 };
        write_store(state, replica, state.tail().min(position + run));
        Some(())
    }

    fn may_apply(&self, state: &State, replica: usize) -> bool {
        let Replica { applied, own, .. } = state.replicas[replica];
        let is_clear = |claim| {
            own.contains(claim)
                || applied < state.announced
                || self.has_waited_out(state, replica, claim)
                || self.has(FollowersDoNotWait)
        };
        applied < state.tail() && state.claim_before(applied).is_none_or(is_clear)
    }

    pub(super) fn install(&self, state: &mut State, replica: usize, to: Position) -> Option<()> {
        require(state.replicas[replica].applied < to && to <= state.announced)?;
        write_store(state, replica, to);
        Some(())
    }

    pub(super) fn update_lease(&self, state: &mut State, replica: usize) -> Option<()> {
        state.replicas[replica].lease = state.lease_due(replica);
        Some(())
    }

    pub(super) fn announce(&self, state: &mut State, replica: usize) -> Option<()> {
        let Replica { applied, lease, .. } = state.replicas[replica];
        let has_lost_lease = lease.is_some() && state.lease_due(replica).is_none();
        require(!has_lost_lease || self.has(AnnounceBeforeDrop))?;
        let is_early = self.has(AnnounceBeforeApply) && self.may_apply(state, replica);
        state.announced = state.announced.max(applied + u8::from(is_early));
        Some(())
    }

    /// The store has no log of its own, so it comes back at any earlier position.
    pub(super) fn restart(&self, state: &mut State, replica: usize, at: Position) -> Option<()> {
        spend(&mut state.restarts)?;
        let old = state.replicas[replica];
        require(at <= old.applied)?;
        let own = if self.has(LeaseSurvivesRestart) { old.own } else { Set::default() };
        let read = old.read.filter(|_| self.has(ReadOutlivesStore));
        state.replicas[replica] = Replica { applied: at, lease: None, own, read, ..old };
        if self.has(RestartSkipsWait) {
            clock::skip_waits(state, replica);
        }
        Some(())
    }
}

fn write_store(state: &mut State, replica: usize, applied: Position) {
    state.replicas[replica].applied = applied;
    state.shown = state.shown.max(state.writes_before(applied));
}
