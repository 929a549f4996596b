//! A dataset that an [`Operation`](stratum_stack::Operation) is still filling.
//!
//! Its record is made with the operation in it, and no call finds it by name while that is there. The
//! operation loads it by ID, gives it its first settings, and opens it. A later one supersedes that by
//! dropping the dataset. Each of those is a swap of the record's notes, so only one of them wins.

use std::sync::Arc;

use stratum_stack::{
    Answer, Configurable, Configuration, Database, Dataset, DatasetId, Failure, FailureKind, Notes,
};
use stratum_types::wire;

use crate::Served;

impl<D: Configurable> Served<D> {
    /// Drops the dataset with this name and ID, unless it has been opened.
    pub async fn drop_unfinished(&self, name: &str, id: DatasetId) -> Result<(), Failure> {
        let edit = |notes: &Notes, configuration: &mut Configuration| {
            if notes.operation.is_none() {
                return Err(FailureKind::Superseded.because("it has been opened"));
            }
            configuration.is_dropped = true;
            Ok(())
        };
        match self.change(name, id, &edit).await {
            Err(Failure { kind: FailureKind::NoSuchDataset | FailureKind::Superseded, .. }) => {
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Brings `items` to their shards, one command at a time. `command_for` is given some that are for one
    /// shard, and may leave out any number at their end. So may that shard, after a split. `count_in` says
    /// how many it took: none, if it has had settings.
    pub async fn load<T>(
        &self,
        id: DatasetId,
        items: &[T],
        hash_of: impl Fn(&T) -> u64,
        command_for: impl Fn(&[T]) -> D::Command,
        count_in: impl Fn(Answer<D>) -> Result<usize, Failure>,
    ) -> Result<(), Failure> {
        let ended = || FailureKind::Invalid.because("it takes no more rows");
        let dataset = self.find_by_id(id).await?;
        if !dataset.notes.is_loading() {
            return Err(ended());
        }
        // A shard knows what it has given away in splits, but only the map says which part it was given at first.
        let range_of = |item: &T| dataset.range_of(hash_of(item));
        let runs = Vec::from_iter(items.chunk_by(|one, next| range_of(one) == range_of(next)));
        for mut run in runs {
            while !run.is_empty() {
                run = match count_in(self.propose(command_for(run)).await?)? {
                    0 => return Err(ended()),
                    count => run.get(count..).ok_or_else(ended)?,
                };
            }
        }
        Ok(())
    }

    /// Gives a dataset that is [loading](Notes::is_loading) its first settings. Returns its record once
    /// every shard has some. A database should take no load after those, since that may be a late copy.
    pub async fn end_loading(
        &self,
        name: &str,
        id: DatasetId,
        settings: impl AsyncFnOnce(&Dataset) -> Result<D::Settings, Failure>,
    ) -> Result<Arc<Dataset>, Failure> {
        let dataset = self.find_exactly(name, id).await?;
        if dataset.notes.is_loading() {
            let settings = wire::encode(&settings(&dataset).await?);
            let edit = |notes: &Notes, configuration: &mut Configuration| {
                if notes.is_loading() {
                    configuration.settings = settings.to_vec();
                }
                Ok(())
            };
            self.change(name, id, &edit).await?;
            return self.find_exactly(name, id).await;
        }
        Ok(dataset)
    }

    /// Lets clients in, unless the record has changed since it was `dataset`, or some shard may lack its
    /// settings. Says whether it did.
    pub async fn open(&self, name: &str, dataset: &Dataset) -> Result<bool, Failure> {
        let (old, directory) = (&dataset.notes, &self.shared.directory);
        if old.is_loading() || old.is_unsettled {
            return Ok(false);
        }
        let new = Notes { operation: None, ..old.clone() };
        self.patiently(directory.annotate(name, dataset.id, old, &new)).await
    }

    async fn find_exactly(&self, name: &str, id: DatasetId) -> Result<Arc<Dataset>, Failure> {
        let found = self.find_latest(name).await?;
        let found = found.filter(|it| it.id == id && !it.notes.configuration.is_dropped);
        found.ok_or_else(|| FailureKind::NoSuchDataset.because("it was dropped meanwhile"))
    }
}

/// What a client is told of a dataset that has an operation.
pub(crate) fn check_is_open<D: Database>(name: &str, notes: &Notes) -> Result<(), Failure> {
    let Some(operation) = &notes.operation else { return Ok(()) };
    Err(FailureKind::Invalid.because(format!(
        "the {} {name:?} is unfinished ({}); wait for that command, or if it has stopped, run it \
         again or drop the {0}",
        D::NAME,
        operation.what
    )))
}
