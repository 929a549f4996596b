//! `stratum table restore`.
//!
//! It rebuilds the table's shards from the backup on this machine, and touches the cluster only once
//! that has worked. It then copies the rows into a closed table, and opens that.

use std::collections::BTreeMap;

use anyhow::{Context, anyhow};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_cluster::backup::Contents;
use stratum_layers::fencing::{Fence, Fencing};
use stratum_stack::{
    Database, Dataset, DatasetId, Fault, HashRange, Layer, Offline, Slice, WallTime,
};
use stratum_table::frontend::RestoredTable;
use stratum_table::{SavedRow, Settings, Table};
use stratum_types::{LogId, wire};

use crate::Extension;
use crate::cluster_file::Target;
use crate::commands::backup::parts;
use crate::commands::backup::place::{Moment, shown};
use crate::commands::import::progress_bar;
use crate::commands::recover::Tokens;
use crate::commands::retrying::Retrying;
use crate::commands::temporary;

/// So many fit in an ordinary entry, which keeps no other table of the shard waiting.
const BATCH_ITEMS_MAX: usize = 512;
const BATCH_BYTES: usize = 256 << 10;
const ADVICE: &str = "run this again, or drop the unfinished table";

#[derive(clap::Args)]
#[command(
    after_help = "The name must be free. The table refuses its clients until it is whole. This \
machine needs room under TMPDIR for the shards that the table was on."
)]
pub struct Restore {
    /// Its name in the backup
    table: String,
    #[command(flatten)]
    moment: Moment,
    /// What to call it now [default: the same]
    #[arg(long, value_name = "NAME")]
    to: Option<String>,
    /// How many shards to spread it over [default: as many as it had]
    #[arg(long)]
    shards: Option<u32>,
    #[command(flatten)]
    tokens: Tokens,
}

#[derive(Serialize)]
pub struct Outcome<'a> {
    pub table: &'a str,
    pub rows: u64,
    pub at: String,
}

impl Restore {
    pub fn run(&self, target: &Target, extension: &impl Extension) -> anyhow::Result<Outcome<'_>> {
        let name = self.to.as_ref().unwrap_or(&self.table);
        let mut cluster = Cluster(Retrying::of(target, "restore a table")?);
        cluster.call::<()>("check", name)?;

        let contents = self.moment.place.read()?.of_dataset(Table::NAME, &self.table)?;
        let point = self.moment.find_in(&contents)?;
        let folder = temporary::folder("stratum-restore-").context("cannot use TMPDIR")?;
        temporary::remove_when_interrupted(&folder, ADVICE)?;
        let shards = point.shards_of::<Table>(&self.table);
        let rebuilt = parts::rebuild(&point, shards, folder.path(), extension)?;
        let dataset = point.dataset::<Table>(&self.table, &rebuilt.shards)?;
        let dataset = dataset.ok_or_else(|| self.absent(&contents, point.time))?;

        let leap = parts::leap(target, &point, &self.tokens)?;
        let settings = Settings { version_floor: leap.floor, ..dataset.settings::<Table>()? };
        let shards = self.shards.unwrap_or(dataset.ranges.len() as u32);
        let copy =
            cluster.call("begin", &RestoredTable { name: name.clone(), shards, settings })?;
        let saved = Saved { dataset, shards: &rebuilt.shards };
        let mut finish = || {
            let rows = saved.copy_rows(&mut cluster, copy)?;
            if leap.is_own_backup {
                saved.copy_locks(&mut cluster, copy)?;
            }
            cluster.call::<()>("open", &(name, copy)).map(|()| rows)
        };
        let rows =
            finish().map_err(|why| anyhow!("{why:#}\nIf {name:?} is not restored, {ADVICE}."))?;
        Ok(Outcome { table: name, rows, at: shown(point.time) })
    }

    fn absent(&self, contents: &Contents, time: WallTime) -> anyhow::Error {
        let hint = match contents.last_seen(Table::NAME, &self.table) {
            Some(seen) => format!("the backup last saw it at {}", shown(seen)),
            None => "it came and went".into(),
        };
        anyhow!(
            "there was no table {:?} at {}; {hint}. Name a moment with --at",
            self.table,
            shown(time)
        )
    }
}

struct Cluster(Retrying);

impl Cluster {
    fn call<T: DeserializeOwned>(
        &mut self,
        step: &str,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        self.0.call(&format!("/v1/restore/table/{step}"), &wire::encode(body))
    }
}

/// The table as the backup has it.
struct Saved<'a> {
    dataset: Dataset,
    shards: &'a BTreeMap<LogId, Offline>,
}

impl Saved<'_> {
    /// One batch is in flight at a time, so the copy gives way to the cluster's clients.
    fn copy_rows(&self, cluster: &mut Cluster, copy: DatasetId) -> anyhow::Result<u64> {
        let (mut count, bar) = (0, progress_bar("copying", Some(u32::MAX.into())));
        for &HashRange { first_hash, last_hash, shard } in &self.dataset.ranges {
            let view = self.shards[&shard].view_of(Table::NAME)?;
            let slice = Slice { dataset: self.dataset.id, first_hash, last_hash };
            count += send_in_batches(SavedRow::all(&view, slice), |rows| {
                bar.set_position(rows[0].hash() >> u32::BITS);
                cluster.call("load", &(copy, rows))
            })?;
        }
        Ok(count)
    }

    /// Each shard's are sent, since a token may have reached only some.
    fn copy_locks(&self, cluster: &mut Cluster, copy: DatasetId) -> anyhow::Result<()> {
        for range in &self.dataset.ranges {
            let view = self.shards[&range.shard].view_of(Fencing::NAME)?;
            send_in_batches(Fence::copies(&view, self.dataset.id, copy), |fences| {
                cluster.call("fence", &(copy, fences)).map(|()| fences.len())
            })?;
        }
        Ok(())
    }
}

/// `send` is given one item at least, and says how many it has taken. Returns how many there were.
fn send_in_batches<T: Serialize>(
    items: impl Iterator<Item = Result<T, Fault>>,
    mut send: impl FnMut(&[T]) -> anyhow::Result<usize>,
) -> anyhow::Result<u64> {
    let (mut items, mut batch, mut count) = (items.fuse(), Vec::new(), 0);
    loop {
        let mut bytes = batch.iter().map(wire::size).sum::<usize>();
        while batch.len() < BATCH_ITEMS_MAX
            && bytes < BATCH_BYTES
            && let Some(item) = items.next().transpose()?
        {
            bytes += wire::size(&item);
            batch.push(item);
        }
        if batch.is_empty() {
            return Ok(count);
        }
        let taken = send(&batch)?.min(batch.len());
        count += batch.drain(..taken).len() as u64;
    }
}
