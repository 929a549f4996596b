//! The fields of etcd's v3 API that the loglet uses, by their numbers in its `rpc.proto`.

use bytes::Bytes;
use prost::{Message, Oneof};

#[derive(Clone, PartialEq, Message)]
pub struct Txn {
    #[prost(message, repeated, tag = "1")]
    pub conditions: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub then: Vec<Step>,
    #[prost(message, repeated, tag = "3")]
    pub otherwise: Vec<Step>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Compare {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes = "bytes", tag = "3")]
    key: Bytes,
    #[prost(int64, optional, tag = "4")]
    version: Option<i64>,
    #[prost(bytes = "bytes", optional, tag = "7")]
    value: Option<Bytes>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Step {
    #[prost(oneof = "Request", tags = "1, 2, 3, 4")]
    request: Option<Request>,
}

#[derive(Clone, PartialEq, Oneof)]
enum Request {
    #[prost(message, tag = "1")]
    Get(Keys),
    #[prost(message, tag = "2")]
    Put(Put),
    #[prost(message, tag = "3")]
    Delete(Keys),
    #[prost(message, tag = "4")]
    Txn(Txn),
}

/// One key, or all from it up to `until`. Only a get may have a `limit`.
#[derive(Clone, PartialEq, Message)]
pub struct Keys {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub until: Bytes,
    #[prost(int64, tag = "3")]
    pub limit: i64,
}

#[derive(Clone, PartialEq, Message)]
struct Put {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(Clone, PartialEq, Message)]
pub struct TxnReply {
    /// One for each step that was taken.
    #[prost(message, repeated, tag = "3")]
    pub steps: Vec<StepReply>,
}

#[derive(Clone, PartialEq, Message)]
pub struct StepReply {
    #[prost(message, optional, tag = "1")]
    found: Option<Found>,
}

#[derive(Clone, PartialEq, Message)]
struct Found {
    #[prost(message, repeated, tag = "2")]
    rows: Vec<Row>,
}

#[derive(Clone, PartialEq, Message)]
struct Row {
    #[prost(bytes = "bytes", tag = "5")]
    value: Bytes,
}

#[derive(Clone, PartialEq, Message)]
pub struct Watch {
    #[prost(message, optional, tag = "1")]
    pub keys: Option<Keys>,
}

#[derive(Clone, PartialEq, Message)]
pub struct WatchReply {
    #[prost(message, repeated, tag = "11")]
    events: Vec<Event>,
}

#[derive(Clone, PartialEq, Message)]
struct Event {
    #[prost(message, optional, tag = "2")]
    row: Option<Row>,
}

impl Txn {
    pub fn of(then: impl Into<Vec<Step>>) -> Self {
        Self { then: then.into(), ..Self::default() }
    }
}

impl Compare {
    const VERSION: i32 = 0;
    const VALUE: i32 = 3;

    /// It does not hold of a key that is missing.
    pub fn equals(key: Bytes, value: Bytes) -> Self {
        Self { target: Self::VALUE, key, version: None, value: Some(value) }
    }

    pub fn is_missing(key: Bytes) -> Self {
        Self { target: Self::VERSION, key, version: Some(0), value: None }
    }
}

impl Keys {
    pub fn only(key: Bytes) -> Self {
        Self { key, ..Self::default() }
    }
}

impl Step {
    pub fn get(keys: Keys) -> Self {
        Self { request: Some(Request::Get(keys)) }
    }

    pub fn put(key: Bytes, value: Bytes) -> Self {
        Self { request: Some(Request::Put(Put { key, value })) }
    }

    pub fn delete(keys: Keys) -> Self {
        Self { request: Some(Request::Delete(keys)) }
    }

    pub fn is_get(&self) -> bool {
        matches!(self.request, Some(Request::Get(_)))
    }

    pub fn nested(txn: Txn) -> Self {
        Self { request: Some(Request::Txn(txn)) }
    }
}

impl TxnReply {
    /// The values that each get found, in order. Other steps are left out.
    pub fn into_values(self) -> impl Iterator<Item = Vec<Bytes>> {
        let found = self.steps.into_iter().filter_map(|step| step.found);
        found.map(|found| found.rows.into_iter().map(|row| row.value).collect())
    }
}

impl WatchReply {
    /// The newest value, which is empty for a key that was deleted.
    pub fn into_value(mut self) -> Option<Bytes> {
        Some(self.events.pop()?.row?.value)
    }
}
