//! Decides which shards should split. It only decides.
//!
//! A shard splits if it is too large, or if it is too busy and there are idle nodes. And while the
//! cluster has too few shards to give every node one, the heaviest split far below those limits.

use std::cmp::Reverse;

use stratum_stack::Priority;
use stratum_types::{LogId, NodeId};

use super::ControllerSettings;
use super::plan::{Shard, nodes_in_flux};
use crate::placement::{Bulk, COPIES, Layout, Weight};

/// Under these parts of the limits, a shard is not worth splitting even for nodes that have nothing.
/// By default they are 64 MiB, and about 3,000 reads a second.
const SIZE_FLOOR_SHARE: u64 = 512;
const LOAD_FLOOR_SHARE: u64 = 64;
/// A split that gave one half less than one part in this many has met a hot key or a huge partition.
const LOPSIDED: u64 = 8;
/// A node is idle beside a shard that weighs this many times its burden.
const IDLE_SHARE: u64 = 4;

/// The last split that a shard had a part in.
#[derive(Clone, Copy, Debug)]
pub(super) struct LastSplit {
    /// Both halves, as they were then.
    pub whole: Bulk,
    /// As it is now, with all that it has given away since.
    pub other_half: Bulk,
}

impl Shard {
    /// After a lopsided split it must also have grown by half. So a hot key makes few empty shards,
    /// and yet no shard that grows stops splitting.
    fn is_over(&self, measure: fn(Bulk) -> u64, limit: u64) -> bool {
        let lopsided =
            self.last_split.filter(|it| measure(it.other_half) * LOPSIDED < measure(it.whole));
        measure(self.bulk) > limit.max(lopsided.map_or(0, |it| measure(it.whole) / 2 * 3))
    }
}

/// Heaviest first. `layout` has the shards on it. No node gets a part in two splits at once, so each
/// is checked against the room that the last has left.
pub(super) fn shards_to_split(
    layout: &Layout,
    shards: &[Shard],
    settings: &ControllerSettings,
) -> Vec<LogId> {
    let ControllerSettings { split_above_bytes, split_above_load, .. } = *settings;
    let is_large = |shard: &Shard, share| shard.is_over(|it| it.bytes, split_above_bytes / share);
    let is_hot = |shard: &Shard, share| shard.is_over(|it| it.load, split_above_load / share);
    let mut worthwhile = Vec::from_iter(shards.iter().filter(|it| {
        it.has_datasets && (is_large(it, SIZE_FLOOR_SHARE) || is_hot(it, LOAD_FLOOR_SHARE))
    }));
    worthwhile.sort_by_key(|it| Reverse((it.weight(), it.bulk.bytes)));

    let mut engaged = nodes_in_flux(shards);
    let (mut lacking, mut chosen) = (shards_lacking(layout, shards), Vec::new());
    for shard in worthwhile {
        // One that is not ready keeps its turn, or lighter ones would use up the nodes.
        let has_turn = lacking > 0 && !shard.is_pinned;
        lacking -= usize::from(has_turn);
        let is_due =
            has_turn || is_large(shard, 1) || is_hot(shard, 1) && has_idle_nodes(layout, shard);
        let nodes = shard.placement.nodes();
        if is_due && is_ready(layout, shard) && !nodes.iter().any(|it| engaged.contains(it)) {
            engaged.extend(nodes);
            chosen.push(shard.id);
        }
    }
    chosen
}

/// How many more shards could each have nodes of their own.
fn shards_lacking(layout: &Layout, shards: &[Shard]) -> usize {
    let has_own_nodes = |shard: &&Shard| {
        shard.is_anchored && shard.placement.servers.iter().all(|&node| layout.is_dedicated(node))
    };
    let copies = shards.iter().filter(|it| !has_own_nodes(it)).map(|it| it.placement.servers.len());
    layout.common_nodes().count().saturating_sub(copies.sum()) / COPIES
}

/// Two shards on the same nodes are no less work than one.
fn has_idle_nodes(layout: &Layout, shard: &Shard) -> bool {
    let is_idle = |&node: &NodeId| {
        !shard.placement.contains(node)
            && Weight(layout.burden(node).0 * IDLE_SHARE) < shard.weight()
    };
    layout.common_nodes().filter(is_idle).count() >= COPIES
}

fn is_ready(layout: &Layout, shard: &Shard) -> bool {
    let has_room = |&node: &NodeId| layout.fits(node, shard.bulk.bytes, Priority::Data);
    shard.moving.is_none()
        && !(shard.is_busy || shard.is_sweeping || shard.is_down)
        && shard.placement.servers.iter().all(|&node| layout.is_open(node))
        && shard.placement.replicas.iter().all(has_room)
}

#[cfg(test)]
mod tests;
