//! Feeds damaged input to every decoder. None may panic, hang, or pass damage off as data.
//!
//! The same [`TARGETS`] run from seeds in `tests/`, and under libFuzzer from `guided/`.

mod mutate;
pub mod protobuf;
mod targets;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

pub use mutate::mutate;
pub use targets::TARGETS;

pub struct Target {
    pub name: &'static str,
    /// Sound input to start from, since random bytes would seldom get past the first field.
    pub samples: fn() -> Vec<Vec<u8>>,
    /// Panics if the input shows a fault.
    pub run: fn(&[u8]),
    /// How many inputs one seed gets. They take under a second.
    pub rounds: u32,
}

impl Target {
    pub fn named(name: &str) -> &'static Self {
        let names = Vec::from_iter(TARGETS.iter().map(|target| target.name));
        let found = TARGETS.iter().find(|target| target.name == name);
        found.unwrap_or_else(|| panic!("there is no target {name:?}; there are {names:?}"))
    }

    pub fn run_from(&self, seed: u64) {
        let (samples, mut random) = ((self.samples)(), StdRng::seed_from_u64(seed));
        samples.iter().for_each(|sample| (self.run)(sample));
        for _ in 0..self.rounds {
            let mut input = samples.choose(&mut random).expect("a sample").clone();
            let other = samples.choose(&mut random).expect("a sample");
            mutate(&mut input, other, &mut random);
            let outcome = std::panic::catch_unwind(|| (self.run)(&input));
            assert!(outcome.is_ok(), "{} fails on {:?}", self.name, bytes::Bytes::from(input));
        }
    }
}
