//! The datasets that were removed most recently.
//!
//! A backup sees the map only now and then. From this it learns of a dataset that came and went
//! between two looks, or else that it has missed one.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use stratum_stack::{Dataset, DatasetId};

/// About 100 KB of JSON, or 150 tables of four ranges.
const WEIGHT_MAX: usize = 1200;
/// A record's name and other fields take about as much room as so many ranges.
const RECORD_WEIGHT: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Dropped {
    /// How many there ever were.
    pub count: u64,
    /// The last of those, oldest first.
    latest: VecDeque<DroppedDataset>,
    /// No counter of any that was dropped since format 8 has passed this.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub floor: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DroppedDataset {
    pub database: String,
    pub name: String,
    pub dataset: Dataset,
}

impl Dropped {
    /// `None` if it is listed already.
    pub fn with(mut self, dropped: DroppedDataset, floor: u64) -> Option<Self> {
        if self.latest.iter().any(|it| it.dataset.id == dropped.dataset.id) {
            return None;
        }
        let weigh = |it: &DroppedDataset| RECORD_WEIGHT + it.dataset.ranges.len();
        let mut weight = self.latest.iter().chain([&dropped]).map(weigh).sum::<usize>();
        while let Some(oldest) = self.latest.pop_front_if(|_| weight > WEIGHT_MAX) {
            weight -= weigh(&oldest);
        }
        self.latest.push_back(dropped);
        (self.count, self.floor) = (self.count + 1, self.floor.max(floor));
        Some(self)
    }

    /// As releases before format 8 know it.
    pub fn without_floor(self) -> Self {
        Self { floor: 0, ..self }
    }

    /// The last of this name that clients could use, if that is still listed.
    pub fn last_finished(&self, database: &str, name: &str) -> Option<DatasetId> {
        let named = self.latest.iter().filter(|it| it.database == database && it.name == name);
        named.filter(|it| it.dataset.operation().is_none()).map(|it| it.dataset.id).max()
    }

    pub fn latest(&self) -> impl Iterator<Item = &DroppedDataset> {
        self.latest.iter()
    }

    /// Those that `earlier` does not count, unless some of them are no longer listed.
    pub fn since(&self, earlier: &Self) -> Option<impl Iterator<Item = &DroppedDataset>> {
        let new = self.count.checked_sub(earlier.count)?;
        Some(self.latest.range(self.latest.len().checked_sub(new as usize)?..))
    }
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

#[cfg(test)]
mod tests {
    use stratum_types::LogId;

    use super::*;

    #[test]
    fn it_lists_each_drop_once_or_says_that_it_has_forgotten_some() {
        let record = |id| DroppedDataset {
            database: "table".into(),
            name: "t".into(),
            dataset: Dataset::spread(DatasetId(id), &[LogId(1)]),
        };
        let after =
            |count| (0..count).try_fold(Dropped::default(), |all, id| all.with(record(id), 0));
        let [early, late, last] = [10, 998, 1000].map(|count| after(count).unwrap());
        assert!(last.since(&late).unwrap().eq(&[record(998), record(999)]));
        assert!(last.since(&early).is_none() && late.since(&last).is_none());
        assert_eq!(last.with(record(999), 0), None);
    }
}
