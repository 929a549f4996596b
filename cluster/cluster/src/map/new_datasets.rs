//! Chooses the shards of a new dataset: empty ones, then new ones on a large cluster's idle nodes, and
//! then those that have the least to do and the fewest datasets.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_log::MetaError;
use stratum_stack::{Feature, Format};
use stratum_types::{LogId, NodeId};

use super::{Map, Purpose, ShardRecord};
use crate::fleet::Census;
use crate::placement::{Bulk, COPIES, Weight};
use crate::{Node, ShardLoad};

/// A call costs several times more on a quiet shard than on a busy one, so a dataset begins on few.
/// Splits give it more as it grows or gets busy.
pub(crate) const FIRST_SHARDS_MAX: u32 = 8;
const ANSWER_WAIT: Duration = Duration::from_millis(400);
/// What a dataset is expected to add to a shard. Without it, all that are made before any is filled
/// would go to the same one.
const DATASET_WEIGHT: u64 = Weight::IDLE.0 / 20;

impl Node {
    /// In order of their IDs.
    pub(super) async fn shards_with_room(&self, count: usize) -> Result<Vec<LogId>, MetaError> {
        let meta_members = self.meta().status().members;
        let known = self.map().shards_for_datasets();
        let mut shards = known.clone();
        let datasets = self.map().dataset_counts();
        let empty = shards.iter().filter(|shard| !datasets.contains_key(shard)).count();
        let new_max = self.map().idle_groups(&meta_members);
        let reused = empty.clamp(count.saturating_sub(new_max), count);
        let is_child = |shard: LogId| self.map().ancestors(shard).next().is_some();
        if shards.len() > reused || shards.iter().copied().any(is_child) {
            let (mut census, nodes) =
                (Census::default(), Vec::from_iter(self.map().nodes.keys().copied()));
            census.take(self.peers(), &nodes, ANSWER_WAIT).await;
            let reports = census.reports();
            let heard = |shard| reports.get(&shard).into_iter().flat_map(BTreeMap::values);
            let is_down = |shard| !heard(shard).any(|it| it.is_serving(true));
            // A child shard must take an entry first.
            shards.retain(|&shard| !(is_down(shard) && is_child(shard)));
            shards.sort_by_cached_key(|&shard| {
                let weight = Bulk::of(ShardLoad::of_all(heard(shard).copied())).weight();
                let is_full = heard(shard).any(|it| it.refused.is_some());
                let datasets = datasets.get(&shard).copied().unwrap_or(0);
                (is_down(shard), is_full, weight.0 / DATASET_WEIGHT + datasets)
            });
            shards.truncate(reused);
        }
        let indexes = self.map().first_dataset_shard()..;
        // One that has been made since the choice is as good as new.
        let is_unused = |it: &Purpose| self.find_shard(it).is_none_or(|id| !known.contains(&id));
        let unused = indexes.map(Purpose::Databases).filter(is_unused);
        let missing = Vec::from_iter(unused.take(count - shards.len()));
        shards.extend(self.ensure_shards(&missing).await?);
        shards.sort();
        Ok(shards)
    }
}

impl Map {
    /// How many shards a dataset gets if its creator names no number, once the cluster is founded.
    pub fn first_shards(&self) -> Option<u32> {
        let cluster = self.cluster.as_ref()?;
        let is_capped = !cluster.is_uncapped && self.format.has(Feature::FiveReplicas);
        Some(cluster.shards_per_dataset.min(if is_capped { FIRST_SHARDS_MAX } else { u32::MAX }))
    }

    /// How many new shards could each have nodes that hold nothing. A small cluster leaves those to splits.
    fn idle_groups(&self, meta_members: &[NodeId]) -> usize {
        if !self.is_large() {
            return 0;
        }
        let mut layout = self.filled_layout(|_| false);
        self.dedicate_nodes(&mut layout, meta_members);
        layout.common_nodes().filter(|&node| layout.burden(node) == Weight(0)).count() / COPIES
    }

    /// How many datasets have a part on each shard that has any.
    pub fn dataset_counts(&self) -> BTreeMap<LogId, u64> {
        let (datasets, mut counts) =
            (self.datasets.values().flat_map(BTreeMap::values), BTreeMap::new());
        for range in datasets.flat_map(|dataset| &dataset.ranges) {
            *counts.entry(range.shard).or_default() += 1;
        }
        counts
    }

    fn shards_for_datasets(&self) -> Vec<LogId> {
        let (first, can_admit) = (self.first_dataset_shard(), self.format >= Format::Third);
        let is_eligible = |&(&id, record): &(&LogId, &ShardRecord)| {
            matches!(record.purpose, Purpose::Databases(index) if index >= first)
                && (record.lineage.parent.is_none() || can_admit && self.split_making(id).is_none())
        };
        self.shards.iter().filter(is_eligible).map(|(&id, _)| id).collect()
    }
}
