//! The pieces of a [`KeyIndex`](super::key_index::KeyIndex).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::packed_keys::{Cursor, PackedKeys};
use crate::Key;
use crate::contract::PASSED_AT_ONCE_MAX;

/// A page ends with the key that takes it to either. It is searched from its start.
const FULL_BYTES: usize = 1 << 10;
const FULL_KEYS: usize = 64;
/// A larger page, which only long keys make, is not kept.
const BYTES_MAX: usize = 8 << 10;
/// What a page costs besides its keys and its bounds.
const OVERHEAD: usize = 256;

/// All of the keys with `from <= key < until`, in order.
pub(super) struct Page {
    pub from: Key,
    pub until: Key,
    keys: PackedKeys,
    sum: u64,
    tombstones: usize,
    pub is_used: AtomicBool,
}

/// What a page takes over from those that it is made of.
#[derive(Clone, Copy, Default)]
pub(super) struct History {
    /// About how many keys have been deleted within its bounds.
    pub tombstones: usize,
    pub is_used: bool,
}

#[derive(Hash)]
pub(super) struct KeyChange<'a> {
    pub key: &'a [u8],
    pub exists: bool,
}

impl Page {
    fn new((from, until): (Key, Key), keys: PackedKeys, history: History) -> Self {
        let History { tombstones, is_used } = history;
        let page = Self { from, until, keys, sum: 0, tombstones, is_used: is_used.into() };
        Self { sum: page.checksum(), ..page }
    }

    pub fn keys(&self) -> Cursor<'_> {
        self.keys.cursor()
    }

    pub fn bytes(&self) -> usize {
        OVERHEAD + 2 * self.from.len() + self.until.len() + self.key_bytes()
    }

    pub fn is_intact(&self) -> bool {
        self.sum == self.checksum()
    }

    /// Whether the store below may have so many tombstones here that a seek is quicker than to pass them.
    pub fn hides_run(&self) -> bool {
        self.tombstones >= PASSED_AT_ONCE_MAX
    }

    fn key_bytes(&self) -> usize {
        self.keys.as_bytes().len()
    }

    fn checksum(&self) -> u64 {
        let bounds = [&self.from, &self.until].into_iter();
        bounds.fold(xxh3_64(self.keys.as_bytes()), |sum, bound| xxh3_64_with_seed(bound, sum))
    }

    fn has_all(&self, changes: &[KeyChange]) -> bool {
        let mut keys = self.keys();
        changes.iter().all(|change| keys.seek(change.key) == Some(change.key))
    }
}

/// Takes spans of keys in order. It cuts long ones into pages, and joins short ones that touch.
#[derive(Default)]
pub(super) struct PageWriter {
    pages: Vec<Arc<Page>>,
    /// These are of the page that is being written.
    from: Key,
    keys: PackedKeys,
    last_key: Vec<u8>,
    history: History,
}

impl PageWriter {
    pub fn begin(&mut self, from: &[u8], history: History) {
        (self.from, self.history) = (Key::from_slice(from), history);
    }

    pub fn add(&mut self, key: &[u8]) {
        if self.keys.len() >= FULL_KEYS || self.keys.as_bytes().len() >= FULL_BYTES {
            let history = self.history;
            self.end(key);
            self.begin(key, history);
        }
        self.pack(key);
    }

    pub fn end(&mut self, until: &[u8]) {
        let bounds = (std::mem::take(&mut self.from), Key::from_slice(until));
        let page = Page::new(bounds, self.keys.take(), self.history);
        self.last_key.clear();
        if page.bytes() <= BYTES_MAX {
            self.push(Arc::new(page));
        }
    }

    /// Writes an intact page, with the `changes` that lie within it.
    pub fn write_changed(&mut self, page: &Arc<Page>, changes: &[KeyChange]) {
        let deletions = changes.iter().filter(|change| !change.exists).count();
        if changes.is_empty() || deletions == 0 && page.has_all(changes) {
            return self.push(page.clone());
        }
        // New tombstones count as a use, so that they stay hidden while compaction gets to them.
        let is_used = deletions > 0 || page.is_used.load(Relaxed);
        self.begin(&page.from, History { tombstones: page.tombstones + deletions, is_used });
        let mut before = page.keys();
        for change in changes {
            self.add_until(&mut before, change.key);
            if before.key() == Some(change.key) {
                before.advance();
            }
            if change.exists {
                self.add(change.key);
            }
        }
        self.add_until(&mut before, &page.until);
        self.end(&page.until);
    }

    pub fn finish(self) -> Vec<Arc<Page>> {
        self.pages
    }

    fn add_until(&mut self, keys: &mut Cursor, until: &[u8]) {
        while let Some(key) = keys.key().filter(|key| *key < until) {
            self.add(key);
            keys.advance();
        }
    }

    fn pack(&mut self, key: &[u8]) {
        self.keys.push(&self.last_key, key);
        key.clone_into(&mut self.last_key);
    }

    fn push(&mut self, page: Arc<Page>) {
        let can_join = |last: &mut Arc<Page>| {
            last.keys.len() + page.keys.len() <= FULL_KEYS
                && last.key_bytes() + page.key_bytes() <= FULL_BYTES
                && last.until == page.from
        };
        let Some(last) = self.pages.pop_if(can_join) else { return self.pages.push(page) };
        let tombstones = (last.tombstones + page.tombstones).min(PASSED_AT_ONCE_MAX);
        let is_used = last.is_used.load(Relaxed) || page.is_used.load(Relaxed);
        self.begin(&last.from, History { tombstones, is_used });
        for mut keys in [last.keys(), page.keys()] {
            while let Some(key) = keys.key() {
                self.pack(key);
                keys.advance();
            }
        }
        self.end(&page.until);
    }
}

#[cfg(test)]
impl Page {
    pub fn spoilt(&self) -> Arc<Self> {
        let bounds = (self.from.clone(), self.until.clone());
        let mut page = Self::new(bounds, self.keys.clone(), History::default());
        page.keys.spoil();
        Arc::new(page)
    }
}
