//! The test kit: one call puts any database through all of the simulation's faults.
//!
//! ```
//! use stratum_sim::kit::{self, Sim};
//! use stratum_stack::testing::{Add, Counters};
//!
//! kit::check(|| Counters, |sim: &Sim, _| Add { counter: sim.below(3), amount: 1 }, 0..1);
//! ```
//!
//! It needs no model of the database. A [`recorder`] on each replica notes the order in which
//! commands were applied and what each did, and the [`journal`] holds that against the other
//! replicas and against all that the [`clients`] are told:
//! - **ReplicasAgree**: each command gives the same answer and writes on every replica, and again
//!   when it is replayed after a crash. So the database is deterministic.
//! - **Linearizable**: every answer and every read fits that one order, at a point between its
//!   request and its reply. So nothing acknowledged is lost.
//! - **AtMostOnce**: a retried command is applied once, and a refused one never.
//! - **Progress**: every replica serves again once the faults end. A panic in `apply` fails the run.
//!
//! Whether the answers are the ones that you meant is for the database's own tests.

mod clients;
mod journal;
mod recorder;

use std::ops::Range;
use std::sync::Arc;

pub use stratum_host::sim::Sim;
use stratum_stack::Database;

use self::clients::{ACCEPTED, Clients};
use super::StackSystem;
use super::workload::Workload;
use crate::runner::{self, Report};

const THREADS: usize = 4;

/// Makes a command, with randomness from the [`Sim`] alone. It is also given the last few replies,
/// oldest first, so that it can name sessions, jobs or whatever else the database hands out.
pub type Generator<D> = fn(&Sim, &[<D as Database>::Reply]) -> <D as Database>::Command;

/// Runs a cluster of this database for each seed, and panics if any breaks a promise.
#[track_caller]
pub fn check<D: Database>(database: fn() -> D, generate: Generator<D>, seeds: Range<u64>) {
    let report = run(database, generate, seeds);
    if let Some((seed, why)) = report.failures.first_key_value() {
        let (failed, next) = (report.failures.len(), seed + 1);
        panic!(
            "{failed} seeds failed. To watch the first, run {seed}..{next} with RUST_LOG=info: {why}"
        );
    }
    assert!(report.marks.contains_key(ACCEPTED), "the database rejected every command");
}

/// As [`check`], but it only reports.
pub fn run<D: Database>(database: fn() -> D, generate: Generator<D>, seeds: Range<u64>) -> Report {
    let draw = |sim: &Sim| {
        let system = StackSystem::draw(sim);
        let clients: Arc<dyn Workload> = Clients::new(database, generate, &system.stage);
        StackSystem { workloads: vec![clients], restarts_one: true, ..system }
    };
    runner::run(|sim: &Sim| super::run(sim, draw), seeds, THREADS, |_, _| {})
}
