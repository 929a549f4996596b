//! The [`Operation`]s that the map records.

use stratum_stack::{Database, DatasetId, Failure, FailureKind, Feature, Operation};

use crate::Node;
use crate::directory::unavailable;
use crate::map::{Key, Map, RestoreRecord};

impl Node {
    /// Refuses while nodes of the last release may run, which would not keep a dataset closed.
    pub async fn check_has_operations(&self) -> Result<(), Failure> {
        self.refresh_map().await.map_err(unavailable)?;
        let why = "that needs format 8; upgrade every node, and finalize the upgrade";
        let has_them = self.format().has(Feature::UnfinishedDatasets);
        has_them.then_some(()).ok_or_else(|| FailureKind::Invalid.because(why))
    }

    /// Makes a dataset that stays closed until its operation opens it, if the name is free and still has
    /// this revision. It may be repeated with the same `id`.
    pub async fn begin_dataset<D: Database>(
        &self,
        (name, revision): (&str, u64),
        shards: u32,
        id: u64,
        what: String,
    ) -> Result<DatasetId, Failure> {
        self.check_has_operations().await?;
        let operation = Operation { id, what, last_recovery: self.last_recovery_attempt().await? };
        let creating = self.create_if_free::<D>(name, shards, Some(revision), Some(operation));
        match creating.await {
            Err(why) if why.kind != FailureKind::Superseded => return Err(why),
            _ => self.refresh_map().await.map_err(unavailable)?,
        }
        let map = self.map();
        let found = map.datasets.get(D::NAME).and_then(|all| all.get(name));
        let own = found.filter(|it| it.notes.operation.as_ref().is_some_and(|it| it.id == id));
        let taken = || format!("another command has used the name {name:?} meanwhile");
        own.map(|dataset| dataset.id).ok_or_else(|| FailureKind::Invalid.because(taken()))
    }

    /// Whether `stratum recover` has begun since the operation did, or the cluster was restored with it
    /// under way. Shards may then lack what it wrote.
    pub async fn has_recovered_since(&self, operation: &Operation) -> Result<bool, Failure> {
        Ok(self.last_recovery_attempt().await? != operation.last_recovery)
    }

    /// A restore counts as a cluster's first, and is known by its floor.
    async fn last_recovery_attempt(&self) -> Result<Option<u32>, Failure> {
        let attempt = self.read_record(Key::RecoveryAttempt).await.map_err(unavailable)?;
        let restore = self.read_record::<RestoreRecord>(Key::Restore).await.map_err(unavailable)?;
        Ok(attempt.or(restore.and_then(|it| it.floor).map(|floor| floor.value as u32)))
    }
}

impl Map {
    /// In words, for status.
    pub fn unfinished_datasets(&self) -> Vec<String> {
        let mut unfinished = Vec::new();
        for (database, by_name) in &self.datasets {
            for (name, dataset) in by_name {
                let what = dataset.notes.operation.iter().map(|operation| &operation.what);
                unfinished.extend(what.map(|what| format!("{database} {name:?}: {what}")));
            }
        }
        unfinished
    }
}
