//! Compares every index with the rows, once the load has ended.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stratum_serving::{Served, ShardQuery};
use stratum_stack::{Fault, Read, Slice, View};
use stratum_table::Table;
use stratum_table_api::pb::ScanTableRequest;

use super::GlobalIndexes;
use super::people::{self, EMAIL, NAME, Person, TEAM, Values};
use crate::stack::calling::PATIENCE_MAX;

/// How many entries a shard has of any of the table's global indexes, dropped ones too. No look-up shows a stale one.
#[derive(Clone, Serialize, Deserialize)]
pub struct EntryCount;

impl ShardQuery for EntryCount {
    type Database = Table;
    const NAME: &'static str = "entry_count";
    type Answer = usize;

    fn read(&self, view: &View, slice: Slice) -> Result<usize, Fault> {
        const ENTRIES_SPACE: u8 = 12;
        let (prefix, mut count) =
            ([&slice.dataset.0.to_be_bytes()[..], &[ENTRIES_SPACE]].concat(), 0);
        for entry in view.with_prefix(&prefix) {
            let hash = *entry?.0[prefix.len() + size_of::<u64>()..].first_chunk().expect("a hash");
            count += usize::from(
                (slice.first_hash..=slice.last_hash).contains(&u64::from_be_bytes(hash)),
            );
        }
        Ok(count)
    }
}

impl GlobalIndexes {
    /// A late write or a sweep may still be under way, so a difference only means "not yet".
    pub(super) async fn compare_with_rows(&self) -> Result<(), String> {
        let indexes =
            self.administer(async |it| it.describe_table(NAME).await).await?.global_indexes;
        let (rows, mut entries) = (self.rows().await?, 0);
        for index in indexes {
            assert_eq!(index.obstacle, "", "Built: the index on {:?}", index.columns);
            let columns =
                [EMAIL, TEAM].into_iter().filter(|name| index.columns.iter().any(|it| it == name));
            let (columns, mut holders) = (Vec::from_iter(columns), BTreeMap::<_, Vec<_>>::new());
            for (person, values) in &rows {
                people::project(values, &columns)
                    .inspect(|it| holders.entry(it.clone()).or_default().push(*person));
            }
            for (values, due) in holders {
                let mut found = self.look_up(&values).await?;
                found.sort();
                if found != due {
                    return Err(format!(
                        "Exact: {values:?} gives {found:?}, and the rows are {due:?}"
                    ));
                }
                entries += due.len();
            }
        }
        let counting = async |served: Served<Table>| {
            let table = served.find(NAME).await?.expect("it is never dropped");
            served.read_each(&table, EntryCount).await
        };
        let counts = self.stage.call(self.somewhere(), PATIENCE_MAX, counting).await;
        match counts.map_err(|why| why.message)?.into_iter().sum::<usize>() {
            stored if stored == entries => Ok(()),
            stored => {
                Err(format!("Exact: {stored} entries are stored, and the rows have {entries}"))
            }
        }
    }

    async fn rows(&self) -> Result<BTreeMap<Person, Values>, String> {
        let (mut rows, mut next) = (BTreeMap::new(), Some(bytes::Bytes::new()));
        while let Some(page) = next {
            let request = ScanTableRequest { table: NAME.into(), page, limit: 0 };
            let page = self.administer(async move |it| it.scan_table(&request).await).await?;
            let page = page.decode_rows().expect("a node made it");
            for (person, values, writer) in page.rows.iter().map(people::read) {
                assert_ne!(self.verdicts.lock()[writer], Some(false), "NoEffect: write {writer}");
                rows.insert(person, values);
            }
            next = page.next;
        }
        Ok(rows)
    }
}
