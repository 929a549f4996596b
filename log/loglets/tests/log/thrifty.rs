//! A busy log spends few messages and syncs on a round, and keeps nobody waiting for that.

use std::time::Duration;

use stratum_types::Position;

use crate::cluster::{Cluster, FIVE, ms, simulate};

/// n1 is the sequencer, and n4 and n5 are a little further from it than n2 and n3.
async fn found(cluster: &Cluster) {
    cluster.found_five().await;
    cluster.use_a_quick_network();
    cluster.delay(&[4, 5], 1, ms(1) / 5);
    FIVE.iter().for_each(|node| cluster.machine(*node).set_disk_latency(ms(1) / 10..ms(1) / 5));
    cluster.append(1, 1).await;
    cluster.sim.sleep(ms(1000)).await;
}

/// Appends one entry after another. Returns the end, and the longest time that one took.
async fn append_in_turn(cluster: &Cluster, node: u32, count: usize) -> (Position, Duration) {
    let (mut end, mut longest) = (Position::ZERO, Duration::ZERO);
    for _ in 0..count {
        let began = cluster.sim.elapsed();
        end = cluster.append(node, 1).await;
        longest = longest.max(cluster.sim.elapsed() - began);
    }
    (end, longest)
}

fn syncs(cluster: &Cluster, node: u32) -> u64 {
    let metrics = cluster.node(node).peers.host().metrics().render();
    let line = metrics.lines().find(|it| it.starts_with("stratum_storage_commit_seconds_count"));
    line.unwrap().rsplit(' ').next().unwrap().parse().unwrap()
}

#[test]
fn a_bare_majority_syncs_each_round_and_the_others_soon_have_it_too() {
    simulate(&[], async |cluster| {
        found(cluster).await;
        let (end, _) = append_in_turn(cluster, 1, 500).await;
        cluster.sim.sleep(ms(11)).await;
        assert!(FIVE.iter().all(|node| cluster.log(*node).committed() == end));
        cluster.sim.sleep(ms(16)).await;
        for node in FIVE {
            let syncs = syncs(cluster, node);
            assert!(if node <= 3 { syncs > 490 } else { syncs < 40 }, "n{node} made {syncs}");
            assert_eq!(cluster.node(node).storage.queued_bytes(), 0);
            assert_eq!(cluster.census(node).await, (501, 0));
        }
        assert_eq!(cluster.sim.marked("native.server_skipped"), 0);
    });
}

#[test]
fn a_write_takes_one_round_trip_at_the_sequencer_and_two_elsewhere_and_distance_brings_no_hedges() {
    simulate(&[], async |cluster| {
        found(cluster).await;
        cluster.sim.set_latency(ms(3)..ms(3) + ms(1) / 10);
        // The first has to connect.
        cluster.append(4, 1).await;
        append_in_turn(cluster, 1, 50).await;
        let hedges = cluster.sim.marked("native.round_hedged");
        assert!(append_in_turn(cluster, 1, 100).await.1 < ms(7));
        assert!(append_in_turn(cluster, 4, 100).await.1 < ms(14));
        assert_eq!(cluster.sim.marked("native.round_hedged"), hedges);
    });
}

#[test]
fn streams_of_appends_from_other_nodes_share_rounds() {
    simulate(&[], async |cluster| {
        found(cluster).await;
        let append = async |turn: u32| {
            cluster.sim.sleep(turn * ms(1) / 5).await;
            let began = cluster.sim.elapsed();
            cluster.append(2 + turn % 4, 1).await;
            cluster.sim.elapsed() - began
        };
        let times = futures::future::join_all((0..2500).map(append)).await;
        assert!(times.iter().all(|time| *time < ms(7)), "{:?}", times.iter().max());
        assert!(syncs(cluster, 1) < 150, "{} in half a second", syncs(cluster, 1));
    });
}

#[test]
fn in_a_stream_the_others_sync_seldom_and_are_never_far_behind() {
    simulate(&[], async |cluster| {
        found(cluster).await;
        let append = async |turn: u32| {
            cluster.sim.sleep(turn * ms(1) / 5).await;
            let end = cluster.append(2 + turn % 2, 1).await;
            cluster.sim.sleep(ms(25)).await;
            assert!(FIVE.iter().all(|node| cluster.log(*node).committed() >= end));
        };
        let before = syncs(cluster, 5);
        futures::future::join_all((0..5000).map(append)).await;
        let made = syncs(cluster, 5) - before;
        assert!((40..60).contains(&made), "{made} in a second");
        for node in FIVE {
            assert_eq!(cluster.census(node).await, (5001, 0));
        }
    });
}

#[test]
fn a_disk_that_hangs_delays_one_append_briefly() {
    simulate(&["native.round_hedged"], async |cluster| {
        found(cluster).await;
        for hung in [2, 1] {
            append_in_turn(cluster, 1, 20).await;
            cluster.machine(hung).set_disk_hung(true);
            assert!(append_in_turn(cluster, 1, 1).await.1 < ms(4));
            assert!(append_in_turn(cluster, 1, 200).await.1 < ms(1));
        }
        cluster.check(&FIVE).await;
    });
}

#[test]
fn a_server_that_has_become_a_little_slow_is_soon_not_waited_for() {
    simulate(&[], async |cluster| {
        found(cluster).await;
        append_in_turn(cluster, 1, 20).await;
        cluster.delay(&[2], 1, ms(1));
        append_in_turn(cluster, 1, 50).await;
        assert!(append_in_turn(cluster, 1, 200).await.1 < ms(1));
    });
}

#[test]
fn a_node_that_reads_or_appends_hears_of_each_commit_at_once() {
    simulate(&[], async |cluster| {
        found(cluster).await;
        for _ in 0..100 {
            let (end, _) = append_in_turn(cluster, 1, 3).await;
            let began = cluster.sim.elapsed();
            assert_eq!(cluster.log(5).barrier().await, Ok(end));
            assert!(cluster.sim.elapsed() - began < ms(1));
        }
        // The first has to connect.
        cluster.append(4, 1).await;
        let (_, longest) = append_in_turn(cluster, 4, 100).await;
        assert!(longest < ms(1), "{longest:?}");
    });
}

#[test]
fn the_first_commit_after_a_lull_is_announced_at_once() {
    simulate(&[], async |cluster| {
        found(cluster).await;
        for _ in 0..20 {
            let end = cluster.append(1, 1).await;
            cluster.sim.sleep(ms(1) / 2).await;
            assert!(FIVE.iter().all(|node| cluster.log(*node).committed() == end));
            cluster.sim.sleep(ms(10)).await;
        }
    });
}

#[test]
fn entries_that_only_a_bare_majority_was_sent_outlive_two_of_it() {
    simulate(&[], async |cluster| {
        found(cluster).await;
        let (end, _) = append_in_turn(cluster, 1, 10).await;
        [1, 2].into_iter().for_each(|node| cluster.machine(node).lose_power());
        assert!([4, 5].iter().all(|node| cluster.log(*node).committed() + 5 < end));
        cluster.append(4, 1).await;
        cluster.check(&[3, 4, 5]).await;
    });
}
