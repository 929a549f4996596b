//! The layers: one file or folder each. None knows another, or any database.

pub mod backup;
pub mod batching;
pub mod checksum;
pub mod fencing;
pub mod lease;
pub mod liveness;
pub mod observe;
pub mod quota;
pub mod reclaim;
pub mod sessions;
pub mod snapshot;
pub mod split;
pub mod time;
pub mod trim;
