//! A gateway whose link to the replicas is narrow or long, and which its clients must share.
//!
//! Gateway `g2` begins with `n2`. The leader is `n1`.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use stratum_host::Host;
use stratum_namespace::model::Change;
use stratum_namespace::model::acl::{Grant, permission};
use stratum_namespace::protocol::opcode::*;
use stratum_types::NodeId;

use crate::support::calls::*;
use crate::support::client::{Client, Message, Session, event};
use crate::support::cluster::{Cluster, Route, address, simulate_only};

const MEGABIT: u64 = 1_000_000;
const SECOND: Duration = Duration::from_secs(1);
const SHORTEST: Duration = Duration::from_secs(4);
const REPLICAS: [&str; 3] = ["n1", "n2", "n3"];

/// The test gets a client of the leader's own node.
fn simulate(test: impl AsyncFn(&Cluster, Client)) {
    simulate_only(Route::ByGateway, async |cluster| {
        test(cluster, Client::open(&cluster.sim.host(), &address(1)).await).await;
    });
}

fn narrow(cluster: &Cluster, bits_per_second: u64) {
    REPLICAS.iter().for_each(|it| cluster.sim.set_bandwidth("g2", it, bits_per_second));
}

fn cut_off_replica(cluster: &Cluster) {
    cluster.shard.log.set_cut_off(NodeId(2), true);
    for other in ["n1", "n3"] {
        cluster.sim.cut("n2", other);
        cluster.sim.cut(other, "n2");
    }
}

fn moves(cluster: &Cluster) -> u64 {
    let ends = ["serving.stream_parted", "serving.stream_abandoned", "serving.stream_broke"];
    ends.iter().map(|it| cluster.sim.machine("g2").marked(it)).sum()
}

/// A client is an address.
fn another_client(cluster: &Cluster) -> Host {
    cluster.sim.machine("flood").boot()
}

async fn holder(cluster: &Cluster, timeout: Duration) -> Client {
    let mut holder = cluster.connect(2, &Session::new(timeout)).await.unwrap();
    holder.ok(create("/lock", EPHEMERAL)).await;
    holder
}

/// Pings at a third of the timeout, and makes a small call after each. Gives the longest waits for both.
async fn keep_in_touch(cluster: &Cluster, holder: &mut Client, rounds: u32) -> [Duration; 2] {
    let mut longest = [Duration::ZERO; 2];
    for _ in 0..rounds {
        cluster.sim.sleep(holder.session.timeout / 3).await;
        let pinged = cluster.sim.elapsed();
        assert!(holder.ping().await, "it was hung up on");
        let called = cluster.sim.elapsed();
        holder.ok(exists("/lock")).await;
        longest = [longest[0].max(called - pinged), longest[1].max(cluster.sim.elapsed() - called)];
    }
    longest
}

/// Another client keeps `pipeline` under way on each of its `connections`, until `work` is done. It must
/// get half of what the link can carry, if each call takes so many `bytes`.
async fn beside_flood<T>(
    cluster: &Cluster,
    (connections, pipeline, bytes): (usize, Vec<Call>, u64),
    bits_per_second: u64,
    work: impl Future<Output = T>,
) -> T {
    let (host, answers, mut flood) = (another_client(cluster), Cell::new(0), Vec::new());
    for _ in 0..connections {
        flood.push(Client::open(&host, &cluster.address(2)).await);
    }
    narrow(cluster, bits_per_second);
    let began = cluster.sim.elapsed();
    let flooding = join_all(flood.iter_mut().map(async |client| {
        client.send(pipeline.clone()).await;
        while client.reply().await.is_some() {
            answers.set(answers.get() + 1);
            client.send([pipeline[0].clone()]).await;
        }
    }));
    let result = tokio::select! {
        biased;
        result = work => result,
        _ = flooding => panic!("the flood was hung up on"),
    };
    let rate = (8 * bytes * answers.get()) as f64 / (cluster.sim.elapsed() - began).as_secs_f64();
    assert!(rate > bits_per_second as f64 / 2.0, "the flood had {rate} bits a second");
    result
}

#[test]
fn one_clients_large_writes_delay_no_ping_and_others_calls_by_few_of_them() {
    simulate(async |cluster, mut direct| {
        direct.ok(create("/large", PERSISTENT)).await;
        let mut holder = holder(cluster, SHORTEST).await;
        let flood = (15, vec![set("/large", &"x".repeat(1_000_000))], 1_000_000);
        let living = keep_in_touch(cluster, &mut holder, 5);
        let [ping, call] = beside_flood(cluster, flood, 16 * MEGABIT, living).await;
        assert!(ping < SECOND / 4 && call < SECOND * 5 / 4, "{ping:?}, {call:?}");
        assert_eq!(moves(cluster), 0);
    });
}

#[test]
fn one_clients_reads_of_any_size_delay_others_little() {
    for (connections, depth, bytes) in [(20, 5, 1_000_000), (300, 1, 30_000), (4, 1000, 900)] {
        simulate(async |cluster, mut direct| {
            direct
                .ok(call(CREATE, ("/data", &"x".repeat(bytes)[..], open_acl(), PERSISTENT)))
                .await;
            let mut holder = holder(cluster, SHORTEST).await;
            let flood = (connections, vec![get("/data"); depth], bytes as u64);
            let living = keep_in_touch(cluster, &mut holder, 16);
            let [ping, call] = beside_flood(cluster, flood, 16 * MEGABIT, living).await;
            assert!(ping < SECOND / 4 && call < SECOND / 2, "{bytes}: {ping:?}, {call:?}");
            assert_eq!(moves(cluster), 0);
        });
    }
}

#[test]
fn pongs_pass_a_batch_of_notices_that_takes_seconds() {
    simulate(async |cluster, mut direct| {
        let path = format!("/{}", "x".repeat(30_000));
        direct.ok(create(&path, PERSISTENT)).await;
        let (mut holder, mut watcher) = (holder(cluster, SHORTEST).await, cluster.client(2).await);
        watcher.ok(watch_recursively(&path)).await;
        narrow(cluster, 4 * MEGABIT);
        direct.ok(multi(MULTI, vec![set(&path, ""); 30])).await;
        for _ in 0..4 {
            assert_eq!(cluster.sim.host().timeout(SECOND, holder.ping()).await, Ok(true));
            cluster.sim.sleep(SECOND / 2).await;
        }
        assert_eq!(watcher.take_events().await, vec![event(Change::Data, &path); 30]);
        assert_eq!(moves(cluster), 0);
    });
}

#[test]
fn a_session_outlives_a_hung_replica_at_any_distance_with_the_timeout_that_the_manual_gives() {
    for (round_trip, timeout) in [(2, 4), (160, 10), (400, 20)] {
        simulate(async |cluster, _| {
            let mut holder = holder(cluster, timeout * SECOND).await;
            let nodes = ["g2", "n1", "n2", "n3"];
            for (one, other) in nodes.iter().flat_map(|it| nodes.map(|other| (it, other))) {
                cluster.sim.set_distance(one, other, round_trip * SECOND / 1000);
            }
            keep_in_touch(cluster, &mut holder, 3).await;
            assert_eq!(moves(cluster), 0, "at {round_trip} ms");
            cluster.shard.machine(2).pause();
            keep_in_touch(cluster, &mut holder, 4).await;
            assert_eq!(moves(cluster), 1, "at {round_trip} ms");
        });
    }
}

#[test]
fn a_session_lasts_its_whole_timeout_from_a_call_that_came_while_its_gateway_parted() {
    const LONG: Duration = Duration::from_secs(20);
    simulate(async |cluster, mut rival| {
        let (mut holder, mut writer) = (holder(cluster, LONG).await, cluster.client(2).await);
        cluster.sim.sleep(LONG / 2).await;
        // The parting lasts as long as it may, since this write gets no answer.
        cluster.shard.log.delay_appends(NodeId(2));
        writer.send([set("/", "")]).await;
        cluster.shard.replica(2).announce_leaving();
        cluster.sim.next_mark("serving.stream_parted").await;
        let called = cluster.sim.elapsed();
        holder.ok(exists("/lock")).await;
        rival.ok(get_and_watch("/lock")).await;
        assert_eq!(rival.next().await, Some(Message::Event(event(Change::Deleted, "/lock"))));
        assert!(cluster.sim.elapsed() - called >= LONG);
    });
}

#[test]
fn a_large_read_with_a_watch_is_finished_while_its_gateway_parts() {
    simulate(async |cluster, mut direct| {
        let data = "x".repeat(900_000);
        direct.ok(call(CREATE, ("/large", &data[..], open_acl(), PERSISTENT))).await;
        let mut reader = cluster.client(2).await;
        narrow(cluster, 100 * MEGABIT);
        reader.send(vec![get_and_watch("/large"); 8]).await;
        cluster.shard.replica(2).announce_leaving();
        for _ in 0..8 {
            assert_eq!(reader.reply().await.expect("it is connected").unwrap().text(), data);
        }
        cluster.assert_ran("serving.stream_parted");
    });
}

#[test]
fn a_parting_gateway_takes_the_calls_that_it_had_yet_to_send_to_the_next_replica() {
    simulate(async |cluster, mut direct| {
        direct.ok(create("/large", PERSISTENT)).await;
        let mut writers = Vec::new();
        for _ in 0..20 {
            writers.push(cluster.client(2).await);
        }
        narrow(cluster, 16 * MEGABIT);
        for writer in &mut writers {
            writer.send([set("/large", &"x".repeat(300_000)), watch_recursively("/quiet")]).await;
        }
        cluster.shard.replica(2).announce_leaving();
        for writer in &mut writers {
            for _ in 0..2 {
                writer.reply().await.expect("it is connected").unwrap();
            }
        }
        assert_eq!(direct.ok(exists("/large")).await.version(), 20);
        assert_eq!((moves(cluster), cluster.sim.marked("namespace.write_sent_again")), (1, 0));
    });
}

#[test]
fn a_replica_that_is_cut_off_gives_no_pong_that_the_session_does_not_outlast() {
    const LONG: Duration = Duration::from_secs(30);
    simulate(async |cluster, mut direct| {
        let mut holder = holder(cluster, LONG).await;
        cluster.sim.sleep(SECOND).await;
        // So the gateway has nowhere to go, though most replicas are not silent.
        cluster.sim.cut("g2", "n1");
        cluster.shard.replica(3).announce_leaving();
        cut_off_replica(cluster);
        let mut answered = cluster.sim.elapsed();
        while let sent = cluster.sim.elapsed()
            && holder.ping().await
        {
            answered = sent;
            cluster.sim.sleep(SECOND / 10).await;
        }
        direct.ok(get_and_watch("/lock")).await;
        while direct.ask(exists("/lock")).await.is_ok() {
            cluster.sim.sleep(SECOND / 10).await;
        }
        assert!(cluster.sim.elapsed() - answered >= LONG);
    });
}

#[test]
fn a_gateway_leaves_a_cut_off_replica_even_for_one_that_has_forgotten_what_it_missed() {
    simulate(async |cluster, mut direct| {
        let path = format!("/{}", "x".repeat(30_000));
        direct.ok(create(&path, PERSISTENT)).await;
        let mut holder = holder(cluster, 30 * SECOND).await;
        cut_off_replica(cluster);
        for _ in 0..20 {
            direct.ok(multi(MULTI, vec![set(&path, ""); 30])).await;
        }
        assert_eq!(cluster.sim.host().timeout(3 * SECOND, holder.next()).await, Ok(None));
        cluster.connect(2, &holder.session).await.unwrap().ok(exists("/lock")).await;
    });
}

#[test]
fn a_close_takes_effect_behind_large_reads_whose_client_has_left() {
    simulate(async |cluster, mut direct| {
        direct
            .ok(call(CREATE, ("/large", &"x".repeat(1_000_000)[..], open_acl(), PERSISTENT)))
            .await;
        let mut holder = holder(cluster, 30 * SECOND).await;
        narrow(cluster, 16 * MEGABIT);
        holder.send([vec![get("/large"); 20], vec![call(CLOSE_SESSION, ())]].concat()).await;
        drop(holder);
        cluster.sim.sleep(SECOND).await;
        direct.ask(exists("/lock")).await.unwrap_err();
    });
}

#[test]
fn a_gateway_that_is_short_of_cores_sends_its_clients_away_within_two_seconds_of_a_cut() {
    simulate(async |cluster, _| {
        let (sim, mut holder) = (&cluster.sim, holder(cluster, 30 * SECOND).await);
        let starving = async {
            loop {
                sim.machine("g2").pause();
                sim.sleep(SECOND * 9 / 100).await;
                sim.machine("g2").resume();
                sim.sleep(SECOND / 500).await;
            }
        };
        let cutting = async {
            keep_in_touch(cluster, &mut holder, 2).await;
            for replica in REPLICAS {
                sim.cut("g2", replica);
                sim.cut(replica, "g2");
            }
            let cut = sim.elapsed();
            assert_eq!(holder.next().await, None);
            assert!(sim.elapsed() - cut < 2 * SECOND, "{:?}", sim.elapsed() - cut);
        };
        tokio::select! {
            biased;
            () = cutting => {}
            () = starving => {}
        }
    });
}

#[test]
fn a_watcher_that_outruns_the_link_is_hung_up_on_and_others_keep_their_watches() {
    simulate(async |cluster, mut direct| {
        let path = format!("/w/{}", "x".repeat(20_000));
        for path in ["/w", &path, "/quiet"] {
            direct.ok(create(path, PERSISTENT)).await;
        }
        let (mut watcher, mut other) = (cluster.client(2).await, cluster.client(2).await);
        watcher.ok(watch_recursively("/w")).await;
        other.ok(watch_recursively("/quiet")).await;
        narrow(cluster, 16 * MEGABIT);
        let (writing, asking) = (
            async {
                for _ in 0..60 {
                    direct.ok(multi(MULTI, vec![set(&path, ""); 20])).await;
                    cluster.sim.sleep(SECOND / 20).await;
                }
            },
            async {
                for _ in 0..20 {
                    let asked = cluster.sim.elapsed();
                    other.ok(exists("/")).await;
                    assert!(cluster.sim.elapsed() - asked < 2 * SECOND);
                    cluster.sim.sleep(SECOND / 5).await;
                }
            },
        );
        futures::join!(writing, asking, async { while watcher.next().await.is_some() {} });
        direct.ok(set("/quiet", "")).await;
        assert!(other.next().await.is_some());
        assert_eq!((cluster.sim.marked("namespace.topic_given_up"), moves(cluster)), (1, 0));
    });
}

#[test]
fn a_multi_under_long_acls_disconnects_nobody_but_its_watcher() {
    simulate(async |cluster, mut direct| {
        let user = |number| Grant {
            permissions: permission::READ,
            scheme: "digest".into(),
            id: format!("service-{number}:{}=", "A".repeat(27)),
        };
        let others = Grant::to_anyone(permission::ALL & !permission::READ);
        let acl = Vec::from_iter((0..250).map(user).chain([others]));
        for depth in 1..=20 {
            direct.ok(call(CREATE, (&"/a".repeat(depth)[..], "", acl.clone(), PERSISTENT))).await;
        }
        let (mut watcher, mut other) = (cluster.client(2).await, cluster.client(2).await);
        watcher.ok(watch_recursively("/")).await;
        direct.ok(multi(MULTI, vec![set(&"/a".repeat(20), ""); 600])).await;
        other.ok(exists("/")).await;
        assert_eq!(moves(cluster), 0);
    });
}

#[test]
fn a_gateways_subscriptions_count_in_its_replicas_budget_for_as_long_as_they_last() {
    simulate(async |cluster, _| {
        let (mut client, budget) = (cluster.client(2).await, &cluster.replicas_budgets[1]);
        let paths = Vec::from_iter((0..5000).map(|number| format!("/{number}")));
        let absent = Vec::from_iter(paths.iter().map(String::as_str));
        client.ok(set_watches(client.session.last_seen, &[], &absent, &[])).await;
        cluster.sim.sleep(SECOND).await;
        assert!(budget.bytes() > 2_000_000, "{}", budget.bytes());
        drop(client);
        cluster.sim.sleep(SECOND).await;
        assert_eq!(budget.bytes(), 0);
    });
}
