//! One ordered, durable, never-ending log, made of loglets that are allowed to fail.
//!
//! ```text
//! positions   0            1200          4700
//! chain       [ segment 0 ][ segment 1 ][ segment 2, live ...     kept in the MetaStore
//! loglets        local        native       native
//! ```
//!
//! A [`Loglet`] orders records quickly, and has no election and no membership change. To change
//! anything, or to get past any failure, the [`VirtualLog`] seals it, learns where it ends, and
//! swaps a longer [`Chain`] into the [`MetaStore`]. Read those four in that order.

mod awaited;
mod chain;
mod errors;
mod loglet;
mod memory_meta_store;
mod meta_store;
mod provider;
mod record;
mod virtual_log;

pub use awaited::{Awaited, resume_command};
pub use chain::{CHAIN_KEY_PREFIX, Chain, Outline, Segment, chain_key};
pub use errors::{AppendError, Trimmed, Unavailable};
pub use loglet::{Condition, Loglet};
pub use memory_meta_store::MemoryMetaStore;
pub use meta_store::{MetaError, MetaStore, REGISTER_BYTES_MAX, Swap, Version, Versioned};
pub use provider::{Change, LogletConfig, LogletProvider};
pub use record::{AppendId, LogletId, Offset, PAYLOAD_BYTES_MAX, Record};
pub use stratum_types::{Entries, Mark, Salt, SegmentId, SegmentNumber};
pub use virtual_log::{Settings, Status, VirtualLog};
