use std::time::Duration;

use stratum_host::sim::Sim;
use stratum_layers::lease::{Lease, Settings};
use stratum_stack::testing::{Add, Counters, TestShard};
use stratum_stack::{Fault, Handle, Stack};
use stratum_types::NodeId;

const ONE: Add = Add { counter: 0, amount: 1 };
const MILLISECOND: Duration = Duration::from_millis(1);

/// Runs `test` on three replicas of which the first holds the lease, for several seeds.
fn with_lease_at_n1(test: impl AsyncFn(&Sim, TestShard) + Copy + 'static) {
    for seed in 0..20 {
        let sim = Sim::new(seed);
        sim.clone().run(async move {
            let stack =
                |parts| Stack::over(parts).layer(Lease::with(Settings::default())).serve(Counters);
            let shard = TestShard::start(&sim, 3, stack).await;
            read_until_leased(&sim, &shard.database(1)).await;
            test(&sim, shard).await;
        });
    }
}

async fn read_until_leased(sim: &Sim, counters: &Handle<Counters>) {
    while counters.try_read().is_none() {
        sim.host().sleep(MILLISECOND).await;
    }
}

/// What a node would answer without a barrier, if it would.
fn local_count(shard: &TestShard, node: u32) -> Option<u64> {
    shard.database::<Counters>(node).try_read().map(|view| Counters::get(&view, 0).unwrap())
}

#[test]
fn the_holder_has_every_write_that_a_follower_has_shown() {
    with_lease_at_n1(async |_, shard| {
        let barriers = shard.log.barriers();
        for count in 1..=50 {
            assert_eq!(shard.database::<Counters>(2).propose(&ONE).await, Ok(Ok(count)));
            assert_eq!(local_count(&shard, 1), Some(count));
        }
        assert_eq!((local_count(&shard, 2), shard.log.barriers()), (None, barriers));
    });
}

#[test]
fn a_write_waits_out_a_holder_that_is_paused_or_cut_off_even_with_a_slow_clock() {
    with_lease_at_n1(async |sim, shard| {
        shard.machine(1).set_drift(-10_000);
        shard.machine(2).set_drift(10_000);
        sim.host().sleep(sim.between(Duration::ZERO..MILLISECOND * 200)).await;
        if sim.chance(0.5) {
            shard.machine(1).pause()
        } else {
            shard.isolate(1)
        }
        shard.database::<Counters>(2).propose(&ONE).await.unwrap().unwrap();
        assert_eq!(local_count(&shard, 1), None);
        assert!(sim.marks().contains_key("lease.waited_out"));
    });
}

#[test]
fn a_short_renewal_cuts_no_wait_short_until_its_holder_has_applied_it() {
    with_lease_at_n1(async |sim, shard| {
        let (log, host) = (shard.replica(2), sim.host());
        let until_renewed = async || {
            let applied = || log.status().borrow().view().unwrap().position();
            let before = applied();
            while applied() == before {
                host.sleep(MILLISECOND).await;
            }
        };
        // So few reads take long terms.
        for _ in 0..10 {
            local_count(&shard, 1);
            host.sleep(MILLISECOND * 100).await;
        }
        until_renewed().await;
        host.sleep(MILLISECOND * 50).await;
        assert!((0..100).all(|_| local_count(&shard, 1) == Some(0)));
        shard.machine(1).set_isolated_work_hung(true);
        until_renewed().await;
        shard.database::<Counters>(2).propose(&ONE).await.unwrap().unwrap();
        assert_ne!(local_count(&shard, 1), Some(0));
    });
}

#[test]
fn a_restarted_follower_still_waits_for_the_holder() {
    with_lease_at_n1(async |_, mut shard| {
        shard.isolate(1);
        shard.restart(2).await;
        shard.database::<Counters>(2).propose(&ONE).await.unwrap().unwrap();
        assert_eq!(local_count(&shard, 1), None);
    });
}

#[test]
fn a_holder_that_rebuilds_does_not_serve_under_its_old_claim() {
    with_lease_at_n1(async |sim, shard| {
        shard.database::<Counters>(2).propose(&ONE).await.unwrap().unwrap();
        shard.database::<Counters>(1).report(Fault::Damaged("a test says so".into()));
        for _ in 0..1000 {
            assert_ne!(local_count(&shard, 1), Some(0));
            sim.host().sleep(MILLISECOND).await;
        }
        assert_eq!(local_count(&shard, 1), Some(1));
    });
}

#[test]
fn the_lease_follows_the_leader_and_an_idle_shard_lets_it_go() {
    with_lease_at_n1(async |sim, shard| {
        shard.log.set_leader(NodeId(3));
        read_until_leased(sim, &shard.database(3)).await;
        assert_eq!(local_count(&shard, 1), None);
        sim.host().sleep(MILLISECOND * 2000).await;
        let tail = shard.log.tail();
        sim.host().sleep(MILLISECOND * 2000).await;
        assert_eq!(shard.log.tail(), tail);
        assert_eq!(shard.replica(2).layer::<Lease>().unwrap().holder(), None);
    });
}

#[test]
fn it_can_be_switched_off_and_on_under_reads() {
    with_lease_at_n1(async |sim, shard| {
        shard.replica(2).switch("lease", false).await.unwrap();
        for _ in 0..500 {
            assert_eq!(local_count(&shard, 1), None);
            sim.host().sleep(MILLISECOND).await;
        }
        shard.replica(3).switch("lease", true).await.unwrap();
        read_until_leased(sim, &shard.database(1)).await;
    });
}

#[test]
fn a_deposed_holders_late_renewal_is_void() {
    with_lease_at_n1(async |sim, shard| {
        shard.log.delay_appends(NodeId(1));
        sim.host().sleep(MILLISECOND * 100).await;
        shard.machine(1).pause();
        shard.log.set_leader(NodeId(3));
        read_until_leased(sim, &shard.database(3)).await;
        shard.log.land_appends(NodeId(1));
        let waits = sim.marks()["lease.waited_out"];
        shard.database::<Counters>(3).propose(&ONE).await.unwrap().unwrap();
        assert_eq!((local_count(&shard, 3), sim.marks()["lease.waited_out"]), (Some(1), waits));
    });
}

#[test]
fn a_followers_read_asks_the_holder_and_falls_back_to_the_log() {
    with_lease_at_n1(async |_, shard| {
        let count_at_n3 =
            async || Counters::get(&shard.database::<Counters>(3).read().await.unwrap(), 0);
        shard.database::<Counters>(2).propose(&ONE).await.unwrap().unwrap();
        let barriers = shard.log.barriers();
        assert_eq!((count_at_n3().await, shard.log.barriers()), (Ok(1), barriers));
        shard.machine(1).pause();
        assert_eq!((count_at_n3().await, shard.log.barriers()), (Ok(1), barriers + 1));
    });
}

#[test]
fn a_holder_whose_steady_clock_stood_still_learns_of_it_from_its_wall_clock() {
    with_lease_at_n1(async |sim, shard| {
        shard.machine(1).freeze();
        shard.isolate(1);
        shard.database::<Counters>(2).propose(&ONE).await.unwrap().unwrap();
        sim.sleep(MILLISECOND * 10_000).await;
        shard.machine(1).step_wall_clock(10_000);
        shard.machine(1).resume();
        assert_eq!(local_count(&shard, 1), None);
    });
}

#[test]
fn a_wall_clock_that_is_stepped_neither_lengthens_a_lease_nor_stops_reads() {
    with_lease_at_n1(async |sim, shard| {
        for step in [86_400_000, -172_800_000] {
            shard.machine(1).step_wall_clock(step);
            assert!(shard.database::<Counters>(1).read().await.is_ok());
            let counters = shard.database(1);
            let leased = read_until_leased(sim, &counters);
            sim.host().timeout(MILLISECOND * 500, leased).await.expect("the next renewal serves");
        }
        shard.machine(1).step_wall_clock(-86_400_000);
        shard.isolate(1);
        shard.database::<Counters>(2).propose(&ONE).await.unwrap().unwrap();
        assert_eq!(local_count(&shard, 1), None);
    });
}

#[test]
fn a_suspended_holder_serves_no_read_by_lease_and_lets_it_go() {
    with_lease_at_n1(async |sim, shard| {
        let lease = shard.replica(1).layer::<Lease>().unwrap();
        lease.set_suspended(true);
        for _ in 0..2000 {
            assert_eq!(local_count(&shard, 1), None);
            sim.host().sleep(MILLISECOND).await;
        }
        assert_eq!(lease.holder(), None);
        lease.set_suspended(false);
        read_until_leased(sim, &shard.database(1)).await;
    });
}
