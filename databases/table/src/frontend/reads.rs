//! Gets, scans and the reads of look-ups, and their replies. No row is decoded.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_serving::Query;
use stratum_stack::{DatasetId, Direction, Fault, Place, Read as _, View};
use stratum_table_api::limits::SMALL_BYTES_MAX;
use stratum_table_api::{fields, pb};

use super::global::look_ups::LookUp;
use super::outbox::Outbox;
use crate::state::global::entries::{Entries, Wanted};
use crate::state::{RowKey, row_message_size, write_row_message};
use crate::{Page, Partition, StoredRow, Table};

const REPLY_GET: u32 = 2;
const REPLY_SCAN: u32 = 3;
const REPLY_LOOK_UP: u32 = 7;
/// In a `GetResponse`, a `ScanResponse` and a `RowsPage`.
const RESPONSE_ROW: u32 = 1;
const RESPONSE_NEXT: u32 = 2;
const RESPONSE_TABLE_ID: u32 = 8;

/// A read of one partition. It keeps no part of the message that it came in, unless it is a scan.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Sent", into = "Sent")]
pub(crate) struct Read {
    /// A scan's has no sort key.
    key: RowKey,
    /// A get has none.
    more: Option<Box<More>>,
}

#[derive(Clone)]
enum More {
    Scan(Range),
    /// A look-up's first read. Its key has only a place.
    Entries(Arc<LookUp>),
    /// Its second, which is a get to any other node.
    Holder(Arc<LookUp>),
}

#[derive(Clone)]
struct Range {
    from: Bytes,
    to: Bytes,
    limit: u32,
    is_backward: bool,
}

/// A [`Read`] between nodes.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Read")]
struct Sent {
    table: DatasetId,
    partition: Bytes,
    rows: Rows,
}

#[derive(Serialize, Deserialize)]
enum Rows {
    One {
        sort: Bytes,
    },
    Range {
        from: Bytes,
        to: Bytes,
        limit: u32,
        is_backward: bool,
    },
    /// From format 8 on.
    Entries(Wanted),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Found {
    Row(Option<StoredRow>),
    Page(Page),
    Entries(Box<Entries>),
}

impl Read {
    pub fn get(table: DatasetId, partition: &[u8], sort: &[u8]) -> Self {
        Self { key: RowKey::new(table, partition, sort), more: None }
    }

    pub fn entries(look_up: Arc<LookUp>) -> Self {
        let key = RowKey::at(Place { dataset: look_up.table, hash: look_up.wanted.first_hash() });
        Self { key, more: Some(Box::new(More::Entries(look_up))) }
    }

    pub fn holder(look_up: Arc<LookUp>, partition: &[u8], sort: &[u8]) -> Self {
        let key = RowKey::new(look_up.table, partition, sort);
        Self { key, more: Some(Box::new(More::Holder(look_up))) }
    }

    pub fn scan(table: DatasetId, request: pb::ScanRequest) -> Self {
        let pb::ScanRequest { partition, from, to, limit, backward, .. } = request;
        Sent { table, partition, rows: Rows::Range { from, to, limit, is_backward: backward } }
            .into()
    }

    pub(super) fn reply(&self, tag: u64, found: Found, outbox: &mut Outbox) {
        let Self { key, .. } = self;
        match found {
            Found::Row(row) => self.reply_with_row(tag, row.as_ref().map(|row| &row.0[..]), outbox),
            Found::Entries(entries) => self.go_on_from(tag, *entries, outbox),
            Found::Page(page) => {
                reply_to_scan(tag, key.place().dataset, key.partition(), &page, outbox)
            }
        }
    }

    fn go_on_from(&self, tag: u64, entries: Entries, outbox: &mut Outbox) {
        match self.more.as_deref() {
            Some(More::Entries(look_up)) if !entries.are_none() => {
                outbox.look_ups.push((tag, look_up.clone(), Some(entries)));
            }
            _ => reply_with_one(REPLY_LOOK_UP, tag, &self.key, None, outbox),
        }
    }

    /// Copies a small row from the store to its reply, and says whether it could.
    pub(super) fn reply_in_place(&self, tag: u64, view: &View, outbox: &mut Outbox) -> bool {
        let mut has_replied = false;
        if self.is_of_one_row() {
            view.lend(self.key.as_bytes(), |row| {
                has_replied = row.is_none_or(|row| row.len() < SMALL_BYTES_MAX);
                if has_replied {
                    self.reply_with_row(tag, row, outbox);
                }
            });
        } else if let Some(More::Entries(look_up)) = self.more.as_deref()
            && let Some(claim) = look_up.lent_claim(view, outbox.features.get_or_insert_default())
        {
            self.go_on_from(tag, claim, outbox);
            has_replied = true;
        }
        has_replied
    }

    fn is_of_one_row(&self) -> bool {
        matches!(self.more.as_deref(), None | Some(More::Holder(_)))
    }

    #[inline]
    fn reply_with_row(&self, tag: u64, row: Option<&[u8]>, outbox: &mut Outbox) {
        match self.more.as_deref() {
            Some(More::Holder(look_up)) if !row.is_some_and(|row| look_up.matches(row)) => {
                outbox.look_ups.push((tag, look_up.clone(), None));
            }
            Some(_) => reply_with_one(REPLY_LOOK_UP, tag, &self.key, row, outbox),
            None => reply_with_one(REPLY_GET, tag, &self.key, row, outbox),
        }
    }
}

impl From<Sent> for Read {
    fn from(Sent { table, partition, rows }: Sent) -> Self {
        match rows {
            Rows::One { sort } => Self::get(table, &partition, &sort),
            Rows::Range { from, to, limit, is_backward } => Self {
                key: RowKey::new(table, &partition, &[]),
                more: Some(Box::new(More::Scan(Range { from, to, limit, is_backward }))),
            },
            Rows::Entries(wanted) => Self::entries(Arc::new(LookUp::forwarded(table, wanted))),
        }
    }
}

impl From<Read> for Sent {
    fn from(Read { key, more }: Read) -> Self {
        let rows = match more.map(|more| *more) {
            Some(More::Scan(Range { from, to, limit, is_backward })) => {
                Rows::Range { from, to, limit, is_backward }
            }
            Some(More::Entries(look_up)) => Rows::Entries(look_up.wanted.clone()),
            None | Some(More::Holder(_)) => Rows::One { sort: Bytes::copy_from_slice(key.sort()) },
        };
        Self {
            table: key.place().dataset,
            partition: Bytes::copy_from_slice(key.partition()),
            rows,
        }
    }
}

impl Query for Read {
    type Database = Table;
    const NAME: &'static str = "read";
    type Answer = Found;

    fn place(&self) -> Option<Place> {
        Some(self.key.place())
    }

    fn is_large(&self) -> bool {
        matches!(self.more.as_deref(), Some(More::Scan(_)))
    }

    fn last_hash(&self) -> Option<u64> {
        let More::Entries(look_up) = self.more.as_deref()? else { return None };
        Some(look_up.wanted.last_hash)
    }

    fn likely_key(&self) -> Option<impl AsRef<[u8]>> {
        match self.more.as_deref() {
            Some(More::Scan(_)) => None,
            Some(More::Entries(look_up)) => look_up.claim_key(),
            None | Some(More::Holder(_)) => Some(self.key.as_bytes()),
        }
    }

    fn read(&self, view: &View) -> Result<Found, Fault> {
        let Range { from, to, limit, is_backward } = match self.more.as_deref() {
            Some(More::Scan(range)) => range,
            Some(More::Entries(look_up)) => {
                return Ok(Found::Entries(Box::new(look_up.wanted.read(view, look_up.table)?)));
            }
            _ => return Ok(Found::Row(view.get(self.key.as_bytes())?.map(StoredRow))),
        };
        let partition = Partition::new(self.key.place().dataset, self.key.partition());
        let direction = if *is_backward { Direction::Backward } else { Direction::Forward };
        partition.scan_in(direction, view, (from, to), *limit as usize).map(Found::Page)
    }
}

fn reply_with_one(field: u32, tag: u64, key: &RowKey, row: Option<&[u8]>, outbox: &mut Outbox) {
    let (partition, sort) = (key.partition(), key.sort());
    let row = row.map(|row| (row, row_message_size(partition, sort, row)));
    let length = row.map_or(0, |(_, size)| fields::size(size));
    let out = outbox.begin(tag, fields::size(length));
    fields::begin(field, length, out);
    if let Some((row, size)) = row {
        fields::begin(RESPONSE_ROW, size, out);
        write_row_message(partition, sort, row, out);
    }
}

fn reply_to_scan(
    tag: u64,
    table: DatasetId,
    partition: &[u8],
    Page { rows, next }: &Page,
    outbox: &mut Outbox,
) {
    let length = rows.iter().map(|(sort, row)| row_field_size(partition, sort, row)).sum::<usize>()
        + next.as_ref().map_or(0, |next| fields::size(next.len()))
        + fields::integer_size(table.0.into());
    let out = outbox.begin(tag, fields::size(length));
    fields::begin(REPLY_SCAN, length, out);
    rows.iter().for_each(|(sort, row)| put_row_field(partition, sort, row, out));
    if let Some(next) = next {
        fields::put(RESPONSE_NEXT, next, out);
    }
    fields::put_integer(RESPONSE_TABLE_ID, table.0.into(), out);
}

fn row_field_size(partition: &[u8], sort: &[u8], row: &StoredRow) -> usize {
    fields::size(row.message_size(partition, sort))
}

fn put_row_field(partition: &[u8], sort: &[u8], row: &StoredRow, out: &mut Vec<u8>) {
    fields::begin(RESPONSE_ROW, row.message_size(partition, sort), out);
    row.write_message(partition, sort, out);
}
