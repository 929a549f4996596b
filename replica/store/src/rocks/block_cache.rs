//! The one cache of blocks that a node's stores share.
//!
//! The table above caches rows better. And a compaction passes all that it writes through this cache,
//! which then fills whatever memory it is allowed. So beyond a quarter of its memory, it takes only
//! what the files' indexes and filters need, and leaves the rest to rows.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use rocksdb::{Cache, LruCacheOptions};

/// The cache has few shards, since each must hold several of the largest blocks.
const SHARD_BITS_MAX: u32 = 3;
const SHARD_BYTES_MIN: usize = 16 << 20;
/// RocksDB favours indexes and filters in half of its cache.
const BYTES_AN_INDEX_BYTE: usize = 2;
/// It always keeps this fraction of its memory, up to a limit.
const SHARE_KEPT: usize = 4;
const KEPT_BYTES_MAX: usize = SHARD_BYTES_MIN << SHARD_BITS_MAX;

pub(super) struct BlockCache {
    pub cache: Cache,
    pub bytes_max: usize,
    pub spare_bytes: Arc<AtomicUsize>,
    /// Of all stores' indexes and filters.
    index_bytes: Mutex<usize>,
}

impl BlockCache {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        let mut options = LruCacheOptions::default();
        let shards = (bytes_max / SHARE_KEPT / SHARD_BYTES_MIN).max(1);
        options.set_num_shard_bits(shards.ilog2().min(SHARD_BITS_MAX) as i32);
        let (cache, (spare_bytes, index_bytes)) =
            (Cache::new_lru_cache_opts(&options), Default::default());
        let blocks = Self { cache, bytes_max, spare_bytes, index_bytes };
        blocks.resize_for(0);
        Arc::new(blocks)
    }

    fn resize_for(&self, index_bytes: usize) {
        let bytes_min = (self.bytes_max / SHARE_KEPT).clamp(SHARD_BYTES_MIN, KEPT_BYTES_MAX);
        let bytes = (bytes_min + BYTES_AN_INDEX_BYTE * index_bytes).min(self.bytes_max);
        self.spare_bytes.store(self.bytes_max - bytes, Relaxed);
        self.cache.clone().set_capacity(bytes);
    }
}

/// Room in the cache for one database's indexes and filters, until this is dropped.
pub(super) struct IndexRoom {
    blocks: Arc<BlockCache>,
    bytes: AtomicUsize,
}

impl IndexRoom {
    pub fn within(blocks: &Arc<BlockCache>) -> Self {
        Self { blocks: blocks.clone(), bytes: 0.into() }
    }

    pub fn set(&self, bytes: usize) {
        let mut total = self.blocks.index_bytes.lock();
        *total = *total + bytes - self.bytes.swap(bytes, Relaxed);
        self.blocks.resize_for(*total);
    }

    /// Whether the cache could hold the indexes and filters of all stores, and so many bytes more.
    pub fn would_all_fit_with(&self, bytes: usize) -> bool {
        BYTES_AN_INDEX_BYTE * (*self.blocks.index_bytes.lock() + bytes) <= self.blocks.bytes_max
    }
}

impl Drop for IndexRoom {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_leaves_to_rows_what_the_stores_indexes_do_not_need() {
        let blocks = BlockCache::new(512 << 20);
        let spare_mib = || blocks.spare_bytes.load(Relaxed) >> 20;
        let [small, large] = [(); 2].map(|()| IndexRoom::within(&blocks));
        assert_eq!(spare_mib(), 384);
        small.set(10 << 20);
        assert_eq!(spare_mib(), 364);
        large.set(1 << 30);
        assert_eq!(spare_mib(), 0);
        drop(large);
        assert_eq!(spare_mib(), 364);
        assert_eq!(BlockCache::new(10 << 20).spare_bytes.load(Relaxed), 0);
    }
}
