//! Every write adds one to its partition's count, so a reader of the feed can tell a gap or a
//! repeat without knowing which writes took effect.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use stratum_table::{Change, Columns, Mutation, Written};
use stratum_table_api::partition_hash;
use stratum_table_api::pb::{Failure, Row, Value, value::Kind};
use stratum_types::NodeId;

use super::lives::ttls_of;
use super::{NAME, Tables, key};

/// The sort key of the count's row, and its column.
pub const COUNT: &str = "count";
/// The column with the index.
pub const INDEXED: &str = "v";
pub const VALUES: u64 = 5;
const BALLAST: &str = "ballast";

pub fn integer(value: u64) -> Value {
    Value { kind: Some(Kind::Integer(value as i64)) }
}

pub fn number_in(row: &Row, column: &str) -> Option<u64> {
    let Some(Kind::Integer(number)) = row.columns.get(column)?.kind else { return None };
    Some(number as u64)
}

pub fn mutation(sort: impl ToString, change: Change) -> Mutation {
    Mutation { sort: sort.to_string().into(), if_version: None, change: Some(change) }
}

fn columns(name: &str, value: u64) -> Columns {
    Columns::encode([(name.into(), integer(value))].into())
}

impl Tables {
    pub(super) async fn put_ballast(&self) {
        let table = self.frontends.create(NAME).await.expect("nothing is wrong yet");
        for partition in 0..5 {
            let put = |row| {
                mutation(format!("{BALLAST}{row}"), Change::Put(columns(INDEXED, row % VALUES)))
            };
            let puts = (0..self.ballast / 5).map(put).collect();
            let name = self.partitions[partition].clone();
            let writing = self.frontends.write(self.stage.any_node(), &table, name, puts);
            writing.await.expect("nothing is wrong yet");
        }
    }

    pub(super) fn check_has_ballast(&self, checker: &str, rows: &[Row]) {
        let found = rows.iter().filter(|row| key(row).1.starts_with(BALLAST.as_bytes())).count();
        assert_eq!(found as u64, self.ballast, "{checker}: rows that nobody touches");
    }

    pub(super) async fn keep_writing(self: Arc<Self>) {
        while self.stage.is_under_load() {
            let (tables, node) = (self.clone(), self.stage.any_node());
            let name = self.stage.sim.pick(&self.partitions).clone();
            let writing = async move { drop(tables.write(node, &name).await) };
            self.stage.sim.host().spawn(writing).detach();
            self.stage.sim.sleep(self.stage.gap() / 2).await;
        }
    }

    pub(super) async fn write(&self, node: NodeId, name: &Bytes) -> Result<(), Failure> {
        let (table, mutations) = (self.frontends.find(NAME)?, self.random_mutations());
        let ttls = ttls_of(&mutations);
        self.record(name, ttls, self.frontends.write(node, &table, name.clone(), mutations)).await
    }

    async fn record(
        &self,
        name: &Bytes,
        ttls: BTreeMap<Bytes, u64>,
        writing: impl Future<Output = Result<Written, Failure>>,
    ) -> Result<(), Failure> {
        self.lives.lock().note_sent(name, &ttls);
        let version = writing.await?.version;
        self.lives.lock().note_acknowledged(name, ttls, version);
        self.acknowledged.lock().push((name.clone(), version));
        Ok(())
    }

    /// Writes to this node's replica of the partition, if it has one.
    pub(super) async fn write_if_replica(&self, node: NodeId, name: &Bytes) -> Result<(), Failure> {
        let (table, mutations) = (self.frontends.find(NAME)?, self.random_mutations());
        if self.stage.replica(node, table.shard_of(partition_hash(name))).is_some() {
            let ttls = ttls_of(&mutations);
            let writing = self.frontends.write_to_replica(node, &table, name.clone(), mutations);
            self.record(name, ttls, writing).await?;
        }
        Ok(())
    }

    fn random_mutations(&self) -> Vec<Mutation> {
        let sim = &self.stage.sim;
        let changes = (0..=sim.below(2)).map(|_| mutation(sim.below(4), self.random_change()));
        changes.chain([mutation(COUNT, Change::Add { column: COUNT.into(), amount: 1 })]).collect()
    }

    fn random_change(&self) -> Change {
        let sim = &self.stage.sim;
        let (value, ttl_ms) = (sim.below(VALUES), 1 + sim.below(3000));
        let columns = columns(if sim.chance(0.7) { INDEXED } else { "other" }, value);
        match sim.below(6) {
            0 => Change::Delete,
            1 => Change::PutFor { columns, ttl_ms },
            2 => Change::Update {
                columns,
                remove: [INDEXED.into()].into_iter().collect(),
                ttl_ms: None,
            },
            3 => Change::Update {
                columns,
                remove: Default::default(),
                ttl_ms: Some(*sim.pick(&[0, ttl_ms])),
            },
            _ => Change::Put(columns),
        }
    }
}
