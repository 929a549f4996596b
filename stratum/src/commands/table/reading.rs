//! The commands that read more than one row.

use std::collections::BTreeSet;
use std::pin::pin;

use anyhow::bail;
use futures::{Stream, StreamExt, TryStreamExt};
use serde_json::json;
use stratum_client::{ChangeKind, Changes, Client, Error, LookUp, Query, Row, Scan, Value, Watch};

use super::{Args, notation};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Read a partition's rows in order, or all of a table's
    Scan {
        table: String,
        partition: Option<String>,
        /// Only from this sort key on
        #[arg(long, requires = "partition", value_name = "SORT")]
        from: Option<String>,
        /// Only before this sort key
        #[arg(long, requires = "partition", value_name = "SORT")]
        to: Option<String>,
        /// Last row first
        #[arg(long, requires = "partition")]
        backward: bool,
        /// Stop after this many rows
        #[arg(long)]
        limit: Option<u32>,
    },
    /// Read several rows, and print those that there are
    GetMany {
        table: String,
        /// A partition key and a sort key for each row
        #[arg(required = true, value_name = "PARTITION SORT")]
        keys: Vec<String>,
    },
    /// Find rows by an indexed column
    #[command(after_help = "Examples: stratum table query hosts owner ada\n          \
                            stratum table query hosts cores --from :=8")]
    Query {
        table: String,
        column: String,
        /// TEXT; or :=8, :=0.5, :=true or :=0xC0FFEE [default: any]
        #[arg(value_parser = notation::parse_value, conflicts_with_all = ["from", "to"])]
        value: Option<Value>,
        /// Only this value, and greater ones of its kind
        #[arg(long, value_name = "VALUE", value_parser = notation::parse_value)]
        from: Option<Value>,
        /// Only lesser values of this one's kind
        #[arg(long, value_name = "VALUE", value_parser = notation::parse_value)]
        to: Option<Value>,
        /// Stop after this many rows
        #[arg(long)]
        limit: Option<u32>,
    },
    /// Find rows by the columns of a global or a unique index
    #[command(after_help = "Example: stratum table lookup users email=ada@example.org")]
    Lookup {
        table: String,
        /// NAME=TEXT; or NAME:=8, NAME:=0.5, NAME:=true or NAME:=0xC0FFEE
        #[arg(required = true, value_name = "COLUMN", value_parser = notation::parse_column)]
        values: Vec<(String, Value)>,
        /// Stop after this many rows
        #[arg(long)]
        limit: Option<u32>,
    },
    /// Print a table's or a partition's rows, and then each change to them
    Watch {
        table: String,
        partition: Option<String>,
        /// Leave out the rows that there are
        #[arg(long)]
        only_changes: bool,
        /// Go on from a cursor that an earlier watch printed
        #[arg(long, conflicts_with = "only_changes")]
        after: Option<String>,
        /// Stop, and print a cursor, once all that was written before is printed
        #[arg(long)]
        once: bool,
    },
}

impl Args {
    pub(super) async fn read(&self, client: &Client, command: &Command) -> anyhow::Result<()> {
        match command {
            Command::Scan { table, partition: None, limit, .. } => {
                self.print_rows(client.table(table).scan_all(), *limit).await
            }
            Command::Scan { table, partition: Some(partition), from, to, backward, limit } => {
                let bound = |sort: &Option<String>| self.key(sort.as_deref().unwrap_or_default());
                let scan = Scan::of(self.key(partition)?).from(bound(from)?).before(bound(to)?);
                let scan = if *backward { scan.backward() } else { scan };
                let scan = scan.page_rows(limit.unwrap_or(0));
                self.print_rows(client.table(table).scan(scan), *limit).await
            }
            Command::GetMany { table, keys } => {
                let (pairs, []) = keys.as_chunks() else {
                    bail!("give a partition key and a sort key for each row");
                };
                let key =
                    |[partition, sort]: &[String; 2]| Ok((self.key(partition)?, self.key(sort)?));
                let keys = pairs.iter().map(key).collect::<anyhow::Result<Vec<_>>>()?;
                let rows = client.table(table).get_many(keys).await?;
                rows.iter().flatten().try_for_each(|row| self.print_row(row))
            }
            Command::Query { table, column, value, from, to, limit } => {
                let query = Query::by(column).page_rows(limit.unwrap_or(0));
                let query = value.iter().cloned().fold(query, Query::equal_to);
                let query = from.iter().cloned().fold(query, Query::from);
                let query = to.iter().cloned().fold(query, Query::before);
                self.print_rows(client.table(table).query(query), *limit).await
            }
            Command::Lookup { table, values, limit } => {
                if BTreeSet::from_iter(values.iter().map(|(name, _)| name)).len() < values.len() {
                    bail!("a column is named twice; give it one value");
                }
                let look_up = LookUp::of(values.clone()).page_rows(limit.unwrap_or(0));
                self.print_rows(client.table(table).look_up(look_up), *limit).await
            }
            Command::Watch { table, partition, only_changes, after, once } => {
                let partition = partition.as_deref().map(|name| self.key(name)).transpose()?;
                let watch = partition.map_or_else(Watch::table, Watch::partition);
                let watch = match after.as_deref().map(hex::decode) {
                    Some(Ok(cursor)) if !cursor.is_empty() => watch.after(cursor),
                    Some(_) => bail!("the cursor is not one that a watch printed"),
                    None if *only_changes => watch,
                    None => watch.with_rows(),
                };
                let mut watcher = client.table(table).watch(watch);
                while !self.print_changes(watcher.next().await?, *once)? {}
                Ok(())
            }
        }
    }

    async fn print_rows(
        &self,
        rows: impl Stream<Item = Result<Row, Error>>,
        limit: Option<u32>,
    ) -> anyhow::Result<()> {
        let mut rows = pin!(rows.take(limit.map_or(usize::MAX, |limit| limit as usize)));
        while let Some(row) = rows.try_next().await? {
            self.print_row(&row)?;
        }
        Ok(())
    }

    /// Says whether to stop. JSON has every cursor, since it is programs that resume.
    fn print_changes(&self, changes: Changes, once: bool) -> anyhow::Result<bool> {
        let Changes { changes, cursor, is_synced } = changes;
        for change in changes {
            let kind = match change.kind {
                ChangeKind::Existing => "existing",
                ChangeKind::Written => "written",
                ChangeKind::Deleted => "deleted",
                ChangeKind::Expired => "expired",
            };
            let (row, time) =
                (notation::row_as_json(&change.row), change.time.map(notation::milliseconds));
            let text = format!("{kind} {}", notation::row_as_text(&change.row));
            let mut line = json!({ "change": kind, "row": row, "time_ms": time });
            if let Some(transaction) = change.transaction {
                line["transaction"] = format!("{transaction:016x}").into();
            }
            self.print(line, text)?;
        }
        let (cursor, stops) = (hex::encode(cursor), once && is_synced);
        if self.json || stops {
            self.print(
                json!({ "cursor": cursor, "synced": is_synced }),
                format!("cursor {cursor}"),
            )?;
        }
        Ok(stops)
    }
}
