//! Sizes and paces.

use std::time::Duration;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

#[derive(Clone, Debug)]
pub struct Settings {
    /// The size of a quiet node's files. They grow with the traffic, up to `file_bytes_max`.
    pub file_bytes_min: u64,
    pub file_bytes_max: u64,
    /// How many emptied files are kept for good, to be used again.
    pub spare_files: usize,
    /// Any more are removed once they have gone unused for this long. A busy node uses up what
    /// one trim frees before the next, and so never pays for removing files and making new ones.
    pub surplus_file_life: Duration,
    /// Above this traffic new files are not filled with zeros first, which would double it.
    pub zeroing_bytes_per_second_max: u64,
    /// A commit takes no further write once it is this large.
    pub commit_bytes_max: usize,
    /// A chunk takes no further record once it is this large. Its records share one checksum,
    /// so they are lost together.
    pub chunk_bytes_max: usize,
    /// A loglet's chunks within so much of a file share one index entry, and are read together.
    pub extent_bytes_max: u64,
    /// The memory for records that are already durable.
    pub cache_bytes_max: usize,
    /// For this long at most, damage to the very last commit would pass for a torn write.
    pub vouch_interval: Duration,
    /// The scrub checks `scrub_bytes` of records every `scrub_interval`.
    pub scrub_interval: Duration,
    pub scrub_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            file_bytes_min: 256 * KIB as u64,
            file_bytes_max: 32 * MIB as u64,
            spare_files: 2,
            surplus_file_life: Duration::from_secs(10),
            zeroing_bytes_per_second_max: 32 * MIB as u64,
            commit_bytes_max: 4 * MIB,
            chunk_bytes_max: 64 * KIB,
            extent_bytes_max: 256 * KIB as u64,
            cache_bytes_max: 16 * MIB,
            vouch_interval: Duration::from_secs(5),
            // 68 GB a day.
            scrub_interval: Duration::from_secs(10),
            scrub_bytes: 8 * MIB,
        }
    }
}

impl Settings {
    /// So small that a few kilobytes of records roll, recycle and leave the cache. For tests.
    pub fn tiny() -> Self {
        Self {
            file_bytes_min: 2 * KIB as u64,
            file_bytes_max: 8 * KIB as u64,
            surplus_file_life: Duration::from_millis(20),
            commit_bytes_max: 4 * KIB,
            chunk_bytes_max: 512,
            extent_bytes_max: 2 * KIB as u64,
            cache_bytes_max: 2 * KIB,
            vouch_interval: Duration::from_millis(500),
            scrub_interval: Duration::from_secs(1),
            ..Self::default()
        }
    }
}
