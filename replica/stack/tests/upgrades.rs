//! What a replica does for a rolling upgrade: it leaves tidily, and stops at what it cannot read.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::sim::Sim;
use stratum_stack::testing::{Add, Counters, Overflow, TestShard};
use stratum_stack::{
    Abort, Condition, Database, FailureKind, Format, Parts, Stack, Tag, Txn, Urgency,
};
use stratum_types::{NodeId, wire};

const ONE: Add = Add { counter: 7, amount: 1 };

#[derive(Clone, Copy, Serialize)]
struct Ticket([u8; 8], u64);

/// An [`Add`] that has gained a field: a bonus.
#[derive(Serialize, Deserialize)]
struct NewerAdd(u64, u64, u64);

struct NewerCounters;

impl Database for NewerCounters {
    const NAME: &'static str = Counters::NAME;
    type Command = NewerAdd;
    type Reply = u64;
    type Rejection = Overflow;
    type Event = Add;

    fn apply(
        &self,
        txn: &mut Txn,
        NewerAdd(counter, amount, bonus): NewerAdd,
        events: &mut Vec<Add>,
    ) -> Result<u64, Abort<Overflow>> {
        Counters.apply(txn, Add { counter, amount: amount + bonus }, events)
    }
}

async fn start(sim: &Sim) -> TestShard {
    TestShard::start(sim, 1, |parts| Stack::over(parts).serve(Counters)).await
}

async fn why_halted(shard: &TestShard) -> String {
    let mut status = shard.replica(1).status();
    match status
        .wait_for(|now| matches!(now.condition(), Condition::Halted(_)))
        .await
        .unwrap()
        .condition()
    {
        Condition::Halted(why) => why.clone(),
        _ => unreachable!(),
    }
}

#[test]
fn an_entry_of_a_newer_build_stops_the_replica_and_is_not_skipped() {
    let (ticket, known) = (Ticket([0; 8], 1), Tag::of(Counters::NAME));
    let new_database = wire::encode(&(ticket, Tag::of("graph"), ONE));
    let new_field = wire::encode(&(ticket, known, NewerAdd(7, 1, 5)));
    let appended = wire::encode(&(ticket, known, ONE, 5u8));
    for entry in [new_database, new_field, appended] {
        let sim = Sim::new(1);
        sim.run(async {
            let shard = start(&sim).await;
            let log = shard.log.at(NodeId(1));
            for entry in [entry, wire::encode(&(ticket, known, ONE))] {
                log.append(entry, Urgency::Normal, Box::new(drop));
            }
            assert!(why_halted(&shard).await.contains("upgrade this node"));
            let stored = shard.store(1).snapshot();
            assert_eq!(stored.range(&[], &[0xff], stratum_stack::Direction::Forward).count(), 0);
        });
    }
}

#[test]
fn a_field_comes_in_node_by_node_and_an_old_replica_stops_at_its_first_use() {
    let (sim, is_upgraded) = (Sim::new(1), Arc::new(AtomicBool::new(false)));
    let first_is_upgraded = is_upgraded.clone();
    let build = move |parts: Parts| match parts.peers.me().0 > 1 || first_is_upgraded.load(Relaxed)
    {
        true => Stack::over(parts).serve(NewerCounters),
        false => Stack::over(parts).serve(Counters),
    };
    sim.run(async {
        let mut shard = TestShard::start(&sim, 3, build).await;
        let newer = shard.database::<NewerCounters>(2);
        assert_eq!(shard.database::<Counters>(1).propose(&ONE).await, Ok(Ok(1)));
        assert_eq!(newer.propose(&NewerAdd(7, 1, 0)).await, Ok(Ok(2)));
        assert_eq!(shard.contents(1).await, shard.contents(2).await);

        assert_eq!(newer.propose(&NewerAdd(7, 1, 10)).await, Ok(Ok(13)));
        assert!(why_halted(&shard).await.contains("a field that this build lacks"));

        is_upgraded.store(true, Relaxed);
        shard.restart(1).await;
        assert_eq!(shard.contents(1).await, shard.contents(2).await);
    });
}

#[test]
fn a_row_of_a_newer_build_stops_the_replica_and_is_not_taken_for_damage() {
    let sim = Sim::new(1);
    sim.run(async {
        let mut shard = start(&sim).await;
        let key = [&Tag::of(Counters::NAME).bytes()[..], &ONE.counter.to_be_bytes()].concat();
        let row = wire::encode(&(3u64, wire::Appended(true)));
        shard.store(1).write(&mut [(&key[..], Some(&row[..]))].into_iter()).unwrap();
        shard.store(1).flush().unwrap();
        shard.restart(1).await;
        shard.database::<Counters>(1).propose(&ONE).then(drop);
        assert!(why_halted(&shard).await.contains("a newer build wrote a row"));
        assert_eq!(shard.store(1).snapshot().get(&key).unwrap(), Some(row));
    });
}

#[test]
fn a_store_in_a_newer_format_is_refused_and_left_alone() {
    let sim = Sim::new(1);
    sim.run(async {
        let mut shard = start(&sim).await;
        let key = [&Tag::of("player").bytes()[..], b"format"].concat();
        let format: Bytes = wire::encode(&99u32);
        shard.store(1).write(&mut [(&key[..], Some(&format[..]))].into_iter()).unwrap();
        shard.store(1).flush().unwrap();
        shard.restart(1).await;
        assert!(why_halted(&shard).await.contains("format 99"));
        assert_eq!(shard.store(1).snapshot().get(&key).unwrap(), Some(format));
    });
}

/// Three replicas, each of which starts with the old build until its number is in the set.
async fn start_old(sim: &Sim) -> (TestShard, Arc<Mutex<BTreeSet<u32>>>) {
    let upgraded = Arc::new(Mutex::new(BTreeSet::new()));
    let new = upgraded.clone();
    let build = move |parts: Parts| {
        let is_new = new.lock().contains(&parts.peers.me().0);
        let newest = if is_new { Format::NEWEST } else { Format::PREVIOUS };
        Stack::over(parts).newest_format(newest).serve(Counters)
    };
    let shard = TestShard::start(sim, 3, build).await;
    shard.log.set_cluster_format(Format::PREVIOUS);
    (shard, upgraded)
}

/// The format that a command through this node leaves its shard in.
async fn format_after_a_command(shard: &TestShard, node: u32) -> Format {
    shard.database::<Counters>(node).propose(&ONE).await.unwrap().unwrap();
    shard.replica(node).status().borrow().view().unwrap().format()
}

#[test]
fn a_new_shard_applies_its_first_command_in_the_newest_format() {
    let sim = Sim::new(1);
    sim.run(async {
        let shard = TestShard::start(&sim, 3, |parts| Stack::over(parts).serve(Counters)).await;
        assert_eq!(format_after_a_command(&shard, 1).await, Format::NEWEST);
        shard.assert_same_contents(1, 3).await;
    });
}

#[test]
fn a_shard_keeps_its_format_until_the_cluster_has_a_newer_one() {
    let sim = Sim::new(1);
    sim.run(async {
        let (mut shard, upgraded) = start_old(&sim).await;
        for node in 1..=3 {
            upgraded.lock().insert(node);
            shard.restart(node).await;
            sim.host().sleep(Duration::from_secs(60)).await;
            assert_eq!(format_after_a_command(&shard, 1).await, Format::PREVIOUS);
            shard.assert_same_contents(1, 3).await;
        }
        for format in [Format::PREVIOUS, Format::NEWEST] {
            shard.log.set_cluster_format(format);
            assert_eq!(format_after_a_command(&shard, 1).await, format);
            shard.assert_same_contents(1, 3).await;
        }
    });
}

#[test]
fn a_shard_of_the_first_format_leaves_it_with_its_next_command_though_a_replica_is_down() {
    let sim = Sim::new(1);
    sim.run(async {
        let newest = Arc::new(Mutex::new(Format::First));
        let build = newest.clone();
        let build = move |parts| Stack::over(parts).newest_format(*build.lock()).serve(Counters);
        let mut shard = TestShard::start(&sim, 3, build).await;
        shard.log.set_cluster_format(Format::First);
        assert_eq!(format_after_a_command(&shard, 2).await, Format::First);
        shard.isolate(1);
        *newest.lock() = Format::NEWEST;
        for node in [2, 3] {
            shard.restart(node).await;
        }
        assert_eq!(format_after_a_command(&shard, 2).await, Format::OLDEST_LOGGED);
    });
}

#[test]
fn a_silent_replica_does_not_keep_the_old_format_and_stops_if_it_returns_with_the_old_build() {
    let sim = Sim::new(1);
    sim.run(async {
        let (mut shard, upgraded) = start_old(&sim).await;
        shard.isolate(1);
        for node in [2, 3] {
            upgraded.lock().insert(node);
            shard.restart(node).await;
        }
        assert_eq!(format_after_a_command(&shard, 2).await, Format::PREVIOUS);
        shard.log.set_cluster_format(Format::NEWEST);
        assert_eq!(format_after_a_command(&shard, 2).await, Format::NEWEST);
        shard.heal();
        assert!(why_halted(&shard).await.contains("upgrade this node"));
        upgraded.lock().insert(1);
        shard.restart(1).await;
        shard.assert_same_contents(1, 2).await;
    });
}

#[test]
fn a_replica_that_leaves_answers_what_it_took_and_refuses_the_rest() {
    let sim = Sim::new(1);
    sim.run(async {
        let shard = start(&sim).await;
        let counters = shard.database::<Counters>(1);
        shard.log.delay_appends(NodeId(1));
        let taken = counters.propose(&ONE).into_future();
        let finishing = || shard.replica(1).finish_commands();
        let second = Duration::from_secs(1);
        assert!(sim.host().timeout(second, finishing()).await.is_err());
        assert_eq!(counters.propose(&ONE).await.unwrap_err().kind, FailureKind::Unavailable);
        shard.log.land_appends(NodeId(1));
        finishing().await;
        assert_eq!(taken.await, Ok(Ok(1)));
    });
}
