//! Each database in the test kit, and some that it must catch.

mod flawed;
mod kv;
mod layers;
mod namespace;
mod sharded;
mod table;

/// Set `KIT_SEEDS` for a longer sweep.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("KIT_SEEDS").map_or(24, |count| count.parse().expect("a number of seeds"))
}
