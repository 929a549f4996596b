//! What goes into the log, and what comes back. These types are stored: see `docs/formats.md`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::DatasetId;
use stratum_table_api::limits::{ROW_BYTES_MAX, WRITE_ANSWER_BYTES_MAX, WRITE_CHANGES_BYTES_MAX};

use super::{ColumnNames, Columns, Settings};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Every condition is checked against the rows as they were. Then the changes are made in
    /// order, and each sees the ones before it.
    Write { table: DatasetId, partition: Bytes, mutations: Vec<Mutation> },
    /// The stack gives it, and never one that is older than the last.
    Configure { table: DatasetId, settings: Settings },
    /// A bounded share of the table's background work. A timer gives it.
    Chore { table: DatasetId },
    /// Begins to delete a table that is dropped.
    Discard { table: DatasetId },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mutation {
    pub sort: Bytes,
    /// Zero stands for no row.
    pub if_version: Option<u64>,
    pub change: Option<Change>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Put(Columns),
    Add {
        column: String,
        amount: i64,
    },
    Delete,
    PutFor {
        columns: Columns,
        ttl_ms: u64,
    },
    /// With no `ttl_ms` the row expires when it would have, and with zero it never does.
    Update {
        columns: Columns,
        remove: ColumnNames,
        ttl_ms: Option<u64>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    /// Zero if the write only checked conditions.
    pub version: u64,
    /// What each add produced, as a `Row` message.
    pub rows: Vec<Bytes>,
}

/// Where there is a `mutation`, it is the place of the one at fault, from zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("a row is not at the expected version; read it again")]
    VersionDiffers,
    #[error("mutation {mutation} adds to a column that is not an integer; put an integer there")]
    NotAnInteger { mutation: usize },
    #[error("mutation {mutation} would overflow the column's {value}; add less, or reset it")]
    Overflow { mutation: usize, value: i64 },
    #[error("mutation {mutation} makes a row of over {ROW_BYTES_MAX} bytes; use several rows")]
    RowTooLarge { mutation: usize },
    #[error("mutation {mutation} changes a row whose columns do not decode; put the row again")]
    RowMalformed { mutation: usize },
    #[error("the adds return over {WRITE_ANSWER_BYTES_MAX} bytes of rows; use several writes")]
    AnswerTooLarge,
    #[error("the write adds over {WRITE_CHANGES_BYTES_MAX} bytes to the feed; use several writes")]
    ChangesTooLarge,
}
