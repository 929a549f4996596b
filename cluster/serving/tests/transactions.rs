//! Transactions at busy partitions, and the reads that meet them. Time is simulated, so every count repeats.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use stratum_host::Task;
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::time::Time;
use stratum_layers::transactions::Transactions;
use stratum_net::{Identity, Peers};
use stratum_serving::testing::serve_spread;
use stratum_serving::{Query, Served, Transacted};
use stratum_stack::testing::FakeLog;
use stratum_stack::{
    Abort, Database, Dataset, DatasetId, DiskQuota, FailureKind, Fault, Parts, Place, Read,
    Sharded, Sharding, Stack, Txn, View,
};
use stratum_store::MemoryStore;
use stratum_types::{BootId, DiskId, Incarnation, LogId, NodeId};
use tokio::sync::Semaphore;

const DATASET: DatasetId = DatasetId(1);
const SHARDS: [LogId; 2] = [LogId(1), LogId(2)];
const LEADER: NodeId = NodeId(1);
const FOLLOWER: NodeId = NodeId(2);
const MILLISECOND: Duration = Duration::from_millis(1);
const COMMIT: Duration = Duration::from_millis(5);
/// Two counters, on the first shard and on the second.
const DECIDER: u64 = 0;
const HELD: u64 = u64::MAX;

/// A command adds one to the counter that has that hash.
struct Counters;

impl Database for Counters {
    const NAME: &'static str = "counters";
    const SHARDING: Sharding<u64> = Sharding::of::<Self>();
    type Command = u64;
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, txn: &mut Txn, counter: u64, _: &mut Vec<()>) -> Result<(), Abort<()>> {
        let count = txn.get_value(&counter.to_be_bytes())?.unwrap_or(0_u64);
        txn.put_value(&counter.to_be_bytes(), &(count + 1));
        Ok(())
    }
}

impl Sharded for Counters {
    fn place_of(&hash: &u64) -> Option<Place> {
        Some(Place { dataset: DATASET, hash })
    }

    fn hash_in_key(_: &[u8]) -> Option<(DatasetId, usize)> {
        Some((DATASET, 0))
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Count(u64);

impl Query for Count {
    type Database = Counters;
    const NAME: &'static str = "count";
    type Answer = u64;

    fn place(&self) -> Option<Place> {
        Counters::place_of(&self.0)
    }

    fn read(&self, view: &View) -> Result<u64, Fault> {
        Ok(view.get_value(&self.0.to_be_bytes())?.unwrap_or(0))
    }
}

/// The leader serves both shards, and the follower only the second.
struct Cluster {
    sim: Sim,
    logs: [FakeLog; 2],
    nodes: Vec<Served<Counters>>,
    _players: Vec<Task>,
}

impl Cluster {
    fn run<T>(size: u32, test: impl AsyncFnOnce(Self) -> T) -> T {
        let sim = Sim::new(0);
        sim.run(async { test(Self::start(&sim, size).await).await })
    }

    async fn start(sim: &Sim, size: u32) -> Self {
        let (logs, mut nodes, mut players) =
            ([FakeLog::new(size), FakeLog::new(size)], Vec::new(), Vec::new());
        let address = |node: NodeId| format!("{node}:7000");
        for node in (1..=size).map(NodeId) {
            let host = sim.machine(&node.to_string()).boot();
            let incarnation = Incarnation { disk: DiskId(0), boot: BootId(0) };
            let identity =
                Identity { cluster: "test".into(), node, incarnation, address: address(node) };
            let peers = Peers::start(host.clone(), identity, &address(node)).await.unwrap();
            (1..=size).map(NodeId).for_each(|other| peers.set_address(other, address(other)));
            let replicas = SHARDS.into_iter().zip(&logs).map(|(shard, log)| {
                let parts = Parts {
                    shard,
                    log: log.at(node),
                    store: Arc::new(MemoryStore::open(host.disk(), shard.to_string()).unwrap()),
                    peers: peers.about(shard),
                    quota: DiskQuota::unlimited(&host),
                    costly_pace: Default::default(),
                };
                let stack = Stack::over(parts).layer(Time::new).layer(Batching::new);
                let (replica, player) = stack.layer(Transactions::new).serve(Counters).start();
                players.push(player);
                replica.database().unwrap()
            });
            let replicas = replicas.skip(usize::from(node == FOLLOWER)).collect();
            let served =
                serve_spread(&peers, Dataset::spread(DATASET, &SHARDS), replicas, vec![LEADER]);
            nodes.push(served.answering::<Count>().transacting());
        }
        sim.sleep(Duration::from_secs(1)).await;
        nodes[0].transact(DECIDER + 1).and(HELD - 1).await.unwrap();
        sim.sleep(Duration::from_secs(1)).await;
        Self { sim: sim.clone(), logs, nodes, _players: players }
    }

    /// Gives one that holds [`HELD`], and whose Decide is on its way to the log.
    async fn begin_transaction(&self) -> impl Future<Output = ()> + use<> {
        self.logs[0].delay_appends(LEADER);
        let served = self.nodes[0].clone();
        let transacting = async move { served.transact(DECIDER).and(HELD).await };
        let transacting = self.nodes[0].host().run(transacting);
        self.sim.sleep(COMMIT).await;
        async { assert!(matches!(transacting.await, Ok(Transacted::Applied(_)))) }
    }

    /// Gives it a commit's time to get as far as it can.
    async fn begin_read(&self) -> impl Future<Output = u64> + use<> {
        let served = self.nodes[1].clone();
        let reading = self.nodes[1].host().run(async move { served.read(Count(HELD)).await });
        self.sim.sleep(COMMIT).await;
        async { reading.await.unwrap() }
    }
}

#[test]
fn a_read_passes_a_transaction_that_is_undecided_and_waits_for_one_that_was_answered() {
    Cluster::run(2, async |cluster| {
        let transacting = cluster.begin_transaction().await;
        assert_eq!(cluster.begin_read().await.await, 0);

        cluster.logs[1].delay_appends(LEADER);
        cluster.logs[0].land_appends(LEADER);
        transacting.await;
        let reading = cluster.begin_read().await;
        cluster.logs[1].land_appends(LEADER);
        assert_eq!(reading.await, 1);
    });
}

#[test]
fn a_replica_that_has_missed_a_finish_takes_no_forgotten_transaction_for_undecided() {
    Cluster::run(2, async |cluster| {
        // This opens the connection.
        assert_eq!(cluster.nodes[1].read(Count(DECIDER)).await.unwrap(), 0);
        let (Cluster { sim, logs, .. }, transacting) =
            (&cluster, cluster.begin_transaction().await);
        // Once the resolver has seen an intent, it forgets records promptly.
        sim.sleep(600 * MILLISECOND).await;
        logs[1].delay_appends(LEADER);
        logs[0].land_appends(LEADER);
        transacting.await;

        // The read meets the intent, and its question is answered only after the Forget.
        sim.delay(&FOLLOWER.to_string(), &LEADER.to_string(), 200 * MILLISECOND);
        let reading = cluster.begin_read().await;
        logs[1].set_cut_off(FOLLOWER, true);
        logs[1].land_appends(LEADER);
        sim.sleep(600 * MILLISECOND).await;
        logs[1].set_cut_off(FOLLOWER, false);
        assert_eq!(reading.await, 1);
    });
}

#[test]
fn two_that_decide_where_the_other_holds_do_not_wait_out_their_patience() {
    Cluster::run(1, async |Cluster { sim, nodes, _players, .. }| {
        let (began, transact) = (sim.elapsed(), |first, other| nodes[0].transact(first).and(other));
        let crossed = [transact(DECIDER, HELD), transact(HELD, DECIDER)];
        try_join_all(crossed.map(IntoFuture::into_future)).await.unwrap();
        assert_eq!(sim.marked("transaction.began_again"), 1);
        assert!(sim.elapsed() - began < 3 * COMMIT, "{:?}", sim.elapsed() - began);
    });
}

/// Transactions whose counters are drawn at Zipf 1 from ten million, and are sent as the clients send them.
struct Load {
    served: Served<Counters>,
    backing_off: Semaphore,
}

impl Load {
    async fn transact(self: Arc<Self>, mut parts: Vec<u64>) {
        let (host, mut may_reorder) = (self.served.host(), true);
        let (mut room, mut pause) = (None, 64 * MILLISECOND);
        loop {
            let first = self.served.transact(parts[0]).may_reorder(may_reorder);
            match parts[1..].iter().fold(first, |all, &part| all.and(part)).await {
                Ok(Transacted::Reorder { part }) => {
                    parts.swap(0, part);
                    may_reorder = false;
                }
                Ok(_) => return,
                Err(why) => {
                    assert!(matches!(why.kind, FailureKind::Overloaded | FailureKind::Unavailable));
                    room = room.or_else(|| self.backing_off.try_acquire().ok());
                    let Some(_) = room else { return };
                    host.sleep(host.jitter(pause)).await;
                    pause = (2 * pause).min(500 * MILLISECOND);
                }
            }
        }
    }

    /// Gives the shares of those that were offered that were done, that began again, and that decided in vain.
    fn offer_for_two_seconds(rate: usize, part_count: usize) -> [f64; 3] {
        Cluster::run(1, async |Cluster { sim, logs, nodes, _players }| {
            let load =
                Arc::new(Self { served: nodes[0].clone(), backing_off: Semaphore::new(2048) });
            let rank = || (0.6 * 2e7_f64.powf(sim.random() as f64 / u64::MAX as f64)).round();
            let mut calls = Vec::new();
            for millis in 0..2000 {
                for log in logs.iter().filter(|_| millis % COMMIT.as_millis() == 0) {
                    log.land_appends(LEADER);
                    log.delay_appends(LEADER);
                }
                for _ in 0..rate / 1000 {
                    let mut parts = Vec::new();
                    while parts.len() < part_count {
                        let part = xxhash_rust::xxh3::xxh3_64(&rank().to_le_bytes());
                        parts.extend(Some(part).filter(|it| !parts.contains(it)));
                    }
                    calls.push(nodes[0].host().spawn(load.clone().transact(parts)));
                }
                sim.sleep(MILLISECOND).await;
            }
            let marks =
                ["transaction.decided", "transaction.began_again", "transaction.decide_held"];
            marks.map(|mark| sim.marked(mark) as f64 / calls.len() as f64)
        })
    }
}

/// At this rate the busiest partitions are always held.
#[test]
fn an_overload_with_skew_does_almost_nothing_in_vain() {
    let shares @ [done, began_again, in_vain] = Load::offer_for_two_seconds(30_000, 2);
    assert!(done > 0.95 && began_again < 0.01 && in_vain < 0.04, "{shares:?}");
}

#[test]
fn most_transactions_of_three_parts_that_meet_an_older_one_outwait_it() {
    let shares @ [done, began_again, _] = Load::offer_for_two_seconds(3000, 3);
    assert!(done > 0.95 && began_again < 0.04, "{shares:?}");
}
