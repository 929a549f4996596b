//! How long the log is kept for a replica that is away.

use std::time::Duration;

use bytes::Bytes;
use stratum_host::sim::Sim;
use stratum_host::{CatchUpBudget, Host};
use stratum_services::snapshot::Snapshot;
use stratum_services::trim::{Settings, Trim};
use stratum_stack::testing::TestShard;
use stratum_stack::{Abort, Database, Parts, Read, Stack, Txn};

const SECOND: Duration = Duration::from_secs(1);
const MIB: u64 = 1 << 20;

/// Adds up the lengths of its commands.
struct Sink;

impl Database for Sink {
    const NAME: &'static str = "sink";
    type Command = Bytes;
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, txn: &mut Txn, command: Bytes, _: &mut Vec<()>) -> Result<(), Abort<()>> {
        let before: usize = txn.get_value(b"length")?.unwrap_or(0);
        txn.put_value(b"length", &(before + command.len()));
        Ok(())
    }
}

/// n5 has just been killed, with all of the log flushed.
fn without_n5(absence_max: Option<Duration>, test: impl AsyncFnOnce(&Sim, TestShard)) {
    let stack = move |parts: Parts| {
        let trim = Trim::with(Settings { absence_max, ..Default::default() });
        Stack::over(parts).service(Snapshot::with(Default::default())).service(trim).serve(Sink)
    };
    let sim = Sim::new(0);
    sim.set_time_limit(7200 * SECOND);
    sim.run(async {
        let mut shard = TestShard::start(&sim, 5, stack).await;
        shard.measure_disks();
        write_for(&sim, &shard, 30, 100).await;
        sim.sleep(30 * SECOND).await;
        shard.machine(5).kill();
        test(&sim, shard).await;
    });
}

/// One entry a second.
async fn write_for(sim: &Sim, shard: &TestShard, seconds: u64, bytes: u64) {
    let command = Bytes::from(vec![0; bytes as usize]);
    for _ in 0..seconds {
        shard.database::<Sink>(1).propose(&command).await.unwrap().unwrap();
        sim.sleep(SECOND).await;
    }
}

fn entries_kept(shard: &TestShard) -> u64 {
    shard.log.tail() - shard.log.trimmed()
}

#[test]
fn a_replica_that_was_away_for_minutes_needs_no_snapshot() {
    without_n5(None, async |sim, mut shard| {
        write_for(sim, &shard, 900, 100_000).await;
        shard.restart(5).await;
        write_for(sim, &shard, 30, 100).await;
        shard.assert_same_contents(1, 5).await;
        assert_eq!((sim.marked("snapshot.installed"), sim.marked("stack.read_ahead")), (0, 1));
        assert!(entries_kept(&shard) < 20, "{}", entries_kept(&shard));
    });
}

#[test]
fn a_node_whose_budget_is_spent_still_catches_up_by_the_log_or_by_a_snapshot() {
    for (absence_max, snapshots) in [(None, 0), (Some(20 * SECOND), 1)] {
        without_n5(absence_max, async |sim, mut shard| {
            write_for(sim, &shard, 100, 100_000).await;
            shard.restart(5).await;
            let hosts = Vec::from_iter((1..=5).map(|node| shard.peers(node).host().clone()));
            let spend = |it: &Host| it.catch_up_budget().try_reserve(CatchUpBudget::BYTES);
            let _all = Vec::from_iter(hosts.iter().map(|it| spend(it).expect("none is in use")));
            write_for(sim, &shard, 30, 100).await;
            shard.assert_same_contents(1, 5).await;
            assert_eq!(sim.marked("snapshot.installed"), snapshots);
        });
    }
}

#[test]
fn the_log_is_given_up_after_a_gigabyte_or_an_hour_and_not_kept_again() {
    for (seconds, bytes) in [(1000, MIB), (3550, 100)] {
        without_n5(None, async |sim, shard| {
            write_for(sim, &shard, seconds, bytes).await;
            assert!(entries_kept(&shard) >= seconds, "{}", entries_kept(&shard));
            write_for(sim, &shard, 100, bytes).await;
            assert!(entries_kept(&shard) < 50, "{}", entries_kept(&shard));
        });
    }
}

/// The other three have room, so the shard's own quota would not notice.
#[test]
fn the_log_gives_way_before_the_smallest_disk_fills() {
    without_n5(None, async |sim, shard| {
        shard.machine(4).set_disk_size(250 * MIB);
        write_for(sim, &shard, 60, MIB).await;
        assert!(entries_kept(&shard) >= 60, "{}", entries_kept(&shard));
        write_for(sim, &shard, 100, MIB).await;
        assert!(entries_kept(&shard) < 50, "{}", entries_kept(&shard));
    });
}

#[test]
fn a_limit_in_time_holds_however_small_the_log_is() {
    without_n5(Some(60 * SECOND), async |sim, shard| {
        write_for(sim, &shard, 50, 100).await;
        assert!(entries_kept(&shard) >= 50, "{}", entries_kept(&shard));
        write_for(sim, &shard, 30, 100).await;
        assert!(entries_kept(&shard) < 20, "{}", entries_kept(&shard));
    });
}
