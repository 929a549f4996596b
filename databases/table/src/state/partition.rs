//! Where rows are kept, and how they are read.
//!
//! ```text
//! table 0                              the last version given out in this table on this shard
//! table 1 hash length partition sort   a row
//! ```
//! The table's ID and the partition's hash are big-endian. So a table is one range of keys, and so
//! is any range of its hashes. A split keeps the last version on both sides.

use bytes::Bytes;
use smallvec::SmallVec;
use stratum_stack::{DatasetId, Direction, Fault, Read};
use stratum_table_api::limits::{PAGE_BYTES_MAX, PAGE_ROWS_MAX};
use stratum_table_api::partition_hash;

use super::StoredRow;

type Key = SmallVec<[u8; 64]>;

#[repr(u8)]
enum Space {
    LastVersion = 0,
    Rows = 1,
}

fn key_in(table: DatasetId, space: Space) -> Key {
    let mut key = Key::from_slice(&table.0.to_be_bytes());
    key.push(space as u8);
    key
}

pub(super) fn last_version_key(table: DatasetId) -> Key {
    key_in(table, Space::LastVersion)
}

/// For a key that belongs to a partition: its table, and where the partition's hash lies in it.
pub(super) fn hash_in_key(key: &[u8]) -> Option<(DatasetId, usize)> {
    let (&table, rest) = key.split_first_chunk()?;
    let is_row = *rest.first()? == Space::Rows as u8;
    is_row.then_some((DatasetId(u32::from_be_bytes(table)), table.len() + 1))
}

/// The rows of one table that share a partition key.
pub struct Partition<'a> {
    pub name: &'a [u8],
    /// Begins the keys of these rows and of no others.
    prefix: Key,
}

#[derive(Default)]
pub struct Page {
    /// Each with its sort key.
    pub rows: Vec<(Bytes, StoredRow)>,
    /// The sort key of the first row that did not fit.
    pub next: Option<Bytes>,
}

impl<'a> Partition<'a> {
    pub fn new(table: DatasetId, name: &'a [u8]) -> Self {
        let mut prefix = key_in(table, Space::Rows);
        prefix.extend_from_slice(&partition_hash(name).to_be_bytes());
        // The door lets in no name that is longer than this can say.
        prefix.extend_from_slice(&(name.len() as u16).to_be_bytes());
        prefix.extend_from_slice(name);
        Self { name, prefix }
    }

    pub fn get(&self, state: &impl Read, sort: &[u8]) -> Result<Option<StoredRow>, Fault> {
        Ok(state.get(&self.key(sort))?.map(StoredRow))
    }

    /// The first rows with `from <= sort < to`. An empty `to` is no end, and a `limit` of zero is
    /// as many as a page holds.
    pub fn scan(
        &self,
        state: &impl Read,
        from: &[u8],
        to: &[u8],
        limit: usize,
    ) -> Result<Page, Fault> {
        let rows_max = if limit == 0 { PAGE_ROWS_MAX } else { limit.min(PAGE_ROWS_MAX) };
        let until = if to.is_empty() { self.end() } else { self.key(to) };
        let (mut page, mut bytes) = (Page::default(), 0);
        for row in state.range(&self.key(from), Some(&until), Direction::Forward) {
            let (key, row) = row?;
            let (sort, row) = (key.slice(self.prefix.len()..), StoredRow(row));
            if page.rows.len() == rows_max || bytes >= PAGE_BYTES_MAX {
                page.next = Some(sort);
                break;
            }
            bytes += row.message_size(self.name, &sort);
            page.rows.push((sort, row));
        }
        Ok(page)
    }

    pub(super) fn key(&self, sort: &[u8]) -> Key {
        let mut key = Key::from_slice(&self.prefix);
        key.extend_from_slice(sort);
        key
    }

    /// The first key after all of this partition's.
    fn end(&self) -> Key {
        let last = self.prefix.iter().rposition(|&byte| byte != 0xff);
        let last = last.expect("the byte that names the space is not 0xff");
        let mut end = Key::from_slice(&self.prefix[..=last]);
        end[last] += 1;
        end
    }
}
