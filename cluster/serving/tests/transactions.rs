//! Transactions at busy partitions, and the reads that meet them. Time is simulated, so every count repeats.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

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
    Abort, Database, DatasetId, DiskQuota, FailureKind, Fault, Parts, Place, Read, Sharded,
    Sharding, Stack, Txn, View,
};
use stratum_store::MemoryStore;
use stratum_types::{BootId, DiskId, Incarnation, LogId, NodeId};
use tokio::sync::Semaphore;

const DATASET: DatasetId = DatasetId(1);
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

/// Each node has a replica of both shards.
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
            let replicas = (1..).map(LogId).zip(&logs).map(|(shard, log)| {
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
            let served = serve_spread(&peers, DATASET, replicas.collect(), vec![LEADER]);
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
        let (Cluster { sim, logs, .. }, transacting) =
            (&cluster, cluster.begin_transaction().await);
        logs[0].set_cut_off(FOLLOWER, true);
        logs[1].delay_appends(LEADER);
        logs[0].land_appends(LEADER);
        transacting.await;

        // The read meets the intent, and the decider's shard answers only after the Forget.
        logs[0].hold_barriers(true);
        let reading = cluster.begin_read().await;
        logs[1].set_cut_off(FOLLOWER, true);
        logs[1].land_appends(LEADER);
        sim.sleep(Duration::from_secs(1)).await;
        logs[0].set_cut_off(FOLLOWER, false);
        logs[0].hold_barriers(false);
        sim.sleep(Duration::from_millis(200)).await;
        logs[1].set_cut_off(FOLLOWER, false);
        assert_eq!(reading.await, 1);
    });
}

/// Transactions of two counters each, at Zipf 1 over ten million.
struct Load {
    served: Served<Counters>,
    may_reorder: bool,
    /// As in the clients, only so many wait to try again.
    backing_off: Semaphore,
    done: AtomicU64,
    times: parking_lot::Mutex<Vec<Duration>>,
}

impl Load {
    async fn transact(self: Arc<Self>, mut parts: Vec<u64>) {
        let began = self.served.host().now();
        let (host, mut may_reorder) = (self.served.host(), self.may_reorder);
        let (mut room, mut pause) = (None, 64 * MILLISECOND);
        loop {
            let transacting = parts[1..].iter().fold(self.served.transact(parts[0]), |it, &part| it.and(part));
            match transacting.may_reorder(may_reorder).await {
                Ok(Transacted::Reorder { part }) => {
                    parts.swap(0, part);
                    may_reorder = false;
                }
                Ok(_) => {
                    self.done.fetch_add(1, Relaxed);
 self.times.lock().push(host.now() - began);
                    return;
                }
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
}

/// Gives how many were done in the second second.
async fn offer(cluster: &Cluster, rate: u64, count: usize, may_reorder: bool) -> u64 {
    let Cluster { sim, logs, nodes, .. } = cluster;
    let (served, backing_off) = (nodes[0].clone(), Semaphore::new(2048));
    let load = Arc::new(Load { served, may_reorder, backing_off, done: AtomicU64::new(0), times: Default::default() });
    let rank = || (0.6 * 2e7_f64.powf(sim.random() as f64 / u64::MAX as f64)).round() as u64;
    let mut calls = Vec::new();
    for millis in 0..2000 {
        if millis == 1000 {
            load.done.store(0, Relaxed);
        }
        if millis % COMMIT.as_millis() == 0 {
            logs.iter().for_each(|log| log.land_appends(LEADER));
            logs.iter().for_each(|log| log.delay_appends(LEADER));
        }
        for _ in 0..rate / 1000 {
            let mut parts = Vec::new();
            while parts.len() < count {
                let part = xxhash_rust::xxh3::xxh3_64(&rank().to_le_bytes());
                parts.extend(Some(part).filter(|it| !parts.contains(it)));
            }
            calls.push(nodes[0].host().spawn(load.clone().transact(parts)));
        }
        sim.sleep(MILLISECOND).await;
    }
    let mut times = load.times.lock().clone(); times.sort(); print!("p50 {:?} p99 {:?} ", times[times.len()/2], times[times.len()*99/100]);
    load.done.load(Relaxed)
}

#[test]
fn explore() {
    for load in std::env::var("LOADS").unwrap().split(',') {
        let (rate, may_reorder) = (load[2..].trim_end_matches('x').parse().unwrap(), !load.ends_with('x'));
        Cluster::run(1, async |cluster| {
            let done = offer(&cluster, rate, load[..1].parse().unwrap(), may_reorder).await;
            let marks = cluster.sim.marks();
            let marks = marks.iter().filter_map(|(k, v)| Some(format!("{} {v}", k.strip_prefix("transaction.")?)));
            println!("{load}: {done} {:?}", Vec::from_iter(marks));
        });
    }
}
