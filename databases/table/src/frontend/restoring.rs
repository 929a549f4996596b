//! What `stratum table restore` calls, at any node: it begins a closed table, loads that, and opens it.

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use stratum_layers::fencing::Fence;
use stratum_serving::Served;
use stratum_stack::{Dataset, DatasetId, Failure, FailureKind, TokenFloor};

use super::checks;
use crate::state::index::ReadyIndexes;
use crate::state::saved::LastVersion;
use crate::{Command, SavedRow, Settings, Table};

const LOCKS_AT_ONCE: usize = 32;

#[derive(Serialize, Deserialize)]
pub struct RestoredTable {
    pub name: String,
    pub shards: u32,
    pub settings: Settings,
}

/// Every call is safe to repeat. The caller must have checked that it is an administrator's.
#[derive(Clone)]
pub struct Restorer(Served<Table>);

impl Restorer {
    /// Every node must call it as it starts.
    pub fn new(served: Served<Table>) -> Self {
        Self(served.answering_each::<LastVersion>())
    }

    /// Fails if no table could be restored under this name. It changes nothing.
    pub async fn check(&self, name: &str) -> Result<(), Failure> {
        checks::table_name(name).map_err(|why| FailureKind::Invalid.because(why.message))?;
        self.0.check_can_create_closed(name).await.map(drop)
    }

    /// It replaces an unfinished restore to that name.
    pub async fn begin(&self, table: &RestoredTable) -> Result<DatasetId, Failure> {
        self.check(&table.name).await?;
        self.0.create_closed(&table.name, table.shards, &table.settings).await
    }

    /// Takes the first of `rows`, which are in the order of their hashes. Returns how many.
    pub async fn load(&self, id: DatasetId, mut rows: Vec<SavedRow>) -> Result<u32, Failure> {
        let table = self.0.find_by_id(id).await?;
        let floor = table.settings::<Table>()?.version_floor;
        if !rows.iter().all(|row| row.fits_below(floor)) {
            let why =
                "a row is too large, or its version is above the floor; raise that with --floor";
            return Err(FailureKind::Invalid.because(why));
        }
        if rows.is_empty() {
            return Ok(0);
        }
        rows.truncate(self.0.count_for_one_shard(&table, rows.iter().map(SavedRow::hash)));
        match self.0.propose(Command::Load { table: id, rows }).await? {
            Ok(written) if written.loaded > 0 => Ok(written.loaded),
            _ => Err(FailureKind::Invalid.because("it is open, or was recovered meanwhile")),
        }
    }

    pub async fn fence(&self, id: DatasetId, fences: Vec<Fence>) -> Result<(), Failure> {
        let deliveries = Vec::from_iter(fences.into_iter().map(|fence| self.0.deliver(id, fence)));
        stream::iter(deliveries).buffer_unordered(LOCKS_AT_ONCE).try_collect().await
    }

    pub async fn open(&self, name: &str, id: DatasetId) -> Result<(), Failure> {
        let table = self.0.find_by_id(id).await?;
        if table.is_closed() {
            self.check_is_whole(&table).await?;
        }
        self.0.open_dataset(name, id).await
    }

    async fn check_is_whole(&self, table: &Dataset) -> Result<(), Failure> {
        let Settings { indexes, version_floor, .. } = table.settings::<Table>()?;
        let versions = self.0.read_each(table, LastVersion).await?;
        if versions.iter().any(|it| it.saturating_sub(version_floor) >= TokenFloor::STEP) {
            let why = "one of its shards was recovered meanwhile, and may have lost rows";
            return Err(FailureKind::Invalid.because(why));
        }
        // Every row has its entries. But a shard that has just begun may not have found that out yet.
        if self.0.read_each(table, ReadyIndexes).await?.iter().any(|it| it.len() < indexes.len()) {
            return Err(FailureKind::Unavailable.because("the table's indexes are not ready yet"));
        }
        Ok(())
    }
}
