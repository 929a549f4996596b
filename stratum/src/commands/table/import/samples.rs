//! A few of the rows that an import has written, by which to tell that a table still has them all.
//!
//! A table's ID does not: another cluster gives out the same ones, and a restore or a recovery
//! keeps the ID and takes a shard back in time. What a shard loses so is its newest writes, so the
//! sample is the newest row in each of 256 ranges of hashes. That may expire, so each range's row that
//! lasts longest is kept too.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_client::{Key, Table};
use stratum_table_api::partition_hash;

use super::line::time_until;

/// By range of hashes: the rows that last longest, and from [`NEWEST`] on the newest.
#[derive(Default, Serialize, Deserialize)]
pub struct Samples(BTreeMap<u16, Sample>);

const NEWEST: u16 = 256;

#[derive(Clone, Serialize, Deserialize)]
struct Sample {
    partition: Bytes,
    sort: Bytes,
    version: u64,
    expires_at_ms: Option<u64>,
}

pub fn end_of_life(expires_at_ms: Option<u64>) -> u64 {
    expires_at_ms.unwrap_or(u64::MAX)
}

impl Samples {
    pub fn note(&mut self, Key { partition, sort }: Key, version: u64, expires_at_ms: Option<u64>) {
        self.add(Sample { partition, sort, version, expires_at_ms });
    }

    fn add(&mut self, sample: Sample) {
        let range = u16::from(partition_hash(&sample.partition).to_be_bytes()[0]);
        let life = |it: &Sample| (end_of_life(it.expires_at_ms), it.version);
        if self.0.get(&range).is_none_or(|known| life(known) < life(&sample)) {
            self.0.insert(range, sample.clone());
        }
        if self.0.get(&(NEWEST + range)).is_none_or(|known| known.version < sample.version) {
            self.0.insert(NEWEST + range, sample);
        }
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_values().for_each(|sample| self.add(sample));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A row that has been written again since, or whose time is up, counts as there.
    pub async fn are_in(&self, table: &Table) -> anyhow::Result<bool> {
        let is_alive = |it: &&Sample| it.expires_at_ms.is_none_or(|at| !time_until(at).is_zero());
        let alive = Vec::from_iter(self.0.values().filter(is_alive));
        let keys = Vec::from_iter(alive.iter().map(|it| (it.partition.clone(), it.sort.clone())));
        let mut found = table.get_many(keys).await?.into_iter().zip(alive);
        Ok(found.all(|(row, sample)| row.is_some_and(|row| row.version >= sample.version)))
    }
}
