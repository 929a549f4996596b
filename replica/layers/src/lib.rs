//! The layers: one file or folder each. None calls another, or knows any database. They name each
//! other only in their `RULES`, which say what order they must be in.

pub mod batching;
pub mod checksum;
pub mod fencing;
pub mod jobs;
pub mod lease;
pub mod liveness;
pub mod observe;
pub mod points;
pub mod quota;
pub mod sessions;
pub mod split;
pub mod time;
pub mod transactions;
