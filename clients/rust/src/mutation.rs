//! The parts of a write, and its result.

use bytes::Bytes;
use stratum_table_api::pb::{self, mutation};

use crate::{IntoBytes, Row, Value};

/// What a [write](crate::Table::write) does to the row with one sort key.
#[derive(Clone, Debug)]
#[must_use]
pub struct Mutation {
    sort: Bytes,
    if_version: Option<u64>,
    change: Option<mutation::Change>,
}

impl Mutation {
    /// Replaces the whole row.
    pub fn put(
        sort: impl IntoBytes,
        columns: impl IntoIterator<Item = (impl Into<String>, impl Into<Value>)>,
    ) -> Self {
        let encode = |(name, value)| (Into::into(name), Into::<Value>::into(value).into_message());
        let columns = columns.into_iter().map(encode).collect();
        Self::new(sort, Some(mutation::Change::Put(mutation::Put { columns })))
    }

    /// Adds to an integer column. A missing row or column counts as zero.
    pub fn add(sort: impl IntoBytes, column: impl Into<String>, amount: i64) -> Self {
        Self::new(
            sort,
            Some(mutation::Change::Add(mutation::Add { column: column.into(), amount })),
        )
    }

    pub fn delete(sort: impl IntoBytes) -> Self {
        Self::new(sort, Some(mutation::Change::Delete(mutation::Delete {})))
    }

    /// Changes nothing, and only makes the write depend on this row's version.
    pub fn check(sort: impl IntoBytes, version: u64) -> Self {
        Self::new(sort, None).if_version(version)
    }

    /// Fails the whole write unless the row was at this version. Zero stands for no row.
    pub fn if_version(self, version: u64) -> Self {
        Self { if_version: Some(version), ..self }
    }

    /// Fails the whole write if the row exists.
    pub fn if_absent(self) -> Self {
        self.if_version(0)
    }

    fn new(sort: impl IntoBytes, change: Option<mutation::Change>) -> Self {
        Self { sort: sort.into_bytes(), if_version: None, change }
    }

    pub(crate) fn into_message(self, partition: Bytes) -> pb::Mutation {
        let Self { sort, if_version, change } = self;
        pb::Mutation { key: Some(pb::Key { partition, sort }), if_version, change }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Written {
    /// Of every row that was written.
    pub version: u64,
    /// The row that each add produced, in order.
    pub rows: Vec<Row>,
}
