//! Registers in a table. A receipt is a counter, so that it shows a write that was applied twice.

use bytes::Bytes;
use prost::Message;
use stratum_stack::{DatasetId, Fault, View};
use stratum_table::{Change, Columns, Command, Mutation, Partition, StoredRow, Table};
use stratum_table_api::pb::{Row, Value, value::Kind};

use super::direct::Registers;
use super::history::{CallId, Key, Write};

const TABLE: DatasetId = DatasetId(1);
const PARTITION: &[u8] = b"p";
const COLUMN: &str = "n";
/// Receipts sort after registers.
const RECEIPT: &str = "r";

impl Registers for Table {
    fn command(id: CallId, key: Key, write: Write) -> Command {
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
        let partition = Bytes::from_static(PARTITION);
        Command::Write { table: TABLE, partition, mutations: vec![register, receipt] }
    }

    fn get(view: &View, key: Key) -> Result<Option<CallId>, Fault> {
        let row = Partition::new(TABLE, PARTITION).get(view, key.to_string().as_bytes())?;
        Ok(row.map(|row| version_and_number(&row).1))
    }

    fn receipts(view: &View) -> Result<Vec<CallId>, Fault> {
        let (mut receipts, mut next) = (Vec::new(), Some(Bytes::from(RECEIPT)));
        while let Some(from) = next {
            let page = Partition::new(TABLE, PARTITION).scan(view, &from, &[], 0)?;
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
    let row = Row::decode(row.to_message(PARTITION, b"-")).expect("a row");
    let Some(Kind::Integer(number)) = row.columns[COLUMN].kind else { panic!("Intact: {row:?}") };
    (row.version, number as usize)
}
