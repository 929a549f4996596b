//! `stratum table`.

mod admin;
mod import;
mod notation;
mod reading;

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, bail};
use serde_json::json;
use stratum_client::{Client, Error, Mutation, Row, Settings, Value, Written};
use tokio::runtime::Builder;

use self::import::LANES;
use crate::cluster_file::Target;
use crate::commands::{is_broken_pipe, runtime};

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
        /// Delete the row after this long: 30s, 5m, 2h
        #[arg(long, value_name = "TIME", value_parser = notation::parse_duration)]
        ttl: Option<Duration>,
        #[command(flatten)]
        condition: Condition,
    },
    /// Change some columns of a row, and leave the others
    Update {
        #[command(flatten)]
        place: Place,
        /// As for `put`
        #[arg(value_name = "COLUMN", value_parser = notation::parse_column)]
        columns: Vec<(String, Value)>,
        /// Remove this column; may be repeated
        #[arg(long, value_name = "NAME")]
        remove: Vec<String>,
        /// Delete the row this long from now [default: when it would have been]
        #[arg(long, value_name = "TIME", value_parser = notation::parse_duration)]
        ttl: Option<Duration>,
        /// Keep the row for good
        #[arg(long, conflicts_with = "ttl")]
        no_ttl: bool,
        #[command(flatten)]
        condition: Condition,
    },
    /// Add to an integer column, and print the row; a missing row or column counts as 0
    #[command(after_help = "Example: stratum table add quotas ada cores left -1 --if 'left >= 1'")]
    Add {
        #[command(flatten)]
        place: Place,
        column: String,
        #[arg(allow_negative_numbers = true)]
        amount: i64,
        #[command(flatten)]
        condition: Condition,
    },
    /// Read a row; fails if there is none
    Get(Place),
    /// Write the rows of a file of CSV or of JSON lines
    Import(import::Import),
    /// Delete a row, if there is one
    Delete {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        condition: Condition,
    },
    #[command(flatten)]
    Reading(reading::Command),
    #[command(flatten)]
    Admin(admin::Command),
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
    /// Only if this holds of the row: 'left >= 1', 'owner = ada', 'zip != "01234"', 'note absent'; may be repeated
    #[arg(long = "if", value_name = "CONDITION", value_parser = notation::parse_condition)]
    only_if: Vec<stratum_client::Condition>,
    /// Only if no later holder of this lock has written
    #[arg(long, value_name = "LOCK")]
    fence: Option<String>,
    /// This holder's token for --fence [default: STRATUM_FENCING_TOKEN, which `stratum ns lock` sets]
    #[arg(long, requires = "fence")]
    token: Option<u64>,
}

impl Condition {
    /// The environment's is read only for `--fence`, since a holder may make other writes too.
    fn token(&self) -> anyhow::Result<u64> {
        let inherited = || std::env::var("STRATUM_FENCING_TOKEN").ok()?.parse().ok();
        self.token
            .or_else(inherited)
            .context("--fence needs --token, or a number in STRATUM_FENCING_TOKEN")
    }
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let runtime = match self.command {
            Command::Import(_) => {
                Builder::new_multi_thread().worker_threads(LANES).enable_all().build()?
            }
            _ => runtime()?,
        };
        match runtime.block_on(self.dispatch()) {
            Err(error) if is_broken_pipe(&error) => Ok(()),
            ended => ended,
        }
    }

    async fn dispatch(&self) -> anyhow::Result<()> {
        let deadline = Duration::from_secs(self.timeout.into());
        let client = self.target.client(Settings { deadline, ..Settings::default() })?;
        match &self.command {
            Command::Create { table, shards } => self.create(&client, table, *shards).await,
            Command::Put { place, columns, ttl, condition } => {
                let put = Mutation::put(self.key(&place.sort)?, columns.iter().cloned()).ttl(*ttl);
                let version = self.write(&client, place, put, condition).await?.version;
                self.print(json!({ "version": version }), format!("written at version {version}"))
            }
            Command::Update { place, columns, remove, ttl, no_ttl, condition } => {
                let update = Mutation::update(self.key(&place.sort)?, columns.iter().cloned());
                let update = if *no_ttl || ttl.is_some() { update.ttl(*ttl) } else { update };
                let version =
                    self.write(&client, place, update.removing(remove), condition).await?.version;
                self.print(json!({ "version": version }), format!("written at version {version}"))
            }
            Command::Add { place, column, amount, condition } => {
                let add = Mutation::add(self.key(&place.sort)?, column, *amount);
                let written = self.write(&client, place, add, condition).await?;
                written.rows.iter().try_for_each(|row| self.print_row(row))
            }
            Command::Reading(command) => self.read(&client, command).await,
            Command::Admin(command) => self.administer(&client, command).await,
            Command::Import(import) => {
                let rows = import.run(&self.target, *client.settings()).await?;
                self.print(json!({ "rows": rows }), format!("imported {rows} rows"))
            }
            Command::Get(place) => self.get(&client, place).await,
            Command::Delete { place, condition } => {
                let delete = Mutation::delete(self.key(&place.sort)?);
                let version = self.write(&client, place, delete, condition).await?.version;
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
    ) -> anyhow::Result<Written> {
        let mutation = condition.only_if.iter().cloned().fold(mutation, Mutation::only_if);
        let mutation = condition.if_version.into_iter().fold(mutation, Mutation::if_version);
        let mut table = client.table(&place.table);
        if let Some(lock) = &condition.fence {
            table = table.fenced(lock, condition.token()?);
        }
        match table.write(self.key(&place.partition)?, [mutation]).await {
            Err(Error::ConditionFailed(unmet)) => {
                let row = unmet.row.as_ref().map_or("missing".into(), notation::row_as_text);
                bail!("a condition does not hold, so nothing was written; the row is {row}")
            }
            written => Ok(written?),
        }
    }

    async fn get(&self, client: &Client, place: &Place) -> anyhow::Result<()> {
        let Place { table, partition, sort } = place;
        match client.table(table).get((self.key(partition)?, self.key(sort)?)).await? {
            Some(row) => self.print_row(&row),
            None => bail!("table {table} has no row {sort:?} in partition {partition:?}"),
        }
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
