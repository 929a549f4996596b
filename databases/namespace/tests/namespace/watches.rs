//! A watch fires for exactly the changes after the reply that set it, and before they show.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all};
use stratum_namespace::frontend::Settings;
use stratum_namespace::model::Change::{Children, Created, Data, Deleted};
use stratum_namespace::protocol::opcode::*;

use crate::support::calls::*;
use crate::support::client::{Client, Message, event};
use crate::support::cluster::{
    Cluster, NODES, Route, simulate, simulate_only, simulate_with, simulate_within,
};

#[test]
fn an_event_comes_after_the_reply_that_set_its_watch_and_before_any_that_shows_its_change() {
    simulate(async |cluster| {
        let (mut writer, is_done) = (cluster.client(1).await, &Cell::new(false));
        writer.ok(create("/n", PERSISTENT)).await;
        let writing = async {
            while !is_done.get() {
                writer.ok(set("/n", "")).await;
                cluster
                    .sim
                    .sleep(cluster.sim.between(Duration::ZERO..Duration::from_millis(2)))
                    .await;
            }
        };
        let watching = join_all((1..=NODES).map(async |node| {
            let mut client = cluster.client(node).await;
            for _ in 0..100 {
                let watched = client.ok(get_and_watch("/n")).await.version();
                assert_eq!(client.events, [], "an event came early, or twice");
                while client.ok(get("/n")).await.version() == watched {
                    assert_eq!(client.events, [], "an event came with no change");
                }
                assert_eq!(std::mem::take(&mut client.events), [event(Data, "/n")]);
            }
        }));
        join(writing, async { (watching.await, is_done.set(true)) }).await;
    });
}

#[test]
fn the_events_of_pipelined_writes_alternate_with_their_replies() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        client.ok(watch_recursively("/")).await;
        let paths: Vec<_> = (0..50).map(|number| format!("/{number}")).collect();
        client.send(paths.iter().map(|path| create(path, PERSISTENT))).await;
        for path in paths {
            assert_eq!(client.next().await, Some(Message::Event(event(Created, &path))));
            assert!(matches!(client.next().await, Some(Message::Reply(_))));
        }
    });
}

#[test]
fn a_failed_multi_fires_nothing() {
    simulate(async |cluster| {
        let mut client = cluster.client(1).await;
        client.ok(watch_recursively("/")).await;
        let failed = client.ok(multi(MULTI, [create("/a", PERSISTENT), delete("/b")])).await;
        assert_eq!(failed.parts.iter().map(|(_, code, _)| *code).collect::<Vec<_>>(), [0, -101]);
        assert_eq!(client.take_events().await, []);
    });
}

#[test]
fn watches_of_different_kinds_on_one_path_do_not_replace_each_other() {
    simulate(async |cluster| {
        let mut client = cluster.client(1).await;
        client.ok(watch_recursively("/")).await;
        client.ok(get_and_watch("/")).await;
        for _ in 0..2 {
            client.ok(set("/", "")).await;
            assert_eq!(client.take_events().await, [event(Data, "/")]);
        }
    });
}

#[test]
fn a_watch_set_by_a_long_listing_fires_only_after_its_reply() {
    simulate(async |cluster| {
        let (mut writer, mut lister) = (cluster.client(1).await, cluster.client(2).await);
        writer.ok(multi(MULTI, vec![create("/", SEQUENTIAL); 2500])).await;
        let slow = Duration::from_millis(100);
        cluster.shard.machine(2).set_disk_latency(slow..slow * 2);
        lister.send([call(GET_CHILDREN, ("/", true))]).await;
        cluster.sim.sleep(slow / 2).await;
        writer.ok(create("/late", PERSISTENT)).await;

        assert_eq!(lister.reply().await.unwrap().unwrap().names.len(), 2501);
        assert_eq!(lister.next().await, Some(Message::Event(event(Children, "/"))));
        cluster.assert_ran("namespace.long_read");
    });
}

/// Sets one watch of each kind on n3, and one more that [`change_all`] leaves alone.
async fn watch_all(cluster: &Cluster) -> Client {
    let mut client = cluster.client(3).await;
    for path in ["/set", "/deleted", "/parent", "/quiet"] {
        client.ok(create(path, PERSISTENT)).await;
    }
    for path in ["/set", "/deleted", "/quiet"] {
        client.ok(get_and_watch(path)).await;
    }
    client.ask(call(EXISTS, ("/created", true))).await.unwrap_err();
    client.ok(call(GET_CHILDREN, ("/parent", true))).await;
    client
}

async fn change_all(cluster: &Cluster) -> Client {
    let mut writer = cluster.client(1).await;
    let creates = ["/created", "/parent/child"].map(|path| create(path, PERSISTENT));
    for change in [set("/set", ""), delete("/deleted")].into_iter().chain(creates) {
        writer.ok(change).await;
    }
    writer
}

async fn resume_and_miss_nothing(cluster: &Cluster, node: u32, old: Client, mut writer: Client) {
    let mut client = cluster.connect(node, &old.session).await.unwrap();
    client.ok(log_in("ada:secret")).await;
    let last_seen = client.session.last_seen;
    client
        .ok(set_watches(last_seen, &["/set", "/deleted", "/quiet"], &["/created"], &["/parent"]))
        .await;
    let missed =
        [(Data, "/set"), (Deleted, "/deleted"), (Created, "/created"), (Children, "/parent")];
    assert_eq!(client.take_events().await, missed.map(|(change, path)| event(change, path)));

    writer.ok(multi(MULTI, [set("/set", ""), set("/quiet", "")])).await;
    assert_eq!(client.take_events().await, [event(Data, "/quiet")]);
}

#[test]
fn a_client_that_moves_misses_no_change() {
    simulate(async |cluster| {
        let client = watch_all(cluster).await;
        cluster.shard.machine(3).kill();
        let writer = change_all(cluster).await;
        resume_and_miss_nothing(cluster, 2, client, writer).await;
    });
}

#[test]
fn a_client_misses_no_change_that_its_node_got_in_a_snapshot() {
    simulate_only(Route::Direct, async |cluster| {
        let mut client = watch_all(cluster).await;
        cluster.shard.isolate(3);
        let writer = change_all(cluster).await;
        cluster.shard.log.trim(cluster.shard.log.tail());
        cluster.shard.heal();

        assert_eq!(client.next().await, None, "the connection outlived changes that it never got");
        cluster.shard.contents(3).await;
        cluster.assert_ran("snapshot.installed");
        resume_and_miss_nothing(cluster, 3, client, writer).await;
    });
}

#[test]
fn a_client_that_stops_reading_is_dropped_and_holds_nobody_up() {
    let settings = Settings { notification_bytes_max: 100_000, ..Settings::default() };
    simulate_with(settings, async |cluster| {
        let (mut slow, mut quick) = (cluster.client(1).await, cluster.client(1).await);
        let path = format!("/{}", "x".repeat(10_000));
        quick.ok(create(&path, PERSISTENT)).await;
        join_all([&mut slow, &mut quick].map(|client| client.ok(watch_recursively("/")))).await;
        for _ in 0..1000 {
            quick.ok(set(&path, "")).await;
            assert_eq!(quick.events.drain(..).count(), 1);
        }
        cluster.assert_ran("namespace.too_slow");
        assert_eq!(slow.reply().await, None);
        cluster.connect(1, &slow.session).await.expect("its session lives on");
    });
}

#[test]
fn one_change_reaches_a_crowd() {
    simulate(async |cluster| {
        let mut crowd = Vec::new();
        for _ in 0..300 {
            let mut client = cluster.client(2).await;
            client.ok(get_and_watch("/")).await;
            crowd.push(client);
        }
        cluster.client(1).await.ok(set("/", "news")).await;
        for client in &mut crowd {
            assert_eq!(client.next().await, Some(Message::Event(event(Data, "/"))));
        }
        assert_eq!(crowd[0].ok(get("/")).await.text(), "news");
    });
}

#[test]
fn a_crowd_shares_the_notices_of_a_large_multi() {
    simulate_within(1 << 20, async |cluster| {
        let mut crowd = join_all((0..50).map(|_| cluster.client(2))).await;
        join_all(crowd.iter_mut().map(|client| client.ok(watch_recursively("/")))).await;
        cluster.client(1).await.ok(multi(MULTI, vec![set("/", ""); 1000])).await;
        for client in &mut crowd {
            assert_eq!(client.take_events().await.len(), 1000);
        }
        assert_eq!(cluster.budgets[1].bytes(), 0);
    });
}

#[test]
fn overlapping_watches_tell_of_each_change_once_and_in_order_and_count_once_against_the_limit() {
    let settings = Settings { notification_bytes_max: 1000, ..Settings::default() };
    simulate_with(settings, async |cluster| {
        let (mut writer, mut watcher) = (cluster.client(1).await, cluster.client(2).await);
        // The second sorts between the first and its children.
        let paths = ["/a", "/a-", "/a/b", "/a/b/c", "/ab"];
        writer.ok(multi(MULTI, paths.map(|path| create(path, PERSISTENT)))).await;
        for path in ["/a", "/a/b", "/a/b/c", "/ab"] {
            watcher.ok(watch_recursively(path)).await;
        }
        for watch in
            [get_and_watch("/a-"), get_and_watch("/a/b"), call(GET_CHILDREN, ("/a/b", true))]
        {
            watcher.ok(watch).await;
        }
        let changed = [paths; 4].concat();
        writer
            .ok(multi(MULTI, changed.iter().map(|it| set(it, "")).chain([delete("/a/b/c")])))
            .await;
        let heard = changed.iter().enumerate().filter(|&(n, &path)| path != "/a-" || n == 1);
        let mut expected = Vec::from_iter(heard.map(|(_, path)| event(Data, path)));
        expected.extend([event(Deleted, "/a/b/c"), event(Children, "/a/b")]);
        assert_eq!(watcher.take_events().await, expected);
    });
}
