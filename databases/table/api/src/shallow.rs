//! The service as a node sees it. The wire format is that of [`pb`], but each `Row` stays encoded,
//! since one of many small columns takes twenty times its size to decode. No bytes are no row.

#![allow(clippy::doc_lazy_continuation)]

use bytes::Bytes;
use prost::{DecodeError, Message};

use crate::pb;

include!(concat!(env!("OUT_DIR"), "/shallow/stratum.table.v1.rs"));

/// Or a `TransactRequest`. It is still encoded, so that its fields can be counted first.
pub struct WriteRequest(pub Bytes);

fn row(encoded: Bytes) -> Result<Option<pb::Row>, DecodeError> {
    (!encoded.is_empty()).then(|| pb::Row::decode(encoded)).transpose()
}

fn rows(encoded: Vec<Bytes>) -> Result<Vec<pb::Row>, DecodeError> {
    encoded.into_iter().map(pb::Row::decode).collect()
}

impl reply::Response {
    pub fn decode_rows(self) -> Result<pb::reply::Response, DecodeError> {
        use pb::reply::Response as Decoded;
        Ok(match self {
            Self::Get(get) => Decoded::Get(pb::GetResponse { row: row(get.row)? }),
            Self::Scan(ScanResponse { rows: encoded, next, table_id }) => {
                Decoded::Scan(pb::ScanResponse { rows: rows(encoded)?, next, table_id })
            }
            Self::Write(WriteResponse { applied, version, rows: encoded, unmet }) => {
                let unmet = unmet.map(Unmet::decode_row).transpose()?;
                Decoded::Write(pb::WriteResponse { applied, version, rows: rows(encoded)?, unmet })
            }
            Self::Transact(response) => Decoded::Transact(pb::TransactResponse::decode(
                Bytes::from(response.encode_to_vec()),
            )?),
            Self::LookUp(page) => Decoded::LookUp(page.decode_rows()?),
            Self::Failure(failure) => Decoded::Failure(failure),
        })
    }
}

impl Unmet {
    fn decode_row(self) -> Result<pb::Unmet, DecodeError> {
        Ok(pb::Unmet { mutation: self.mutation, row: row(self.row)? })
    }
}

impl RowsPage {
    pub fn decode_rows(self) -> Result<pb::RowsPage, DecodeError> {
        Ok(pb::RowsPage { rows: rows(self.rows)?, next: self.next })
    }
}

impl WatchResponse {
    pub fn decode_rows(self) -> Result<pb::WatchResponse, DecodeError> {
        pb::WatchResponse::decode(Bytes::from(self.encode_to_vec()))
    }
}

/// A `Row` less its columns.
#[derive(Message)]
pub struct RowHead {
    #[prost(message, required, tag = "1")]
    pub key: pb::Key,
    #[prost(uint64, tag = "3")]
    pub version: u64,
    #[prost(uint64, tag = "4")]
    pub expires_at_ms: u64,
}
