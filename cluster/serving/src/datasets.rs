//! Creating and listing datasets. Finding one is in `lookup`, and dropping one in `configure`.

use std::sync::Arc;
use std::time::Duration;

use stratum_stack::{Database, Dataset, DatasetId, Failure, FailureKind};

use crate::Served;

/// New shards may have to be started for a dataset.
const CREATE_WAIT_MAX: Duration = Duration::from_secs(30);
const NAME_BYTES_MAX: usize = 255;

impl<D: Database> Served<D> {
    /// The ID of the dataset with this name, which is created if there is none. A database that has
    /// one fixed dataset can call this for every request: it waits for nothing once this node has
    /// heard of the dataset.
    pub async fn dataset(&self, name: &str) -> Result<DatasetId, Failure> {
        if self.find(name).await?.is_none() {
            // The caller's own request has not begun, whatever became of the creation.
            self.create(name, 0).await.map_err(|why| match why.kind {
                FailureKind::OutcomeUnknown => FailureKind::Unavailable.because(why.message),
                _ => why,
            })?;
        }
        Ok(self.find(name).await?.ok_or_else(|| no_such_dataset::<D>(name))?.id)
    }

    /// A number above 0 that is new after each creation, change and drop of a dataset of this name.
    pub async fn revision(&self, name: &str) -> Result<u64, Failure> {
        self.patiently(self.shared.directory.revision(name)).await
    }

    /// The same, for a call that may have been delayed. Unless the name still has this
    /// [`revision`](Self::revision), a [`create`](Self::create) or a [`configure`](Self::configure)
    /// that would change something fails as `Superseded`.
    pub fn if_revision(&self, if_revision: Option<u64>) -> Self {
        Self { if_revision, ..self.clone() }
    }

    /// Spreads a new dataset over `shards` shards, or over the cluster's usual number if that is
    /// zero. Returns false, and changes nothing, if there already is one of this name.
    pub async fn create(&self, name: &str, shards: u32) -> Result<bool, Failure> {
        if !D::SHARDING.is_sharded() {
            let why =
                format!("{:?} is not sharded, so it has no datasets; set its SHARDING", D::NAME);
            return Err(FailureKind::Invalid.because(why));
        }
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || name.contains(char::is_control) {
            return Err(FailureKind::Invalid.because(format!(
                "give the name as 1 to {NAME_BYTES_MAX} bytes, without control characters"
            )));
        }
        let patient = self.within(CREATE_WAIT_MAX);
        let _turn = patient.take_turn(&self.shared.costly_calls.changes_to_map).await?;
        let creating = self.shared.directory.create(name, shards, self.if_revision);
        let late = |_| FailureKind::OutcomeUnknown.because("it is not confirmed yet; ask again");
        self.host().timeout(CREATE_WAIT_MAX, creating).await.map_err(late)?
    }

    /// Every dataset, in the order of their names, as of some moment of this call.
    pub async fn list(&self) -> Result<Vec<(String, Arc<Dataset>)>, Failure> {
        self.refresh().await?;
        let all = self.shared.directory.list();
        // The names are copied into a reply, and that into a message.
        self.check_room_for(all.iter().map(|it| 3 * (size_of_val(it) + it.0.len())).sum())?;
        Ok(all)
    }

    /// Like [`find`](Self::find), but what it finds is no older than this call, and may be unfinished.
    pub async fn find_latest(&self, name: &str) -> Result<Option<Arc<Dataset>>, Failure> {
        self.refresh().await?;
        Ok(self.shared.directory.find(name))
    }

    /// Makes a call on the dataset with this name. If that turns out to have been dropped, another
    /// may have its name by now, so the call starts over.
    pub(crate) async fn with_dataset<T, Calling>(
        &self,
        name: &str,
        call: impl Fn(Arc<Dataset>) -> Calling,
    ) -> Result<T, Failure>
    where
        Calling: Future<Output = Result<T, Failure>>,
    {
        loop {
            let dataset = self.find(name).await?.ok_or_else(|| no_such_dataset::<D>(name))?;
            let id = dataset.id;
            match call(dataset).await {
                Err(Failure { kind: FailureKind::NoSuchDataset, .. })
                    if self.known(name).is_none_or(|now| now.id != id) => {}
                outcome => return outcome,
            }
        }
    }
}

/// Fails if a revision was asked for, and the name has another.
pub fn check_revision(if_revision: Option<u64>, revision: u64) -> Result<(), Failure> {
    match if_revision.is_none_or(|asked| asked == revision) {
        true => Ok(()),
        false => Err(FailureKind::Superseded.because("it has changed since its revision was read")),
    }
}

pub(crate) fn no_such_dataset<D: Database>(name: &str) -> Failure {
    let why = format!("there is no {} {name:?}; check the name, or create it", D::NAME);
    FailureKind::NoSuchDataset.because(why)
}
