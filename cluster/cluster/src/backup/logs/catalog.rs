//! What a vault holds of one bare log.
//!
//! ```text
//! s7/entries/UNTIL-FROM                  the entries between those marks, each of which is three numbers
//! s7/bounds/NUMBER-SINCE-TIME-FIRST-END  empty; from SINCE to TIME the log is restored from FIRST to the mark END
//! s7/saved-until                         the latest TIME, so that the loss of the last bounds shows
//! ```
//!
//! A name decides its contents, and objects join only at equal marks. So two leaders at once do no harm,
//! and no restore mixes two histories.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use stratum_services::backup::{BackupError, Vault};
use stratum_stack::WallTime;
use stratum_types::{LogId, Mark, Position, SegmentId};

const READS_AT_ONCE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shipment {
    pub from: Mark,
    pub until: Mark,
}

/// Every entry that was acknowledged before `time` lies before `end`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bounds {
    /// The highest counts. By time, those from a clock that was ahead would outlast its correction.
    pub number: u64,
    pub since: WallTime,
    pub time: WallTime,
    pub first: Position,
    pub end: Mark,
}

pub(in crate::backup) struct LogCatalog {
    log: LogId,
    /// By number.
    pub(super) bounds: Vec<Bounds>,
    /// By their ends.
    pub(super) shipments: Vec<Shipment>,
    /// For each end: the shipment that leads furthest back from it with no hole, and to where.
    runs: BTreeMap<Mark, (Shipment, Position)>,
    pub(super) saved_until: Result<Option<WallTime>, BackupError>,
}

/// The entries from `first` on. The first shipment may begin earlier.
pub(in crate::backup) struct LogRecipe {
    pub(super) log: LogId,
    pub(super) first: Position,
    shipments: Vec<Shipment>,
}

fn numbers_of(mark: Mark) -> [u64; 3] {
    let [number, salt] = mark.segment.to_numbers();
    [mark.position.0, number, salt]
}

fn mark_of([position, segment @ ..]: [u64; 3]) -> Mark {
    Mark { position: Position(position), segment: SegmentId::from_numbers(segment) }
}

impl Shipment {
    pub fn name(self, log: LogId) -> String {
        Vault::name(&format!("{log}/entries"), &[self.until, self.from].map(numbers_of).concat())
    }
}

impl Bounds {
    pub fn name(self, log: LogId) -> String {
        let numbers = [self.number, self.since.0, self.time.0, self.first.0];
        Vault::name(&format!("{log}/bounds"), &[&numbers[..], &numbers_of(self.end)].concat())
    }
}

pub(super) fn saved_until_name(log: LogId) -> String {
    format!("{log}/saved-until")
}

impl LogCatalog {
    /// By the word of whoever shipped last.
    pub async fn saved_until(vault: &Vault, log: LogId) -> Result<Option<WallTime>, BackupError> {
        vault.try_get(&saved_until_name(log)).await
    }

    /// It reads in the reverse of the order of writing, so that nothing seems to be missing.
    pub async fn read(vault: &Vault, log: LogId) -> Result<Self, BackupError> {
        let saved_until = Self::saved_until(vault, log).await;
        if let Err(error @ BackupError::Unavailable(_)) = saved_until {
            return Err(error);
        }
        let bounds = |[number, since, time, first, end @ ..]: [u64; 7]| {
            let [since, time] = [since, time].map(WallTime);
            Bounds { number, since, time, first: Position(first), end: mark_of(end) }
        };
        let shipment = |[position, number, salt, from @ ..]: [u64; 6]| Shipment {
            from: mark_of(from),
            until: mark_of([position, number, salt]),
        };
        let bounds = vault.list(&format!("{log}/bounds")).await?.into_iter().map(bounds).collect();
        let shipments = vault.list(&format!("{log}/entries")).await?.into_iter().map(shipment);
        Ok(Self { saved_until, ..Self::of(log, bounds, shipments.collect()) })
    }

    fn of(log: LogId, bounds: Vec<Bounds>, shipments: Vec<Shipment>) -> Self {
        let (runs, saved_until) = (BTreeMap::new(), Ok(None));
        let mut catalog = Self { log, bounds, shipments: Vec::new(), runs, saved_until };
        for &shipment in &shipments {
            let start = catalog.whole_from(shipment.from);
            if start < catalog.whole_from(shipment.until) {
                catalog.runs.insert(shipment.until, (shipment, start));
            }
        }
        Self { shipments, ..catalog }
    }

    /// From where the archive has every entry up to `end`.
    pub(super) fn whole_from(&self, end: Mark) -> Position {
        self.runs.get(&end).map_or(end.position, |&(_, start)| start)
    }

    /// The moments to which the log can be restored.
    pub fn windows(&self) -> Vec<RangeInclusive<WallTime>> {
        let whole = self.believed().filter(|it| self.whole_from(it.end) <= it.first);
        whole.map(|it| it.since..=it.time).collect()
    }

    /// Fails if the latest that was shipped is no longer all there.
    pub fn check_end(&self) -> Result<(), BackupError> {
        let Some(time) = self.saved_until.clone()? else { return Ok(()) };
        match self.bounds.iter().rfind(|it| it.time >= time) {
            Some(&last) => self.recipe_of(last).map(drop),
            None => Err(BackupError::Incomplete(format!("the last object in {}/bounds", self.log))),
        }
    }

    pub fn recipe(&self, time: WallTime) -> Result<LogRecipe, BackupError> {
        let lack = || BackupError::Refused(format!("the log {} was not saved for then", self.log));
        self.recipe_of(
            self.believed().find(|it| it.since <= time && time <= it.time).ok_or_else(lack)?,
        )
    }

    fn recipe_of(&self, Bounds { first, end, .. }: Bounds) -> Result<LogRecipe, BackupError> {
        let (mut shipments, mut mark) = (Vec::new(), end);
        while mark.position > first {
            let hole = || format!("the log {} before position {}", self.log, mark.position);
            let &(shipment, _) =
                self.runs.get(&mark).ok_or_else(|| BackupError::Incomplete(hole()))?;
            shipments.push(shipment);
            mark = shipment.from;
        }
        shipments.reverse();
        Ok(LogRecipe { log: self.log, first, shipments })
    }

    /// Newest first. None speaks for a moment after the newest's time, since its clock was ahead.
    fn believed(&self) -> impl Iterator<Item = Bounds> {
        let limit = self.bounds.last().map_or(WallTime(0), |newest| newest.time);
        self.bounds.iter().rev().map(move |&it| Bounds { time: it.time.min(limit), ..it })
    }
}

impl LogRecipe {
    /// Reads and checks every object that a restore would.
    pub async fn verify(&self, vault: &Vault) -> Result<(), BackupError> {
        self.entries(vault).try_for_each(async |_| Ok(())).await
    }

    pub(super) fn entries(
        &self,
        vault: &Vault,
    ) -> impl Stream<Item = Result<Vec<Bytes>, BackupError>> + Unpin + use<> {
        let (vault, log, first) = (vault.clone(), self.log, self.first);
        let read = move |shipment: Shipment| {
            let vault = vault.clone();
            async move {
                let entries: Vec<Bytes> = vault.get(&shipment.name(log)).await?;
                let trimmed = first.0.saturating_sub(shipment.from.position.0);
                Ok(entries.into_iter().skip(trimmed as usize).collect())
            }
        };
        stream::iter(self.shipments.clone()).map(read).buffered(READS_AT_ONCE).boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A position, and a segment whose salt is its number.
    type Place = (u64, u64);

    /// Takes the time span, the first position and the end of each of the bounds.
    fn catalog(bounds: &[(u64, u64, u64, Place)], shipments: &[(Place, Place)]) -> LogCatalog {
        let mark = |(position, segment): Place| mark_of([position, segment, segment]);
        let bounds = (0..).zip(bounds).map(|(number, &(since, time, first, end))| {
            let [since, time] = [since, time].map(WallTime);
            Bounds { number, since, time, first: Position(first), end: mark(end) }
        });
        let shipments = shipments.iter().map(|it| Shipment { from: mark(it.0), until: mark(it.1) });
        LogCatalog::of(LogId(7), bounds.collect(), shipments.collect())
    }

    fn ends(catalog: &LogCatalog, time: u64) -> Option<Vec<u64>> {
        let recipe = catalog.recipe(WallTime(time)).ok()?;
        Some(recipe.shipments.iter().map(|it| it.until.position.0).collect())
    }

    #[test]
    fn a_bare_logs_shipments_join_neither_across_a_hole_nor_across_two_histories() {
        let shipments = [((0, 0), (10, 1)), ((10, 1), (20, 1)), ((20, 2), (30, 2))];
        let bounds = [(0, 10, 5, (20, 1)), (10, 20, 5, (30, 2)), (20, 30, 20, (30, 2))];
        let catalog = catalog(&bounds, &shipments);
        let found = [5, 15, 25, 35].map(|time| ends(&catalog, time));
        assert_eq!(found, [Some(vec![10, 20]), None, Some(vec![30]), None]);
        assert_eq!(catalog.windows(), [WallTime(20)..=WallTime(30), WallTime(0)..=WallTime(10)]);
    }

    #[test]
    fn bounds_from_a_clock_that_was_ahead_do_not_speak_for_later_entries() {
        let shipments = [((0, 0), (10, 1)), ((10, 1), (20, 1))];
        let catalog = catalog(&[(0, 900, 0, (10, 1)), (0, 30, 0, (20, 1))], &shipments);
        assert_eq!([25, 40].map(|time| ends(&catalog, time)), [Some(vec![10, 20]), None]);
    }

    #[test]
    fn bounds_from_a_clock_that_was_behind_take_no_moment_away_once_it_is_right() {
        let bounds = [(50, 100, 0, (10, 1)), (5, 5, 0, (10, 1)), (100, 120, 0, (10, 1))];
        assert_eq!(ends(&catalog(&bounds, &[((0, 0), (10, 1))]), 70), Some(vec![10]));
    }
}
