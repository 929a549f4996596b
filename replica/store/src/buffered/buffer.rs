//! Recent changes, in memory: each key's latest value, and the older ones that a reader still
//! needs.
//!
//! One thread writes while any read. The keys are in stripes with a lock each, so a get never waits
//! for more than one change.

use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::ops::Bound;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use foldhash::fast::{FixedState, RandomState};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use super::chunks::SpareChunks;
use super::stripe::{Serial, Stripe, Version};
use crate::row_sum::changed_in_memory;
use crate::{Change, Direction, Key, StoreError};

/// What a key costs besides its bytes and its versions: its places in both indexes.
const KEY_OVERHEAD: usize = 128;
const STRIPES: usize = 32;
/// A range waits for no more new keys than this to be put in order.
const ORDERED_AT_ONCE_MAX: usize = 64;
/// So that their cache misses overlap.
const LOOKED_UP_TOGETHER: usize = 64;

static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

#[derive(Default)]
pub(super) struct Buffer {
    stripes: [Locked; STRIPES],
    /// For ranges. Its lock is taken before any stripe's.
    by_order: RwLock<BTreeSet<Key>>,
    /// The older versions, each with the write that replaced it and its stripe, oldest first.
    replaced: Mutex<VecDeque<(Serial, usize, Version)>>,
    spares: SpareChunks,
    len: AtomicUsize,
    bytes: AtomicUsize,
    /// How many keys `with_changes` has come to.
    lent: AtomicUsize,
    is_damaged: AtomicBool,
}

#[derive(Default)]
#[repr(align(64))]
struct Locked(RwLock<Stripe>);

/// A key's stripe, and its hash there. The stripe decides when a buffer is full, which a simulation
/// must replay. The hash is secret, so that no client can make keys collide.
fn locate(key: &[u8]) -> (usize, u32) {
    (FixedState::default().hash_one(key) as usize % STRIPES, HASHER.hash_one(key) as u32)
}

impl Buffer {
    /// An empty one to follow this.
    pub fn successor(&self) -> Self {
        let (keys, spares) = (self.len() * 5 / 4 / STRIPES, self.spares.handed_on());
        let stripe = |_| Locked(Stripe::with_room_for(keys, spares.clone()).into());
        Self { stripes: std::array::from_fn(stripe), spares, ..Self::default() }
    }

    pub fn has_spares(&self) -> bool {
        !self.spares.is_empty()
    }

    /// Frees it, and leaves its chunks to its successors.
    pub fn retire(self) {
        let chunks = self.stripes.into_iter().flat_map(|it| it.0.into_inner().into_chunks());
        self.spares.replace_with(chunks);
    }

    pub fn len(&self) -> usize {
        self.len.load(Relaxed)
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Nobody may read at `serial` until this has returned.
    pub fn write<'a>(&self, serial: Serial, changes: impl Iterator<Item = Change<'a>>) {
        // All are looked up first, with no lock taken in between, so that their cache misses overlap.
        let (mut replaced, stripes) = (self.replaced.lock(), self.read_all());
        let found = Vec::from_iter(changes.map(|(key, value)| {
            let (stripe, hash) = locate(key);
            (stripe, (hash, key, stripes[stripe].newest(hash, key)), value)
        }));
        drop(stripes);
        assert!(found.is_sorted_by(|a, b| a.1.1 < b.1.1), "keys must come in order, each once");

        let (mut added, mut bytes) = (Vec::new(), 0);
        for (stripe, found @ (_, key, newest), value) in found {
            bytes += self.stripes[stripe].0.write().put(found, serial, value);
            match newest {
                Some(version) => replaced.push_back((serial, stripe, version)),
                None => {
                    bytes += KEY_OVERHEAD + key.len();
                    added.push(key);
                }
            }
        }
        for some in added.chunks(ORDERED_AT_ONCE_MAX) {
            self.by_order.write().extend(some.iter().copied().map(Key::from_slice));
        }
        self.len.fetch_add(added.len(), Relaxed);
        self.bytes.fetch_add(bytes, Relaxed);
    }

    /// Frees the values that were replaced by `oldest`, the earliest write that anyone still reads
    /// at.
    pub fn forget_before(&self, oldest: Serial) {
        let (mut replaced, mut freed) = (self.replaced.lock(), 0);
        while let Some((_, stripe, version)) = replaced.pop_front_if(|(by, ..)| *by <= oldest) {
            freed += self.stripes[stripe].0.write().forget(&version);
        }
        self.bytes.fetch_sub(freed, Relaxed);
    }

    /// `None` if the key had not been changed by then, and `Some(None)` if it had been deleted.
    pub fn get(&self, serial: Serial, key: &[u8]) -> Option<Option<Bytes>> {
        let (stripe, hash) = locate(key);
        let stripe = self.stripes[stripe].0.read();
        let version = stripe.visible(hash, key, serial)?;
        if !stripe.is_intact(&version) {
            self.is_damaged.store(true, Relaxed);
        }
        Some(stripe.owned_value(&version))
    }

    /// Fails once a row has been found to have changed in memory. Ask after reading.
    pub fn check(&self) -> Result<(), StoreError> {
        match self.is_damaged.load(Relaxed) {
            true => Err(changed_in_memory()),
            false => Ok(()),
        }
    }

    /// The same, after comparing the sum of a copy with that of all the rows at `serial`. *Slow.*
    pub fn check_copy(&self, serial: Serial, sum: u32) -> Result<(), StoreError> {
        let sums = self.stripes.iter().map(|stripe| stripe.0.read().sum(serial));
        if sums.fold(0, u32::wrapping_add) != sum {
            self.is_damaged.store(true, Relaxed);
        }
        self.check()
    }

    /// The first `count` changes made by `serial` to keys within `bounds`.
    pub fn range(
        &self,
        serial: Serial,
        bounds: (Bound<&[u8]>, Bound<&[u8]>),
        direction: Direction,
        count: usize,
    ) -> Vec<(Bytes, Option<Bytes>)> {
        let by_order = self.by_order.read();
        let mut keys = by_order.range::<[u8], _>(bounds);
        let keys = std::iter::from_fn(move || match direction {
            Direction::Forward => keys.next(),
            Direction::Backward => keys.next_back(),
        });
        let change = |key: &Key| self.get(serial, key).map(|it| (Bytes::copy_from_slice(key), it));
        keys.filter_map(change).take(count).collect()
    }

    /// Lends each key's newest change, in order and unchecked. It is for a buffer that is written no
    /// more.
    pub fn with_changes<T>(&self, take: impl FnOnce(&mut dyn Iterator<Item = Change>) -> T) -> T {
        let (by_order, stripes) = (self.by_order.read(), self.read_all());
        let mut changes = by_order.iter().filter_map(|key| {
            let (stripe, hash) = locate(key);
            // If one of the key's two copies has changed, `check_copy` misses the row.
            Some(stripes[stripe].change(&stripes[stripe].newest(hash, key)?))
        });
        let mut lent = 0;
        let some = || {
            let some = Vec::from_iter(changes.by_ref().take(LOOKED_UP_TOGETHER));
            lent += some.len();
            self.lent.store(lent, Relaxed);
            Some(some)
        };
        take(&mut std::iter::from_fn(some).take_while(|some| !some.is_empty()).flatten())
    }

    /// How far [`with_changes`](Self::with_changes) has come, from 0 to 1.
    pub fn part_lent(&self) -> f64 {
        self.lent.load(Relaxed) as f64 / self.len().max(1) as f64
    }

    fn read_all(&self) -> [RwLockReadGuard<'_, Stripe>; STRIPES] {
        self.stripes.each_ref().map(|stripe| stripe.0.read())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    impl Buffer {
        pub fn spoil(&self, bytes: &[u8]) {
            self.stripes.iter().for_each(|stripe| stripe.0.write().spoil(bytes));
        }

        pub fn spoil_index(&self, only_key: &[u8]) {
            *self.by_order.write() = [Key::from_slice(only_key)].into();
        }
    }

    #[test]
    fn readers_of_any_age_see_their_own_versions_while_rooms_are_used_again() {
        let (buffer, mut random) = (Buffer::default(), StdRng::seed_from_u64(0));
        let (mut now, mut readers) = (BTreeMap::new(), VecDeque::new());
        for serial in (1..5000).map(Serial) {
            if random.random_ratio(1, 300) {
                readers.drain(..random.random_range(0..=readers.len()));
            }
            buffer.forget_before(readers.front().map_or(Serial(serial.0 - 1), |(at, _)| *at));
            let changes = BTreeMap::from_iter((0..3).map(|_| {
                let number = random.random_range(0..40u8).min(random.random_range(0..40));
                let key = vec![number; if number == 7 { 70_000 } else { 3 }];
                let words = [0, 1, 2, 40, 41, 1000][random.random_range(0..6)];
                let value = Bytes::from(serial.0.to_le_bytes().repeat(words));
                (Bytes::from(key), Some(value).filter(|_| random.random_ratio(9, 10)))
            }));
            buffer.write(serial, changes.iter().map(|(key, value)| (&key[..], value.as_deref())));
            now.extend(changes);
            readers.push_back((serial, Vec::from_iter(now.clone())));

            let (at, expected) = &readers[random.random_range(0..readers.len())];
            let all = (Bound::Unbounded, Bound::Unbounded);
            assert!(buffer.range(*at, all, Direction::Forward, usize::MAX) == *expected);
        }
    }

    #[test]
    fn a_key_that_has_changed_in_the_index_is_not_left_out_unnoticed() {
        let buffer = Buffer::default();
        buffer.write(Serial(1), [(&b"key"[..], Some(&b"value"[..]))].into_iter());
        buffer.spoil_index(b"jey");
        let sum = buffer.with_changes(|changes| crate::row_sum::sum_rows(changes));
        assert_eq!(buffer.check_copy(Serial(1), sum), Err(changed_in_memory()));
    }

    #[test]
    fn a_key_that_is_written_again_and_again_takes_little_room() {
        let buffer = Buffer::default();
        for serial in 1..1000 {
            buffer.forget_before(Serial(serial - 1));
            let changes = [(&b"long"[..], Some(&[0; 9000][..])), (b"short", Some(&[0; 600]))];
            buffer.write(Serial(serial), changes.into_iter());
        }
        assert!(buffer.bytes() < 3 * 9600 + 1000 * size_of::<Bytes>(), "{}", buffer.bytes());
    }
}
