//! A few of the rows that an import has written, by which to tell that a table still has them all.
//!
//! A table's ID does not: another cluster gives out the same ones, and a restore or a recovery
//! keeps the ID and takes a shard back in time. What a shard loses so is its newest writes, so the
//! sample is the newest row in each of 256 ranges of hashes.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_client::{Key, Table};
use stratum_table_api::partition_hash;

#[derive(Default, Serialize, Deserialize)]
pub struct Samples(BTreeMap<u8, Sample>);

#[derive(Serialize, Deserialize)]
struct Sample {
    partition: Bytes,
    sort: Bytes,
    version: u64,
}

impl Samples {
    pub fn note(&mut self, Key { partition, sort }: Key, version: u64) {
        let [range, ..] = partition_hash(&partition).to_be_bytes();
        if self.0.get(&range).is_none_or(|known| known.version < version) {
            self.0.insert(range, Sample { partition, sort, version });
        }
    }

    pub fn merge(&mut self, other: Self) {
        for Sample { partition, sort, version } in other.0.into_values() {
            self.note(Key { partition, sort }, version);
        }
    }

    /// A row that has been written again since counts as there.
    pub async fn are_in(&self, table: &Table) -> anyhow::Result<bool> {
        let keys = self.0.values().map(|it| (it.partition.clone(), it.sort.clone()));
        let mut found = table.get_many(keys).await?.into_iter().zip(self.0.values());
        Ok(found.all(|(row, sample)| row.is_some_and(|row| row.version >= sample.version)))
    }
}
