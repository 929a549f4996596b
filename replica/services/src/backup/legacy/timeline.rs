//! Which moments of one shard a vault can restore, going by the names of its objects.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use stratum_stack::WallTime;
use stratum_types::LogId;

use super::doubts::NotedDoubts;
use super::forks::Fork;
use super::heads::HeadCopy;
use super::leads::Leads;
use crate::backup::catalog::Catalog;
use crate::backup::objects::{Base, Reach, Shipment};
use crate::backup::restore::{Limit, Start};
use crate::backup::{BackupError, Recipe, Vault};

/// Times may be out of order by this much with no clock at fault, as when two replicas ship at once.
const DISORDER_MAX: Duration = Duration::from_secs(60);

pub struct Timeline {
    pub(in crate::backup) catalog: Catalog,
    /// Those of the shipments that are to be believed.
    reaches: Vec<Reach>,
    /// By child, and then by time.
    pub(super) forks: Vec<Fork>,
    /// Or why there is none, which matters only to a restore of the latest moment.
    pub(in crate::backup) head: Result<Reach, BackupError>,
    pub(super) head_copy: Option<HeadCopy>,
    pub(super) leads: Leads,
    pub(super) doubts: NotedDoubts,
}

impl Timeline {
    /// It reads in the reverse of the order of writing, so that nothing seems to be missing.
    pub async fn read(vault: &Vault, shard: LogId) -> Result<Self, BackupError> {
        let head = vault.get::<Reach>(&Reach::name(shard)).await;
        if let Err(error @ BackupError::Unavailable(_)) = head {
            return Err(error);
        }
        let head_copy = HeadCopy::last(vault, shard).await?;
        let listed = Self::of(Catalog::list(vault, shard).await?);
        // A copy has no more to say once the shard has gone on.
        let copied =
            head_copy.map(|copy| copy.reach).filter(|it| Some(it.point()) == listed.catalog.end());
        let is_past =
            |copy: &Reach, head: Reach| copy.time > head.time && copy.point() >= head.point();
        let head = head.map(|head| copied.filter(|it| is_past(it, head)).unwrap_or(head));
        let folder = format!("{shard}/forks");
        let standing = vault.list(&folder).await?.into_iter().map(|fork: [u64; 2]| (fork, None));
        let undone = vault.list(&folder).await?.into_iter();
        let undone = undone.map(|[child, after, until]| ([child, after], Some(WallTime(until))));
        let fork = |([child, after], until): ([u64; 2], _)| Fork {
            child: LogId(child as u32),
            after: WallTime(after),
            until,
        };
        // The archive may have refused to delete the first note of a split that was undone.
        let mut forks = BTreeMap::from_iter(standing);
        forks.extend(undone);
        let forks = forks.into_iter().map(fork).collect();
        let leads = Leads::list(vault, shard).await?;
        let doubts = NotedDoubts::list(vault, shard).await?;
        Ok(Self { head, head_copy, forks, leads, doubts, ..listed })
    }

    fn of(catalog: Catalog) -> Self {
        let reaches = believed_reaches(&catalog.shipments);
        let head = Err(BackupError::Incomplete(Reach::name(catalog.shard)));
        let (forks, head_copy, leads, doubts) = Default::default();
        Self { catalog, reaches, forks, head, head_copy, leads, doubts }
    }

    /// The moments to which the shard can be restored: a window for each base, in order.
    pub fn windows(&self) -> Vec<RangeInclusive<WallTime>> {
        let window = |&base: &Base| {
            let run = self.catalog.run(base.point);
            let reached = self.reaches().filter(|reach| run.contains(reach.point()));
            Some(self.first_moment_of(base)..=reached.map(|reach| reach.time).max()?)
        };
        self.catalog.bases.iter().filter_map(window).filter(|window| !window.is_empty()).collect()
    }

    /// A base that was taken for points is named by one wall clock, so it may have rows from after its time.
    /// It can pass for a moment's only where the dated log ends. There it counts from when that was shipped.
    fn first_moment_of(&self, base: Base) -> WallTime {
        let is_dated = |it: &&Shipment| it.reach.time > WallTime::default() && it.from < it.end();
        let mut of_span =
            self.catalog.shipments.iter().rev().filter(|it| it.from.span == base.point.span);
        let last = of_span.find(is_dated).filter(|it| it.end() == base.point);
        last.map_or(base.time, |it| it.reach.time.max(base.time))
    }

    pub fn has_snapshot(&self) -> bool {
        !self.catalog.bases.is_empty()
    }

    /// Fails if the latest that was shipped is no longer all there.
    pub fn check_end(&self) -> Result<(), BackupError> {
        let is_new = matches!(self.catalog.bases[..], [base] if self.last_reach() <= base.time)
            && self.head_copy.is_none();
        let missing =
            match (&self.head, self.catalog.bases.last().map(|&base| self.catalog.run(base.point)))
            {
                (Err(BackupError::Incomplete(_)), None) => return Ok(()),
                // The first head is written in the round after the first base.
                (Err(BackupError::Incomplete(_)), Some(_)) if is_new => return Ok(()),
                (Err(why), _) => return Err(why.clone()),
                (Ok(_), None) => format!("every snapshot of {}", self.catalog.shard),
                (Ok(head), Some(run)) if run.end() < head.point() => self.catalog.hole_after(&run),
                (Ok(_), Some(_)) => return Ok(()),
            };
        Err(BackupError::Incomplete(missing))
    }

    /// What it takes to restore the shard as it was at `time`.
    pub fn recipe(&self, time: WallTime) -> Result<Recipe, BackupError> {
        // The latest base may be of a history that had been lost by then.
        let mut first_error = None;
        for &base in self.catalog.bases.iter().rev().filter(|&&it| self.first_moment_of(it) <= time)
        {
            match self.recipe_from(base, time) {
                Ok(recipe) => return Ok(recipe),
                Err(why) => _ = first_error.get_or_insert(why),
            }
        }
        Err(first_error.unwrap_or_else(|| self.lack_of("snapshot from before then")))
    }

    /// Where the recipe for `time` ends just now, and that time.
    pub fn reach_for(&self, time: WallTime) -> Result<Reach, BackupError> {
        Ok(Reach::new(self.recipe(time)?.run.end(), time))
    }

    /// The recipe that had this [reach](Self::reach_for), whatever has been shipped since.
    pub fn recipe_up_to(&self, end: Reach) -> Result<Recipe, BackupError> {
        let bases = self.catalog.bases.iter().copied().filter(|it| it.point <= end.point());
        let shipments = self.catalog.shipments.iter().copied().filter(|it| it.end() <= end.point());
        let earlier = Self::of(Catalog {
            bases: bases.collect(),
            shipments: shipments.collect(),
            ..self.catalog
        });
        Self { head: Ok(end), ..earlier }.recipe(end.time)
    }

    fn recipe_from(&self, base: Base, time: WallTime) -> Result<Recipe, BackupError> {
        let mut run = self.catalog.run(base.point);
        // A reach from clocks that were ahead must not speak for what was shipped after it.
        let counts = |it: &Reach| {
            let (point, end) = (it.point(), run.end());
            let is_of_lost_branch = point.span == end.span && point.mark.segment < end.mark.segment;
            it.time >= time && (run.contains(point) || point > end && !is_of_lost_branch)
        };
        let next = self.reaches().filter(counts).min_by_key(|it| (it.time, it.point()));
        let next = next.ok_or_else(|| self.lack_of("log from as late as that"))?;
        if !run.contains(next.point()) {
            return Err(BackupError::Incomplete(self.catalog.hole_after(&run)));
        }
        let is_earlier = |reach: &Reach| WallTime::default() < reach.time && reach.time < time;
        let earlier = run.shipments.iter().map(|shipment| shipment.reach).filter(is_earlier);
        let until = earlier.map(|it| it.until).fold(next.until, Ord::max);
        // One more than is needed, for the entries that were on their way at that time. Not so one from
        // after the last dated round: its entries may bear any earlier time, with no note of that.
        let needed = run.shipments.partition_point(|shipment| shipment.reach.until <= until);
        let is_dated = run.shipments[needed..].iter().any(|it| it.reach.time > WallTime::default());
        run.shipments.truncate(needed + usize::from(is_dated));
        Ok(Recipe {
            is_behind: false,
            shard: self.catalog.shard,
            start: Start::Base(base),
            run,
            limit: Limit::Time(time),
        })
    }

    /// Each child, a time at which it had none of the rows yet, and the last at which it had them if
    /// the shard has lost that split.
    pub fn splits(&self) -> impl Iterator<Item = (LogId, WallTime, Option<WallTime>)> {
        // A former leader may add a note with an earlier time. All are true, so the last one counts.
        let latest =
            BTreeMap::from_iter(self.forks.iter().map(|it| ((it.child, it.until), it.after)));
        latest.into_iter().map(|((child, until), after)| (child, after, until))
    }

    pub(in crate::backup) fn last_reach(&self) -> WallTime {
        self.reaches().map(|reach| reach.time).max().unwrap_or_default()
    }

    /// How far the shard's time was ahead when its wall clocks said `wall`, if it was.
    pub fn lead_at(&self, wall: WallTime) -> Option<Duration> {
        self.leads.at(wall)
    }

    /// Whether entries that bear a time up to `wall` may be from after the wall clocks said that.
    pub fn is_in_doubt(&self, wall: WallTime) -> bool {
        self.doubts.cover(wall)
    }

    /// The first time from `time` on at which the log is known to have been shipped.
    pub fn next_reach(&self, time: WallTime) -> Option<WallTime> {
        self.reaches().map(|reach| reach.time).filter(|&reach| reach >= time).min()
    }

    fn reaches(&self) -> impl Iterator<Item = Reach> {
        self.reaches.iter().copied().chain(self.head.clone())
    }

    fn lack_of(&self, what: &str) -> BackupError {
        BackupError::Refused(format!("{} has no {what}", self.catalog.shard))
    }
}

/// Leaves out those from clocks that were ahead, which shows once later entries have been shipped far
/// earlier. Such a reach would vouch for every moment before its time, even in a hole.
fn believed_reaches(shipments: &[Shipment]) -> Vec<Reach> {
    let mut earliest_from = vec![None; shipments.len() + 1];
    for (index, shipment) in shipments.iter().enumerate().rev() {
        let time = Some(shipment.reach.time).filter(|&time| time > WallTime::default());
        earliest_from[index] = time.into_iter().chain(earliest_from[index + 1]).min();
    }
    let is_believed = |own: &&Shipment| {
        let later = shipments.partition_point(|it| it.from < own.end() || it.from == own.from);
        earliest_from[later].is_none_or(|time| own.reach.time <= time + DISORDER_MAX)
    };
    shipments.iter().filter(is_believed).map(|shipment| shipment.reach).collect()
}
