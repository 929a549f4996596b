//! Passing a buffer on to the store below.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use super::buffer::Buffer;
use super::key_index::KeyIndex;
use super::key_list::KeyList;
use super::page::KeyChange;
use super::prefetch::Span;
use super::row::Row;
use super::snapshot::Strata;
use super::table::PREFETCHED_TOGETHER;
use crate::row_sum::changed_in_memory;
use crate::{Change, Store, StoreError};

const KEYS_AHEAD: usize = 48;

/// The rows of a buffer, in order. They are not copies.
pub(super) struct Sorted<'a> {
    buffer: &'a Buffer,
    rows: Vec<Row>,
    /// Of the checksums that they got when they were written. `None` if one is missing.
    sum: Option<u32>,
    keys: Vec<KeyChange<'a>>,
    keys_sum: u64,
}

impl Strata {
    /// Lends the rows of the filling buffer. *Slow.*
    pub fn with_sorted<T>(&self, take: impl FnOnce(&Sorted) -> T) -> T {
        let (buffer, table) = (&self.filling, &self.base.table);
        let in_order = sorted_keys(buffer);
        let (mut rows, mut keys) = (Vec::with_capacity(buffer.len), Vec::with_capacity(buffer.len));
        let mut sum = 0_u32;
        table.read_all(in_order.iter(), buffer.after + 1..=self.pin.moment.serial, |key, row| {
            keys.push(KeyChange { key, exists: row.has_value() });
            rows.push(row.clone());
            sum = sum.wrapping_add(row.sum());
        });
        let sum = (rows.len() == buffer.len).then_some(sum);
        take(&Sorted { buffer, rows, sum, keys_sum: FixedState::default().hash_one(&keys), keys })
    }
}

/// They are copied, so that all later passes read memory in order.
fn sorted_keys(buffer: &Buffer) -> KeyList {
    let lists = buffer.changed_keys();
    let changed = lists.iter().flat_map(|list| list.iter()).take(buffer.len);
    let mut keys = Vec::with_capacity(buffer.len);
    keys.extend(changed.map(|key| (start_of(key), key)));
    keys.sort_unstable_by_key(|&(start, _)| start);

    let mut sorted = KeyList::with_capacity(lists.iter().map(|it| it.as_bytes().len()).sum());
    let mut rest = &mut keys[..];
    while let Some(&(start, _)) = rest.first() {
        let count = rest.iter().take_while(|(other, _)| *other == start).count();
        let ahead = rest.iter().skip(KEYS_AHEAD).take(count);
        ahead.for_each(|(_, key)| Span::of(*key).prefetch());
        let alike;
        (alike, rest) = rest.split_at_mut(count);
        alike.sort_unstable();
        // If a key has changed in its list, one of the buffer's rows is then missing.
        alike.chunk_by(PartialEq::eq).for_each(|same| sorted.push(same[0].1));
    }
    sorted
}

/// Decides most comparisons of keys, with no look at where they are.
fn start_of(key: &[u8]) -> u128 {
    let (mut start, length) = ([0; 16], key.len().min(16));
    start[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(start)
}

impl Sorted<'_> {
    /// They are unchecked.
    pub fn changes(&self) -> impl Iterator<Item = Change<'_>> {
        self.rows.iter().enumerate().map(|(index, row)| {
            if index.is_multiple_of(PREFETCHED_TOGETHER) {
                let mut ahead = self.rows[index..].chunks(PREFETCHED_TOGETHER).skip(1);
                ahead.next().into_iter().flatten().for_each(|row| row.span().prefetch());
                ahead.next().into_iter().flatten().for_each(|row| row.start().prefetch());
                self.buffer.note_drained(self.rows.len().min(index + PREFETCHED_TOGETHER));
            }
            row.change()
        })
    }

    pub fn deleted_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.keys.iter().filter(|change| !change.exists).map(|change| change.key)
    }

    /// *Slow.*
    pub fn write_to(&self, store: &dyn Store) -> Result<(), StoreError> {
        // Checked last, since the write may take seconds, and gives whatever it finds a checksum.
        let check = |sum| if Some(sum) == self.sum { Ok(()) } else { Err(changed_in_memory()) };
        store.write_if(&mut self.changes(), &check)
    }

    /// What `index` becomes once these rows are written. `None` if their keys have changed. *Slow.*
    pub fn applied_to(&self, index: &KeyIndex) -> Option<KeyIndex> {
        let successor = index.successor(&self.keys);
        (FixedState::default().hash_one(&self.keys) == self.keys_sum).then_some(successor)
    }
}

impl Drop for Sorted<'_> {
    fn drop(&mut self) {
        // Else the count of each row's owners would be a cache miss, one after another.
        while !self.rows.is_empty() {
            let kept = self.rows.len().saturating_sub(4 * PREFETCHED_TOGETHER);
            self.rows[kept..].iter().for_each(|row| row.start().prefetch());
            self.rows.truncate(kept);
        }
    }
}
