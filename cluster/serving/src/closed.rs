//! A dataset that is filled before any client may use it, as a restored table is.
//!
//! It is on the map under its name from the start, so it is split, moved, backed up and dropped like
//! any other. Only a search by name refuses it. That needs no fresh map, since a dataset is never
//! closed again. Its shards are opened before its record is, so a command that fills it and comes late
//! finds them open, and cannot undo a client's write.

use std::sync::Arc;

use stratum_stack::{
    Configurable, Configuration, Database, Dataset, DatasetId, Failure, FailureKind, Format, Notes,
};
use stratum_types::wire;

use crate::Served;

impl<D: Configurable> Served<D> {
    /// How many of the first of these hashes one command may load. A shard that has never split
    /// would take any row, so it cannot tell.
    pub fn count_for_one_shard(
        &self,
        dataset: &Dataset,
        hashes: impl Iterator<Item = u64>,
    ) -> usize {
        let mut ranges = hashes.map(|hash| dataset.range_of(hash)).peekable();
        let first = ranges.peek().copied();
        ranges.take_while(|&range| Some(range) == first).count()
    }

    /// Fails as [`create_closed`](Self::create_closed) would for that name, and changes nothing. Returns the
    /// closed dataset that would be replaced.
    pub async fn check_can_create_closed(&self, name: &str) -> Result<Option<DatasetId>, Failure> {
        let found = self.latest_record(name).await?;
        if self.common_format() < Format::Third {
            let why = "some node runs an earlier release; upgrade every node first";
            return Err(FailureKind::Invalid.because(why));
        }
        found.map(|it| it.is_closed().then_some(it.id).ok_or_else(|| taken::<D>(name))).transpose()
    }

    /// Like [`create`](Self::create), for a dataset that refuses its clients until it is
    /// [opened](Self::open_dataset). It drops a closed one of that name, so a repeat replaces what was
    /// cut short. Returns once every shard has the settings.
    pub async fn create_closed(
        &self,
        name: &str,
        shards: u32,
        settings: &D::Settings,
    ) -> Result<DatasetId, Failure> {
        let settings = wire::encode(settings).into();
        let closed = Configuration { is_dropped: false, revision: 1, settings, is_closed: true };
        loop {
            if let Some(earlier) = self.check_can_create_closed(name).await? {
                self.drop_if_closed(name, earlier).await?;
            }
            let notes = Notes { configuration: closed.clone(), is_unsettled: true };
            if let Some(id) = self.create_with(name, shards, notes).await? {
                return self.settle(name, &*self.find_by_id(id).await?, closed).await.map(|()| id);
            }
        }
    }

    /// It may be repeated. It fails as `NoSuchDataset` if the dataset was dropped, or replaced.
    pub async fn open_dataset(&self, name: &str, id: DatasetId) -> Result<(), Failure> {
        loop {
            let is_meant = |it: &Arc<Dataset>| it.id == id && !it.notes.configuration.is_dropped;
            let dataset = self.latest_record(name).await?.filter(is_meant);
            let dataset = dataset.ok_or_else(|| crate::datasets::no_such_dataset::<D>(name))?;
            if !dataset.is_closed() {
                return Ok(());
            }
            let closed = dataset.notes.configuration.clone();
            let open = Configuration { revision: closed.revision + 1, is_closed: false, ..closed };
            self.fan_out(&dataset, &open, |()| Ok(())).await?;
            let notes = Notes { configuration: open, is_unsettled: false };
            let noting = self.shared.directory.annotate(name, id, &dataset.notes, &notes);
            if self.patiently(noting).await? {
                return Ok(());
            }
        }
    }

    async fn drop_if_closed(&self, name: &str, id: DatasetId) -> Result<(), Failure> {
        let edit = |configuration: &mut Configuration| {
            configuration.is_dropped = true;
            configuration.is_closed.then_some(()).ok_or_else(|| taken::<D>(name))
        };
        match self.change(name, id, &edit).await {
            Err(Failure { kind: FailureKind::NoSuchDataset, .. }) => Ok(()),
            outcome => outcome,
        }
    }
}

pub(crate) fn refuse_closed<D: Database>(
    name: &str,
    found: Option<Arc<Dataset>>,
) -> Result<Option<Arc<Dataset>>, Failure> {
    if found.as_ref().is_none_or(|dataset| !dataset.is_closed()) {
        return Ok(found);
    }
    Err(FailureKind::Invalid.because(format!(
        "the {} {name:?} is being restored; if that has stopped, run it again or drop the {0}",
        D::NAME
    )))
}

fn taken<D: Database>(name: &str) -> Failure {
    let why = format!("there is already a {} {name:?}; take another name, or drop it", D::NAME);
    FailureKind::Invalid.because(why)
}
