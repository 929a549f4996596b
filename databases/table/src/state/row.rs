//! A row is stored as a `Row` message without its key: the version, when it expires if it does,
//! and the columns by name. Protobuf fields may be joined end to end, so a read puts the key in
//! front and is done.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};
use stratum_stack::{Fault, Txn, WallTime};
use stratum_table_api::{fields, pb};

use super::cells::Cells;

const ROW_KEY: u32 = 1;
const ROW_COLUMN: u32 = 2;
const ROW_VERSION: u32 = 3;
const ROW_EXPIRY: u32 = 4;
const KEY_PARTITION: u32 = 1;
const KEY_SORT: u32 = 2;

/// The `columns` fields of a `Row` message. The frontend encodes them once, for all replicas.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Columns<B = Bytes>(pub(super) B);

impl Columns {
    pub fn encode(columns: BTreeMap<String, pb::Value>) -> Self {
        Self(pb::Row { columns, ..pb::Row::default() }.encode_to_vec().into())
    }

    /// From the entries of a map, each as [`encode`](Self::encode) would write it, and in its order.
    pub(crate) fn of_entries<'a>(entries: impl Iterator<Item = &'a [u8]> + Clone) -> Self {
        let mut bytes = Vec::with_capacity(entries.clone().map(|it| fields::size(it.len())).sum());
        entries.for_each(|entry| fields::put(ROW_COLUMN, entry, &mut bytes));
        Self(bytes.into())
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

/// Columns without values. They are sorted once, by the frontend, and replicas read them in place.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ColumnNames<B = Bytes>(pub(super) Columns<B>);

impl FromIterator<String> for ColumnNames {
    fn from_iter<I: IntoIterator<Item = String>>(names: I) -> Self {
        Self(Columns::encode(names.into_iter().map(|name| (name, pb::Value::default())).collect()))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredRow(pub(crate) Bytes);

impl StoredRow {
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub(super) fn new(version: u64, expiry: Option<WallTime>, columns: &[u8]) -> Self {
        Self([front(version, expiry, &mut FrontRoom::default()), columns].concat().into())
    }

    /// Puts the row that [`new`](Self::new) would make.
    pub(super) fn put(
        txn: &mut Txn,
        key: &[u8],
        version: u64,
        expiry: Option<WallTime>,
        columns: &[u8],
    ) {
        txn.put_joined(key, &[front(version, expiry, &mut FrontRoom::default()), columns]);
    }

    pub(super) fn version(&self) -> Result<u64, Fault> {
        let mut after_field_key = self.0.get(1..).unwrap_or_default();
        prost::encoding::decode_varint(&mut after_field_key)
            .map_err(|_| Fault::Damaged("a stored row has no version".into()))
    }

    pub(super) fn expiry(&self) -> Option<WallTime> {
        let mut rest = self.0.get(1..)?;
        prost::encoding::decode_varint(&mut rest).ok()?;
        let (ROW_EXPIRY, _) = prost::encoding::decode_key(&mut rest).ok()? else { return None };
        prost::encoding::decode_varint(&mut rest).ok().map(WallTime)
    }

    pub(super) fn columns(&self) -> Result<Columns, Fault> {
        let front = front(self.version()?, self.expiry(), &mut FrontRoom::default()).len();
        Ok(Columns(self.0.slice(front..)))
    }

    /// No row has no cells.
    pub(super) fn cells(row: Option<&Self>) -> Cells<'_> {
        Cells::of(row.map_or(&[], |row| &row.0))
    }

    /// The size of what [`write_message`](Self::write_message) writes.
    pub fn message_size(&self, partition: &[u8], sort: &[u8]) -> usize {
        row_message_size(partition, sort, &self.0)
    }

    /// Adds the whole `Row` message to `out`.
    pub fn write_message(&self, partition: &[u8], sort: &[u8], out: &mut Vec<u8>) {
        write_row_message(partition, sort, &self.0, out);
    }

    pub fn to_message(&self, partition: &[u8], sort: &[u8]) -> Bytes {
        let mut message = Vec::with_capacity(self.message_size(partition, sort));
        self.write_message(partition, sort, &mut message);
        message.into()
    }
}

/// For two integers with their field keys.
type FrontRoom = [u8; 22];

/// What a stored row has before its columns.
fn front(version: u64, expiry: Option<WallTime>, room: &mut FrontRoom) -> &[u8] {
    let mut rest = &mut room[..];
    prost::encoding::uint64::encode(ROW_VERSION, &version, &mut rest);
    if let Some(at) = expiry {
        prost::encoding::uint64::encode(ROW_EXPIRY, &at.0, &mut rest);
    }
    let unused = rest.len();
    &room[..room.len() - unused]
}

/// These two are for the bytes of a [`StoredRow`] where they lie.
pub(crate) fn row_message_size(partition: &[u8], sort: &[u8], row: &[u8]) -> usize {
    fields::size(key_size(partition, sort)) + row.len()
}

pub(crate) fn write_row_message(partition: &[u8], sort: &[u8], row: &[u8], out: &mut Vec<u8>) {
    fields::begin(ROW_KEY, key_size(partition, sort), out);
    fields::put(KEY_PARTITION, partition, out);
    fields::put(KEY_SORT, sort, out);
    out.extend_from_slice(row);
}

fn key_size(partition: &[u8], sort: &[u8]) -> usize {
    fields::size(partition.len()) + fields::size(sort.len())
}
