//! How soon a node finds out, in virtual time, and that it blames nobody else.

use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use stratum_host::sim::Sim;
use stratum_net::Health::{Gone, Silent, Unknown, Up};
use stratum_net::{CallError, Message};
use stratum_types::NodeId;

use crate::node::{Echo, N1, N2, N3, Node, ms, pair, pair_for};

#[test]
fn a_killed_node_is_gone_at_once_and_returns_in_a_new_life() {
    pair(async |sim, n1, n2| {
        assert_eq!(n1.peers.incarnation(N2), Some(n2.peers.identity().incarnation));
        sim.machine("n2").kill();
        assert!(n1.until(N2, Gone).await < ms(5));
        sim.sleep(sim.between(ms(0)..ms(3000))).await;
        let n2 = Node::boot(sim, N2).await;
        n2.peers.health(N1);
        assert!(n1.until(N2, Up).await < ms(50));
        assert_eq!(n1.peers.incarnation(N2), Some(n2.peers.identity().incarnation));
    });
}

#[test]
fn a_node_killed_again_in_the_middle_of_a_handshake_is_gone_as_quickly() {
    pair(async |sim, n1, _n2| {
        let _n2 = Node::boot(sim, N2).await;
        sim.machine("n2").pause();
        sim.sleep(ms(10)).await;
        sim.machine("n2").kill();
        assert!(n1.until(N2, Gone).await < ms(50));
    });
}

#[test]
fn a_busy_node_finds_silence_in_half_a_second() {
    pair(async |sim, n1, _n2| {
        n1.keep_busy(N2);
        sim.sleep(sim.between(ms(0)..ms(300))).await;
        if sim.chance(0.5) {
            sim.machine("n2").pause()
        } else {
            sim.machine("n2").lose_power()
        }
        assert!((ms(495)..ms(610)).contains(&n1.until(N2, Silent).await));
    });
}

#[test]
fn an_idle_node_finds_silence_within_two_seconds() {
    pair(async |sim, n1, _n2| {
        sim.machine("n2").pause();
        assert!(n1.until(N2, Silent).await < ms(2000));
    });
}

#[test]
fn a_one_way_cut_shows_on_both_sides_and_heals_quickly() {
    pair(async |sim, n1, n2| {
        n1.keep_busy(N2);
        n2.keep_busy(N1);
        sim.cut("n1", "n2");
        assert!(n1.until(N2, Silent).await + n2.until(N1, Silent).await < ms(610));
        sim.sleep(sim.between(ms(0)..ms(10_000))).await;
        sim.heal_all();
        let healing = n1.until(N2, Up).await + n2.until(N1, Up).await;
        assert!(healing < ms(400), "{healing:?}");
    });
}

#[test]
fn the_loss_of_one_node_prompts_a_fresh_look_at_those_lost_earlier() {
    pair(async |sim, n1, _n2| {
        let _n3 = Node::boot(sim, N3).await;
        n1.until(N3, Up).await;
        if sim.chance(0.5) {
            sim.machine("n2").kill()
        } else {
            sim.machine("n2").lose_power()
        }
        sim.sleep(sim.between(ms(2000)..ms(5000))).await;
        let _n2 = Node::boot(sim, N2).await;
        sim.machine("n3").kill();
        let finding = n1.until(N2, Up).await;
        assert!(finding < ms(400), "{finding:?}");
    });
}

#[test]
fn a_node_that_was_paused_blames_nobody() {
    pair(async |sim, n1, n2| {
        n1.keep_busy(N2);
        n2.keep_busy(N1);
        let changes = n1.peers.health_changes();
        sim.machine("n1").pause_after(sim.below(200) as u32);
        sim.sleep(sim.between(ms(500)..ms(10_000))).await;
        sim.machine("n1").resume();
        sim.sleep(ms(2000)).await;
        assert!(!changes.has_changed().unwrap());
        assert_eq!(n2.peers.health(N1), Up);
    });
}

#[test]
fn a_distant_node_stays_up() {
    pair(async |sim, n1, _n2| {
        sim.set_latency(ms(110)..ms(130));
        n1.keep_busy(N3);
        let _n3 = Node::boot(sim, N3).await;
        assert!(n1.until(N3, Up).await < ms(3000));
        let changes = n1.peers.health_changes();
        sim.sleep(ms(5000)).await;
        assert!(!changes.has_changed().unwrap());
    });
}

#[test]
fn a_node_whose_round_trip_grows_past_half_a_second_soon_keeps_its_calls() {
    pair(async |sim, n1, n2| {
        let one_way = sim.between(ms(250)..ms(420));
        sim.set_latency(one_way..one_way + ms(20));
        let call_for = async |node: &Node, to, time| {
            let (end, mut failures) = (sim.elapsed() + time, 0);
            while sim.elapsed() < end {
                failures += u32::from(node.echo(to).await.is_err());
                failures += u32::from(node.peers.health(to) != Up);
                sim.sleep(sim.between(ms(0)..ms(1000))).await;
            }
            failures
        };
        let both = |time| join(call_for(&n1, N2, time), call_for(&n2, N1, time));
        both(ms(10_000)).await;
        assert_eq!(both(ms(60_000)).await, (0, 0), "{one_way:?}");

        sim.set_latency(ms(0)..ms(1));
        n1.keep_busy(N2);
        sim.sleep(ms(20_000)).await;
        sim.machine("n2").pause();
        assert!(n1.until(N2, Silent).await < ms(610));
    });
}

#[test]
fn one_pause_does_not_put_off_the_finding_of_the_next() {
    pair(async |sim, n1, _n2| {
        n1.keep_busy(N2);
        sim.machine("n2").pause();
        sim.sleep(sim.between(ms(300)..ms(3000))).await;
        sim.machine("n2").resume();
        sim.sleep(ms(200)).await;
        sim.machine("n2").pause();
        assert!(n1.until(N2, Silent).await < ms(610));
    });
}

#[test]
fn a_node_met_once_is_not_pinged_for_ever() {
    pair(async |sim, n1, _n2| {
        n1.keep_busy(N2);
        let _n3 = Node::boot(sim, N3).await;
        n1.echo(N3).await.unwrap();
        sim.machine("n3").kill();
        sim.sleep(ms(3000)).await;
        let mut port = sim.machine("n3").boot().network().listen("n3:7000").await.unwrap();
        assert!(sim.host().timeout(ms(5000), port.accept()).await.is_err());
    });
}

#[test]
fn a_watch_lasts_only_while_somebody_waits_for_news() {
    pair(async |sim, n1, n2| {
        let death = async {
            sim.sleep(sim.between(ms(30_000)..ms(60_000))).await;
            assert_eq!(n1.peers.health_if_watched(N2), Up);
            assert_eq!(n2.peers.health_if_watched(N1), Unknown);
            sim.machine("n2").lose_power();
            sim.elapsed()
        };
        let (_, died) = futures::join!(n1.until(N2, Silent), death);
        assert!(sim.elapsed() - died < ms(2000));
    });
}

#[test]
fn connections_that_go_unused_are_closed_and_dialled_again_when_needed() {
    pair(async |sim, n1, _n2| {
        sim.sleep(ms(40_000)).await;
        // A connection that was still open would break now, and be dialled again.
        sim.machine("n2").kill();
        let mut port = sim.machine("n2").boot().network().listen("n2:7000").await.unwrap();
        assert!(sim.host().timeout(ms(5000), port.accept()).await.is_err());
        let _n2 = Node::boot(sim, N2).await;
        n1.echo(N2).await.unwrap();
    });
}

#[test]
fn a_long_call_fails_soon_after_its_callee_does_though_nobody_watches() {
    pair(async |sim, n1, _n2| {
        let n3 = Node::boot(sim, N3).await;
        let _never_replying = n3.peers.serve(|_, Echo(_), responder| std::mem::forget(responder));
        let call = n1.peers.call(N3, &Echo(0), ms(600_000));
        sim.sleep(ms(30_000)).await;
        sim.machine("n3").pause();
        let paused = sim.elapsed();
        assert_eq!(call.await, Err(CallError::Unreachable(N3)));
        assert!(sim.elapsed() - paused < ms(2000));
    });
}

/// As a seed is that hundreds of nodes call at once: it gets to each caller after two seconds.
#[test]
fn a_node_that_is_slow_to_take_a_connection_is_waited_for() {
    pair(async |sim, n1, _n2| {
        let _n3 = Node::boot(sim, N3).await;
        sim.delay("n3", "n1", ms(700));
        assert!(sim.host().timeout(ms(10_000), n1.until(N3, Up)).await.is_ok());
    });
}

#[test]
fn a_node_that_is_slow_again_and_again_is_not_dialled_anew_each_time() {
    pair(async |sim, n1, _n2| {
        n1.keep_busy(N2);
        for _ in 0..30 {
            sim.machine("n2").pause();
            sim.sleep(ms(800)).await;
            sim.machine("n2").resume();
            sim.sleep(ms(200)).await;
        }
        // Of the connection for pings, and of that for parcels.
        assert!(sim.marked("net.reset") <= 2 * 8, "{}", sim.marked("net.reset"));
    });
}

#[test]
fn a_call_to_a_paused_node_does_not_wait_as_long_as_the_dial() {
    pair(async |sim, n1, _n2| {
        let _n3 = Node::boot(sim, N3).await;
        sim.machine("n3").pause();
        let began = sim.elapsed();
        assert_eq!(n1.echo(N3).await, Err(CallError::Unreachable(N3)));
        assert!(sim.elapsed() - began < ms(1100));
    });
}

/// As on overloaded machines: each of six peers is now and then held up, for up to 0.7 s.
#[test]
fn while_many_peers_are_late_they_are_pinged_less_and_seldom_blamed() {
    pair_for(0..20, async |sim, n1, _n2| {
        let others = Vec::from_iter((4..10).map(NodeId));
        let mut nodes = Vec::new();
        for &other in &others {
            nodes.push(Node::boot(sim, other).await);
            n1.peers.set_address(other, format!("{other}:7000"));
            n1.keep_busy(other);
            n1.until(other, Up).await;
        }
        let hold_up = async |other: NodeId| {
            let (machine, mut blames) = (sim.machine(&other.to_string()), 0);
            for _ in 0..100 {
                machine.pause();
                sim.sleep(sim.between(ms(0)..ms(700))).await;
                blames += u32::from(n1.peers.health(other).is_down());
                machine.resume();
                sim.sleep(ms(20)).await;
            }
            blames
        };
        let (began, pings) = (sim.elapsed(), sim.marked("net.pinged"));
        let blames: u32 = join_all(others.iter().copied().map(hold_up)).await.iter().sum();
        let each_second = (sim.marked("net.pinged") - pings) / (sim.elapsed() - began).as_secs();
        assert!(blames < 30 && each_second < 40, "{blames} blames, {each_second} pings a second");

        sim.sleep(ms(10_000)).await;
        sim.machine("n4").pause();
        assert!(n1.until(NodeId(4), Silent).await < ms(610));
    });
}

/// As when an overload sets in at once: no peer is ever merely late.
#[test]
fn while_many_peers_fall_silent_and_return_few_new_ones_are_taken_on() {
    pair_for(0..20, async |sim, n1, _n2| {
        let others = Vec::from_iter((4..16).map(NodeId));
        let mut nodes = Vec::new();
        for &other in &others {
            nodes.push(Node::boot(sim, other).await);
            n1.peers.set_address(other, format!("{other}:7000"));
            n1.keep_busy(other);
            n1.until(other, Up).await;
        }
        let admitted = || (100..200).filter(|&node| n1.peers.admit_peer(NodeId(node))).count();
        assert_eq!(admitted(), 100);
        others.iter().for_each(|other| sim.machine(&other.to_string()).pause());
        sim.sleep(ms(900)).await;
        others.iter().for_each(|other| sim.machine(&other.to_string()).resume());
        sim.sleep(ms(1300)).await;
        assert!(admitted() <= 5 && n1.peers.admit_peer(others[0]));
        sim.sleep(ms(5000)).await;
        assert_eq!(admitted(), 100);
    });
}

#[test]
fn a_node_that_is_starved_of_cores_gives_its_peers_longer() {
    pair_for(0..20, async |sim, n1, _n2| {
        n1.keep_busy(N2);
        let changes = n1.peers.health_changes();
        for round in 0..35 {
            if round == 15 {
                sim.machine("n2").pause();
            }
            sim.machine("n1").pause();
            sim.sleep(sim.between(ms(60)..ms(140))).await;
            sim.machine("n1").resume();
            sim.sleep(ms(1)).await;
        }
        assert!(!changes.has_changed().unwrap());
        assert!(n1.until(N2, Silent).await < ms(2000));
    });
}

#[test]
fn calls_that_are_answered_take_the_place_of_pings() {
    pair_for(0..20, async |sim, n1, _n2| {
        let before = sim.marked("net.pinged");
        for _ in 0..50 {
            n1.echo(N2).await.unwrap();
            sim.sleep(ms(200)).await;
        }
        let pings = sim.marked("net.pinged") - before;
        assert!(pings <= 30, "{pings} pings in ten seconds");
    });
}

#[test]
fn a_node_that_stays_gone_is_dialled_ever_more_seldom() {
    pair_for(0..20, async |sim, n1, _n2| {
        sim.machine("n2").kill();
        n1.until(N2, Gone).await;
        assert!(sim.host().timeout(ms(60_000), n1.until(N2, Up)).await.is_err());
        assert!((1..=12).contains(&sim.marked("net.dial_refused")));
        let _n2 = Node::boot(sim, N2).await;
        assert!(n1.until(N2, Up).await < ms(8100));
    });
}

/// Has n1 watch 39 more nodes. They run for as long as the result is kept.
async fn watch_many(sim: &Sim, n1: &Node) -> (Vec<NodeId>, Vec<Node>) {
    let (others, mut nodes) = (Vec::from_iter((4..43).map(NodeId)), Vec::new());
    for &other in &others {
        nodes.push(Node::boot(sim, other).await);
        n1.peers.set_address(other, format!("{other}:7000"));
        n1.until(other, Up).await;
    }
    (others, nodes)
}

#[test]
fn three_slow_peers_among_forty_do_not_put_off_the_finding_of_a_pause() {
    pair_for(0..5, async |sim, n1, _n2| {
        let (others, _nodes) = watch_many(sim, &n1).await;
        n1.keep_busy(N2);
        others[..3].iter().for_each(|slow| sim.delay(&slow.to_string(), "n1", ms(450)));
        for _ in 0..60 {
            others.iter().for_each(|&other| _ = n1.peers.health(other));
            sim.sleep(ms(1000)).await;
        }
        sim.machine("n2").pause();
        assert!(n1.until(N2, Silent).await < ms(610), "three slow peers passed for an overload");
    });
}

#[test]
fn eight_peers_among_forty_that_keep_falling_silent_do_not_put_off_the_finding_of_a_pause() {
    pair_for(0..5, async |sim, n1, _n2| {
        let (others, _nodes) = watch_many(sim, &n1).await;
        n1.keep_busy(N2);
        for _ in 0..10 {
            others.iter().for_each(|&other| _ = n1.peers.health(other));
            others[..8].iter().for_each(|other| sim.machine(&other.to_string()).pause());
            sim.sleep(ms(2500)).await;
            others[..8].iter().for_each(|other| sim.machine(&other.to_string()).resume());
            sim.sleep(ms(1000)).await;
        }
        sim.machine("n2").pause();
        assert!(n1.until(N2, Silent).await < ms(610));
    });
}

/// As in an overload that holds up each node only now and then.
#[test]
fn lateness_that_wanders_among_forty_peers_is_an_overload() {
    pair_for(0..5, async |sim, n1, _n2| {
        let (others, _nodes) = watch_many(sim, &n1).await;
        for slow in others.chunks(5).take(5) {
            others.iter().for_each(|&other| _ = n1.peers.health(other));
            slow.iter().for_each(|slow| sim.delay(&slow.to_string(), "n1", ms(450)));
            sim.sleep(ms(2000)).await;
            slow.iter().for_each(|slow| sim.delay(&slow.to_string(), "n1", ms(0)));
        }
        assert!((100..200).filter(|&node| n1.peers.admit_peer(NodeId(node))).count() <= 5);
    });
}

#[derive(Serialize, Deserialize)]
struct Record;

impl Message for Record {
    const NAME: &'static str = "test.record";
    const IS_STREAMED: bool = true;
}

#[test]
fn a_thin_stream_brings_no_pings_and_a_steady_one_finds_silence_in_half_a_second() {
    pair_for(0..20, async |sim, n1, _n2| {
        let stream = async |count, gap| {
            for _ in 0..count {
                n1.peers.send(N2, &Record);
                sim.sleep(ms(gap)).await;
            }
        };
        let before = sim.marked("net.pinged");
        stream(50, 200).await;
        let pings = sim.marked("net.pinged") - before;
        assert!(pings <= 24, "{pings} pings in ten seconds");

        stream(50, 10).await;
        sim.machine("n2").pause();
        let (finding, ()) = futures::join!(n1.until(N2, Silent), stream(100, 10));
        assert!(finding < ms(610), "{finding:?}");
    });
}

#[test]
fn a_silent_node_that_is_still_connected_is_not_flooded_with_pings() {
    pair_for(0..20, async |sim, n1, _n2| {
        let _n3 = Node::boot(sim, N3).await;
        n1.keep_busy(N3);
        n1.until(N3, Up).await;
        let before = sim.marked("net.pinged");
        // The connection is too young to be reset meanwhile.
        sim.machine("n3").pause();
        sim.sleep(ms(1400)).await;
        sim.machine("n3").resume();
        n1.until(N3, Up).await;
        let pings = sim.marked("net.pinged") - before;
        assert!(pings <= 12, "{pings}");
    });
}
