//! The rows that commands are about to read.

use std::marker::PhantomData;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;
use stratum_types::wire;

use super::read::{StoreKey, store_key};
use crate::{Database, Tag, View};

/// No meter counts what is fetched ahead, so these bound it. Apply reads the rest.
const KEYS_MAX: usize = 4096;
const KEY_BYTES_MAX: usize = 1 << 20;
const FETCHED_BYTES_MAX: usize = 1 << 20;
const FETCHED_TOGETHER: usize = 8;
const PREFETCHED_TOGETHER: usize = 16;

/// A command that is soon to be applied, for [`Database::look_ahead`].
pub struct Upcoming<'a, D> {
    command: &'a [u8],
    wanted: &'a mut WantedRows,
    database: PhantomData<D>,
}

pub(crate) struct WantedRows {
    view: View,
    keys: Vec<StoreKey>,
    key_bytes: usize,
    /// They are for the processor's cache, and not for the store's.
    pub is_for_prefetch: bool,
}

impl<'a, D: Database> Upcoming<'a, D> {
    pub(crate) fn new(command: &'a [u8], wanted: &'a mut WantedRows) -> Self {
        wanted.view.owner = const { Tag::of(D::NAME) };
        Self { command, wanted, database: PhantomData }
    }

    /// `C` must have the encoding of the database's `Command`, and may borrow.
    pub fn decode<C: Deserialize<'a>>(&self) -> Option<C> {
        wire::decode_as::<D::Command, C>(self.command).ok()
    }

    /// Says whether it has room for more keys.
    pub fn will_get(&mut self, key: &[u8]) -> bool {
        self.wanted.add(self.wanted.view.owner, key);
        !self.wanted.is_full()
    }

    /// A small value as it was some entries before, if it is in memory.
    pub fn peek<T: DeserializeOwned>(&self, key: &[u8]) -> Option<T> {
        let mut value = None;
        self.wanted.view.lend(key, |bytes| value = bytes.and_then(|it| wire::decode(it).ok()));
        value
    }
}

impl WantedRows {
    pub fn of(view: View) -> Self {
        Self { view, keys: Vec::new(), key_bytes: 0, is_for_prefetch: false }
    }

    pub fn for_prefetch(view: View) -> Self {
        Self { is_for_prefetch: true, ..Self::of(view) }
    }

    pub fn prefetch(&self) {
        for some in self.keys.chunks(PREFETCHED_TOGETHER) {
            let keys = SmallVec::<[_; PREFETCHED_TOGETHER]>::from_iter(some.iter().map(|it| &**it));
            self.view.snapshot.prefetch(&keys);
        }
    }

    /// It does nothing once this is full.
    pub fn add(&mut self, owner: Tag, key: &[u8]) {
        if !self.is_full() {
            self.key_bytes += key.len();
            self.keys.push(store_key(owner, key));
        }
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn is_full(&self) -> bool {
        self.keys.len() >= KEYS_MAX || self.key_bytes >= KEY_BYTES_MAX
    }

    /// Those that are only on the disk, in order. Among long keys there are none, since commands
    /// [read ahead](crate::Txn::read_ahead) for themselves there.
    pub fn into_cold(self) -> Self {
        let (store, mut cold) = (&self.view.snapshot, Vec::new());
        for some in self.keys.chunks(PREFETCHED_TOGETHER).filter(|_| !store.is_slow_to_seek()) {
            let keys = SmallVec::<[_; PREFETCHED_TOGETHER]>::from_iter(some.iter().map(|it| &**it));
            store.prefetch(&keys);
            cold.extend(some.iter().filter(|key| store.is_cold(key)).cloned());
        }
        cold.sort_unstable();
        cold.dedup();
        Self { keys: cold, ..self }
    }

    pub fn split(self, keys_each: usize) -> Vec<Self> {
        let part = |keys: &[StoreKey]| Self { keys: keys.into(), ..Self::of(self.view.clone()) };
        self.keys.chunks(keys_each).map(part).collect()
    }

    /// Leaves them in the store's cache. Apply meets any error again. *Slow.*
    pub fn fetch(self) {
        self.keys.chunks(FETCHED_TOGETHER).try_fold(0, |sum, some| {
            let bytes = self.view.snapshot.fetch(&Vec::from_iter(some.iter().map(|key| &key[..])));
            Some(sum + bytes.ok()?).filter(|&sum| sum < FETCHED_BYTES_MAX)
        });
    }
}
