//! Each database in the test kit, and some that it must catch.

mod flawed;
mod kv;
mod namespace;
mod table;

const SEEDS: std::ops::Range<u64> = 0..24;
