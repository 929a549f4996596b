//! A transaction's writes: in the order made, by key, and in the order of keys.
//!
//! Keys and short values lie end to end in one buffer, which serves one apply batch after another.
//! So a write allocates nothing. Few batches open a range, and only those keep their keys in order.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Deref;
use std::sync::OnceLock;

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use stratum_store::{Change, WriteBatch, prefetch_bytes};

use crate::Tag;
use crate::state::read::StoreKey;

/// A longer value is shared with its readers, since a range may look at it without being metered.
pub(super) const SHORT_BYTES_MAX: usize = 2 << 10;
/// The memory of a larger apply batch is not kept for the next.
const KEPT_BYTES_MAX: usize = 1 << 20;
const KEPT_WRITES_MAX: usize = 4096;
const ROOM_PREFETCHED_AHEAD: usize = 1 << 10;
const TAG_BYTES: usize = size_of::<Tag>();

/// A write is known by its number, which counts from zero in the order made.
#[derive(Default)]
pub(crate) struct WriteList {
    bytes: Vec<u8>,
    all: Vec<Write>,
    /// Each key's latest write. The hash is secret, so nothing may follow the order of this.
    latest: HashTable<usize>,
    hasher: RandomState,
}

#[derive(Default)]
pub(crate) struct Writes {
    list: WriteList,
    /// One of these two has the keys in order: the first while it has seen every write.
    ordered: OnceCell<Ordered>,
    ordered_earlier: Cell<Ordered>,
}

/// An apply batch's writes, once they are all made.
pub(crate) struct Finished {
    list: WriteList,
    /// Whoever first needs them sorts them.
    order: OnceLock<Vec<usize>>,
}

/// Its key and a short value are `bytes[start..key_end]` and `bytes[key_end..end]`.
struct Write {
    start: usize,
    key_end: usize,
    end: usize,
    value: Value,
    hash: u64,
    replaces: Option<usize>,
    is_latest: bool,
}

enum Value {
    Deleted,
    Short,
    Long(Box<Bytes>),
}

/// Each key's latest among the first so many writes.
#[derive(Default)]
struct Ordered {
    latest: BTreeMap<StoreKey, usize>,
    writes: usize,
}

impl Write {
    fn key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.start..self.key_end]
    }

    fn change<'a>(&'a self, bytes: &'a [u8]) -> Change<'a> {
        let value = match &self.value {
            Value::Deleted => None,
            Value::Short => Some(&bytes[self.key_end..self.end]),
            Value::Long(value) => Some(&value[..]),
        };
        (self.key(bytes), value)
    }
}

impl WriteList {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// How many have been written.
    pub fn keys(&self) -> usize {
        self.latest.len()
    }

    /// The number of a key's latest write.
    pub fn find(&self, owner: Tag, key: &[u8]) -> Option<usize> {
        let is_same = |&number: &usize| {
            self.all[number].key(&self.bytes).split_at(TAG_BYTES) == (&owner.0[..], key)
        };
        self.latest.find(self.hash(owner, key), is_same).copied()
    }

    pub fn change(&self, number: usize) -> Change<'_> {
        self.all[number].change(&self.bytes)
    }

    pub fn to_value(&self, number: usize) -> Option<Bytes> {
        match &self.all[number].value {
            Value::Long(value) => Some(Bytes::clone(value)),
            _ => self.change(number).1.map(Bytes::copy_from_slice),
        }
    }

    /// From this number on, in the order made.
    pub fn since(&self, first: usize) -> impl Iterator<Item = Change<'_>> {
        self.all[first..].iter().map(|write| write.change(&self.bytes))
    }

    /// Each key's latest, in the order made.
    pub fn latest(&self) -> impl Iterator<Item = Change<'_>> {
        self.all.iter().filter(|write| write.is_latest).map(|write| write.change(&self.bytes))
    }

    /// Each key's latest, in the order of keys.
    pub fn sorted(&self) -> impl Iterator<Item = Change<'_>> {
        self.order().into_iter().map(|number| self.change(number))
    }

    /// The numbers of those.
    fn order(&self) -> Vec<usize> {
        let key = |number: usize| self.all[number].key(&self.bytes);
        let mut sorted = Vec::with_capacity(self.keys());
        let latest = (0..self.len()).filter(|&number| self.all[number].is_latest);
        sorted.extend(latest.map(|number| (first_bytes(key(number)), number)));
        sorted.sort_unstable_by(|&(one_begins, one), &(other_begins, other)| {
            one_begins.cmp(&other_begins).then_with(|| key(one).cmp(key(other)))
        });
        sorted.into_iter().map(|(_, number)| number).collect()
    }

    fn hash(&self, owner: Tag, key: &[u8]) -> u64 {
        self.hasher.hash_one((u16::from_le_bytes(owner.0), key))
    }

    fn emptied(self) -> Writes {
        let Self { mut bytes, mut all, mut latest, hasher } = self;
        bytes.clear();
        bytes.shrink_to(KEPT_BYTES_MAX);
        all.clear();
        all.shrink_to(KEPT_WRITES_MAX);
        latest.clear();
        latest.shrink_to(KEPT_WRITES_MAX, |_| 0);
        Writes { list: Self { bytes, all, latest, hasher }, ..Writes::default() }
    }
}

impl Finished {
    /// No writes, with room for as many as this had.
    pub fn emptied(self) -> Writes {
        self.list.emptied()
    }
}

impl WriteBatch for Finished {
    fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let (&owner, key) = key.split_first_chunk()?;
        Some(self.list.change(self.list.find(Tag(owner), key)?).1)
    }

    fn changes_from(&self, key: &[u8]) -> Box<dyn Iterator<Item = Change<'_>> + '_> {
        let order = self.order.get_or_init(|| self.list.order());
        let first = order.partition_point(|&number| self.list.change(number).0 < key);
        Box::new(order[first..].iter().map(|&number| self.list.change(number)))
    }
}

impl Deref for Writes {
    type Target = WriteList;

    fn deref(&self) -> &WriteList {
        &self.list
    }
}

impl Writes {
    pub fn put(&mut self, owner: Tag, key: &[u8], value: Bytes) {
        match value.len() <= SHORT_BYTES_MAX {
            true => _ = self.put_with(owner, key, |bytes| bytes.extend_from_slice(&value)),
            false => self.add(owner, key, |_| Value::Long(value.into())),
        }
    }

    /// The value is what `append` adds to the vector. Returns its length.
    pub fn put_with(&mut self, owner: Tag, key: &[u8], append: impl FnOnce(&mut Vec<u8>)) -> usize {
        let mut length = 0;
        self.add(owner, key, |bytes| {
            let start = bytes.len();
            append(bytes);
            length = bytes.len() - start;
            match length <= SHORT_BYTES_MAX {
                true => Value::Short,
                false => Value::Long(Box::new(bytes.split_off(start).into())),
            }
        });
        length
    }

    pub fn delete(&mut self, owner: Tag, key: &[u8]) {
        self.add(owner, key, |_| Value::Deleted);
    }

    fn add(&mut self, owner: Tag, key: &[u8], value: impl FnOnce(&mut Vec<u8>) -> Value) {
        self.outdate_order();
        let (hash, number) = (self.hash(owner, key), self.len());
        let WriteList { bytes, all, latest, .. } = &mut self.list;
        let start = bytes.len();
        bytes.extend_from_slice(&owner.0);
        bytes.extend_from_slice(key);
        let (key_end, value) = (bytes.len(), value(bytes));
        // Another core has read these buffers since they were last written.
        let ahead = ROOM_PREFETCHED_AHEAD..ROOM_PREFETCHED_AHEAD + bytes.len() - start;
        prefetch_bytes(bytes.spare_capacity_mut().get(ahead).unwrap_or_default());
        prefetch_bytes(all.spare_capacity_mut().get(4..5).unwrap_or_default());
        let is_same = |&other: &usize| all[other].key(bytes) == &bytes[start..key_end];
        let replaces = match latest.entry(hash, is_same, |&other| all[other].hash) {
            Entry::Occupied(mut entry) => Some(std::mem::replace(entry.get_mut(), number)),
            Entry::Vacant(entry) => {
                entry.insert(number);
                None
            }
        };
        if let Some(earlier) = replaces {
            all[earlier].is_latest = false;
        }
        all.push(Write {
            start,
            key_end,
            end: bytes.len(),
            value,
            hash,
            replaces,
            is_latest: true,
        });
    }

    /// Takes back all but the first so many.
    pub fn truncate(&mut self, count: usize) {
        self.outdate_order();
        let (ordered, WriteList { bytes, all, latest, .. }) =
            (self.ordered_earlier.get_mut(), &mut self.list);
        while all.len() > count
            && let Some(write) = all.pop()
        {
            let number = all.len();
            let entry = latest.find_entry(write.hash, |&other| other == number);
            let mut entry = entry.expect("the last write is its key's latest");
            match write.replaces {
                Some(earlier) => (*entry.get_mut(), all[earlier].is_latest) = (earlier, true),
                None => drop(entry.remove()),
            }
            if number < ordered.writes {
                let key = write.key(bytes);
                match write.replaces {
                    Some(earlier) => ordered.latest.insert(StoreKey::from_slice(key), earlier),
                    None => ordered.latest.remove(key),
                };
                ordered.writes = number;
            }
            bytes.truncate(write.start);
        }
    }

    /// None, with room for as many as this had.
    pub fn emptied(self) -> Self {
        self.list.emptied()
    }

    pub fn finish(self) -> Finished {
        Finished { list: self.list, order: OnceLock::new() }
    }

    /// The number of each key's latest write, for a range.
    pub fn by_key(&self) -> &BTreeMap<StoreKey, usize> {
        let catch_up = || {
            let Ordered { mut latest, writes } = self.ordered_earlier.take();
            latest
                .extend(self.since(writes).map(|(key, _)| StoreKey::from_slice(key)).zip(writes..));
            Ordered { latest, writes: self.len() }
        };
        &self.ordered.get_or_init(catch_up).latest
    }

    fn outdate_order(&mut self) {
        if let Some(ordered) = self.ordered.take() {
            self.ordered_earlier.set(ordered);
        }
    }
}

/// Keys that differ in this are in its order, which is quicker to compare.
fn first_bytes(key: &[u8]) -> u128 {
    let padded = || std::array::from_fn(|index| key.get(index).copied().unwrap_or(0));
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::state::read::store_key;

    type Owned = (Vec<u8>, Option<Vec<u8>>);

    fn owned<'a>(changes: impl Iterator<Item = Change<'a>>) -> Vec<Owned> {
        changes.map(|(key, value)| (key.into(), value.map(Vec::from))).collect()
    }

    #[test]
    fn they_agree_with_a_plain_list_whatever_is_written_ranged_over_and_taken_back() {
        let mut draws = (0u64..).map(|n| xxh3_64(&n.to_le_bytes()));
        let mut below = |bound: usize| draws.next().unwrap() as usize % bound;
        let (mut writes, mut list) = (Writes::default(), Vec::<Owned>::new());
        for step in 0..30_000 {
            let owner = Tag([0, below(2) as u8]);
            let key = [vec![0; [0, 1, 13, 14, 20][below(5)]], vec![1; below(3)]].concat();
            let whole = store_key(owner, &key).to_vec();
            let value = vec![step as u8; [0, 5, SHORT_BYTES_MAX, SHORT_BYTES_MAX + 1][below(4)]];
            let latest = BTreeMap::from_iter(list.clone());
            let found = writes.find(owner, &key).map(|it| writes.to_value(it).map(Vec::from));
            assert_eq!(found.as_ref(), latest.get(&whole));
            let latest = Vec::from_iter(latest);
            assert_eq!(owned(writes.sorted()), latest);
            assert_eq!(writes.latest().count(), latest.len());
            assert_eq!(owned(writes.since(0)), list);
            match below(40) {
                0 => (writes, list) = (writes.emptied(), Vec::new()),
                1..6 => {
                    list.truncate(list.len().saturating_sub(below(6)));
                    writes.truncate(list.len());
                }
                6..12 => {
                    assert_eq!(
                        owned(writes.by_key().values().map(|&it| writes.change(it))),
                        latest
                    );
                }
                12..18 => {
                    writes.delete(owner, &key);
                    list.push((whole, None));
                }
                18..29 => {
                    writes.put(owner, &key, value.clone().into());
                    list.push((whole, Some(value)));
                }
                _ => {
                    assert_eq!(writes.put_with(owner, &key, |to| to.extend(&value)), value.len());
                    list.push((whole, Some(value)));
                }
            }
        }
    }
}
