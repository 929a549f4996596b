//! Rows as JSON, written straight from their encoded form. They look as `json::row` makes them.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use serde::ser::{Error, SerializeMap};
use serde::{Serialize, Serializer};
use stratum_table_api::json::{text_or_bytes, value};
use stratum_table_api::pb::Value;
use stratum_table_api::shallow::RowHead;

use super::Call;
use crate::state::cells::Cells;

/// About what it takes to write a row as JSON, for each of its encoded bytes.
const BYTE_TIME: Duration = Duration::from_nanos(10);

/// An encoded `Row`. With no bytes, it is null.
pub(super) struct Row(pub Bytes);

struct Columns<'a>(&'a [u8]);

impl Call {
    /// Waits for the client's turn to have these rows written as JSON.
    pub async fn pace_rows(&self, rows: impl IntoIterator<Item = Bytes>) -> Vec<Row> {
        let rows = Vec::from_iter(rows.into_iter().map(Row));
        let bytes = rows.iter().map(|row| row.0.len()).sum();
        self.service.0.served.by(self.permit.account()).pace(BYTE_TIME * bytes as u32, bytes).await;
        rows
    }
}

impl Serialize for Row {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.is_empty() {
            return serializer.serialize_none();
        }
        let head = RowHead::decode(&self.0[..]).map_err(Error::custom)?;
        let mut row = serializer.serialize_map(None)?;
        row.serialize_entry("columns", &Columns(&self.0))?;
        if head.expires_at_ms > 0 {
            row.serialize_entry("expires_at_ms", &head.expires_at_ms)?;
        }
        row.serialize_entry("partition", &text_or_bytes(&head.key.partition))?;
        row.serialize_entry("sort", &text_or_bytes(&head.key.sort))?;
        row.serialize_entry("version", &head.version)?;
        row.end()
    }
}

impl Serialize for Columns<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let malformed = |_| Error::custom("a row's columns do not decode; put the row again");
        let mut columns = serializer.serialize_map(None)?;
        for cell in Cells::of(self.0) {
            let cell = cell.map_err(malformed)?;
            let name = str::from_utf8(cell.name).map_err(Error::custom)?;
            columns
                .serialize_entry(name, &value(Value { kind: cell.kind().map_err(malformed)? }))?;
        }
        columns.end()
    }
}
