//! Reads that leave their caller's thread: those of rows that are only on the disk, and long ones.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_access::Budget;
use stratum_host::sim::Sim;
use stratum_serving::testing::serve_among;
use stratum_serving::{Query, Replies};
use stratum_stack::testing::{Add, Counters, TestShard};
use stratum_stack::{Answer, Direction, Failure, Fault, Read, Stack, View};
use stratum_store::MemoryStore;

#[derive(Clone, Serialize, Deserialize)]
struct CountRows {
    is_large: bool,
}

impl Query for CountRows {
    type Database = Counters;
    const NAME: &'static str = "count_rows";
    type Answer = usize;

    fn is_large(&self) -> bool {
        self.is_large
    }

    fn read(&self, view: &View) -> Result<usize, Fault> {
        view.range(&[], None, Direction::Forward).map(|row| row.map(|_| 1)).sum()
    }
}

struct Answers(Vec<usize>);

impl Replies for Answers {
    type Query = CountRows;

    fn answer(&mut self, _: u64, _: &CountRows, rows: usize) {
        self.0.push(rows);
    }

    fn written(&mut self, _: u64, _: Answer<Counters>) {}

    fn fail(&mut self, _: u64, failure: &Failure) {
        panic!("{failure}");
    }

    fn shed(&mut self, _: u64) {
        panic!("a lone read was shed");
    }

    fn waiting(&self) -> (usize, usize) {
        (0, 0)
    }
}

/// This store's rows stay cold, so after it is warmed a read must leave the thread once more.
#[test]
fn a_short_range_leaves_the_shared_thread_just_if_it_is_cold() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let shard = TestShard::start(&sim, 1, |parts| Stack::over(parts).serve(Counters)).await;
        let (peers, replica) = (shard.peers(1), Some(shard.database(1)));
        let served = serve_among(peers.host(), peers, replica, Vec::new(), Budget::default());
        let served = served.answering::<CountRows>();
        let warmed = served.host().metrics().counter("counters_cold_gets", "");
        let hand_offs = || (warmed.get(), sim.marked("stack.read_aside"));
        for expected in [(0, 0), (4, 4)] {
            served.propose(Add { counter: 0, amount: 1 }).await.unwrap().unwrap();
            for is_large in [false, true] {
                assert_eq!(served.read(CountRows { is_large }).await, Ok(1));
                let (mut calls, mut answers) = (served.clone().calls(), Answers(Vec::new()));
                let owed = calls.admit(0, 0, false).unwrap();
                calls.read(owed, CountRows { is_large });
                while !calls.is_settled() {
                    poll_fn(|context| Poll::Ready(calls.advance(context, &mut answers))).await;
                    sim.sleep(Duration::from_millis(1)).await;
                }
                assert_eq!(answers.0, [1]);
            }
            assert_eq!(hand_offs(), expected);
            let store: &dyn std::any::Any = shard.store(1);
            store.downcast_ref::<MemoryStore>().unwrap().make_cold();
        }
    });
}

#[test]
fn a_get_that_is_cold_again_after_its_warming_leaves_the_shared_thread() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let shard = TestShard::start(&sim, 1, |parts| Stack::over(parts).serve(Counters)).await;
        let (peers, replica) = (shard.peers(1), shard.database::<Counters>(1));
        let served =
            serve_among(peers.host(), peers, Some(replica.clone()), Vec::new(), Budget::default());
        let store: &dyn std::any::Any = shard.store(1);
        store.downcast_ref::<MemoryStore>().unwrap().make_cold();
        served.propose(Add { counter: 0, amount: 1 }).await.unwrap().unwrap();
        let view = replica.read().await.unwrap();
        assert_eq!(served.read_view(&replica, view, |view| view.get(b"row")).await, Ok(None));
        assert_eq!(sim.marked("stack.read_aside"), 1);
    });
}

#[test]
fn a_long_read_is_tried_only_once_before_it_leaves_the_shared_thread() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let shard = TestShard::start(&sim, 1, |parts| Stack::over(parts).serve(Counters)).await;
        let (peers, replica) = (shard.peers(1), shard.database::<Counters>(1));
        let served =
            serve_among(peers.host(), peers, Some(replica.clone()), Vec::new(), Budget::default());
        let (runs, view) = (Arc::new(AtomicUsize::new(0)), replica.read().await.unwrap());
        let read = move |view: &View| {
            let run = runs.fetch_add(1, Relaxed) + 1;
            view.spend(1 << 20).and_then(|()| view.spend(1)).map(|()| run)
        };
        assert_eq!(served.read_view(&replica, view, read).await, Ok(2));
        assert_eq!(sim.marked("stack.read_aside"), 1);
    });
}
