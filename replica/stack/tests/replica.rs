//! The player and the proposer, with no layers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use stratum_host::sim::Sim;
use stratum_stack::testing::{Add, Counters, Overflow, TestShard};
use stratum_stack::{
    Abort, Attachment, Caller, Condition, Database, Direction, FailureKind, Fault, Layer, Parts,
    Position, Read, Stack, Txn,
};
use stratum_store::{Buffered, MemoryStore};
use stratum_types::{ClientId, NodeId};

const ONE: Add = Add { counter: 7, amount: 1 };

/// Applies puts (`Some`) and deletes, then lists its keys from inside the transaction.
struct Lister;

impl Database for Lister {
    const NAME: &'static str = "lister";
    type Command = Vec<(u8, Option<u8>)>;
    type Reply = [Vec<(u8, u8)>; 2];
    type Rejection = ();
    type Event = ();

    fn apply(
        &self,
        txn: &mut Txn,
        changes: Self::Command,
        _: &mut Vec<()>,
    ) -> Result<Self::Reply, Abort<()>> {
        for (key, value) in changes {
            match value {
                Some(value) => txn.put(&[key], vec![value]),
                None => txn.delete(&[key]),
            }
        }
        let list = |direction| -> Result<Vec<_>, Fault> {
            txn.range(&[], None, direction)
                .map(|row| row.map(|(key, value)| (key[0], value[0])))
                .collect()
        };
        Ok([list(Direction::Forward)?, list(Direction::Backward)?])
    }
}

fn bare(parts: Parts) -> Stack {
    Stack::over(parts).serve(Counters).serve(Lister)
}

fn with_shard(test: impl AsyncFnOnce(Sim, TestShard) + 'static) {
    let sim = Sim::new(1);
    sim.clone().run(async move { test(sim.clone(), TestShard::start(&sim, 3, bare).await).await });
}

#[test]
fn a_write_through_one_replica_is_read_at_another() {
    with_shard(async |_, shard| {
        assert_eq!(shard.database::<Counters>(1).propose(&ONE).await, Ok(Ok(1)));
        let view = shard.database::<Counters>(2).read().await.unwrap();
        assert_eq!(Counters::get(&view, 7), Ok(1));
    });
}

#[test]
fn batches_that_are_written_behind_apply_are_seen_whole_and_give_the_same_rows_and_answers() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let buffered_on_one = |mut parts: Parts| {
            if parts.peers.me() == NodeId(1) {
                let host = parts.peers.host();
                let below = MemoryStore::open(host.disk(), "below").unwrap();
                parts.store = Arc::new(Buffered::new(host.clone(), below, 1 << 20));
            }
            bare(parts)
        };
        let shard = TestShard::start(&sim, 3, buffered_on_one).await;
        let lister = shard.database::<Lister>(1);
        // Each leaves a few keys as they were, and deletes so many that apply batches are short.
        let commands = Vec::from_iter((0..60u8).map(|round| {
            let changed = (0..200u8).filter(|key| key % 60 != round);
            Vec::from_iter(changed.map(|key| (key, (key % 3 == round % 3).then_some(round))))
        }));
        let (mut rows, mut states) = (std::collections::BTreeMap::new(), vec![Vec::new()]);
        for command in &commands {
            for &(key, value) in command {
                rows.remove(&key);
                rows.extend(value.map(|value| (key, value)));
            }
            states.push(Vec::from_iter(rows.clone()));
        }

        shard.log.set_cut_off(NodeId(1), true);
        for command in &commands[..50] {
            shard.database::<Lister>(2).propose(command).await.unwrap().unwrap();
        }
        shard.heal();
        let (mut status, mut seen) = (shard.replica(1).status(), 0);
        while seen < 50 {
            let view = lister.read_stale().unwrap();
            let found = view.range(&[], None, Direction::Forward).map(Result::unwrap);
            let found = Vec::from_iter(found.map(|(key, value)| (key[0], value[0])));
            seen += states[seen..].iter().position(|it| *it == found).expect("a whole state");
            let _ = lister.host().timeout(Duration::from_millis(1), status.changed()).await;
        }
        assert!(sim.marks()["store.wrote_behind"] > 10);

        let answers = join_all(commands[50..].iter().map(|it| lister.propose(it).into_future()));
        for (answer, state) in answers.await.into_iter().zip(&states[51..]) {
            assert_eq!(&answer.unwrap().unwrap()[0], state);
        }
        shard.assert_same_contents(1, 2).await;
    });
}

#[test]
fn readers_share_a_barrier_but_never_one_that_began_before_they_asked() {
    with_shard(async |sim, mut shard| {
        let counters = shard.database::<Counters>(2);
        counters.read().await.unwrap();
        // Each replica asks for one barrier as it starts, which must not be counted below.
        sim.sleep(Duration::from_millis(1)).await;
        assert_eq!(shard.log.barriers(), 3 + 1);
        let (before, read_all) =
            (shard.log.barriers(), || join_all((0..20).map(|_| counters.read())));
        shard.log.hold_barriers(true);
        let later = async {
            sim.sleep(Duration::from_millis(10)).await;
            shard.log.hold_barriers(false);
            read_all().await
        };
        let (early, late) = futures::join!(read_all(), later);
        assert!(early.iter().chain(&late).all(Result::is_ok));
        assert_eq!(shard.log.barriers() - before, 2);
        shard.restart(2).await;
        assert_eq!(counters.read().await.err().unwrap().kind, FailureKind::Unavailable);
    });
}

/// Has n2 apply many commands in one batch, and then commits one more.
async fn make_n2_busy<D: Database>(sim: &Sim, shard: &TestShard, command: &D::Command) {
    let database = shard.database::<D>(1);
    sim.sleep(Duration::from_secs(1)).await;
    shard.log.set_cut_off(NodeId(2), true);
    for _ in 0..20 {
        assert!(database.propose(command).await.is_ok());
    }
    shard.log.set_cut_off(NodeId(2), false);
    shard.contents(2).await;
    assert!(database.propose(command).await.is_ok());
    sim.sleep(Duration::from_millis(5)).await;
}

#[test]
fn a_busy_replica_applies_lazily_until_somebody_reads_writes_or_could_be_watching() {
    with_shard(async |sim, shard| {
        let (lister, nothing) = (shard.database::<Lister>(2), Vec::new());
        let is_behind = || lister.read_stale().unwrap().position() < shard.log.tail();
        make_n2_busy::<Lister>(&sim, &shard, &nothing).await;
        assert!(is_behind() && shard.replica(2).lag().is_zero());
        sim.sleep(Duration::from_millis(50)).await;
        assert!(!is_behind());

        for reads in [true, false] {
            make_n2_busy::<Lister>(&sim, &shard, &nothing).await;
            assert!(is_behind());
            let began = sim.elapsed();
            match reads {
                true => drop(lister.read().await.unwrap()),
                false => drop(lister.propose(&nothing).await.unwrap()),
            }
            assert!(!is_behind() && sim.elapsed() - began < Duration::from_millis(5));
        }

        make_n2_busy::<Counters>(&sim, &shard, &ONE).await;
        assert!(!is_behind());
    });
}

#[test]
fn a_steady_stream_of_reads_takes_few_barriers_and_none_waits_long() {
    with_shard(async |sim, shard| {
        let counters = shard.database::<Counters>(2);
        let read_after = async |pause| {
            sim.sleep(pause).await;
            let began = sim.elapsed();
            counters.read().await.unwrap();
            sim.elapsed() - began
        };
        // They come in threes, 20 in a millisecond.
        let pause = |read: u64| Duration::from_micros(read / 3 * 150);
        let waits = join_all((0..6000).map(|read| read_after(pause(read)))).await;
        assert!(shard.log.barriers() < 250, "{} in 300 ms", shard.log.barriers());
        assert!(waits.iter().all(|wait| *wait < Duration::from_millis(2)));
    });
}

#[test]
fn readers_who_wait_for_their_answers_are_not_held_back() {
    for readers in [1, 2, 8, 32] {
        with_shard(async move |sim, shard| {
            let (counters, began) = (shard.database::<Counters>(2), sim.elapsed());
            let pause = Duration::from_micros(300);
            let keep_reading = async || {
                for _ in 0..1000 {
                    counters.read().await.unwrap();
                    sim.sleep(pause).await;
                }
            };
            join_all((0..readers).map(|_| keep_reading())).await;
            let took = sim.elapsed() - began;
            assert!(took < 1100 * pause, "{readers} readers took {took:?}");
        });
    }
}

#[test]
fn a_rejection_takes_back_only_its_own_writes_and_events() {
    with_shard(async |_, shard| {
        let counters = shard.database::<Counters>(1);
        let feed = counters.feed();
        let adds = [ONE, Add { amount: u64::MAX, ..ONE }, ONE];
        let answers = join_all(adds.map(|add| counters.propose(&add).into_future()));
        assert_eq!(answers.await, [Ok(Ok(1)), Ok(Err(Overflow)), Ok(Ok(2))]);
        let runs = std::iter::from_fn(|| feed.try_next());
        assert_eq!(runs.flat_map(|run| run.events.to_vec()).collect::<Vec<_>>(), [ONE, ONE]);
    });
}

#[test]
fn a_range_shows_the_transactions_writes_and_no_other_keyspace() {
    with_shard(async |_, shard| {
        shard.database::<Counters>(1).propose(&ONE).await.unwrap().unwrap();
        let lister = shard.database::<Lister>(1);
        lister.propose(&vec![(1, Some(1)), (3, Some(3)), (5, Some(5))]).await.unwrap().unwrap();
        let changes = vec![(0, Some(0)), (1, None), (2, None), (3, Some(9)), (255, Some(7))];
        let [forward, mut backward] = lister.propose(&changes).await.unwrap().unwrap();
        backward.reverse();
        assert_eq!(forward, [(0, 0), (3, 9), (5, 5), (255, 7)]);
        assert_eq!(forward, backward);
    });
}

#[test]
fn a_restarted_or_damaged_replica_plays_the_log_again() {
    with_shard(async |sim, mut shard| {
        shard.database::<Counters>(1).propose(&ONE).await.unwrap().unwrap();
        shard.restart(2).await;
        let damaged = shard.database::<Counters>(3);
        damaged.report(Fault::Damaged("a test says so".into()));
        assert!(damaged.read_stale().is_err());
        assert_eq!(shard.contents(2).await, shard.contents(1).await);
        assert_eq!(shard.contents(3).await, shard.contents(1).await);
        assert!(sim.marks().contains_key("stack.replayed_from_the_start"));
    });
}

#[test]
fn a_damaged_store_stays_condemned_across_a_restart() {
    with_shard(async |sim, mut shard| {
        let counters = shard.database::<Counters>(1);
        counters.propose(&ONE).await.unwrap().unwrap();
        shard.log.trim(Position(1));
        counters.report(Fault::Damaged("a test says so".into()));
        sim.host().sleep(Duration::from_secs(1)).await;
        shard.restart(1).await;
        sim.host().sleep(Duration::from_secs(1)).await;
        let condition = shard.replica(1).status().borrow().condition().clone();
        assert!(
            matches!(condition, Condition::NeedsSnapshot { cause, .. } if cause.to_string() == "a test says so")
        );
    });
}

#[test]
fn a_replica_that_is_ahead_of_its_log_stops() {
    with_shard(async |sim, shard| {
        let counters = shard.database::<Counters>(1);
        counters.propose(&ONE).await.unwrap().unwrap();
        shard.log.lose_last_entry();
        assert!(counters.read().await.is_err());
        sim.host().sleep(Duration::from_secs(1)).await;
        assert!(matches!(shard.replica(1).status().borrow().condition(), Condition::Halted(_)));
    });
}

#[test]
fn commands_that_wait_are_refused_when_the_log_goes_down_or_too_many_wait() {
    with_shard(async |sim, shard| {
        let counters = shard.database::<Counters>(1);
        shard.log.delay_appends(NodeId(1));
        (0..10).for_each(|_| counters.propose(&ONE).then(drop));
        sim.host().sleep(Duration::from_millis(10)).await;
        let waiting = counters.propose(&ONE).into_future();
        (0..40_000).for_each(|_| counters.propose(&ONE).then(drop));
        assert_eq!(counters.propose(&ONE).await.unwrap_err().kind, FailureKind::Overloaded);
        shard.isolate(1);
        assert_eq!(waiting.await.unwrap_err().kind, FailureKind::Unavailable);
    });
}

#[test]
fn commands_that_cannot_be_refused_wait_once_and_are_dropped_if_their_callers_go() {
    with_shard(async |sim, shard| {
        let counters = shard.database::<Counters>(1);
        let add = |client| counters.propose(&ONE).by(ClientId(client));
        shard.log.delay_appends(NodeId(1));
        for _ in 0..20 {
            add(0).then(drop);
            sim.host().sleep(Duration::from_millis(10)).await;
        }
        let (stays, leaves) = (Caller::default(), Caller::default());
        let crowd =
            Vec::from_iter((0..60_000).map(|it| add(it / 10).waiting(&stays).into_future()));
        let left = add(1).waiting(&leaves).into_future();
        let (light, first) = (add(70_000).into_future(), add(1).first().into_future());
        let (now, second) = (counters.host().now(), Duration::from_secs(1));
        let hasty = add(70_001).between(now, now + 3 * second).await;
        assert_eq!(hasty.unwrap_err().kind, FailureKind::Overloaded);
        assert!((2 * second..3 * second).contains(&(counters.host().now() - now)));
        drop(leaves);
        assert_eq!(left.await.unwrap_err().kind, FailureKind::Unavailable);

        shard.log.land_appends(NodeId(1));
        assert!(first.await.unwrap().unwrap() <= 21);
        assert!(light.await.unwrap().unwrap() < 30_000);
        for answer in crowd {
            answer.await.unwrap().unwrap();
        }
        assert_eq!(add(0).await.unwrap().unwrap(), 60_023);
    });
}

#[test]
fn a_small_command_overtakes_those_that_give_way() {
    with_shard(async |sim, shard| {
        let counters = shard.database::<Counters>(1);
        counters.propose(&ONE).await.unwrap().unwrap();
        shard.log.delay_appends(NodeId(1));
        let mut bulky = Vec::new();
        for _ in 0..10 {
            bulky.push(counters.propose(&ONE).giving_way_above(0).into_future());
            sim.host().sleep(Duration::from_millis(5)).await;
        }
        let small = counters.propose(&ONE).into_future();
        sim.host().sleep(Duration::from_millis(5)).await;
        shard.log.land_appends(NodeId(1));
        assert_eq!(small.await, Ok(Ok(4)), "only two were let ahead of it");
        assert_eq!(bulky.pop().unwrap().await, Ok(Ok(12)));
    });
}

#[test]
fn commands_that_give_way_wait_while_other_shards_fill_the_nodes_window() {
    with_shard(async |sim, shard| {
        let counters = shard.database::<Counters>(1);
        counters.propose(&ONE).await.unwrap().unwrap();
        let others =
            shard.peers(1).host().ask_for_share(ClientId(9), 1 << 30, 0, &Default::default());
        let bulky = counters.propose(&ONE).giving_way_above(0).into_future();
        sim.sleep(Duration::from_millis(100)).await;
        assert_eq!(counters.propose(&ONE).await, Ok(Ok(2)));
        drop(others);
        assert_eq!(bulky.await, Ok(Ok(3)));
    });
}

struct Absent;

impl Layer for Absent {
    const NAME: &'static str = "absent";
    type Header = ();
}

impl Attachment for Absent {
    type Layer = Self;

    fn into_header(self) {}
}

#[test]
fn a_command_for_a_missing_layer_is_refused() {
    with_shard(async |_, shard| {
        let refused = shard.database::<Counters>(1).propose(&ONE).with(Absent).await;
        assert_eq!(refused.unwrap_err().kind, FailureKind::Invalid);
        assert_eq!(shard.log.tail(), Position::ZERO);
    });
}

/// Another node's write waits for all that is ahead of it in the log.
#[test]
fn a_flood_of_writes_keeps_little_in_flight_while_the_log_is_late() {
    const COMMAND_BYTES: usize = 400_000;
    let sim = Sim::new(1);
    sim.run(async {
        let shard = TestShard::start(&sim, 1, |parts| Stack::over(parts).serve(Sink)).await;
        let sink = shard.database::<Sink>(1);
        sink.propose(&Bytes::new()).await.unwrap().unwrap();
        for _ in 0..5 {
            shard.log.delay_appends(NodeId(1));
            let command = Bytes::from(vec![0; COMMAND_BYTES]);
            (0..10).for_each(|_| sink.propose(&command).then(drop));
            sim.sleep(Duration::from_millis(200)).await;
            let before = shard.log.tail();
            shard.log.land_appends(NodeId(1));
            let in_flight_bytes = (shard.log.tail() - before) as usize * COMMAND_BYTES;
            assert!((1..2 << 20).contains(&in_flight_bytes), "{in_flight_bytes}");
        }
    });
}

/// Takes any bytes, and keeps none.
struct Sink;

impl Database for Sink {
    const NAME: &'static str = "sink";
    type Command = Bytes;
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, _: &mut Txn, _: Bytes, _: &mut Vec<()>) -> Result<(), Abort<()>> {
        Ok(())
    }
}
