//! Restore points, as the archive has them:
//!
//! ```text
//! points/FIRST-LAST-FROM-UNTIL-GAP-COMPLETE   a Batch of points
//! points-head                                 the last two batches, so that a loss shows
//! maps/NUMBER                                 the map of that point, and of later ones that name it
//! printed                                     the last point that `backup wait` has found whole
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use stratum_layers::points::Cut;
use stratum_services::backup::{BackupError, Catalogs, End, Vault};
use stratum_stack::{Mark, WallTime};
use stratum_types::LogId;

use super::unless_lost;

const FOLDER: &str = "points";
const HEAD: &str = "points-head";
pub(super) const PRINTED: &str = "printed";
const READS_AT_ONCE: usize = 32;
/// Each takes a listing of its log, which may be long.
const LISTINGS_AT_ONCE: usize = 4;

/// What a power cut at one instant could have left, but for the shards that are behind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedPoint {
    /// It grows, and is used once.
    pub number: u64,
    /// The true time had not passed this at the instant, unless most clocks were behind.
    pub label: WallTime,
    pub(super) map: u64,
    /// For each shard of the map. There is none if nothing is known of it.
    pub(super) cuts: BTreeMap<LogId, Option<Cut>>,
    /// The number of the one that was stored before it, so that a loss shows. It is zero before format 9.
    pub(super) previous: u64,
}

/// Names some consecutive points, whose labels grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Batch {
    pub first: u64,
    pub last: u64,
    pub from: WallTime,
    pub until: WallTime,
    /// Two points that are further apart than this have a gap between them.
    pub gap: Duration,
    /// How many have no shard behind.
    pub complete: u64,
}

/// Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Head {
    pub batches: Vec<Batch>,
}

/// How far each shard has been shipped, by its leader's word.
pub(super) struct Ends(pub BTreeMap<LogId, Option<End>>);

impl SavedPoint {
    pub fn behind(&self) -> impl Iterator<Item = LogId> {
        self.cuts.keys().copied().filter(|&shard| self.exact_mark(shard).is_none())
    }

    pub(super) fn exact_mark(&self, shard: LogId) -> Option<Mark> {
        self.cuts.get(&shard)?.filter(|cut| !cut.is_behind).map(|cut| cut.mark)
    }

    /// Fails unless it is whole. It goes by the objects' names, and holds few listings at a time.
    pub(super) async fn check_listed(self, vault: Vault) -> Result<(), BackupError> {
        let check = |shard: LogId| {
            let (vault, mark) = (vault.clone(), self.exact_mark(shard));
            async move {
                let mark =
                    mark.ok_or_else(|| BackupError::Refused(format!("{shard} is behind")))?;
                Catalogs::new(vault.clone()).recipe(shard, mark).await?.check_listed(&vault).await
            }
        };
        stream::iter(Vec::from_iter(self.cuts.keys().copied().map(check)))
            .buffered(LISTINGS_AT_ONCE)
            .try_collect()
            .await
    }
}

impl Batch {
    pub fn of(points: &[SavedPoint], gap: Duration) -> Self {
        let (first, last) = (&points[0], &points[points.len() - 1]);
        let complete = points.iter().filter(|it| it.behind().next().is_none()).count() as u64;
        Self {
            first: first.number,
            last: last.number,
            from: first.label,
            until: last.label,
            gap,
            complete,
        }
    }

    /// Whether their names show that there is no gap among the complete points of this and the `next`.
    pub fn surely_adjoins(&self, next: &Self) -> bool {
        let is_full = |it: &Self| it.complete == it.last - it.first + 1;
        let first = if is_full(self) { self.until } else { self.from };
        let last = if is_full(next) { next.from } else { next.until };
        self.gap == next.gap && self.until <= next.from && last - first <= self.gap
    }

    /// By number.
    pub async fn list(vault: &Vault) -> Result<Vec<Self>, BackupError> {
        let parse = |[first, last, from, until, gap, complete]: [u64; 6]| {
            let (from, until, gap) = (WallTime(from), WallTime(until), Duration::from_millis(gap));
            Self { first, last, from, until, gap, complete }
        };
        Ok(vault.list(FOLDER).await?.into_iter().map(parse).collect())
    }

    pub async fn read(self, vault: &Vault) -> Result<Vec<SavedPoint>, BackupError> {
        vault.get(&self.name()).await
    }

    pub async fn write(self, vault: &Vault, points: &[SavedPoint]) -> Result<(), BackupError> {
        vault.put(&self.name(), &points).await
    }

    pub fn name(self) -> String {
        let gap = self.gap.as_millis() as u64;
        Vault::name(FOLDER, &[self.first, self.last, self.from.0, self.until.0, gap, self.complete])
    }
}

impl Head {
    /// It is empty if it is lost.
    pub async fn read(vault: &Vault) -> Result<Self, BackupError> {
        Ok(unless_lost(vault.get(HEAD).await)?.unwrap_or_default())
    }

    pub async fn write(&self, vault: &Vault) -> Result<(), BackupError> {
        vault.put(HEAD, self).await
    }

    pub fn last(&self) -> Option<Batch> {
        self.batches.last().copied()
    }

    pub fn followed_by(&self, batch: Batch) -> Self {
        Self {
            batches: self.last().filter(|&last| last != batch).into_iter().chain([batch]).collect(),
        }
    }
}

impl Ends {
    pub async fn read(vault: &Vault, shards: Vec<LogId>) -> Result<Self, BackupError> {
        let read = |shard: LogId| {
            let vault = vault.clone();
            async move {
                Ok::<_, BackupError>((
                    shard,
                    unless_lost(End::read(&vault, shard).await)?.flatten(),
                ))
            }
        };
        stream::iter(shards).map(read).buffered(READS_AT_ONCE).try_collect().await.map(Self)
    }

    /// Whether the shard is not behind in that point, and seems to be shipped that far.
    pub fn has(&self, shard: LogId, point: &SavedPoint) -> bool {
        let end = self.0.get(&shard).copied().flatten();
        end.zip(point.exact_mark(shard))
            .is_some_and(|(end, mark)| end.mark().position >= mark.position)
    }

    pub fn have(&self, point: &SavedPoint) -> bool {
        point.cuts.keys().all(|&shard| self.has(shard, point))
    }
}
