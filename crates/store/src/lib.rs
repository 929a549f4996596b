//! A replica's local store: an ordered map of bytes.
//!
//! It has no write-ahead log, because the shared log is one. A crash takes it back to some
//! earlier [`write`](Store::write), whole, and the replica plays on from there.

mod contract;
mod memory;
#[cfg(feature = "rocksdb")]
mod rocks;

pub use contract::{
    Change, Checkpoint, CheckpointFile, Direction, Incoming, Rows, Snapshot, Store, StoreError,
};
pub use memory::MemoryStore;
#[cfg(feature = "rocksdb")]
pub use rocks::{RocksEngine, RocksStore};
