//! Counts of calls, which can be added up over time and over nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_serving::{CALL_UNIT_BYTES, Effect, Outcome, Sample};

use super::gather::Merge;

/// One bucket ends here, and so another at 20 ms.
const ANCHOR_SECONDS: f64 = 0.005;
pub(super) const BUCKETS_PER_DOUBLING: i8 = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub calls: u64,
    /// Of their requests and answers.
    pub bytes: u64,
    /// The calls that were refused or failed.
    pub errors: u64,
    /// Of the calls that were answered.
    pub reads: Latencies,
    pub writes: Latencies,
}

/// A histogram. Each bucket ends 19% above the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latencies {
    buckets: BTreeMap<i8, u64>,
    pub(super) total_micros: u64,
}

/// As [`Tally::load`].
pub(super) fn load_of(sample: &Sample) -> u64 {
    u64::from(sample.weight) * (1 + sample.bytes / CALL_UNIT_BYTES as u64)
}

/// Tallies the samples by a `name` of theirs.
pub(super) fn by<'a, Name: Ord>(
    samples: impl IntoIterator<Item = &'a Sample>,
    name: impl Fn(&'a Sample) -> Name,
) -> BTreeMap<Name, Tally> {
    let mut tallies = BTreeMap::<Name, Tally>::new();
    for sample in samples {
        tallies.entry(name(sample)).or_default().add(sample);
    }
    tallies
}

impl Tally {
    /// About what a quota of rate would count, by which the busiest are chosen.
    pub fn load(&self) -> u64 {
        self.calls + self.bytes / CALL_UNIT_BYTES as u64
    }

    pub(super) fn add(&mut self, sample: &Sample) {
        let weight = sample.weight.into();
        self.calls += weight;
        self.bytes += weight * sample.bytes;
        match (sample.outcome, sample.effect) {
            (Outcome::Failed, _) => self.errors += weight,
            (Outcome::Lasting, _) | (_, Effect::Upkeep) => {}
            (Outcome::Answered(took), Effect::Read) => self.reads.add(took, weight),
            (Outcome::Answered(took), _) => self.writes.add(took, weight),
        }
    }
}

impl Merge for Tally {
    fn absorb(&mut self, other: &Self) {
        self.calls.absorb(&other.calls);
        self.bytes.absorb(&other.bytes);
        self.errors.absorb(&other.errors);
        for (own, other) in [(&mut self.reads, &other.reads), (&mut self.writes, &other.writes)] {
            own.buckets.absorb(&other.buckets);
            own.total_micros.absorb(&other.total_micros);
        }
    }
}

impl Latencies {
    pub fn count(&self) -> u64 {
        self.count_up_to(i8::MAX)
    }

    /// In seconds, rounded up to the end of its bucket.
    pub fn p99(&self) -> Option<f64> {
        let (slow, mut seen) = (self.count() / 100, 0);
        let found = self.buckets.iter().rev().find(|&(_, count)| {
            seen += count;
            seen > slow
        });
        found.map(|(&bucket, _)| Self::end_of(bucket))
    }

    pub(super) fn count_up_to(&self, bucket: i8) -> u64 {
        self.buckets.range(..=bucket).map(|(_, count)| count).sum()
    }

    /// In seconds.
    pub(super) fn end_of(bucket: i8) -> f64 {
        ANCHOR_SECONDS * (f64::from(bucket) / f64::from(BUCKETS_PER_DOUBLING)).exp2()
    }

    fn add(&mut self, took: Duration, weight: u64) {
        let doublings = (took.as_secs_f64().max(1e-5) / ANCHOR_SECONDS).log2();
        let bucket = (doublings * f64::from(BUCKETS_PER_DOUBLING)).ceil() as i8;
        *self.buckets.entry(bucket).or_default() += weight;
        self.total_micros.absorb(&weight.saturating_mul(took.as_micros() as u64));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_p99_passes_over_the_slowest_hundredth_by_weight() {
        let mut latencies = Latencies::default();
        assert_eq!(latencies.p99(), None);
        latencies.add(Duration::from_micros(4900), 990);
        latencies.add(Duration::from_millis(19), 10);
        assert_eq!(latencies.p99(), Some(0.005));
        latencies.add(Duration::from_secs(3), 1);
        assert_eq!(latencies.p99(), Some(0.02));
    }
}
