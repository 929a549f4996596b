//! Finds two rows with one key, however far apart they are.

use std::collections::BTreeMap;

use stratum_client::Key;
use xxhash_rust::xxh3::xxh3_128;

use super::format::Malformed;

/// Stands for a key, so that long keys take no more memory than short ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyHash(u128);

/// Each with its line. Unlike a hash table, a tree never needs room for two copies as it grows.
#[derive(Default)]
pub struct SeenKeys(BTreeMap<KeyHash, u64>);

impl KeyHash {
    pub fn of(Key { partition, sort }: &Key) -> Self {
        Self(xxh3_128(&[&partition.len().to_be_bytes()[..], partition, sort].concat()))
    }
}

impl SeenKeys {
    /// For rows that are imported already, perhaps with `--last-wins`.
    pub fn recall(&mut self, rows: Vec<(KeyHash, u64)>) {
        self.0.extend(rows);
    }

    /// Most likely a repeat means that the wrong columns were named, so no row of its chunk is wanted.
    pub fn add(&mut self, rows: &[(KeyHash, u64)]) -> Result<(), Malformed> {
        rows.iter().try_for_each(|&(key, line)| {
            let Some(earlier) = self.0.insert(key, line) else { return Ok(()) };
            let advice = "name columns that tell rows apart, with --sort too, or give --last-wins";
            let why = format!("it has the same key as line {earlier}; {advice}");
            Err(Malformed { good_bytes: 0, line, why })
        })
    }
}
