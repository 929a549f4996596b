//! Reads the rows of a sorted file as it is written, before any database has it.
//!
//! RocksDB gives a block its checksum only once that is full, and so vouches for whatever has changed
//! in it until then. Its C interface has no reader for a lone file, and a database would hide the
//! deletions. A row in a block is laid out as it has been since LevelDB:
//!
//! ```text
//! bytes shared with the last key | bytes of the key's rest | bytes of the value | that rest | value
//! ```

use super::draft::Draft;
use super::trailer::Tag;
use crate::StoreError;
use crate::row_sum::{changed_in_memory, row_sum};

/// Each key ends with its kind, and a sequence number that is 0 until the file is ingested.
const DELETION: [u8; 8] = 0u64.to_le_bytes();
const VALUE: [u8; 8] = 1u64.to_le_bytes();
/// A row's three lengths and its kind take no more than this.
const ROW_OVERHEAD_MAX: usize = 3 * 5 + VALUE.len();

pub(super) struct ReadBack {
    tag: Option<Tag>,
    unread: Vec<Block>,
    buffer: Vec<u8>,
    sum: u32,
}

struct Block {
    start: u64,
    rows: usize,
    /// The rows end here or sooner.
    end_max: u64,
}

impl ReadBack {
    pub fn new(tag: Option<Tag>) -> Self {
        Self { tag, unread: Vec::new(), buffer: Vec::new(), sum: 0 }
    }

    /// `file_size` is the writer's once it has taken the row. That counts only the full blocks.
    pub fn note_row(&mut self, stored_bytes: usize, file_size: u64) {
        let last = self.unread.pop_if(|block| block.start == file_size);
        let mut block = last.unwrap_or(Block { start: file_size, rows: 0, end_max: file_size });
        block.rows += 1;
        block.end_max += (ROW_OVERHEAD_MAX + stored_bytes) as u64;
        self.unread.push(block);
    }

    /// Reads the blocks that have reached the disk whole.
    pub fn catch_up(&mut self, draft: &Draft) -> Result<(), StoreError> {
        let begun = self.unread.partition_point(|block| block.start <= draft.moved());
        self.read(begun.saturating_sub(1), draft)
    }

    /// The sum of the rows' checksums, without their trailers, which it checks. So a trailer is known to
    /// describe the row that entered the write buffer.
    pub fn finish(mut self, draft: &Draft) -> Result<u32, StoreError> {
        self.read(self.unread.len(), draft).map(|()| self.sum)
    }

    fn read(&mut self, count: usize, draft: &Draft) -> Result<(), StoreError> {
        let blocks = &self.unread[..count];
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(()) };
        self.buffer.resize(last.end_max.min(draft.moved()).saturating_sub(first.start) as usize, 0);
        draft.read_back(first.start, &mut self.buffer)?;
        let mut key = Vec::new();
        for block in blocks {
            let offset = block.start.wrapping_sub(first.start) as usize;
            let mut rest = self.buffer.get(offset..).unwrap_or_default();
            key.clear();
            for _ in 0..block.rows {
                let value = take_row(&mut rest, &mut key).ok_or_else(changed_in_memory)?;
                let sum = match (key.split_last_chunk(), self.tag) {
                    (Some((key, &VALUE)), Some(tag)) => tag.row_sum(key, value)?,
                    (Some((key, &VALUE)), None) => row_sum((key, Some(value))),
                    (Some((key, &DELETION)), _) if value.is_empty() => row_sum((key, None)),
                    _ => return Err(changed_in_memory()),
                };
                self.sum = self.sum.wrapping_add(sum);
            }
        }
        self.unread.drain(..count);
        Ok(())
    }
}

/// Gives its value, and makes the last row's `key` into its own.
fn take_row<'a>(bytes: &mut &'a [u8], key: &mut Vec<u8>) -> Option<&'a [u8]> {
    let shared = take_number(bytes).filter(|&shared| shared <= key.len())?;
    let (rest, value) = (take_number(bytes)?, take_number(bytes)?);
    key.truncate(shared);
    key.extend_from_slice(bytes.split_off(..rest)?);
    bytes.split_off(..value)
}

/// Seven bits in each byte, the lowest first.
fn take_number(bytes: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in (0..u32::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::row_sum::sum_rows;
    use crate::{RocksEngine, RocksStore, Store};

    /// It also shows that RocksDB still lays out its blocks in this way.
    #[test]
    fn rows_of_any_size_are_read_back_as_they_were_written() {
        let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(1 << 20));
        let store = RocksStore::open(&engine, &folder.path().join("s1")).unwrap();
        let mut random = StdRng::seed_from_u64(0);
        for (rows, bits_max) in [(1, 0), (100_000, 5), (5000, 13), (60, 21)] {
            let rows = BTreeMap::from_iter((0..rows).map(|_| {
                let [key, value] = [bits_max.min(16), bits_max].map(|bits_max| {
                    let bits = random.random_range(0..=bits_max);
                    let mut bytes = vec![0u8; random.random_range(0..1 << bits)];
                    let shared = random.random_range(0..=bytes.len());
                    random.fill(&mut bytes[shared..]);
                    bytes
                });
                (key, Some(value).filter(|_| random.random_ratio(3, 4)))
            }));
            let changes = || rows.iter().map(|(key, value)| (&key[..], value.as_deref()));
            let written = sum_rows(changes());
            if bits_max > 5 {
                store.enable_row_checksums();
            }
            let check = |sum| (sum == written).then_some(()).ok_or_else(changed_in_memory);
            assert_eq!(store.write_if(&mut changes(), &check), Ok(()));
        }
    }
}
