//! A server comes back with a new boot ID, on the same disk, an older copy of it, or an empty one.

use super::Log;
use super::state::{Disk, Offset, Standing, State};
use crate::{require, spend};

impl Log {
    pub(super) fn restart(&self, state: &mut State, server: usize) -> Option<()> {
        spend(&mut state.restarts)?;
        let server = &mut state.servers[server];
        server.standing = server.standing.max(Standing::Suspect);
        Some(())
    }

    /// Goes back to an unsealed copy that ended at `tail`.
    pub(super) fn roll_back(&self, state: &mut State, server: usize, tail: Offset) -> Option<()> {
        spend(&mut state.rollbacks)?;
        let server = &mut state.servers[server];
        require(tail == 0 || server.disk.held.contains(tail - 1))?;
        let commit = server.disk.commit.min(tail);
        server.disk = Disk { held: server.disk.held.below(tail), tail, commit, sealed: false };
        server.standing = server.standing.max(Standing::Suspect);
        Some(())
    }

    pub(super) fn wipe(&self, state: &mut State, server: usize) -> Option<()> {
        spend(&mut state.wipes)?;
        let server = &mut state.servers[server];
        server.disk = Disk::default();
        server.standing = server.standing.max(Standing::OtherDisk);
        Some(())
    }
}
