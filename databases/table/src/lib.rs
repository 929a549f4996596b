//! The table store: rows of typed columns, found by a partition key and ordered by a sort key.
//!
//! `state/` is the deterministic state machine, [`Table`], and how it lays out its data.
//! `frontend/` speaks gRPC and finds each call's shard. Neither knows how a shard is replicated.

pub mod frontend;
mod state;

pub use state::{
    AllRows, Change, ColumnNames, Columns, Command, Conditions, Mutation, Page, Partition,
    Rejection, SavedRow, Settings, StoredRow, Table, Written,
};
