//! Passing by a peer that is late.

use stratum_net::Health;
use stratum_types::NodeId;

use crate::node::{N1, N2, N3, Node, ms, pair_for};

/// Says which of nodes 2 and 3 answered, if each takes so long over the work.
async fn ask_both(node: &Node, work_ms: u64) -> Option<NodeId> {
    let ask = |peer| async move {
        node.echo(peer).await.ok()?;
        node.peers.host().sleep(ms(work_ms)).await;
        Some(peer)
    };
    node.peers.ask_in_turn(vec![N2, N3], ask).await
}

#[test]
fn a_paused_peer_is_passed_by_long_before_it_is_silent_and_then_at_once() {
    pair_for(0..50, async |sim, n1, _n2| {
        let _n3 = Node::boot(sim, N3).await;
        sim.machine("n2").pause();
        for limit in [ms(150), ms(20)] {
            let began = sim.elapsed();
            assert_eq!(ask_both(&n1, 0).await, Some(N3));
            assert!(sim.elapsed() - began < limit, "{:?}", sim.elapsed() - began);
        }
    });
}

#[test]
fn a_peer_that_answers_its_pings_is_waited_for_and_many_callers_share_those() {
    pair_for(0..20, async |sim, n1, _n2| {
        let before = sim.marked("net.pinged");
        let answers = futures::future::join_all((0..100).map(|_| ask_both(&n1, 2_000))).await;
        assert!(answers.iter().all(|&peer| peer == Some(N2)));
        assert_eq!(sim.marked("net.hedged"), 0);
        assert!(sim.marked("net.pinged") - before < 15);
    });
}

#[test]
fn a_late_peer_still_counts_if_the_others_have_no_answer() {
    pair_for(0..20, async |sim, n1, _n2| {
        sim.machine("n2").pause();
        let resuming = async {
            sim.sleep(ms(300)).await;
            sim.machine("n2").resume();
        };
        assert_eq!(futures::join!(ask_both(&n1, 0), resuming).0, Some(N2));
        assert_eq!(sim.marked("net.hedged"), 1);
    });
}

#[test]
fn followers_that_share_suspicions_find_a_quiet_groups_leader_silent_together() {
    pair_for(0..50, async |sim, n1, n2| {
        let _n3 = Node::boot(sim, N3).await;
        let _following = [&n1, &n2].map(|node| node.peers.follow(N3, [N1, N2, N3]));
        for node in [&n1, &n2] {
            node.peers.start_sharing_suspicions();
            node.until(N3, Health::Up).await;
        }
        sim.sleep(sim.between(ms(3_000)..ms(4_000))).await;
        sim.machine("n3").pause();
        n1.peers.probe(N3);
        let finding = n1.until(N3, Health::Silent).await;
        assert!(finding < ms(270), "{finding:?}");
    });
}
