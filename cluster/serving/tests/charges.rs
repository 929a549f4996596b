//! Calls that wait are charged for about as much memory as they really take.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::future::poll_fn;
use std::ops::RangeInclusive;
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use serde::{Deserialize, Serialize};
use stratum_access::Budget;
use stratum_host::sim::Sim;
use stratum_net::{Identity, Peers};
use stratum_serving::testing::serve_among;
use stratum_serving::{Query, Replies, Scope, Served, Watchable};
use stratum_stack::testing::TestShard;
use stratum_stack::{Abort, Answer, Database, Failure, Fault, Stack, Txn, View};
use stratum_types::{BootId, DiskId, Incarnation, NodeId};

thread_local! {
    /// A simulation has one thread, so this is its own.
    static ALLOCATED: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: It passes each call on unchanged.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED.set(ALLOCATED.get() + layout.size().cast_signed());
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED.set(ALLOCATED.get() - layout.size().cast_signed());
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// It is a database, a query of that, and where the replies go.
#[derive(Clone, Serialize, Deserialize)]
struct Nothing;

impl Database for Nothing {
    const NAME: &'static str = "nothing";
    type Command = ();
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, _: &mut Txn, (): (), _: &mut Vec<()>) -> Result<(), Abort<()>> {
        Ok(())
    }
}

impl Watchable for Nothing {
    fn versions(_: &View, _: &Scope) -> Result<RangeInclusive<u64>, Abort<Failure>> {
        Ok(0..=0)
    }
}

impl Query for Nothing {
    type Database = Self;
    const NAME: &'static str = "nothing";
    type Answer = ();

    fn read(&self, _: &View) -> Result<(), Fault> {
        Ok(())
    }
}

impl Replies for Nothing {
    type Query = Self;

    fn answer(&mut self, _: u64, _: &Self, (): ()) {}

    fn written(&mut self, _: u64, _: Answer<Self>) {}

    fn fail(&mut self, _: u64, failure: &Failure) {
        panic!("{failure}");
    }

    fn shed(&mut self, _: u64) {
        panic!("a call was shed");
    }

    fn waiting(&self) -> (usize, usize) {
        (0, 0)
    }
}

/// Compares the memory that `begin` takes, on both nodes, with what it is charged on both.
fn check<T>(is_forwarded: bool, begin: impl AsyncFnOnce(&TestShard, Served<Nothing>) -> T) {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let shard = TestShard::start(&sim, 1, |parts| Stack::over(parts).serve(Nothing)).await;
        let budget = Budget::default();
        let serve = |peers: &Peers, replica| {
            let served = serve_among(peers.host(), peers, replica, vec![NodeId(1)], budget.clone());
            served.answering::<Nothing>().answering_watches().by(&budget.open_account("client"))
        };
        let (address, incarnation) = ("n2:7000", Incarnation { disk: DiskId(0), boot: BootId(0) });
        let identity = Identity {
            cluster: "test".into(),
            node: NodeId(2),
            incarnation,
            address: address.into(),
        };
        let peers = Peers::start(shard.machine(2).boot(), identity, address).await.unwrap();
        peers.set_address(NodeId(1), "n1:7000".into());
        let (near, far) = (serve(shard.peers(1), Some(shard.database(1))), serve(&peers, None));
        far.read(Nothing).await.unwrap();

        let before = ALLOCATED.get();
        let _waiting = begin(&shard, if is_forwarded { far } else { near }).await;
        sim.sleep(Duration::from_millis(200)).await;
        let (taken, charged) = ((ALLOCATED.get() - before).cast_unsigned(), budget.bytes());
        println!("{is_forwarded}: took {taken}, charged {charged}");
        assert!(taken <= charged * 5 / 4, "they take {taken} bytes, and are charged {charged}");
    });
}

#[test]
fn idle_watches() {
    for is_forwarded in [false, true] {
        check(is_forwarded, async |_, served| {
            let watch = |_| {
                let mut batches = served.watch("key", &[]);
                served.host().spawn(async move { while batches.next().await.unwrap().is_ok() {} })
            };
            Vec::from_iter((0..1000).map(watch))
        });
    }
}

#[test]
fn a_streams_forwarded_reads() {
    check(true, async |shard, served| {
        shard.log.hold_barriers(true);
        let mut calls = served.calls();
        for tag in 0..500 {
            let owed = calls.admit(tag, 0, false).unwrap();
            calls.read(owed, Nothing);
        }
        poll_fn(|context| Poll::Ready(calls.advance(context, &mut Nothing))).await;
        calls
    });
}

#[test]
fn a_streams_forwarded_writes() {
    check(true, async |shard, served| {
        shard.log.delay_appends(NodeId(1));
        let mut calls = served.calls();
        for tag in 0..1000 {
            let owed = calls.admit(tag, 0, true).unwrap();
            calls.propose(owed, (), Default::default());
        }
        poll_fn(|context| Poll::Ready(calls.advance(context, &mut Nothing))).await;
        calls
    });
}
