//! Bringing a new layer into a shard that runs, one upgraded replica at a time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use stratum_host::sim::Sim;
use stratum_stack::testing::{Add, Counters, TestShard};
use stratum_stack::{Condition, FailureKind, Layer, Parts, Proposal, Roles, Stack};

const ONE: Add = Add { counter: 7, amount: 1 };

/// Puts its header on every entry, so that a build without it can read none.
struct Novelty;

impl Layer for Novelty {
    const NAME: &'static str = "novelty";
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        proposals.iter_mut().for_each(|proposal| proposal.wrap::<Self>(&()));
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.starts_off();
    }
}

#[test]
fn a_layer_goes_on_only_once_every_replica_has_it() {
    let (sim, upgraded) = (Sim::new(1), Arc::new(AtomicU32::new(2)));
    let builds = upgraded.clone();
    let build = move |parts: Parts| match parts.peers.me().0 <= builds.load(Relaxed) {
        true => Stack::over(parts).layer(|_| Novelty).serve(Counters),
        false => Stack::over(parts).serve(Counters),
    };
    sim.run(async {
        let mut shard = TestShard::start(&sim, 3, build).await;
        let refused = shard.replica(1).switch("novelty", true).await.unwrap_err();
        assert_eq!(refused.message, "n3 runs a build without \"novelty\"; upgrade it first");
        assert_eq!(shard.log.tail().0, 0);

        // Switching it off is harmless, and old and new builds go on agreeing.
        shard.replica(1).switch("novelty", false).await.unwrap();
        assert_eq!(shard.database::<Counters>(1).propose(&ONE).await, Ok(Ok(1)));
        assert_eq!(shard.contents(3).await, shard.contents(1).await);

        shard.machine(3).kill();
        let in_doubt = shard.replica(1).switch("novelty", true).await.unwrap_err();
        assert_eq!(in_doubt.kind, FailureKind::Unavailable);

        upgraded.store(3, Relaxed);
        shard.restart(3).await;
        while shard.replica(1).switch("novelty", true).await.is_err() {
            sim.sleep(std::time::Duration::from_millis(100)).await;
        }
        assert_eq!(shard.database::<Counters>(1).propose(&ONE).await, Ok(Ok(2)));
        assert_eq!(shard.contents(3).await, shard.contents(1).await);
        assert_eq!(shard.replica(3).switches(), [("novelty", true)]);

        // A replica that is put back to the old build stops, and gives no wrong answer.
        upgraded.store(2, Relaxed);
        shard.restart(3).await;
        let mut status = shard.replica(3).status();
        status.wait_for(|it| matches!(it.condition(), Condition::Halted(_))).await.unwrap();
    });
}
