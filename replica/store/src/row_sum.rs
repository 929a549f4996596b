//! A row may stay in memory for long, where no file's checksum covers it, and no other replica
//! compares it. So it carries a checksum of its own, which is checked whenever it is used.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Change, StoreError};

pub(crate) fn row_sum((key, value): Change) -> u32 {
    row_sum_by_hash(key, value.map_or(0, xxh3_64))
}

/// A seed makes hashing a long value dear, so only the key gets one.
pub(crate) fn row_sum_by_hash(key: &[u8], value_hash: u64) -> u32 {
    xxh3_64_with_seed(key, value_hash) as u32
}

pub(crate) fn sum_rows<'a>(rows: impl Iterator<Item = Change<'a>>) -> u32 {
    rows.map(row_sum).fold(0, u32::wrapping_add)
}

pub(crate) fn changed_in_memory() -> StoreError {
    StoreError::Damaged("a row has changed in memory; test the RAM".into())
}
