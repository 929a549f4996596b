//! The commands that list, describe, change and drop tables.

use std::io::{IsTerminal, stderr, stdin};
use std::time::Duration;

use anyhow::bail;
use serde_json::json;
use stratum_client::{Client, Description, GlobalIndex, Table};
use stratum_table_api::json::global_index;
use stratum_table_api::pb;

use super::{Args, notation};
use crate::printing::escaped;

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
    #[command(after_help = "Example: stratum table index users email --unique")]
    Index {
        table: String,
        /// Only a global index may have several
        #[arg(required = true, value_name = "COLUMN")]
        columns: Vec<String>,
        /// Shard the index by value, so that `lookup` asks one shard
        #[arg(long)]
        global: bool,
        /// The same, and refuse writes that would give two rows the same values
        #[arg(long)]
        unique: bool,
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
            &Command::Index { ref table, ref columns, global, unique, drop, no_wait } => {
                let (table, is_global) = (client.table(table), global || unique);
                if !is_global && columns.len() > 1 {
                    bail!("only a global index may have several columns; add --global or --unique");
                }
                match drop {
                    true => self.drop_index(&table, columns, is_global).await,
                    false => {
                        self.create_index(&table, columns, (is_global, unique), !no_wait).await
                    }
                }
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

    async fn create_index(
        &self,
        table: &Table,
        columns: &[String],
        (is_global, is_unique): (bool, bool),
        waits: bool,
    ) -> anyhow::Result<()> {
        let created = match (is_global, is_unique) {
            (false, _) => table.create_index(&columns[0]).await?,
            (true, false) => table.create_global_index(columns).await?,
            (true, true) => table.create_unique_index(columns).await?,
        };
        match is_global {
            true if waits => table.await_global_index(columns).await?,
            false if waits => table.await_index(&columns[0]).await?,
            _ => {}
        }
        let state = if waits { "is ready" } else { "is being built" };
        self.print(json!({ "created": created }), format!("{} {state}", index(columns, is_global)))
    }

    async fn drop_index(
        &self,
        table: &Table,
        columns: &[String],
        is_global: bool,
    ) -> anyhow::Result<()> {
        let dropped = match is_global {
            true => table.drop_global_index(columns).await?,
            false => table.drop_index(&columns[0]).await?,
        };
        if !dropped
            && !is_global
            && table.describe().await?.global_indexes.iter().any(|it| it.columns == columns)
        {
            bail!("the index on {} is a global one; add --global to drop it", columns[0]);
        }
        let state = if dropped { "was dropped" } else { "was not there" };
        self.print(json!({ "dropped": dropped }), format!("{} {state}", index(columns, is_global)))
    }

    fn describe(&self, table: &str, description: Description) -> anyhow::Result<()> {
        let Description { id, shards, indexes, global_indexes, feed_retention, unfinished, .. } =
            description;
        let mut text =
            format!("table {table} (id {id})\n  shards: {shards}\n  {}", feed(feed_retention));
        for index in &indexes {
            let state = if index.is_ready { "ready" } else { "being built" };
            text += &format!("\n  an index on {}: {state}", escaped(&index.column));
        }
        let indexes = indexes.iter().map(|it| json!({ "column": it.column, "ready": it.is_ready }));
        let mut json = json!({
            "table": table,
            "id": id,
            "shards": shards,
            "indexes": Vec::from_iter(indexes),
            "feed_retention_ms": feed_retention.unwrap_or_default().as_millis(),
        });
        if let Some(what) = unfinished {
            text += &format!("\n  unfinished, and closed to clients: {}", escaped(&what));
            json["unfinished"] = what.into();
        }
        let mut all_global = Vec::new();
        for GlobalIndex { columns, is_unique: unique, is_ready: ready, obstacle, .. } in
            global_indexes
        {
            let state = match &obstacle {
                Some(why) => format!("it waits, since {}", escaped(why)),
                None => if ready { "ready" } else { "being built" }.into(),
            };
            let kind = if unique { "unique" } else { "global" };
            text += &format!("\n  a {kind} index on {}: {state}", escaped(&columns.join(" and ")));
            let obstacle = obstacle.unwrap_or_default();
            all_global.push(global_index(pb::GlobalIndex { columns, unique, ready, obstacle }));
        }
        if !all_global.is_empty() {
            json["global_indexes"] = all_global.into();
        }
        self.print(json, text)
    }
}

fn index(columns: &[String], is_global: bool) -> String {
    format!(
        "the {}index on {}",
        if is_global { "global " } else { "" },
        escaped(&columns.join(" and "))
    )
}

fn feed(retention: Option<Duration>) -> String {
    retention.map_or("no change feed".into(), |kept| format!("a change feed that keeps {kept:?}"))
}
