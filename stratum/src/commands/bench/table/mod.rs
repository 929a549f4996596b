//! The table workload: gets and puts of single rows.

mod checker;
mod sightings;

use anyhow::{Context, anyhow};
use clap::value_parser;
use futures::{StreamExt, TryStreamExt, stream};
use rand::Rng;
use rand_distr::{Bernoulli, Zipf};
use stratum_client::{Error, Key, Mutation, Row, Scan, Table};

use self::checker::{COLUMN, Checker, VALUE_BYTES_MIN};
use super::driver::Workload;
use super::part::Part;
use super::tally::Miss;
use crate::cluster_file::Target;

const READ: usize = 0;
const WRITE: usize = 1;
const PARTITION_ROWS_MAX: u64 = 10;
/// Loading and reviewing keep about this much in flight, and write at most a quarter of it at once.
const BULK_BYTES: u64 = 4 << 20;
/// Each try lasts as long as the client's deadline, so this sits out a minute's trouble.
const FILL_RETRIES_MAX: u32 = 5;

#[derive(clap::Args)]
#[group(id = "tables")]
pub struct Options {
    /// It is created if need be, and its rows are overwritten
    #[arg(long, default_value = "bench")]
    table: String,
    /// For a new table [default: the cluster's choice]
    #[arg(long)]
    shards: Option<u32>,
    /// How many rows to use
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u64).range(1..=1 << 32))]
    keys: u64,
    /// The skew of the keys, as Zipf's exponent; 0 is uniform
    #[arg(long, default_value_t = 0.99)]
    zipf: f64,
    /// The share of operations that are reads; the rest are writes
    #[arg(long, default_value_t = 89.0, value_name = "PERCENT")]
    reads: f64,
    /// The size of a row's value
    #[arg(long, default_value_t = 600, value_parser = value_parser!(u64).range(VALUE_BYTES_MIN..=1_000_000))]
    value_bytes: u64,
    /// Neither write every row first, nor read every row afterwards
    #[arg(long)]
    no_load: bool,
    /// Only write this part of the rows, such as 3/8, so that many machines can load one table
    #[arg(long, value_name = "PART", conflicts_with = "no_load")]
    pub fill: Option<Part>,
    /// With --no-load: every row has been written, so one that is missing is a wrong answer
    #[arg(long, requires = "no_load")]
    filled: bool,
}

pub struct Tables {
    target: Target,
    options: Options,
    ranks: Zipf<f64>,
    is_read: Bernoulli,
    partitions: u64,
    checker: Checker,
}

impl Tables {
    pub fn new(target: Target, options: Options) -> anyhow::Result<Self> {
        let ranks =
            Zipf::new(options.keys as f64, options.zipf).context("--zipf must be 0 or more")?;
        let is_read = Bernoulli::new(options.reads / 100.0).context("--reads must be 0 to 100")?;
        let rows_a_partition = (BULK_BYTES / 4 / options.value_bytes).min(PARTITION_ROWS_MAX);
        let partitions = options.keys.div_ceil(rows_a_partition);
        let checker = Checker::new(options.keys, options.value_bytes as usize);
        Ok(Self { target, options, ranks, is_read, partitions, checker })
    }

    /// Neighbours are in different partitions, so the hottest keys are too.
    fn key(&self, number: u64) -> Key {
        (&(number % self.partitions).to_be_bytes(), &number.to_be_bytes()).into()
    }

    fn numbers_in(&self, partition: u64) -> impl Iterator<Item = u64> + Clone {
        (partition..self.options.keys).step_by(self.partitions as usize)
    }

    fn partitions_at_once(&self) -> usize {
        (BULK_BYTES / PARTITION_ROWS_MAX / self.options.value_bytes).clamp(4, 1024) as usize
    }

    async fn get(&self, table: &Table, number: u64) -> Result<(), Miss> {
        let (key, began) = (self.key(number), self.checker.begin(number));
        let row = table.get(key.clone()).await.map_err(failed)?;
        if let Some(stranger) = row.as_ref().filter(|row| row.key != key) {
            return Err(Miss::Wrong(format!("a get of {key:?} returned {:?}", stranger.key)));
        }
        if row.is_none() && self.options.filled {
            return Err(Miss::Wrong(format!("row {number} is missing")));
        }
        began.read(row.as_ref())
    }

    /// Remembers nothing of the rows, of which there may be billions.
    pub async fn fill(&self, part: Part) -> anyhow::Result<()> {
        let table = &self.connect()?;
        self.create().await?;
        let write = |partition: u64| async move {
            let puts = self.numbers_in(partition).map(|number| {
                Mutation::put(&number.to_be_bytes(), [(COLUMN, self.checker.new_value(number))])
            });
            let mut retries_left = FILL_RETRIES_MAX;
            loop {
                match table.write(&partition.to_be_bytes(), puts.clone()).await {
                    Err(Error::Overloaded) => {}
                    // To write the same rows twice does no harm.
                    Err(Error::OutcomeUnknown(_) | Error::Refused(_)) if retries_left > 0 => {
                        retries_left -= 1;
                    }
                    written => return written.map(drop).context("cannot load rows"),
                }
            }
        };
        let filling = stream::iter(part.of(self.partitions)).map(Ok);
        filling.try_for_each_concurrent(self.partitions_at_once(), write).await
    }

    async fn create(&self) -> anyhow::Result<()> {
        let client = self.target.client(Default::default())?;
        client.create_table(&self.options.table, self.options.shards).await?;
        Ok(())
    }

    /// The rows must share a partition.
    async fn put(
        &self,
        table: &Table,
        partition: u64,
        numbers: impl Iterator<Item = u64>,
    ) -> Result<(), Miss> {
        let rows =
            Vec::from_iter(numbers.map(|number| {
                (number, self.checker.begin(number), self.checker.new_value(number))
            }));
        let puts = rows.iter().map(|(number, _, value)| {
            Mutation::put(&number.to_be_bytes(), [(COLUMN, value.clone())])
        });
        let written = table.write(&partition.to_be_bytes(), puts).await.map_err(failed)?;
        rows.into_iter().try_for_each(|(_, began, value)| began.wrote(written.version, &value))
    }

    async fn review_partition(&self, table: &Table, partition: u64) -> Result<(), Miss> {
        let checks =
            Vec::from_iter(self.numbers_in(partition).map(|it| (it, self.checker.begin(it))));
        let scanning = table.scan(Scan::of(&partition.to_be_bytes())).try_collect();
        let rows: Vec<Row> = scanning.await.map_err(failed)?;
        checks.into_iter().try_for_each(|(number, began)| {
            let key = self.key(number);
            began.read(rows.iter().find(|row| row.key == key))
        })
    }
}

impl Workload for Tables {
    const KINDS: &[&str] = &["read", "write"];
    type Client = Table;

    fn connect(&self) -> anyhow::Result<Table> {
        Ok(self.target.client(Default::default())?.table(&self.options.table))
    }

    async fn prepare(&self, table: &Table) -> anyhow::Result<()> {
        let Options { table: name, keys, value_bytes, no_load, .. } = &self.options;
        self.create().await?;
        if *no_load {
            return Ok(());
        }
        eprintln!("loading {keys} rows of {value_bytes} bytes into table {name}");
        let load = |partition| self.put(table, partition, self.numbers_in(partition));
        let loading = stream::iter(0..self.partitions).map(Ok);
        let loaded = loading.try_for_each_concurrent(self.partitions_at_once(), load).await;
        loaded.map_err(|why| anyhow!("cannot load rows: {why}"))
    }

    fn draw_kind(&self) -> usize {
        if rand::rng().sample(self.is_read) { READ } else { WRITE }
    }

    async fn operate(&self, table: &Table, kind: usize) -> Result<(), Miss> {
        let number = (rand::rng().sample(self.ranks) as u64).clamp(1, self.options.keys) - 1;
        if kind == READ {
            self.get(table, number).await
        } else {
            // Boxed, so that the many reads do not each take a write's room.
            Box::pin(self.put(table, number % self.partitions, [number].into_iter())).await
        }
    }

    /// It stops at the first miss, since a cluster that is down would make each one wait.
    async fn review(&self, table: &Table) -> Result<(), Miss> {
        if self.options.no_load {
            return Ok(());
        }
        eprintln!("reading every row back");
        let review = |partition| self.review_partition(table, partition);
        let reviewing = stream::iter(0..self.partitions).map(Ok);
        reviewing.try_for_each_concurrent(self.partitions_at_once(), review).await
    }
}

fn failed(error: Error) -> Miss {
    match error {
        Error::Overloaded => Miss::Shed,
        _ => Miss::Failed(error.to_string()),
    }
}
