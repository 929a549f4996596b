//! Keys, values and rows.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use stratum_table_api::pb::{self, value::Kind};

/// Text or bytes, as part of a key.
pub trait IntoBytes {
    fn into_bytes(self) -> Bytes;
}

impl<T: AsRef<[u8]> + ?Sized> IntoBytes for &T {
    fn into_bytes(self) -> Bytes {
        Bytes::copy_from_slice(self.as_ref())
    }
}

macro_rules! owned_bytes {
    ($($owner:ty),+) => {$(
        impl IntoBytes for $owner {
            fn into_bytes(self) -> Bytes {
                self.into()
            }
        }
    )+};
}

owned_bytes!(Bytes, String, Vec<u8>);

/// Rows with the same `partition` are kept together in the order of `sort`, and can be scanned and
/// written together. Write one as `(partition, sort)`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    pub partition: Bytes,
    pub sort: Bytes,
}

impl<P: IntoBytes, S: IntoBytes> From<(P, S)> for Key {
    fn from((partition, sort): (P, S)) -> Self {
        Self { partition: partition.into_bytes(), sort: sort.into_bytes() }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Blob(Bytes),
    Text(String),
    Integer(i64),
    Real(f64),
    Flag(bool),
}

macro_rules! values {
    ($($from:ty => $variant:ident),+) => {$(
        impl From<$from> for Value {
            fn from(value: $from) -> Self {
                Self::$variant(value.into())
            }
        }
    )+};
}

values!(
    Bytes => Blob, Vec<u8> => Blob, String => Text, &str => Text,
    i64 => Integer, i32 => Integer, f64 => Real, bool => Flag
);

impl Value {
    pub(crate) fn into_message(self) -> pb::Value {
        let kind = match self {
            Self::Blob(blob) => Kind::Blob(blob),
            Self::Text(text) => Kind::Text(text),
            Self::Integer(integer) => Kind::Integer(integer),
            Self::Real(real) => Kind::Real(real),
            Self::Flag(flag) => Kind::Flag(flag),
        };
        pb::Value { kind: Some(kind) }
    }

    /// None for a kind that is newer than this client.
    pub fn from_message(value: pb::Value) -> Option<Self> {
        Some(match value.kind? {
            Kind::Blob(blob) => Self::Blob(blob),
            Kind::Text(text) => Self::Text(text),
            Kind::Integer(integer) => Self::Integer(integer),
            Kind::Real(real) => Self::Real(real),
            Kind::Flag(flag) => Self::Flag(flag),
        })
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    pub key: Key,
    pub columns: BTreeMap<String, Value>,
    /// Greater after every write to this key, and never used again, even after a delete.
    pub version: u64,
    /// When it will be deleted, by its shard's time, if it has a time to live.
    pub expires_at: Option<SystemTime>,
}

impl Row {
    pub(crate) fn from_message(row: pb::Row) -> Self {
        let pb::Key { partition, sort } = row.key.unwrap_or_default();
        let mut columns = BTreeMap::new();
        for (name, value) in row.columns {
            columns.extend(Value::from_message(value).map(|value| (name, value)));
        }
        Self {
            key: Key { partition, sort },
            columns,
            version: row.version,
            expires_at: time(row.expires_at_ms),
        }
    }
}

impl From<Row> for pb::Row {
    fn from(Row { key: Key { partition, sort }, columns, version, expires_at }: Row) -> Self {
        let columns = columns.into_iter().map(|(name, it)| (name, it.into_message())).collect();
        let expiry = expires_at.and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        let expires_at_ms = expiry.map_or(0, milliseconds);
        Self { key: Some(pb::Key { partition, sort }), columns, version, expires_at_ms }
    }
}

/// Zero stands for none.
pub(crate) fn time(ms: u64) -> Option<SystemTime> {
    UNIX_EPOCH.checked_add(Duration::from_millis(ms)).filter(|_| ms > 0)
}

/// Never zero, which would stand for none.
pub(crate) fn milliseconds(duration: Duration) -> u64 {
    duration.as_millis().clamp(1, u64::MAX.into()) as u64
}
