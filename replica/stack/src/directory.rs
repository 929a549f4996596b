//! Datasets, and how they are spread over shards.

use serde::{Deserialize, Serialize};
use stratum_types::LogId;

use crate::{Configurable, Configuration, DueConfiguration, Failure, Tag, WallTime};

/// Begins a dataset's keys. It is never given to a second dataset, even one of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DatasetId(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dataset {
    pub id: DatasetId,
    /// In order, and covering every hash once.
    pub ranges: Vec<HashRange>,
    /// An earlier one had this name. That was removed before this one's ID was given out.
    #[serde(default)]
    pub is_successor: bool,
    #[serde(default)]
    pub created_at: WallTime,
    #[serde(default)]
    pub notes: Notes,
    /// The child shards among those that it was made on. They did not get their parts by a split.
    #[serde(default)]
    pub made_on_children: Vec<LogId>,
}

/// What the map says that every shard of a dataset has, or is about to have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    pub configuration: Configuration,
    /// Some shard may not have it yet.
    pub is_unsettled: bool,
    /// What is still filling it. No client finds it by name meanwhile. From format 8 on.
    #[serde(default)]
    pub operation: Option<Operation>,
}

/// Work that outlasts any one request. It is stored with what it works on, so that any node can take
/// its next step, and status can show it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// Random.
    pub id: u64,
    /// For operators, as in "a restore of ...".
    pub what: String,
    /// The last attempt at a recovery before it began. After another, what it wrote may be lost.
    pub last_recovery: Option<u32>,
}

impl Notes {
    /// Whether an operation is at its first step, which ends when the dataset gets settings.
    pub fn is_loading(&self) -> bool {
        self.operation.is_some() && self.configuration.revision == 0
    }
}

/// What one shard's own state says of a dataset.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetState {
    pub configuration: Configuration,
    /// No command for the dataset has changed anything here, so it may not have existed yet.
    pub is_untouched: bool,
}

/// The part of a dataset whose hashes lie in `first_hash..=last_hash`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashRange {
    pub first_hash: u64,
    pub last_hash: u64,
    pub shard: LogId,
}

impl Dataset {
    /// Gives each of `shards`, of which there must be some, an equal share of the hashes.
    pub fn spread(id: DatasetId, shards: &[LogId]) -> Self {
        assert!(!shards.is_empty(), "a dataset needs a shard");
        let boundary = |index: usize| ((index as u128) << 64) / shards.len() as u128;
        let ranges = shards.iter().enumerate().map(|(index, &shard)| HashRange {
            first_hash: boundary(index) as u64,
            last_hash: (boundary(index + 1) - 1) as u64,
            shard,
        });
        let (is_successor, created_at, notes, made_on_children) = Default::default();
        Self { id, ranges: ranges.collect(), is_successor, created_at, notes, made_on_children }
    }

    /// With the hashes of `parent` from `first_hash` up given to `child`, if it still has them.
    pub fn divided(mut self, parent: LogId, first_hash: u64, child: LogId) -> Option<Self> {
        let index = self.ranges.partition_point(|range| range.last_hash < first_hash);
        let range = self.ranges.get_mut(index).filter(|range| range.shard == parent)?;
        let last_hash = std::mem::replace(&mut range.last_hash, first_hash.checked_sub(1)?);
        self.ranges.insert(index + 1, HashRange { first_hash, last_hash, shard: child });
        Some(self)
    }

    /// What its shards have been given, or are being given.
    pub fn settings<D: Configurable>(&self) -> Result<D::Settings, Failure> {
        self.notes.configuration.settings::<D>()
    }

    /// What is still filling it, if it is unfinished.
    pub fn operation(&self) -> Option<&Operation> {
        self.notes.operation.as_ref()
    }

    /// What a shard that has gone back must have of it, if that has a part of it and it was ever changed.
    pub fn due_on(&self, shard: LogId, database: &str) -> Option<DueConfiguration> {
        let configuration = &self.notes.configuration;
        let is_due = *configuration != Configuration::default()
            && self.ranges.iter().any(|range| range.shard == shard);
        is_due.then(|| DueConfiguration {
            database: Tag::of(database),
            dataset: self.id,
            configuration: configuration.clone(),
        })
    }

    pub fn shard_of(&self, hash: u64) -> LogId {
        self.range_of(hash).shard
    }

    pub fn range_of(&self, hash: u64) -> HashRange {
        self.ranges[self.ranges.partition_point(|range| range.last_hash < hash)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spread_ranges_cover_every_hash_once() {
        for count in 1..=7 {
            let shards: Vec<_> = (0..count).map(LogId).collect();
            let dataset = Dataset::spread(DatasetId(1), &shards);
            let mut next = Some(0);
            for range in &dataset.ranges {
                assert_eq!(Some(range.first_hash), next);
                assert_eq!(dataset.shard_of(range.first_hash), range.shard);
                assert_eq!(dataset.shard_of(range.last_hash), range.shard);
                next = range.last_hash.checked_add(1);
            }
            assert_eq!(next, None);
        }
    }
}
