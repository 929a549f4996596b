//! How large and how busy a replica is, for whoever decides what to split or move.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use super::Replica;

/// The counts are since the replica started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// About what its store takes. After a split, that includes the other half for a while.
    pub bytes: u64,
    /// Those that this replica answered, of sharded databases.
    pub reads: u64,
    /// Commands applied, which is all of the shard's.
    pub writes: u64,
    /// Those of them that this replica proposed. Unlike the rest, they are never a backlog.
    pub own_writes: u64,
}

#[derive(Default)]
pub(crate) struct Counts {
    pub reads: AtomicU64,
    pub writes: AtomicU64,
    pub own_writes: AtomicU64,
    pub bytes_played: AtomicU64,
}

impl Replica {
    /// Cheap.
    pub fn load(&self) -> Load {
        let Counts { reads, writes, own_writes, .. } = &self.shared.counts;
        let [reads, writes, own_writes] = [reads, writes, own_writes].map(|it| it.load(Relaxed));
        let bytes = self.shared.store.size();
        Load { bytes, reads, writes, own_writes }
    }
}
