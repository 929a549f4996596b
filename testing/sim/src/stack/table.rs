//! Registers in a table. A receipt is a counter, so that it shows a write that was applied twice.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};
use stratum_serving::Query;
use stratum_stack::{Database, DatasetId, Fault, Place, Stack, Tag, View};
use stratum_table::{Change, Columns, Command, Mutation, Partition, StoredRow, Table};
use stratum_table_api::partition_hash;
use stratum_table_api::pb::{Row, Value, value::Kind};
use stratum_types::LogId;

use super::history::{CallId, Key, Write};
use super::serving::Serving;
use super::workload::{Stage, Workload};

pub const NAME: &str = "t";
pub const BALLAST_ROWS: usize = 30;
pub const TABLE: DatasetId = DatasetId(1);
pub const COLUMN: &str = "n";
/// Receipts sort after registers.
pub const RECEIPT: &str = "r";

/// The database and its first table, for the workloads that come after this one.
pub struct TableStore(Stage);

impl TableStore {
    #[expect(clippy::new_ret_no_self, reason = "it is only ever a workload")]
    pub fn new(stage: &Stage) -> Arc<dyn Workload> {
        Arc::new(Self(stage.clone()))
    }
}

#[async_trait]
impl Workload for TableStore {
    fn shard(&self) -> LogId {
        self.0.shards[0]
    }

    fn serve(&self, layers: Stack) -> Stack {
        layers.serve(Table)
    }

    fn answer(&self, serving: &Serving) {
        let _ = serving.of::<Table>().answering::<Get>().answering::<Receipts>();
    }

    async fn prepare(&self) {
        assert_eq!(self.0.create::<Table>(NAME).await.id, TABLE);
    }
}

pub fn place_of(partition: &[u8]) -> Place {
    Place { dataset: TABLE, hash: partition_hash(partition) }
}

pub fn ballast(partition: String) -> Command {
    let put = |row: usize| Mutation {
        sort: row.to_string().into(),
        if_version: None,
        change: Some(Change::Put(Columns::default())),
    };
    let mutations = (0..BALLAST_ROWS).map(put).collect();
    Command::Write { table: TABLE, partition: partition.into(), mutations }
}

/// Makes the write, with `id` as its value, and leaves a receipt. If not, it is rejected.
pub fn command(partition: &[u8], id: CallId, key: Key, write: Write) -> Command {
    let value = Value { kind: Some(Kind::Integer(id as i64)) };
    let put = || Change::Put(Columns::encode([(COLUMN.into(), value)].into()));
    let register = Mutation {
        sort: key.to_string().into(),
        if_version: write.needs.map(|_absent| 0),
        change: Some(if write.deletes { Change::Delete } else { put() }),
    };
    let receipt = Mutation {
        sort: format!("{RECEIPT}{id}").into(),
        if_version: None,
        change: Some(Change::Add { column: COLUMN.into(), amount: 1 }),
    };
    let partition = Bytes::copy_from_slice(partition);
    Command::Write { table: TABLE, partition, mutations: vec![register, receipt] }
}

/// The call whose receipt has this key in a store.
pub fn receipt_in(key: &[u8]) -> Option<CallId> {
    let key = String::from_utf8_lossy(key.strip_prefix(&Tag::of(Table::NAME).bytes())?);
    key.rsplit_once(RECEIPT)?.1.parse().ok()
}

/// Which call wrote a register of a partition.
#[derive(Clone, Serialize, Deserialize)]
pub struct Get(pub Bytes, pub Key);

impl Query for Get {
    type Database = Table;
    const NAME: &'static str = "sim.get";
    type Answer = Option<CallId>;

    fn place(&self) -> Option<Place> {
        Some(place_of(&self.0))
    }

    fn read(&self, view: &View) -> Result<Option<CallId>, Fault> {
        let row = Partition::new(TABLE, &self.0).get(view, self.1.to_string().as_bytes())?;
        Ok(row.map(|row| version_and_number(&row).1))
    }
}

/// Each write to a partition as often as it took effect, in order.
#[derive(Clone, Serialize, Deserialize)]
pub struct Receipts(pub Bytes);

impl Query for Receipts {
    type Database = Table;
    const NAME: &'static str = "sim.receipts";
    type Answer = Vec<CallId>;

    fn place(&self) -> Option<Place> {
        Some(place_of(&self.0))
    }

    fn is_large(&self) -> bool {
        true
    }

    fn read(&self, view: &View) -> Result<Vec<CallId>, Fault> {
        let (mut receipts, mut next) = (Vec::new(), Some(Bytes::from(RECEIPT)));
        while let Some(from) = next {
            let page = Partition::new(TABLE, &self.0).scan(view, &from, &[], 0)?;
            for (sort, row) in page.rows {
                let id = String::from_utf8_lossy(&sort[RECEIPT.len()..]).parse::<CallId>();
                let (version, count) = version_and_number(&row);
                receipts.extend(std::iter::repeat_n((version, id.expect("a receipt")), count));
            }
            next = page.next;
        }
        receipts.sort();
        Ok(receipts.into_iter().map(|(_, id)| id).collect())
    }
}

fn version_and_number(row: &StoredRow) -> (u64, usize) {
    let row = Row::decode(row.to_message(b"-", b"-")).expect("a row");
    let Some(Kind::Integer(number)) = row.columns[COLUMN].kind else { panic!("Intact: {row:?}") };
    (row.version, number as usize)
}
