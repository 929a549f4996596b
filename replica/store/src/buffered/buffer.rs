//! Recent changes, in memory: each key's latest value, and the older ones that a reader still
//! needs.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::ops::Bound;
use std::sync::LazyLock;

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use smallvec::SmallVec;

use crate::{Change, Direction, Key};

/// What a key costs besides its bytes and its value's: its row, and its place in both indexes.
const ROW_OVERHEAD: usize = 256;

static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

/// Counts writes to the store. A snapshot sees those up to its own.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Serial(pub u64);

#[derive(Default)]
pub(super) struct Buffer {
    rows: Vec<Row>,
    /// Places in `rows`, for lookups, with their keys' hashes so that growing reads no row.
    by_hash: HashTable<(u64, usize)>,
    /// The same places, for ranges.
    by_order: BTreeMap<Key, usize>,
    /// The places of rows with an older value, each with the write that replaced it, oldest first.
    replaced: VecDeque<(Serial, usize)>,
    bytes: usize,
}

struct Row {
    key: Key,
    /// Oldest first, and never empty. `None` is a deletion.
    values: SmallVec<[(Serial, Option<Bytes>); 2]>,
}

impl Row {
    fn at(&self, serial: Serial) -> Option<&Option<Bytes>> {
        let visible = self.values.partition_point(|(written, _)| *written <= serial);
        Some(&self.values[visible.checked_sub(1)?].1)
    }
}

impl Buffer {
    pub fn with_room_for(rows: usize) -> Self {
        let by_hash = HashTable::with_capacity(rows);
        Self { rows: Vec::with_capacity(rows), by_hash, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn put(&mut self, serial: Serial, (key, value): Change) {
        self.bytes += value.map_or(0, Bytes::len);
        let (hash, version) = (HASHER.hash_one(key), (serial, value.cloned()));
        if let Some(place) = self.find(hash, key) {
            self.rows[place].values.push(version);
            return self.replaced.push_back((serial, place));
        }
        self.bytes += ROW_OVERHEAD + 2 * key.len();
        self.by_hash.insert_unique(hash, (hash, self.rows.len()), |&(hash, _)| hash);
        self.by_order.insert(Key::from_slice(key), self.rows.len());
        self.rows.push(Row { key: Key::from_slice(key), values: [version].into_iter().collect() });
    }

    /// Frees the values that were replaced by `oldest`, the earliest write that anyone still reads
    /// at.
    pub fn forget_before(&mut self, oldest: Serial) {
        while let Some((_, place)) = self.replaced.pop_front_if(|(serial, _)| *serial <= oldest) {
            let values = &mut self.rows[place].values;
            let needed = values.partition_point(|(written, _)| *written <= oldest) - 1;
            for (_, value) in values.drain(..needed) {
                self.bytes -= value.map_or(0, |value| value.len());
            }
        }
    }

    /// `None` if the key had not been changed by then, and `Some(None)` if it had been deleted.
    pub fn get(&self, serial: Serial, key: &[u8]) -> Option<Option<Bytes>> {
        self.rows[self.find(HASHER.hash_one(key), key)?].at(serial).cloned()
    }

    /// The changes made by `serial` to keys within `bounds`.
    pub fn range<'a>(
        &'a self,
        serial: Serial,
        bounds: (Bound<&[u8]>, Bound<&[u8]>),
        direction: Direction,
    ) -> impl Iterator<Item = Change<'a>> + use<'a> {
        let mut places = self.by_order.range::<[u8], _>(bounds);
        let ordered = std::iter::from_fn(move || match direction {
            Direction::Forward => places.next(),
            Direction::Backward => places.next_back(),
        });
        ordered.filter_map(move |(key, &place)| {
            Some((&key[..], self.rows[place].at(serial)?.as_ref()))
        })
    }

    fn find(&self, hash: u64, key: &[u8]) -> Option<usize> {
        let is_it =
            |&(other, place): &(u64, usize)| other == hash && self.rows[place].key[..] == *key;
        self.by_hash.find(hash, is_it).map(|&(_, place)| place)
    }
}
