//! How a database lays out its files' indexes and filters, and whether it keeps them in memory.
//!
//! A get that finds them pinned reads one block. Else it looks two to four parts up in the cache for
//! each file, and may have to read them. But a pinned part stays until its file is compacted, whatever
//! else needs the cache. So files are pinned only while keys are short, and the node's indexes all fit.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rocksdb::DB;
use rocksdb::properties::AGGREGATED_TABLE_PROPERTIES;

use super::block_cache::{BlockCache, IndexRoom};

/// A store has long keys if its index is larger than this, and its keys there are longer on average.
const SMALL_INDEX_BYTES: u64 = 4 << 20;
const SHORT_KEY_BYTES: u64 = 1024;
/// Indexes and filters of this size, for half a million keys, fit in any cache.
const FEW_KEYS_BYTES_MAX: u64 = 1 << 20;
/// An index in one piece has no list to measure. With short keys, its rows are this many times larger.
const ROWS_PER_INDEX_MIN: u64 = 32;
/// Files of longer keys may have small indexes, and be merged into one whose index has every key.
const PINNED_KEY_BYTES_MAX: u64 = 256;
/// While files are pinned, one get in so many leaves its blocks in the cache. The table above keeps
/// the row, so that is only for the indexes of earlier files.
const GETS_A_CACHED_ONE: u64 = 16;

/// A file's index and filter are read in parts. Every read needs the list of those, which has a key for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Layout {
    /// For many short keys. The parts are small, since a later start may have no room to pin them.
    Pinned,
    /// For short keys whose indexes outgrow the cache. A get then reads a part for each file.
    SmallParts,
    #[default]
    MediumParts,
    /// For long keys, whose lists would else take megabytes, and soon not fit in the cache.
    LargeParts,
}

impl Layout {
    fn part_bytes(self) -> u64 {
        match self {
            Self::Pinned | Self::SmallParts => 4 << 10,
            Self::MediumParts => 128 << 10,
            Self::LargeParts => 1 << 20,
        }
    }

    /// As RocksDB reads a table's options.
    pub fn table_options(self) -> String {
        let files = if self == Self::Pinned { "kAll" } else { "kNone" };
        let pinned = ["top_level_index", "partition", "unpartitioned"]
            .map(|kind| format!("{kind}_pinning={files}"))
            .join(";");
        format!("metadata_block_size={};metadata_cache_options={{{pinned}}}", self.part_bytes())
    }
}

/// One database's.
pub(super) struct Indexes {
    room: IndexRoom,
    /// Of the files that are written or opened next.
    layout: Mutex<Layout>,
    is_pinning: AtomicBool,
    has_long_keys: AtomicBool,
    /// e51ed8b wrote each file's index in one piece. Those pieces take at least this much.
    whole_bytes: AtomicU64,
    /// Of the keys over [`PINNED_KEY_BYTES_MAX`] that were written since the database was opened.
    longer_keys_bytes: AtomicU64,
    gets: AtomicU64,
}

impl Indexes {
    pub fn within(blocks: &Arc<BlockCache>) -> Self {
        let (layout, is_pinning, has_long_keys, whole_bytes, longer_keys_bytes, gets) =
            Default::default();
        let room = IndexRoom::within(blocks);
        Self { room, layout, is_pinning, has_long_keys, whole_bytes, longer_keys_bytes, gets }
    }

    pub fn layout(&self) -> Layout {
        *self.layout.lock()
    }

    pub fn has_long_keys(&self) -> bool {
        self.has_long_keys.load(Relaxed)
    }

    pub fn whole_bytes(&self) -> u64 {
        self.whole_bytes.load(Relaxed)
    }

    pub fn caches_next_get(&self) -> bool {
        !self.is_pinning.load(Relaxed)
            || self.gets.fetch_add(1, Relaxed).is_multiple_of(GETS_A_CACHED_ONE)
    }

    /// For each key of a new file.
    pub fn note_key(&self, key: &[u8]) {
        if key.len() as u64 > PINNED_KEY_BYTES_MAX {
            self.longer_keys_bytes.fetch_add(key.len() as u64, Relaxed);
        }
    }

    /// Stops pinning, before a file is taken in, if its keys may not fit. *Slow.*
    pub fn admit_noted_keys(&self, db: &DB) {
        if self.layout() == Layout::Pinned && !self.has_room_to_pin() {
            self.lay_out(db, Layout::SmallParts);
        }
    }

    /// Measures the files, and has the next ones laid out to suit. *Slow.*
    pub fn review(&self, db: &DB) {
        let Ok(Some(sums)) = db.property_value(AGGREGATED_TABLE_PROPERTIES) else { return };
        let sum = |name: &str| {
            let value = sums.split("; ").find(|it| it.starts_with(name))?.rsplit_once('=')?.1;
            value.parse::<u64>().ok()
        };
        let [row_bytes, index_bytes, list_bytes, parts] =
            ["data block size", "index block size", "top-level index size", "# index partitions"]
                .map(|name| sum(name).unwrap_or(0));
        let [filter_bytes, key_bytes, keys] =
            ["filter block size", "raw key size", "# entries"].map(|name| sum(name).unwrap_or(0));
        self.room.set((index_bytes + filter_bytes) as usize);
        let whole = index_bytes.saturating_sub(parts * 2 * Layout::LargeParts.part_bytes());
        self.whole_bytes.store(whole, Relaxed);
        let has_long_lists = list_bytes > parts * SHORT_KEY_BYTES;
        let are_long = index_bytes > SMALL_INDEX_BYTES
            && (has_long_lists || whole > row_bytes / ROWS_PER_INDEX_MIN);
        self.has_long_keys.store(are_long, Relaxed);
        let layout = if are_long {
            Layout::LargeParts
        } else if has_long_lists || index_bytes + filter_bytes < FEW_KEYS_BYTES_MAX {
            Layout::MediumParts
        } else if key_bytes <= keys * PINNED_KEY_BYTES_MAX && self.has_room_to_pin() {
            Layout::Pinned
        } else {
            Layout::SmallParts
        };
        self.lay_out(db, layout);
    }

    fn has_room_to_pin(&self) -> bool {
        self.room.would_all_fit_with(self.longer_keys_bytes.load(Relaxed) as usize)
    }

    fn lay_out(&self, db: &DB, layout: Layout) {
        let mut current = self.layout.lock();
        if std::mem::replace(&mut *current, layout) != layout {
            self.is_pinning.store(layout == Layout::Pinned, Relaxed);
            let table = format!("{{{}}}", layout.table_options());
            // It takes effect even if the disk has no room for RocksDB's note of it, which nobody reads.
            let _ = db.set_options(&[("block_based_table_factory", &table)]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RocksEngine, RocksStore, Store};

    const KEYS_A_FILE: u32 = 450_000;

    fn key(file: u8, number: u32) -> Vec<u8> {
        [&number.to_be_bytes()[..], &[file]].concat()
    }

    fn write(store: &RocksStore, keys: impl Iterator<Item = Vec<u8>>) {
        let keys = Vec::from_iter(keys);
        store.write(&mut keys.iter().map(|key| (&key[..], Some(&[][..])))).unwrap();
    }

    fn write_file(store: &RocksStore, file: u8) {
        write(store, (0..KEYS_A_FILE).map(|number| key(file, number)));
    }

    /// By this thread, of any file.
    fn reads() -> usize {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.split_whitespace().nth(5).unwrap().parse().unwrap()
    }

    #[test]
    fn a_get_is_one_read_as_soon_as_a_store_is_open() {
        let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(16 << 20));
        let open = || RocksStore::open(&engine, &folder.path().join("s1")).unwrap();
        let store = open();
        (0..4).for_each(|file| write_file(&store, file));
        drop(store);
        assert!(engine.blocks.cache.get_pinned_usage() < 1000);

        let store = open();
        let (snapshot, before) = (store.snapshot(), reads());
        for number in 0..1000 {
            assert!(snapshot.get(&key(number as u8 % 4, number * 397)).unwrap().is_some());
        }
        // A filter lets one key in a hundred pass by mistake.
        let reads = reads() - before;
        assert!(reads < 1050, "{reads} reads");
    }

    #[test]
    fn files_are_pinned_until_half_of_the_cache_is_taken() {
        let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(3 << 20));
        let store = RocksStore::open(&engine, &folder.path().join("s1")).unwrap();
        let pinned = [0, 1, 2, 3, 4].map(|file| {
            write_file(&store, file);
            engine.blocks.cache.get_pinned_usage()
        });
        assert!(pinned[2] > KEYS_A_FILE as usize && pinned[4] == pinned[2], "{pinned:?}");
    }

    #[test]
    fn a_file_of_long_keys_is_not_pinned_though_the_last_one_was() {
        let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(16 << 20));
        let store = RocksStore::open(&engine, &folder.path().join("s1")).unwrap();
        (0..2).for_each(|file| write_file(&store, file));
        assert_eq!(store.current().unwrap().indexes.layout(), Layout::Pinned);
        // Pairs that differ only in their last byte cannot be shortened.
        let long =
            |number: u16| [&(number / 2).to_be_bytes()[..], &[0; 32_000], &[number as u8]].concat();
        write(&store, (0..1000).map(long));
        assert!(engine.blocks.cache.get_pinned_usage() < 1000);
    }
}
