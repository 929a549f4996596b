//! One ordered, durable, never-ending log, made of loglets that are allowed to fail.

mod loglet;
mod meta_store;

pub use loglet::{AppendId, LogletId, Offset, Record, SegmentNumber};
pub use meta_store::{MetaError, MetaStore, Swap, Version, Versioned};
