//! The state machine, and the reads that go with it.
//!
//! `apply` changes the rows of a `partition`. A table with `features` also keeps an `index` or a
//! `feed` in the same transaction, and a row with a time to live has an entry in `expiry`. What is
//! too much for one entry of the log is left to `chores`. A `global` index has
//! its entries on other shards. `keys` says where all of it is kept.

pub(crate) mod all_rows;
mod apply;
pub(crate) mod cells;
mod chores;
mod command;
mod condition;
mod expiry;
pub(crate) mod features;
mod feed;
pub(crate) mod global;
mod head;
pub(crate) mod index;
pub(crate) mod keys;
mod partition;
mod row;
mod row_key;
mod saved;

pub use all_rows::AllRows;
pub use apply::Table;
pub use command::{Change, Command, Mutation, Rejection, Written};
pub use condition::Conditions;
pub use features::Settings;
pub(crate) use partition::page_rows;
pub use partition::{Page, Partition};
pub use row::{ColumnNames, Columns, StoredRow};
pub(crate) use row::{row_message_size, write_row_message};
pub(crate) use row_key::RowKey;
pub use saved::SavedRow;
