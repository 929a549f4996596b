//! The state machine, and the reads that go with it.

mod apply;
mod command;
mod partition;
mod row;

pub use apply::Table;
pub use command::{Change, Command, Mutation, Rejection, Written};
pub use partition::{Page, Partition};
pub use row::{Columns, StoredRow};
