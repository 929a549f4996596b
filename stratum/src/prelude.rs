//! All that a database of your own is likely to name, so that its crate needs only this one and
//! `serde`. `docs/write-a-database.md` shows how each is used.

pub use std::convert::Infallible;
pub use std::process::ExitCode;
pub use std::time::Duration;

pub use axum::extract::{Path, Query as UrlQuery};
pub use axum::response::Response;
pub use axum::routing::{delete, get, post, put};
pub use axum::{Json, Router};
pub use bytes::Bytes;
pub use serde::{Deserialize, Serialize};
pub use serde_json::json;
pub use stratum_layers::jobs::Job;
pub use stratum_layers::time::Timer;
pub use stratum_serving::{Cause, KeyRange, Listing, Query, Served, Transacted, Watchable};
pub use stratum_stack::{
    Abort, Addressed, Answer, Database, DatasetId, Description, Failure, FailureKind, Fault,
    Keyspace, Partition, Place, Priority, Read, RowKey, Sharded, Sharding, Stack, Txn, View,
    WallTime,
};
pub use stratum_types::NodeId;
pub use {anyhow, axum};

pub use crate::Extension;
pub use crate::node::config::Config;
pub use crate::node::http_cursors::{Cursor, JsonPage, RowChange};
pub use crate::node::http_frontend::{Caller, Failed, Reply, RequestId};
pub use crate::node::{Node, serve_database, serve_http_frontend};
