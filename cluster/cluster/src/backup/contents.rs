//! What a backup can be restored to. It needs no cluster, only the archive.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use stratum_services::backup::{Archive, BackupError, BackupId, Recipe, Vault};
use stratum_stack::{DatasetId, Feature, Format, Mark, WallTime};
use stratum_types::LogId;

use super::legacy::{Candidates, Moments, point_printed_as};
use super::named::{Found, Named, Source};
use super::point_index::PointIndex;
use super::points::SavedPoint;
use super::saved_map::SavedMap;
use super::unless_lost;

const SHARDS_AT_ONCE: usize = 4;

pub type Span = RangeInclusive<WallTime>;

pub struct Contents {
    pub(super) vault: Vault,
    pub(super) points: PointIndex,
    /// From while the backup took no points.
    moments: Moments,
    /// What it has been narrowed to.
    pub(super) named: Option<(Named, Found)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wanted {
    Latest,
    /// The point with this label, or else the last one before it. Before the first point, that very moment.
    At(WallTime),
    Point(u64),
}

/// All that it takes to restore one point or moment.
pub struct Restorable {
    /// A point's label.
    pub time: WallTime,
    pub point: Option<u64>,
    /// It is the last point before the time that was asked for, and may lack what was written in between.
    pub is_earlier: bool,
    /// The shards that may lack writes which others' writes came after.
    pub behind: Vec<LogId>,
    /// Why it may lack writes that were acknowledged before a drop, or that a later point had.
    pub shortfall: Option<String>,
    /// The dataset whose drop its recipes lead to. It then has no other, and is later than its point.
    pub dropped: Option<DatasetId>,
    pub(super) vault: Vault,
    pub(super) map: SavedMap,
    pub(super) recipes: BTreeMap<LogId, Recipe>,
    /// Only a point has these.
    pub(super) marks: BTreeMap<LogId, Mark>,
    /// Only a moment has these. Its datasets are among them, and are not the map's.
    pub(super) candidates: Option<Candidates>,
}

impl Contents {
    pub async fn read(archive: Arc<dyn Archive>) -> Result<Self, BackupError> {
        let vault = Vault::find(archive).await?;
        let (points, moments) = (PointIndex::read(&vault).await?, Moments::read(&vault).await?);
        Ok(Self { vault, points, moments, named: None })
    }

    pub fn id(&self) -> BackupId {
        self.vault.id()
    }

    /// Takes the last point that has this name for the latest. Of an instance, it keeps only the shard.
    pub async fn of(mut self, named: &Named) -> Result<Self, BackupError> {
        let mut found = self.points.end_with(named).await?;
        let unknown = match named {
            Named::Dataset { database, name } => {
                format!("no restore point in it has a {database} {name:?}")
            }
            Named::Instance(name) => {
                self.points.keep_instance(name).await?;
                let in_moments = self.moments.find_instance(name);
                if self.are_moments_newer().await? {
                    found = in_moments.or(found.map(|it| Found { is_dropped: true, ..it }));
                } else if found.is_none() {
                    let has_points = !self.points.batches.is_empty();
                    found = in_moments
                        .map(|it| Found { is_dropped: it.is_dropped || has_points, ..it });
                }
                self.moments.keep_instance(name);
                format!("it has no named instance {name:?}")
            }
        };
        self.named = Some((named.clone(), found.ok_or(BackupError::Refused(unknown))?));
        Ok(self)
    }

    /// Lets it offer points in which some shard is behind, or is not shipped up to its mark.
    #[must_use]
    pub fn allowing_behind(mut self, allows_behind: bool) -> Self {
        self.points.allows_behind = allows_behind;
        self
    }

    /// The times that can be asked for, in the order in which they came.
    pub async fn windows(&self) -> Result<Vec<Span>, BackupError> {
        let (mut windows, mut of_points) =
            (self.moments.windows(), self.points.windows().await?.into_iter());
        for span in &mut of_points {
            let first = windows.pop_if(|last| last.contains(span.start()));
            windows.push(first.map_or(span.clone(), |it| *it.start()..=*it.end().max(span.end())));
        }
        Ok(windows)
    }

    /// The number of the point that would be the latest, if it were whole.
    pub async fn last_point(&self) -> Result<Option<u64>, BackupError> {
        Ok(self.points.last_point().await?.map(|point| point.number))
    }

    /// Every point, whether or not it is whole.
    pub async fn points(&self) -> Result<Vec<SavedPoint>, BackupError> {
        let reading =
            Vec::from_iter(self.points.batches.iter().map(|&batch| self.points.points_of(batch)));
        stream::iter(reading).buffered(SHARDS_AT_ONCE).try_concat().await
    }

    /// For a moment: fails if `time` may have been read from a wall clock, and a shard's time was another then.
    pub fn check_unambiguous(&self, time: WallTime, now: WallTime) -> Result<(), BackupError> {
        self.moments.check_unambiguous(time, now)
    }

    pub async fn choose(&self, wanted: Wanted) -> Result<Restorable, BackupError> {
        let mut chosen = match wanted {
            Wanted::Point(number) => self.of_point(self.points.numbered(number).await?).await?,
            Wanted::At(time) => self.at(time).await?,
            Wanted::Latest if self.are_moments_newer().await? => {
                self.moments.at(self.moments.latest()?).await?
            }
            Wanted::Latest => self.latest().await?,
        };
        self.take_newest_rights(&mut chosen.map).await.map(|()| chosen)
    }

    async fn latest(&self) -> Result<Restorable, BackupError> {
        let (point, doubtful) = self.points.latest().await?;
        let chosen = match point {
            Some(point) => self.of_point(point).await?,
            None if self.moments.is_empty() => {
                return Err(BackupError::Incomplete("a whole point".into()));
            }
            None => self.moments.at(self.moments.latest()?).await?,
        };
        let shortfall = doubtful.map(|numbers| {
            format!(
                "no later point is whole, and the archive does not show whether points {} to {} were skipped or are lost",
                numbers.start,
                numbers.end - 1
            )
        });
        Ok(Restorable { shortfall, ..chosen })
    }

    pub(super) async fn take_newest_rights(&self, map: &mut SavedMap) -> Result<(), BackupError> {
        match self.points.newest_map().await {
            Some(newest) if !self.are_moments_newer().await? => {
                let newest = unless_lost(newest)?;
                // Its IDs are used up all the same, and it shows whether logins are asked for.
                if newest.is_none()
                    && let Some(last) = SavedMap::last_sound(&self.vault).await?
                {
                    map.take_rights_of(Some(&last));
                }
                map.take_rights_of(newest.as_ref());
            }
            _ => map.take_rights_of(self.moments.newest_map()),
        }
        Ok(())
    }

    /// A recovery may take a cluster back to before format 8, and so to moments. Its floor shows that.
    async fn are_moments_newer(&self) -> Result<bool, BackupError> {
        let Some(floor) = self.moments.token_floor() else { return Ok(false) };
        let Some(newest) = self.points.newest_map().await else { return Ok(false) };
        Ok(unless_lost(newest)?.is_some_and(|map| map.token_floor < Some(floor)))
    }

    async fn at(&self, time: WallTime) -> Result<Restorable, BackupError> {
        if self.moments.was_printed(time) || self.points.batches.is_empty() {
            return self.moments.at(time).await;
        }
        if let Some(point) = self.points.labelled(time).await? {
            return self.of_point(point).await;
        }
        if let Some(number) = point_printed_as(&self.vault, time).await? {
            return self.of_point(self.points.numbered(number).await?).await;
        }
        match self.points.before(time).await {
            Ok(point) => Ok(Restorable { is_earlier: true, ..self.of_point(point).await? }),
            Err(why @ BackupError::Refused(_)) if !self.moments.is_empty() => {
                let is_earlier = time < self.points.batches[0].from;
                self.moments.at(time).await.map_err(|other| if is_earlier { other } else { why })
            }
            Err(why) => Err(why),
        }
    }

    async fn of_point(&self, point: SavedPoint) -> Result<Restorable, BackupError> {
        let parts = self.points.parts(&point).await?;
        let mut map = SavedMap::read(&self.vault, point.map).await?;
        map.shards.retain(|shard, _| parts.contains_key(shard));
        let behind =
            parts.iter().filter(|(_, part)| part.is_behind).map(|(&shard, _)| shard).collect();
        let marks = parts.iter().map(|(&shard, part)| (shard, part.mark)).collect();
        let recipes = parts.into_iter().map(|(shard, part)| (shard, part.recipe)).collect();
        let plain = Restorable::new(point.label, self.vault.clone(), map, recipes);
        Ok(Restorable { point: Some(point.number), behind, marks, ..plain })
    }

    /// For a node, which takes no earlier point than it was asked for: only the command asks first.
    pub(super) async fn exactly(
        &self,
        time: WallTime,
        point: Option<u64>,
    ) -> Result<Restorable, BackupError> {
        let chosen = self.choose(point.map_or(Wanted::At(time), Wanted::Point)).await?;
        let other = || {
            BackupError::Refused(
                "no point has that label; use this release's `stratum restore`".into(),
            )
        };
        (chosen.time == time).then_some(chosen).ok_or_else(other)
    }
}

impl Restorable {
    pub(super) fn new(
        time: WallTime,
        vault: Vault,
        map: SavedMap,
        recipes: BTreeMap<LogId, Recipe>,
    ) -> Self {
        let (point, is_earlier, behind, shortfall, dropped, marks, candidates) = Default::default();
        Self {
            time,
            point,
            is_earlier,
            behind,
            shortfall,
            dropped,
            vault,
            map,
            recipes,
            marks,
            candidates,
        }
    }

    pub fn source(&self) -> Source {
        Source { backup: self.vault.id(), token_floor: self.map.token_floor.unwrap_or_default() }
    }

    /// Reads and checks every object that a restore would.
    pub async fn verify(&self) -> Result<(), BackupError> {
        let verifying = self.recipes.values().map(|recipe| recipe.verify(&self.vault));
        stream::iter(verifying).buffer_unordered(SHARDS_AT_ONCE).try_collect().await
    }

    /// The newest that any of its shards may be in, or that it takes to restore them.
    pub(super) async fn format(&self) -> Result<Format, BackupError> {
        let mut newest = self.point.map_or(Format::First, |_| Feature::RestorePoints.since());
        for recipe in self.recipes.values() {
            newest = newest.max(recipe.format(&self.vault).await?);
        }
        Ok(newest)
    }

    /// Those that may have a part on the shard, by database.
    pub(super) fn datasets_on(&self, shard: LogId) -> BTreeMap<String, Vec<DatasetId>> {
        self.candidates.as_ref().map_or_else(|| self.map.datasets_on(shard), |it| it.on(shard))
    }

    /// Whether the cluster had TLS at the end of the backup, as far as that says.
    pub fn has_had_tls(&self) -> bool {
        self.map.has_tls
    }

    pub fn shard_count(&self) -> usize {
        self.recipes.len()
    }
}
