//! A key and its value in one allocation, with a checksum.
//!
//! ```text
//! checksum | key's length | value's length | key | value | padding
//! ```

use std::sync::Arc;

use bytes::{BufMut, Bytes};

use super::prefetch::Span;
use crate::Change;
use crate::row_sum::row_sum;

const HEAD_BYTES: usize = 12;
/// What an `Arc` puts before its contents.
const COUNTS_BYTES: usize = 16;
/// In place of a value's length, for a key that has none.
const ABSENT: u32 = u32::MAX;
/// A longer row is shared with its readers, and its room is not used again. A shorter one is copied,
/// which costs less than to pass its count of owners between cores.
const SHORT_BYTES_MAX: usize = 4 << 10;
/// Spare rooms beyond this are not kept after a small write, and after a large one.
const SPARE_BYTES: (usize, usize) = (512 << 10, 4 << 20);
/// For all of a node's stores.
const NODE_SPARE_BYTES_MAX: usize = 16 << 20;
/// The allocator adds nearly this much to a request, to align it, before it picks a size.
const ALIGNMENT_BYTES: usize = 8;
/// Most keys end within so many bytes of their row.
const START_BYTES: usize = 48;

#[derive(Clone)]
pub(super) struct Row(Arc<[u8]>);

/// None of these panics if the row has changed in memory.
impl Row {
    pub fn new(change: Change) -> Self {
        SpareRooms::default().take(change).fill(change)
    }

    /// The checksum that it got when it was made.
    pub fn sum(&self) -> u32 {
        self.word(0)
    }

    pub fn key(&self) -> &[u8] {
        self.0.get(HEAD_BYTES..self.key_end()).unwrap_or_default()
    }

    pub fn has_value(&self) -> bool {
        self.word(2) != ABSENT
    }

    pub fn change(&self) -> Change<'_> {
        let value = || self.0.get(self.key_end()..self.key_end() + self.word(2) as usize);
        (self.key(), self.has_value().then(|| value().unwrap_or_default()))
    }

    pub fn is_intact(&self) -> bool {
        self.sum() == row_sum(self.change())
    }

    pub fn to_value(&self) -> Option<Bytes> {
        self.change().1.map(|value| match value.len() <= SHORT_BYTES_MAX {
            true => Bytes::copy_from_slice(value),
            false => Bytes::from_owner(self.0.clone()).slice_ref(value),
        })
    }

    /// The size of its allocation.
    pub fn bytes(&self) -> usize {
        COUNTS_BYTES + self.0.len()
    }

    pub fn span(&self) -> Span {
        Span::of(&*self.0)
    }

    /// As far as the end of its key.
    pub fn start(&self) -> Span {
        Span::of(&self.0[..self.0.len().min(START_BYTES)])
    }

    fn key_end(&self) -> usize {
        HEAD_BYTES + self.word(1) as usize
    }

    fn word(&self, index: usize) -> u32 {
        u32::from_le_bytes(self.0.as_chunks().0[index])
    }
}

/// Memory for a row, which is on its way into the processor's cache.
pub(super) struct Room(Row);

impl Room {
    /// It must be the change that the room was taken for.
    pub fn fill(mut self, change @ (key, value): Change) -> Row {
        let length = |bytes: &[u8]| u32::try_from(bytes.len()).expect("no entry is that long");
        // This copies a room that a drain is still reading.
        let mut room = Arc::make_mut(&mut self.0.0);
        for word in [row_sum(change), length(key), value.map_or(ABSENT, length)] {
            room.put_u32_le(word);
        }
        room.put_slice(key);
        room.put_slice(value.unwrap_or_default());
        self.0
    }
}

/// The rooms of rows that were just replaced or evicted. To write the next rows there asks nothing
/// of the allocator.
pub(super) struct SpareRooms {
    by_size: Vec<(usize, Vec<Row>)>,
    bytes_max: usize,
}

impl Default for SpareRooms {
    fn default() -> Self {
        Self { by_size: Vec::new(), bytes_max: SPARE_BYTES.0 }
    }
}

impl SpareRooms {
    pub fn add(&mut self, row: Row) {
        match self.of_size(row.bytes()) {
            Some(rows) => rows.push(row),
            None if row.bytes() <= SHORT_BYTES_MAX => self.by_size.push((row.bytes(), vec![row])),
            None => {}
        }
    }

    /// The node has so many `stores`, each with rooms of its own.
    pub fn note_write(&mut self, bytes: usize, stores: usize) {
        let share = NODE_SPARE_BYTES_MAX / stores.max(1);
        self.bytes_max = (4 * bytes).clamp(SPARE_BYTES.0, SPARE_BYTES.1).min(share);
        self.trim();
    }

    /// If there are too many, it frees half of each size, so that sizes no longer written die out.
    pub fn trim(&mut self) {
        let bytes = |(size, rows): &(usize, Vec<Row>)| size * rows.len();
        while self.by_size.iter().map(bytes).sum::<usize>() > self.bytes_max {
            for (_, rows) in &mut self.by_size {
                rows.truncate(rows.len() / 2);
                rows.shrink_to_fit();
            }
        }
    }

    /// A new one, if none fits.
    pub fn take(&mut self, (key, value): Change) -> Room {
        let used = HEAD_BYTES + key.len() + value.map_or(0, <[u8]>::len);
        let bytes = size_class(COUNTS_BYTES + used);
        let spare = self.of_size(bytes).and_then(Vec::pop);
        let spare = spare.inspect(|row| Span::of(&row.0[..used]).prefetch());
        Room(spare.unwrap_or_else(|| Row(std::iter::repeat_n(0, bytes - COUNTS_BYTES).collect())))
    }

    fn of_size(&mut self, bytes: usize) -> Option<&mut Vec<Row>> {
        self.by_size.iter_mut().find(|(size, _)| *size == bytes).map(|(_, rows)| rows)
    }
}

/// Rounds a short row up to fill one of the allocator's four sizes for each doubling.
fn size_class(bytes: usize) -> usize {
    let padded = bytes + ALIGNMENT_BYTES;
    match padded <= SHORT_BYTES_MAX {
        true => padded.next_multiple_of((padded.next_power_of_two() / 8).max(16)) - ALIGNMENT_BYTES,
        false => bytes,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Row {
        /// Flips a bit wherever these bytes are.
        pub fn spoil(&mut self, bytes: &[u8]) {
            if let Some(at) = self.0.windows(bytes.len()).position(|it| it == bytes) {
                Arc::make_mut(&mut self.0)[at] ^= 1;
            }
        }
    }

    #[test]
    fn any_flipped_bit_of_a_row_is_noticed() {
        for value in [Some(&b"value"[..]), Some(b""), None] {
            for bit in 0..8 * (HEAD_BYTES + 3 + value.map_or(0, <[u8]>::len)) {
                let mut row = Row::new((b"key", value));
                Arc::make_mut(&mut row.0)[bit / 8] ^= 1 << (bit % 8);
                assert!(!row.is_intact() || row.change() == (b"key", value), "bit {bit}");
            }
        }
    }
}
