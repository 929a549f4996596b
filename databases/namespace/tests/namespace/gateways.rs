//! A gateway changes replica, and its clients notice nothing, or else are hung up on.
//!
//! Gateway `g2` begins with `n2`. The leader is `n1`, and so goes on when that fails.

use std::time::Duration;

use stratum_namespace::model::acl::{Grant, permission};
use stratum_namespace::model::{Change, Code};
use stratum_namespace::protocol::opcode::*;
use stratum_store::MemoryStore;
use stratum_types::NodeId;

use crate::support::calls::*;
use crate::support::client::{Client, Message, Session, event, refused, say};
use crate::support::cluster::{Cluster, Route, address, simulate_only};

const MOMENT: Duration = Duration::from_millis(50);
const PARTED: &str = "serving.stream_parted";

fn simulate(test: impl AsyncFn(&Cluster, Client, Client)) {
    simulate_only(Route::ByGateway, async |cluster| {
        let direct = Client::open(&cluster.sim.host(), &address(1)).await;
        test(cluster, cluster.client(2).await, direct).await;
    });
}

async fn count(cluster: &Cluster, address: &str, name: &str) -> usize {
    let counts = say(&cluster.sim.host(), address, b"mntr").await;
    let line = counts.lines().find_map(|line| line.strip_prefix(name)).expect("it is counted");
    line.trim().parse().unwrap()
}

#[test]
fn watches_hear_every_change_that_came_while_their_replica_was_dead_or_paused() {
    for is_killed in [true, false] {
        simulate(async |cluster, mut client, mut writer| {
            for path in ["/once", "/quiet", "/tree"] {
                writer.ok(create(path, PERSISTENT)).await;
            }
            client.ok(get_and_watch("/once")).await;
            client.ok(get_and_watch("/quiet")).await;
            client.ask(call(EXISTS, ("/brief", true))).await.unwrap_err();
            client.ok(watch_recursively("/tree")).await;
            let machine = cluster.shard.machine(2);
            cluster.sim.cut("g2", "n1");
            cluster.sim.cut("g2", "n3");
            if is_killed {
                machine.kill()
            } else {
                machine.pause()
            }
            for change in [
                set("/once", "1"),
                set("/once", "2"),
                create("/brief", PERSISTENT),
                delete("/brief"),
                set("/tree", "1"),
                set("/tree", "2"),
            ] {
                writer.ok(change).await;
            }
            cluster.sim.heal_all();
            let heard = [
                event(Change::Data, "/once"),
                event(Change::Created, "/brief"),
                event(Change::Data, "/tree"),
                event(Change::Data, "/tree"),
            ];
            assert_eq!(client.take_events().await, heard);
            writer.ok(multi(MULTI, [set("/once", "3"), set("/quiet", "1")])).await;
            assert_eq!(client.take_events().await, [event(Change::Data, "/quiet")]);
        });
    }
}

#[test]
fn a_recursive_watch_is_not_told_after_a_move_of_what_was_hidden_at_the_time() {
    simulate(async |cluster, mut client, mut writer| {
        writer.ok(create("/top", PERSISTENT)).await;
        client.ok(watch_recursively("/")).await;
        cluster.shard.machine(2).pause();
        let unlistable = vec![Grant::to_anyone(permission::ALL & !permission::READ)];
        writer.ok(call(SET_ACL, ("/top", unlistable, ANY_VERSION))).await;
        writer.ok(create("/top/hidden", PERSISTENT)).await;
        writer.ok(call(SET_ACL, ("/top", open_acl(), ANY_VERSION))).await;
        writer.ok(create("/top/shown", PERSISTENT)).await;
        assert_eq!(client.take_events().await, [event(Change::Created, "/top/shown")]);
    });
}

/// Makes `/shut/inner/x`, and a recursive watch on the root, to which `/shut` is closed.
async fn watch_above_a_shut_node(client: &mut Client, writer: &mut Client) {
    let unlistable = vec![Grant::to_anyone(permission::ALL & !permission::READ)];
    writer.ok(call(CREATE, ("/shut", "", unlistable, PERSISTENT))).await;
    writer.ok(create("/shut/inner", PERSISTENT)).await;
    writer.ok(create("/shut/inner/x", PERSISTENT)).await;
    client.ok(watch_recursively("/")).await;
}

#[test]
fn a_new_watch_does_not_reveal_a_replayed_change_that_was_hidden() {
    simulate(async |cluster, mut client, mut writer| {
        watch_above_a_shut_node(&mut client, &mut writer).await;
        cluster.shard.machine(2).pause();
        writer.ok(delete("/shut/inner/x")).await;
        while cluster.sim.marked("serving.stream_abandoned") == 0 {
            cluster.sim.sleep(Duration::from_micros(10)).await;
        }
        // The write is under way when the deletion is replayed, so that waits at the gateway.
        client.send([set("/zookeeper", ""), watch_recursively("/shut/inner")]).await;
        client.reply().await.unwrap().unwrap();
        client.reply().await.unwrap().unwrap();
        writer.ok(create("/shut/inner/y", PERSISTENT)).await;
        let heard = [event(Change::Data, "/zookeeper"), event(Change::Created, "/shut/inner/y")];
        assert_eq!(client.take_events().await, heard);
    });
}

#[test]
fn a_new_watch_does_not_reveal_its_clients_last_write_that_was_hidden() {
    simulate(async |_, mut client, mut writer| {
        watch_above_a_shut_node(&mut client, &mut writer).await;
        client.send([delete("/shut/inner/x"), watch_recursively("/shut/inner")]).await;
        client.reply().await.unwrap().unwrap();
        client.reply().await.unwrap().unwrap();
        assert_eq!(client.take_events().await, []);
    });
}

#[test]
fn a_watch_hears_of_a_change_that_came_just_before_its_removal() {
    const RECURSIVE: i32 = 5;
    simulate(async |cluster, mut client, mut writer| {
        watch_above_a_shut_node(&mut client, &mut writer).await;
        client.ok(watch_recursively("/shut/inner")).await;
        cluster.sim.delay("g2", "n2", MOMENT);
        client.send([call(REMOVE_WATCHES, ("/shut/inner", RECURSIVE))]).await;
        writer.ok(delete("/shut/inner/x")).await;
        client.reply().await.unwrap().unwrap();
        writer.ok(create("/shut/inner/y", PERSISTENT)).await;
        assert_eq!(client.take_events().await, [event(Change::Deleted, "/shut/inner/x")]);
    });
}

#[test]
fn a_client_whose_watch_was_answered_keeps_its_connection_with_plain_reads_left() {
    simulate(async |cluster, mut client, mut writer| {
        writer.ok(create("/n", PERSISTENT)).await;
        cluster.sim.delay("n2", "g2", MOMENT);
        client.send([get_and_watch("/n")]).await;
        cluster.sim.sleep(MOMENT / 2).await;
        cluster.shard.machine(2).pause();
        client.send([get("/n")]).await;
        for _ in 0..2 {
            client.reply().await.expect("it is still connected").unwrap();
        }
        writer.ok(set("/n", "")).await;
        assert_eq!(client.take_events().await, [event(Change::Data, "/n")]);
    });
}

#[test]
fn writes_that_a_paused_replica_was_sent_take_effect_once_and_in_order() {
    simulate(async |cluster, mut client, mut other| {
        client.ok(create("/n", PERSISTENT)).await;
        cluster.shard.machine(2).pause();
        client.send([set("/n", ""), get("/n"), set("/n", ""), get("/n")]).await;
        for version in [1, 1, 2, 2] {
            assert_eq!(client.reply().await.unwrap().unwrap().version(), version);
        }
        cluster.assert_ran("namespace.write_sent_again");
        cluster.shard.machine(2).resume();
        cluster.sim.sleep(Duration::from_secs(2)).await;
        assert_eq!(other.ok(get("/n")).await.version(), 2);
        assert_eq!(client.ok(set("/n", "")).await.version(), 3);
    });
}

#[test]
fn only_a_client_whose_write_lost_its_answer_is_hung_up_on_and_it_is_shown_nothing() {
    simulate(async |cluster, mut client, mut other| {
        let mut reader = cluster.client(2).await;
        client.ok(create("/n", PERSISTENT)).await;
        cluster.sim.cut("n2", "g2");
        client.send([get("/n"), set("/n", "")]).await;
        cluster.sim.sleep(MOMENT).await;
        assert_eq!(other.ok(get("/n")).await.version(), 1);
        reader.send([get("/n")]).await;
        assert_eq!(client.next().await, None, "its read would show its later write");
        assert_eq!(reader.reply().await.unwrap().unwrap().version(), 1);
        let mut resumed = cluster.connect(2, &client.session).await.unwrap();
        assert_eq!(resumed.ok(get("/n")).await.version(), 1);
    });
}

/// The log forgets the numbers of a session that has ended, and would call the create's repeat expired.
#[test]
fn a_write_before_a_close_is_not_called_refused_after_both_took_effect() {
    simulate(async |cluster, mut client, mut other| {
        cluster.sim.cut("n2", "g2");
        client.send([create("/n", PERSISTENT), call(CLOSE_SESSION, ())]).await;
        assert_eq!(client.next().await, None);
        other.ok(exists("/n")).await;
    });
}

#[test]
fn a_garbled_write_takes_no_number() {
    simulate(async |_, mut client, _| {
        let garbled = Call { opcode: SET_DATA, body: vec![0xff] };
        client.send([create("/n", PERSISTENT), garbled]).await;
        client.reply().await.unwrap().unwrap();
        assert_eq!(client.reply().await, Some(refused(Code::MarshallingError)));
        assert_eq!(client.ok(set("/n", "")).await.version(), 1);
    });
}

#[test]
fn a_session_that_moved_while_its_gateway_had_no_stream_is_served_no_more() {
    simulate(async |cluster, mut client, _| {
        cluster.shard.machine(2).pause();
        let host = cluster.sim.host();
        let _moved = Client::connect(&host, &address(1), client.session.clone()).await.unwrap();
        client.send([get("/")]).await;
        assert_eq!(client.next().await, None);
        cluster.assert_ran("namespace.session_moved");
    });
}

#[test]
fn a_hello_that_a_paused_replica_was_sent_takes_no_session_when_that_wakes() {
    simulate(async |cluster, client, _| {
        cluster.shard.log.delay_appends(NodeId(2));
        let host = cluster.sim.host();
        assert!(host.timeout(MOMENT, cluster.connect(2, &client.session)).await.is_err());
        cluster.shard.machine(2).pause();
        let mut moved = cluster.connect(3, &client.session).await.unwrap();
        cluster.shard.machine(2).resume();
        cluster.shard.log.land_appends(NodeId(2));
        cluster.sim.sleep(Duration::from_secs(2)).await;
        moved.ok(get("/")).await;
    });
}

#[test]
fn clients_are_hung_up_on_if_no_replica_remembers_what_they_missed() {
    simulate(async |cluster, mut client, mut writer| {
        let path = format!("/{}", "x".repeat(30_000));
        writer.ok(multi(MULTI, [create("/n", PERSISTENT), create(&path, PERSISTENT)])).await;
        client.ok(get_and_watch("/n")).await;
        cluster.sim.isolate("g2");
        cluster.shard.machine(2).kill();
        writer.ok(set("/n", "")).await;
        for _ in 0..20 {
            writer.ok(multi(MULTI, vec![set(&path, ""); 30])).await;
        }
        cluster.sim.heal_all();
        assert_eq!(client.next().await, None);
        cluster.assert_ran("namespace.gateway_missed_changes");
    });
}

#[test]
fn a_replica_that_is_leaving_answers_all_that_it_was_sent_and_loses_no_client() {
    simulate(async |cluster, mut client, _| {
        client.ok(create("/n", PERSISTENT)).await;
        cluster.shard.replica(2).announce_leaving();
        let mut version = 0;
        while cluster.sim.marked("serving.stream_parted") == 0 || version % 100 != 0 {
            client.send([set("/n", ""), get("/n")]).await;
            version += 1;
            for _ in 0..2 {
                assert_eq!(client.reply().await.unwrap().unwrap().version(), version);
            }
        }
        cluster.shard.machine(2).kill();
        client.ok(get("/n")).await;
        assert_eq!(cluster.sim.marked("namespace.write_sent_again"), 0);
    });
}

#[test]
fn a_session_outlives_a_replica_that_is_cut_off_on_one_connection() {
    const SHORTEST: Duration = Duration::from_secs(4);
    simulate(async |cluster, _, mut other| {
        let mut holder = cluster.connect(2, &Session::new(SHORTEST)).await.unwrap();
        holder.ok(create("/lock", EPHEMERAL)).await;
        cluster.shard.log.set_cut_off(NodeId(2), true);
        for (from, to) in [("n2", "n1"), ("n1", "n2"), ("n2", "n3"), ("n3", "n2")] {
            cluster.sim.cut(from, to);
        }
        for _ in 0..9 {
            cluster.sim.sleep(SHORTEST / 3).await;
            assert!(holder.ping().await);
        }
        other.ok(exists("/lock")).await;
    });
}

#[test]
fn a_session_lasts_its_whole_timeout_from_a_call_that_brought_no_renewal() {
    const LONG: Duration = Duration::from_secs(20);
    simulate(async |cluster, _, mut rival| {
        let mut holder = cluster.connect(2, &Session::new(LONG)).await.unwrap();
        holder.ok(create("/lock", EPHEMERAL)).await;
        cluster.sim.sleep(LONG / 10 - MOMENT).await;
        holder.ok(exists("/lock")).await;
        rival.ok(get_and_watch("/lock")).await;
        let last_call = cluster.sim.elapsed();
        assert_eq!(rival.next().await, Some(Message::Event(event(Change::Deleted, "/lock"))));
        assert!((LONG..LONG * 6 / 5).contains(&(cluster.sim.elapsed() - last_call)));
    });
}

#[test]
fn a_gateway_that_is_cut_off_answers_no_ping_and_soon_hangs_up() {
    simulate(async |cluster, mut client, _| {
        for node in ["n1", "n2", "n3"] {
            cluster.sim.cut("g2", node);
        }
        client.send([call(PING, ())]).await;
        let heard = cluster.sim.host().timeout(Duration::from_secs(2), client.next()).await;
        assert_eq!(heard, Ok(None::<Message>));
    });
}

#[test]
fn a_replica_keeps_one_subscription_for_each_path_and_only_while_it_is_watched() {
    simulate(async |cluster, mut client, mut writer| {
        let mut others = Vec::new();
        for number in 0..20 {
            let mut other = cluster.client(2).await;
            other.ok(get_and_watch("/zookeeper")).await;
            other.ok(watch_recursively(&format!("/{number}"))).await;
            others.push(other);
        }
        client.ok(get_and_watch("/zookeeper")).await;
        assert_eq!(count(cluster, &cluster.address(2), "zk_watch_count").await, 41);
        assert_eq!(count(cluster, &address(2), "zk_watch_count").await, 21);
        assert_eq!(count(cluster, &cluster.address(2), "zk_global_sessions").await, 22);
        drop(others);
        cluster.sim.sleep(Duration::from_secs(1)).await;
        assert_eq!(count(cluster, &address(2), "zk_watch_count").await, 1);
        writer.ok(set("/zookeeper", "")).await;
        assert_eq!(client.take_events().await, [event(Change::Data, "/zookeeper")]);
    });
}

#[test]
fn a_watch_holds_that_is_set_while_the_gateway_gives_its_path_up() {
    simulate(async |cluster, mut client, mut writer| {
        writer.ok(create("/n", PERSISTENT)).await;
        cluster.sim.delay("n2", "g2", 3 * MOMENT);
        for _ in 0..10 {
            let mut leaver = cluster.client(2).await;
            leaver.ok(get_and_watch("/n")).await;
            drop(leaver);
            client.ok(get_and_watch("/n")).await;
            cluster.sim.sleep(4 * MOMENT).await;
            writer.ok(set("/n", "")).await;
            assert_eq!(client.take_events().await, [event(Change::Data, "/n")]);
        }
    });
}

#[test]
fn a_client_that_reads_none_of_its_large_answers_holds_little_and_delays_nobody() {
    simulate(async |cluster, mut client, _| {
        let data = "x".repeat(500_000);
        client.ok(call(CREATE, ("/large", &data[..], open_acl(), PERSISTENT))).await;
        client.send(vec![get("/large"); 200]).await;
        cluster.sim.sleep(Duration::from_secs(1)).await;
        assert!(cluster.budgets[1].bytes() < 4 << 20, "{}", cluster.budgets[1].bytes());
        cluster.client(2).await.ok(get("/large")).await;
        for _ in 0..200 {
            assert_eq!(client.reply().await.unwrap().unwrap().text().len(), data.len());
        }
    });
}

#[test]
fn many_watches_are_subscribed_in_slices_after_a_move_and_each_hears_its_change_once() {
    const WATCHES: usize = 5000;
    simulate(async |cluster, mut client, mut writer| {
        let paths = Vec::from_iter((0..WATCHES).map(|number| format!("/{number:04}")));
        let absent = Vec::from_iter(paths.iter().map(String::as_str));
        client.ok(set_watches(client.session.last_seen, &[], &absent, &[])).await;
        cluster.shard.machine(2).kill();
        let mut subscribed = Vec::new();
        // From the last, so that at first the replica has not been told of them.
        for path in paths.iter().rev().take(40) {
            writer.ok(multi(MULTI, [create(path, PERSISTENT), delete(path)])).await;
            assert_eq!(client.take_events().await, [event(Change::Created, path)]);
            subscribed.push(count(cluster, &address(1), "zk_watch_count").await);
            *subscribed.last_mut().unwrap() += count(cluster, &address(3), "zk_watch_count").await;
            cluster.sim.sleep(MOMENT).await;
        }
        assert!(subscribed[0] < WATCHES / 2, "it was served before it had all: {subscribed:?}");
        assert_eq!(subscribed.last(), Some(&(WATCHES - 40)), "the cover has gone");
    });
}

#[test]
fn a_client_stays_connected_while_the_replica_on_its_node_leaves() {
    simulate_only(Route::ByOwnGateway, async |cluster| {
        let mut client = cluster.client(2).await;
        client.ok(get_and_watch("/zookeeper")).await;
        assert_eq!(count(cluster, &address(2), "zk_watch_count").await, 1);
        let counts = say(&cluster.sim.host(), &cluster.address(2), b"mntr").await;
        assert!(counts.contains("zk_server_state\tfollower"), "{counts}");
        cluster.shard.replica(2).announce_leaving();
        cluster.sim.sleep(Duration::from_secs(1)).await;
        assert_eq!(count(cluster, &address(1), "zk_watch_count").await, 1);
        client.ok(set("/zookeeper", "")).await;
        assert_eq!(client.take_events().await, [event(Change::Data, "/zookeeper")]);
    });
}

#[test]
fn a_busy_gateway_shares_the_leaders_replica_if_that_is_near_and_comes_back_when_quiet() {
    for is_near in [true, false] {
        simulate_only(Route::ByOwnGateway, async |cluster| {
            if !is_near {
                cluster.sim.delay("n2", "n1", Duration::from_millis(2));
            }
            let mut client = cluster.client(2).await;
            client.ok(get_and_watch("/zookeeper")).await;
            let watches_at_leader = async || count(cluster, &address(1), "zk_watch_count").await;
            for _ in 0..30 {
                client.send(vec![exists("/"); 400]).await;
                for _ in 0..400 {
                    client.reply().await.unwrap().unwrap();
                }
                cluster.sim.sleep(2 * MOMENT).await;
            }
            assert_eq!(watches_at_leader().await, usize::from(is_near));
            cluster.sim.sleep(Duration::from_secs(3)).await;
            assert_eq!(watches_at_leader().await, 0);
            client.ok(set("/zookeeper", "")).await;
            assert_eq!(client.take_events().await, [event(Change::Data, "/zookeeper")]);
        });
    }
}

#[test]
fn a_gateway_whose_calls_pile_up_goes_back_to_its_own_replica_and_stays_for_a_while() {
    simulate_only(Route::ByOwnGateway, async |cluster| {
        let mut client = cluster.client(2).await;
        client.ok(get_and_watch("/zookeeper")).await;
        let mut is_shared_after = async |bursts: u32, calls: usize| {
            for _ in 0..bursts {
                client.send(vec![exists("/"); calls]).await;
                for _ in 0..calls {
                    client.reply().await.unwrap().unwrap();
                }
                cluster.sim.sleep(2 * MOMENT).await;
            }
            count(cluster, &address(1), "zk_watch_count").await == 1
        };
        assert!(is_shared_after(30, 400).await);
        assert!(!is_shared_after(2, 1000).await);
        assert!(!is_shared_after(100, 400).await);
        assert!(is_shared_after(220, 400).await);
    });
}

#[test]
fn one_clients_pipelines_share_a_window_and_all_are_answered() {
    const PIPELINES: usize = 20;
    const CALLS: usize = 1000;
    simulate(async |cluster, mut client, mut other| {
        client.ok(create("/n", PERSISTENT)).await;
        let mut flood = Vec::new();
        for _ in 0..PIPELINES {
            flood.push(cluster.client(2).await);
        }
        cluster.sim.delay("n2", "g2", 3 * MOMENT);
        for client in &mut flood {
            client.send(vec![set("/n", ""); CALLS]).await;
        }
        cluster.sim.sleep(2 * MOMENT).await;
        let taken = other.ok(get("/n")).await.version() as usize;
        assert!((2000..PIPELINES * CALLS / 3).contains(&taken), "the replica was sent {taken}");
        for client in &mut flood {
            for _ in 0..CALLS {
                client.reply().await.unwrap().unwrap();
            }
        }
    });
}

#[test]
fn calls_that_follow_a_write_under_way_see_it_once_and_keep_their_order() {
    simulate(async |cluster, mut client, _| {
        cluster.shard.log.delay_appends(NodeId(2));
        for call in [set("/", ""), get("/"), set("/", "")] {
            client.send([call]).await;
            cluster.sim.sleep(MOMENT).await;
        }
        cluster.shard.log.land_appends(NodeId(2));
        for version in [1, 1, 2] {
            assert_eq!(client.reply().await.unwrap().unwrap().version(), version);
        }
        assert_eq!(client.ok(set("/", "")).await.version(), 3);
        assert_eq!(cluster.sim.marked("namespace.lone_write_adopted"), 1);
    });
}

#[test]
fn a_few_reads_around_a_write_need_no_delegate_and_only_the_later_ones_see_it() {
    for (reads, adopted) in [(3, 0), (4, 1)] {
        simulate(async |cluster, mut client, mut writer| {
            cluster.shard.log.delay_appends(NodeId(2));
            client.send([get("/"), set("/", "")]).await;
            client.send((0..reads).map(|_| get_and_watch("/"))).await;
            assert_eq!(client.reply().await.unwrap().unwrap().version(), 0);
            cluster.sim.sleep(MOMENT).await;
            cluster.shard.log.land_appends(NodeId(2));
            for _ in 0..=reads {
                assert_eq!(client.reply().await.unwrap().unwrap().version(), 1);
            }
            assert_eq!(cluster.sim.marked("namespace.lone_write_adopted"), adopted);
            cluster.assert_ran("namespace.read_behind_lone_write");
            writer.ok(set("/", "")).await;
            assert_eq!(client.take_events().await, [event(Change::Data, "/")]);
        });
    }
}

/// Writes and reads for so many seconds, on one connection. Returns the longest wait in the last.
async fn keep_calling(cluster: &Cluster, client: &mut Client, seconds: u64) -> Duration {
    let (mut version, mut longest) = (client.ok(get("/")).await.version(), Duration::ZERO);
    let end = cluster.sim.elapsed() + Duration::from_secs(seconds);
    while let began = cluster.sim.elapsed()
        && began < end
    {
        version += 1;
        assert_eq!(client.ok(set("/", "")).await.version(), version);
        assert_eq!(client.ok(get("/")).await.version(), version);
        if end - began <= Duration::from_secs(1) {
            longest = longest.max(cluster.sim.elapsed() - began);
        }
        cluster.sim.sleep(MOMENT).await;
    }
    longest
}

async fn while_starved<T>(cluster: &Cluster, nodes: &[u32], work: impl Future<Output = T>) -> T {
    let machines = || nodes.iter().map(|&node| cluster.shard.machine(node));
    let starving = async {
        loop {
            machines().for_each(|it| it.pause());
            cluster.sim.sleep(Duration::from_millis(70)).await;
            machines().for_each(|it| it.resume());
            cluster.sim.sleep(Duration::from_millis(1)).await;
        }
    };
    let result = tokio::select! {
        biased;
        result = work => result,
        never = starving => never,
    };
    machines().for_each(|it| it.resume());
    result
}

#[test]
fn a_gateway_leaves_a_replica_that_is_starved_and_comes_back_only_after_a_minute() {
    simulate(async |cluster, mut client, _| {
        client.ok(get_and_watch("/zookeeper")).await;
        let moves = || cluster.sim.marked(PARTED);
        let longest = while_starved(cluster, &[2], keep_calling(cluster, &mut client, 5)).await;
        assert!(longest < MOMENT, "calls still took {longest:?}");
        keep_calling(cluster, &mut client, 50).await;
        assert_eq!((moves(), count(cluster, &address(2), "zk_watch_count").await), (1, 0));
        keep_calling(cluster, &mut client, 25).await;
        assert_eq!((moves(), count(cluster, &address(2), "zk_watch_count").await), (2, 1));
    });
}

#[test]
fn a_slow_replica_leaves_its_backlog_to_the_next_and_no_write_is_in_doubt() {
    const WRITES: i32 = 400;
    simulate(async |cluster, mut client, _| {
        client.ok(create("/n", PERSISTENT)).await;
        cluster.shard.log.delay_appends(NodeId(2));
        for _ in 0..WRITES {
            client.send([set("/n", ""), get("/n")]).await;
            cluster.sim.sleep(MOMENT / 5).await;
            if cluster.sim.marked("serving.stream_wound_down") > 0 {
                cluster.shard.log.land_appends(NodeId(2));
            }
        }
        cluster.assert_ran("serving.stream_wound_down");
        for version in (1..=WRITES).flat_map(|it| [it, it]) {
            assert_eq!(client.reply().await.expect("it is connected").unwrap().version(), version);
        }
    });
}

#[test]
fn a_gateway_tries_no_replica_twice_while_all_are_starved() {
    simulate(async |cluster, mut client, _| {
        let calling = keep_calling(cluster, &mut client, 50);
        assert!(while_starved(cluster, &[1, 2, 3], calling).await > MOMENT / 5);
        assert!(cluster.sim.marked(PARTED) <= 2, "it moved {} times", cluster.sim.marked(PARTED));
    });
}

#[test]
fn a_recursive_watch_waits_for_cold_ancestors_and_is_told_just_what_it_may_be_in_order() {
    simulate(async |cluster, mut client, mut writer| {
        watch_above_a_shut_node(&mut client, &mut writer).await;
        writer.ok(create("/top", PERSISTENT)).await;
        client.take_events().await;
        let store: &dyn std::any::Any = cluster.shard.store(2);
        store.downcast_ref::<MemoryStore>().unwrap().make_cold();
        let unlistable = vec![Grant::to_anyone(permission::ALL & !permission::READ)];
        for round in 0..20 {
            let [hidden, shown] = ["hidden", "shown"].map(|it| format!("/top/{it}{round}"));
            let changes = [
                set("/shut/inner/x", ""),
                call(SET_ACL, ("/top", unlistable.clone(), ANY_VERSION)),
                create(&hidden, PERSISTENT),
                call(SET_ACL, ("/top", open_acl(), ANY_VERSION)),
                create(&shown, PERSISTENT),
            ];
            client.send(changes).await;
            for _ in 0..5 {
                client.reply().await.unwrap().unwrap();
            }
            assert_eq!(std::mem::take(&mut client.events), [event(Change::Created, &shown)]);
            writer.ok(delete(&shown)).await;
            let heard = client.next().await;
            assert!(
                matches!(heard, Some(Message::Event(it)) if it == event(Change::Deleted, &shown))
            );
        }
        cluster.assert_ran("namespace.reply_waited_for_ancestors");
    });
}

#[test]
fn the_next_replica_reads_the_ancestors_that_a_dead_one_was_still_reading() {
    for is_next_cold in [false, true] {
        simulate(async |cluster, mut client, mut writer| {
            watch_above_a_shut_node(&mut client, &mut writer).await;
            for node in [2, 3].into_iter().take(1 + usize::from(is_next_cold)) {
                let store: &dyn std::any::Any = cluster.shard.store(node);
                store.downcast_ref::<MemoryStore>().unwrap().make_cold();
            }
            let machine = cluster.shard.machine(2);
            machine.set_disk_latency(4 * MOMENT..5 * MOMENT);
            writer.ok(multi(MULTI, [set("/shut/inner/x", ""), set("/zookeeper", "")])).await;
            while cluster.sim.marked("namespace.ancestors_read_aside") == 0 {
                cluster.sim.sleep(MOMENT / 5).await;
            }
            cluster.sim.sleep(MOMENT).await;
            machine.kill();
            assert_eq!(client.take_events().await, [event(Change::Data, "/zookeeper")]);
        });
    }
}
