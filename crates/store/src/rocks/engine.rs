//! What all of a node's stores share, and how each is tuned.

use rocksdb::{BlockBasedOptions, Cache, DBCompressionType, LogLevel, Options, WriteBufferManager};

const MEMTABLE_BYTES: usize = 64 << 20;

/// One memory budget and one set of background threads for every store on a node.
#[derive(Clone)]
pub struct RocksEngine {
    blocks: Cache,
    memtables: WriteBufferManager,
}

impl RocksEngine {
    /// `memory_bytes` is a ceiling, shared between caches and memtables; none is taken up front.
    pub fn new(memory_bytes: usize) -> Self {
        Self {
            blocks: Cache::new_lru_cache(memory_bytes / 2),
            memtables: WriteBufferManager::new_write_buffer_manager(memory_bytes / 2, false),
        }
    }

    pub(super) fn options(&self) -> Options {
        let mut table = BlockBasedOptions::default();
        table.set_block_cache(&self.blocks);
        table.set_bloom_filter(10.0, false);

        let mut options = Options::default();
        options.set_block_based_table_factory(&table);
        options.set_write_buffer_manager(&self.memtables);
        options.set_write_buffer_size(MEMTABLE_BYTES);
        options.set_max_write_buffer_number(4);
        options.set_allow_concurrent_memtable_write(false);
        options.set_compression_type(DBCompressionType::None);
        options.set_bottommost_compression_type(DBCompressionType::Lz4);

        // With the defaults, a long burst of writes stalls on level 0.
        options.set_level_zero_slowdown_writes_trigger(60);
        options.set_level_zero_stop_writes_trigger(100);
        options.set_max_bytes_for_level_base(1 << 30);
        options.set_max_background_jobs(4);
        options.set_max_subcompactions(2);
        // Small steady writes, so that the log's fsync never queues behind a whole file.
        options.set_bytes_per_sync(1 << 20);

        // An idle store should cost no disk, thread or wake-up.
        options.set_manifest_preallocation_size(0);
        options.set_max_file_opening_threads(1);
        options.set_stats_dump_period_sec(0);
        options.set_stats_persist_period_sec(0);
        options.set_log_level(LogLevel::Warn);
        options.set_keep_log_file_num(2);
        options
    }
}
