//! How many new peers a node of a large cluster meets.

use futures::FutureExt;
use futures::future::join_all;
use stratum_types::NodeId;

use crate::node::{N2, Node, ms, pair_for};

/// Calls on 300 strangers at once, for 20 ms each. Returns how many it was allowed to.
async fn meet_many(node: &Node, are_useful: bool) -> usize {
    let strangers = (100..400).map(NodeId);
    strangers.clone().for_each(|it| node.peers.set_address(it, format!("{it}:7000")));
    let meet = async |stranger| {
        let introduction = node.peers.introduce(stranger).await?;
        node.peers.host().sleep(ms(20)).await;
        introduction.conclude(are_useful);
        Some(())
    };
    join_all(strangers.map(meet)).await.into_iter().flatten().count()
}

#[test]
fn a_healthy_cluster_is_all_met_in_one_call() {
    pair_for(0..3, async |_, n1, _n2| assert_eq!(meet_many(&n1, true).await, 300));
}

#[test]
fn an_outage_costs_one_new_peer_a_second_and_nothing_once_it_is_over() {
    pair_for(0..10, async |sim, n1, _n2| {
        let (end, mut met) = (sim.elapsed() + ms(10_000), 0);
        while sim.elapsed() < end {
            met += meet_many(&n1, false).await;
            assert!(n1.peers.health(N2).is_up() && n1.peers.introduce(N2).await.is_some());
            sim.sleep(ms(100)).await;
        }
        assert!((10..=17).contains(&met), "{met}");
        sim.sleep(ms(6_000)).await;
        assert_eq!(meet_many(&n1, true).await, 300);
    });
}

#[test]
fn a_node_that_is_short_of_cores_meets_few_peers_even_if_they_are_useful() {
    pair_for(0..5, async |sim, n1, _n2| {
        assert_eq!(meet_many(&n1, true).await, 300);
        n1.keep_busy(N2);
        let mut met = 0;
        for round in 0..200 {
            sim.machine("n1").pause();
            sim.sleep(sim.between(ms(60)..ms(140))).await;
            sim.machine("n1").resume();
            sim.sleep(ms(1)).await;
            if round >= 100 {
                assert!(n1.peers.slowdown() > 1);
                let introduction = n1.peers.introduce(NodeId(round)).now_or_never().flatten();
                met += introduction.map(|it| it.conclude(true)).into_iter().count();
            }
        }
        assert!((1..=7).contains(&met), "{met} in ten seconds");
    });
}
