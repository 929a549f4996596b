//! The keys that a run of writes has changed, which are drained together. Their rows are in the table.
//!
//! A range finds a changed row by its key, which it has from the store below. So only the keys that
//! may be new are kept in order as they come. The drain sorts the rest, away from the writer.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use stratum_host::Host;

use super::created::Created;
use super::key_list::KeyList;
use super::pins::{Pin, Serial};
use super::pool::{BufferPool, PooledTable, Tally};
use crate::{Change, Direction, Key};

/// What a changed key costs besides its bytes, until it has been drained.
const KEY_OVERHEAD: usize = 184;
/// A list of changed keys takes no more once it is this long, so that none is slow to grow.
const LIST_BYTES: usize = 60 << 10;

/// A buffer as it was after one write.
#[derive(Clone)]
pub(super) struct Buffer {
    /// It has the writes after this.
    pub after: Serial,
    pub len: usize,
    pub bytes: usize,
    /// Later writes add to these.
    keys: Arc<Keys>,
}

struct Keys {
    /// Each once, in the order in which they were first changed.
    changed: Mutex<Vec<Arc<KeyList>>>,
    /// Those that were given a value, and were not known to have one.
    created: Arc<Created>,
    /// How many the drain has passed on.
    drained: AtomicUsize,
    bytes: Tally,
}

fn cost((key, value): Change) -> usize {
    KEY_OVERHEAD + 3 * key.len() + value.map_or(0, <[u8]>::len)
}

impl Buffer {
    pub fn new(host: &Host, pool: &BufferPool, after: Serial) -> Self {
        let (changed, drained) = Default::default();
        let (created, bytes) = (Created::new(host), pool.new_buffer_tally());
        let keys = Arc::new(Keys { changed, created, drained, bytes });
        Self { after, len: 0, bytes: 0, keys }
    }

    /// Makes a write, as [`Table::write`](super::table::Table::write) does. It is only for a buffer's latest copy.
    pub fn write(&mut self, table: &PooledTable, pin: &Pin, changes: &[Change]) -> usize {
        let (mut changed, mut created) = (Vec::new(), Vec::new());
        let added_bytes =
            table.write(pin, changes, table.pool.stores(), |change @ (key, value), before| {
                self.bytes += cost(change);
                match before.filter(|before| before.since > self.after) {
                    Some(own) => self.bytes = self.bytes.saturating_sub(cost(own.row.change())),
                    None => changed.push(key),
                }
                if value.is_some() && !before.is_some_and(|before| before.row.has_value()) {
                    created.push(key);
                }
            });
        self.len += changed.len();
        self.keys.bytes.set(self.bytes);
        self.keys.add_changed(&changed);
        self.keys.created.add(&created);
        added_bytes
    }

    /// Its keys are the first `len` of these.
    pub fn changed_keys(&self) -> Vec<Arc<KeyList>> {
        self.keys.changed.lock().clone()
    }

    /// See [`Created::within`].
    pub fn created_keys(
        &self,
        bounds: (&[u8], &[u8]),
        direction: Direction,
    ) -> Option<impl Iterator<Item = Key> + use<'_>> {
        self.keys.created.within(bounds, direction)
    }

    pub fn note_drained(&self, keys: usize) {
        self.keys.drained.store(keys, Relaxed);
    }

    /// From 0 to 1.
    pub fn part_drained(&self) -> f64 {
        self.keys.drained.load(Relaxed) as f64 / self.len.max(1) as f64
    }
}

impl Keys {
    fn add_changed(&self, mut keys: &[&[u8]]) {
        let mut lists = self.changed.lock();
        while !keys.is_empty() {
            let has_room = |list: &KeyList| list.as_bytes().len() < LIST_BYTES;
            let mut last = lists.pop_if(|list| has_room(list)).unwrap_or_default();
            let list = Arc::make_mut(&mut last);
            while has_room(list)
                && let Some(key) = keys.split_off_first()
            {
                list.push(key);
            }
            lists.push(last);
        }
    }
}

#[cfg(test)]
impl Buffer {
    pub fn spoil_keys(&self) {
        self.keys.changed.lock().iter_mut().for_each(|list| Arc::make_mut(list).spoil());
    }
}
