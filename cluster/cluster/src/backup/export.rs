//! Reads one dataset out of a restore point, a shard at a time, with no cluster.
//!
//! A point may fall between a transaction's decision and the writes of its other parts. Those are then
//! intents, which a restored cluster would finish. Here each is applied if its decider's shard, as of
//! the same point, has the record that it took effect. That shard may be another dataset's.
//!
//! A [dropped](super::named) dataset is read from each shard as that was at its drop, which has waited for
//! its transactions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use stratum_layers::time::Time;
use stratum_layers::transactions::{AttemptId, Pending, Transactions, Vote};
use stratum_services::backup::BackupError;
use stratum_stack::{Dataset, Fault, Layer, Offline, Ownership, Place};
use stratum_types::LogId;

use super::Restorable;

type Hashes = RangeInclusive<u64>;

/// Gives the replicas that an [`Export`] replays in. It has two at a time at most.
pub trait Workspace {
    type Replica: AsRef<Offline>;

    fn empty_replica(&self, shard: LogId) -> Result<Self::Replica, Fault>;
}

pub struct Export<'a, W> {
    point: &'a Restorable,
    dataset: &'a Dataset,
    workspace: W,
    /// What is still to be read from each shard.
    unread: BTreeMap<LogId, Vec<Hashes>>,
    /// The parts that each shard which has been replayed had decided to commit.
    committed: BTreeMap<LogId, BTreeSet<(AttemptId, Vote)>>,
}

impl Restorable {
    /// Unless it was being dropped, or was unfinished. A moment from before format 8 has none.
    pub fn dataset(&self, database: &str, name: &str) -> Option<&Dataset> {
        self.map.open_dataset(database, name).filter(|_| self.point.is_some())
    }

    pub fn export<'a, W: Workspace>(&'a self, dataset: &'a Dataset, workspace: W) -> Export<'a, W> {
        let mut unread = BTreeMap::<_, Vec<_>>::new();
        for range in &dataset.ranges {
            unread.entry(range.shard).or_default().push(range.first_hash..=range.last_hash);
        }
        Export { point: self, dataset, workspace, unread, committed: BTreeMap::new() }
    }
}

impl<W: Workspace> Export<'_, W> {
    pub fn shards_left(&self) -> usize {
        self.unread.len()
    }

    /// The next of the dataset's shards, with each transaction whole or absent, and the hashes to read there.
    pub async fn next_shard(&mut self) -> Result<Option<(W::Replica, Vec<Hashes>)>, BackupError> {
        let Some((shard, wanted)) = self.unread.pop_first() else { return Ok(None) };
        let (replica, pending) = self.replay(shard).await?;
        let view = replica.as_ref().view_of(Time::NAME)?;
        let own = self.follow_splits(view.ownership(), &wanted);
        // A split leaves both halves with all intents.
        let mut intents = pending.intents;
        intents.retain(|(_, Vote { place, .. }, _)| {
            place.dataset == self.dataset.id && own.iter().any(|it| it.contains(&place.hash))
        });
        if self
            .point
            .dropped
            .is_some_and(|it| !view.ownership().has_dropped(it) || !intents.is_empty())
        {
            return Err(BackupError::Refused(format!(
                "{shard} has lost the drop, or the end of a transaction before it; name a point"
            )));
        }
        let now = self.point.time.max(Time::last_in(&view)?);
        for (attempt, vote, command) in intents {
            // A dataset is dropped only once it has no record.
            let Some(decider) = self.shard_of(attempt.decider) else { continue };
            if !self.committed.contains_key(&decider) {
                self.replay(decider).await?;
            }
            if self.committed[&decider].contains(&(attempt.id, vote)) {
                replica.as_ref().keep_promise(&command, now)?;
            }
        }
        Ok(Some((replica, own)))
    }

    /// Returns what a shard has kept of the `wanted` hashes. The rest is left to read from its children.
    fn follow_splits(&mut self, ownership: &Ownership, wanted: &[Hashes]) -> Vec<Hashes> {
        let within = |hashes: Hashes| {
            let common = wanted
                .iter()
                .map(move |it| *it.start().max(hashes.start())..=*it.end().min(hashes.end()));
            common.filter(|it| !it.is_empty())
        };
        for (child, slices) in ownership.ceded() {
            let slices = slices.into_iter().filter(|it| it.dataset == self.dataset.id);
            for hashes in slices.flat_map(|it| within(it.first_hash..=it.last_hash)) {
                self.unread.entry(child).or_default().push(hashes);
            }
        }
        within(ownership.hashes_kept(self.dataset.id)).collect()
    }

    async fn replay(&mut self, shard: LogId) -> Result<(W::Replica, Pending), BackupError> {
        let lacking = || BackupError::Incomplete(format!("the shard {shard}"));
        let recipe = self.point.recipes.get(&shard).ok_or_else(lacking)?;
        let replica = self.workspace.empty_replica(shard)?;
        let mut rebuild = replica.as_ref().rebuild().await?;
        if let Some(dataset) = self.point.dropped {
            rebuild.stop_at_drop_of(dataset);
        }
        recipe.replay_into(&self.point.vault, &mut rebuild).await?;
        drop(rebuild);
        let pending = Pending::load(&replica.as_ref().view_of(Transactions::NAME)?)?;
        let parts = pending
            .records
            .iter()
            .flat_map(|record| record.votes.iter().map(|&vote| (record.attempt.id, vote)));
        self.committed.insert(shard, parts.collect());
        Ok((replica, pending))
    }

    fn shard_of(&self, place: Place) -> Option<LogId> {
        let mut all = self.point.map.datasets.values().flat_map(BTreeMap::values);
        Some(all.find(|dataset| dataset.id == place.dataset)?.shard_of(place.hash))
    }
}
