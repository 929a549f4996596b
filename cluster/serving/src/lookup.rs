//! Finding datasets and shards on this node's copy of the map.
//!
//! Calls that find nothing share their refreshes of the map, and those are spaced out, so that a
//! client with a misspelt name cannot load the MetaStore.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use stratum_host::{Host, Rounds, Task};
use stratum_stack::{Database, Dataset, DatasetId, Failure, FailureKind, Place};
use stratum_types::LogId;

use crate::limits::PATIENCE;
use crate::unfinished::check_is_open;
use crate::{Directory, Served};

const REFRESH_PAUSE: Duration = Duration::from_millis(50);

pub(crate) struct Lookup {
    /// The map has datasets by name, and a place names its dataset by ID.
    names: RwLock<BTreeMap<DatasetId, String>>,
    refreshes: Arc<Rounds<Result<(), Failure>>>,
    _refreshing: Task,
}

impl Lookup {
    pub fn start<D: Database>(host: &Host, directory: Arc<dyn Directory<D>>) -> Self {
        let refreshes = Arc::<Rounds<_>>::default();
        let refreshing = host.spawn(keep_refreshing(host.clone(), directory, refreshes.clone()));
        Self { names: RwLock::default(), refreshes, _refreshing: refreshing }
    }
}

async fn keep_refreshing<D: Database>(
    host: Host,
    directory: Arc<dyn Directory<D>>,
    rounds: Arc<Rounds<Result<(), Failure>>>,
) {
    loop {
        let announce = rounds.begin().await;
        if let Ok(refreshed) = host.timeout(PATIENCE, directory.refresh()).await {
            let _ = announce.send(refreshed);
        }
        host.sleep(REFRESH_PAUSE).await;
    }
}

impl<D: Database> Served<D> {
    /// The dataset with this name. `None` is a read like any other: there was none at some moment
    /// of the call. One that is found may have been dropped since, and its shards then say so.
    /// It fails for one that is unfinished.
    pub async fn find(&self, name: &str) -> Result<Option<Arc<Dataset>>, Failure> {
        if let Some(dataset) = self.known(name) {
            return Ok(Some(dataset));
        }
        let found = self.find_latest(name).await?;
        found.iter().try_for_each(|dataset| check_is_open::<D>(name, &dataset.notes))?;
        Ok(found)
    }

    /// Like [`find`](Self::find), if that takes no waiting. `None` proves nothing.
    pub fn known(&self, name: &str) -> Option<Arc<Dataset>> {
        self.shared.directory.find(name).filter(|dataset| dataset.notes.operation.is_none())
    }

    /// All that this node has heard of, finished or not, by name.
    pub fn all_known(&self) -> Vec<(String, Arc<Dataset>)> {
        self.shared.directory.list()
    }

    /// Like [`find`](Self::find), for the dataset of a place. It fails if that has been dropped.
    pub async fn find_by_id(&self, id: DatasetId) -> Result<Arc<Dataset>, Failure> {
        if let Some(dataset) = self.known_by_id(id) {
            return Ok(dataset);
        }
        self.refresh().await?;
        self.known_by_id(id).ok_or_else(dropped)
    }

    /// The highest ID that this node knows, or zero. A session records it when it is opened.
    pub fn newest_dataset(&self) -> DatasetId {
        let ids = self.shared.directory.list().into_iter().map(|(_, dataset)| dataset.id);
        ids.max().unwrap_or(DatasetId(0))
    }

    /// Waits for a refresh of the map that begins after this call.
    pub(crate) async fn refresh(&self) -> Result<(), Failure> {
        let late = || FailureKind::Unavailable.because("the cluster's map is out of reach; retry");
        let round = self.shared.lookup.refreshes.join();
        self.patiently(async { round.await.unwrap_or_else(|| Err(late())) }).await
    }

    pub(crate) fn known_by_id(&self, id: DatasetId) -> Option<Arc<Dataset>> {
        let names = &self.shared.lookup.names;
        if let Some(name) = names.read().get(&id) {
            return self.shared.directory.find(name).filter(|dataset| dataset.id == id);
        }
        let all = self.shared.directory.list();
        let found = all.iter().find(|(_, dataset)| dataset.id == id)?.1.clone();
        *names.write() = all.into_iter().map(|(name, dataset)| (dataset.id, name)).collect();
        Some(found)
    }

    pub(crate) fn name_of(&self, id: DatasetId) -> Option<String> {
        let name = || self.shared.lookup.names.read().get(&id).cloned();
        name().or_else(|| self.known_by_id(id).and_then(|_| name()))
    }

    /// What names no place is for the instance's shard.
    pub(crate) fn known_shard_of(&self, place: Option<Place>) -> Option<LogId> {
        match place {
            Some(Place { dataset, hash }) => Some(self.known_by_id(dataset)?.shard_of(hash)),
            None => self.instance_shard.or_else(|| self.shared.directory.home_shard()),
        }
    }

    /// Like [`known_shard_of`](Self::known_shard_of), on a map that is refreshed first.
    pub(crate) async fn latest_shard_of(&self, place: Option<Place>) -> Result<LogId, Failure> {
        self.refresh().await?;
        self.known_shard_of(place).ok_or_else(|| match place {
            Some(_) => dropped(),
            None => FailureKind::Unavailable.because("the cluster has not been founded yet"),
        })
    }
}

fn dropped() -> Failure {
    FailureKind::NoSuchDataset.because("the dataset was dropped; look it up anew")
}
