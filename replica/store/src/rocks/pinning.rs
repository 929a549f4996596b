//! Whether a store's files hold on to their indexes and filters.
//!
//! A get otherwise looks two to four parts up in the cache for each file, under locks that all reading
//! threads share. But a pinned part stays until its file is compacted, whatever else needs the cache.
//! So a store pins its new files only while its keys are short, and the node's indexes all fit.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use rocksdb::DB;

/// Files of longer keys may have small indexes, and be merged into one whose index is as large as its rows.
const SHORT_KEY_BYTES_MAX: usize = 256;
const LONG_KEYS_BYTES_MAX: usize = 1 << 20;
/// While it pins, one get in so many leaves its blocks in the cache. The table above keeps the row, so
/// that is only for the indexes of earlier files.
const GETS_A_CACHED_ONE: usize = 16;

#[derive(Default)]
pub(super) struct Pinning {
    is_on: AtomicBool,
    /// Since the store was opened.
    long_keys_bytes: AtomicUsize,
    gets: AtomicUsize,
}

impl Pinning {
    /// For each key of a new file.
    pub fn note_key(&self, key: &[u8]) {
        if key.len() > SHORT_KEY_BYTES_MAX {
            self.long_keys_bytes.fetch_add(key.len(), Relaxed);
        }
    }

    /// Decides for the files that are opened from now on. *Slow.*
    pub fn review(&self, db: &DB, has_room: bool) {
        let is_on = has_room && self.long_keys_bytes.load(Relaxed) <= LONG_KEYS_BYTES_MAX;
        if self.is_on.swap(is_on, Relaxed) != is_on {
            let files = if is_on { "kAll" } else { "kNone" };
            let pinned = ["top_level_index", "partition", "unpartitioned"]
                .map(|kind| format!("{kind}_pinning={files}"))
                .join(";");
            let table = format!("{{metadata_cache_options={{{pinned}}}}}");
            // It takes effect even if the disk has no room for RocksDB's note of it.
            let _ = db.set_options(&[("block_based_table_factory", &table)]);
        }
    }

    pub fn is_on(&self) -> bool {
        self.is_on.load(Relaxed)
    }

    pub fn caches_next_get(&self) -> bool {
        !self.is_on() || self.gets.fetch_add(1, Relaxed).is_multiple_of(GETS_A_CACHED_ONE)
    }
}

#[cfg(test)]
mod tests {
    use crate::{RocksEngine, RocksStore, Store};

    /// How much is pinned after each of five files, of so many keys each.
    fn pinned_bytes(cache_bytes: usize, count: u32, key_bytes: usize) -> [usize; 5] {
        let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(cache_bytes));
        let store = RocksStore::open(&engine, &folder.path().join("s1")).unwrap();
        [0, 1, 2, 3, 4].map(|file| {
            let key = |number: u32| [&vec![file; key_bytes][..], &number.to_be_bytes()].concat();
            let keys = Vec::from_iter((0..count).map(key));
            store.write(&mut keys.iter().map(|key| (&key[..], Some(&[][..])))).unwrap();
            engine.blocks.cache.get_pinned_usage()
        })
    }

    #[test]
    fn files_of_short_keys_are_pinned_until_half_of_the_cache_is_taken() {
        let [first, second, .., last] = pinned_bytes(1 << 20, 150_000, 1);
        assert!(first > 150_000 && second > first + 150_000, "{first} and {second}");
        assert_eq!(last, second);
    }

    #[test]
    fn files_of_long_keys_are_not_pinned_though_there_is_room() {
        let [.., last] = pinned_bytes(512 << 20, 2000, 1000);
        assert!(last < 1000, "{last}");
    }
}
