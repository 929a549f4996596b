//! The loglets, and the log storage that they share.

pub mod storage;
