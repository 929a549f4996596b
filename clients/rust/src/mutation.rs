//! The parts of a write, and its result.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use stratum_table_api::pb::{self, mutation};

use crate::row::milliseconds;
use crate::{Condition, IntoBytes, Row, Value};

/// What a [write](crate::Table::write) does to the row with one sort key.
#[derive(Clone, Debug)]
#[must_use]
pub struct Mutation {
    sort: Bytes,
    if_version: Option<u64>,
    conditions: Vec<pb::Condition>,
    change: Option<mutation::Change>,
}

impl Mutation {
    /// Replaces the whole row.
    pub fn put(
        sort: impl IntoBytes,
        columns: impl IntoIterator<Item = (impl Into<String>, impl Into<Value>)>,
    ) -> Self {
        let put = mutation::Put { columns: encode(columns), ..Default::default() };
        Self::new(sort, Some(mutation::Change::Put(put)))
    }

    /// Sets some columns, and leaves the others and the row's expiry as they are. It makes the row
    /// if there is none.
    pub fn update(
        sort: impl IntoBytes,
        columns: impl IntoIterator<Item = (impl Into<String>, impl Into<Value>)>,
    ) -> Self {
        let update = mutation::Update { columns: encode(columns), ..Default::default() };
        Self::new(sort, Some(mutation::Change::Update(update)))
    }

    /// Has an [update](Self::update) remove these columns too.
    ///
    /// # Panics
    /// If this is not an update.
    pub fn removing(mut self, columns: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let Some(mutation::Change::Update(update)) = &mut self.change else {
            panic!("only an update can remove columns");
        };
        update.remove.extend(columns.into_iter().map(Into::into));
        self
    }

    /// Has the row deleted this long after the write, or never.
    ///
    /// # Panics
    /// If this is neither a put nor an update.
    pub fn ttl(mut self, ttl: impl Into<Option<Duration>>) -> Self {
        let ttl_ms = ttl.into().map_or(0, milliseconds);
        match &mut self.change {
            Some(mutation::Change::Put(put)) => put.ttl_ms = ttl_ms,
            Some(mutation::Change::Update(update)) => update.ttl_ms = Some(ttl_ms),
            _ => panic!("only a put or an update can give a row a time to live"),
        }
        self
    }

    /// For imports: an end by the cluster's time, or 0. A put's [`ttl`](Self::ttl) counts if it ends later.
    #[doc(hidden)]
    pub fn expires_at_ms(mut self, at: u64) -> Self {
        if let Some(mutation::Change::Put(put)) = &mut self.change {
            put.expires_at_ms = at;
        }
        self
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

    /// Changes nothing, and only makes the write depend on a column of this row.
    pub fn require(sort: impl IntoBytes, condition: Condition) -> Self {
        Self::new(sort, None).only_if(condition)
    }

    /// Fails the whole write, as [`ConditionFailed`](crate::Error::ConditionFailed), unless this held
    /// before its first change. A mutation may have several.
    pub fn only_if(mut self, Condition(condition): Condition) -> Self {
        self.conditions.push(condition);
        self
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
        Self { sort: sort.into_bytes(), if_version: None, conditions: Vec::new(), change }
    }

    pub(crate) fn into_message(self, partition: Bytes) -> pb::Mutation {
        let Self { sort, if_version, conditions, change } = self;
        pb::Mutation { key: Some(pb::Key { partition, sort }), if_version, conditions, change }
    }
}

fn encode(
    columns: impl IntoIterator<Item = (impl Into<String>, impl Into<Value>)>,
) -> BTreeMap<String, pb::Value> {
    let encode = |(name, value)| (Into::into(name), Into::<Value>::into(value).into_message());
    columns.into_iter().map(encode).collect()
}

#[derive(Clone, Debug, PartialEq)]
pub struct Written {
    /// Of every row that was written.
    pub version: u64,
    /// The row that each add produced, in order.
    pub rows: Vec<Row>,
}
