//! Chooses the shards of a new dataset: those that have the least to do, and the fewest datasets.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_log::MetaError;
use stratum_stack::Format;
use stratum_types::LogId;

use super::{Map, Purpose, ShardRecord};
use crate::fleet::Census;
use crate::placement::{Bulk, Weight};
use crate::{Node, ShardLoad};

const ANSWER_WAIT: Duration = Duration::from_millis(400);
/// What a dataset is expected to add to a shard. Without it, all that are made before any is filled
/// would go to the same one.
const DATASET_WEIGHT: u64 = Weight::IDLE.0 / 20;

impl Node {
    /// In order of their IDs. It makes new shards only if there are too few.
    pub(super) async fn shards_with_room(&self, count: usize) -> Result<Vec<LogId>, MetaError> {
        let mut shards = self.map().shards_for_datasets();
        let is_child = |shard: LogId| self.map().ancestors(shard).next().is_some();
        if shards.len() > count || shards.iter().copied().any(is_child) {
            let (mut census, nodes) =
                (Census::default(), Vec::from_iter(self.map().nodes.keys().copied()));
            census.take(self.peers(), &nodes, ANSWER_WAIT).await;
            let (reports, datasets) = (census.reports(), self.map().dataset_counts());
            let heard = |shard| reports.get(&shard).into_iter().flat_map(BTreeMap::values);
            let is_down = |shard| !heard(shard).any(|it| it.is_serving(true));
            // A child shard must take an entry first.
            shards.retain(|&shard| !(is_down(shard) && is_child(shard)));
            shards.sort_by_cached_key(|&shard| {
                let loads = heard(shard).filter_map(|it| Some(it.playing.as_ref()?.load));
                let weight = Bulk::of(ShardLoad::of_all(loads)).weight();
                let is_full = heard(shard).any(|it| it.refused.is_some());
                let datasets = datasets.get(&shard).copied().unwrap_or(0);
                (is_down(shard), is_full, weight.0 / DATASET_WEIGHT + datasets)
            });
            shards.truncate(count);
        }
        let indexes = self.map().first_dataset_shard()..;
        let is_chosen = |it: &Purpose| self.find_shard(it).is_some_and(|id| shards.contains(&id));
        let others = indexes.map(Purpose::Databases).filter(|it| !is_chosen(it));
        let missing = Vec::from_iter(others.take(count - shards.len()));
        shards.extend(self.ensure_shards(&missing).await?);
        shards.sort();
        Ok(shards)
    }
}

impl Map {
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
