//! `stratum table`.

mod admin;
mod import;
mod notation;
mod reading;
mod restore;
mod rows;

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, anyhow};
use serde_json::json;
use stratum_client::{Client, Error, Row, Settings};
use tokio::runtime::Builder;

use self::import::{Imported, LANES};
use crate::Extension;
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
    #[command(flatten)]
    Row(rows::Command),
    /// Do several of put, update, add, delete, check and get at one instant, in any partitions and tables
    #[command(
        after_help = "Example: stratum table transact delete hosts rack-7 web-1 --and put hosts rack-9 web-1 owner=ada"
    )]
    Transact {
        /// Those commands, with --and between them. Options such as --json go before the first
        #[arg(
            required = true,
            allow_hyphen_values = true,
            trailing_var_arg = true,
            value_name = "COMMAND"
        )]
        words: Vec<String>,
    },
    /// Write the rows of a file of CSV or of JSON lines
    Import(import::Import),
    /// Bring a table back from a backup, as a new table
    Restore(restore::Restore),
    #[command(flatten)]
    Reading(reading::Command),
    #[command(flatten)]
    Admin(admin::Command),
}

impl Args {
    pub fn run(self, extension: &impl Extension) -> anyhow::Result<()> {
        let runtime = match &self.command {
            Command::Restore(restore) => return self.restore(restore, extension),
            Command::Import(_) => {
                Builder::new_multi_thread().worker_threads(LANES).enable_all().build()?
            }
            _ => runtime()?,
        };
        match runtime.block_on(self.dispatch()) {
            Err(error) if is_broken_pipe(&error) => Ok(()),
            Err(error) if self.may_have_wrong_port(&error) => Err(anyhow!(
                "{error:#}\nCheck that --node names the table port, which is 7001 by default."
            )),
            ended => ended,
        }
    }

    fn may_have_wrong_port(&self, error: &anyhow::Error) -> bool {
        !self.target.nodes.is_empty() && matches!(error.downcast_ref(), Some(Error::Refused(_)))
    }

    async fn dispatch(&self) -> anyhow::Result<()> {
        let deadline = Duration::from_secs(self.timeout.into());
        let client = self.target.client(Settings { deadline, ..Settings::default() })?;
        match &self.command {
            Command::Create { table, shards } => self.create(&client, table, *shards).await,
            Command::Row(command) => self.run_alone(&client, command).await,
            Command::Transact { words } => self.transact(&client, words).await,
            Command::Reading(command) => self.read(&client, command).await,
            Command::Admin(command) => self.administer(&client, command).await,
            Command::Import(import) => match import.run(&self.target, *client.settings()).await? {
                Imported { rows, added: None } => {
                    self.print(json!({ "rows": rows }), format!("imported {rows} rows"))
                }
                Imported { rows, added: Some(added) } => self.print(
                    json!({ "rows": rows, "added": added }),
                    format!("read {rows} rows, and added {added} that were missing"),
                ),
            },
            Command::Restore(_) => unreachable!("it has a runtime of its own"),
        }
    }

    fn restore(
        &self,
        restore: &restore::Restore,
        extension: &impl Extension,
    ) -> anyhow::Result<()> {
        let restored = restore.run(&self.target, extension)?;
        let rows = restored.rows.map(|rows| format!(", with {rows} rows")).unwrap_or_default();
        let until = if restored.is_at_drop { "its drop, after " } else { "" };
        let text = format!("table {} was restored to {until}{}{rows}", restored.table, restored.at);
        self.print(json!(restored), text)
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
