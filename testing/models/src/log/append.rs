//! Appends. The sequencer has sent every entry from the start, and any of them may arrive late.

use super::state::{Offset, Standing, State};
use super::{Log, Weakening::*};
use crate::quorum::MAJORITY;
use crate::require;

impl Log {
    /// Stores, syncs and acknowledges in one step: a store lost before its sync never arrived.
    pub(super) fn store(
        &self,
        state: &mut State,
        server: usize,
        offset: Offset,
        committed: Offset,
    ) -> Option<()> {
        require(committed <= state.commit)?;
        let server = &mut state.servers[server];
        require(match server.standing {
            Standing::SameBoot => true,
            Standing::Intact => self.has(IntactTakesAppends),
            Standing::Suspect | Standing::RolledBack | Standing::OtherDisk => {
                self.has(SuspectTakesAppends)
            }
            Standing::Absent => self.has(AbsentTakesAppends),
        })?;
        if !server.disk.sealed || self.has(SealedTakesAppends) {
            require(offset <= server.disk.tail.max(committed) || self.has(StoreLeavesGap))?;
            let before = server.disk.tail;
            server.disk.write(offset, committed);
            if self.bounds.proofs {
                let is_late = self.has(WatermarkAfterAck);
                server.watermark = if is_late { before } else { server.disk.tail };
            }
        } else {
            require(self.has(SealedTailCounts))?;
        }
        server.acked = server.acked.max(server.disk.tail);
        Some(())
    }

    pub(super) fn commit(&self, state: &mut State) -> Option<()> {
        require(!state.sequencer_stopped)?;
        require(state.count(|server| server.acked > state.commit) >= MAJORITY)?;
        state.commit += 1;
        Some(())
    }

    pub(super) fn append_to_next_segment(&self, state: &mut State) -> Option<()> {
        require(state.end.is_some())?;
        state.next_segment_acknowledged = true;
        Some(())
    }
}
