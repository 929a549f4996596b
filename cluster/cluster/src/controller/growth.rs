//! What a shard's size and load mean: how much it weighs, and when it should split. It only
//! decides.

use super::ControllerSettings;
use crate::ShardLoad;
use crate::placement::{COPIES, Layout, Placement, Weight};

/// A write is played on five nodes and a read on one, at about the same cost each time.
const READS_PER_WRITE: u64 = 5;
/// So much load, or so many bytes, weigh as much as a shard does by being there.
const LOAD_PER_REPLICA: u64 = 20_000;
const BYTES_PER_REPLICA: u64 = 8 << 30;
/// A split that left one half with this many times the other has met a hot key or a huge partition.
const LOPSIDED: u64 = 4;
/// Each second's load counts for one part in this many, so that a burst moves nothing.
const SMOOTHING: u64 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Bulk {
    pub bytes: u64,
    /// In reads a second, or their worth in writes.
    pub load: u64,
}

impl Bulk {
    /// `earlier` is from about a second before.
    pub fn measured(now: ShardLoad, earlier: Option<Self>) -> Self {
        let load = now.reads_per_second + now.writes_per_second * READS_PER_WRITE;
        let smoothed = earlier.map(|it| (it.load * (SMOOTHING - 1) + load) / SMOOTHING);
        Self { bytes: now.bytes, load: smoothed.unwrap_or(load) }
    }

    pub fn weight(self) -> Weight {
        let replica = Weight::IDLE.0;
        Weight(
            replica
                + replica * self.load / LOAD_PER_REPLICA
                + self.bytes / (BYTES_PER_REPLICA / replica),
        )
    }

    /// `sibling` is the other half of the last split that the shard had a part in.
    pub fn should_split(
        self,
        sibling: Option<Self>,
        (layout, placement): (&Layout, &Placement),
        settings: &ControllerSettings,
    ) -> bool {
        let is_over = |measure: fn(Self) -> u64, limit| {
            measure(self) > limit && sibling.is_none_or(|it| measure(it) * LOPSIDED > measure(self))
        };
        // Two shards on the same nodes are no less work than one.
        let is_idle = |&node: &_| {
            layout.is_open(node)
                && !placement.contains(node)
                && layout.burden(node).0 * LOPSIDED < self.weight().0
        };
        is_over(|it| it.bytes, settings.split_above_bytes)
            || (is_over(|it| it.load, settings.split_above_load)
                && layout.nodes().filter(is_idle).count() >= COPIES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::tests::{layout, on};

    fn splits(bulk: Bulk, sibling: Option<Bulk>, nodes: u32) -> bool {
        let layout = layout(nodes, |_| (0, 0), |_| Default::default());
        bulk.should_split(sibling, (&layout, &on(1..=5)), &Default::default())
    }

    #[test]
    fn a_shard_splits_by_size_anywhere_and_by_load_where_there_are_idle_nodes() {
        let kestrel = Bulk { bytes: 22 << 30, load: 40_000 };
        assert!(!splits(kestrel, None, 100));
        assert!(splits(Bulk { bytes: 40 << 30, ..kestrel }, None, 5));
        assert!(splits(Bulk { load: 400_000, ..kestrel }, None, 10));
        assert!(!splits(Bulk { load: 400_000, ..kestrel }, None, 9));
    }

    #[test]
    fn a_hot_key_is_not_split_again_and_again() {
        let load = |load| Bulk { bytes: 0, load };
        assert!(splits(load(400_000), Some(load(380_000)), 100));
        assert!(!splits(load(400_000), Some(load(20_000)), 100));
    }

    #[test]
    fn a_burst_hardly_counts() {
        let burst = ShardLoad { reads_per_second: 320_000, ..Default::default() };
        assert_eq!(Bulk::measured(burst, Some(Bulk::default())).weight(), Weight(2000));
    }
}
