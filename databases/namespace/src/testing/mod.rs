//! A bare ZooKeeper client, for tests and simulations. It panics at a reply that breaks the rules.

pub mod calls;
pub mod client;

pub use crate::tree::watches::declare_watch_rows;
pub use crate::tree::{Endings, Node, Totals};
