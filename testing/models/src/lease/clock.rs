//! Time. Only the differences between clocks matter, so drift is a clock that gains on the rest.

use super::state::{Position, State, Ticks};
use super::{Lease, Weakening::*};
use crate::require;

const DURATION: Ticks = 1;
/// The most that one clock gains on another.
const MARGIN: Ticks = 1;

impl Lease {
    pub(super) fn tick(&self, state: &mut State) -> Option<()> {
        (0..self.bounds.replicas).for_each(|replica| advance(state, replica));
        Some(())
    }

    /// Once a run is enough: a stale read takes only one holder and one replica that outruns it.
    pub(super) fn gain(&self, state: &mut State, replica: usize) -> Option<()> {
        require(!state.has_drifted)?;
        state.has_drifted = true;
        advance(state, replica);
        Some(())
    }

    pub(super) fn has_lapsed(&self, state: &State, holder: usize, claim: Position) -> bool {
        let holder = &state.replicas[holder];
        let latest = holder.own.highest().filter(|_| self.has(TimedFromLatestProposal));
        holder.ages[usize::from(latest.unwrap_or(claim))] >= DURATION
    }

    /// Counts from the claim's commit. No replica can start sooner, restarted or not.
    pub(super) fn has_waited_out(&self, state: &State, replica: usize, claim: Position) -> bool {
        let wait = if self.has(NoMargin) { DURATION } else { DURATION + MARGIN };
        state.replicas[replica].ages[usize::from(claim)] >= wait
    }
}

pub(super) fn skip_waits(state: &mut State, replica: usize) {
    (0..DURATION + MARGIN).for_each(|_| advance(state, replica));
}

fn advance(state: &mut State, replica: usize) {
    let mut ages = state.replicas[replica].ages;
    for claim in state.claims().map(usize::from) {
        ages[claim] = (ages[claim] + 1).min(DURATION + MARGIN);
    }
    state.replicas[replica].ages = ages;
}
