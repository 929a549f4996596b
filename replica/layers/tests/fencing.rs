//! An earlier holder of a lock cannot write after a later one has.

use std::time::Duration;

use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::fencing::{Fence, Fencing};
use stratum_layers::quota::Quota;
use stratum_layers::sessions::{SessionId, Sessions, WriteId};
use stratum_layers::split::{Fork, Split};
use stratum_layers::time::Time;
use stratum_services::reclaim::Reclaim;
use stratum_stack::testing::{Add, Counters, Overflow, TestShard};
use stratum_stack::{
    Abort, Database, DatasetId, FailureKind, Parts, Place, Position, Slice, Stack, Txn,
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
struct Sharded;

impl Database for Sharded {
    const NAME: &'static str = "sharded";
    const IS_SHARDED: bool = true;
    type Command = u64;
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, _: &mut Txn, _: u64, _: &mut Vec<()>) -> Result<(), Abort<()>> {
        Ok(())
    }

    fn place_of(&hash: &u64) -> Option<Place> {
        Some(Place { dataset: DatasetId(1), hash })
    }
}

/// The new shard has not seen the later token, and may have applied this very write.
#[test]
fn a_shard_does_not_refuse_a_write_that_a_split_has_made_anothers() {
    let sim = Sim::new(1);
    sim.run(async {
        let stack = |parts| {
            stack(parts).layer_below("batching", Split::new).service(Reclaim::new).serve(Sharded)
        };
        let shard = TestShard::start(&sim, 1, stack).await;
        let split = shard.replica(1).layer::<Split>().unwrap();
        let slices = vec![Slice { dataset: DatasetId(1), first_hash: 5, last_hash: u64::MAX }];
        split.fork(Fork { child: LogId(2), start: Position(1 << 40), slices }).await.unwrap();
        split.go_on(split.until_forking().await.1);
        let sharded = shard.database::<Sharded>(1);
        let write =
            async |hash, fence| sharded.propose(&hash).with(fence).await.map_err(|it| it.kind);
        assert_eq!(write(4, token(6)).await, Ok(Ok(())));
        assert_eq!(write(4, token(5)).await, Err(FailureKind::Superseded));
        assert_eq!(write(5, token(5)).await, Err(FailureKind::Moved));
    });
}
