//! What TCP shows a program when machines and links fail.

use std::io::ErrorKind;

use stratum_host::Connection;
use stratum_host::sim::Sim;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::ms;

type Stream = Box<dyn Connection>;

/// Runs `story` with the ends of a connection from `a` to `b`, for several seeds.
fn connected(story: impl AsyncFn(&Sim, Stream, Stream)) {
    for sim in (0..20).map(Sim::new) {
        sim.run(async {
            let (a, b) = (sim.machine("a").boot(), sim.machine("b").boot());
            let mut listener = b.network().listen("b:1").await.unwrap();
            let dialled = a.network().connect("b:1").await.unwrap();
            story(&sim, dialled, listener.accept().await.unwrap().0.await.unwrap().0).await;
        });
    }
}

async fn hangs<T>(sim: &Sim, work: impl Future<Output = T>) -> bool {
    sim.host().timeout(ms(5000), work).await.is_err()
}

#[test]
fn draining_waits_for_an_attempt_to_connect_that_a_delay_still_holds() {
    let sim = Sim::new(0);
    sim.run(async {
        let (a, b) = (sim.machine("a").boot(), sim.machine("b").boot());
        let mut listener = b.network().listen("b:1").await.unwrap();
        sim.delay("a", "b", ms(1000));
        let _dialling = a.clone().spawn(async move { _ = a.network().connect("b:1").await });
        sim.sleep(ms(1)).await;
        sim.heal_all();
        sim.drain_network().await;
        assert!(sim.host().timeout(ms(1), listener.accept()).await.is_ok());
    });
}

#[test]
fn bytes_keep_their_order_through_delay_spikes() {
    connected(async |sim, mut a, mut b| {
        sim.set_delay_spikes(0.3, ms(50));
        let sent: Vec<u8> = (0..1_000_000).map(|index| (index % 251) as u8).collect();
        let mut received = Vec::new();
        let send = async { a.write_all(&sent).await.map(|()| drop(a)).unwrap() };
        let (_, count) = futures::future::join(send, b.read_to_end(&mut received)).await;
        assert!(count.is_ok() && received == sent);
    });
}

#[test]
fn a_peer_that_does_not_read_blocks_the_writer() {
    connected(async |sim, mut a, _b| assert!(hangs(sim, a.write_all(&[0; 1 << 20])).await));
}

#[test]
fn a_narrow_link_delays_what_follows_a_large_write_and_lets_other_connections_pass() {
    let sim = Sim::new(0);
    sim.run(async {
        let (from, to) = (sim.machine("a").boot(), sim.machine("b").boot());
        sim.set_bandwidth("a", "b", 16_000_000);
        sim.set_distance("a", "b", ms(100));
        let mut listener = to.network().listen("b:1").await.unwrap();
        let mut connect = async || {
            let dialled = from.network().connect("b:1").await.unwrap();
            (dialled, listener.accept().await.unwrap().0.await.unwrap().0)
        };
        let ((mut a, mut b), (mut other_a, mut other_b)) = (connect().await, connect().await);

        let began = sim.elapsed();
        a.write_all(&vec![0; 2_000_000]).await.and(other_a.write_u8(1).await).unwrap();
        assert_eq!(sim.elapsed(), began, "the buffers take it all");
        other_b.read_u8().await.unwrap();
        assert!((ms(50)..ms(60)).contains(&(sim.elapsed() - began)));
        b.read_exact(&mut vec![0; 2_000_000]).await.unwrap();
        assert!((ms(1050)..ms(1060)).contains(&(sim.elapsed() - began)));
    });
}

#[test]
fn a_cut_holds_one_direction_until_it_heals() {
    connected(async |sim, mut a, mut b| {
        sim.cut("a", "b");
        a.write_u8(1).await.and(b.write_u8(2).await).unwrap();
        assert_eq!(a.read_u8().await.unwrap(), 2);
        assert!(hangs(sim, b.read_u8()).await);
        sim.heal("a", "b");
        assert_eq!(b.read_u8().await.unwrap(), 1);
    });
}

#[test]
fn a_kill_is_heard_at_once_and_lets_no_last_words_out() {
    connected(async |sim, mut a, mut b| {
        sim.machine("b").kill();
        b.write_u8(1).await.unwrap_err();
        a.read_u8().await.unwrap_err();
        let refusal = sim.host().network().connect("b:1").await.err().unwrap();
        assert_eq!(refusal.kind(), ErrorKind::ConnectionRefused);
    });
}

#[test]
fn a_loss_of_power_is_silent_until_the_next_boot() {
    connected(async |sim, mut a, b| {
        sim.machine("b").lose_power();
        drop(b);
        assert!(hangs(sim, a.read_u8()).await);
        assert!(hangs(sim, sim.host().network().connect("b:1")).await);
        sim.machine("b").boot();
        assert_eq!(a.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
    });
}

#[test]
fn a_paused_machine_still_takes_connections() {
    connected(async |sim, _a, _b| {
        sim.machine("b").pause();
        sim.host().network().connect("b:1").await.unwrap().write_u8(1).await.unwrap();
    });
}
