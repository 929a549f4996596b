//! A shard's size and load, and what they weigh.

use serde::{Deserialize, Serialize};

use super::Weight;
use crate::ShardLoad;

/// A write is played on five nodes and a read on one, at about the same cost each time.
const READS_PER_WRITE: u64 = 5;
/// So much load, or so many bytes, weigh as much as a shard does by being there.
const LOAD_PER_REPLICA: u64 = 20_000;
const BYTES_PER_REPLICA: u64 = 8 << 30;
/// Each second's load counts for one part in this many, so that a burst moves nothing.
const SMOOTHING: u64 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bulk {
    pub bytes: u64,
    /// In reads a second, or their worth in writes.
    pub load: u64,
}

impl Bulk {
    pub fn of(now: ShardLoad) -> Self {
        let load = now.reads_per_second + now.writes_per_second * READS_PER_WRITE;
        Self { bytes: now.bytes, load }
    }

    /// `earlier` is from about a second before.
    pub fn smoothed(self, earlier: Self) -> Self {
        Self { load: (earlier.load * (SMOOTHING - 1) + self.load) / SMOOTHING, ..self }
    }

    pub fn weight(self) -> Weight {
        Weight(self.leaders_weight().0 + self.bytes / (BYTES_PER_REPLICA / Weight::IDLE.0))
    }

    /// What it costs to lead the shard, which does not depend on its size.
    pub fn leaders_weight(self) -> Weight {
        Weight(Weight::IDLE.0 + Weight::IDLE.0 * self.load / LOAD_PER_REPLICA)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_hardly_counts() {
        let burst = ShardLoad { reads_per_second: 320_000, ..Default::default() };
        assert_eq!(Bulk::of(burst).smoothed(Bulk::default()).weight(), Weight(2000));
    }
}
