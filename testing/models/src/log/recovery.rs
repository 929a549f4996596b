//! Ending the segment: seal, find the tail, repair it, and record it in the chain.

use super::state::{Recovery, Standing, State};
use super::{Log, Weakening::*};
use crate::quorum::{MAJORITY, SERVERS};
use crate::require;

impl Log {
    pub(super) fn seal(&self, state: &mut State, server: usize, recoverer: usize) -> Option<()> {
        let server = &mut state.servers[server];
        require(!server.counted_by[recoverer])?;
        server.counted_by[recoverer] = true;
        // An absent server is counted without being asked.
        let is_asked = server.standing != Standing::Absent;
        server.disk.sealed |= is_asked;
        match &mut state.recoveries[recoverer] {
            // It has said that it cannot supply its records, so its tail is left out.
            Recovery::Sealing(replies)
                if is_asked && self.bounds.damages > 0 && server.disk.is_damaged() =>
            {
                replies.lost += u8::from(!self.has(DamagedDiskCounts));
                replies.commit = replies.commit.max(server.disk.commit);
            }
            Recovery::Sealing(replies) if is_asked => {
                match server.standing {
                    Standing::OtherDisk if self.has(EmptyDiskCounts) => {}
                    Standing::OtherDisk | Standing::RolledBack => replies.lost += 1,
                    standing => replies.suspects += u8::from(standing == Standing::Suspect),
                }
                replies.tail = replies.tail.max(server.disk.tail);
                replies.commit = replies.commit.max(server.disk.commit);
            }
            Recovery::Sealing(_) | Recovery::Vouched { .. } => {}
            Recovery::Repairing { .. } | Recovery::Done => return None,
        }
        Some(())
    }

    pub(super) fn vouch(&self, state: &mut State, recoverer: usize) -> Option<()> {
        require(matches!(state.recoveries[recoverer], Recovery::Sealing(_)))?;
        state.sequencer_stopped = !self.has(VouchWithoutStopping);
        // A restarted sequencer remembers no commit point.
        let commit = if self.has(VouchAfterRestart) { 0 } else { state.commit };
        state.recoveries[recoverer] = Recovery::Vouched { commit };
        Some(())
    }

    pub(super) fn find_tail(&self, state: &mut State, recoverer: usize) -> Option<()> {
        let seals = state.count(|server| server.counted_by[recoverer]);
        let (from, end) = match state.recoveries[recoverer] {
            Recovery::Sealing(replies) => {
                let suspects = if self.has(NoExtraReplies) { 0 } else { replies.suspects };
                let (silent, lost) = (SERVERS - seals, usize::from(replies.lost));
                let without = self.bounds.without + usize::from(self.has(OneMoreSilent));
                let all_are_counted = silent <= without && silent + lost <= SERVERS - MAJORITY;
                require(silent + lost + usize::from(suspects) < MAJORITY || all_are_counted)?;
                (replies.commit, replies.tail.max(replies.commit))
            }
            Recovery::Vouched { commit } => {
                require(seals >= MAJORITY || self.has(VouchReplacesSeals))?;
                (commit, commit)
            }
            Recovery::Repairing { .. } | Recovery::Done => return None,
        };
        advance(state, recoverer, Recovery::Repairing { from, end });
        Some(())
    }

    /// Repair passes the seal and sets it, on any server, whatever its standing.
    pub(super) fn repair(&self, state: &mut State, server: usize, recoverer: usize) -> Option<()> {
        let Recovery::Repairing { from, end } = state.recoveries[recoverer] else { return None };
        require(from < end && !state.servers[server].counted_by[recoverer])?;
        let committed = if self.has(RepairAnnouncesEnd) { end } else { from };
        state.announced = state.announced.max(committed);
        let server = &mut state.servers[server];
        (from..end).for_each(|offset| server.disk.write(offset, committed));
        server.disk.sealed = true;
        server.counted_by[recoverer] = true;
        Some(())
    }

    pub(super) fn record_end(&self, state: &mut State, recoverer: usize) -> Option<()> {
        let Recovery::Repairing { from, end } = state.recoveries[recoverer] else { return None };
        let copies = state.count(|server| server.counted_by[recoverer]);
        require(from >= end || copies >= MAJORITY || self.has(NoRepair))?;
        require(state.end.is_none() || self.has(NoCompareAndSwap))?;
        state.end = Some(end);
        state.announced = state.announced.max(end);
        advance(state, recoverer, Recovery::Done);
        Some(())
    }
}

fn advance(state: &mut State, recoverer: usize, phase: Recovery) {
    state.recoveries[recoverer] = phase;
    state.servers.iter_mut().for_each(|server| server.counted_by[recoverer] = false);
}
