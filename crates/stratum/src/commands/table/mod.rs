//! `stratum table`.

mod notation;

use std::io::{self, Write};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::{StreamExt, TryStreamExt};
use serde_json::json;
use stratum_client::{Client, Mutation, Row, Scan, Settings, Value};

use crate::cluster_file::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print JSON, one value a line
    #[arg(long, global = true)]
    json: bool,
    /// Take partition and sort keys as hexadecimal
    #[arg(long, global = true)]
    hex: bool,
    /// How long to keep trying, in seconds
    #[arg(long, global = true, default_value_t = 10, value_name = "SECONDS")]
    timeout: u32,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a table, unless it is there already
    Create {
        table: String,
        /// How many shards to spread it over [default: the cluster's choice]
        #[arg(long)]
        shards: Option<u32>,
    },
    /// Write a whole row
    #[command(after_help = "Example: stratum table put hosts rack-7 web-1 owner=ada cores:=8")]
    Put {
        #[command(flatten)]
        place: Place,
        /// NAME=TEXT; NAME:=8, NAME:=0.5 or NAME:=true; a blob as NAME:=0xC0FFEE or NAME@FILE
        #[arg(required = true, value_name = "COLUMN", value_parser = notation::parse_column)]
        columns: Vec<(String, Value)>,
        #[command(flatten)]
        condition: Condition,
    },
    /// Read a row; fails if there is none
    Get(Place),
    /// Read a partition's rows, in order
    Scan {
        table: String,
        partition: String,
        /// Start at this sort key
        #[arg(long, default_value = "", hide_default_value = true, value_name = "SORT")]
        from: String,
        /// Stop before this sort key
        #[arg(long, default_value = "", hide_default_value = true, value_name = "SORT")]
        to: String,
        /// Stop after this many rows
        #[arg(long)]
        limit: Option<u32>,
    },
    /// Delete a row, if there is one
    Delete {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        condition: Condition,
    },
}

#[derive(clap::Args)]
struct Place {
    table: String,
    /// Rows with the same partition key are kept together
    partition: String,
    /// Orders the rows of a partition; it may be ''
    sort: String,
}

#[derive(clap::Args)]
struct Condition {
    /// Only if the row is at this version; 0 for only if there is no such row
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
    /// Only if no later holder of this lock has written
    #[arg(long, value_name = "LOCK", requires = "token")]
    fence: Option<String>,
    /// This holder's token for --fence, which `stratum ns lock` sets
    #[arg(long, env = "STRATUM_FENCING_TOKEN")]
    token: Option<u64>,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let is_closed_pipe = |error: &anyhow::Error| {
            error
                .downcast_ref::<io::Error>()
                .is_some_and(|it| it.kind() == io::ErrorKind::BrokenPipe)
        };
        match runtime.block_on(self.dispatch()) {
            Err(error) if is_closed_pipe(&error) => Ok(()),
            ended => ended,
        }
    }

    async fn dispatch(&self) -> anyhow::Result<()> {
        let deadline = Duration::from_secs(self.timeout.into());
        let client = self.target.client(Settings { deadline, ..Settings::default() })?;
        match &self.command {
            Command::Create { table, shards } => self.create(&client, table, *shards).await,
            Command::Put { place, columns, condition } => {
                let put = Mutation::put(self.key(&place.sort)?, columns.iter().cloned());
                let version = self.write(&client, place, put, condition).await?;
                self.print(json!({ "version": version }), format!("written at version {version}"))
            }
            Command::Get(place) => self.get(&client, place).await,
            Command::Scan { table, partition, from, to, limit } => {
                let scan =
                    Scan::of(self.key(partition)?).from(self.key(from)?).before(self.key(to)?);
                self.scan(&client, table, scan, *limit).await
            }
            Command::Delete { place, condition } => {
                let delete = Mutation::delete(self.key(&place.sort)?);
                let version = self.write(&client, place, delete, condition).await?;
                self.print(json!({ "version": version }), format!("deleted at version {version}"))
            }
        }
    }

    async fn create(
        &self,
        client: &Client,
        table: &str,
        shards: Option<u32>,
    ) -> anyhow::Result<()> {
        let created = client.create_table(table, shards).await?;
        let state = if created { "was created" } else { "is there already" };
        self.print(json!({ "table": table, "created": created }), format!("table {table} {state}"))
    }

    async fn write(
        &self,
        client: &Client,
        place: &Place,
        mutation: Mutation,
        condition: &Condition,
    ) -> anyhow::Result<u64> {
        let mutation = condition.if_version.into_iter().fold(mutation, Mutation::if_version);
        let mut table = client.table(&place.table);
        if let (Some(lock), Some(token)) = (&condition.fence, condition.token) {
            table = table.fenced(lock, token);
        }
        Ok(table.write(self.key(&place.partition)?, [mutation]).await?.version)
    }

    async fn get(&self, client: &Client, place: &Place) -> anyhow::Result<()> {
        let Place { table, partition, sort } = place;
        match client.table(table).get((self.key(partition)?, self.key(sort)?)).await? {
            Some(row) => self.print_row(&row),
            None => bail!("table {table} has no row {sort:?} in partition {partition:?}"),
        }
    }

    async fn scan(
        &self,
        client: &Client,
        table: &str,
        scan: Scan,
        limit: Option<u32>,
    ) -> anyhow::Result<()> {
        let table = client.table(table);
        let rows = table.scan(scan.page_rows(limit.unwrap_or(0)));
        let mut rows = pin!(rows.take(limit.map_or(usize::MAX, |limit| limit as usize)));
        while let Some(row) = rows.try_next().await? {
            self.print_row(&row)?;
        }
        Ok(())
    }

    fn key(&self, text: &str) -> anyhow::Result<Vec<u8>> {
        if self.hex {
            hex::decode(text).with_context(|| format!("{text:?} is not hexadecimal, as --hex says"))
        } else {
            Ok(text.into())
        }
    }

    fn print_row(&self, row: &Row) -> anyhow::Result<()> {
        self.print(notation::row_as_json(row), notation::row_as_text(row))
    }

    fn print(&self, json: serde_json::Value, text: String) -> anyhow::Result<()> {
        Ok(writeln!(io::stdout(), "{}", if self.json { json.to_string() } else { text })?)
    }
}
