//! The commands for one row, alone or several in a transaction.

use std::time::Duration;

use anyhow::{anyhow, bail};
use clap::Parser;
use serde_json::json;
use stratum_client::{Client, Error, Mutation, Row, Table, Transaction, Value};

use super::{Args, notation};
use crate::commands::fencing_tokens;

/// What stands between two `--and`s.
#[derive(Parser)]
#[command(no_binary_name = true, bin_name = "stratum table transact")]
struct Clause {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
pub(super) enum Command {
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
    /// Delete a row, if there is one
    Delete {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        condition: Condition,
    },
    /// Change nothing, and fail unless the conditions hold
    Check {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        condition: Condition,
    },
}

#[derive(clap::Args)]
pub(super) struct Place {
    table: String,
    /// Rows with the same partition key are kept together
    partition: String,
    /// Orders the rows of a partition; it may be ''
    sort: String,
}

#[derive(clap::Args)]
pub(super) struct Condition {
    /// Only if the row is at this version; 0 for only if there is no such row
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
    /// Only if this holds of the row: 'left >= 1', 'owner = ada', 'zip != "01234"', 'note absent'; may be repeated
    #[arg(long = "if", value_name = "CONDITION", value_parser = notation::parse_condition)]
    only_if: Vec<stratum_client::Condition>,
    /// Only if no later holder of this lock has written
    #[arg(long, value_name = "LOCK")]
    fence: Option<String>,
    /// This holder's token for --fence [default: that of the `stratum ns lock` on this path, around this command]
    #[arg(long, requires = "fence")]
    token: Option<u64>,
}

/// A get has no mutation.
struct Step {
    table: Table,
    key: (Vec<u8>, Vec<u8>),
    mutation: Option<Mutation>,
}

impl Args {
    pub(super) async fn run_alone(&self, client: &Client, command: &Command) -> anyhow::Result<()> {
        let Step { table, key, mutation } = self.step(client, command)?;
        let Some(mutation) = mutation else {
            let Place { table: name, partition, sort } = command.place();
            let missing = || anyhow!("table {name} has no row {sort:?} in partition {partition:?}");
            return self.print_row(&table.get(key).await?.ok_or_else(missing)?);
        };
        let written = table
            .write(key.0, [mutation])
            .await
            .map_err(|why| explain(why, |_| "a condition".into()))?;
        let (version, json) = (written.version, json!({ "version": written.version }));
        match command {
            Command::Add { .. } => written.rows.iter().try_for_each(|row| self.print_row(row)),
            Command::Check { .. } => Ok(()),
            Command::Delete { .. } => self.print(json, format!("deleted at version {version}")),
            _ => self.print(json, format!("written at version {version}")),
        }
    }

    /// It prints a line for each get and each add, in their order.
    pub(super) async fn transact(&self, client: &Client, words: &[String]) -> anyhow::Result<()> {
        let clauses = words.split(|word| word == "--and").map(Clause::parse_from);
        let commands = Vec::from_iter(clauses.map(|it| it.command));
        let (mut transaction, mut writers) = (Transaction::new(), Vec::new());
        for (number, command) in (1..).zip(&commands) {
            let Step { table, key, mutation } = self.step(client, command)?;
            writers.extend(mutation.as_ref().map(|_| number));
            transaction = match mutation {
                Some(mutation) => transaction.write(&table, key.0, [mutation]),
                None => transaction.get(&table, key),
            };
        }
        let name = |mutation: usize| format!("a condition of command {}", writers[mutation]);
        let committed = client.transact(transaction).await.map_err(|why| explain(why, name))?;
        let (mut found, mut added) = (committed.found.into_iter(), committed.added.into_iter());
        commands.iter().try_for_each(|command| match command {
            Command::Get(_) => self.print_if_any(found.next().flatten()),
            Command::Add { .. } => self.print_if_any(added.next()),
            _ => Ok(()),
        })
    }

    fn print_if_any(&self, row: Option<Row>) -> anyhow::Result<()> {
        row.map_or_else(|| self.print(json!(null), "no row".into()), |row| self.print_row(&row))
    }

    fn step(&self, client: &Client, command: &Command) -> anyhow::Result<Step> {
        let place = command.place();
        let (mut table, key) =
            (client.table(&place.table), (self.key(&place.partition)?, self.key(&place.sort)?));
        let sort = key.1.clone();
        let (mutation, condition) = match command {
            Command::Get(_) => return Ok(Step { table, key, mutation: None }),
            Command::Put { columns, ttl, condition, .. } => {
                (Mutation::put(sort, columns.iter().cloned()).ttl(*ttl), condition)
            }
            Command::Update { columns, remove, ttl, no_ttl, condition, .. } => {
                let update = Mutation::update(sort, columns.iter().cloned()).removing(remove);
                (if *no_ttl || ttl.is_some() { update.ttl(*ttl) } else { update }, condition)
            }
            Command::Add { column, amount, condition, .. } => {
                (Mutation::add(sort, column, *amount), condition)
            }
            Command::Delete { condition, .. } => (Mutation::delete(sort), condition),
            Command::Check { condition, .. } => {
                match (condition.if_version, condition.only_if.first()) {
                    (Some(version), _) => (Mutation::check(sort, version), condition),
                    (None, Some(first)) => (Mutation::require(sort, first.clone()), condition),
                    (None, None) => bail!("give `check` an --if or an --if-version"),
                }
            }
        };
        let mutation = condition.only_if.iter().cloned().fold(mutation, Mutation::only_if);
        let mutation = condition.if_version.into_iter().fold(mutation, Mutation::if_version);
        if let Some(lock) = &condition.fence {
            table = table
                .fenced(lock, condition.token.map_or_else(|| fencing_tokens::inherited(lock), Ok)?);
        }
        Ok(Step { table, key, mutation: Some(mutation) })
    }
}

impl Command {
    fn place(&self) -> &Place {
        match self {
            Self::Get(place)
            | Self::Put { place, .. }
            | Self::Update { place, .. }
            | Self::Add { place, .. }
            | Self::Delete { place, .. }
            | Self::Check { place, .. } => place,
        }
    }
}

fn explain(error: Error, name: impl Fn(usize) -> String) -> anyhow::Error {
    let Error::ConditionFailed(unmet) = error else { return error.into() };
    let row = unmet.row.as_ref().map_or("missing".into(), notation::row_as_text);
    anyhow!("{} does not hold, so nothing was written; the row is {row}", name(unmet.mutation))
}
