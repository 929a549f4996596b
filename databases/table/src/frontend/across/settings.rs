//! Listing, describing, changing and dropping tables.
//!
//! A change is noted in the map first, then sent to every shard, and then noted as settled. So one
//! that is cut short can be finished by any node. A drop is such a change, after which the name is
//! freed: until then a shard that has heard of it refuses calls, and only then is there no table.

use std::sync::Arc;
use std::time::Duration;

use stratum_stack::{Configuration, Era, Handle, Notes};
use stratum_table_api::limits::INDEXES_MAX;
use stratum_table_api::pb::{self, Code, Failure};
use stratum_types::{LogId, wire};

use super::jobs::{Done, Job};
use super::{Across, Found, Stop};
use crate::frontend::{checks, patiently, translate};
use crate::{Settings, Table};

const LOOK_PAUSE: Duration = Duration::from_secs(2);

impl Across {
    pub async fn list_tables(&self) -> Result<Vec<String>, Failure> {
        self.refresh().await?;
        Ok(self.directory.list().into_iter().map(|(name, _)| name).collect())
    }

    pub async fn describe_table(&self, name: &str) -> Result<pb::DescribeTableResponse, Failure> {
        self.refresh().await?;
        self.with_table(name, |table| self.describe(table)).await
    }

    async fn describe(&self, table: Found) -> Result<pb::DescribeTableResponse, Stop> {
        let Settings { indexes, feed_retention_ms, .. } =
            table.dataset.notes.configuration.settings::<Table>().map_err(translate)?;
        let shards = match indexes.is_empty() {
            true => Vec::new(),
            false => self.ask_all(&table, &Job::Describe).await?,
        };
        let index = |column: String| {
            let has_it =
                |done: &Done| matches!(done, Done::ReadyIndexes(it) if it.contains(&column));
            pb::Index { ready: shards.iter().all(has_it), column }
        };
        Ok(pb::DescribeTableResponse {
            id: table.dataset.id.0,
            shards: table.dataset.ranges.len() as u32,
            indexes: indexes.into_iter().map(index).collect(),
            feed_retention_ms,
        })
    }

    pub async fn drop_table(&self, name: &str, if_id: Option<u32>) -> Result<bool, Failure> {
        checks::table_name(name)?;
        self.refresh().await?;
        let is_meant = |table: &Found| if_id.is_none_or(|id| id == table.dataset.id.0);
        let Some(table) = self.known(name).filter(is_meant) else { return Ok(false) };
        match self.change(table, true, &|_| Ok(true)).await {
            Ok(_) | Err(Stop::Gone) => Ok(true),
            Err(Stop::Failed(failure)) => Err(failure),
        }
    }

    pub async fn create_index(&self, name: &str, column: &str) -> Result<bool, Failure> {
        checks::indexed_column(column)?;
        let add = |settings: &mut Settings| {
            let is_new = !settings.indexes.contains(column);
            if is_new && settings.indexes.len() == INDEXES_MAX {
                let why = format!("the table has {INDEXES_MAX} indexes already; drop one first");
                return Err(Code::Invalid.because(why));
            }
            settings.indexes.insert(column.into());
            Ok(is_new)
        };
        self.with_table(name, |table| self.change(table, false, &add)).await
    }

    pub async fn drop_index(&self, name: &str, column: &str) -> Result<bool, Failure> {
        let remove = |settings: &mut Settings| Ok(settings.indexes.remove(column));
        self.with_table(name, |table| self.change(table, false, &remove)).await
    }

    pub async fn configure_feed(&self, name: &str, retention_ms: u64) -> Result<(), Failure> {
        let set = |settings: &mut Settings| {
            settings.feed_retention_ms = retention_ms;
            Ok(true)
        };
        self.with_table(name, |table| self.change(table, false, &set)).await.map(drop)
    }

    /// Returns what `edit` said, once every shard has its result or a later one.
    async fn change(
        &self,
        mut table: Found,
        is_dropped: bool,
        edit: &(impl Fn(&mut Settings) -> Result<bool, Failure> + Sync),
    ) -> Result<bool, Stop> {
        loop {
            self.refresh().await?;
            let current = self.known(&table.name).filter(|it| it.dataset.id == table.dataset.id);
            table = current.ok_or(Stop::Gone)?;
            let old = table.dataset.notes.configuration.clone();
            if old.is_dropped {
                self.settle(&table, old).await.map_err(in_doubt)?;
                return Err(Stop::Gone);
            }
            // After `stratum recover` the map may be behind its shards. Time gets it ahead.
            let revision = (old.revision + 1).max(self.host.wall_time().0);
            let mut settings = old.settings::<Table>().map_err(translate)?;
            let said = edit(&mut settings)?;
            let configuration =
                Configuration { is_dropped, revision, settings: wire::encode(&settings).into() };
            let notes = Notes { configuration, is_unsettled: true };
            if self.annotate(&table, &table.dataset.notes, &notes).await.map_err(in_doubt)? {
                self.settle(&table, notes.configuration).await.map_err(in_doubt)?;
                return Ok(said);
            }
        }
    }

    async fn settle(&self, table: &Found, settings: Configuration) -> Result<(), Stop> {
        self.ask_all(table, &Job::Configure(settings.clone())).await?;
        if settings.is_dropped {
            let removing = self.directory.remove(&table.name, table.dataset.id);
            return Ok(patiently(&self.host, removing).await?);
        }
        let mut notes = Notes { configuration: settings, is_unsettled: true };
        let unsettled = notes.clone();
        notes.is_unsettled = false;
        self.annotate(table, &unsettled, &notes).await.map(drop)
    }

    async fn annotate(&self, table: &Found, old: &Notes, new: &Notes) -> Result<bool, Stop> {
        let swapping = self.directory.annotate(&table.name, table.dataset.id, old, new);
        Ok(patiently(&self.host, swapping).await?)
    }

    /// Finishes the changes that were cut short, for the tables whose first shard this node leads.
    pub async fn keep_settling(self: Arc<Self>) {
        loop {
            self.host.sleep(LOOK_PAUSE).await;
            for (name, dataset) in self.directory.list() {
                let Notes { configuration: settings, is_unsettled } = dataset.notes.clone();
                let table = Found { name: name.into(), dataset };
                if is_unsettled && self.led_replica(table.dataset.shard_of(0)).is_some() {
                    self.host.mark("table.change_finished_by_another");
                    let _again_later = self.settle(&table, settings).await;
                } else if !is_unsettled && let Some(settings) = self.after_loss(&table, settings) {
                    let notes = Notes { configuration: settings, is_unsettled: true };
                    let _again_later = self.annotate(&table, &table.dataset.notes, &notes).await;
                }
            }
        }
    }

    /// An accepted loss may take a shard or the map back to before a change. If a shard that this
    /// node leads has had one, and differs from the map, this gives the newer settings of the two.
    fn after_loss(&self, table: &Found, noted: Configuration) -> Option<Configuration> {
        let held = table.dataset.ranges.iter().find_map(|range| {
            let view = self.led_replica(range.shard)?.read_stale().ok()?;
            view.era().ok().filter(|era| *era != Era::default())?;
            view.configuration(table.dataset.id).ok().filter(|it| *it != noted)
        })?;
        Some(noted.max(held))
    }

    fn led_replica(&self, shard: LogId) -> Option<Handle<Table>> {
        self.directory
            .replica(shard)
            .filter(|it| it.replica().members().leader == it.replica().node())
    }
}

fn in_doubt(stop: Stop) -> Stop {
    let Stop::Failed(Failure { message, .. }) = stop else { return stop };
    Code::OutcomeUnknown.because(format!("the change is not confirmed yet: {message}")).into()
}
