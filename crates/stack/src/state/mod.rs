//! What layers and databases read and write. Each sees only its own keyspace.

mod read;
mod txn;
mod view;

pub use read::Read;
pub use txn::{Mark, Tally, Txn};
pub use view::{Era, View};

use crate::Tag;

/// The stack's own keyspace. It holds the first position that is not applied, the era, and which
/// hashes the shard owns.
pub(crate) const PLAYER: Tag = Tag::of("player");
pub(crate) const CURSOR: &[u8] = b"cursor";
pub(crate) const ERA: &[u8] = b"era";
pub(crate) const OWNERSHIP: &[u8] = b"ownership";
