//! A shard with one client, for the tests beside this file.

use std::sync::Arc;
use std::time::Duration;

use common::Command::{RestartAll, Set, Start, StartLarge, Stop, SuspendAll};
use common::{Bells, assert_replicas_agree, rings, send};
use futures::future::join_all;
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::liveness::Liveness;
use stratum_layers::time::Time;
use stratum_stack::Stack;
use stratum_stack::testing::TestShard;
use stratum_types::NodeId;

#[path = "../common/mod.rs"]
mod common;

mod expiry_leaders;
mod outages;
mod renewals;
mod slow_logs;

const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(4);
/// By then a silent client has been expired.
const AMPLY: Duration = Duration::from_millis(5200);
const CLIENT: u64 = 7;

/// Five replicas, of which n1 is the expiry leader, and one client that has just begun.
fn with_client(test: impl AsyncFn(&Sim, TestShard)) {
    for seed in 0..10 {
        let sim = Sim::new(seed);
        let stack = |parts| {
            let below = Stack::over(parts).layer(Time::new).layer(Liveness::new);
            below.layer(Batching::new).serve(Bells)
        };
        sim.run(async {
            let shard = TestShard::start(&sim, 5, stack).await;
            send(&shard, 2, Start { id: CLIENT, timeout: TIMEOUT }).await;
            assert_eq!(frontend(&shard, 2).keep_alive_confirmed::<Bells>(CLIENT).await, Ok(true));
            test(&sim, shard).await;
        });
    }
}

fn frontend(shard: &TestShard, node: u32) -> Arc<Liveness> {
    shard.replica(node).layer().unwrap()
}

async fn ping(sim: &Sim, shard: &TestShard, node: u32, seconds: u32) {
    for _ in 0..seconds {
        sim.sleep(SECOND).await;
        frontend(shard, node).keep_alive::<Bells>(CLIENT);
    }
}

fn expiries(shard: &TestShard, node: u32) -> usize {
    rings(shard, node, CLIENT).len()
}

fn unconfirmed_for(shard: &TestShard, node: u32) -> Duration {
    shard.database::<Bells>(node).host().now() - frontend(shard, node).confirmed()
}

/// The client comes back to `node` at the last moment, stays a while, and then falls silent.
async fn assert_it_lives_only_while_it_pings(sim: &Sim, shard: &TestShard, node: u32) {
    sim.sleep(TIMEOUT - SECOND).await;
    ping(sim, shard, node, 10).await;
    assert!(unconfirmed_for(shard, node) < SECOND / 2);
    sim.sleep(TIMEOUT).await;
    assert_eq!(expiries(shard, node), 0);
    sim.sleep(AMPLY - TIMEOUT).await;
    assert_eq!(expiries(shard, node), 1);
}

/// Commits only this often, for so long.
async fn commit_slowly(sim: &Sim, shard: &TestShard, pace: Duration, period: Duration) {
    let end = sim.elapsed() + period;
    while sim.elapsed() < end {
        (1..=5).for_each(|node| shard.log.delay_appends(NodeId(node)));
        sim.sleep(pace).await;
        (1..=5).for_each(|node| shard.log.land_appends(NodeId(node)));
    }
}

/// Nothing fails. The log is quick, but for a while in each `period` it does nothing.
async fn stall_now_and_then(sim: &Sim, shard: &TestShard, stall: Duration, period: Duration) {
    loop {
        sim.sleep(period - stall).await;
        shard.log.hold_barriers(true);
        commit_slowly(sim, shard, stall, stall).await;
        shard.log.hold_barriers(false);
    }
}

async fn cut_all_off(sim: &Sim, shard: &TestShard, period: Duration) {
    (1..=5).for_each(|node| shard.log.set_cut_off(NodeId(node), true));
    sim.sleep(period).await;
    shard.heal();
}
