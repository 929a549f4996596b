//! The read barrier, run by a replica that never hears of the next segment.

use super::state::{Barrier, Offset, Standing, State};
use super::{Log, Weakening::*};
use crate::quorum::MAJORITY;
use crate::require;

/// Beyond any tail that this segment can have.
const IN_NEXT_SEGMENT: Offset = Offset::MAX;

impl Log {
    pub(super) fn begin_barrier(&self, state: &mut State) -> Option<()> {
        require(state.barrier == Barrier::NotBegun)?;
        let needed =
            if state.next_segment_acknowledged { IN_NEXT_SEGMENT } else { state.committed() };
        state.barrier = Barrier::Asking { needed };
        Some(())
    }

    pub(super) fn answer_barrier(&self, state: &mut State, server: usize) -> Option<()> {
        let is_early = state.barrier == Barrier::NotBegun && self.has(RoundIdReused);
        require(matches!(state.barrier, Barrier::Asking { .. }) || is_early)?;
        let server = &mut state.servers[server];
        require(!server.answered_barrier)?;
        require(!server.disk.sealed || self.has(SealedAnswersBarrier))?;
        require(server.standing == Standing::SameBoot || self.has(SuspectAnswersBarrier))?;
        server.answered_barrier = true;
        state.barrier_tail = state.barrier_tail.max(server.disk.tail);
        Some(())
    }

    pub(super) fn finish_barrier(&self, state: &mut State) -> Option<()> {
        let Barrier::Asking { needed } = state.barrier else { return None };
        let tail = if self.has(BarrierFromSequencer) {
            require(!state.sequencer_stopped)?;
            self.bounds.entries
        } else {
            require(state.count(|server| server.answered_barrier) >= MAJORITY)?;
            state.barrier_tail
        };
        state.barrier = if tail >= needed { Barrier::Fresh } else { Barrier::Stale };
        state.barrier_tail = 0;
        state.servers.iter_mut().for_each(|server| server.answered_barrier = false);
        Some(())
    }
}
