//! The steps of `stratum table restore` that concern the table itself: loading its rows, and building its indexes.

use std::sync::Arc;

use stratum_serving::Served;
use stratum_stack::{Answer, Dataset, DatasetId, Failure, FailureKind, WallTime};
use stratum_table_api::partition_hash;

use super::{Tables, checks};
use crate::state::global::{GlobalIndex, Stage};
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

    /// It is quickest if they are in the order of their hashes. The true time must have reached `now`.
    pub async fn load(
        &self,
        table: DatasetId,
        rows: &[SavedRow],
        now: WallTime,
    ) -> Result<(), Failure> {
        rows.iter()
            .try_for_each(|it| checks::key_parts(&it.partition, &it.sort))
            .map_err(invalid)?;
        let count_in = |answer: Answer<Table>| match answer {
            Ok(written) => Ok(written.loaded as usize),
            Err(why) => Err(FailureKind::Invalid.because(why.to_string())),
        };
        let hash_of = |row: &SavedRow| partition_hash(&row.partition);
        let command_for = |rows: &[SavedRow]| first_load(table, rows, now);
        self.0.0.load(table, rows, hash_of, command_for, count_in).await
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
                let new = self.0.define(table, old.columns, old.is_unique).await?;
                global_indexes.push(GlobalIndex { stage: old.stage.begun_anew(), ..new });
            }
            Ok(Settings { global_indexes, ..saved })
        };
        self.0.0.end_loading(name, table, anew).await
    }

    /// Whether each index is ready, or has met a row that a person must mend. A unique index that was
    /// ready takes no new value until then.
    pub async fn has_built_indexes(&self, table: &Dataset) -> Result<bool, Failure> {
        let description = self.0.describe(table).await?;
        Ok(description.indexes.iter().all(|index| index.ready)
            && description.global_indexes.iter().all(|it| it.ready || !it.obstacle.is_empty()))
    }

    /// In words, for each index of the table that cannot be built until a row is mended.
    pub async fn obstacles(&self, name: &str) -> Result<Vec<String>, Failure> {
        let Some(table) = self.0.0.find_latest(name).await? else { return Ok(Vec::new()) };
        let indexes = self.0.describe(&table).await?.global_indexes.into_iter();
        let blocked = indexes.filter(|it| !it.obstacle.is_empty());
        Ok(Vec::from_iter(blocked.map(|it| {
            format!("the global index on {:?} is not ready, since {}", it.columns, it.obstacle)
        })))
    }
}

fn first_load(table: DatasetId, rows: &[SavedRow], now: WallTime) -> Command {
    let mut bytes = 0;
    let first = rows.iter().take(LOAD_ROWS_MAX).take_while(|row| {
        bytes += row.bytes();
        bytes - row.bytes() < LOAD_BYTES
    });
    Command::Load { table, rows: first.map(|row| row.to_put(now)).collect() }
}

fn invalid(why: stratum_table_api::pb::Failure) -> Failure {
    FailureKind::Invalid.because(why.message)
}
