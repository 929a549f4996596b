//! Callers that have no business here.

use stratum_net::{CallError, Health};
use stratum_types::ClusterId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::node::{N1, N2, N3, Node, Parcel, ms, pair};

#[test]
fn garbage_and_silence_are_hung_up_on() {
    pair(async |sim, n1, _n2| {
        let preamble = *sim.pick(&[
            &b""[..],
            b"stratum\x01",
            b"stratum\x01\x08\0\0\0",
            // These get past the check of versions, and the last past that of the frame's length.
            b"stratum\x03\xff",
            b"stratum\x04\x04",
            b"stratum\x04\x04\x08\0\0\0",
        ]);
        let noise = (0..sim.below(40)).map(|_| sim.random() as u8);
        let words: Vec<u8> = preamble.iter().copied().chain(noise).collect();
        let mut stream = sim.host().network().connect("n2:7000").await.unwrap();
        stream.write_all(&words).await.unwrap();
        let _reset = stream.read_to_end(&mut Vec::new()).await;
        n1.echo(N2).await.unwrap();
    });
}

#[test]
fn a_node_of_another_cluster_is_neither_heard_nor_believed() {
    pair(async |sim, n1, n2| {
        let stranger = Node::start(sim.machine("x").boot(), "theirs", N1, "x:7000").await;
        stranger.peers.set_address(N2, "n2:7000".into());
        stranger.peers.send(N2, &Parcel::new(1, 1));
        assert_eq!(stranger.echo(N2).await, Err(CallError::Unreachable(N2)));
        stranger.until(N2, Health::Silent).await;
        assert!(n2.parcels.lock().is_empty());
        n1.echo(N2).await.unwrap();
    });
}

#[test]
fn a_node_with_another_secret_is_told_so() {
    pair(async |sim, _n1, _n2| {
        let n3 = Node::start_with(sim.machine("n3").boot(), "ours", "typo", N3, "n3:7000").await;
        n3.peers.set_address(N2, "n2:7000".into());
        assert_eq!(n3.echo(N2).await, Err(CallError::Unreachable(N2)));
        assert!(n3.peers.refusal_by(N2).unwrap().contains("`secret`"));
    });
}

#[test]
fn a_connection_between_blank_nodes_goes_on_only_if_they_join_the_same_cluster() {
    pair(async |sim, n1, n2| {
        n1.echo(N2).await.unwrap();
        assert!(n1.peers.owner().join(ClusterId(1)));
        assert_eq!(n1.echo(N2).await, Err(CallError::Unhandled(N2)));

        let is_same = sim.chance(0.5);
        assert!(n2.peers.owner().join(ClusterId(if is_same { 1 } else { 2 })));
        n1.peers.send(N2, &Parcel::new(1, 1));
        n2.peers.send(N1, &Parcel::new(1, 1));
        assert_eq!(n1.echo(N2).await.is_ok(), is_same);
        sim.sleep(ms(2000)).await;
        assert_eq!([&n1, &n2].map(|it| it.parcels.lock().len()), [usize::from(is_same); 2]);
        assert_eq!(n1.peers.refusal_by(N2).is_none(), is_same);
    });
}

#[test]
fn a_node_does_not_answer_for_another() {
    pair(async |_, n1, _n2| {
        n1.peers.set_address(N3, "n2:7000".into());
        assert_eq!(n1.echo(N3).await, Err(CallError::Unreachable(N3)));
    });
}

#[test]
fn a_duplicate_does_not_take_over_a_node_that_still_answers() {
    pair(async |sim, n1, n2| {
        let duplicate = Node::start(sim.machine("x").boot(), "ours", N1, "x:7000").await;
        duplicate.peers.set_address(N2, "n2:7000".into());
        duplicate.peers.send(N2, &Parcel::new(1, 1));
        sim.sleep(ms(1000)).await;
        assert!(n2.parcels.lock().is_empty());
        n1.echo(N2).await.unwrap();

        // Once the first has died, the same ID at a new address is a node that moved.
        sim.machine("n1").kill();
        duplicate.until(N2, Health::Up).await;
        duplicate.echo(N2).await.unwrap();
    });
}

#[test]
fn a_duplicate_does_not_take_its_own_pause_for_the_silence_of_the_first() {
    pair(async |sim, _n1, _n2| {
        let duplicate = Node::start(sim.machine("x").boot(), "ours", N1, "x:7000").await;
        let (found, finding) = tokio::sync::oneshot::channel();
        let peers = duplicate.peers.clone();
        let ask = async move { _ = found.send(peers.has_duplicate_at("n1:7000").await) };
        sim.delay("n1", "x", ms(10));
        duplicate.peers.host().spawn(ask).detach();
        sim.sleep(ms(5)).await;
        sim.machine("x").pause();
        sim.sleep(ms(20_000)).await;
        sim.machine("x").resume();
        assert!(finding.await.unwrap());
    });
}

#[test]
fn a_duplicate_that_is_paused_in_dial_after_dial_still_finds_the_first() {
    pair(async |sim, _n1, _n2| {
        let duplicate = Node::start(sim.machine("x").boot(), "ours", N1, "x:7000").await;
        let (found, finding) = tokio::sync::oneshot::channel();
        let peers = duplicate.peers.clone();
        let ask = async move { _ = found.send(peers.has_duplicate_at("n1:7000").await) };
        sim.delay("n1", "x", ms(10));
        duplicate.peers.host().spawn(ask).detach();
        for _ in 0..5 {
            sim.sleep(ms(5)).await;
            sim.machine("x").pause();
            sim.sleep(ms(6000)).await;
            sim.machine("x").resume();
        }
        assert!(finding.await.unwrap());
    });
}
