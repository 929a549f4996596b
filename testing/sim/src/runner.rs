//! Runs a simulation for many seeds, on several threads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::sim::Sim;

/// Runs one world to its end, and says why if it failed.
pub type Simulation = fn(&Sim) -> Result<(), String>;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub failures: BTreeMap<u64, String>,
    pub fingerprints: BTreeMap<u64, u64>,
    /// How many seeds reached each marked path.
    pub marks: BTreeMap<&'static str, u64>,
    /// Seeds that left a cycle of references, and so their whole world, in memory.
    pub leaks: BTreeSet<u64>,
    pub virtual_time: Duration,
}

/// Tells `on_outcome` of each seed as soon as it ends.
pub fn run(
    simulation: impl Fn(&Sim) -> Result<(), String> + Sync,
    seeds: Range<u64>,
    threads: usize,
    on_outcome: impl Fn(u64, &Result<(), String>) + Sync,
) -> Report {
    let (next, report) = (AtomicU64::new(seeds.start), Mutex::new(Report::default()));
    let work = || {
        let claimed = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        for sim in claimed.take_while(|seed| seeds.contains(seed)).map(Sim::new) {
            let outcome = simulation(&sim);
            on_outcome(sim.seed(), &outcome);
            report.lock().add(&sim, outcome);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    report.into_inner()
}

/// Runs `sim`, and then its seed again in a new world. Fails unless both did exactly the same.
pub fn replay(simulation: impl Fn(&Sim) -> Result<(), String>, sim: &Sim) -> Result<(), String> {
    let again = Sim::new(sim.seed());
    let (first, second) = (simulation(sim), simulation(&again));
    if (&first, sim.fingerprint()) != (&second, again.fingerprint()) {
        return Err(format!(
            "Replay: two runs differ, and ended in {first:?} and {second:?}; compare their \
             RUST_LOG=debug output, and see the rules in `stratum_host`"
        ));
    }
    first
}

impl Report {
    fn add(&mut self, sim: &Sim, outcome: Result<(), String>) {
        self.failures.extend(outcome.err().map(|why| (sim.seed(), why)));
        self.fingerprints.insert(sim.seed(), sim.fingerprint());
        sim.marks().into_keys().for_each(|path| *self.marks.entry(path).or_default() += 1);
        self.leaks.extend((sim.other_handles() > 0).then(|| sim.seed()));
        self.virtual_time += sim.elapsed();
    }
}
