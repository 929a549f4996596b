//! The layers: one file or folder each. None knows another, or any database.

pub mod batching;
