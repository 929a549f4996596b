//! Reads one dataset out of a restore point, a shard at a time, with no cluster.
//!
//! A point may fall between a transaction's decision and the writes of its other parts. Those are then
//! intents, which a restored cluster would finish. Here each is applied if its decider's shard, as of
//! the same point, has the record that it took effect. That shard may be another dataset's.

use std::collections::{BTreeMap, BTreeSet};

use stratum_layers::time::Time;
use stratum_layers::transactions::{AttemptId, Pending, Transactions, Vote};
use stratum_services::backup::BackupError;
use stratum_stack::{Dataset, Fault, Layer, Offline, Place};
use stratum_types::LogId;

use super::Restorable;

/// Gives the replicas that an [`Export`] replays in. It has two at a time at most.
pub trait Workspace {
    type Replica: AsRef<Offline>;

    fn empty_replica(&self, shard: LogId) -> Result<Self::Replica, Fault>;
}

pub struct Export<'a, W> {
    point: &'a Restorable,
    dataset: &'a Dataset,
    workspace: W,
    /// The parts that each shard which has been replayed had decided to commit.
    committed: BTreeMap<LogId, BTreeSet<(AttemptId, Vote)>>,
}

impl Restorable {
    /// Unless it was being dropped, or was unfinished. A moment from before format 8 has none.
    pub fn dataset(&self, database: &str, name: &str) -> Option<&Dataset> {
        self.map.open_dataset(database, name).filter(|_| self.point.is_some())
    }

    pub fn export<'a, W: Workspace>(&'a self, dataset: &'a Dataset, workspace: W) -> Export<'a, W> {
        Export { point: self, dataset, workspace, committed: BTreeMap::new() }
    }
}

impl<W: Workspace> Export<'_, W> {
    /// One of the dataset's shards, with each transaction whole or absent.
    pub async fn shard(&mut self, shard: LogId) -> Result<W::Replica, BackupError> {
        let (replica, pending) = self.replay(shard).await?;
        let now = self.point.time.max(Time::last_in(&replica.as_ref().view_of(Time::NAME)?)?);
        for (attempt, vote, command) in pending.intents {
            // A split leaves both halves with all intents.
            if vote.place.dataset != self.dataset.id || self.shard_of(vote.place) != Some(shard) {
                continue;
            }
            // A dataset is dropped only once it has no record.
            let Some(decider) = self.shard_of(attempt.decider) else { continue };
            if !self.committed.contains_key(&decider) {
                self.replay(decider).await?;
            }
            if self.committed[&decider].contains(&(attempt.id, vote)) {
                replica.as_ref().keep_promise(&command, now)?;
            }
        }
        Ok(replica)
    }

    async fn replay(&mut self, shard: LogId) -> Result<(W::Replica, Pending), BackupError> {
        let lacking = || BackupError::Incomplete(format!("the shard {shard}"));
        let recipe = self.point.recipes.get(&shard).ok_or_else(lacking)?;
        let replica = self.workspace.empty_replica(shard)?;
        recipe.replay_into(&self.point.vault, &mut replica.as_ref().rebuild().await?).await?;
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
