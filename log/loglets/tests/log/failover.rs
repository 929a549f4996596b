//! The log gets past failures by itself. Times here are simulated, so they are exact.

use std::time::Duration;

use stratum_log::{AppendError, Change};
use stratum_types::NodeId;

use crate::cluster::{Cluster, FIVE, ms, segment, simulate, simulate_seeds};

/// Does `harm` to a busy log, and returns how long the next append through n3 then takes.
async fn stall_after(cluster: &Cluster, harm: impl FnOnce()) -> Duration {
    cluster.found_five().await;
    let harming = async {
        cluster.sim.sleep(cluster.sim.between(ms(200)..ms(300))).await;
        harm();
        let began = cluster.sim.elapsed();
        cluster.append(3, 1).await;
        cluster.sim.elapsed() - began
    };
    tokio::join!(biased; harming, cluster.append_paced(2, 400, 16, ms(1))).0
}

#[test]
fn a_killed_sequencer_is_replaced_at_once() {
    simulate(&["log.failover"], async |cluster| {
        let stall = stall_after(cluster, || cluster.machine(1).kill()).await;
        assert!(stall < ms(150), "{stall:?}");
        cluster.check(&[2, 3, 4, 5]).await;
    });
}

#[test]
fn a_paused_sequencer_is_replaced_and_wakes_to_no_harm() {
    simulate(&["log.failover"], async |cluster| {
        let stall = stall_after(cluster, || cluster.machine(1).pause()).await;
        assert!(stall < ms(1000), "{stall:?}");
        let waking = async { cluster.machine(1).resume() };
        tokio::join!(biased; cluster.append(1, 5), waking);
        cluster.settle(&FIVE).await;
        cluster.check(&FIVE).await;
    });
}

#[test]
fn a_sequencer_never_resumes_after_a_restart() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        let end = cluster.append(1, 5).await;
        cluster.eventually("n2 hears", || cluster.log(2).committed() == end).await;
        cluster.meta.set_down(true);
        cluster.start(&[1]).await;
        let held_back = async {
            cluster.sim.sleep(ms(500)).await;
            assert_eq!(cluster.log(2).committed(), end);
            cluster.meta.set_down(false);
        };
        tokio::join!(biased; cluster.append(1, 5), held_back);
        cluster.check(&FIVE).await;
    });
}

#[test]
fn a_sequencer_never_resumes_when_its_last_commit_notice_died_with_it() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        let end = cluster.append(1, 5).await;
        cluster.meta.set_down(true);
        cluster.start(&[1]).await;
        let held_back = async {
            cluster.sim.sleep(ms(500)).await;
            for node in FIVE {
                assert!(cluster.log(node).committed() <= end);
                assert!(cluster.node(node).storage.summary(segment(0)).tail.0 <= end.0);
            }
            cluster.meta.set_down(false);
        };
        tokio::join!(biased; cluster.append(1, 5), held_back);
        cluster.check(&FIVE).await;
    });
}

#[test]
fn a_server_that_comes_back_does_not_move_the_sequencer() {
    simulate_seeds(100, &[], async |cluster| {
        cluster.found_five().await;
        cluster.machine(4).kill();
        cluster.append_paced(2, 100, 16, ms(10)).await;
        cluster.start(&[4]).await;
        cluster.settle(&FIVE).await;
        assert_eq!(cluster.log(4).status().sequencer, Some(NodeId(1)));
    });
}

#[test]
fn a_busy_server_is_passed_over_for_sequencer() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        [2, 4, 5]
            .into_iter()
            .for_each(|node| cluster.node(node).loglets.avoid_sequencing_while(|| true));
        cluster.machine(1).kill();
        cluster.append(2, 1).await;
        assert_eq!(cluster.log(2).status().sequencer, Some(NodeId(3)));
    });
}

#[test]
fn a_sequencer_whose_disk_fails_hands_over() {
    simulate(&["log.failover"], async |cluster| {
        stall_after(cluster, || cluster.machine(1).set_sync_failing(true)).await;
        cluster.append(1, 5).await;
        let status = cluster.log(1).status();
        assert!(status.sequencer != Some(NodeId(1)) && !status.current, "{status:?}");
        cluster.check(&FIVE).await;
    });
}

#[test]
fn a_server_that_is_left_out_for_its_disk_goes_on_saying_what_is_wrong_with_that() {
    simulate(&["log.failover"], async |cluster| {
        stall_after(cluster, || cluster.machine(1).set_sync_failing(true)).await;
        cluster.append(1, 5).await;
        cluster.log(2).reconfigure(Change::because("any later seal")).await.unwrap();
        cluster.sim.sleep(ms(5000)).await;
        let awaiting = cluster.log(1).status().awaiting.unwrap();
        assert!(awaiting.contains("on n1, log storage has stopped"), "{awaiting}");
    });
}

#[test]
fn a_paused_server_stalls_nothing_and_is_skipped_forward() {
    simulate_seeds(2, &["native.server_skipped", "copies.backfilled"], async |cluster| {
        cluster.found_five().await;
        cluster.machine(5).pause();
        for _ in 0..30 {
            let began = cluster.sim.elapsed();
            cluster.append_paced(2, 8, 64 << 10, Duration::ZERO).await;
            assert!(cluster.sim.elapsed() - began < ms(50));
        }
        cluster.machine(5).resume();
        let end = cluster.append(2, 1).await;
        cluster.eventually("n5 hears", || cluster.log(5).committed() == end).await;
        cluster.sim.sleep(ms(500)).await;
        assert_eq!(cluster.census(5).await, (241, 0));
        assert_eq!(cluster.log(5).status().segment.0, 0);
    });
}

#[test]
fn one_cut_link_moves_the_sequencer_once() {
    simulate(&[], async |cluster| {
        stall_after(cluster, || cluster.cut(&[1], &[2])).await;
        cluster.sim.sleep(ms(10_000)).await;
        cluster.append(1, 5).await;
        assert_eq!(cluster.log(1).status().segment.0, 1);
        cluster.check(&FIVE).await;
    });
}

#[test]
fn one_servers_brief_doubt_of_the_sequencer_seals_nothing() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        let doubting = async {
            cluster.sim.sleep(ms(2000)).await;
            cluster.cut(&[1], &[2]);
            cluster.sim.sleep(ms(1000)).await;
            cluster.sim.heal_all();
        };
        tokio::join!(biased; doubting, cluster.append_paced(1, 500, 16, ms(10)));
        assert_eq!(cluster.log(1).status().segment.0, 0);
        cluster.check(&FIVE).await;
    });
}

#[test]
fn in_a_ring_every_node_works_through_its_neighbours() {
    simulate(&["native.forward_relayed", "native.commit_polled"], async |cluster| {
        cluster.found_five().await;
        for (one, other) in [(1, 3), (3, 5), (5, 2), (2, 4), (4, 1)] {
            cluster.cut(&[one], &[other]);
        }
        cluster.sim.sleep(ms(5000)).await;
        let segment = cluster.log(1).status().segment;
        for node in FIVE {
            cluster.append_paced(node, 20, 16, ms(50)).await;
        }
        assert_eq!(cluster.log(1).status().segment, segment, "the log flaps");
        cluster.check(&FIVE).await;
    });
}

#[test]
fn in_a_star_the_hub_takes_over() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        for spoke in [1, 3, 4] {
            cluster.cut(&[spoke], &[3, 4, 5].map(|other| if other == spoke { 1 } else { other }));
        }
        cluster.append(2, 5).await;
        assert_eq!(cluster.log(2).status().sequencer, Some(NodeId(2)));
        cluster.check(&[2]).await;
    });
}

#[test]
fn without_a_sequencer_or_a_metastore_appends_are_refused_with_both_reasons() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.append(2, 5).await;
        cluster.meta.set_down(true);
        cluster.machine(1).kill();
        cluster.sim.sleep(ms(3000)).await;
        let Err(AppendError::Unavailable(why)) = cluster.log(2).append_async("no".into()).await
        else {
            panic!("the append was not refused");
        };
        assert!(why.0.contains("n1 does not answer") && why.0.contains("MetaStore"), "{why}");
        cluster.meta.set_down(false);
        cluster.settle(&[2, 3, 4, 5]).await;
        cluster.append(2, 5).await;
        cluster.check(&[2, 3, 4, 5]).await;
    });
}

#[test]
fn a_sequencer_that_loses_its_large_packets_is_replaced() {
    simulate(&["log.failover"], async |cluster| {
        cluster.found_five().await;
        cluster.append(2, 3).await;
        cluster.machine(1).lose_large_packets();
        let began = cluster.sim.elapsed();
        cluster.append_paced(2, 3, 4000, ms(1)).await;
        assert!(cluster.sim.elapsed() - began < ms(5000), "{:?}", cluster.sim.elapsed() - began);
        cluster.check(&[2, 3, 4, 5]).await;
    });
}

#[test]
fn a_sequencer_that_gets_no_large_packets_is_replaced() {
    simulate(&["log.failover"], async |cluster| {
        cluster.found_five().await;
        cluster.append(2, 3).await;
        cluster.machine(1).miss_large_packets();
        let appending = cluster.append_paced(2, 3, 4000, ms(1));
        assert!(cluster.sim.host().timeout(ms(15_000), appending).await.is_ok());
        cluster.sim.sleep(ms(60_000)).await;
        cluster.append_paced(3, 3, 4000, ms(1)).await;
        assert_eq!(cluster.log(2).status().segment.0, 1);
        cluster.check(&[2, 3, 4, 5]).await;
    });
}

#[test]
fn senders_that_lose_their_large_packets_depose_no_sequencer() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.append(2, 3).await;
        [2, 3].into_iter().for_each(|node| cluster.machine(node).lose_large_packets());
        let _stuck = [2, 3].map(|node| cluster.log(node).append_async(vec![0; 4000].into()));
        cluster.sim.sleep(ms(100_000)).await;
        cluster.append_paced(4, 3, 4000, ms(1)).await;
        assert_eq!(cluster.log(4).status().segment.0, 0);
    });
}

#[test]
fn a_log_that_is_only_slow_is_left_to_finish() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        FIVE.into_iter().for_each(|it| cluster.machine(it).set_disk_latency(ms(5000)..ms(6000)));
        cluster.append(2, 5).await;
        assert_eq!(cluster.log(2).status().segment.0, 0);
    });
}

#[test]
fn in_a_large_cluster_servers_that_return_together_wait_their_turn_and_share_one_seal() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        cluster.append(1, 5).await;
        let before = cluster.log(1).status().segment;
        for node in [4, 5] {
            cluster.boot(&[node]).await;
            let peers = cluster.node(node).peers;
            (100..500).for_each(|it| peers.set_address(NodeId(it), String::new()));
            cluster.open(&[node]).await;
            cluster.append_paced(2, 10, 16, ms(10)).await;
            assert_eq!(cluster.log(1).status().segment, before);
        }
        cluster.settle(&FIVE).await;
        assert_eq!(cluster.log(1).status().segment, before + 1);
        cluster.check(&FIVE).await;
    });
}

#[test]
fn no_seal_begins_while_the_meta_store_is_down_so_reads_outlive_the_sequencer() {
    simulate(&[], async |cluster| {
        cluster.found_five().await;
        let end = cluster.append(1, 5).await;
        cluster.sim.sleep(ms(500)).await;
        cluster.meta.set_down(true);
        cluster.machine(1).kill();
        cluster.sim.sleep(ms(3000)).await;
        assert_eq!(cluster.sim.marked("log.failover"), 0);
        assert!(cluster.soon(cluster.log(2).barrier()).await.unwrap() >= end);
    });
}
