//! What all of a node's stores share, and how each is tuned.

use rocksdb::{BlockBasedOptions, Cache, DBCompressionType, LogLevel, Options};

/// One cache of blocks and one set of background threads for every store on a node.
#[derive(Clone)]
pub struct RocksEngine {
    blocks: Cache,
}

impl RocksEngine {
    pub fn new(cache_bytes_max: usize) -> Self {
        Self { blocks: Cache::new_lru_cache(cache_bytes_max) }
    }

    pub(super) fn options(&self) -> Options {
        let mut table = BlockBasedOptions::default();
        table.set_block_cache(&self.blocks);
        table.set_bloom_filter(10.0, false);

        let mut options = Options::default();
        options.set_block_based_table_factory(&table);
        options.set_compression_type(DBCompressionType::None);

        options.set_level_zero_file_num_compaction_trigger(6);
        options.set_max_bytes_for_level_base(1 << 30);
        options.set_max_background_jobs(4);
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
