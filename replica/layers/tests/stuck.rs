//! An entry that panics in apply, under the layers that keep state in memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::sessions::{SessionId, Sessions, WriteId};
use stratum_layers::time::{Time, Timer};
use stratum_stack::FailureKind::{OutcomeUnknown, Unavailable};
use stratum_stack::testing::{Add, Counters, TestShard};
use stratum_stack::{
    Abort, Addressed, Applied, Attachment, Database, Entry, Layer, LayerTxn, Proposal, Stack,
    StuckEntry, Txn,
};
use stratum_types::NodeId;

const SECOND: Duration = Duration::from_secs(1);
const ONE: Add = Add { counter: 0, amount: 1 };

/// Its command panics, or if it is `true` sets a timer that does. A mended one writes a key.
struct Poison {
    is_mended: bool,
}

impl Database for Poison {
    const NAME: &'static str = "poison";
    type Command = bool;
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, txn: &mut Txn, is_later: bool, _: &mut Vec<()>) -> Result<(), Abort<()>> {
        txn.put(b"key", "value");
        if is_later {
            let (at, command) = (txn.now() + SECOND / 10, Addressed::to::<Self>(&false));
            txn.ask(Timer::Set { key: "timer".into(), at, command });
        } else {
            assert!(self.is_mended, "the bug");
        }
        Ok(())
    }
}

/// Panics at a command that has a `Trip` attached.
#[derive(Clone)]
struct Trip;

impl Attachment for Trip {
    type Layer = Self;

    fn into_header(self) {}
}

impl Layer for Trip {
    const NAME: &'static str = "trip";
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        for proposal in proposals {
            if let Some(()) = proposal.detach::<Self>() {
                proposal.wrap::<Self>(&());
            }
        }
    }

    fn apply(&self, _: &mut LayerTxn, (): (), _: Entry) -> Applied {
        panic!("the layer's bug")
    }
}

/// The flag says whether a node that starts now runs the mended build.
fn with_shard(test: impl AsyncFn(&Sim, TestShard, &AtomicBool)) {
    let (sim, is_mended) = (Sim::new(1), Arc::new(AtomicBool::new(false)));
    sim.contain_panics();
    let build = is_mended.clone();
    let stack = move |parts| {
        let below = Stack::over(parts).layer(Time::new).layer(Batching::new).layer(Sessions::new);
        below.layer(|_| Trip).serve(Counters).serve(Poison { is_mended: build.load(Relaxed) })
    };
    sim.run(async {
        let shard = TestShard::start(&sim, 3, stack).await;
        sim.sleep(SECOND).await;
        test(&sim, shard, &is_mended).await;
    });
}

async fn stuck(sim: &Sim, shard: &TestShard, node: u32) -> StuckEntry {
    sim.sleep(SECOND).await;
    shard.replica(node).stuck_entry().expect("it is stuck")
}

async fn assert_agree(sim: &Sim, shard: &TestShard, count: u64) {
    sim.sleep(SECOND).await;
    for node in 1..=3 {
        assert_eq!(shard.contents(node).await, shard.contents(1).await);
        let view = shard.database::<Counters>(node).read().await.unwrap();
        assert_eq!(Counters::get(&view, 0), Ok(count));
    }
}

#[test]
fn only_the_command_that_panics_is_skipped_and_its_neighbours_apply_once() {
    with_shard(async |sim, mut shard, _| {
        let (counters, session) =
            (shard.database::<Counters>(1), SessionId::issue(&sim.host(), b"secret"));
        let add =
            |request| counters.propose(&ONE).with(WriteId { session, request, settled_below: 0 });
        let before = add(1).into_future();
        let poison = shard.database::<Poison>(1).propose(&false).into_future();
        for answer in join_all([before, add(2).into_future()]).await {
            assert_eq!(answer.unwrap_err().kind, OutcomeUnknown);
        }
        assert_eq!(poison.await.unwrap_err().kind, OutcomeUnknown);
        assert_eq!(add(1).await.unwrap_err().kind, Unavailable);

        shard.machine(2).kill();
        let entry = stuck(sim, &shard, 3).await;
        assert_eq!(
            entry.to_string(),
            "command 1 of entry 0 panicked in the database `poison`: the bug"
        );
        shard.machine(3).lose_power();
        shard.restart(3).await;
        assert!(entry.was_never_applied && stuck(sim, &shard, 3).await == entry);

        assert!(shard.log.skip(entry.skip));
        shard.restart(2).await;
        assert_agree(sim, &shard, 2).await;
        assert_eq!((add(1).await, add(2).await), (Ok(Ok(1)), Ok(Ok(2))));
    });
}

#[test]
fn a_timer_that_is_skipped_does_not_fire_again() {
    with_shard(async |sim, shard, _| {
        shard.database::<Poison>(1).propose(&true).await.unwrap().unwrap();
        shard.log.skip(stuck(sim, &shard, 1).await.skip);
        sim.sleep(SECOND * 10).await;
        assert_agree(sim, &shard, 0).await;
    });
}

#[test]
fn a_panic_in_a_layer_costs_its_whole_entry() {
    with_shard(async |sim, shard, _| {
        let counters = shard.database::<Counters>(1);
        counters.propose(&ONE).then(drop);
        counters.propose(&ONE).with(Trip).then(drop);
        let entry = stuck(sim, &shard, 1).await;
        assert_eq!(entry.to_string(), "entry 0 panicked in the layer `trip`: the layer's bug");
        shard.log.skip(entry.skip);
        assert_agree(sim, &shard, 0).await;
    });
}

#[test]
fn a_mended_replica_and_a_skip_cannot_both_win() {
    for is_skip_first in [false, true] {
        with_shard(async |sim, mut shard, is_mended| {
            shard.database::<Poison>(1).propose(&false).then(drop);
            let entry = stuck(sim, &shard, 3).await;
            is_mended.store(true, Relaxed);
            shard.log.hold_confirmations(is_skip_first);
            shard.restart(3).await;
            sim.sleep(SECOND).await;
            let view = shard.database::<Poison>(3).read_stale().unwrap();
            assert_eq!(view.position() > entry.skip.position, !is_skip_first);
            assert_eq!(shard.log.skip(entry.skip), is_skip_first);
            shard.log.hold_confirmations(false);
            shard.restart(1).await;
            shard.restart(2).await;
            assert_agree(sim, &shard, 0).await;
        });
    }
}

#[test]
fn a_replica_that_had_applied_a_skipped_entry_rebuilds() {
    with_shard(async |sim, mut shard, is_mended| {
        is_mended.store(true, Relaxed);
        shard.restart(3).await;
        shard.database::<Poison>(3).propose(&false).await.unwrap().unwrap();
        shard.store(3).flush().unwrap();
        shard.log.set_cut_off(NodeId(3), true);
        shard.log.skip(stuck(sim, &shard, 1).await.skip);
        shard.restart(3).await;
        shard.heal();
        assert_agree(sim, &shard, 0).await;
        assert_eq!(sim.marked("stack.damaged"), 1);
    });
}
