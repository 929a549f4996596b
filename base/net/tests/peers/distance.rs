//! A call waits for its work and its round trips, and nothing but distance passes for those.

use std::time::Duration;

use stratum_host::sim::Sim;
use stratum_net::CallError;
use stratum_net::Health::{Silent, Up};

use crate::node::{Echo, N2, N3, Node, ms, pair_for};

/// Calls twice a second, with little time for the work. Gives the number of calls that failed.
async fn call_for(sim: &Sim, node: &Node, time: Duration) -> u32 {
    let (end, mut failures) = (sim.elapsed() + time, 0);
    while sim.elapsed() < end {
        failures += u32::from(node.peers.call(N2, &Echo(1), ms(100)).await.is_err());
        sim.sleep(ms(500)).await;
    }
    failures
}

#[test]
fn a_far_node_has_as_long_for_its_work_as_a_near_one() {
    pair_for(0..100, async |sim, n1, _n2| {
        let round_trip = sim.between(ms(120)..ms(1400));
        sim.set_distance("n1", "n2", round_trip);
        call_for(sim, &n1, ms(30_000)).await;
        assert_eq!(call_for(sim, &n1, ms(60_000)).await, 0, "{round_trip:?}");
        assert!(n1.peers.round_trip(N2).abs_diff(round_trip) < ms(1));
        let hurried = n1.peers.call_within(N2, &Echo(1), ms(100)).await;
        assert_eq!(hurried, Err(CallError::TimedOut(N2)));

        sim.set_distance("n1", "n2", ms(0));
        n1.keep_busy(N2);
        sim.sleep(ms(5000)).await;
        assert_eq!((n1.peers.round_trip(N2), n1.peers.usual_round_trip()), (ms(0), ms(0)));
    });
}

#[test]
fn nodes_that_are_as_far_apart_as_is_allowed_connect_anew() {
    pair_for(0..50, async |sim, n1, _n2| {
        sim.set_distance("n1", "n3", ms(1390));
        let _n3 = Node::boot(sim, N3).await;
        n1.keep_busy(N3);
        assert!(sim.host().timeout(ms(60_000), n1.until(N3, Up)).await.is_ok());
        sim.sleep(ms(30_000)).await;
        for _ in 0..20 {
            assert_eq!(n1.peers.call(N3, &Echo(1), ms(100)).await, Ok(1));
        }
    });
}

#[test]
fn a_node_that_is_held_up_again_and_again_is_not_far() {
    pair_for(0..50, async |sim, n1, _n2| {
        n1.keep_busy(N2);
        for _ in 0..100 {
            sim.machine("n2").pause();
            sim.sleep(sim.between(ms(1)..ms(400))).await;
            sim.machine("n2").resume();
            sim.sleep(ms(2)).await;
            assert_eq!(n1.peers.round_trip(N2), ms(0));
        }
    });
}

#[test]
fn far_peers_are_no_overload_and_do_not_put_off_the_finding_of_a_near_pause() {
    pair_for(0..20, async |sim, n1, _n2| {
        let mut far_nodes = Vec::new();
        for node in (3..7).map(stratum_types::NodeId) {
            sim.set_distance("n1", &node.to_string(), ms(300));
            far_nodes.push(Node::boot(sim, node).await);
            n1.peers.set_address(node, format!("{node}:7000"));
            n1.keep_busy(node);
        }
        n1.keep_busy(N2);
        sim.sleep(ms(40_000)).await;
        sim.machine("n2").pause();
        assert!(n1.until(N2, Silent).await < ms(610));
    });
}
