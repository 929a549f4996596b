//! Where everything of a table is kept.
//!
//! ```text
//! table 0                                its head: the last version given out on this shard
//! table 1  address                       a row
//! table 7                                that another table has decided a change of its global indexes
//! table 8                                its features, if it has any
//! table 9                                its chores
//! table 10 index value address           an index entry
//! table 10 index 255 0 address           a reverse entry: a large row's value in that index
//! table 11 time address                  a row that may expire then
//! table 12 index hash digest             a unique global index's claim on a value
//! table 12 index hash digest address     an entry of another global index
//! 0                                      the end of the last pause of expiry, in any table
//! 1                                      the highest version of any table that was dropped
//! 2                                      the floor of the last loss that left this shard behind others
//!
//! address = hash length partition sort
//! ```
//! Numbers are big-endian. So a table is one range of keys, and so are the rows of any range of its
//! hashes. After a split each half deletes the keys with the other's hashes, and keeps all the
//! rest. The feed is in a change log, which the stack keeps apart.

use std::ops::RangeInclusive;

use smallvec::SmallVec;
use stratum_stack::{DatasetId, Fault};

pub type Key = SmallVec<[u8; 64]>;
pub type Hashes = RangeInclusive<u64>;

/// The table's ID and the space's.
pub const PREFIX_BYTES: usize = 5;

/// These are too short to be any table's.
pub const EXPIRY_PACE: &[u8] = &[0];
pub const HIGHEST_DROPPED: &[u8] = &[1];
pub const LAST_LOSS: &[u8] = &[2];

#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Space {
    Head = 0,
    Rows = 1,
    ForeignDeciders = 7,
    Features = 8,
    Chores = 9,
    Index = 10,
    Expiry = 11,
    Entries = 12,
}

impl Space {
    pub fn of(self, table: DatasetId) -> Key {
        let mut key = Key::from_slice(&table.0.to_be_bytes());
        key.push(self as u8);
        key
    }

    pub fn key(self, table: DatasetId, parts: &[&[u8]]) -> Key {
        let mut key = self.of(table);
        parts.iter().for_each(|part| key.extend_from_slice(part));
        key
    }

    pub fn end(self, table: DatasetId) -> Key {
        after(&self.of(table))
    }
}

/// For a key that belongs to a partition: its table, and where the partition's hash lies in it.
pub fn hash_in_key(key: &[u8]) -> Option<(DatasetId, usize)> {
    let (&table, rest) = key.split_first_chunk()?;
    let is_in = |space: Space| rest.first() == Some(&(space as u8));
    let offset = if is_in(Space::Rows) {
        PREFIX_BYTES
    } else if is_in(Space::Expiry) {
        PREFIX_BYTES + size_of::<u64>()
    } else if is_in(Space::Entries) {
        super::global::entries::HASH_START
    } else {
        super::index::address_start(key).filter(|_| is_in(Space::Index))?
    };
    Some((DatasetId(u32::from_be_bytes(table)), offset))
}

/// The first key after all that begin with `prefix`, which begins with a table and a space.
pub fn after(prefix: &[u8]) -> Key {
    let last = prefix.iter().rposition(|&byte| byte != 0xff);
    let last = last.expect("the byte that names the space is not 0xff");
    let mut end = Key::from_slice(&prefix[..=last]);
    end[last] += 1;
    end
}

/// The first key of the rows with these hashes, and the first key after them.
pub fn rows_of(table: DatasetId, hashes: &Hashes) -> (Key, Key) {
    let of = |hash: &u64| Space::Rows.key(table, &[&hash.to_be_bytes()]);
    (of(hashes.start()), after(&of(hashes.end())))
}

/// A row's place in its table.
pub struct Address<'a> {
    pub hash: u64,
    pub partition: &'a [u8],
    pub sort: &'a [u8],
}

impl<'a> Address<'a> {
    pub fn parse(address: &'a [u8]) -> Result<Self, Fault> {
        let (hash, rest) = split_number(address)?;
        let (length, rest) = rest.split_first_chunk().ok_or_else(too_short)?;
        let (partition, sort) =
            rest.split_at_checked(u16::from_be_bytes(*length).into()).ok_or_else(too_short)?;
        Ok(Self { hash, partition, sort })
    }
}

pub fn table_of(key: &[u8]) -> Result<DatasetId, Fault> {
    Ok(DatasetId(u32::from_be_bytes(*key.first_chunk().ok_or_else(too_short)?)))
}

pub fn split_number(bytes: &[u8]) -> Result<(u64, &[u8]), Fault> {
    let (number, rest) = bytes.split_first_chunk().ok_or_else(too_short)?;
    Ok((u64::from_be_bytes(*number), rest))
}

pub fn too_short() -> Fault {
    Fault::Damaged("a stored key of a table is too short".into())
}
