//! What layers and databases read and write. Each sees only its own keyspace.

mod read;
mod txn;
mod view;

pub use read::Read;
pub use txn::{Mark, Tally, Txn};
pub use view::View;
