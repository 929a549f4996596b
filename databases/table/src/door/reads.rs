//! Answering gets and scans from a view, without decoding a row.

use stratum_stack::{DatasetId, Fault, Handle, View};
use stratum_table_api::{fields, pb};

use super::outbox::{Outbox, Owed};
use super::translate;
use crate::{Page, Partition, StoredRow, Table};

const REPLY_GET: u32 = 2;
const REPLY_SCAN: u32 = 3;
/// In a `GetResponse` and in a `ScanResponse`.
const RESPONSE_ROW: u32 = 1;
const RESPONSE_NEXT: u32 = 2;

pub(super) struct Read {
    pub owed: Owed,
    pub table: DatasetId,
    pub query: Query,
}

pub(super) enum Query {
    Get(pb::Key),
    Scan(pb::ScanRequest),
}

/// Reads of one shard, with a view that was taken after they all arrived.
pub(super) struct ReadyReads {
    pub replica: Handle<Table>,
    pub view: View,
    pub reads: std::vec::IntoIter<Read>,
}

impl ReadyReads {
    /// Answers until the outbox is full, and says whether that was all of them.
    pub fn answer(&mut self, outbox: &mut Outbox) -> bool {
        while !outbox.is_full()
            && let Some(read) = self.reads.next()
        {
            self.answer_one(read, outbox);
        }
        self.reads.as_slice().is_empty()
    }

    fn answer_one(&self, Read { owed, table, query }: Read, outbox: &mut Outbox) {
        match query {
            Query::Get(key) => {
                match Partition::new(table, &key.partition).get(&self.view, &key.sort) {
                    Ok(row) => reply_to_get(owed, &key, row, outbox),
                    Err(fault) => self.fail(owed, fault, outbox),
                }
            }
            Query::Scan(scan) => {
                let partition = Partition::new(table, &scan.partition);
                match partition.scan(&self.view, &scan.from, &scan.to, scan.limit as usize) {
                    Ok(page) => reply_to_scan(owed, partition.name, &page, outbox),
                    Err(fault) => self.fail(owed, fault, outbox),
                }
            }
        }
    }

    fn fail(&self, owed: Owed, fault: Fault, outbox: &mut Outbox) {
        outbox.fail(owed, translate(self.replica.report(fault)));
    }
}

fn reply_to_get(owed: Owed, key: &pb::Key, row: Option<StoredRow>, outbox: &mut Outbox) {
    let length = row.as_ref().map_or(0, |row| row_field_size(&key.partition, &key.sort, row));
    let out = outbox.begin(owed, fields::size(length));
    fields::begin(REPLY_GET, length, out);
    if let Some(row) = &row {
        put_row_field(&key.partition, &key.sort, row, out);
    }
}

fn reply_to_scan(owed: Owed, partition: &[u8], Page { rows, next }: &Page, outbox: &mut Outbox) {
    let length = rows.iter().map(|(sort, row)| row_field_size(partition, sort, row)).sum::<usize>()
        + next.as_ref().map_or(0, |next| fields::size(next.len()));
    let out = outbox.begin(owed, fields::size(length));
    fields::begin(REPLY_SCAN, length, out);
    rows.iter().for_each(|(sort, row)| put_row_field(partition, sort, row, out));
    if let Some(next) = next {
        fields::put(RESPONSE_NEXT, next, out);
    }
}

fn row_field_size(partition: &[u8], sort: &[u8], row: &StoredRow) -> usize {
    fields::size(row.message_size(partition, sort))
}

fn put_row_field(partition: &[u8], sort: &[u8], row: &StoredRow, out: &mut Vec<u8>) {
    fields::begin(RESPONSE_ROW, row.message_size(partition, sort), out);
    row.write_message(partition, sort, out);
}
