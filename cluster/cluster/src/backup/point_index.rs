//! Finds restore points in an archive: by number, by time, or the latest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use stratum_services::backup::{BackupError, Catalogs, Recipe, Vault};
use stratum_stack::{Mark, WallTime};
use stratum_types::LogId;

use super::contents::Span;
use super::named::{Found, LaterMaps, Named};
use super::points::{Batch, Head, Link, PRINTED, SavedPoint};
use super::saved_map::SavedMap;
use super::unless_lost;

/// A shard that has been in points for longer, and has shipped nothing, may have lost its folder.
const FIRST_SHIPMENT_WAIT: Duration = Duration::from_secs(60);
const SHARDS_AT_ONCE: usize = 8;

pub(super) struct PointIndex {
    vault: Vault,
    /// By number.
    pub batches: Vec<Batch>,
    /// The newest that was written, which may be lost.
    newest: Option<Batch>,
    head: Head,
    printed: u64,
    pub catalogs: Catalogs,
    /// The shards that have had one instance's name, if only they count.
    instance: Option<BTreeSet<LogId>>,
    /// No later point has the instance or the dataset that is wanted.
    last: u64,
    /// Whether a shard may be restored with less than the point should have.
    pub allows_behind: bool,
}

/// What one shard is restored to.
pub(super) struct Part {
    pub mark: Mark,
    pub is_behind: bool,
    pub recipe: Recipe,
}

impl PointIndex {
    /// It reads in the reverse of the order of writing, so that nothing seems to be missing.
    pub async fn read(vault: &Vault) -> Result<Self, BackupError> {
        let printed = unless_lost(vault.get(PRINTED).await)?.unwrap_or(0);
        let (head, batches) = (Head::read(vault).await?, Batch::list(vault).await?);
        let newest =
            head.last().into_iter().chain(batches.last().copied()).max_by_key(|it| it.last);
        let (vault, catalogs) = (vault.clone(), Catalogs::new(vault.clone()));
        Ok(Self {
            vault,
            batches,
            newest,
            head,
            printed,
            catalogs,
            instance: None,
            last: u64::MAX,
            allows_behind: false,
        })
    }

    /// Keeps only the shards that the named instance has had.
    pub async fn keep_instance(&mut self, name: &str) -> Result<(), BackupError> {
        let mut shards = BTreeSet::new();
        for number in SavedMap::list(&self.vault).await?.into_iter().filter(|&it| it <= self.last) {
            let map = unless_lost(SavedMap::read(&self.vault, number).await)?;
            shards.extend(map.as_ref().and_then(|map| map.instance(name)).map(|(shard, _)| shard));
        }
        self.instance = Some(shards);
        Ok(())
    }

    /// Has [`latest`](Self::latest) pass over the points since the last that had this name went.
    pub async fn end_with(&mut self, named: &Named) -> Result<Option<Found>, BackupError> {
        let (mut listed, mut is_dropped, mut lost_map) =
            (SavedMap::list(&self.vault).await?, false, None);
        let mut later = LaterMaps::default();
        loop {
            // A map that is lost is not listed, but its points name it.
            let of_point = unless_lost(self.last_point().await)?.flatten().map(|point| point.map);
            let Some(number) = of_point.max(listed.last().copied()) else { return Ok(None) };
            match unless_lost(SavedMap::read(&self.vault, number).await)? {
                Some(map) if let Some(id) = named.id_in(&map) => {
                    let has_unseen_successor = later.miss_any_since(&map, id);
                    return Ok(Some(Found { id, is_dropped, lost_map, has_unseen_successor }));
                }
                Some(map) => {
                    later.add(named, &map);
                    is_dropped = true;
                }
                None => lost_map = Some(number),
            }
            listed.pop_if(|last| *last == number);
            self.last = number.saturating_sub(1);
        }
    }

    /// The last point that has what is wanted, whether or not it can be restored.
    pub async fn last_point(&self) -> Result<Option<SavedPoint>, BackupError> {
        let Some(&batch) = self.batches.iter().rfind(|it| it.first <= self.last) else {
            return Ok(None);
        };
        Ok(self.points_of(batch).await?.into_iter().rfind(|point| point.number <= self.last))
    }

    /// It has the newest rights. It is an error if that is lost, and there is none before the first point.
    pub async fn newest_map(&self) -> Option<Result<SavedMap, BackupError>> {
        let newest = self.newest?;
        let reading = async {
            let last = newest.read(&self.vault).await?.pop().expect("a batch has a point");
            SavedMap::read(&self.vault, last.map).await
        };
        Some(reading.await)
    }

    /// Those of a batch that have any shard that counts, without the other shards.
    pub async fn points_of(&self, batch: Batch) -> Result<Vec<SavedPoint>, BackupError> {
        let mut points = batch.read(&self.vault).await?;
        if let Some(shards) = &self.instance {
            points
                .iter_mut()
                .for_each(|point| point.cuts.retain(|shard, _| shards.contains(shard)));
            points.retain(|point| !point.cuts.is_empty());
        }
        Ok(points)
    }

    fn may_serve(&self, batch: &Batch) -> bool {
        batch.first <= self.last
            && (self.instance.is_some() || batch.complete > 0 || self.allows_behind)
    }

    pub async fn parts(&self, point: &SavedPoint) -> Result<BTreeMap<LogId, Part>, BackupError> {
        if let Some(shard) = point.behind().find(|_| !self.allows_behind) {
            return Err(BackupError::Refused(format!(
                "point {} may lack the latest writes of {shard}; give --allow-behind to take it all the same",
                point.number
            )));
        }
        let parts = Vec::from_iter(point.cuts.keys().map(|&shard| self.part(point, shard)));
        let parts = stream::iter(parts).buffered(SHARDS_AT_ONCE).try_collect().await?;
        self.check_forks(point, &parts).await.map(|()| parts)
    }

    /// A shard that is behind must not be from before the fork of a child that the point has.
    async fn check_forks(
        &self,
        point: &SavedPoint,
        parts: &BTreeMap<LogId, Part>,
    ) -> Result<(), BackupError> {
        for &child in parts.keys() {
            if let Some((parent, after)) = self.catalogs.fork_of(child).await?
                && parts
                    .get(&parent)
                    .is_some_and(|it| it.is_behind && it.mark.position < after.position)
            {
                return Err(BackupError::Refused(format!(
                    "in point {}, {parent} is from before it gave rows to {child}; take an earlier point",
                    point.number
                )));
            }
        }
        Ok(())
    }

    async fn part(&self, point: &SavedPoint, shard: LogId) -> Result<(LogId, Part), BackupError> {
        let unknown =
            || BackupError::Refused(format!("point {} has nothing of {shard}", point.number));
        let cut = point.cuts[&shard].ok_or_else(unknown)?;
        let part = match self.catalogs.recipe(shard, cut.mark).await {
            Err(BackupError::Incomplete(_)) if self.allows_behind => {
                let mark = self.catalogs.furthest_before(shard, cut.mark).await?;
                Part { mark, is_behind: true, recipe: self.catalogs.recipe(shard, mark).await? }
            }
            recipe => Part { mark: cut.mark, is_behind: cut.is_behind, recipe: recipe? },
        };
        Ok((shard, part))
    }

    async fn can_restore(&self, point: &SavedPoint) -> Result<bool, BackupError> {
        match self.parts(point).await {
            Err(why @ BackupError::Unavailable(_)) => Err(why),
            parts => Ok(parts.is_ok()),
        }
    }

    pub async fn numbered(&self, number: u64) -> Result<SavedPoint, BackupError> {
        let none = || BackupError::Refused(format!("it has no point {number}"));
        let batch = self.batches.iter().find(|it| (it.first..=it.last).contains(&number));
        let points = self.points_of(*batch.ok_or_else(none)?).await?;
        points.into_iter().find(|it| it.number == number).ok_or_else(none)
    }

    /// The first that has this label. A later one has it only by wrong clocks.
    pub async fn labelled(&self, label: WallTime) -> Result<Option<SavedPoint>, BackupError> {
        for &batch in self.batches.iter().filter(|it| (it.from..=it.until).contains(&label)) {
            if let Some(point) =
                self.points_of(batch).await?.into_iter().find(|it| it.label == label)
            {
                return Ok(Some(point));
            }
        }
        Ok(None)
    }

    /// The last that can be restored and is labelled no later, unless `time` falls in a gap.
    pub async fn before(&self, time: WallTime) -> Result<SavedPoint, BackupError> {
        let passes_time = |&index: &usize| {
            let (batch, next) = (self.batches[index], self.batches.get(index + 1));
            let follows = |next: &Batch| time < next.from && next.from - batch.until <= batch.gap;
            batch.from <= time && (time < batch.until || next.is_some_and(follows))
        };
        let earlier = match Vec::from_iter((0..self.batches.len()).filter(passes_time))[..] {
            [] => &[],
            [index] => &self.batches[..=index],
            _ => {
                let why = "the clocks passed that time twice; choose from `backup list --points`, and give --point";
                return Err(BackupError::Refused(why.into()));
            }
        };
        let is_near = |label: WallTime, batch: &Batch| time - label <= batch.gap;
        for batch in earlier.iter().rev().filter(|it| it.from <= time && is_near(it.until, it)) {
            for point in self.points_of(*batch).await?.into_iter().rev() {
                if point.label <= time
                    && is_near(point.label, batch)
                    && self.can_restore(&point).await?
                {
                    return Ok(point);
                }
            }
        }
        let is_behind = earlier.last().is_some_and(|it| it.complete == 0) && !self.allows_behind;
        let advice =
            if is_behind { "; a shard was behind then, which --allow-behind accepts" } else { "" };
        Err(BackupError::Refused(format!("it has no whole point for that time{advice}")))
    }

    /// It fails, and does not settle for an earlier one, if something that was shipped has gone. Where
    /// the archive cannot show that, it also gives the later numbers that may be those of lost points.
    pub async fn latest(&self) -> Result<(Option<SavedPoint>, Option<Range<u64>>), BackupError> {
        let Some(newest) = self.newest else { return Ok((None, None)) };
        self.newest_map().await.transpose()?;
        let mut doubtful = None;
        for (index, &batch) in self.batches.iter().enumerate().rev() {
            if let Some(&next) = self.batches.get(index + 1).filter(|it| it.first <= self.last) {
                doubtful = doubtful.or(self.doubtful_between(batch, next).await?);
            }
            if !self.may_serve(&batch) {
                continue;
            }
            let points = self.points_of(batch).await?.into_iter().rev();
            for point in points.filter(|point| point.number <= self.last) {
                match self.parts(&point).await {
                    Ok(_) => return Ok((Some(point), doubtful)),
                    Err(why @ BackupError::Incomplete(_)) => {
                        self.check_is_unshipped(&point, newest, why).await?
                    }
                    Err(BackupError::Refused(_))
                        if self.allows_behind || point.behind().next().is_some() => {}
                    Err(why) => return Err(why),
                }
            }
        }
        if let Some(&first) = self.batches.first().filter(|it| it.first > 1) {
            let previous = Link::point_before(&Link::list(&self.vault).await?, first);
            doubtful = doubtful.or((previous != Some(0)).then_some(1..first.first));
        }
        Ok((None, doubtful))
    }

    /// It fails if a point between them is known to be lost. Before format 9 there are no links, so a
    /// lost batch may look like the numbers that a new taker skips.
    async fn doubtful_between(
        &self,
        one: Batch,
        next: Batch,
    ) -> Result<Option<Range<u64>>, BackupError> {
        let between = one.last + 1..next.first;
        if between.is_empty() {
            return Ok(None);
        }
        let previous = Link::point_before(&Link::list(&self.vault).await?, next);
        let known =
            self.head.batches.iter().map(|it| it.last).chain(previous).chain([self.printed]);
        match known.filter(|number| between.contains(number)).max() {
            Some(number) => Err(BackupError::Incomplete(format!("point {number}"))),
            None => Ok(previous.is_none().then_some(between)),
        }
    }

    /// For a point that is incomplete for this reason. It fails if that is so by a loss.
    async fn check_is_unshipped(
        &self,
        point: &SavedPoint,
        newest: Batch,
        why: BackupError,
    ) -> Result<(), BackupError> {
        if point.number == self.printed {
            return Err(why);
        }
        for &shard in point.cuts.keys() {
            if let Err(lack @ BackupError::Incomplete(_)) = self.part(point, shard).await
                && !self.catalogs.check_end(shard).await?
                && newest.until - point.label > FIRST_SHIPMENT_WAIT
            {
                return Err(lack);
            }
        }
        Ok(())
    }

    /// From the first to the last point of each run that can be restored, and has no gap.
    pub async fn windows(&self) -> Result<Vec<Span>, BackupError> {
        let batches = Vec::from_iter(self.batches.iter().copied().filter(|it| self.may_serve(it)));
        let mut open = Vec::from_iter(batches.chunk_by(Batch::surely_adjoins).rev());
        let (mut windows, mut gap) = (Vec::<Span>::new(), Duration::ZERO);
        // Most runs are whole from end to end, so few of their batches are read.
        while let Some(run) = open.pop() {
            let spans = match run {
                [batch] => self.labels_of(*batch).await?.into_iter().map(|it| it..=it).collect(),
                _ if let Some(span) = self.span_if_joined(run).await? => vec![span],
                _ => {
                    let (earlier, later) = run.split_at(run.len() / 2);
                    open.extend([later, earlier]);
                    continue;
                }
            };
            for span in spans {
                let last = windows.pop_if(|last| {
                    last.end() <= span.start() && *span.start() - *last.end() <= gap
                });
                windows.push(*last.as_ref().unwrap_or(&span).start()..=*span.end());
                gap = run[0].gap;
            }
        }
        Ok(windows)
    }

    async fn labels_of(&self, batch: Batch) -> Result<Vec<WallTime>, BackupError> {
        let mut labels = Vec::new();
        for point in unless_lost(self.points_of(batch).await)?.unwrap_or_default() {
            labels.extend(self.can_restore(&point).await?.then_some(point.label));
        }
        Ok(labels)
    }

    async fn span_if_joined(&self, run: &[Batch]) -> Result<Option<Span>, BackupError> {
        let first = unless_lost(self.points_of(run[0]).await)?.and_then(|it| it.into_iter().next());
        let last =
            unless_lost(self.points_of(run[run.len() - 1]).await)?.and_then(|mut it| it.pop());
        let Some((first, last)) = first.zip(last) else { return Ok(None) };
        if !(first.cuts.keys().eq(last.cuts.keys())
            && self.can_restore(&first).await?
            && self.can_restore(&last).await?)
        {
            return Ok(None);
        }
        let (from, until) = (self.parts(&first).await?, self.parts(&last).await?);
        for (shard, part) in from {
            if !self.catalogs.joins(shard, part.mark, until[&shard].mark).await? {
                return Ok(None);
            }
        }
        Ok(Some(first.label..=last.label))
    }
}
