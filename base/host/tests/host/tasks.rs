//! Scheduling, clocks, pauses and kills.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use stratum_host::sim::Sim;
use stratum_host::{FutureSet, Host, yield_now};
use tokio::sync::watch;

use crate::ms;

/// The order in which eight tasks saw one change, and the run's fingerprint.
fn race(seed: u64) -> (Vec<u32>, u64) {
    let sim = Sim::new(seed);
    let order = Arc::new(Mutex::new(Vec::new()));
    sim.run(async {
        let (host, start) = (sim.machine("n1").boot(), watch::Sender::new(()));
        for runner in 0..8 {
            let (mut started, order) = (start.subscribe(), order.clone());
            let run = async move {
                started.changed().await.unwrap();
                order.lock().push(runner);
            };
            host.spawn(run).detach();
        }
        sim.sleep(sim.between(ms(1)..ms(2))).await;
        start.send_replace(());
        sim.sleep(ms(1)).await;
    });
    (order.lock().clone(), sim.fingerprint())
}

fn count_milliseconds(host: &Host) -> Arc<AtomicU64> {
    let count = Arc::new(AtomicU64::new(0));
    let (clock, ticks) = (host.clone(), count.clone());
    let tick = async move {
        loop {
            clock.sleep(ms(1)).await;
            ticks.fetch_add(1, Relaxed);
        }
    };
    host.spawn(tick).detach();
    count
}

#[test]
fn a_seed_replays_exactly_and_seeds_differ() {
    assert!((0..50).all(|seed| race(seed) == race(seed)));
    assert!((0..50).map(|seed| race(seed).0).collect::<BTreeSet<_>>().len() > 40);
}

#[test]
fn futures_of_a_set_that_wait_on_one_channel_end_in_order_and_none_starves() {
    let sim = Sim::new(0);
    sim.run(async {
        let (start, mut set) = (tokio::sync::watch::Sender::new(()), FutureSet::default());
        for index in 0..20 {
            let mut started = start.subscribe();
            set.push(async move { started.changed().await.ok().map(|()| index) });
        }
        assert!(sim.host().timeout(ms(1), set.next()).await.is_err());
        start.send_replace(());
        let mut order = Vec::new();
        for _ in 0..40 {
            set.push(async { None });
            order.extend(set.next().await.flatten());
        }
        assert_eq!(order, Vec::from_iter(0..20));
    });
}

#[test]
#[should_panic(expected = "seed 3 failed: deadlock")]
fn a_deadlock_names_its_seed() {
    Sim::new(3).run(std::future::pending::<()>());
}

#[test]
#[should_panic(expected = "seed 4 failed: oops (on n2 at")]
fn a_task_that_panics_names_its_seed_and_machine() {
    let sim = Sim::new(4);
    let _task = sim.machine("n2").boot().spawn(async { panic!("oops") });
    sim.run(sim.sleep(ms(1)));
}

#[test]
fn a_busy_loop_stops_neither_the_clock_nor_the_time_limit() {
    let sim = Sim::new(0);
    sim.set_time_limit(ms(50));
    let spinning = sim.try_run(async {
        loop {
            yield_now().await;
        }
    });
    assert!(spinning.is_err_and(|why| why.contains("still going")));
}

#[test]
fn a_pause_stops_tasks_and_a_freeze_stops_the_clock_too() {
    let sim = Sim::new(0);
    sim.run(async {
        let machine = sim.machine("n1");
        let host = machine.boot();
        let (ticks, start) = (count_milliseconds(&host), host.now());
        machine.pause_after(4);
        sim.sleep(ms(100)).await;
        assert_eq!((ticks.load(Relaxed), (host.now() - start).as_millis()), (3, 100));
        machine.freeze();
        sim.sleep(ms(100)).await;
        assert_eq!((ticks.load(Relaxed), (host.now() - start).as_millis()), (3, 100));
        machine.resume();
        sim.sleep(ms(10)).await;
        assert_eq!((ticks.load(Relaxed), (host.now() - start).as_millis()), (13, 110));
    });
}

#[test]
fn clocks_drift_and_only_the_wall_clock_jumps() {
    let sim = Sim::new(0);
    sim.run(async {
        let machine = sim.machine("n1");
        let host = machine.boot();
        let (steady, wall) = (host.now(), host.wall_time());
        machine.set_drift(-200_000);
        machine.step_wall_clock(5000);
        host.sleep(ms(800)).await;
        assert_eq!((sim.elapsed().as_millis(), (host.now() - steady).as_millis()), (1000, 800));
        assert!((ms(5800)..=ms(5801)).contains(&(host.wall_time() - wall)));
    });
}

#[test]
fn tasks_are_freed_by_a_kill_and_at_the_end() {
    let sim = Sim::new(0);
    let survivor = sim.run(async {
        let victim = count_milliseconds(&sim.machine("n1").boot());
        let survivor = count_milliseconds(&sim.machine("n2").boot());
        sim.machine("n1").pause();
        sim.machine("n1").kill();
        sim.sleep(ms(5)).await;
        assert_eq!((Arc::strong_count(&victim), Arc::strong_count(&survivor)), (1, 2));
        survivor
    });
    assert_eq!(Arc::strong_count(&survivor), 1);
}

#[tokio::test]
async fn a_task_knows_its_host() {
    let folder = tempfile::tempdir().unwrap();
    let host = stratum_host::real::host(folder.path(), None).unwrap();
    host.metrics().counter("telltale", "tells this host from others").inc();
    let (done, page) = tokio::sync::oneshot::channel();
    let _task = host.spawn(async { drop(done.send(Host::current().metrics().render())) });
    assert!(page.await.unwrap().contains("telltale"));
    assert!(Host::try_current().is_none());
}
