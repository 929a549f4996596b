//! The steps of `stratum table restore` that concern the table itself: loading its rows, and building its indexes.

use std::sync::Arc;

use stratum_serving::Served;
use stratum_stack::{Answer, Dataset, DatasetId, Failure, FailureKind};
use stratum_table_api::partition_hash;

use super::{Tables, checks};
use crate::state::global::Stage;
use crate::{Command, SavedRow, Settings, Table};

/// One such command is under way at a time, so the other tables of its shard wait for little.
const LOAD_ROWS_MAX: usize = 256;
const LOAD_BYTES: usize = 128 << 10;

/// Every call may be repeated, at any node. Only an administrator may make them.
#[derive(Clone)]
pub struct Restorer(Tables);

impl Restorer {
    pub fn new(served: Served<Table>) -> Self {
        Self(Tables(served))
    }

    pub fn check_name(name: &str) -> Result<(), Failure> {
        checks::table_name(name).map_err(invalid)
    }

    /// It is quickest if they are in the order of their hashes.
    pub async fn load(&self, table: DatasetId, rows: &[SavedRow]) -> Result<(), Failure> {
        rows.iter()
            .try_for_each(|it| checks::key_parts(&it.partition, &it.sort))
            .map_err(invalid)?;
        let count_in = |answer: Answer<Table>| match answer {
            Ok(written) => Ok(written.loaded as usize),
            Err(why) => Err(FailureKind::Invalid.because(why.to_string())),
        };
        let hash_of = |row: &SavedRow| partition_hash(&row.partition);
        self.0.0.load(table, rows, hash_of, |rows| first_load(table, rows), count_in).await
    }

    /// Has the table build the indexes that the saved one had, and begin its feed.
    pub async fn end_loading(
        &self,
        name: &str,
        table: DatasetId,
        saved: Settings,
    ) -> Result<Arc<Dataset>, Failure> {
        let anew = async |table: &Dataset| {
            let mut global_indexes = Vec::new();
            for old in saved.global_indexes.into_iter().filter(|it| it.stage != Stage::Dropping) {
                global_indexes.push(self.0.define(table, old.columns, old.is_unique).await?);
            }
            Ok(Settings { global_indexes, ..saved })
        };
        self.0.0.end_loading(name, table, anew).await
    }

    /// Whether each index is ready, or has met what kept the saved one from being so.
    pub async fn has_built_indexes(&self, table: &Dataset) -> Result<bool, Failure> {
        let description = self.0.describe(table).await?;
        Ok(description.indexes.iter().all(|index| index.ready)
            && description.global_indexes.iter().all(|it| it.ready || !it.obstacle.is_empty()))
    }
}

fn first_load(table: DatasetId, rows: &[SavedRow]) -> Command {
    let mut bytes = 0;
    let first = rows.iter().take(LOAD_ROWS_MAX).take_while(|row| {
        bytes += row.bytes();
        bytes - row.bytes() < LOAD_BYTES
    });
    Command::Load { table, rows: first.map(SavedRow::to_put).collect() }
}

fn invalid(why: stratum_table_api::pb::Failure) -> Failure {
    FailureKind::Invalid.because(why.message)
}
