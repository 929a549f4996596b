//! The services: one file or folder each. None has a header or keys, so none can change what an
//! entry does.

pub mod backup;
mod flush_timing;
pub mod reclaim;
pub mod snapshot;
pub mod trim;
