//! Which row each operation goes to, and whether it reads or writes.

use anyhow::Context;
use clap::value_parser;
use rand::Rng;
use rand_distr::{Bernoulli, Zipf};
use stratum_table_api::partition_hash;

use super::driver::Operation;

pub const PARTITION_ROWS_MAX: u64 = 10;
const PARTITION_BYTES_MAX: u64 = 1 << 20;
/// A checksum, and enough besides to tell one write from another.
const VALUE_BYTES_MIN: u64 = 16;
const VERBS: [&str; 2] = ["read", "write"];

#[derive(Clone, clap::Args)]
#[group(id = "traffic")]
pub struct Options {
    /// How many rows to use
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u64).range(1..=1 << 32))]
    pub keys: u64,
    /// The skew of the keys, as Zipf's exponent; 0 is uniform
    #[arg(long, default_value_t = 0.99)]
    pub zipf: f64,
    /// The share of operations that are reads; the rest are writes
    #[arg(long, default_value_t = 89.0, value_name = "PERCENT")]
    pub reads: f64,
    /// The size of a row's value
    #[arg(long, default_value_t = 600, value_parser = value_parser!(u64).range(VALUE_BYTES_MIN..=1_000_000))]
    pub value_bytes: u64,
    /// Time this many equal ranges of hashes apart. They are the shards of a table that was made with as many
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..=1024))]
    pub ranges: u16,
}

pub struct Traffic {
    pub options: Options,
    pub partitions: u64,
    ranks: Zipf<f64>,
    is_read: Bernoulli,
}

impl Traffic {
    pub fn new(options: Options) -> anyhow::Result<Self> {
        let ranks =
            Zipf::new(options.keys as f64, options.zipf).context("--zipf must be 0 or more")?;
        let is_read = Bernoulli::new(options.reads / 100.0).context("--reads must be 0 to 100")?;
        let rows_a_partition = (PARTITION_BYTES_MAX / options.value_bytes).min(PARTITION_ROWS_MAX);
        Ok(Self { partitions: options.keys.div_ceil(rows_a_partition), options, ranks, is_read })
    }

    /// Neighbours are in different partitions, so the hottest keys are too.
    pub fn partition_of(&self, key: u64) -> u64 {
        key % self.partitions
    }

    pub fn kinds(&self) -> Vec<String> {
        match self.options.ranges {
            1 => VERBS.map(String::from).into(),
            ranges => (0..ranges).flat_map(|it| VERBS.map(|verb| format!("{verb} {it}"))).collect(),
        }
    }

    pub fn draw(&self) -> Operation {
        let key = (rand::rng().sample(self.ranks) as u64).clamp(1, self.options.keys) - 1;
        let hash = partition_hash(&self.partition_of(key).to_be_bytes());
        let range = (u128::from(hash) * u128::from(self.options.ranges)) >> u64::BITS;
        let verb = usize::from(!rand::rng().sample(self.is_read));
        Operation { kind: range as usize * VERBS.len() + verb, key }
    }
}

pub fn is_read(drawn: Operation) -> bool {
    drawn.kind.is_multiple_of(VERBS.len())
}

pub fn range_of(drawn: Operation) -> usize {
    drawn.kind / VERBS.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operation_is_timed_with_the_range_that_holds_its_partition() {
        let options = Options { keys: 1000, zipf: 0.0, reads: 50.0, value_bytes: 16, ranges: 4 };
        let traffic = Traffic::new(options).unwrap();
        for drawn in std::iter::repeat_with(|| traffic.draw()).take(200) {
            let quarter = partition_hash(&(drawn.key % 100).to_be_bytes()) >> 62;
            let verb = if is_read(drawn) { "read" } else { "write" };
            assert_eq!(traffic.kinds()[drawn.kind], format!("{verb} {quarter}"));
            assert_eq!(range_of(drawn) as u64, quarter);
        }
    }
}
