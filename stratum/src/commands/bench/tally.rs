//! What became of the operations.

use std::time::Duration;

use hdrhistogram::Histogram;

const EXAMPLES_MAX: usize = 5;

/// Why an operation does not count as done.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Miss {
    #[error("the cluster is overloaded")]
    Shed,
    /// It was refused for some other reason, or got no answer.
    #[error("{0}")]
    Failed(String),
    /// Its answer breaks a promise.
    #[error("{0}")]
    Wrong(String),
}

#[derive(Clone)]
pub struct Tally {
    /// One for each kind of operation.
    pub kinds: Vec<Timings>,
    /// How long it took to be refused for overload.
    pub shed: Timings,
    pub failed: Misses,
    pub wrong: Misses,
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
        let micros = Histogram::new(3).expect("the precision is valid");
        let (none, no_misses) = (Timings { micros, stall: Duration::ZERO }, Misses::default);
        Self {
            kinds: vec![none.clone(); kinds],
            shed: none,
            failed: no_misses(),
            wrong: no_misses(),
        }
    }

    pub fn miss(&mut self, miss: Miss) {
        match miss {
            Miss::Shed => self.failed.add(1, [miss.to_string()]),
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
        self.shed.micros += other.shed.micros;
    }

    pub fn done(&self) -> u64 {
        self.kinds.iter().map(Timings::done).sum()
    }
}

impl Timings {
    pub fn record(&mut self, latency: Duration) {
        self.micros.record(latency.as_micros() as u64).expect("the histogram grows to fit");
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
