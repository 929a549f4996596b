//! The table workload: gets and puts of single rows.

mod checker;
mod sightings;

use anyhow::{Context, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use stratum_client::{Error, Key, Mutation, Row, Scan, Table};

use self::checker::{COLUMN, Checker, check_alone};
use super::driver::{Operation, Workload};
use super::part::Part;
use super::tally::Miss;
use super::traffic::{self, PARTITION_ROWS_MAX, Traffic, is_read};
use crate::cluster_file::Target;

/// Loading and reviewing keep about this much in flight.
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
    #[command(flatten)]
    traffic: traffic::Options,
    /// Neither write every row first, nor read every row afterwards
    #[arg(long)]
    no_load: bool,
    /// Only write this part of the rows, such as 3/8, so that many machines can load one table
    #[arg(long, value_name = "PART", conflicts_with = "no_load")]
    pub fill: Option<Part>,
    /// Only read this part of the rows, and check that each is there and intact
    #[arg(long, value_name = "PART", conflicts_with_all = ["no_load", "fill"])]
    pub read_back: Option<Part>,
    /// With --no-load: every row has been written, so one that is missing is a wrong answer. Those
    /// that this run wrote are read back at its end
    #[arg(long, requires = "no_load")]
    filled: bool,
}

pub struct Tables {
    target: Target,
    options: Options,
    traffic: Traffic,
    checker: Checker,
    /// With `filled`, the rows that this run has written.
    written: Mutex<Vec<u64>>,
}

impl Tables {
    pub fn new(target: Target, options: Options) -> anyhow::Result<Self> {
        let traffic = Traffic::new(options.traffic.clone())?;
        let checker = Checker::new(traffic.options.keys, traffic.options.value_bytes as usize);
        Ok(Self { target, options, traffic, checker, written: Mutex::default() })
    }

    fn key(&self, number: u64) -> Key {
        (&self.traffic.partition_of(number).to_be_bytes(), &number.to_be_bytes()).into()
    }

    fn numbers_in(&self, partition: u64) -> impl Iterator<Item = u64> + Clone {
        (partition..self.traffic.options.keys).step_by(self.traffic.partitions as usize)
    }

    fn partitions_at_once(&self) -> usize {
        (BULK_BYTES / PARTITION_ROWS_MAX / self.traffic.options.value_bytes).clamp(4, 1024) as usize
    }

    async fn get(&self, table: &Table, number: u64) -> Result<(), Miss> {
        let (key, began) = (self.key(number), self.checker.begin(number));
        let row = table.get(key.clone()).await.map_err(failed)?;
        if let Some(stranger) = row.as_ref().filter(|row| row.key != key) {
            return Err(Miss::Wrong(format!("a get of {key:?} returned {:?}", stranger.key)));
        }
        if row.is_none() && self.options.filled {
            return Err(missing(number));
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
        let filling = stream::iter(part.of(self.traffic.partitions)).map(Ok);
        filling.try_for_each_concurrent(self.partitions_at_once(), write).await
    }

    /// Remembers nothing of the rows either.
    pub async fn read_back(&self, part: Part) -> anyhow::Result<()> {
        let table = &self.connect()?;
        let read = |partition: u64| async move {
            let rows = until_admitted(|| scan(table, partition)).await?;
            self.numbers_in(partition).try_for_each(|number| {
                let key = self.key(number);
                let row = rows.iter().find(|row| row.key == key);
                check_alone(number, row.ok_or_else(|| missing(number))?)
            })
        };
        let reading = stream::iter(part.of(self.traffic.partitions)).map(Ok);
        Ok(reading.try_for_each_concurrent(self.partitions_at_once(), read).await?)
    }

    async fn review_written(&self, table: &Table) -> Result<(), Miss> {
        let mut written = std::mem::take(&mut *self.written.lock());
        written.sort_unstable();
        written.dedup();
        eprintln!("reading back the {} rows that were written", written.len());
        let read = |number| until_admitted(move || self.get(table, number));
        let at_once = self.partitions_at_once() * PARTITION_ROWS_MAX as usize;
        stream::iter(written).map(Ok).try_for_each_concurrent(at_once, read).await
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
        let rows = scan(table, partition).await?;
        checks.into_iter().try_for_each(|(number, began)| {
            let key = self.key(number);
            began.read(rows.iter().find(|row| row.key == key))
        })
    }
}

impl Workload for Tables {
    type Client = Table;

    fn kinds(&self) -> Vec<String> {
        self.traffic.kinds()
    }

    fn connect(&self) -> anyhow::Result<Table> {
        Ok(self.target.client(Default::default())?.table(&self.options.table))
    }

    async fn prepare(&self, table: &Table) -> anyhow::Result<()> {
        let Options { table: name, no_load, .. } = &self.options;
        let traffic::Options { keys, value_bytes, .. } = self.traffic.options;
        self.create().await?;
        if *no_load {
            return Ok(());
        }
        eprintln!("loading {keys} rows of {value_bytes} bytes into table {name}");
        let load = |partition| self.put(table, partition, self.numbers_in(partition));
        let loading = stream::iter(0..self.traffic.partitions).map(Ok);
        let loaded = loading.try_for_each_concurrent(self.partitions_at_once(), load).await;
        loaded.map_err(|why| anyhow!("cannot load rows: {why}"))
    }

    fn draw(&self) -> Operation {
        self.traffic.draw()
    }

    async fn operate(&self, table: &Table, drawn: Operation) -> Result<(), Miss> {
        if is_read(drawn) {
            return self.get(table, drawn.key).await;
        }
        if self.options.filled {
            self.written.lock().push(drawn.key);
        }
        // Boxed, so that the many reads do not each take a write's room.
        let partition = self.traffic.partition_of(drawn.key);
        Box::pin(self.put(table, partition, [drawn.key].into_iter())).await
    }

    /// It stops at the first miss, since a cluster that is down would make each one wait.
    async fn review(&self, table: &Table) -> Result<(), Miss> {
        if self.options.no_load {
            return if self.options.filled { self.review_written(table).await } else { Ok(()) };
        }
        eprintln!("reading every row back");
        let review = |partition| self.review_partition(table, partition);
        let reviewing = stream::iter(0..self.traffic.partitions).map(Ok);
        reviewing.try_for_each_concurrent(self.partitions_at_once(), review).await
    }
}

async fn scan(table: &Table, partition: u64) -> Result<Vec<Row>, Miss> {
    table.scan(Scan::of(&partition.to_be_bytes())).try_collect().await.map_err(failed)
}

async fn until_admitted<T, F>(call: impl Fn() -> F) -> Result<T, Miss>
where
    F: Future<Output = Result<T, Miss>>,
{
    loop {
        match call().await {
            Err(Miss::Shed) => {}
            outcome => return outcome,
        }
    }
}

fn missing(number: u64) -> Miss {
    Miss::Wrong(format!("row {number} is missing"))
}

fn failed(error: Error) -> Miss {
    match error {
        Error::Overloaded => Miss::Shed,
        _ => Miss::Failed(error.to_string()),
    }
}
