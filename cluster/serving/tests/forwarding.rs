//! Calls that enter at a node without a replica. Nodes 1 to 3 have one, and are tried in that order.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use stratum_access::{Budget, MemoryLimits};
use stratum_host::sim::Sim;
use stratum_net::{Identity, Lane, Peers};
use stratum_serving::testing::serve_among;
use stratum_serving::{Query, Served};
use stratum_stack::FailureKind::{self, Invalid, OutcomeUnknown, Overloaded, Unavailable};
use stratum_stack::testing::{Add, Counters, TestShard};
use stratum_stack::{Fault, Read, Stack, View};
use stratum_types::{BootId, DiskId, Incarnation, NodeId};

const ONE: Add = Add { counter: 0, amount: 1 };
const MB: usize = 1 << 20;

/// The count, with so many bytes of padding.
#[derive(Clone, Serialize, Deserialize)]
struct Count(usize);

impl Query for Count {
    type Database = Counters;
    const NAME: &'static str = "count";
    type Answer = (u64, Bytes);

    fn read(&self, view: &View) -> Result<Self::Answer, Fault> {
        view.keep(self.0)?;
        Ok((Counters::get(view, 0)?, vec![0; self.0].into()))
    }
}

struct Cluster {
    sim: Sim,
    shard: TestShard,
    /// The replicas share it.
    budget: Budget,
    entry: Served<Counters>,
}

/// Only the nodes in `serving` do forwarded calls.
fn with_cluster(serving: &[u32], test: impl AsyncFnOnce(Cluster)) {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let shard = TestShard::start(&sim, 3, |parts| Stack::over(parts).serve(Counters)).await;
        let budget = Budget::new(MemoryLimits { node_bytes: 64 * MB, client_bytes: 64 * MB });
        let serve = |peers: &Peers, replica| {
            let hosts = Vec::from_iter((1..=3).map(NodeId));
            serve_among(peers.host(), peers, replica, hosts, budget.clone()).answering::<Count>()
        };
        for &node in serving {
            drop(serve(shard.peers(node), Some(shard.database(node))));
        }
        let (address, incarnation) = ("n4:7000", Incarnation { disk: DiskId(0), boot: BootId(0) });
        let identity = Identity {
            cluster: "test".into(),
            node: NodeId(4),
            incarnation,
            address: address.into(),
        };
        let peers = Peers::start(shard.machine(4).boot(), identity, address).await.unwrap();
        (1..=3).for_each(|node| peers.set_address(NodeId(node), format!("n{node}:7000")));
        let entry = serve(&peers, None);
        test(Cluster { sim, shard, budget, entry }).await;
    });
}

impl Cluster {
    async fn add(&self) -> Result<u64, FailureKind> {
        self.entry.propose(ONE).await.map(Result::unwrap).map_err(|failure| failure.kind)
    }

    async fn count(&self, padding: usize) -> Result<u64, FailureKind> {
        self.entry.read(Count(padding)).await.map(|it| it.0).map_err(|failure| failure.kind)
    }
}

#[test]
fn calls_that_are_made_together_travel_together_and_each_gets_its_own_answer() {
    with_cluster(&[1, 2, 3], async |cluster| {
        let add = |counter| cluster.entry.propose(Add { counter, amount: counter }).into_future();
        let answers = join_all((0..1000).map(add)).await;
        assert!(answers.into_iter().eq((0..1000).map(|counter| Ok(Ok(counter)))));
        let batches = cluster.entry.host().metrics().counter("counters_forwarded_batches", "");
        assert!(batches.get() < 20, "{} batches", batches.get());
        assert_eq!(cluster.budget.bytes(), 0);
    });
}

#[test]
fn a_write_goes_past_a_node_that_is_dead_or_does_not_serve_yet() {
    with_cluster(&[1, 3], async |cluster| {
        cluster.shard.machine(1).kill();
        assert_eq!(cluster.add().await, Ok(1));
        assert_eq!(cluster.sim.marked("serving.tried_next_replica"), 2);
        cluster.shard.machine(3).kill();
        cluster.sim.sleep(Duration::from_millis(100)).await;
        assert_eq!(cluster.add().await, Err(Unavailable));
    });
}

#[test]
fn when_replies_are_lost_a_write_is_unknown_and_a_read_tries_the_next_node() {
    with_cluster(&[1, 2, 3], async |cluster| {
        assert_eq!(cluster.add().await, Ok(1));
        cluster.sim.cut("n1", "n4");
        let began = cluster.sim.elapsed();
        assert_eq!(futures::join!(cluster.add(), cluster.count(0)), (Err(OutcomeUnknown), Ok(2)));
        assert!(cluster.sim.elapsed() - began < Duration::from_secs(1), "health should end it");
        assert_eq!(cluster.add().await, Ok(3));
    });
}

#[test]
fn at_the_deadline_a_write_is_unknown_and_a_read_is_refused_and_both_are_let_go() {
    with_cluster(&[1, 2, 3], async |cluster| {
        cluster.shard.log.delay_appends(NodeId(1));
        cluster.shard.log.hold_barriers(true);
        let reads = join_all((0..100).map(|_| cluster.count(0)));
        let (write, reads) = futures::join!(cluster.add(), reads);
        assert_eq!((write, reads), (Err(OutcomeUnknown), vec![Err(Unavailable); 100]));
        cluster.sim.sleep(Duration::from_millis(100)).await;
        assert_eq!(cluster.budget.bytes(), 0);
    });
}

#[test]
fn a_write_whose_caller_left_before_it_was_sent_is_not_sent() {
    with_cluster(&[1, 2, 3], async |cluster| {
        assert_eq!(cluster.add().now_or_never(), None);
        assert_eq!(cluster.add().await, Ok(1));
    });
}

#[test]
fn large_answers_wait_for_the_network_and_small_ones_overtake_them() {
    with_cluster(&[1], async |cluster| {
        cluster.sim.delay("n1", "n4", Duration::from_millis(2));
        let read = async |padding| (cluster.count(padding).await, padding);
        let paddings = std::iter::repeat_n(MB, 40).chain([0]);
        let mut reads = FuturesUnordered::from_iter(paddings.map(read));
        assert_eq!(reads.next().await, Some((Ok(0), 0)));
        while let Some(answer) = reads.next().await {
            assert_eq!(answer, (Ok(0), MB));
            assert!(cluster.shard.peers(1).queued_bytes(NodeId(4), Lane::Forward) < 4 * MB);
        }
        assert!(cluster.sim.marked("serving.waited_for_network") > 0);
    });
}

#[test]
fn each_end_refuses_what_it_has_no_memory_for() {
    with_cluster(&[1, 2, 3], async |mut cluster| {
        let hoard = |budget: &Budget| {
            let hold = || budget.open_account("hoarder").try_hold(100 << 10).ok();
            Vec::from_iter(std::iter::from_fn(hold))
        };
        let at_replicas = hoard(&cluster.budget);
        let adds = join_all((0..500).map(|_| cluster.add())).await;
        let applied = adds.iter().filter(|it| it.is_ok()).count();
        assert!(applied < 500 && adds.iter().flat_map(|it| it.err()).all(|it| it == Overloaded));
        drop(at_replicas);
        assert_eq!(cluster.count(0).await, Ok(applied as u64));

        let budget = Budget::new(MemoryLimits { node_bytes: 64 * MB, client_bytes: 4 * MB });
        cluster.entry = cluster.entry.by(&budget.open_account("client"));
        assert_eq!(cluster.count(8 * MB).await, Err(Overloaded));
    });
}

#[test]
fn a_query_that_was_not_named_at_the_start_fails_even_beside_a_replica() {
    with_cluster(&[], async |Cluster { shard, budget, .. }| {
        let (peers, replica) = (shard.peers(1), Some(shard.database(1)));
        let served = serve_among(peers.host(), peers, replica, Vec::new(), budget);
        assert_eq!(served.read(Count(0)).await.unwrap_err().kind, Invalid);
        assert!(served.answering::<Count>().read(Count(0)).await.is_ok());
    });
}
