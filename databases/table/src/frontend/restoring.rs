//! The steps of `stratum table restore` that concern the table itself: loading its rows, and building its indexes.

use std::sync::Arc;

use stratum_serving::Served;
use stratum_stack::{Dataset, DatasetId, Failure, FailureKind};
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
    pub async fn load(&self, table: DatasetId, mut rows: &[SavedRow]) -> Result<(), Failure> {
        let (served, ended) = (&self.0.0, || FailureKind::Invalid.because("it takes no more rows"));
        rows.iter()
            .try_for_each(|it| checks::key_parts(&it.partition, &it.sort))
            .map_err(invalid)?;
        let dataset = served.find_by_id(table).await?;
        if !dataset.notes.is_loading() {
            return Err(ended());
        }
        while !rows.is_empty() {
            let puts = first_load(&dataset, rows).map(SavedRow::to_put);
            let answer = served.propose(Command::Load { table, rows: puts.collect() }).await?;
            let loaded =
                answer.map_err(|why| FailureKind::Invalid.because(why.to_string()))?.loaded;
            rows = rows.get(loaded as usize..).filter(|_| loaded > 0).ok_or_else(ended)?;
        }
        Ok(())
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

/// A shard knows what it has given away in splits, but only the map says which part it was given at first.
fn first_load<'a>(table: &Dataset, rows: &'a [SavedRow]) -> impl Iterator<Item = &'a SavedRow> {
    let range_of = |row: &SavedRow| table.range_of(partition_hash(&row.partition));
    let (range, mut bytes) = (rows.first().map(range_of), 0);
    rows.iter().take(LOAD_ROWS_MAX).take_while(move |row| {
        let has_room = bytes < LOAD_BYTES;
        bytes += row.bytes();
        has_room && Some(range_of(row)) == range
    })
}

fn invalid(why: stratum_table_api::pb::Failure) -> Failure {
    FailureKind::Invalid.because(why.message)
}
