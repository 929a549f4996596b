//! What the servers, the sequencer, the recoverers and the reader hold.
//!
//! What anyone knows about a server is kept with that server, so sorting the servers removes all
//! symmetry. A segment has one sequencer, so an offset is enough to name an entry.

use stateright::Representative;

use super::Bounds;
use crate::quorum::SERVERS;
use crate::set::Set;

pub type Offset = u8;

const RECOVERERS_MAX: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub servers: [Server; SERVERS],
    /// The sequencer's commit point. Every entry below it has been acknowledged.
    pub commit: Offset,
    pub sequencer_stopped: bool,
    pub recoveries: [Recovery; RECOVERERS_MAX],
    /// The segment's end in the chain.
    pub end: Option<Offset>,
    /// The highest commit point that a server or the chain has ever offered to replicas.
    pub announced: Offset,
    pub next_segment_acknowledged: bool,
    pub barrier: Barrier,
    /// The highest tail among the answers to the barrier.
    pub barrier_tail: Offset,
    /// The commit point that the sequencer gave the barrier, which then serves instead.
    pub barrier_commit: Option<Offset>,
    // The faults still to come.
    pub restarts: u8,
    pub rollbacks: u8,
    pub wipes: u8,
    pub damages: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Server {
    pub disk: Disk,
    pub standing: Standing,
    /// The tail that it acknowledged to the sequencer. No rollback undoes it.
    pub acked: Offset,
    /// What the recorded incarnation left in its machine's memory: the tail that it had synced.
    pub watermark: Offset,
    /// For each recoverer, whether it counts this server's seal or, later, its repaired copy.
    pub counted_by: [bool; RECOVERERS_MAX],
    pub answered_barrier: bool,
}

/// Holds every entry from `commit` up to `tail`. Below `commit` there may be holes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    pub held: Set,
    pub tail: Offset,
    pub commit: Offset,
    pub sealed: bool,
}

/// How a server compares with what the segment recorded of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Standing {
    #[default]
    SameBoot,
    /// Restarted, with proof that it holds all that the recorded incarnation acknowledged.
    Intact,
    Suspect,
    /// Its machine found the disk behind the watermark. The disk records that.
    RolledBack,
    OtherDisk,
    /// Down when the segment opened, so nothing was recorded. It can have acknowledged nothing.
    Absent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Recovery {
    Sealing(Replies),
    /// The stopped sequencer gave its final commit point, which will be the end.
    Vouched {
        commit: Offset,
    },
    Repairing {
        from: Offset,
        end: Offset,
    },
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replies {
    pub suspects: u8,
    /// Servers whose disks are empty, or are known to have gone back.
    pub lost: u8,
    pub tail: Offset,
    pub commit: Offset,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Barrier {
    #[default]
    NotBegun,
    /// `needed` is what had been acknowledged at the start, which the reader cannot see.
    Asking {
        needed: Offset,
    },
    Fresh,
    Stale,
}

impl State {
    pub fn new(
        Bounds { recoverers, absent, restarts, rollbacks, wipes, damages, .. }: Bounds,
    ) -> Self {
        assert!(recoverers <= RECOVERERS_MAX, "the model holds {RECOVERERS_MAX} recoverers");
        let mut state = Self { restarts, rollbacks, wipes, damages, ..Self::default() };
        state.servers[..absent].iter_mut().for_each(|server| server.standing = Standing::Absent);
        state
    }

    pub fn count(&self, matches: impl Fn(&Server) -> bool) -> usize {
        self.servers.iter().filter(|server| matches(server)).count()
    }

    /// How far anyone may have been told that the segment is committed.
    pub fn committed(&self) -> Offset {
        self.commit.max(self.announced)
    }

    /// Merges states that differ only in acknowledgements that can no longer commit anything.
    pub fn forget_spent_acks(&mut self) {
        for server in &mut self.servers {
            if self.sequencer_stopped || server.acked <= self.commit {
                server.acked = 0;
            }
        }
    }
}

impl Disk {
    pub fn is_damaged(&self) -> bool {
        (self.commit..self.tail).any(|offset| !self.held.contains(offset))
    }

    pub fn write(&mut self, offset: Offset, committed: Offset) {
        self.held.insert(offset);
        self.tail = self.tail.max(offset + 1);
        self.commit = self.commit.max(committed);
    }
}

impl Default for Recovery {
    fn default() -> Self {
        Self::Sealing(Replies::default())
    }
}

impl Representative for State {
    fn representative(&self) -> Self {
        let mut sorted = *self;
        sorted.servers.sort_unstable();
        sorted
    }
}
