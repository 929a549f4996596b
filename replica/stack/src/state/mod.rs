//! What layers and databases read and write. Each sees only its own keyspace.

mod altered;
pub(crate) mod cursor;
mod era;
mod meter;
mod range_cache;
mod read;
mod read_meter;
mod token_floor;
mod txn;
mod upcoming;
mod view;
pub(crate) mod work;

pub use era::{Era, Eras};
pub(crate) use meter::{Budget, Meter, Overrun};
use range_cache::RangeCache;
pub use read::{Read, after_prefix};
pub(crate) use read_meter::{DiskUse, Length, ReadMeter};
pub use token_floor::TokenFloor;
pub(crate) use txn::Leftovers;
pub use txn::{Dating, LayerTxn, ReadAhead, Savepoint, Tally, Txn};
pub use upcoming::Upcoming;
pub(crate) use upcoming::WantedRows;
pub use view::View;
pub use work::Work;

use crate::Tag;

/// The stack's own keyspace. It holds the mark of what is applied, the format, the eras, the token
/// floor, which hashes the shard owns, and how many costly entries it has had.
pub(crate) const PLAYER: Tag = Tag::of("player");
pub(crate) const CURSOR: &[u8] = b"cursor";
pub(crate) const FORMAT: &[u8] = b"format";
pub(crate) const ERA: &[u8] = b"era";
pub(crate) const EARLIER_ERAS: &[u8] = b"earlier-eras";
pub(crate) const TOKEN_FLOOR: &[u8] = b"token-floor";
pub(crate) const OWNERSHIP: &[u8] = b"ownership";
pub(crate) const COSTLY_TURN: &[u8] = b"costly";
/// Why this store is to be replaced, or else audited, even after a restart.
pub(crate) const CONDEMNED: &[u8] = b"condemned";
