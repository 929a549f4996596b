//! All that the frontend of a sharded database knows of the cluster.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use stratum_types::LogId;

use crate::{Condition, Configuration, Database, Failure, FailureKind, Handle, Place, WallTime};

/// A child shard begins within moments of its parent's refusing, unless it needs a snapshot.
const CHILD_WAIT_MAX: Duration = Duration::from_millis(200);

/// Says where a database's datasets (tables, say) are, as one node sees it.
#[async_trait]
pub trait Directory<D: Database>: Send + Sync {
    /// Spreads a new dataset over `shards` shards, or over the cluster's usual number if that is
    /// zero. Returns false, and changes nothing, if there already is one of this name.
    async fn create(&self, name: &str, shards: u32) -> Result<bool, Failure>;

    /// Cheap, and possibly out of date.
    fn find(&self, name: &str) -> Option<Arc<Dataset>>;

    /// Like [`find`](Self::find), for all of them, by name.
    fn list(&self) -> Vec<(String, Arc<Dataset>)>;

    /// Replaces a dataset's notes, if it still has this ID and the `old` ones. Says whether it did.
    async fn annotate(
        &self,
        name: &str,
        id: DatasetId,
        old: &Notes,
        new: &Notes,
    ) -> Result<bool, Failure>;

    /// Frees a name, if the dataset with this ID still has it. Its shards must have stopped serving
    /// it, since other nodes hear of this late.
    async fn remove(&self, name: &str, id: DatasetId) -> Result<(), Failure>;

    /// Waits until [`find`](Self::find) knows of every change that was made before this call.
    async fn refresh(&self) -> Result<(), Failure>;

    /// Says why this node is not caught up and serving, if it is not.
    async fn check_health(&self) -> Result<(), Failure>;

    /// This node's replica of a shard, in whatever condition. Cheap.
    fn replica(&self, shard: LogId) -> Option<Handle<D>>;

    /// The frontends of the nodes that have a replica of a shard. Only ever a hint.
    fn frontends(&self, shard: LogId) -> Frontends;

    /// This node's frontend, as [`frontends`](Self::frontends) would name it.
    fn own_frontend(&self) -> &str;

    /// The replica to try next when that of `shard` does not own `place`. A split's child shard
    /// begins on the same nodes, so there is one here unless this node's map is far behind.
    async fn child(&self, shard: LogId, place: Place) -> Result<Handle<D>, Failure> {
        let view = self.replica(shard).and_then(|replica| replica.read_stale().ok());
        let child = view.and_then(|view| self.replica(view.ownership().child(place)?));
        let gone = || {
            FailureKind::Unavailable.because(format!(
                "{shard} no longer has this, after a split or a drop; retry shortly"
            ))
        };
        let child = child.ok_or_else(gone)?;
        let is_begun = |now: &Condition| now.view().is_ok_and(|it| !it.ownership().is_undivided());
        let begun = async { child.replica().condition().wait_for(is_begun).await.is_ok() };
        child.host().timeout(CHILD_WAIT_MAX, begun).await.map_err(|_| gone())?;
        Ok(child)
    }
}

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
}

/// What the map says that every shard of a dataset has, or is about to have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    pub configuration: Configuration,
    /// Some shard may not have it yet.
    pub is_unsettled: bool,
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

/// Addresses as `host:port`, best first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontends {
    /// Clients spread their reads over all of these, so list only those that read cheaply.
    pub readers: Vec<String>,
    /// Every replica, since any of them takes writes.
    pub writers: Vec<String>,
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
        let (is_successor, created_at, notes) = Default::default();
        Self { id, ranges: ranges.collect(), is_successor, created_at, notes }
    }

    /// With the hashes of `parent` from `first_hash` up given to `child`, if it still has them.
    pub fn divided(mut self, parent: LogId, first_hash: u64, child: LogId) -> Option<Self> {
        let index = self.ranges.partition_point(|range| range.last_hash < first_hash);
        let range = self.ranges.get_mut(index).filter(|range| range.shard == parent)?;
        let last_hash = std::mem::replace(&mut range.last_hash, first_hash.checked_sub(1)?);
        self.ranges.insert(index + 1, HashRange { first_hash, last_hash, shard: child });
        Some(self)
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
