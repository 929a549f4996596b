//! Which datasets a restored cluster has, and with which notes.
//!
//! Copies of the map are seconds apart, and so they give only candidates. The restored shards are
//! exact, and decide: the map cannot then claim what they lack, or lack what they have.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use stratum_stack::{Dataset, DatasetId, DatasetState, Notes, WallTime};
use stratum_types::LogId;

use super::map_copies::{MARGIN, MapCopy};
use crate::AdminError;
use crate::admin::{Done, Task, unavailable};
use crate::backup::Backups;
use crate::map::Key;

const CALLS_AT_ONCE: usize = 32;

/// The datasets that had one name in turn, since IDs grow.
type Namesakes = BTreeMap<DatasetId, Dataset>;
/// What each of a dataset's shards says of it.
type States = BTreeMap<DatasetId, Vec<DatasetState>>;

/// Every dataset that may have existed at one moment, by database and then by name.
#[derive(Default)]
pub(in crate::backup) struct Candidates(BTreeMap<String, BTreeMap<String, Namesakes>>);

impl Candidates {
    /// `copies` are those of one epoch.
    pub(super) fn at(time: WallTime, copies: &[MapCopy]) -> Self {
        let mut candidates = Self::default();
        for (index, copy) in copies.iter().enumerate() {
            let (previous, next) = (copies[..index].last(), copies.get(index + 1));
            // A neighbour's clock may have been wrong, so a copy always counts for its own span.
            if previous.is_some_and(|previous| time + MARGIN < previous.until.min(copy.from))
                || next.is_some_and(|next| next.from.max(copy.until) + MARGIN < time)
            {
                continue;
            }
            for (database, datasets) in &copy.map.datasets {
                datasets.iter().for_each(|(name, it)| candidates.add(database, name, it, copy));
            }
            let previous = previous.filter(|_| time <= copy.from + MARGIN);
            let dropped = previous.and_then(|it| copy.map.dropped.since(&it.map.dropped));
            for it in dropped.into_iter().flatten() {
                candidates.add(&it.database, &it.name, &it.dataset, copy);
            }
        }
        candidates
    }

    /// Those that have a part on the shard, by database.
    pub fn on(&self, shard: LogId) -> BTreeMap<String, Vec<DatasetId>> {
        let is_here = |it: &&Dataset| it.ranges.iter().any(|range| range.shard == shard);
        let ids = |names: &BTreeMap<String, Namesakes>| {
            names.values().flat_map(Namesakes::values).filter(is_here).map(|it| it.id).collect()
        };
        self.0.iter().map(|(database, names)| (database.clone(), ids(names))).collect()
    }

    fn add(&mut self, database: &str, name: &str, dataset: &Dataset, seen_in: &MapCopy) {
        let namesakes = self.0.entry(database.into()).or_default().entry(name.into()).or_default();
        // Its creator's clock may have been ahead.
        let created_at = dataset.created_at.min(seen_in.from);
        namesakes.entry(dataset.id).or_insert_with(|| Dataset { created_at, ..dataset.clone() });
    }
}

impl Backups {
    /// Puts on the map those of the candidates that the shards, as restored to `time`, bear out.
    pub(in crate::backup) async fn restore_candidates(
        &self,
        candidates: &Candidates,
        time: WallTime,
    ) -> Result<(), AdminError> {
        for (database, names) in &candidates.0 {
            let states = self.ask_shards(database, names).await?;
            let list = async |(name, namesakes): (&String, &Namesakes)| {
                let Some(dataset) = choose(namesakes, &states, time) else { return Ok(()) };
                let claim = |taken: Option<Dataset>| taken.is_none().then(|| dataset.clone());
                self.node.update(Key::Dataset { database, name }, claim).await.map(drop)
            };
            let listing = stream::iter(Vec::from_iter(names.iter().map(list)));
            listing.buffered(CALLS_AT_ONCE).try_collect::<()>().await.map_err(unavailable)?;
        }
        Ok(())
    }

    async fn ask_shards(
        &self,
        database: &str,
        names: &BTreeMap<String, Namesakes>,
    ) -> Result<States, AdminError> {
        let mut by_shard = BTreeMap::<LogId, BTreeSet<DatasetId>>::new();
        for dataset in names.values().flat_map(Namesakes::values) {
            for range in &dataset.ranges {
                by_shard.entry(range.shard).or_default().insert(dataset.id);
            }
        }
        let ask = async |(shard, ids): (LogId, BTreeSet<DatasetId>)| {
            let task = Task::DescribeDatasets(database.into(), ids.iter().copied().collect());
            match self.node.delegate(shard, task).await? {
                Done::Datasets(states) => Ok(ids.into_iter().zip(states)),
                _ => Err(unavailable(format!("{shard} did not describe its datasets"))),
            }
        };
        let asking = stream::iter(Vec::from_iter(by_shard.into_iter().map(ask)));
        let answers: Vec<_> = asking.buffered(CALLS_AT_ONCE).try_collect().await?;
        let mut states = States::new();
        for (id, state) in answers.into_iter().flatten() {
            states.entry(id).or_default().push(state);
        }
        Ok(states)
    }
}

/// A name is freed only once every shard has dropped its dataset. One that only some have dropped
/// keeps the name. Its notes are unsettled, so that a change which the moment cut in two, a drop
/// too, is finished as if its caller had died.
fn choose(namesakes: &Namesakes, states: &States, time: WallTime) -> Option<Dataset> {
    let on_all =
        |dataset: &Dataset, holds: fn(&DatasetState) -> bool| states[&dataset.id].iter().all(holds);
    let dataset =
        namesakes.values().find(|dataset| !on_all(dataset, |it| it.configuration.is_dropped))?;
    let configuration = states[&dataset.id].iter().map(|it| &it.configuration).max()?.clone();
    let is_configured = configuration.revision > 0;
    if dataset.created_at > time && !is_configured && on_all(dataset, |it| it.is_untouched) {
        return None;
    }
    Some(Dataset {
        notes: Notes { configuration, is_unsettled: is_configured, operation: None },
        ..dataset.clone()
    })
}

#[cfg(test)]
mod tests {
    use stratum_stack::Configuration;

    use super::*;
    use crate::backup::saved_map::SavedMap;
    use crate::map::ClusterRecord;

    #[test]
    fn a_look_at_the_map_by_a_wrong_clock_takes_no_table_out_of_a_restore() {
        let copy = |(from, until): (u64, u64)| {
            let tables = [("t".into(), Dataset::spread(DatasetId(1), &[LogId(1)]))].into();
            let (shards, dropped, grants, token_floor) = Default::default();
            let cluster = ClusterRecord { shards_per_dataset: 1, ..Default::default() };
            let datasets = [("table".into(), tables)].into();
            let map = SavedMap {
                cluster,
                shards,
                datasets,
                dropped,
                last_dataset_id: 1,
                quotas: Vec::new(),
                grants,
                users: None,
                shards_dropped: None,
                dropped_shards: Default::default(),
                has_tls: false,
                token_floor,
            };
            MapCopy { from: WallTime(from * 1000), until: WallTime(until * 1000), map }
        };
        let (behind, ahead) = ([(10, 100), (20, 200)], [(10, 900), (100, 200)]);
        for copies in [behind, ahead].map(|times| times.map(copy)) {
            for time in (10..=200).map(|seconds| WallTime(seconds * 1000)) {
                assert!(Candidates::at(time, &copies).0.contains_key("table"), "{time:?}");
            }
        }
    }

    #[test]
    fn a_change_that_reached_only_some_shards_is_restored_as_begun() {
        let dataset = |id| (DatasetId(id), Dataset::spread(DatasetId(id), &[LogId(1), LogId(2)]));
        let state = |(is_dropped, revision): (bool, u8)| DatasetState {
            configuration: Configuration {
                is_dropped,
                revision: revision.into(),
                settings: vec![revision],
            },
            is_untouched: false,
        };
        let chosen = |first: [(bool, u8); 2]| {
            let states = [(1, first), (2, [(false, 0); 2])];
            let states = states.map(|(id, it)| (DatasetId(id), it.map(state).into()));
            let chosen = choose(&[1, 2].map(dataset).into(), &states.into(), WallTime(1));
            chosen.map(|it| (it.id.0, it.notes.configuration.settings, it.notes.is_unsettled))
        };
        assert_eq!(chosen([(false, 7), (false, 8)]), Some((1, vec![8], true)));
        assert_eq!(chosen([(true, 9), (false, 8)]), Some((1, vec![9], true)));
        assert_eq!(chosen([(true, 9), (true, 9)]), Some((2, vec![0], false)));
    }
}
