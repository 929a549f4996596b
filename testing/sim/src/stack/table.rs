//! Registers in a table. A receipt is a counter, so that it shows a write that was applied twice.

use bytes::Bytes;
use prost::Message;
use stratum_stack::{DatasetId, Fault, Place, View};
use stratum_table::{Change, Columns, Command, Mutation, Partition, StoredRow, Table};
use stratum_table_api::partition_hash;
use stratum_table_api::pb::{Row, Value, value::Kind};

use super::direct::{Layout, Registers};
use super::history::{CallId, Key, Write};

pub const NAME: &str = "t";
pub const BALLAST_ROWS: usize = 30;
pub const TABLE: DatasetId = DatasetId(1);
const PARTITION: &[u8] = b"p";
const COLUMN: &str = "n";
/// Receipts sort after registers.
const RECEIPT: &str = "r";

impl Registers for Table {
    fn command(id: CallId, key: Key, write: Write) -> Command {
        command(PARTITION, id, key, write)
    }

    fn get(view: &View, key: Key) -> Result<Option<CallId>, Fault> {
        get(PARTITION, view, key)
    }

    fn receipts(view: &View) -> Result<Vec<CallId>, Fault> {
        receipts(PARTITION, view)
    }
}

/// Registers in some partition of the table called [`NAME`].
pub fn layout(partition: String) -> Layout<Table> {
    let place = Place { dataset: TABLE, hash: partition_hash(partition.as_bytes()) };
    let [a, b, c] = [(); 3].map(|()| partition.clone().into_bytes());
    Layout {
        place: Some((NAME, place)),
        command: Box::new(move |id, key, write| command(&a, id, key, write)),
        get: Box::new(move |view, key| get(&b, view, key)),
        receipts: Box::new(move |view| receipts(&c, view)),
    }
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

fn command(partition: &[u8], id: CallId, key: Key, write: Write) -> Command {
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

fn get(partition: &[u8], view: &View, key: Key) -> Result<Option<CallId>, Fault> {
    let row = Partition::new(TABLE, partition).get(view, key.to_string().as_bytes())?;
    Ok(row.map(|row| version_and_number(&row).1))
}

fn receipts(partition: &[u8], view: &View) -> Result<Vec<CallId>, Fault> {
    let (mut receipts, mut next) = (Vec::new(), Some(Bytes::from(RECEIPT)));
    while let Some(from) = next {
        let page = Partition::new(TABLE, partition).scan(view, &from, &[], 0)?;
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

fn version_and_number(row: &StoredRow) -> (u64, usize) {
    let row = Row::decode(row.to_message(PARTITION, b"-")).expect("a row");
    let Some(Kind::Integer(number)) = row.columns[COLUMN].kind else { panic!("Intact: {row:?}") };
    (row.version, number as usize)
}
