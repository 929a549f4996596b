//! A disk that fills, or whose writes fail, at each step of a snapshot's transfer.

use std::cell::Cell;
use std::time::Duration;

use stratum_host::sim::{Sim, SimMachine};
use stratum_layers::checksum::Checksum;
use stratum_services::snapshot::{self, Snapshot};
use stratum_services::trim::{self, Trim};
use stratum_stack::testing::{Add, Counters, TestShard};
use stratum_stack::{Parts, Stack};

const SECOND: Duration = Duration::from_secs(1);
const COUNTERS: u64 = 2000;
const STEPS: [&str; 5] = [
    "snapshot.chunk_received",
    "checksum.passed_by_pair",
    "snapshot.rounds_overlapped",
    "snapshot.increment_absorbed",
    "snapshot.installed",
];

fn stack(parts: Parts) -> Stack {
    let slow =
        snapshot::Settings { bytes_per_second_max: 2000, chunk_bytes: 25, ..Default::default() };
    let eager =
        trim::Settings { flush_every: SECOND, absence_max: Some(SECOND), ..Default::default() };
    let stack = Stack::over(parts).service(Snapshot::with(slow)).service(Trim::with(eager));
    stack.layer(Checksum::new).serve(Counters)
}

/// Each answer shows that all earlier writes to that counter have taken effect.
async fn write(shard: &TestShard, node: u32, written: &Cell<u64>) {
    let add = Add { counter: written.get() % COUNTERS, amount: 1 };
    let count = shard.database::<Counters>(node).propose(&add).await.unwrap().unwrap();
    assert_eq!(count, 1 + written.replace(written.get() + 1) / COUNTERS);
}

async fn keep_writing(sim: &Sim, shard: &TestShard, written: &Cell<u64>, seconds: u64) {
    for _ in 0..seconds * 40 {
        write(shard, 1, written).await;
        sim.sleep(SECOND / 40).await;
    }
}

fn strike_at(step: &str, strikes_donor: bool, set_fault: fn(&SimMachine, bool)) {
    let (sim, written) = (Sim::new(0), Cell::new(0));
    sim.run(async {
        let mut shard = TestShard::start(&sim, 5, stack).await;
        for _ in 0..COUNTERS {
            write(&shard, 1, &written).await;
        }
        sim.sleep(2 * SECOND).await;
        shard.machine(5).kill();
        keep_writing(&sim, &shard, &written, 5).await;
        shard.restart(5).await;
        let striking = async {
            let donor = sim.next_mark("snapshot.chunk_lent").await;
            while sim.marked(step) == 0 {
                assert!(sim.elapsed() < 100 * SECOND, "no transfer came to {step}");
                sim.sleep(SECOND / 1000).await;
            }
            let victim = if strikes_donor { donor } else { shard.machine(5) };
            set_fault(&victim, true);
            victim
        };
        let (victim, ()) = futures::join!(striking, keep_writing(&sim, &shard, &written, 40));
        set_fault(&victim, false);

        // Only the stores' files, and the log that was not trimmed, are left.
        (1..=5).for_each(|node| shard.machine(node).lose_power());
        for node in 1..=5 {
            shard.restart(node).await;
        }
        for node in 2..=5 {
            shard.assert_same_contents(1, node).await;
        }
        for _ in 0..COUNTERS {
            write(&shard, 5, &written).await;
        }
    });
}

#[test]
fn a_disk_that_fills_at_any_step_of_a_transfer_loses_nothing() {
    for (step, strikes_donor) in STEPS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        strike_at(step, strikes_donor, SimMachine::set_disk_full);
    }
}

#[test]
fn a_disk_whose_syncs_fail_at_any_step_of_a_transfer_loses_nothing() {
    for (step, strikes_donor) in STEPS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        strike_at(step, strikes_donor, SimMachine::set_sync_failing);
    }
}
