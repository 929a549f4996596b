//! The namespace: a tree of small nodes with sessions and watches, for unmodified ZooKeeper
//! clients. Unlike ZooKeeper's, every read is linearizable.
//!
//! From the bottom: [`model`] has the words, `tree` lays them out in the store, [`machine`]
//! changes the tree, [`protocol`] is ZooKeeper's wire format, and the [`frontend`] serves it.
//!
//! The stack beneath needs three layers: time, liveness and sessions.

pub mod frontend;
pub mod machine;
pub mod model;
pub mod protocol;
pub mod testing;
mod tree;

pub use machine::Namespace;
