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
use crate::state::global::{GlobalIndex, ShardIndex};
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
                Some(old) if old.is_unique == is_unique => return Ok(false),
                Some(old) => format!(
                    "these columns have a global index that is {}; drop that first",
                    if old.is_unique { "unique" } else { "not unique" }
                ),
                None if indexes.len() < GLOBAL_INDEXES_MAX => {
                    indexes.push(new.clone());
                    return Ok(true);
                }
                None => format!("the table has {GLOBAL_INDEXES_MAX} global indexes; drop one first"),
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
        let remove = |settings: &mut Settings| {
            Ok(settings.global_indexes.extract_if(.., |it| it.columns == columns).count() > 0)
        };
        self.0.configure(name, remove).await.map_err(failed)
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
            let all = || shards.iter().map(|(own, _)| own.iter().find(|it| it.definition.id == id));
            let is_ready = |it: &ShardIndex| it.definition.is_ready && !it.is_suspect;
            pb::GlobalIndex {
                columns,
                unique: is_unique,
                ready: all().all(|it| it.is_some_and(is_ready)),
                obstacle: all().flatten().map(|it| it.obstacle.clone()).max().unwrap_or_default(),
            }
        };
        Ok(indexes.into_iter().map(describe).collect())
    }

    pub(super) fn check_format(&self) -> Result<(), pb::Failure> {
        if self.0.common_format().has(Feature::GlobalIndexes) {
            return Ok(());
        }
        let why = "global indexes need format 8; upgrade every node, and finalize the upgrade";
        Err(Code::Refused.because(why))
    }

    async fn define(
        &self,
        table: &Dataset,
        columns: Vec<String>,
        is_unique: bool,
    ) -> Result<GlobalIndex, Failure> {
        let losses = self.0.read_each(table, Survey).await?.into_iter().map(|(_, loss)| loss);
        let (id, last_loss) = (self.0.host().random(), losses.max().unwrap_or(0));
        Ok(GlobalIndex { id, columns, is_unique, is_ready: false, is_rebuilt: false, last_loss })
    }

    async fn make_built_ones_ready(&self, name: &str) -> Result<(), Failure> {
        let Some(table) = self.0.find_latest(name).await? else { return Ok(()) };
        let shards = self.0.read_each(&table, Survey).await?;
        let is_due = |index: &GlobalIndex| {
            let is_filled = |it: &ShardIndex| it.definition.id == index.id && it.unfilled.is_none();
            !index.is_ready && shards.iter().all(|(own, _)| own.iter().any(is_filled))
        };
        if !table.settings::<Table>()?.global_indexes.iter().any(is_due) {
            return Ok(());
        }
        let make_ready = |settings: &mut Settings| {
            settings.global_indexes.iter_mut().for_each(|index| index.is_ready |= is_due(index));
            Ok(())
        };
        self.0.configure(name, make_ready).await
    }
}

/// As this node's map has them, which may be out of date. A shard that knows better refuses the write.
pub(super) fn indexes_of(table: &Dataset) -> Vec<GlobalIndex> {
    table.settings::<Table>().map(|settings| settings.global_indexes).unwrap_or_default()
}
