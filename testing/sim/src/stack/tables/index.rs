//! An index that is made and dropped while rows change and shards split.

use std::sync::Arc;

use stratum_table_api::pb::{Failure, QueryIndexRequest, Row};

use super::writers::{INDEXED, VALUES, integer, number_in};
use super::{NAME, Rows, Tables, key};

impl Tables {
    pub(super) async fn keep_indexing(self: Arc<Self>) {
        let sim = &self.stage.sim;
        while self.stage.is_under_load() {
            match sim.below(8) {
                0 => drop(
                    self.frontends
                        .call(|frontend| async move { frontend.drop_index(NAME, INDEXED).await })
                        .await,
                ),
                1 | 2 => drop(self.create_index().await),
                3 => drop(self.query(Some(sim.below(VALUES))).await),
                _ => drop(self.query(None).await),
            }
            sim.sleep(self.stage.gap()).await;
        }
    }

    async fn create_index(&self) -> Result<bool, Failure> {
        self.frontends
            .call(|frontend| async move { frontend.create_index(NAME, INDEXED).await })
            .await
    }

    /// An entry that its row has left would put the row out of order, or among the wrong values.
    async fn query(&self, value: Option<u64>) -> Result<Vec<Row>, Failure> {
        let read = |page| {
            let (table, column, limit) = (NAME.into(), INDEXED.into(), self.page_limit());
            let equals = value.map(integer);
            let query =
                QueryIndexRequest { table, column, equals, page, limit, from: None, to: None };
            self.frontends.call(move |frontend| async move { frontend.query_index(&query).await })
        };
        let rows = self.all_pages(read).await?;
        let values = Vec::from_iter(rows.iter().map(|row| number_in(row, INDEXED)));
        let matches = |found: &Option<u64>| found.is_some() && (value.is_none() || *found == value);
        assert!(
            values.is_sorted() && values.iter().all(matches),
            "IndexAgrees: {value:?}: {values:?}"
        );
        if value.is_none() {
            self.check_has_ballast("IndexAgrees", &rows);
        }
        self.stage.sim.host().mark("client.index_read");
        Ok(rows)
    }

    pub(super) async fn check_index(&self, rows: &Rows) -> Result<(), String> {
        // The one that lived through the faults, if there is one.
        let mut found = match self.query(None).await {
            Ok(found) => found,
            Err(why) => return Err(format!("{why:?}, and then {:?}", self.create_index().await)),
        };
        found.sort_by_key(key);
        let expected = rows.values().filter(|row| row.columns.contains_key(INDEXED));
        if expected.eq(&found) {
            Ok(())
        } else {
            Err(format!("IndexAgrees: {found:?}, not {rows:?}"))
        }
    }
}
