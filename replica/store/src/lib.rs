//! A replica's local store: an ordered map of bytes.
//!
//! It has no write-ahead log, because the shared log is one. A crash takes it back to some
//! earlier [`write`](Store::write), whole, and the replica plays on from there.
//!
//! ```text
//! Buffered     hot rows, and recent changes, which it passes on in large batches
//! RocksStore   the disk; a simulation has a MemoryStore here
//! ```
//! Each of those is a [`Store`], and passes the same tests.

mod buffered;
mod contract;
mod memory;
mod merge;
mod relay;
#[cfg(feature = "rocksdb")]
mod rocks;
mod row_sum;
mod unreadable;

pub use buffered::{BufferPool, Buffered, prefetch_bytes};
pub use contract::{
    COMPACTION_BYTES_MAX, Change, Checkpoint, CheckpointFile, ColdRows, Direction, END_OF_KEYS,
    Footprint, Incoming, Lookup, Rows, Scrub, Snapshot, Store, StoreError, WriteBatch,
    is_bad_sector,
};
pub use memory::MemoryStore;
pub use merge::merge;

pub use self::buffered::prefetch::Span;
use relay::relay;
#[cfg(feature = "rocksdb")]
pub use rocks::{RocksEngine, RocksStore};

/// Most keys fit without an allocation of their own.
type Key = smallvec::SmallVec<[u8; 40]>;
