//! The commands that list, describe, change and drop tables.

use std::io::{IsTerminal, stderr, stdin};
use std::time::Duration;

use serde_json::json;
use stratum_client::{Client, Description};

use super::{Args, notation};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Name every table
    List,
    /// Show a table's shards, indexes and change feed
    Describe { table: String },
    /// Delete a table with all of its rows, for good
    Drop {
        table: String,
        /// Do not ask first, as it does on a terminal
        #[arg(long, short)]
        yes: bool,
    },
    /// Index a column, while writes go on, and wait until that is done
    Index {
        table: String,
        column: String,
        /// Drop the index instead
        #[arg(long)]
        drop: bool,
        /// Do not wait; `describe` says when it is ready
        #[arg(long, conflicts_with = "drop")]
        no_wait: bool,
    },
    /// Give a table a change feed, so that it can be watched
    Feed {
        table: String,
        /// How long a change is kept, and so how long a watcher may be away
        #[arg(long, default_value = "1h", value_name = "TIME", value_parser = notation::parse_duration)]
        keep: Duration,
        /// Take the feed away instead
        #[arg(long, conflicts_with = "keep")]
        off: bool,
    },
}

impl Args {
    pub(super) async fn administer(
        &self,
        client: &Client,
        command: &Command,
    ) -> anyhow::Result<()> {
        match command {
            Command::List => {
                let tables = client.list_tables().await?;
                tables
                    .into_iter()
                    .try_for_each(|table| self.print(json!({ "table": table }), table))
            }
            Command::Describe { table } => {
                self.describe(table, client.table(table).describe().await?)
            }
            Command::Drop { table, yes } => {
                if !yes && stdin().is_terminal() && stderr().is_terminal() {
                    crate::commands::confirm_drop("the table", table, "rows")?;
                }
                let dropped = client.drop_table(table).await?;
                let state = if dropped { "was dropped" } else { "was not there" };
                self.print(
                    json!({ "table": table, "dropped": dropped }),
                    format!("table {table} {state}"),
                )
            }
            Command::Index { table, column, drop: true, .. } => {
                let dropped = client.table(table).drop_index(column).await?;
                let state = if dropped { "was dropped" } else { "was not there" };
                self.print(json!({ "dropped": dropped }), format!("the index on {column} {state}"))
            }
            Command::Index { table, column, no_wait, .. } => {
                let table = client.table(table);
                let created = table.create_index(column).await?;
                if !no_wait {
                    table.await_index(column).await?;
                }
                let state = if *no_wait { "is being built" } else { "is ready" };
                self.print(json!({ "created": created }), format!("the index on {column} {state}"))
            }
            Command::Feed { table, keep, off } => {
                let retention = Some(*keep).filter(|_| !off);
                client.table(table).configure_feed(retention).await?;
                let json =
                    json!({ "feed_retention_ms": retention.unwrap_or_default().as_millis() });
                self.print(json, format!("table {table} has {}", feed(retention)))
            }
        }
    }

    fn describe(&self, table: &str, description: Description) -> anyhow::Result<()> {
        let Description { id, shards, indexes, feed_retention, .. } = description;
        let mut text =
            format!("table {table} (id {id})\n  shards: {shards}\n  {}", feed(feed_retention));
        for index in &indexes {
            let state = if index.is_ready { "ready" } else { "being built" };
            text += &format!("\n  an index on {}: {state}", index.column);
        }
        let indexes = indexes.iter().map(|it| json!({ "column": it.column, "ready": it.is_ready }));
        let json = json!({
            "table": table,
            "id": id,
            "shards": shards,
            "indexes": Vec::from_iter(indexes),
            "feed_retention_ms": feed_retention.unwrap_or_default().as_millis(),
        });
        self.print(json, text)
    }
}

fn feed(retention: Option<Duration>) -> String {
    retention.map_or("no change feed".into(), |kept| format!("a change feed that keeps {kept:?}"))
}
