//! A random sample of one database's calls, of bounded size at any load.
//!
//! Each call is taken with a chance of one in `weight`, and then stands for so many calls. The
//! weight is 1 while calls are few, so those are counted exactly.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{Host, Instant};

use super::limits::Payers;
use super::{Call, Collection, Effect};

/// Longer keys are cut here.
pub const SAMPLED_KEY_BYTES_MAX: usize = 256;
/// The weight is chosen to give so many, if this second is like the last.
const SAMPLES_A_SECOND: u64 = 1000;
/// Beyond so many in one second, the weight doubles after each `SURGE_STEP`.
const SURGE_FROM: u64 = SAMPLES_A_SECOND * 6 / 5;
const SURGE_STEP: u64 = 100;

thread_local! {
    /// Not the host's randomness, which is dearer. No call's fate depends on it, so a seed replays.
    static RANDOM: Cell<u64> = const { Cell::new(0) };
}

#[derive(Debug)]
pub struct Sample {
    /// How many calls it stands for.
    pub weight: u32,
    pub client: String,
    pub collection: Collection,
    pub key: Vec<u8>,
    pub row: Vec<u8>,
    /// Of the request and the answer.
    pub bytes: u64,
    pub effect: Effect,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It was refused, or ran out of time, or its caller left.
    Failed,
    /// The database answered it after this long, if only to say that a condition does not hold.
    Answered(Duration),
    /// It was let in, and may rightly last for any time, as a wait for a lock does.
    Lasting,
}

/// Goes with a call from its arrival to its reply. If it is dropped unended, the call has failed.
#[derive(Default)]
#[must_use = "dropping it counts the call as an error"]
pub struct Ticket {
    pending: Option<Box<Pending>>,
    pub(super) payers: Payers,
}

struct Pending {
    sampler: Arc<Sampler>,
    arrived: Instant,
    sample: Sample,
}

pub(super) struct Sampler {
    host: Host,
    weight: AtomicU32,
    /// How many samples were begun in this second, and the sum of their weights.
    begun: AtomicU64,
    calls: AtomicU64,
    ended: Mutex<Vec<Sample>>,
}

impl Sampler {
    pub fn new(host: Host) -> Arc<Self> {
        let (begun, calls, ended) = Default::default();
        Arc::new(Self { host, weight: 1.into(), begun, calls, ended })
    }

    /// The weight of a call that has arrived, if it is to be sampled.
    #[inline]
    pub fn draw(&self) -> Option<u32> {
        // Knuth's linear congruential generator, whose high bits are the good ones.
        let random = RANDOM.get().wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        RANDOM.set(random);
        let weight = self.weight.load(Relaxed);
        ((random >> 32) * u64::from(weight) < 1 << 32).then_some(weight)
    }

    #[cold]
    pub fn begin(self: &Arc<Self>, weight: u32, database: &str, client: &str) -> Ticket {
        self.calls.fetch_add(weight.into(), Relaxed);
        let begun = self.begun.fetch_add(1, Relaxed) + 1;
        if begun >= SURGE_FROM && begun.is_multiple_of(SURGE_STEP) {
            self.weight.store(weight.saturating_mul(2), Relaxed);
        }
        let sample = Sample {
            weight,
            client: client.into(),
            collection: Collection { database: database.into(), table: String::new() },
            key: Vec::new(),
            row: Vec::new(),
            bytes: 0,
            effect: Effect::default(),
            outcome: Outcome::Failed,
        };
        let pending = Pending { sampler: self.clone(), arrived: self.host.now(), sample };
        Ticket { pending: Some(pending.into()), payers: Payers::NONE }
    }

    /// Ends a second.
    pub fn take(&self) -> Vec<Sample> {
        let weight = self.calls.swap(0, Relaxed).div_ceil(SAMPLES_A_SECOND).max(1);
        self.weight.store(weight.try_into().unwrap_or(u32::MAX), Relaxed);
        self.begun.store(0, Relaxed);
        std::mem::take(&mut self.ended.lock())
    }
}

impl Ticket {
    /// For a call that is not in the sample, as most are not.
    pub const NONE: Self = Self { pending: None, payers: Payers::NONE };

    pub fn is_sampled(&self) -> bool {
        self.pending.is_some()
    }

    /// Whether [`count_answer`](Self::count_answer) would do anything.
    #[inline]
    pub fn counts_answer(&self) -> bool {
        self.is_sampled() || !self.payers.is_empty()
    }

    /// Adds the answer's size to the call's. Its quotas make later calls wait for that.
    #[inline]
    pub fn count_answer(&mut self, bytes: usize) {
        if let Some(pending) = &mut self.pending {
            pending.sample.bytes += bytes as u64;
        }
        self.payers.charge(bytes);
    }

    /// For a call that had waited before it got its ticket.
    #[inline]
    pub fn backdate(&mut self, arrived: Instant) {
        if let Some(pending) = &mut self.pending {
            pending.arrived = arrived;
        }
    }

    /// Says how long the call took, if it is sampled. Only a ticket's first ending counts.
    #[inline]
    pub fn succeed(&mut self) -> Option<Duration> {
        let pending = self.pending.take()?;
        let took = pending.sampler.host.now() - pending.arrived;
        pending.end(Outcome::Answered(took));
        Some(took)
    }

    /// Ends it as [`Outcome::Lasting`].
    pub fn succeed_untimed(&mut self) {
        self.end(Outcome::Lasting);
    }

    #[inline]
    pub fn fail(&mut self) {
        self.end(Outcome::Failed);
    }

    /// Ends it as the call has ended, and passes the result on.
    pub fn end_with<T, E>(mut self, result: Result<T, E>) -> Result<T, E> {
        result.inspect(|_| _ = self.succeed())
    }

    #[inline]
    pub(super) fn describe(&mut self, Call { effect, table, key, row, bytes, .. }: Call) {
        if let Some(Pending { sample, .. }) = self.pending.as_deref_mut() {
            let cut = |name: &[u8]| name[..name.len().min(SAMPLED_KEY_BYTES_MAX)].to_vec();
            (sample.effect, sample.collection.table) = (effect, table.into());
            (sample.key, sample.row, sample.bytes) = (cut(key), cut(row), bytes as u64);
        }
    }

    #[inline]
    fn end(&mut self, outcome: Outcome) {
        if let Some(pending) = self.pending.take() {
            pending.end(outcome);
        }
    }
}

impl Drop for Ticket {
    #[inline]
    fn drop(&mut self) {
        self.fail();
    }
}

impl Pending {
    #[cold]
    fn end(self, outcome: Outcome) {
        self.sampler.ended.lock().push(Sample { outcome, ..self.sample });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One second of calls, of which every tenth is for the key `hot`.
    fn second(sampler: &Arc<Sampler>, calls: u32) -> Vec<Sample> {
        for call in 0..calls {
            if let Some(weight) = sampler.draw() {
                let key: &[u8] = if call % 10 == 0 { b"hot" } else { &[0; 1000] };
                sampler.begin(weight, "kv", "app").describe(Effect::Read.on(key));
            }
        }
        sampler.take()
    }

    #[test]
    fn few_calls_are_counted_exactly_and_millions_closely_in_the_same_memory() {
        let sim = stratum_host::sim::Sim::new(0);
        let sampler = Sampler::new(sim.machine("n1").boot());
        let hot = |all: &[Sample]| -> u32 {
            all.iter().filter(|it| it.key == b"hot").map(|it| it.weight).sum()
        };
        assert_eq!(hot(&second(&sampler, 1000)), 100);
        let surge = second(&sampler, 5_000_000);
        assert!(surge.len() < 3000 && surge.iter().all(|it| it.key.len() <= 256));
        let steady = Vec::from_iter((0..5).flat_map(|_| second(&sampler, 5_000_000)));
        assert!(steady.len() < 6000 && hot(&steady).abs_diff(2_500_000) < 500_000);
        second(&sampler, 0);
        assert_eq!(second(&sampler, 7).len(), 7);
    }
}
