//! Sessions live while their clients do, on whichever node, and end once.

use std::time::Duration;

use futures::future::join_all;
use stratum_namespace::frontend::Settings;
use stratum_namespace::model::{Change, Code, Zxid};
use stratum_namespace::protocol::jute::frame;
use stratum_namespace::protocol::opcode::*;
use stratum_store::MemoryStore;
use stratum_types::NodeId;
use tokio::io::AsyncWriteExt;

use crate::support::calls::*;
use crate::support::client::{Client, Message, Refusal, Session, event, refused};
use crate::support::cluster::{
    Cluster, NODES, Route, address, simulate, simulate_all, simulate_only, simulate_with,
};

const SHORTEST: Duration = Duration::from_secs(4);

async fn lock_holder(cluster: &Cluster, node: u32) -> Client {
    let mut client = cluster.connect(node, &Session::new(SHORTEST)).await.unwrap();
    client.ok(create("/lock", EPHEMERAL)).await;
    client
}

/// Pings as real clients do. Says whether the connection lasted.
async fn stay(cluster: &Cluster, client: &mut Client, period: Duration) -> bool {
    let end = cluster.sim.elapsed() + period;
    while cluster.sim.elapsed() < end {
        let pause = client.session.timeout / 3;
        if cluster.sim.host().timeout(pause, client.next()).await.is_ok() || !client.ping().await {
            return false;
        }
    }
    true
}

#[test]
fn pings_keep_a_session_alive_and_stay_out_of_the_log() {
    simulate(async |cluster| {
        let mut holder = lock_holder(cluster, 2).await;
        assert!(stay(cluster, &mut holder, SHORTEST).await);
        let tail = cluster.shard.log.tail();
        assert!(stay(cluster, &mut holder, SHORTEST * 10).await);
        assert_eq!(cluster.shard.log.tail(), tail);
        holder.ok(exists("/lock")).await;
    });
}

#[test]
fn a_silent_session_expires_after_its_timeout_and_for_good() {
    simulate(async |cluster| {
        let began = cluster.sim.elapsed();
        let (mut holder, mut rival) = (lock_holder(cluster, 2).await, cluster.client(3).await);
        rival.ok(get_and_watch("/lock")).await;
        assert_eq!(rival.next().await, Some(Message::Event(event(Change::Deleted, "/lock"))));
        assert!((SHORTEST..SHORTEST * 2).contains(&(cluster.sim.elapsed() - began)));
        assert_eq!(holder.next().await, None);
        for node in 1..=NODES {
            assert_eq!(cluster.connect(node, &holder.session).await.err(), Some(Refusal::Expired));
        }
    });
}

#[test]
fn closing_a_session_deletes_its_nodes_before_the_reply() {
    simulate(async |cluster| {
        let mut holder = lock_holder(cluster, 2).await;
        holder.ok(call(CLOSE_SESSION, ())).await;
        assert_eq!(holder.next().await, None);
        assert_eq!(cluster.client(3).await.ask(exists("/lock")).await, refused(Code::NoNode));
    });
}

#[test]
fn a_session_that_moves_keeps_its_nodes_and_loses_its_old_connection() {
    simulate(async |cluster| {
        let mut old = lock_holder(cluster, 2).await;
        for node in [2, 3, 1] {
            let mut new = cluster.connect(node, &old.session).await.unwrap();
            assert_eq!(old.next().await, None);
            assert_eq!(new.ok(call(GET_EPHEMERALS, "/")).await.names, ["/lock"]);
            old = new;
        }
    });
}

#[test]
fn a_cut_off_node_drops_its_clients_in_time_to_move() {
    for node in 1..=NODES {
        simulate_only(Route::Direct, async |cluster| {
            let mut holder = lock_holder(cluster, node).await;
            assert!(stay(cluster, &mut holder, SHORTEST).await);
            let other = node % NODES + 1;
            cluster.shard.isolate(node);
            cluster.shard.log.set_leader(NodeId(other));
            assert!(!stay(cluster, &mut holder, SHORTEST * 2 / 3).await);
            cluster.assert_ran("namespace.cut_off");

            assert_eq!(cluster.connect(node, &holder.session).await.err(), Some(Refusal::Closed));
            let mut moved = cluster.connect(other, &holder.session).await.unwrap();
            assert!(stay(cluster, &mut moved, SHORTEST * 3).await);
            moved.ok(exists("/lock")).await;
        });
    }
}

#[test]
fn a_cut_off_node_drops_a_client_that_waits_for_a_long_read() {
    simulate_only(Route::Direct, async |cluster| {
        let mut holder = lock_holder(cluster, 2).await;
        holder.ok(multi(MULTI, (0..3000).map(|n| create(&format!("/{n}"), PERSISTENT)))).await;
        cluster.shard.machine(2).set_isolated_work_hung(true);
        holder.send([set_lasting_watches(holder.session.last_seen, &[], &["/"])]).await;
        assert!(stay(cluster, &mut holder, SHORTEST).await);
        cluster.assert_ran("namespace.long_read");
        cluster.shard.isolate(2);
        assert!(!stay(cluster, &mut holder, SHORTEST * 2 / 3).await);
        cluster.assert_ran("namespace.cut_off");
    });
}

#[test]
fn a_client_that_is_being_answered_keeps_its_session_while_its_pings_lie_unread() {
    simulate(async |cluster| {
        let (mut holder, log) = (lock_holder(cluster, 2).await, &cluster.shard.log);
        log.delay_appends(NodeId(2));
        holder.send((0..1000).flat_map(|_| [set("/", ""), exists("/")])).await;
        for _ in 0..24 {
            cluster.sim.sleep(SHORTEST / 8).await;
            log.land_appends(NodeId(2));
            log.delay_appends(NodeId(2));
            holder.send([call(PING, ())]).await;
            for _ in 0..2 {
                holder.reply().await.expect("the session goes on").unwrap();
            }
        }
        cluster.client(3).await.ok(exists("/lock")).await;
    });
}

#[test]
fn a_client_that_is_only_sent_events_loses_its_session() {
    simulate(async |cluster| {
        let (mut holder, mut writer) = (lock_holder(cluster, 2).await, cluster.client(3).await);
        holder.ok(watch_recursively("/")).await;
        for _ in 0..16 {
            writer.ok(set("/", "")).await;
            cluster.sim.sleep(SHORTEST / 8).await;
        }
        assert_eq!(writer.ask(exists("/lock")).await, refused(Code::NoNode));
    });
}

#[test]
fn a_client_that_freezes_with_a_full_backlog_loses_its_session_once_that_is_served() {
    simulate(async |cluster| {
        let (mut holder, mut writer) = (lock_holder(cluster, 2).await, cluster.client(3).await);
        holder.ok(watch_recursively("/")).await;
        holder.send((0..1000).flat_map(|_| [set("/", ""), exists("/")])).await;
        while writer.ok(exists("/")).await.version() < 1000 {}
        for _ in 0..16 {
            writer.ok(set("/", "")).await;
            cluster.sim.sleep(SHORTEST / 8).await;
        }
        assert_eq!(writer.ask(exists("/lock")).await, refused(Code::NoNode));
    });
}

#[test]
fn a_failover_within_a_second_drops_nobody() {
    simulate(async |cluster| {
        let mut holder = lock_holder(cluster, 3).await;
        assert!(stay(cluster, &mut holder, SHORTEST).await);
        cluster.shard.machine(1).lose_power();
        (2..=NODES).for_each(|node| cluster.shard.log.set_cut_off(NodeId(node), true));
        cluster.sim.sleep(Duration::from_millis(900)).await;
        cluster.shard.log.set_leader(NodeId(2));
        cluster.shard.heal();
        assert!(holder.ping().await);
        assert!(stay(cluster, &mut holder, SHORTEST * 3).await);
    });
}

#[test]
fn a_long_spell_without_a_majority_expires_nobody_who_comes_back() {
    simulate(async |cluster| {
        let holder = lock_holder(cluster, 2).await;
        (1..=NODES).for_each(|node| cluster.shard.isolate(node));
        cluster.sim.sleep(SHORTEST * 10).await;
        cluster.shard.heal();
        cluster.sim.sleep(SHORTEST / 2).await;
        cluster.connect(3, &holder.session).await.unwrap().ok(exists("/lock")).await;
    });
}

#[test]
fn a_node_that_wakes_to_an_abandoned_hello_does_not_take_the_session() {
    simulate(async |cluster| {
        let (session, host) = (cluster.client(1).await.session, cluster.sim.host());
        cluster.shard.machine(3).pause();
        let mut hello = Vec::new();
        frame(&mut hello, &session.hello());
        host.network().connect(&address(3)).await.unwrap().write_all(&hello).await.unwrap();

        let mut client = cluster.connect(2, &session).await.unwrap();
        cluster.sim.sleep(Duration::from_secs(1)).await;
        cluster.shard.machine(3).resume();
        assert!(stay(cluster, &mut client, SHORTEST).await);
    });
}

#[test]
fn a_connect_that_lands_late_does_not_take_the_session_from_its_new_connection() {
    simulate(async |cluster| {
        let (session, host) = (cluster.client(1).await.session, cluster.sim.host());
        cluster.shard.log.delay_appends(NodeId(3));
        let giving_up = host.timeout(Duration::from_millis(500), cluster.connect(3, &session));
        assert!(giving_up.await.is_err());

        let mut client = cluster.connect(2, &session).await.unwrap();
        cluster.shard.log.land_appends(NodeId(3));
        assert!(stay(cluster, &mut client, SHORTEST).await);
    });
}

#[test]
fn a_node_that_has_not_seen_a_sessions_last_move_still_resumes_it() {
    simulate(async |cluster| {
        let session = cluster.client(1).await.session;
        cluster.shard.log.delay_appends(NodeId(3));
        let overtaking = async {
            cluster.sim.sleep(Duration::from_millis(100)).await;
            cluster.connect(2, &session).await.unwrap();
            cluster.shard.log.land_appends(NodeId(3));
        };
        let (client, ()) = futures::future::join(cluster.connect(3, &session), overtaking).await;
        client.unwrap().ok(create("/a", EPHEMERAL)).await;
    });
}

#[test]
fn a_read_that_hangs_ends_its_connection_and_not_its_session() {
    for steps_down in [true, false] {
        simulate(async |cluster| {
            let mut client = cluster.client(3).await;
            client.ok(create("/a", EPHEMERAL)).await;
            let store: &dyn std::any::Any = cluster.shard.store(3);
            store.downcast_ref::<MemoryStore>().unwrap().make_cold();
            client.ok(set("/a", "")).await;
            cluster.shard.machine(3).set_isolated_work_hung(true);
            client.send([get("/a")]).await;
            assert!(stay(cluster, &mut client, SHORTEST).await);

            // As a replica does within seconds, if its read is a short one and a peer does better.
            cluster.shard.replica(3).set_stepped_down(steps_down);
            let patience = Duration::from_secs(if steps_down { 3 } else { 60 });
            assert!(!stay(cluster, &mut client, patience).await, "it still waits");
            cluster.connect(2, &client.session).await.unwrap().ok(get("/a")).await;
        });
    }
}

#[test]
fn a_storm_of_reconnections_behind_a_slow_log_expires_nobody() {
    simulate(async |cluster| {
        let session = Session::new(SHORTEST);
        let clients = join_all((0..200).map(|_| cluster.connect(3, &session))).await;
        cluster.shard.machine(3).kill();
        cluster.sim.sleep(SHORTEST * 7 / 8).await;
        cluster.shard.log.delay_appends(NodeId(2));
        let resuming = clients.iter().map(|old| cluster.connect(2, &old.as_ref().unwrap().session));
        let landing = async {
            cluster.sim.sleep(SHORTEST * 3 / 8).await;
            cluster.shard.log.land_appends(NodeId(2));
        };
        let (resumed, ()) = futures::future::join(join_all(resuming), landing).await;
        assert!(resumed.iter().all(Result::is_ok));
    });
}

#[test]
fn a_client_that_finds_no_room_keeps_its_session_while_it_tries_with_the_right_password() {
    simulate_with(Settings { connections_max: 1, ..Settings::default() }, async |cluster| {
        let (session, mut rival) = (lock_holder(cluster, 2).await.session, cluster.client(3).await);
        let guess = Session { password: Some([7; 16].to_vec().into()), ..session.clone() };
        for (hello, is_kept) in [(session, true), (guess, false)] {
            for _ in 0..8 {
                assert_eq!(cluster.connect(3, &hello).await.err(), Some(Refusal::Closed));
                cluster.sim.sleep(SHORTEST / 4).await;
            }
            assert_eq!(rival.ask(exists("/lock")).await.is_ok(), is_kept);
        }
    });
}

#[test]
fn sessions_spread_over_the_nodes_that_are_up_and_then_stay() {
    let settings = Settings { spreads_sessions: true, ..Settings::default() };
    simulate_all(&[Route::Direct], settings, Default::default(), async |cluster| {
        cluster.shard.machine(3).kill();
        let settle = async |_| {
            let (mut node, end) = (2, cluster.sim.elapsed() + SHORTEST * 10);
            let mut client = cluster.connect(node, &Session::new(SHORTEST)).await.unwrap();
            while cluster.sim.elapsed() < end {
                if !stay(cluster, &mut client, SHORTEST).await {
                    node = 3 - node;
                    client = cluster.connect(node, &client.session).await.unwrap();
                }
            }
            assert!(stay(cluster, &mut client, SHORTEST).await);
            node
        };
        let nodes = join_all((0..200).map(settle)).await;
        assert_eq!(nodes.iter().filter(|&&node| node == 2).count(), 100 + 10 + 16);
    });
}

#[test]
fn a_timeout_is_brought_within_bounds() {
    simulate(async |cluster| {
        for (asked, given) in [(0, 4), (10, 10), (1000, 40)] {
            let client = cluster.connect(1, &Session::new(Duration::from_secs(asked))).await;
            assert_eq!(client.unwrap().session.timeout.as_secs(), given);
        }
    });
}

#[test]
fn a_client_from_a_namespace_that_is_further_on_is_turned_away() {
    simulate(async |cluster| {
        let foreign = Session { last_seen: Zxid(1000), ..Session::new(SHORTEST) };
        assert_eq!(cluster.connect(1, &foreign).await.err(), Some(Refusal::Closed));
        cluster.assert_ran("namespace.foreign");
    });
}
