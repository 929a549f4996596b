//! A checksum at the end of each row's value, which covers the row for as long as RocksDB has it.
//!
//! RocksDB checks a row as a compaction reads it, and gives it a new checksum as that writes it. A
//! bit that flips in between would pass for good. A trailer is never computed again, so it does not.
//!
//! ```text
//! value | tag: 8 bytes | checksum of the key, the value and the tag: 8 bytes
//! ```
//!
//! Rows that were written before the store drew its tag have no trailer, and are not rewritten. The
//! tag is random and never leaves the stores, so no client can make such a row look as if it had one.

use std::hash::{BuildHasher, RandomState};

use rocksdb::DB;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::StoreError;
use crate::row_sum::{changed_in_memory, row_sum_by_hash};

pub(super) const TRAILER_BYTES: usize = 16;

/// Tells a store's trailers from the ends of other values. It is kept in a row of the store, so
/// forks and snapshots inherit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Tag(u64);

impl Tag {
    /// That row has no value but its trailer. It lies beyond [`END_OF_KEYS`](crate::END_OF_KEYS),
    /// where no range reaches.
    pub const KEY: &[u8] = b"\xff\xff\xff\xfftrailer tag";

    pub fn random() -> Self {
        Self(RandomState::new().hash_one(()))
    }

    /// `None` if the store has not begun to write trailers.
    pub fn load(db: &DB) -> Result<Option<Self>, StoreError> {
        let Some(row) = db.get_pinned(Self::KEY)? else { return Ok(None) };
        let tag = row.first_chunk().map(|&bytes| Self(u64::from_le_bytes(bytes)));
        let is_intact = |tag: &Self| tag.trailer(Self::KEY, xxh3_64(&[])).as_flattened() == &*row;
        tag.filter(is_intact).map(Some).ok_or_else(changed_in_memory)
    }

    /// Gives the value as it is stored, in `buffer`.
    pub fn append<'a>(self, key: &[u8], value: &[u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.clear();
        buffer.extend_from_slice(value);
        buffer.extend_from_slice(self.trailer(key, xxh3_64(value)).as_flattened());
        buffer
    }

    /// The checksum that a row has in memory. It must have a sound trailer.
    pub fn row_sum(self, key: &[u8], stored: &[u8]) -> Result<u32, StoreError> {
        let (value, found) =
            stored.split_last_chunk::<TRAILER_BYTES>().ok_or_else(changed_in_memory)?;
        let hash = xxh3_64(value);
        let is_sound = self.trailer(key, hash).as_flattened() == found;
        is_sound.then(|| row_sum_by_hash(key, hash)).ok_or_else(changed_in_memory)
    }

    fn trailer(self, key: &[u8], value_hash: u64) -> [[u8; 8]; 2] {
        // Hashing a long value with a seed is slow, so only the key gets one.
        [self.0, xxh3_64_with_seed(key, value_hash ^ self.0)].map(u64::to_le_bytes)
    }
}

/// Checks a stored value, and gives it without its trailer.
///
/// A flipped bit spoils the tag or the checksum, but not both. So a value that ends in neither has
/// no trailer, and one that ends in only one of them is damaged.
pub(super) fn strip<'a>(
    tag: Option<Tag>,
    key: &[u8],
    stored: &'a [u8],
) -> Result<&'a [u8], StoreError> {
    let Some((tag, (value, found))) = tag.zip(stored.split_last_chunk::<TRAILER_BYTES>()) else {
        return Ok(stored);
    };
    let [tag, checksum] = tag.trailer(key, xxh3_64(value));
    match (found.starts_with(&tag), found.ends_with(&checksum)) {
        (true, true) => Ok(value),
        (false, false) => Ok(stored),
        _ => Err(changed_in_memory()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_of_a_key_a_value_or_a_trailer_is_damage() {
        let tag = Tag::random();
        let row = [b"key", tag.append(b"key", b"value", &mut Vec::new())].concat();
        assert_eq!(strip(Some(tag), &row[..3], &row[3..]), Ok(&b"value"[..]));
        for bit in 0..8 * row.len() {
            let mut row = row.clone();
            row[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(strip(Some(tag), &row[..3], &row[3..]), Err(changed_in_memory()));
        }
    }

    #[test]
    fn an_old_value_that_ends_in_a_trailer_with_another_tag_is_given_whole() {
        let forged = Tag::random().append(b"key", b"value", &mut Vec::new()).to_vec();
        assert_eq!(strip(Some(Tag::random()), b"key", &forged), Ok(&forged[..]));
    }
}
