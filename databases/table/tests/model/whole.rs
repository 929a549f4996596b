//! Whole tables, indexes and feeds against the model, while indexes come and go.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use stratum_host::sim::Sim;
use stratum_stack::DatasetId;
use stratum_stack::testing::TestShard;
use stratum_table::frontend::Tables;
use stratum_table_api::partition_hash;
use stratum_table_api::pb::row_change::Kind as Happened;
use stratum_table_api::pb::{self, Code, Key, Row, Value, value::Kind};

use crate::one_shard::{name, open};
use crate::writes::{COLUMNS, Model, PARTITIONS, TABLES, random_value, timeless};

const WATCHED: DatasetId = TABLES[0];

pub struct Whole {
    sim: Sim,
    tables: Tables,
    cursor: Bytes,
    /// A watch that takes a response or two at a time, and so copies while rows change.
    copier: pb::WatchRequest,
    copy: BTreeMap<(Bytes, Bytes), Row>,
}

fn key(row: &Row) -> (Bytes, Bytes) {
    row.key.clone().map(|key| (key.partition, key.sort)).unwrap()
}

/// By hash and sort key.
fn all_rows(model: &Model, table: DatasetId) -> Vec<Row> {
    let mut partitions = PARTITIONS;
    partitions.sort_by_key(|name| partition_hash(name));
    partitions
        .into_iter()
        .flat_map(|it| model.rows(table, it).into_values().map(timeless))
        .collect()
}

/// Only the first `bytes_max` bytes of a blob count.
fn order(one: &Kind, other: &Kind, bytes_max: usize) -> Result<Ordering, Ordering> {
    let rank = |kind: &Kind| match kind {
        Kind::Blob(_) => 1,
        Kind::Text(_) => 2,
        Kind::Integer(_) => 3,
        Kind::Real(_) => 4,
        Kind::Flag(_) => 5,
    };
    match (one, other) {
        (Kind::Blob(a), Kind::Blob(b)) => {
            Ok(a.iter().take(bytes_max).cmp(b.iter().take(bytes_max)))
        }
        (Kind::Text(a), Kind::Text(b)) => Ok(a.cmp(b)),
        (Kind::Integer(a), Kind::Integer(b)) => Ok(a.cmp(b)),
        (Kind::Real(a), Kind::Real(b)) => Ok(a.partial_cmp(b).unwrap()),
        (Kind::Flag(a), Kind::Flag(b)) => Ok(a.cmp(b)),
        _ => Err(rank(one).cmp(&rank(other))),
    }
}

pub async fn all_pages(
    read: impl AsyncFn(Bytes) -> Result<stratum_table_api::shallow::RowsPage, pb::Failure>,
) -> Result<Vec<Row>, Code> {
    let (mut rows, mut next) = (Vec::new(), Some(Bytes::new()));
    while let Some(page) = next {
        let page = read(page).await.map_err(|failure| failure.code())?.decode_rows().unwrap();
        rows.extend(page.rows.into_iter().map(timeless));
        next = page.next;
    }
    Ok(rows)
}

impl Whole {
    pub async fn start(sim: &Sim, shard: &TestShard) -> Self {
        let (tables, table) = (open(shard, 2), name(WATCHED));
        tables.configure_feed(&table, u64::MAX).await.unwrap();
        let from_now = pb::WatchRequest { table, ..Default::default() };
        let cursor =
            pin!(tables.watch(&from_now).await.unwrap()).next().await.unwrap().unwrap().cursor;
        let copier = pb::WatchRequest { with_rows: true, ..from_now };
        Self { sim: sim.clone(), tables, cursor, copier, copy: BTreeMap::new() }
    }

    pub async fn compare(&mut self, model: &mut Model, expired: Vec<(DatasetId, Key)>) {
        let (table, limit) = (*self.sim.pick(&TABLES), self.sim.below(4) as u32);
        let scan = async |page| {
            self.tables.scan_table(&pb::ScanTableRequest { table: name(table), page, limit }).await
        };
        assert_eq!(all_pages(scan).await, Ok(all_rows(model, table)));
        self.compare_index(model, table).await;
        self.compare_feed(model, expired).await;
        self.copy_some(model).await;
    }

    async fn compare_index(&self, model: &Model, table: DatasetId) {
        let (sim, column) = (&self.sim, *self.sim.pick(&COLUMNS));
        if sim.chance(0.2) {
            self.tables.drop_index(&name(table), COLUMNS[sim.below(3) as usize]).await.unwrap();
        }
        self.tables.create_index(&name(table), column).await.unwrap();
        sim.sleep(Duration::from_millis(100)).await;
        let value = |row: &Row| row.columns.get(column).and_then(|it| it.kind.clone());
        for _ in 0..8 {
            let equals = sim.chance(0.3).then(|| random_value(sim));
            let [from, to] =
                [(); 2].map(|()| (equals.is_none() && sim.chance(0.5)).then(|| random_value(sim)));
            let matches = |value: Kind| {
                let holds = |bound: &Option<Kind>, test: fn(Ordering) -> bool| {
                    bound
                        .as_ref()
                        .is_none_or(|bound| order(&value, bound, usize::MAX).is_ok_and(test))
                };
                holds(&equals, Ordering::is_eq)
                    && holds(&from, Ordering::is_ge)
                    && holds(&to, Ordering::is_lt)
            };
            let mut rows = all_rows(model, table);
            rows.retain(|row| value(row).is_some_and(matches));
            rows.sort_by(|a, b| {
                order(&value(a).unwrap(), &value(b).unwrap(), 256).unwrap_or_else(|it| it)
            });
            let is_mixed =
                from.as_ref().zip(to.as_ref()).is_some_and(|(a, b)| order(a, b, 0).is_err());

            let [equals, from, to] =
                [equals, from, to].map(|it| it.map(|it| Value { kind: Some(it) }));
            let (table, column, limit) = (name(table), column.into(), sim.below(4) as u32);
            let query = pb::QueryIndexRequest {
                table,
                column,
                equals,
                from,
                to,
                limit,
                page: Bytes::new(),
            };
            let ask = async |page| {
                self.tables.query_index(&pb::QueryIndexRequest { page, ..query.clone() }).await
            };
            assert_eq!(
                all_pages(ask).await,
                if is_mixed { Err(Code::Invalid) } else { Ok(rows) },
                "{query:?}"
            );
        }
    }

    async fn compare_feed(&mut self, model: &mut Model, mut expired: Vec<(DatasetId, Key)>) {
        let (cursor, limit) = (self.cursor.clone(), self.sim.below(4) as u32);
        let request =
            pb::WatchRequest { table: name(WATCHED), cursor, limit, ..Default::default() };
        let (mut responses, mut changes) =
            (pin!(self.tables.watch(&request).await.unwrap()), Vec::new());
        loop {
            let response = responses.next().await.unwrap().unwrap().decode_rows().unwrap();
            self.cursor = response.cursor;
            for change in response.changes {
                let (kind, row) = (change.kind(), timeless(change.row.unwrap()));
                match kind {
                    Happened::Expired => {
                        let at = expired.iter().position(|(table, key)| {
                            (*table, Some(key)) == (WATCHED, row.key.as_ref())
                        });
                        expired.remove(at.expect("a row that was due"));
                    }
                    _ => changes.push((WATCHED, row, kind == Happened::Deleted)),
                }
            }
            if response.synced {
                break;
            }
        }
        let mut expected = Vec::from_iter(model.changes.drain(..).filter(|it| it.0 == WATCHED));
        // There is no order between partitions, and sorting keeps each one's own.
        [&mut changes, &mut expected]
            .into_iter()
            .for_each(|all| all.sort_by_key(|it| key(&it.1).0));
        assert_eq!(changes, expected);
        assert!(expired.iter().all(|(table, _)| *table != WATCHED), "{expired:?}");
    }

    async fn copy_some(&mut self, model: &Model) {
        let mut responses = pin!(self.tables.watch(&self.copier).await.unwrap());
        for _ in 0..*self.sim.pick(&[1, 3, 10, 1000]) {
            let response = responses.next().await.unwrap().unwrap().decode_rows().unwrap();
            self.copier.cursor = response.cursor;
            for change in response.changes {
                let (kind, row) = (change.kind(), timeless(change.row.unwrap()));
                let old = self.copy.remove(&key(&row));
                assert!(
                    old.is_none_or(|old| old.version < row.version && kind != Happened::Existing)
                );
                if matches!(kind, Happened::Existing | Happened::Written) {
                    self.copy.insert(key(&row), row);
                }
            }
            if response.synced {
                let mut rows = all_rows(model, WATCHED);
                rows.retain(|row| {
                    self.copier.partition.is_empty() || key(row).0 == self.copier.partition
                });
                assert_eq!(
                    std::mem::take(&mut self.copy),
                    rows.into_iter().map(|row| (key(&row), row)).collect()
                );
                self.copier.partition =
                    Bytes::from(*self.sim.pick(&[&[][..], &[], PARTITIONS[0], PARTITIONS[2]]));
                (self.copier.cursor, self.copier.limit) =
                    (Bytes::new(), 1 + self.sim.below(3) as u32);
                return;
            }
        }
    }
}
