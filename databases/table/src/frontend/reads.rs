//! Answering gets and scans from a view, without decoding a row.

use stratum_stack::{DatasetId, Direction, Failure, Fault, Handle, Lookup, Place, View};
use stratum_table_api::limits::SMALL_BYTES_MAX;
use stratum_table_api::{fields, partition_hash, pb};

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

/// A read that would hold up the others.
pub(super) enum Slow {
    /// A scan, or a get of a large row.
    Large(Read),
    /// A get that must go to the disk.
    Cold(Read),
}

impl Read {
    pub fn place(&self) -> Place {
        let partition = match &self.query {
            Query::Get(key) => &key.partition,
            Query::Scan(scan) => &scan.partition,
        };
        Place { dataset: self.table, hash: partition_hash(partition) }
    }

    /// Brings a get's row into memory. Whatever goes wrong is met again when it is answered.
    pub fn warm(&self, view: &View) {
        if let Query::Get(key) = &self.query {
            let _ = Partition::new(self.table, &key.partition).get(view, &key.sort);
        }
    }

    pub fn answer_if_quick(
        self,
        replica: &Handle<Table>,
        view: &View,
        outbox: &mut Outbox,
    ) -> Option<Slow> {
        let Query::Get(key) = &self.query else { return Some(Slow::Large(self)) };
        match Partition::new(self.table, &key.partition).get_at_once(view, &key.sort) {
            Ok(Lookup::Cold) => return Some(Slow::Cold(self)),
            Ok(Lookup::Known(Some(row))) if row.bytes() > SMALL_BYTES_MAX => {
                return Some(Slow::Large(self));
            }
            Ok(Lookup::Known(row)) => reply_to_get(self.owed, key, row, outbox),
            Err(fault) => outbox.fail(self.owed, translate(replica.report(fault))),
        }
        None
    }

    /// Gives back a scan that proves too long for this thread.
    pub fn answer(self, replica: &Handle<Table>, view: &View, outbox: &mut Outbox) -> Option<Self> {
        match &self.query {
            Query::Get(key) => {
                match Partition::new(self.table, &key.partition).get(view, &key.sort) {
                    Ok(row) => reply_to_get(self.owed, key, row, outbox),
                    Err(fault) => outbox.fail(self.owed, translate(replica.report(fault))),
                }
            }
            Query::Scan(request) => match view.briefly(|view| scan(view, self.table, request)) {
                Some(page) => {
                    self.finish_scan(page.map_err(|fault| translate(replica.report(fault))), outbox)
                }
                None => return Some(self),
            },
        }
        None
    }

    /// Finds the page of a scan that [`answer`](Self::answer) gave back.
    pub fn scan_aside(
        &self,
        replica: Handle<Table>,
        view: View,
    ) -> impl Future<Output = Result<Page, Failure>> + use<> {
        let (client, table, request) = (self.owed.client, self.table, self.scan_request().clone());
        async move {
            let page = replica.query(client, view, move |view| scan(view, table, &request)).await?;
            page.map_err(|fault| replica.report(fault))
        }
    }

    pub fn finish_scan(self, page: Result<Page, pb::Failure>, outbox: &mut Outbox) {
        let partition = self.scan_request().partition.clone();
        match page {
            Ok(page) => reply_to_scan(self.owed, &partition, &page, outbox),
            Err(failure) => outbox.fail(self.owed, failure),
        }
    }

    fn scan_request(&self) -> &pb::ScanRequest {
        let Query::Scan(request) = &self.query else { unreachable!("only a scan is given back") };
        request
    }
}

fn scan(view: &View, table: DatasetId, scan: &pb::ScanRequest) -> Result<Page, Fault> {
    let direction = if scan.backward { Direction::Backward } else { Direction::Forward };
    let partition = Partition::new(table, &scan.partition);
    partition.scan_in(direction, view, (&scan.from, &scan.to), scan.limit as usize)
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
