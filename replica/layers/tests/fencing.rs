//! An earlier holder of a lock cannot write after a later one has.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::fencing::{Fence, Fencing};
use stratum_layers::quota::{DiskPressure, Quota};
use stratum_layers::sessions::{SessionId, Sessions, WriteId};
use stratum_layers::split::{Fork, Split};
use stratum_layers::time::Time;
use stratum_services::reclaim::Reclaim;
use stratum_stack::testing::{Add, Counters, Overflow, TestShard};
use stratum_stack::{
    Abort, Attachments, Configurable, Configuration, Database, DatasetId, Description, FailureKind,
    Format, Parts, Place, Position, Priority, Sharded, Sharding, Slice, Stack, Tag, Txn,
};
use stratum_types::{LogId, NodeId};

const ONE: Add = Add { counter: 7, amount: 1 };

fn stack(parts: Parts) -> Stack {
    Stack::over(parts)
        .layer(Time::new)
        .layer(Batching::new)
        .layer(Sessions::new)
        .layer(Quota::new)
        .layer(Fencing::new)
        .service(Reclaim::new)
        .serve(Counters)
}

fn with_shard(test: impl AsyncFnOnce(&Sim, TestShard)) {
    let sim = Sim::new(1);
    sim.run(async { test(&sim, TestShard::start(&sim, 3, stack).await).await });
}

fn token(token: u64) -> Fence {
    Fence { lock: "deploy".into(), token }
}

/// Sends at once, and gives the new count.
fn add(
    shard: &TestShard,
    node: u32,
    fence: Fence,
) -> impl Future<Output = Result<u64, FailureKind>> + use<> {
    let sent = shard.database::<Counters>(node).propose(&ONE).with(fence).into_future();
    async { sent.await.map(Result::unwrap).map_err(|failure| failure.kind) }
}

#[test]
fn a_write_that_was_already_on_its_way_is_refused() {
    with_shard(async |sim, shard| {
        assert_eq!(add(&shard, 1, token(5)).await, Ok(1));
        shard.log.delay_appends(NodeId(1));
        let late = add(&shard, 1, token(5));
        sim.sleep(Duration::from_secs(1)).await;
        assert_eq!(add(&shard, 2, token(6)).await, Ok(2));
        shard.log.land_appends(NodeId(1));
        assert_eq!(late.await, Err(FailureKind::Superseded));
        assert_eq!(shard.contents(3).await, shard.contents(1).await);
    });
}

/// Sends a fence with no command, as the serving path does to each shard before a holder's first write.
async fn deliver(shard: &TestShard, fence: Fence) -> Result<(), FailureKind> {
    let (handle, attachments) = (shard.database::<Counters>(1), Attachments::default().with(fence));
    let [fence] = attachments.dataset_wide() else { panic!("a fence concerns its whole dataset") };
    let done =
        handle.apply_dataset_wide(DatasetId(1), fence, Priority::Cleanup, Default::default());
    done.await.map(drop).map_err(|failure| failure.kind)
}

#[test]
fn a_fence_with_no_command_raises_the_token_and_never_lowers_it() {
    with_shard(async |_, shard| {
        assert_eq!(deliver(&shard, token(6)).await, Ok(()));
        // This passes, so that a retry of a write that was in time still reaches its session.
        assert_eq!(deliver(&shard, token(5)).await, Ok(()));
        assert_eq!(add(&shard, 2, token(5)).await, Err(FailureKind::Superseded));
        assert_eq!(add(&shard, 2, token(6)).await, Ok(1));
    });
}

#[test]
fn other_locks_and_writes_with_no_fence_pass() {
    with_shard(async |_, shard| {
        assert_eq!(add(&shard, 1, token(6)).await, Ok(1));
        assert_eq!(add(&shard, 1, token(6)).await, Ok(2));
        assert_eq!(add(&shard, 1, Fence { lock: "other".into(), token: 1 }).await, Ok(3));
        assert_eq!(shard.database::<Counters>(1).propose(&ONE).await, Ok(Ok(4)));
    });
}

#[test]
fn a_rejected_command_still_shuts_out_earlier_holders() {
    with_shard(async |_, shard| {
        assert_eq!(add(&shard, 1, token(5)).await, Ok(1));
        let (counters, too_much) = (shard.database::<Counters>(1), Add { amount: u64::MAX, ..ONE });
        assert_eq!(counters.propose(&too_much).with(token(6)).await, Ok(Err(Overflow)));
        assert_eq!(add(&shard, 1, token(5)).await, Err(FailureKind::Superseded));
    });
}

#[test]
fn a_retry_of_a_write_that_was_in_time_gets_its_first_answer() {
    with_shard(async |sim, shard| {
        let session = SessionId::issue(&sim.host(), b"secret");
        let (counters, id) =
            (shard.database::<Counters>(1), WriteId { session, request: 1, settled_below: 0 });
        assert_eq!(counters.propose(&ONE).with(id).with(token(5)).await, Ok(Ok(1)));
        assert_eq!(add(&shard, 2, token(6)).await, Ok(2));
        assert_eq!(counters.propose(&ONE).with(id).with(token(5)).await, Ok(Ok(1)));
    });
}

#[test]
fn tokens_outlast_a_restart_and_a_time_switched_off() {
    with_shard(async |_, mut shard| {
        assert_eq!(add(&shard, 1, token(6)).await, Ok(1));
        shard.replica(1).switch("fencing", false).await.unwrap();
        assert_eq!(add(&shard, 1, token(5)).await, Err(FailureKind::Invalid));
        shard.replica(1).switch("fencing", true).await.unwrap();
        shard.restart(1).await;
        shard.contents(1).await;
        assert_eq!(add(&shard, 1, token(5)).await, Err(FailureKind::Superseded));
    });
}

#[test]
fn a_retry_gets_its_first_answer_though_the_layer_is_off_by_then() {
    with_shard(async |sim, shard| {
        let session = SessionId::issue(&sim.host(), b"secret");
        let counters = shard.database::<Counters>(1);
        let write = async |request| {
            let id = WriteId { session, request, settled_below: 0 };
            counters.propose(&ONE).with(id).with(token(5)).await.map_err(|it| it.kind)
        };
        assert_eq!(write(1).await, Ok(Ok(1)));
        shard.replica(1).switch("fencing", false).await.unwrap();
        assert_eq!(write(1).await, Ok(Ok(1)));
        assert_eq!(write(2).await, Err(FailureKind::Invalid));
        assert_eq!(counters.propose(&ONE).await, Ok(Ok(2)));
    });
}

/// A command is just the hash that it is for.
struct Spread;

impl Database for Spread {
    const NAME: &'static str = "sharded";
    const SHARDING: Sharding<Self::Command> = Sharding::of::<Self>();
    type Command = u64;
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, _: &mut Txn, _: u64, _: &mut Vec<()>) -> Result<(), Abort<()>> {
        Ok(())
    }

    fn describe(_: &u64) -> Description {
        Description { priority: Priority::Cleanup, ..Description::default() }
    }
}

impl Sharded for Spread {
    fn place_of(&hash: &u64) -> Option<Place> {
        (hash != NOWHERE).then_some(Place { dataset: DatasetId(1), hash })
    }

    fn hash_in_key(_: &[u8]) -> Option<(DatasetId, usize)> {
        None
    }
}

const NOWHERE: u64 = 0;

impl Configurable for Spread {
    type Settings = ();

    fn configure(_: DatasetId, (): ()) -> u64 {
        NOWHERE
    }

    fn discard(_: DatasetId) -> u64 {
        NOWHERE
    }
}

/// Writes to the first dataset, under a lock with a long name.
async fn write_under(
    shard: &TestShard,
    dataset: u32,
    lock: u32,
    token: u64,
) -> Result<(), FailureKind> {
    let fence = Fence::within(DatasetId(dataset), format!("{lock:1000}").as_bytes(), token);
    let outcome = shard.database::<Spread>(1).propose(&1).with(fence).await;
    outcome.map(Result::unwrap).map_err(|failure| failure.kind)
}

async fn locks(shard: &TestShard) -> usize {
    let tag = Tag::of("fencing").bytes();
    shard.contents(1).await.iter().filter(|(key, _)| key.starts_with(&tag)).count()
}

async fn on_a_small_disk(sim: &Sim) -> TestShard {
    let stack = |parts| stack(parts).layer_below("time", DiskPressure::new).serve(Spread);
    let mut shard = TestShard::start(sim, 1, stack).await;
    shard.machine(1).set_disk_size(2 << 20);
    shard.measure_disks();
    shard
}

/// Takes new locks until one is refused for want of space, and says how many it took.
async fn filled_with_locks(sim: &Sim) -> (TestShard, u32) {
    let (shard, mut taken) = (on_a_small_disk(sim).await, 0);
    while write_under(&shard, 1, taken, 1).await != Err(FailureKind::DiskFull) {
        taken += 1;
        assert!(taken < 2000, "nothing is refused");
        shard.store(1).flush().unwrap();
        sim.sleep(Duration::from_millis(100)).await;
    }
    (shard, taken)
}

#[test]
fn full_disks_take_a_delete_under_a_lock_that_is_new_to_the_shard() {
    let sim = Sim::new(1);
    sim.run(async {
        let (shard, mut locks) = (on_a_small_disk(&sim).await, 0..);
        // Two spells together take more locks than one may.
        for disk_bytes in [2 << 20, 4 << 20] {
            shard.machine(1).set_disk_size(disk_bytes);
            sim.sleep(Duration::from_secs(10)).await;
            let mut taken_when_full = 0;
            while taken_when_full < 40 {
                let lock = locks.next().unwrap();
                taken_when_full += u32::from(shard.is_disk_full(1));
                write_under(&shard, 1, lock, 2).await.expect("the delete is refused");
                assert_eq!(write_under(&shard, 1, lock, 1).await, Err(FailureKind::Superseded));
                shard.store(1).flush().unwrap();
                sim.sleep(Duration::from_millis(100)).await;
            }
        }
    });
}

#[test]
fn full_disks_take_no_new_lock_and_still_take_cleanup_under_a_known_one() {
    let sim = Sim::new(1);
    sim.run(async {
        let (shard, taken) = filled_with_locks(&sim).await;
        assert_eq!(locks(&shard).await, taken as usize + 1, "one row has their bytes");
        assert_eq!(deliver(&shard, token(1)).await, Err(FailureKind::DiskFull));
        assert_eq!(write_under(&shard, 1, 0, 2).await, Ok(()));
        assert_eq!(write_under(&shard, 1, 0, 1).await, Err(FailureKind::Superseded));
    });
}

#[test]
fn the_locks_of_a_dataset_go_with_it_also_if_an_old_build_dropped_it_and_the_layer_is_off() {
    let (sim, newest) = (Sim::new(1), Arc::new(Mutex::new(Format::First)));
    let build = newest.clone();
    sim.run(async {
        let stack = move |parts| stack(parts).newest_format(*build.lock()).serve(Spread);
        let mut shard = TestShard::start(&sim, 2, stack).await;
        let drop_dataset = async |shard: &TestShard, dataset| {
            let dropped = Configuration { is_dropped: true, ..Configuration::default() };
            shard.database::<Spread>(1).configure(DatasetId(dataset), dropped).await.unwrap();
            sim.sleep(Duration::from_secs(10)).await;
        };
        for (dataset, count) in [(1, 1), (2, 2000), (3, 1), (4, 10)] {
            join_all((0..count).map(|lock| write_under(&shard, dataset, lock, 5))).await;
        }
        assert_eq!(add(&shard, 1, token(5)).await, Ok(1));
        drop_dataset(&shard, 2).await;
        assert_eq!(locks(&shard).await, 2013);

        *newest.lock() = Format::Second;
        shard.replica(1).switch("fencing", false).await.unwrap();
        for node in 1..=2 {
            shard.restart(node).await;
        }
        sim.sleep(Duration::from_secs(10)).await;
        assert_eq!(locks(&shard).await, 13);
        shard.replica(1).switch("fencing", true).await.unwrap();
        drop_dataset(&shard, 4).await;
        // As from a node whose map is old.
        let _ = write_under(&shard, 4, 0, 6).await;
        assert_eq!(locks(&shard).await, 3);
        assert_eq!(write_under(&shard, 3, 0, 4).await, Err(FailureKind::Superseded));
        shard.assert_same_contents(1, 2).await;
    });
}

/// A lock may be named by a number, and its tokens are gone once a dataset of that ID is.
#[test]
fn a_lock_whose_name_is_a_dropped_datasets_lets_no_earlier_holder_in() {
    let sim = Sim::new(1);
    sim.run(async {
        let shard = TestShard::start(&sim, 1, |parts| stack(parts).serve(Spread)).await;
        let numbered = |token| Fence { lock: 1u32.to_be_bytes().to_vec().into(), token };
        assert_eq!(write_under(&shard, 1, 0, 1).await, Ok(()));
        assert_eq!(add(&shard, 1, numbered(6)).await, Ok(1));
        let dropped = Configuration { is_dropped: true, ..Configuration::default() };
        shard.database::<Spread>(1).configure(DatasetId(1), dropped).await.unwrap();
        sim.sleep(Duration::from_secs(10)).await;
        assert_eq!(add(&shard, 1, numbered(5)).await, Err(FailureKind::Invalid));
        // The dataset's own late write is still told to look at the map.
        assert_eq!(write_under(&shard, 1, 0, 1).await, Err(FailureKind::Moved));
    });
}

/// The new shard has not seen the later token, and may have applied this very write.
#[test]
fn a_shard_does_not_refuse_a_write_that_a_split_has_made_anothers() {
    let sim = Sim::new(1);
    sim.run(async {
        let stack = |parts| stack(parts).layer_below("batching", Split::new).serve(Spread);
        let shard = TestShard::start(&sim, 1, stack).await;
        let split = shard.replica(1).layer::<Split>().unwrap();
        let slices = vec![Slice { dataset: DatasetId(1), first_hash: 5, last_hash: u64::MAX }];
        split
            .fork(Fork { child: LogId(2), start: Position(1 << 40), slices, first_segment: None })
            .await
            .unwrap();
        split.go_on(split.until_forking().await.1);
        let sharded = shard.database::<Spread>(1);
        let write =
            async |hash, fence| sharded.propose(&hash).with(fence).await.map_err(|it| it.kind);
        assert_eq!(write(4, token(6)).await, Ok(Ok(())));
        assert_eq!(write(4, token(5)).await, Err(FailureKind::Superseded));
        assert_eq!(write(5, token(5)).await, Err(FailureKind::Moved));
    });
}
