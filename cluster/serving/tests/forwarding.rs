//! Calls that enter at a node without a replica. Nodes 1 to 3 have one, and are tried in that order.

use std::future::poll_fn;
use std::task::Poll;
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
use stratum_serving::{Query, Replies, Served};
use stratum_stack::FailureKind::{self, Invalid, OutcomeUnknown, Overloaded, Unavailable};
use stratum_stack::testing::{Add, Counters, TestShard};
use stratum_stack::{Answer, Failure, Fault, Read, Stack, View};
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
    /// The entry's.
    peers: Peers,
}

/// Only the nodes in `serving` do forwarded calls.
fn with_cluster(serving: &[u32], test: impl AsyncFnOnce(Cluster)) {
    with_limits(MemoryLimits { node_bytes: 64 * MB, client_bytes: 64 * MB }, serving, test);
}

fn with_limits(limits: MemoryLimits, serving: &[u32], test: impl AsyncFnOnce(Cluster)) {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let shard = TestShard::start(&sim, 3, |parts| Stack::over(parts).serve(Counters)).await;
        let budget = Budget::new(limits);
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
        test(Cluster { sim, shard, budget, entry, peers }).await;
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
fn a_call_a_second_brings_no_more_than_a_ping_a_second_each_way() {
    with_cluster(&[1, 2, 3], async |cluster| {
        let pings_in_a_minute = async |is_forwarded| {
            let before = cluster.sim.marked("net.pinged");
            for _ in 0..60 {
                if is_forwarded {
                    assert!(cluster.add().await.is_ok());
                } else {
                    assert!(cluster.shard.database::<Counters>(1).propose(&ONE).await.is_ok());
                }
                cluster.sim.sleep(Duration::from_secs(1)).await;
            }
            cluster.sim.marked("net.pinged") - before
        };
        // The replicas ping each other either way.
        let (direct, forwarded) = (pings_in_a_minute(false).await, pings_in_a_minute(true).await);
        assert!(forwarded < direct + 3 * 60, "{forwarded} pings, against {direct}");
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
fn a_clients_many_batches_do_not_each_make_an_answer_that_the_network_has_no_room_for() {
    with_cluster(&[1], async |Cluster { sim, shard, budget, entry, .. }| {
        // Calls that wait for the first connection would go as one batch.
        entry.read(Count(0)).await.unwrap();
        sim.delay("n1", "n4", Duration::from_millis(5));
        shard.log.hold_barriers(true);
        let served = entry.by(&Budget::default().open_account("client"));
        let read = async |turn| {
            sim.sleep(Duration::from_millis(turn)).await;
            served.read(Count(MB)).await.map(drop)
        };
        let watching = async {
            sim.sleep(Duration::from_millis(200)).await;
            shard.log.hold_barriers(false);
            for _ in 0..500 {
                assert!(budget.bytes() < 8 * MB, "{} bytes", budget.bytes());
                sim.sleep(Duration::from_millis(1)).await;
            }
        };
        let (reads, ()) = futures::join!(join_all((0..50).map(read)), watching);
        assert_eq!(reads, vec![Ok(()); 50]);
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
fn a_flood_through_a_node_gets_none_of_its_other_clients_refused() {
    let limits = MemoryLimits { node_bytes: 64 * MB, client_bytes: 4 * MB };
    with_limits(limits, &[1, 2, 3], async |Cluster { sim, shard, entry, .. }| {
        let at_entry = Budget::default();
        let refusals = async |client, reads| {
            let served = entry.by(&at_entry.open_account(client));
            let answers = join_all((0..reads).map(|_| served.read(Count(0)))).await;
            answers.iter().filter(|answer| answer.is_err()).count()
        };
        shard.log.hold_barriers(true);
        let later = async {
            sim.sleep(Duration::from_millis(200)).await;
            refusals("bystander", 500).await
        };
        let releasing = async {
            sim.sleep(Duration::from_millis(400)).await;
            shard.log.hold_barriers(false);
        };
        let (flood, beside, later, ()) = futures::join!(
            refusals("greedy", 40_000),
            refusals("bystander", 500),
            later,
            releasing
        );
        assert!(flood > 0);
        assert_eq!((beside, later), (0, 0));
    });
}

#[test]
fn a_call_does_not_wait_for_all_that_another_client_has_queued() {
    with_cluster(&[1, 2, 3], async |Cluster { entry, .. }| {
        let at_entry = Budget::default();
        let [greedy, other] = ["greedy", "other"].map(|it| entry.by(&at_entry.open_account(it)));
        let clients = std::iter::repeat_n(&greedy, 10_000).chain([&other]);
        let counts = join_all(clients.map(|client| client.propose(ONE).into_future())).await;
        assert!(matches!(counts.last(), Some(Ok(Ok(..2000)))), "{:?}", counts.last());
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

/// When each read of a stream was answered, or `None` if it was shed.
struct Times(Sim, Vec<(u64, Option<Duration>)>);

impl Replies for Times {
    type Query = Count;

    fn answer(&mut self, tag: u64, _: &Count, _: (u64, Bytes)) {
        self.1.push((tag, Some(self.0.elapsed())));
    }

    fn written(&mut self, _: u64, _: Answer<Counters>) {}

    fn fail(&mut self, _: u64, failure: &Failure) {
        panic!("{failure}");
    }

    fn shed(&mut self, tag: u64) {
        self.1.push((tag, None));
    }

    fn waiting(&self) -> (usize, usize) {
        (0, 0)
    }
}

/// The distance lets about 25 reads a millisecond through, and 100 are offered.
#[test]
fn a_stream_sheds_the_reads_that_it_cannot_forward_in_time() {
    with_cluster(&[1, 2, 3], async |Cluster { sim, entry, .. }| {
        sim.delay("n1", "n4", Duration::from_millis(20));
        let (mut calls, mut times) = (entry.calls::<Count>(), Times(sim.clone(), Vec::new()));
        let mut sent = Vec::new();
        while sent.len() < 100_000 || !calls.is_settled() {
            for _ in sent.len()..100_000.min(sent.len() + 100) {
                let owed = calls.admit(sent.len() as u64, 0, false).expect("little is owed");
                calls.read(owed, Count(0));
                sent.push(sim.elapsed());
            }
            poll_fn(|context| Poll::Ready(calls.advance(context, &mut times))).await;
            sim.sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(times.1.len(), sent.len());
        let late = times.1.iter().filter(|(tag, _)| *tag > 60_000);
        let waits = Vec::from_iter(late.filter_map(|&(tag, at)| Some(at? - sent[tag as usize])));
        assert!(waits.len() > 4000 && waits.iter().all(|wait| wait.as_millis() < 200));
    });
}

/// It comes as one message, which is begun a part at a time, faster than its reads can go.
#[test]
fn a_stream_sheds_no_read_of_one_burst() {
    with_cluster(&[1, 2, 3], async |Cluster { sim, entry, .. }| {
        sim.delay("n1", "n4", Duration::from_millis(20));
        let arrived = entry.host().now();
        let (mut calls, mut times) = (entry.calls::<Count>(), Times(sim.clone(), Vec::new()));
        let mut tags = 0..30_000;
        while !tags.is_empty() || !calls.is_settled() {
            for tag in tags.by_ref().take(100) {
                let owed = calls.admit(tag, 0, false).expect("little is owed");
                calls.read(owed.arrived_at(arrived), Count(0));
            }
            poll_fn(|context| Poll::Ready(calls.advance(context, &mut times))).await;
            sim.sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(times.1.iter().filter(|(_, answered)| answered.is_some()).count(), 30_000);
    });
}

#[test]
fn in_a_large_cluster_a_shard_that_is_down_is_sent_one_call_a_second_until_it_serves() {
    with_cluster(&[], async |cluster| {
        (100..200).for_each(|node| cluster.peers.set_address(NodeId(node), String::new()));
        while cluster.sim.elapsed() < Duration::from_secs(20) {
            assert_eq!(cluster.add().await, Err(Unavailable));
            cluster.sim.sleep(Duration::from_millis(10)).await;
        }
        let trials = cluster.sim.marked("serving.forwarded");
        assert!((15..40).contains(&trials), "{trials}");

        let (peers, replica) = (cluster.shard.peers(1), cluster.shard.database::<Counters>(1));
        drop(serve_among(peers.host(), peers, Some(replica), Vec::new(), cluster.budget.clone()));
        cluster.sim.sleep(Duration::from_secs(1)).await;
        assert_eq!((cluster.add().await, cluster.add().await), (Ok(1), Ok(2)));
    });
}

/// The tags of a stream's reads that were answered. The others must have changed nothing.
struct Answered(Vec<u64>);

impl Replies for Answered {
    type Query = Count;

    fn answer(&mut self, tag: u64, _: &Count, _: (u64, Bytes)) {
        self.0.push(tag);
    }

    fn written(&mut self, _: u64, _: Answer<Counters>) {}

    fn fail(&mut self, _: u64, failure: &Failure) {
        assert_eq!(failure.kind, Unavailable);
    }

    fn shed(&mut self, _: u64) {}

    fn waiting(&self) -> (usize, usize) {
        (0, 0)
    }
}

#[test]
fn in_a_large_cluster_a_stream_is_refused_at_once_while_its_shard_is_silent() {
    with_cluster(&[1], async |Cluster { sim, entry, peers, .. }| {
        (100..200).for_each(|node| peers.set_address(NodeId(node), String::new()));
        let (mut calls, mut answered) = (entry.calls::<Count>(), Answered(Vec::new()));
        for tag in 0..800 {
            match tag {
                100 => sim.cut("n1", "n4"),
                300 => sim.heal_all(),
                _ => {}
            }
            let owed = calls.admit(tag, 0, false).expect("little is owed");
            calls.read(owed, Count(0));
            poll_fn(|context| Poll::Ready(calls.advance(context, &mut answered))).await;
            sim.sleep(Duration::from_millis(10)).await;
        }
        assert!(sim.marked("serving.referred") > 150);
        assert!((700..790).all(|tag| answered.0.contains(&tag)));
    });
}

#[test]
fn in_a_large_cluster_a_read_passes_a_paused_replica_by_long_before_that_is_silent() {
    with_cluster(&[1, 2, 3], async |cluster| {
        (100..200).for_each(|node| cluster.peers.set_address(NodeId(node), String::new()));
        assert_eq!(cluster.add().await, Ok(1));
        cluster.sim.cut("n1", "n4");
        let began = cluster.sim.elapsed();
        for _ in 0..10 {
            assert_eq!(cluster.count(0).await, Ok(1));
        }
        assert!(cluster.sim.elapsed() - began < Duration::from_millis(300));
    });
}
