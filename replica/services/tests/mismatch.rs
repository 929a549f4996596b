//! A replica whose store's mark is not on the log's chain.

use std::time::Duration;

use stratum_host::sim::Sim;
use stratum_services::snapshot::Snapshot;
use stratum_stack::testing::{Add, Counters, TestShard};
use stratum_stack::{Condition, Mark, Parts, Stack};
use stratum_types::NodeId;

const WHILE: Duration = Duration::from_secs(10);

fn stack(parts: Parts) -> Stack {
    Stack::over(parts).service(Snapshot::with(Default::default())).serve(Counters)
}

fn with_three_replicas(test: impl AsyncFn(&Sim, TestShard) + Copy + 'static) {
    for seed in 0..5 {
        let sim = Sim::new(seed);
        sim.clone().run(async move {
            let shard = TestShard::start(&sim, 3, stack).await;
            shard.log.seal(1);
            add(&shard, 0, 3).await;
            test(&sim, shard).await;
        });
    }
}

async fn add(shard: &TestShard, counter: u64, entries: u64) {
    for _ in 0..entries {
        shard.database::<Counters>(1).propose(&Add { counter, amount: 1 }).await.unwrap().unwrap();
    }
}

async fn flush(shard: &TestShard, node: u32) -> Mark {
    shard.replica(node).catch_up().await.unwrap();
    shard.replica(node).flush().await.unwrap();
    stored_mark(shard, node).await
}

async fn stored_mark(shard: &TestShard, node: u32) -> Mark {
    shard.replica(node).stored_state().await.unwrap().mark()
}

fn condition(shard: &TestShard, node: u32) -> Condition {
    shard.replica(node).status().borrow().condition().clone()
}

/// Only n3 flushes five entries. The log then loses them, and takes `others` instead.
async fn lose_history(shard: &mut TestShard, others: u64, leave_out: impl Fn(&TestShard)) -> Mark {
    let common = flush(shard, 1).await;
    flush(shard, 2).await;
    add(shard, 1, 5).await;
    let lost = flush(shard, 3).await;
    leave_out(shard);
    (1..=2).for_each(|node| shard.machine(node).lose_power());
    shard.log.roll_back(common.position, 2);
    shard.restart(1).await;
    shard.restart(2).await;
    add(shard, 2, others).await;
    lost
}

fn kill_n3(shard: &TestShard) {
    shard.machine(3).kill();
}

#[test]
fn a_store_of_a_lost_history_never_serves_and_is_replaced() {
    with_three_replicas(async |_, mut shard| {
        // The store is ahead of the log, level with it, and behind it.
        for others in [2, 5, 9] {
            shard.log.seal(10 + others);
            lose_history(&mut shard, others, kill_n3).await;
            shard.restart(3).await;
            assert!(condition(&shard, 3).view().is_err());
            shard.assert_same_contents(1, 3).await;
        }
    });
}

#[test]
fn a_running_replica_stops_when_the_chain_changes_under_it() {
    with_three_replicas(async |sim, mut shard| {
        // No entry comes at its position, so only the chain can tell it.
        lose_history(&mut shard, 2, |_| {}).await;
        sim.sleep(WHILE).await;
        assert_eq!(sim.marked("snapshot.installed"), 1);
        shard.assert_same_contents(1, 3).await;
    });
}

#[test]
fn a_paused_replica_does_not_play_the_entries_of_another_history() {
    with_three_replicas(async |_, mut shard| {
        lose_history(&mut shard, 9, |shard| shard.machine(3).pause()).await;
        shard.machine(3).resume();
        shard.assert_same_contents(1, 3).await;
    });
}

#[test]
fn a_mismatched_store_stays_until_its_replacement_has_come() {
    with_three_replicas(async |sim, mut shard| {
        let lost = lose_history(&mut shard, 9, kill_n3).await;
        (1..=2).for_each(|node| shard.machine(node).kill());
        shard.restart(3).await;
        sim.sleep(WHILE).await;
        assert!(matches!(condition(&shard, 3), Condition::NeedsSnapshot { .. }));
        assert_eq!(stored_mark(&shard, 3).await, lost);

        // A recovery that begins now may still choose it.
        shard.log.set_recovering(true);
        sim.sleep(WHILE).await;
        shard.restart(1).await;
        sim.sleep(WHILE).await;
        assert_eq!(stored_mark(&shard, 3).await, lost);
    });
}

#[test]
fn no_store_is_replaced_during_a_recovery() {
    with_three_replicas(async |sim, mut shard| {
        let lost = lose_history(&mut shard, 9, kill_n3).await;
        shard.log.set_recovering(true);
        shard.restart(3).await;
        sim.sleep(WHILE).await;
        assert!(matches!(condition(&shard, 3), Condition::Mismatched(mark) if mark == lost));
        assert_eq!(shard.replica(3).play_out().await, Ok(lost.position));

        shard.log.set_recovering(false);
        shard.assert_same_contents(1, 3).await;
    });
}

#[test]
fn a_stale_chain_costs_no_store() {
    with_three_replicas(async |sim, mut shard| {
        shard.log.seal(2);
        add(&shard, 1, 5).await;
        flush(&shard, 3).await;
        kill_n3(&shard);
        shard.log.hide_last_seal(NodeId(3));
        shard.log.set_cut_off(NodeId(3), true);
        shard.restart(3).await;
        sim.sleep(WHILE).await;
        assert!(matches!(condition(&shard, 3), Condition::Mismatched(_)));

        shard.heal();
        shard.assert_same_contents(1, 3).await;
        assert_eq!(sim.marked("stack.needs_snapshot"), 0);
    });
}
