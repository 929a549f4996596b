use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_host::sim::Sim;
use stratum_layers::split::{Fork, Split};
use stratum_services::reclaim::Reclaim;
use stratum_services::snapshot::{self, Snapshot};
use stratum_services::trim::{self, Trim};
use stratum_stack::testing::{Add, Counters, TestShard};
use stratum_stack::{
    Abort, Context, Database, DatasetId, Fault, Layer, Parts, Position, Roles, Slice, Stack, Txn,
};
use stratum_store::{Buffered, MemoryStore};
use stratum_types::{LogId, NodeId};

const SECOND: Duration = Duration::from_secs(1);

/// A replica that is away for over 10 s needs a snapshot.
fn eager_trim() -> trim::Settings {
    trim::Settings { flush_every: SECOND, absence_max: Some(10 * SECOND), ..Default::default() }
}

/// A transfer takes some seconds, so that faults can land in the middle of one.
fn stack(parts: Parts) -> Stack {
    let slow =
        snapshot::Settings { bytes_per_second_max: 500, chunk_bytes: 100, ..Default::default() };
    let eager = eager_trim();
    Stack::over(parts).service(Snapshot::with(slow)).service(Trim::with(eager)).serve(Counters)
}

fn with_five_replicas(test: impl AsyncFn(&Sim, TestShard) + Copy + 'static) {
    for seed in 0..5 {
        let sim = Sim::new(seed);
        sim.clone().run(async move { test(&sim, TestShard::start(&sim, 5, stack).await).await });
    }
}

async fn write_for(sim: &Sim, shard: &TestShard, seconds: u64) {
    for counter in 0..seconds * 10 {
        shard.database::<Counters>(1).propose(&Add { counter, amount: 1 }).await.unwrap().unwrap();
        sim.host().sleep(SECOND / 10).await;
    }
}

/// Leaves n5 just restarted, empty and behind the trim point.
async fn strand_n5(sim: &Sim, shard: &mut TestShard) {
    shard.machine(5).wipe();
    write_for(sim, shard, 20).await;
    assert!(shard.log.trimmed() > Position::ZERO, "a dead replica held trimming back");
    shard.restart(5).await;
}

fn installs(sim: &Sim) -> u64 {
    sim.marks().get("snapshot.installed").copied().unwrap_or(0)
}

#[test]
fn what_is_trimmed_survives_a_loss_of_power_everywhere() {
    with_five_replicas(async |sim, mut shard| {
        write_for(sim, &shard, 5).await;
        let before = shard.contents(1).await;
        assert!(shard.log.trimmed() > Position::ZERO);
        (1..=5).for_each(|node| shard.machine(node).lose_power());
        for node in 1..=5 {
            shard.restart(node).await;
            assert_eq!(shard.contents(node).await, before);
        }
        assert_eq!(installs(sim), 0);
    });
}

/// Takes commands of any size.
struct Sink;

impl Database for Sink {
    const NAME: &'static str = "sink";
    type Command = String;
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, _: &mut Txn, _: String, _: &mut Vec<()>) -> Result<(), Abort<()>> {
        Ok(())
    }
}

#[test]
fn a_busy_replica_that_is_restarted_often_still_flushes() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let mut shard = TestShard::start(&sim, 1, |parts| stack(parts).serve(Sink)).await;
        let command = "x".repeat(200_000);
        for _ in 0..3 {
            let began = sim.host().now();
            while sim.host().now() - began < 2 * SECOND {
                shard.database::<Sink>(1).propose(&command).await.unwrap().unwrap();
                sim.host().sleep(SECOND / 100).await;
            }
            shard.restart(1).await;
        }
        assert!(shard.log.trimmed() > Position::ZERO, "each start replays the whole log");
    });
}

#[test]
fn a_log_that_is_trimmed_to_a_busy_stores_drains_survives_a_loss_of_power() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let buffered = |parts: Parts| {
            let host = parts.peers.host().clone();
            let below = MemoryStore::open(host.disk(), "below").unwrap();
            let store = Arc::new(Buffered::new(host, below, 4 << 10));
            stack(Parts { store, ..parts }).serve(Sink)
        };
        let mut shard = TestShard::start(&sim, 1, buffered).await;
        let (command, mut counter) = ("x".repeat(200_000), 0);
        for _ in 0..3 {
            let (began, trimmed) = (sim.host().now(), shard.log.trimmed());
            while sim.host().now() - began < 3 * SECOND {
                shard.database::<Sink>(1).propose(&command).await.unwrap().unwrap();
                counter += 1;
                let counters = shard.database::<Counters>(1);
                counters.propose(&Add { counter, amount: 1 }).await.unwrap().unwrap();
            }
            assert!(shard.log.trimmed() > trimmed);
            let before = shard.contents(1).await;
            shard.machine(1).lose_power();
            shard.restart(1).await;
            assert_eq!(shard.contents(1).await, before);
        }
        assert!(sim.marks().contains_key("trim.followed_drain"));
    });
}

#[test]
fn nothing_is_trimmed_on_the_word_of_a_minority() {
    with_five_replicas(async |sim, shard| {
        (3..=5).for_each(|node| shard.machine(node).kill());
        write_for(sim, &shard, 30).await;
        assert_eq!(shard.log.trimmed(), Position::ZERO);
    });
}

#[test]
fn a_fork_stops_each_replica_until_it_is_made_and_is_not_trimmed_away_before_its_release() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let mut shard =
            TestShard::start(&sim, 5, |parts| stack(parts).layer(Split::new).service(Reclaim::new))
                .await;
        let split = |shard: &TestShard, node| shard.replica(node).layer::<Split>().unwrap();
        let slices = vec![Slice { dataset: DatasetId(1), first_hash: 5, last_hash: 9 }];
        let child = LogId(2);
        split(&shard, 1)
            .fork(Fork { child, start: Position(1 << 40), slices, first_segment: None })
            .await
            .unwrap();
        sim.host().sleep(5 * SECOND).await;
        shard.restart(5).await;
        for node in 1..=5 {
            sim.host().sleep(SECOND).await;
            let (_, position) = split(&shard, node).until_forking().await;
            split(&shard, node).go_on(position);
        }
        write_for(&sim, &shard, 10).await;
        assert_eq!(shard.log.trimmed(), Position::ZERO);

        split(&shard, 1).release(child).await.unwrap();
        write_for(&sim, &shard, 10).await;
        assert!(shard.log.trimmed() > Position(100));
    });
}

#[test]
fn one_snapshot_is_enough_while_the_log_moves_on() {
    with_five_replicas(async |sim, mut shard| {
        strand_n5(sim, &mut shard).await;
        write_for(sim, &shard, 20).await;
        assert_eq!(shard.contents(5).await, shard.contents(1).await);
        assert_eq!(installs(sim), 1);
    });
}

/// Its node would take it to be stuck, and it would refuse its clients until the next entry came.
#[test]
fn a_snapshot_at_the_end_of_an_idle_log_leaves_no_lag() {
    with_five_replicas(async |sim, shard| {
        // It is cut off while it is behind.
        shard.machine(5).set_isolated_work_hung(true);
        write_for(sim, &shard, 1).await;
        shard.isolate(5);
        shard.machine(5).set_isolated_work_hung(false);
        write_for(sim, &shard, 20).await;
        shard.heal();
        sim.sleep(60 * SECOND).await;
        assert_eq!((installs(sim), shard.replica(5).lag()), (1, Duration::ZERO));
    });
}

#[test]
fn a_transfer_resumes_after_a_cut() {
    with_five_replicas(async |sim, mut shard| {
        strand_n5(sim, &mut shard).await;
        sim.host().sleep(SECOND).await;
        sim.isolate("n5");
        sim.host().sleep(SECOND * 3).await;
        sim.heal_all();
        assert_eq!(shard.contents(5).await, shard.contents(1).await);
        assert!(sim.marks().contains_key("snapshot.resumed"));
    });
}

#[test]
fn a_transfer_survives_the_death_of_either_side() {
    with_five_replicas(async |sim, mut shard| {
        strand_n5(sim, &mut shard).await;
        sim.host().sleep(SECOND).await;
        shard.restart(5).await;
        sim.host().sleep(SECOND).await;
        assert_eq!(installs(sim), 0);
        (2..=4).for_each(|donor| shard.machine(donor).kill());
        assert_eq!(shard.contents(5).await, shard.contents(1).await);
    });
}

#[test]
fn a_damaged_replica_rebuilds_from_a_peer() {
    with_five_replicas(async |sim, shard| {
        write_for(sim, &shard, 5).await;
        shard.database::<Counters>(2).report(Fault::Damaged("a test says so".into()));
        assert_eq!(shard.contents(2).await, shard.contents(1).await);
        assert_eq!(installs(sim), 1);
    });
}

/// Lets n5 apply three entries a second.
struct SlowN5(Context<Self>, Mutex<(Position, Instant)>);

impl Layer for SlowN5 {
    const NAME: &'static str = "slow";
    type Header = ();

    fn roles(roles: &mut Roles<Self>) {
        roles.holds_apply(Self::hold);
    }
}

/// Its roles.
impl SlowN5 {
    fn hold(&self, position: Position) -> Option<Instant> {
        let (now, mut held) = (self.0.host().now(), self.1.lock());
        if held.0 != position {
            *held = (position, now + SECOND / 3);
        }
        Some(held.1).filter(|&until| now < until && self.0.me() == NodeId(5))
    }
}

#[test]
fn a_replica_that_is_slower_than_the_log_skips_ahead_and_does_not_hold_it_all() {
    fn stack(parts: Parts) -> Stack {
        let catch_up_max = 5 * SECOND;
        let trim = trim::Settings { flush_every: SECOND, catch_up_max, ..Default::default() };
        let stack = Stack::over(parts).service(Snapshot::with(snapshot::Settings::default()));
        stack.service(Trim::with(trim)).layer(|it| SlowN5(it, Mutex::default())).serve(Counters)
    }

    let sim = Sim::new(0);
    sim.clone().run(async move {
        let shard = TestShard::start(&sim, 5, stack).await;
        for _ in 0..10 {
            write_for(&sim, &shard, 10).await;
            assert!(shard.log.tail() - shard.log.trimmed() < 150, "15 s of the log is kept");
        }
        assert!(installs(&sim) > 1);
    });
}

/// Takes 20 s over a donor's state, and then passes it or not.
struct SlowAudit(Context<Self>, bool);

impl Layer for SlowAudit {
    const NAME: &'static str = "slow_audit";
    type Header = ();

    fn roles(roles: &mut Roles<Self>) {
        roles.examines(|audit: Arc<Self>| async move {
            audit.0.host().sleep(20 * SECOND).await;
            audit.1.then_some(()).ok_or_else(|| "a test says so".to_owned())
        });
    }
}

#[test]
fn rounds_go_on_during_the_audit_and_nothing_is_installed_unless_it_passes() {
    for passes in [true, false] {
        let stack = move |parts: Parts| {
            let stack = Stack::over(parts).service(Snapshot::with(Default::default()));
            let stack = stack.service(Trim::with(eager_trim()));
            stack.layer(move |it| SlowAudit(it, passes)).serve(Counters)
        };
        let sim = Sim::new(0);
        sim.run(async {
            let mut shard = TestShard::start(&sim, 5, stack).await;
            strand_n5(&sim, &mut shard).await;
            write_for(&sim, &shard, 15).await;
            assert_eq!((sim.marked("snapshot.increment_absorbed"), installs(&sim)), (1, 0));
            write_for(&sim, &shard, 60).await;
            assert_eq!(installs(&sim), u64::from(passes));
        });
    }
}

/// Holds each increment up for 7 s, as a flush that waits for a compaction does.
struct SlowIncrements(Context<Self>);

impl Layer for SlowIncrements {
    const NAME: &'static str = "slow_increments";
    type Header = ();

    fn roles(roles: &mut Roles<Self>) {
        roles.examines_writes(|layer: Arc<Self>| async move {
            layer.0.host().sleep(7 * SECOND).await;
            Ok(())
        });
    }
}

#[test]
fn rounds_go_on_though_the_donor_takes_seconds_to_cut_one() {
    let stack = |parts: Parts| {
        let slow = snapshot::Settings { bytes_per_second_max: 500, ..Default::default() };
        let stack = Stack::over(parts).service(Snapshot::with(slow));
        stack.service(Trim::with(eager_trim())).layer(SlowIncrements).serve(Counters)
    };
    let sim = Sim::new(0);
    sim.run(async {
        let mut shard = TestShard::start(&sim, 5, stack).await;
        strand_n5(&sim, &mut shard).await;
        for _ in 0..3000 {
            let add = Add { counter: 0, amount: 1 };
            shard.database::<Counters>(1).propose(&add).await.unwrap().unwrap();
            sim.sleep(SECOND / 100).await;
        }
        assert!(sim.marked("snapshot.increment_absorbed") > 0);
    });
}

#[test]
fn a_transfer_that_outlasts_the_time_for_catching_up_still_ends() {
    is_fetched_once_at(200, 5 * SECOND);
}

#[test]
fn a_transfer_that_outlasts_it_dozens_of_times_still_ends() {
    is_fetched_once_at(50, SECOND);
}

fn is_fetched_once_at(bytes_per_second_max: u64, catch_up_max: Duration) {
    let stack = move |parts: Parts| {
        let slow =
            snapshot::Settings { bytes_per_second_max, chunk_bytes: 100, ..Default::default() };
        let trim = trim::Settings { catch_up_max, ..eager_trim() };
        Stack::over(parts).service(Snapshot::with(slow)).service(Trim::with(trim)).serve(Counters)
    };

    let sim = Sim::new(0);
    sim.clone().run(async move {
        let mut shard = TestShard::start(&sim, 5, stack).await;
        strand_n5(&sim, &mut shard).await;
        for _ in 0..15 {
            write_for(&sim, &shard, 20).await;
        }
        let is_playing = shard.database::<Counters>(5).read_stale().is_ok();
        assert!(is_playing && installs(&sim) == 1, "{} installs, in vain", installs(&sim));
    });
}

#[test]
fn receivers_take_turns_at_a_donor_and_those_that_stall_lose_theirs() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let mut shard = TestShard::start(&sim, 9, stack).await;
        (2..=9).for_each(|node| shard.machine(node).wipe());
        write_for(&sim, &shard, 20).await;
        shard.log.trim(shard.log.tail());
        for node in 2..=9 {
            shard.restart(node).await;
            sim.sleep(SECOND / 2).await;
            if node <= 5 {
                shard.machine(node).set_disk_latency(SECOND * 1000..SECOND * 1001);
            }
        }
        let received = sim.marked("snapshot.chunk_received");
        sim.sleep(SECOND * 3).await;
        assert_eq!(sim.marked("snapshot.chunk_received"), received, "the first four have it");
        sim.sleep(SECOND * 60).await;
        assert_eq!(installs(&sim), 4);
    });
}
