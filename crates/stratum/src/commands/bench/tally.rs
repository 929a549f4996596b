//! What became of the operations.

use std::time::Duration;

use hdrhistogram::Histogram;

const LATENCY_MICROS_MAX: u64 = 3600 * 1_000_000;
const EXAMPLES_MAX: usize = 5;

/// Why an operation does not count as done.
#[derive(Debug, PartialEq, Eq)]
pub enum Miss {
    /// It was refused, or got no answer.
    Failed(String),
    /// Its answer breaks a promise.
    Wrong(String),
}

#[derive(Clone, Default)]
pub struct Tally {
    /// One for each kind of operation.
    pub kinds: Vec<Timings>,
    pub failed: Misses,
    pub wrong: Misses,
    /// Those that fell due, and still had not been sent when time was up.
    pub unsent: u64,
}

#[derive(Clone)]
pub struct Timings {
    /// Of those that were done, from when they were due.
    micros: Histogram<u64>,
    /// The longest that a thread had some waiting and saw none done.
    pub stall: Duration,
}

#[derive(Clone, Default, serde::Serialize)]
pub struct Misses {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Tally {
    pub fn new(kinds: usize) -> Self {
        let micros = Histogram::new_with_max(LATENCY_MICROS_MAX, 3).expect("the bounds are valid");
        Self { kinds: vec![Timings { micros, stall: Duration::ZERO }; kinds], ..Self::default() }
    }

    pub fn miss(&mut self, miss: Miss) {
        match miss {
            Miss::Failed(why) => self.failed.add(1, [why]),
            Miss::Wrong(why) => self.wrong.add(1, [why]),
        }
    }

    pub fn absorb(&mut self, other: Self) {
        for (ours, theirs) in self.kinds.iter_mut().zip(other.kinds) {
            ours.micros += theirs.micros;
            ours.stall = ours.stall.max(theirs.stall);
        }
        self.failed.add(other.failed.count, other.failed.examples);
        self.wrong.add(other.wrong.count, other.wrong.examples);
        self.unsent += other.unsent;
    }

    pub fn done(&self) -> u64 {
        self.kinds.iter().map(Timings::done).sum()
    }
}

impl Timings {
    pub fn record(&mut self, latency: Duration) {
        self.micros.saturating_record(latency.as_micros() as u64);
    }

    pub fn done(&self) -> u64 {
        self.micros.len()
    }

    pub fn millis_at(&self, percentile: f64) -> f64 {
        self.micros.value_at_percentile(percentile) as f64 / 1000.0
    }
}

impl Misses {
    fn add(&mut self, count: u64, examples: impl IntoIterator<Item = String>) {
        self.count += count;
        for example in examples {
            if self.examples.len() < EXAMPLES_MAX && !self.examples.contains(&example) {
                self.examples.push(example);
            }
        }
    }
}
