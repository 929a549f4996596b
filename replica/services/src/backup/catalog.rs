//! What a vault holds of one shard. Names say nearly all of it:
//!
//! ```text
//! s1/rows/TIME-POSITION-PART     some of a base's rows
//! s1/base/TIME-POSITION          how many parts it has; written last
//! s1/log/FROM-UNTIL-TIME         those entries, and a Reach; with none, what the head was before a hole
//! s1/forks/CHILD-TIME            it gave rows to that shard, and had not yet at that time
//! s1/forks/CHILD-TIME-UNTIL      the same, but the shard has lost that split, and had it no later than this
//! s1/head                        the latest Reach, which moves on while the shard is idle too
//! s1/heads/NUMBER-UNTIL-TIME     the same, as of the last round in which it was idle
//! ```

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_stack::{Position, WallTime};
use stratum_types::LogId;

use super::heads::HeadCopy;
use super::{BackupError, Recipe, Vault};

/// Times may be out of order by this much with no clock at fault, as when two replicas ship at once.
const DISORDER_MAX: Duration = Duration::from_secs(60);

/// Says that all that was committed before `time` lies before `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub until: Position,
    pub time: WallTime,
}

/// Every row at `position`. None of it is from after `time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Base {
    pub time: WallTime,
    pub position: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Segment {
    pub from: Position,
    pub reach: Reach,
}

/// The map's copies tell of a split too, but by another shard's clock.
#[derive(Clone, Copy)]
pub(super) struct Fork {
    pub child: LogId,
    pub after: WallTime,
    /// Set once the shard has gone back to before it. No later moment in the archive has it.
    pub until: Option<WallTime>,
}

impl Fork {
    pub fn name(self, shard: LogId) -> String {
        let numbers = [self.child.0.into(), self.after.0].into_iter();
        let numbers = Vec::from_iter(numbers.chain(self.until.map(|time| time.0)));
        Vault::name(&format!("{shard}/forks"), &numbers)
    }
}

impl Reach {
    /// Up to where the shard can be restored, by the word of whoever shipped last.
    pub async fn latest(vault: &Vault, shard: LogId) -> Result<Option<Self>, BackupError> {
        vault.try_get(&Self::name(shard)).await
    }

    pub(super) fn name(shard: LogId) -> String {
        format!("{shard}/head")
    }
}

impl Base {
    pub fn name(self, shard: LogId) -> String {
        Vault::name(&format!("{shard}/base"), &[self.time.0, self.position.0])
    }

    pub fn part_name(self, shard: LogId, part: u64) -> String {
        Vault::name(&format!("{shard}/rows"), &[self.time.0, self.position.0, part])
    }

    pub async fn part_count(self, vault: &Vault, shard: LogId) -> Result<u64, BackupError> {
        vault.get(&self.name(shard)).await
    }

    /// It goes by their names, and reads none.
    pub async fn check_parts(self, vault: &Vault, shard: LogId) -> Result<(), BackupError> {
        let count = self.part_count(vault, shard).await?;
        let listed = vault.list(&format!("{shard}/rows")).await?;
        let is_lost =
            |&part: &u64| listed.binary_search(&[self.time.0, self.position.0, part]).is_err();
        match (0..count).find(is_lost) {
            Some(part) => Err(BackupError::Incomplete(self.part_name(shard, part))),
            None => Ok(()),
        }
    }
}

impl Segment {
    pub fn name(self, shard: LogId) -> String {
        let Self { from, reach: Reach { until, time } } = self;
        Vault::name(&format!("{shard}/log"), &[from.0, until.0, time.0])
    }
}

pub struct Catalog {
    shard: LogId,
    /// Oldest first.
    pub(super) bases: Vec<Base>,
    /// By their first positions. They overlap where two replicas shipped at once.
    pub(super) segments: Vec<Segment>,
    /// Those of the segments that are to be believed.
    reaches: Vec<Reach>,
    /// By child, and then by time.
    pub(super) forks: Vec<Fork>,
    /// Or why there is none, which matters only to a restore of the latest moment.
    pub(super) head: Result<Reach, BackupError>,
    pub(super) head_copy: Option<HeadCopy>,
}

impl Catalog {
    /// It reads in the reverse of the order of writing, so that nothing seems to be missing.
    pub async fn read(vault: &Vault, shard: LogId) -> Result<Self, BackupError> {
        let head = vault.get::<Reach>(&Reach::name(shard)).await;
        if let Err(error @ BackupError::Unavailable(_)) = head {
            return Err(error);
        }
        let head_copy = HeadCopy::last(vault, shard).await?;
        let listed = Self::list(vault, shard).await?;
        // A copy has no more to say once the shard has gone on.
        let copied = head_copy.map(|copy| copy.reach).filter(|it| Some(it.until) == listed.end());
        let is_past = |copy: &Reach, head: Reach| copy.time > head.time && copy.until >= head.until;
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
        Ok(Self { head, head_copy, forks, ..listed })
    }

    /// Only the bases and the log.
    pub(super) async fn list(vault: &Vault, shard: LogId) -> Result<Self, BackupError> {
        let base = |[time, at]: [u64; 2]| Base { time: WallTime(time), position: Position(at) };
        let segment = |[from, until, time]: [u64; 3]| Segment {
            from: Position(from),
            reach: Reach { until: Position(until), time: WallTime(time) },
        };
        let bases = vault.list(&format!("{shard}/base")).await?.into_iter().map(base).collect();
        let segments =
            Vec::from_iter(vault.list(&format!("{shard}/log")).await?.into_iter().map(segment));
        let reaches = believed_reaches(&segments);
        let head = Err(BackupError::Incomplete(Reach::name(shard)));
        Ok(Self { shard, bases, segments, reaches, forks: Vec::new(), head, head_copy: None })
    }

    /// The moments to which the shard can be restored: a span for each base, in order.
    pub fn windows(&self) -> Vec<RangeInclusive<WallTime>> {
        let window = |&base: &Base| {
            let end = self.end_of_run(base);
            let reached = self.reaches().filter(|reach| reach.until <= end);
            Some(base.time..=reached.map(|reach| reach.time).max()?)
        };
        self.bases.iter().filter_map(window).filter(|window| !window.is_empty()).collect()
    }

    /// Fails if the latest that was shipped is no longer all there.
    pub fn check_end(&self) -> Result<(), BackupError> {
        let missing = match (&self.head, self.bases.last().map(|&base| self.end_of_run(base))) {
            (Err(BackupError::Incomplete(_)), None) => return Ok(()),
            (Err(why), _) => return Err(why.clone()),
            (Ok(_), None) => format!("every snapshot of {}", self.shard),
            (Ok(head), Some(end)) if end < head.until => self.hole(end),
            (Ok(_), Some(_)) => return Ok(()),
        };
        Err(BackupError::Incomplete(missing))
    }

    /// What it takes to restore the shard as it was at `time`.
    pub fn recipe(&self, time: WallTime) -> Result<Recipe, BackupError> {
        let lacks = |what| BackupError::Refused(format!("{} has no {what}", self.shard));
        let base = self.bases.iter().rfind(|base| base.time <= time);
        let base = *base.ok_or_else(|| lacks("snapshot from before then"))?;
        // A reach from clocks that were ahead must not speak for what was shipped after it.
        let next = self.reaches().filter(|it| it.time >= time).min_by_key(|it| (it.time, it.until));
        let next = next.ok_or_else(|| lacks("log from as late as that"))?;
        let is_earlier = |reach: &Reach| WallTime::default() < reach.time && reach.time < time;
        let earlier = self.run(base).map(|segment| segment.reach).filter(is_earlier);
        let until = earlier.map(|it| it.until).fold(next.until.max(base.position), Ord::max);
        let mut recipe = Recipe { shard: self.shard, time, base, segments: Vec::new() };
        for segment in self.run(base) {
            // One more than is needed, for the entries that were on their way at that time.
            if recipe.end() <= until {
                recipe.segments.push(segment);
            }
        }
        if recipe.end() < until {
            return Err(BackupError::Incomplete(self.hole(recipe.end())));
        }
        Ok(recipe)
    }

    /// Each child, a time at which it had none of the rows yet, and the last at which it had them if
    /// the shard has lost that split.
    pub fn splits(&self) -> impl Iterator<Item = (LogId, WallTime, Option<WallTime>)> {
        // A former leader may add a note with an earlier time. All are true, so the last one counts.
        let latest =
            BTreeMap::from_iter(self.forks.iter().map(|it| ((it.child, it.until), it.after)));
        latest.into_iter().map(|((child, until), after)| (child, after, until))
    }

    pub(super) fn last_reach(&self) -> WallTime {
        self.reaches().map(|reach| reach.time).max().unwrap_or_default()
    }

    /// Past every entry that the archive has, or shows in a base.
    pub(super) fn end(&self) -> Option<Position> {
        let bases = self.bases.iter().map(|base| base.position);
        self.segments.iter().map(|segment| segment.reach.until).chain(bases).max()
    }

    /// One whose last entry is the one before `end`.
    pub(super) fn segment_before(&self, end: Position) -> Option<Segment> {
        self.segments.iter().copied().rfind(|it| it.from < end && it.reach.until == end)
    }

    /// Fails unless all of `base` is there, and the log from it to `until`.
    pub(super) async fn check_from(
        &self,
        vault: &Vault,
        base: Base,
        until: Position,
    ) -> Result<(), BackupError> {
        match self.end_of_run(base) {
            end if end < until => Err(BackupError::Incomplete(self.hole(end))),
            _ => base.check_parts(vault, self.shard).await,
        }
    }

    /// The first time from `time` on at which the log is known to have been shipped.
    pub fn next_reach(&self, time: WallTime) -> Option<WallTime> {
        self.reaches().map(|reach| reach.time).filter(|&reach| reach >= time).min()
    }

    /// The segments that follow on from a base, as far as there is no hole.
    fn run(&self, base: Base) -> impl Iterator<Item = Segment> {
        let mut end = base.position;
        self.segments.iter().copied().filter(move |segment| {
            let follows = (segment.from..segment.reach.until).contains(&end);
            end = if follows { segment.reach.until } else { end };
            follows
        })
    }

    fn end_of_run(&self, base: Base) -> Position {
        self.run(base).last().map_or(base.position, |segment| segment.reach.until)
    }

    fn reaches(&self) -> impl Iterator<Item = Reach> {
        self.reaches.iter().copied().chain(self.head.clone())
    }

    fn hole(&self, at: Position) -> String {
        format!("the log of {} from position {at}", self.shard)
    }
}

/// Leaves out those from clocks that were ahead, which shows once later entries have been shipped far
/// earlier. Such a reach would vouch for every moment before its time, even in a hole.
fn believed_reaches(segments: &[Segment]) -> Vec<Reach> {
    let mut earliest_from = vec![None; segments.len() + 1];
    for (index, segment) in segments.iter().enumerate().rev() {
        let time = Some(segment.reach.time).filter(|&time| time > WallTime::default());
        earliest_from[index] = time.into_iter().chain(earliest_from[index + 1]).min();
    }
    let is_believed = |own: &&Segment| {
        let later = segments.partition_point(|it| it.from < own.reach.until || it.from == own.from);
        earliest_from[later].is_none_or(|time| own.reach.time <= time + DISORDER_MAX)
    };
    segments.iter().filter(is_believed).map(|segment| segment.reach).collect()
}
