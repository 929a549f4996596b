//! What a vault holds of one shard. Names say nearly all of it:
//!
//! ```text
//! s1/rows/TIME-POSITION-PART     some of a base's rows
//! s1/base/TIME-POSITION          how many parts it has; written last
//! s1/log/FROM-UNTIL-TIME         those entries
//! s1/origin                      the log is there from its start, so no base is needed
//! s1/end                         how far it has been shipped, so that a loss shows
//! ```
//!
//! A name with a position ends with the rest of that [`Point`], as `-SPAN-SEGMENT-SALT`. In `log/` that
//! is the last point, and the `-SEGMENT-SALT` of the first follows. An ending of zeros is left out, so
//! an unsalted log has the names that it had before format 3. A base's TIME only orders the bases, and a
//! shipment's is zero, except in a [`legacy`](super::legacy) backup.

use serde::{Deserialize, Serialize};
use stratum_stack::{Mark, Position, WallTime};
use stratum_types::{LogId, SegmentId};

use super::{BackupError, Vault};

/// A [`Mark`] in the archive. Objects join only at equal points, and points are ordered as they were
/// shipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Point {
    /// Counts the times that the shard has gone back to before the archive's end.
    pub span: u64,
    pub mark: Mark,
}

/// Where a shipment ends. All that was committed before `time` lies before `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub until: Position,
    pub time: WallTime,
    span: u64,
    segment: SegmentId,
}

/// Every row at `point`. In a legacy backup, none of it is from after `time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Base {
    pub time: WallTime,
    pub point: Point,
}

/// Consecutive entries of one segment of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shipment {
    pub from: Point,
    pub reach: Reach,
}

/// What a log began with, if the archive has it from there on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub start: Mark,
    /// The parent shard, and its mark just after the fork. With none, the store began empty.
    pub fork: Option<(LogId, Mark)>,
}

/// How far a shard could be restored after its last shipment. A late write may set it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct End(pub(super) Reach);

impl Origin {
    pub(super) async fn read(vault: &Vault, shard: LogId) -> Result<Option<Self>, BackupError> {
        vault.try_get(&Self::name(shard)).await
    }

    pub(super) fn name(shard: LogId) -> String {
        format!("{shard}/origin")
    }

    pub(super) fn point(self) -> Point {
        Point { span: 0, mark: self.start }
    }
}

impl End {
    pub async fn read(vault: &Vault, shard: LogId) -> Result<Option<Self>, BackupError> {
        vault.try_get(&Self::name(shard)).await
    }

    pub(super) fn name(shard: LogId) -> String {
        format!("{shard}/end")
    }

    pub fn mark(self) -> Mark {
        self.0.point().mark
    }

    /// By the wall clock of the node that shipped. It is only for people to read.
    pub fn time(self) -> WallTime {
        self.0.time
    }
}

impl Point {
    pub fn from_name(position: u64, [span, number, salt]: [u64; 3]) -> Self {
        let segment = SegmentId::from_numbers([number, salt]);
        Self { span, mark: Mark { position: Position(position), segment } }
    }

    pub fn name_ending(self) -> [u64; 3] {
        let [number, salt] = self.mark.segment.to_numbers();
        [self.span, number, salt]
    }

    pub fn position(self) -> Position {
        self.mark.position
    }
}

impl Reach {
    /// Up to where the shard can be restored, by the word of whoever shipped last.
    pub async fn latest(vault: &Vault, shard: LogId) -> Result<Option<Self>, BackupError> {
        vault.try_get(&Self::name(shard)).await
    }

    pub(super) fn new(Point { span, mark }: Point, time: WallTime) -> Self {
        Self { until: mark.position, time, span, segment: mark.segment }
    }

    pub(super) fn point(self) -> Point {
        Point { span: self.span, mark: Mark { position: self.until, segment: self.segment } }
    }

    pub(super) fn name(shard: LogId) -> String {
        format!("{shard}/head")
    }
}

impl Base {
    /// Oldest first.
    pub async fn list(vault: &Vault, shard: LogId) -> Result<Vec<Self>, BackupError> {
        let parse = |[time, position, ending @ ..]: [u64; 5]| Self {
            time: WallTime(time),
            point: Point::from_name(position, ending),
        };
        Ok(vault.list_padded(&format!("{shard}/base"), 2).await?.into_iter().map(parse).collect())
    }

    /// These include the parts of bases that were never finished.
    pub async fn list_parts(vault: &Vault, shard: LogId) -> Result<Vec<(Self, u64)>, BackupError> {
        let parse = |[time, position, part, ending @ ..]: [u64; 6]| {
            (Self { time: WallTime(time), point: Point::from_name(position, ending) }, part)
        };
        Ok(vault.list_padded(&format!("{shard}/rows"), 3).await?.into_iter().map(parse).collect())
    }

    pub fn name(self, shard: LogId) -> String {
        let numbers = [self.time.0, self.point.position().0];
        Vault::name_with_ending(&format!("{shard}/base"), &numbers, &self.point.name_ending())
    }

    pub fn part_name(self, shard: LogId, part: u64) -> String {
        let numbers = [self.time.0, self.point.position().0, part];
        Vault::name_with_ending(&format!("{shard}/rows"), &numbers, &self.point.name_ending())
    }

    pub async fn part_count(self, vault: &Vault, shard: LogId) -> Result<u64, BackupError> {
        vault.get(&self.name(shard)).await
    }

    /// It goes by their names, and reads none.
    pub async fn check_parts(self, vault: &Vault, shard: LogId) -> Result<(), BackupError> {
        self.check_first_parts(vault, shard, self.part_count(vault, shard).await?).await
    }

    pub async fn check_first_parts(
        self,
        vault: &Vault,
        shard: LogId,
        count: u64,
    ) -> Result<(), BackupError> {
        let listed = Self::list_parts(vault, shard).await?.into_iter();
        let mut own = listed.filter(|&(base, _)| base == self).map(|(_, part)| part);
        match (0..count).find(|&part| own.next() != Some(part)) {
            Some(part) => Err(BackupError::Incomplete(self.part_name(shard, part))),
            None => Ok(()),
        }
    }
}

impl Shipment {
    /// By their first points, and then by their last.
    pub async fn list(vault: &Vault, shard: LogId) -> Result<Vec<Self>, BackupError> {
        let parse = |[from, until, time, span, number, salt, first @ ..]: [u64; 8]| Self {
            from: Point::from_name(from, [span, first[0], first[1]]),
            reach: Reach::new(Point::from_name(until, [span, number, salt]), WallTime(time)),
        };
        let names = vault.list_padded(&format!("{shard}/log"), 3).await?;
        let mut shipments = Vec::from_iter(names.into_iter().map(parse));
        shipments.sort_by_key(|it| (it.from, it.end()));
        Ok(shipments)
    }

    pub fn name(self, shard: LogId) -> String {
        let numbers = [self.from.position().0, self.reach.until.0, self.reach.time.0];
        let ending = [&self.end().name_ending()[..], &self.from.mark.segment.to_numbers()].concat();
        Vault::name_with_ending(&format!("{shard}/log"), &numbers, &ending)
    }

    pub fn end(self) -> Point {
        self.reach.point()
    }

    /// Whether `point` comes just after one of its entries.
    pub fn leads_to(self, point: Point) -> bool {
        let end = self.end();
        (point.span, point.mark.segment) == (end.span, end.mark.segment)
            && self.from.position() < point.position()
            && point.position() <= end.position()
    }
}
