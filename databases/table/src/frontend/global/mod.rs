//! Global indexes, as a node serves them. [Their state](crate::state::global) has the rules.
//!
//! This creates, describes and drops them. `writes` makes a write that may change one into a transaction,
//! `look_ups` reads one, and the `builder` gives one the rows that were there first.

mod builder;
pub(super) mod look_ups;
pub(super) mod writes;

use stratum_stack::{Dataset, Failure, FailureKind, Feature};
use stratum_table_api::limits::GLOBAL_INDEXES_MAX;
use stratum_table_api::pb::{self, Code};

use super::tables::failed;
use super::{Tables, checks, no_such_table};
use crate::state::global::build::Survey;
use crate::state::global::{GlobalIndex, GlobalIndexId, ShardIndex, Stage};
use crate::{Settings, Table};

impl Tables {
    pub async fn create_global_index(
        &self,
        name: &str,
        columns: &[String],
        is_unique: bool,
    ) -> Result<bool, pb::Failure> {
        checks::table_name(name)?;
        let columns = checks::global_columns(columns)?;
        self.check_format()?;
        let table = self.0.find_latest(name).await.map_err(failed)?;
        let table = table.ok_or_else(|| no_such_table(name))?;
        let new = self.define(&table, columns, is_unique).await.map_err(failed)?;
        let add = |settings: &mut Settings| {
            let indexes = &mut settings.global_indexes;
            let why = match indexes.iter().find(|it| it.columns == new.columns) {
                Some(old) if old.stage == Stage::Dropping => {
                    return Err(FailureKind::Unavailable
                        .because("that index is still being dropped; retry"));
                }
                Some(old) if old.is_unique == is_unique => return Ok(false),
                Some(old) => format!(
                    "these columns have a global index that is {}; drop that first",
                    if old.is_unique { "unique" } else { "not unique" }
                ),
                None if indexes.len() < GLOBAL_INDEXES_MAX => {
                    indexes.push(new.clone());
                    return Ok(true);
                }
                None => {
                    format!("the table has {GLOBAL_INDEXES_MAX} global indexes; drop one first")
                }
            };
            Err(FailureKind::Invalid.because(why))
        };
        let is_new = self.0.configure(name, add).await.map_err(failed)?;
        // On a table that was never written, that is all. If this fails, the builder does it.
        let _ = Self(self.0.if_revision(None)).make_built_ones_ready(name).await;
        Ok(is_new)
    }

    pub async fn drop_global_index(
        &self,
        name: &str,
        columns: &[String],
    ) -> Result<bool, pb::Failure> {
        checks::table_name(name)?;
        let columns = checks::global_columns(columns)?;
        let begin = |settings: &mut Settings| {
            let mut found = settings.global_indexes.iter_mut().find(|it| it.columns == columns);
            found.iter_mut().for_each(|index| index.stage = Stage::Dropping);
            Ok(found.map(|index| index.id))
        };
        let Some(id) = self.0.configure(name, begin).await.map_err(failed)? else {
            return Ok(false);
        };
        let unconfirmed = |why| Code::OutcomeUnknown.because(format!("the drop has begun: {why}"));
        Self(self.0.if_revision(None))
            .finish_drop(name, id)
            .await
            .map(|()| true)
            .map_err(unconfirmed)
    }

    /// Only once every shard has heard that the index is being dropped.
    async fn finish_drop(&self, name: &str, id: GlobalIndexId) -> Result<(), Failure> {
        let remove = |settings: &mut Settings| {
            settings.global_indexes.retain(|index| index.id != id);
            Ok(())
        };
        self.0.configure(name, remove).await
    }

    pub(super) async fn describe_global_indexes(
        &self,
        table: &Dataset,
        indexes: Vec<GlobalIndex>,
    ) -> Result<Vec<pb::GlobalIndex>, Failure> {
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        let shards = self.0.read_each(table, Survey).await?;
        let describe = |GlobalIndex { id, columns, is_unique, .. }| {
            let all = || shards.iter().map(|shard| shard.index(id));
            pb::GlobalIndex {
                columns,
                unique: is_unique,
                ready: all().all(|it| it.is_some_and(ShardIndex::is_ready)),
                obstacle: all().flatten().map(|it| it.obstacle.clone()).max().unwrap_or_default(),
            }
        };
        Ok(indexes.into_iter().filter(|it| it.stage != Stage::Dropping).map(describe).collect())
    }

    pub(super) fn check_format(&self) -> Result<(), pb::Failure> {
        if self.0.common_format().has(Feature::GlobalIndexes) {
            return Ok(());
        }
        let why = "global indexes need format 8; upgrade every node, and finalize the upgrade";
        Err(Code::Refused.because(why))
    }

    pub(super) async fn define(
        &self,
        table: &Dataset,
        columns: Vec<String>,
        is_unique: bool,
    ) -> Result<GlobalIndex, Failure> {
        let losses = self.0.read_each(table, Survey).await?.into_iter().map(|it| it.last_loss);
        let (id, last_loss) = (self.0.host().random(), losses.max().unwrap_or(0));
        Ok(GlobalIndex { id, columns, is_unique, stage: Stage::Building, last_loss })
    }

    async fn make_built_ones_ready(&self, name: &str) -> Result<(), Failure> {
        let Some(table) = self.0.find_latest(name).await? else { return Ok(()) };
        let shards = self.0.read_each(&table, Survey).await?;
        let is_due = |index: &GlobalIndex| {
            let is_filled = |it: &ShardIndex| it.unfilled.is_none();
            index.stage.is_building()
                && shards.iter().all(|it| it.index(index.id).is_some_and(is_filled))
        };
        if !table.settings::<Table>()?.global_indexes.iter().any(is_due) {
            return Ok(());
        }
        let make_ready = |settings: &mut Settings| {
            let due = settings.global_indexes.iter_mut().filter(|index| is_due(index));
            due.for_each(|index| index.stage = Stage::Ready);
            Ok(())
        };
        self.0.configure(name, make_ready).await
    }
}

/// As this node's map has them, which may be out of date. A shard that knows better refuses the write.
pub(super) fn indexes_of(table: &Dataset) -> Vec<GlobalIndex> {
    table.settings::<Table>().map(|settings| settings.global_indexes).unwrap_or_default()
}
