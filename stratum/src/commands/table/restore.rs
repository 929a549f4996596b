//! `stratum table restore`.
//!
//! It replays the table's shards from the backup on this machine, one at a time, and loads their rows into
//! a new table. That stays closed until it has all of them, and has built its indexes.

use std::io::stderr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_cluster::backup::{Named, Restorable, Source};
use stratum_stack::{Configuration, Database, Dataset, DatasetId};
use stratum_table::{SavedRow, Table};
use stratum_types::wire;

use crate::Extension;
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::commands::backup::place::{Consent, Moment, shown};
use crate::commands::retrying::Retrying;
use crate::commands::{runtime, temporary};
use crate::node::offline::OfflineReplicas;
use crate::node::table_restores::{Beginning, Vacancy};

const BATCH_BYTES: usize = 1 << 20;
const BATCH_ROWS_MAX: usize = 4096;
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
    /// It has what was written after that point too, up to its drop.
    pub is_at_drop: bool,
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
        let mut settings = saved.settings::<Table>()?;
        let is_at_drop = point.dropped.is_some();
        let until = if is_at_drop { "its drop, after " } else { "" };
        let what = format!("a restore of {:?} as of {until}{at}, point {number}", self.table);

        let (table, rows) = match cluster.check()?.unfinished {
            Some(earlier) if earlier.is_loaded && earlier.what == what => (earlier.table, None),
            _ => {
                let folder =
                    temporary::private_folder("stratum-restore-").context("cannot use TMPDIR")?;
                temporary::remove_when_interrupted(folder.path(), ADVICE)?;
                let table = cluster.begin(self.shards.unwrap_or(0), what, point.source())?;
                let copying = cluster.copy(table, (&point, saved), folder.path(), extension);
                let (rows, newest) = copying.map_err(|why| cluster.give_up(table, why))?;
                // A drop bears the last settings, if there were any. They may be newer than the point's.
                if newest.is_dropped && !newest.settings.is_empty() {
                    settings = newest.settings::<Table>()?;
                }
                (table, Some(rows))
            }
        };
        let spinner = ProgressBar::new_spinner().with_message("building its indexes");
        let mut finish = || cluster.call::<bool>("finish", &(name, table, &settings));
        while !finish().map_err(|why| anyhow!("{why:#}\nIf {name:?} is unfinished, {ADVICE}."))? {
            spinner.tick();
            std::thread::sleep(CHECK_PAUSE);
        }
        spinner.finish_and_clear();
        if !settings.global_indexes.is_empty() {
            // The table is open by now, whatever becomes of this call.
            let obstacles = cluster.call::<Vec<String>>("obstacles", &name).unwrap_or_default();
            obstacles.iter().for_each(|obstacle| eprintln!("Note: {obstacle}."));
        }
        Ok(Restored { table: name, at, point: number, is_at_drop, rows })
    }

    fn choose_point(&self, target: &Target) -> anyhow::Result<(Restorable, u64)> {
        let named = Named::Dataset { database: Table::NAME.into(), name: self.table.clone() };
        let cluster = AdminClient::of(target)?;
        let point = self.moment.choose_named(&named, &cluster, self.consent.yes, &mut stderr())?;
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
    fn begin(&mut self, shards: u32, what: String, source: Source) -> anyhow::Result<DatasetId> {
        let revision = loop {
            match self.check()? {
                Vacancy { unfinished: Some(earlier), .. } => self.abandon(earlier.table)?,
                Vacancy { unfinished: None, revision } => break revision,
            }
        };
        let (name, operation) = (self.name.into(), rand::random());
        let beginning = Beginning { name, revision, shards, operation, what, source: Some(source) };
        let beginning = self.call("begin", &beginning);
        beginning.with_context(|| format!("cannot make the table {:?}", self.name))
    }

    /// Returns the number of rows, and the newest configuration that their shards had.
    fn copy(
        &mut self,
        table: DatasetId,
        (point, saved): (&Restorable, &Dataset),
        folder: &Path,
        extension: &impl Extension,
    ) -> anyhow::Result<(u64, Configuration)> {
        let runtime = runtime()?;
        let replicas = runtime.block_on(OfflineReplicas::in_folder(folder, extension))?;
        let mut export = point.export(saved, replicas);
        let bar = progress_bar(export.shards_left());
        let (mut batch, mut bytes, mut count) = (Vec::new(), 0, 0);
        let mut newest = Configuration::default();
        while let Some((replica, ranges)) =
            runtime.block_on(export.next_shard()).context("cannot replay a shard under TMPDIR")?
        {
            let view = replica.as_ref().view_of(Table::NAME)?;
            newest = newest.max(view.configuration(saved.id)?);
            for hashes in ranges {
                SavedRow::read_all(&view, saved.id, &hashes, |row| {
                    (bytes, count) = (bytes + row.bytes(), count + 1);
                    batch.push(row);
                    if bytes >= BATCH_BYTES || batch.len() == BATCH_ROWS_MAX {
                        self.call::<()>("load", &(table, std::mem::take(&mut batch)))?;
                        bar.set_message(format!("{count} rows"));
                        bytes = 0;
                    }
                    anyhow::Ok(())
                })?;
            }
            bar.inc(1);
            bar.set_length(bar.position() + export.shards_left() as u64);
        }
        self.call::<()>("load", &(table, batch)).map(|()| (count, newest))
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
