//! What all of a node's stores share, and how each is tuned.

use std::sync::Arc;

use rocksdb::{BlockBasedOptions, Cache, CompactionDecision, DBCompressionType, LogLevel, Options};

use super::paced_deleter::PacedDeleter;
use super::throttle::Throttle;

/// How many unmerged files start a compaction.
pub(super) const UNMERGED_FILES: u64 = 6;

/// One cache of blocks and one set of background threads for every store on a node.
#[derive(Clone)]
pub struct RocksEngine {
    blocks: Cache,
    pub(super) throttle: Arc<Throttle>,
    pub(super) paced_deleter: PacedDeleter,
}

impl RocksEngine {
    pub fn new(cache_bytes_max: usize) -> Self {
        let blocks = Cache::new_lru_cache(cache_bytes_max);
        Self { blocks, throttle: Arc::default(), paced_deleter: PacedDeleter::default() }
    }

    pub(super) fn options(&self) -> Options {
        let mut table = BlockBasedOptions::default();
        table.set_block_cache(&self.blocks);
        table.set_bloom_filter(10.0, false);
        // The index is in memory, and would otherwise repeat whatever prefix the keys share.
        table.set_index_block_restart_interval(16);

        // Else each file that is being written takes 70 MB, however little it will hold.
        let options = Options::default().get_options_from_string("allow_fallocate=false");
        let mut options = options.expect("RocksDB has that option");
        options.set_block_based_table_factory(&table);
        options.set_compression_type(DBCompressionType::None);

        options.set_level_zero_file_num_compaction_trigger(UNMERGED_FILES as i32);
        options.set_max_bytes_for_level_base(1 << 30);
        options.set_max_background_jobs(4);
        // Small steady writes, so that the log's fsync never queues behind a whole file.
        options.set_bytes_per_sync(1 << 20);
        let throttle = self.throttle.clone();
        options.set_compaction_filter("throttle", move |_, key: &[u8], value: &[u8]| {
            throttle.pass(key.len() + value.len());
            CompactionDecision::Keep
        });
        // Else the last reader of a file deletes it, on a thread that serves requests.
        options.set_avoid_unnecessary_blocking_io(true);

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
