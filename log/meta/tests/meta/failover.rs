//! Who leads, and how soon. Times are virtual, so they say nothing about this machine.

use stratum_log::MetaStore;
use stratum_meta::AdminError;
use stratum_types::NodeId;

use crate::cluster::{Cluster, for_seeds, millis, name};

#[test]
fn a_killed_leader_is_replaced_at_once() {
    for_seeds(0..50, 6, async |cluster| {
        let leader = cluster.found(5).await;
        cluster.sim.sleep(cluster.sim.between(millis(0)..millis(10_000))).await;
        cluster.machine(leader).kill();
        let start = cluster.sim.elapsed();
        cluster.put(6, "k", "v").await.unwrap();
        let stall = cluster.sim.elapsed() - start;
        assert!(stall < millis(100), "{stall:?}");
    });
}

#[test]
fn a_silent_leader_is_replaced_soon_after_and_calls_move_on() {
    for_seeds(0..50, 6, async |cluster| {
        let leader = cluster.found(5).await;
        let [caller, ..] = cluster.others::<4>(&[leader]);
        cluster.sim.sleep(cluster.sim.between(millis(0)..millis(10_000))).await;
        cluster.machine(leader).pause();
        let is_silent = || cluster.peers(caller).health(NodeId(leader)).is_down();
        let start = cluster.sim.elapsed();
        let (put, noticed) = tokio::join!(biased;
            cluster.put(caller, "k", "v"),
            cluster.until("it is silent", is_silent),
        );
        put.unwrap();
        let stall = cluster.sim.elapsed() - start - noticed;
        assert!(stall < millis(200), "{stall:?}");

        cluster.machine(leader).resume();
        assert_eq!(cluster.read(leader, "k").await.unwrap().value, "v");
    });
}

async fn assert_never_deposed(cluster: &Cluster, leader: u32, term: u64) {
    cluster.sim.heal_all();
    cluster.sim.sleep(millis(6_000)).await;
    cluster.until_caught_up(1..=cluster.size).await;
    assert_eq!((cluster.leader(1), cluster.status(1).term), (leader, term));
}

#[test]
fn whoever_cannot_reach_the_leader_gets_through_and_deposes_nobody() {
    for_seeds(0..20, 6, async |cluster| {
        let leader = cluster.found(5).await;
        let ([one, two, ..], term) = (cluster.others::<4>(&[leader]), cluster.status(1).term);
        cluster.cut_both_ways(one, leader);
        cluster.sim.cut(&name(leader), &name(two));
        cluster.sim.cut(&name(6), &name(leader));
        cluster.sim.sleep(millis(10_000)).await;
        assert!(cluster.sim.marked("meta.leader_defended") > 0);

        let watch = cluster.meta(one).watch("k");
        for node in [one, two, 6] {
            cluster.put(node, "k", name(node)).await.unwrap();
        }
        cluster.until("the watch has it", || watch.borrow().value == "n6").await;
        assert!(cluster.sim.marked("meta.relayed") > 0);
        assert_never_deposed(&cluster, leader, term).await;
    });
}

#[test]
fn a_member_that_restarts_deposes_nobody_even_if_cut_off_from_the_leader() {
    for_seeds(0..20, 5, async |cluster| {
        let leader = cluster.found(5).await;
        let ([one, two, ..], term) = (cluster.others::<4>(&[leader]), cluster.status(1).term);
        cluster.machine(two).kill();
        cluster.boot(one).await;
        cluster.until_caught_up([one]).await;
        cluster.boot(two).await;

        cluster.cut_both_ways(one, leader);
        cluster.boot(one).await;
        cluster.sim.sleep(millis(10_000)).await;
        assert!(cluster.status(one).awaiting.unwrap().contains(&name(leader)));
        assert_never_deposed(&cluster, leader, term).await;
    });
}

#[test]
fn a_leader_without_a_majority_makes_way_for_the_one_member_that_has_one() {
    for_seeds(0..20, 5, async |cluster| {
        let leader = cluster.found(5).await;
        let [hub, a, b, c] = cluster.others(&[leader]);
        for (one, other) in [(leader, a), (leader, b), (leader, c), (a, b), (a, c), (b, c)] {
            cluster.cut_both_ways(one, other);
        }
        cluster.until("the hub leads", || cluster.leader(hub) == hub).await;
        assert!(cluster.sim.marked("meta.stepped_aside") > 0);
        cluster.put(leader, "k", "v").await.unwrap();
    });
}

#[test]
fn a_minority_answers_nothing() {
    for_seeds(0..5, 5, async |cluster| {
        let leader = cluster.found(5).await;
        let [_, a, b, c] = cluster.others(&[leader]);
        [a, b, c].iter().for_each(|&node| cluster.machine(node).pause());
        assert!(cluster.read(leader, "k").await.is_err());
        assert!(cluster.status(leader).awaiting.unwrap().contains("majority"));
    });
}

#[test]
fn leadership_is_handed_over_under_load_without_an_error() {
    for_seeds(0..20, 6, async |cluster| {
        cluster.found(5).await;
        let writing = async {
            loop {
                cluster.put(6, "k", "v").await.unwrap();
            }
        };
        let handing_over = async {
            for successor in [3, 5, 5, 2, 4, 1] {
                let start = cluster.sim.elapsed();
                let to = NodeId(successor);
                cluster.on(2, async move |meta| meta.hand_over_leadership(to).await).await.unwrap();
                assert_eq!(cluster.leader(successor), successor);
                assert!(cluster.sim.elapsed() - start < millis(50));
            }
            let outsider = cluster.on(2, async |meta| meta.hand_over_leadership(NodeId(6)).await);
            assert_eq!(outsider.await, Err(AdminError::NotHandedOver(NodeId(6))));
        };
        tokio::select! { biased; () = handing_over => {}, () = writing => {} }
    });
}

#[test]
fn slow_disks_and_a_slow_network_still_elect_a_leader() {
    for_seeds(0..20, 5, async |cluster| {
        let leader = cluster.found(5).await;
        let [survivor, ..] = cluster.others::<4>(&[leader]);
        cluster.sim.set_latency(millis(40)..millis(80));
        (1..=5).for_each(|node| cluster.machine(node).set_disk_latency(millis(200)..millis(400)));
        cluster.machine(leader).kill();
        cluster.until("another leads", || cluster.leader(survivor) != leader).await;
        cluster.sim.sleep(millis(5_000)).await;
        cluster.put(survivor, "k", "v").await.unwrap();
    });
}
