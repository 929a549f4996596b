//! The usual ways to write a database that is not deterministic. The kit must catch each.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use stratum_layers::time::Timer;
use stratum_sim::kit::{Kit, Sim};
use stratum_stack::{Abort, Addressed, Database, Txn};

/// Its commands are numbers, and all that it does with one is `step`.
struct Flawed {
    step: fn(&Self, &mut Txn, u64) -> u64,
    memory: AtomicU64,
}

impl Database for Flawed {
    const NAME: &'static str = "flawed";
    type Command = u64;
    type Reply = u64;
    type Rejection = ();
    type Event = ();

    fn apply(&self, txn: &mut Txn, number: u64, _: &mut Vec<()>) -> Result<u64, Abort<()>> {
        Ok((self.step)(self, txn, number))
    }
}

fn flawed(step: fn(&Flawed, &mut Txn, u64) -> u64) -> Flawed {
    Flawed { step, memory: AtomicU64::new(0) }
}

fn wall_clock() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64
}

/// Every seed must fail, and for this reason.
fn assert_caught(database: fn() -> Flawed, verdict: &str) {
    let report = Kit::new(database, |sim: &Sim, _| 1 + sim.below(100)).run(0..4);
    assert_eq!(report.failures.len(), 4);
    assert!(report.failures.values().all(|why| why.contains(verdict)), "{:#?}", report.failures);
}

#[test]
fn an_answer_from_the_machines_clock() {
    assert_caught(|| flawed(|_, _, _| wall_clock()), "ReplicasAgree");
}

#[test]
fn a_row_in_the_order_of_a_hash_table() {
    fn step(_: &Flawed, txn: &mut Txn, number: u64) -> u64 {
        txn.put_value(b"set", &Vec::from_iter(HashSet::<u64>::from_iter(0..number)));
        number
    }
    assert_caught(|| flawed(step), "ReplicasAgree");
}

/// Replicas agree until one restarts.
#[test]
fn a_count_that_is_kept_in_memory() {
    assert_caught(|| flawed(|it, _, _| it.memory.fetch_add(1, Relaxed)), "ReplicasAgree");
}

/// No client sends the command, or sees what it does.
#[test]
fn a_timer_that_reads_the_machines_clock() {
    fn step(_: &Flawed, txn: &mut Txn, number: u64) -> u64 {
        let (at, command) = (txn.now() + Duration::from_millis(1), Addressed::to::<Flawed>(&0));
        match number {
            0 => txn.put_value(b"rang", &wall_clock()),
            _ => txn.ask(Timer::Set { key: number.to_string().into(), at, command }),
        }
        number
    }
    assert_caught(|| flawed(step), "ReplicasAgree");
}

#[test]
fn a_command_that_makes_it_panic() {
    assert_caught(|| flawed(|_, _, number| number / (number % 2)), "divide by zero");
}
