//! `stratum table restore`.
//!
//! It replays the table's shards from the backup on this machine, one at a time, and loads their rows into
//! a new table. That stays closed until it has all of them, and has built its indexes.

use std::collections::BTreeSet;
use std::io::stderr;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_cluster::backup::{Contents, Restorable, Wanted};
use stratum_stack::{Database, Dataset, DatasetId};
use stratum_table::{SavedRow, Table};
use stratum_types::wire;

use crate::Extension;
use crate::cluster_file::Target;
use crate::commands::backup::place::{Consent, Moment, shown};
use crate::commands::retrying::Retrying;
use crate::commands::{runtime, temporary};
use crate::node::offline::OfflineReplicas;
use crate::node::table_restores::{Beginning, Vacancy};

const BATCH_BYTES: usize = 1 << 20;
const BATCH_ROWS_MAX: usize = 4096;
const SHIPPING_WAIT: Duration = Duration::from_secs(10);
const CHECK_PAUSE: Duration = Duration::from_millis(200);
const ADVICE: &str = "run this again, or drop the unfinished table";

#[derive(clap::Args)]
#[command(
    after_help = "The new table refuses its clients until it has every row and index. This machine needs \
room under TMPDIR for two of the backup's shards. Here --node takes the HTTP port, 7000 by default.
Example: stratum table restore hosts s3://backups/kestrel --at 2027-01-31T09:30:00Z --to hosts-old"
)]
pub struct Restore {
    /// Its name in the backup
    table: String,
    #[command(flatten)]
    moment: Moment,
    #[command(flatten)]
    consent: Consent,
    /// The new table's name, which must be free [default: the same]
    #[arg(long, value_name = "NAME")]
    to: Option<String>,
    /// How many shards to spread it over [default: the cluster's choice]
    #[arg(long)]
    shards: Option<u32>,
    /// Let a cluster without TLS take a table of one that had it
    #[arg(long)]
    insecure: bool,
}

#[derive(Serialize)]
pub struct Restored<'a> {
    pub table: &'a str,
    pub at: String,
    pub point: u64,
    /// There is no count if an earlier run loaded them.
    pub rows: Option<u64>,
}

impl Restore {
    pub fn run(&self, target: &Target, extension: &impl Extension) -> anyhow::Result<Restored<'_>> {
        let name = self.to.as_deref().unwrap_or(&self.table);
        let mut cluster = Cluster { calls: Retrying::of(target, "restore a table")?, name };
        cluster.check()?;
        let (point, number) = self.choose_point(target)?;
        let at = shown(point.time);
        let saved = point.dataset(Table::NAME, &self.table).with_context(|| {
            format!(
                "there was no table {:?} at {at}; leave out --at for its last point",
                self.table
            )
        })?;
        let settings = saved.settings::<Table>()?;
        let what = format!("a restore of {:?} as of {at}, point {number}", self.table);

        let (table, rows) = match cluster.check()?.unfinished {
            Some(earlier) if earlier.is_loaded && earlier.what == what => (earlier.table, None),
            _ => {
                let folder =
                    temporary::private_folder("stratum-restore-").context("cannot use TMPDIR")?;
                temporary::remove_when_interrupted(folder.path(), ADVICE)?;
                let table = cluster.begin(self.shards.unwrap_or(0), what)?;
                let copying = cluster.copy(table, (&point, saved), folder.path(), extension);
                (table, Some(copying.map_err(|why| cluster.give_up(table, why))?))
            }
        };
        let spinner = ProgressBar::new_spinner().with_message("building its indexes");
        let mut finish = || cluster.call::<bool>("finish", &(name, table, &settings));
        while !finish().map_err(|why| anyhow!("{why:#}\nIf {name:?} is unfinished, {ADVICE}."))? {
            spinner.tick();
            std::thread::sleep(CHECK_PAUSE);
        }
        spinner.finish_and_clear();
        Ok(Restored { table: name, at, point: number, rows })
    }

    fn choose_point(&self, target: &Target) -> anyhow::Result<(Restorable, u64)> {
        let contents = self.read_backup()?;
        let point = match self.moment.is_latest() {
            true => self.last_point(contents)?,
            false => self.moment.choose(&contents, self.consent.yes, &mut stderr())?,
        };
        let number = point.point.context(
            "the backup took no restore points then, since that was before format 8; use `stratum \
             restore --dir` for a copy of the whole cluster",
        )?;
        ensure!(
            !point.has_had_tls() || target.dialer()?.credentials().is_some() || self.insecure,
            "this backup's cluster had TLS, and this one has none, so whoever reaches a port could \
             read the copy; restore it into a cluster with TLS, or give --insecure"
        );
        Ok((point, number))
    }

    fn read_backup(&self) -> anyhow::Result<Contents> {
        Ok(runtime()?.block_on(self.moment.read()?.of_dataset(Table::NAME, &self.table))?)
    }

    /// After a drop, only the last point that has the table has all of its writes. Its logs may still be on their way.
    fn last_point(&self, mut contents: Contents) -> anyhow::Result<Restorable> {
        let (runtime, began) = (runtime()?, Instant::now());
        let last = runtime.block_on(contents.last_point())?;
        let is_shipped = |contents: &Contents| {
            runtime.block_on(contents.choose(Wanted::Latest)).is_ok_and(|it| it.point >= last)
        };
        while !is_shipped(&contents) && began.elapsed() < SHIPPING_WAIT {
            std::thread::sleep(CHECK_PAUSE);
            contents = self.read_backup()?;
        }
        let point = self.moment.choose(&contents, false, &mut stderr())?;
        if let Some(last) = last.filter(|_| point.point < last) {
            let why = format!(
                "point {last} is the last that has {:?}, and is not whole. The one of {} is, but may lack later writes",
                self.table,
                shown(point.time)
            );
            ensure!(
                self.consent.yes,
                "{why}. Pass --yes to take it, or see `stratum backup status` and try again"
            );
            eprintln!("Note: {why}.");
        }
        Ok(point)
    }
}

/// The cluster, as far as one name goes.
struct Cluster<'a> {
    calls: Retrying,
    name: &'a str,
}

impl Cluster<'_> {
    /// Fails if a finished table has the name.
    fn check(&mut self) -> anyhow::Result<Vacancy> {
        self.call("check", &{ self.name })
    }

    /// It supersedes an unfinished restore to this name.
    fn begin(&mut self, shards: u32, what: String) -> anyhow::Result<DatasetId> {
        let revision = loop {
            match self.check()? {
                Vacancy { unfinished: Some(earlier), .. } => self.abandon(earlier.table)?,
                Vacancy { unfinished: None, revision } => break revision,
            }
        };
        let (name, operation) = (self.name.into(), rand::random());
        let beginning = self.call("begin", &Beginning { name, revision, shards, operation, what });
        beginning.with_context(|| format!("cannot make the table {:?}", self.name))
    }

    /// Returns the number of rows.
    fn copy(
        &mut self,
        table: DatasetId,
        (point, saved): (&Restorable, &Dataset),
        folder: &Path,
        extension: &impl Extension,
    ) -> anyhow::Result<u64> {
        let (runtime, shards) =
            (runtime()?, BTreeSet::from_iter(saved.ranges.iter().map(|it| it.shard)));
        let replicas = runtime.block_on(OfflineReplicas::in_folder(folder, extension))?;
        let (mut export, bar) = (point.export(saved, replicas), progress_bar(shards.len()));
        let (mut batch, mut bytes, mut count) = (Vec::new(), 0, 0);
        for shard in shards {
            let replica = runtime.block_on(export.shard(shard));
            let replica = replica.with_context(|| format!("cannot replay {shard} under TMPDIR"))?;
            let view = replica.as_ref().view_of(Table::NAME)?;
            for range in saved.ranges.iter().filter(|range| range.shard == shard) {
                SavedRow::read_all(
                    &view,
                    saved.id,
                    &(range.first_hash..=range.last_hash),
                    |row| {
                        (bytes, count) = (bytes + row.bytes(), count + 1);
                        batch.push(row);
                        if bytes >= BATCH_BYTES || batch.len() == BATCH_ROWS_MAX {
                            self.call::<()>("load", &(table, std::mem::take(&mut batch)))?;
                            bar.set_message(format!("{count} rows"));
                            bytes = 0;
                        }
                        anyhow::Ok(())
                    },
                )?;
            }
            bar.inc(1);
        }
        self.call::<()>("load", &(table, batch)).map(|()| count)
    }

    fn give_up(&mut self, table: DatasetId, why: anyhow::Error) -> anyhow::Error {
        match self.abandon(table) {
            Ok(()) => anyhow!("{why:#}\nNothing was restored."),
            Err(_) => anyhow!("{why:#}\n{:?} is unfinished; {ADVICE}.", self.name),
        }
    }

    fn abandon(&mut self, table: DatasetId) -> anyhow::Result<()> {
        self.call("abandon", &(self.name, table))
    }

    fn call<T: DeserializeOwned>(
        &mut self,
        step: &str,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        self.calls.call(&format!("/v1/restore/table/{step}"), &wire::encode(body))
    }
}

/// It draws only on a terminal.
fn progress_bar(shards: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {pos} of {len} shards  {msg}");
    ProgressBar::new(shards as u64).with_style(style.expect("the template is right"))
}
