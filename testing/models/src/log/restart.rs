//! A server comes back with a new boot ID, on the same disk, an older copy of it, or an empty one.
//!
//! On the same boot of its machine, it compares the disk with the watermark in memory. It may have
//! run on another machine in between, so a proof says nothing of the seals and repairs since.

use super::state::{Disk, Offset, Server, Standing, State};
use super::{Log, Weakening::*};
use crate::{require, spend};

impl Log {
    pub(super) fn restart(&self, state: &mut State, server: usize, same_boot: bool) -> Option<()> {
        spend(&mut state.restarts)?;
        self.judge(&mut state.servers[server], same_boot);
        Some(())
    }

    /// Goes back to an unsealed copy that ended at `tail`.
    pub(super) fn roll_back(
        &self,
        state: &mut State,
        server: usize,
        tail: Offset,
        same_boot: bool,
    ) -> Option<()> {
        spend(&mut state.rollbacks)?;
        let server = &mut state.servers[server];
        require(tail == 0 || server.disk.held.contains(tail - 1))?;
        let commit = server.disk.commit.min(tail);
        server.disk = Disk { held: server.disk.held.below(tail), tail, commit, sealed: false };
        let has_watermark = same_boot && server.standing <= Standing::Intact;
        self.judge(server, same_boot);
        if has_watermark && server.standing == Standing::Suspect && !self.has(KnownRollbackCounts) {
            server.standing = Standing::RolledBack;
        }
        Some(())
    }

    pub(super) fn wipe(&self, state: &mut State, server: usize) -> Option<()> {
        spend(&mut state.wipes)?;
        let server = &mut state.servers[server];
        server.disk = Disk::default();
        server.standing = server.standing.max(Standing::OtherDisk);
        Some(())
    }

    /// It takes no restart, so the server goes on taking appends.
    pub(super) fn damage(&self, state: &mut State, server: usize) -> Option<()> {
        spend(&mut state.damages)?;
        let disk = &mut state.servers[server].disk;
        require(disk.tail > 0)?;
        disk.held = disk.held.below(0);
        Some(())
    }

    fn judge(&self, server: &mut Server, same_boot: bool) {
        let is_proven = server.disk.tail >= server.watermark
            || self.has(ProofOfIdentityOnly)
            // The incarnation before this one was a suspect, and has a watermark of its own.
            || (server.standing == Standing::Suspect && self.has(ProofOfAnyIncarnation));
        if server.standing <= Standing::Suspect {
            server.standing =
                if same_boot && is_proven { Standing::Intact } else { Standing::Suspect };
        }
    }
}
