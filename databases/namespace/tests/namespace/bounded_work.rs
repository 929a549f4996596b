//! Requests that are small, and much work.

use std::time::Duration;

use stratum_namespace::model::Code;
use stratum_namespace::model::acl::Grant;
use stratum_namespace::protocol::opcode::*;
use stratum_stack::FailureKind;
use stratum_store::MemoryStore;

use crate::support::calls::*;
use crate::support::client::{Client, Session, refused};
use crate::support::cluster::simulate;

const EPHEMERALS: i32 = 5000;

async fn create_with_long_acl(client: &mut Client, path: &str) {
    let mut acl = open_acl();
    acl.extend((1..900).map(|permissions| Grant {
        permissions,
        scheme: "sasl".into(),
        id: "x".into(),
    }));
    client.ok(call(CREATE, (path, "", acl, PERSISTENT))).await;
}

async fn create_ephemerals(client: &mut Client) {
    client.ok(create("/e", PERSISTENT)).await;
    for first in (0..EPHEMERALS).step_by(1000) {
        let creations = (first..first + 1000).map(|n| create(&format!("/e/{n}"), EPHEMERAL));
        client.ok(multi(MULTI, creations)).await;
    }
    assert_eq!(children(client).await, EPHEMERALS);
}

async fn children(client: &mut Client) -> i32 {
    client.ok(exists("/e")).await.stat.unwrap().num_children
}

#[test]
fn a_multi_that_is_too_much_work_fails_whole_and_its_session_goes_on() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        create_with_long_acl(&mut client, "/a").await;
        let too_much = multi(MULTI, (0..5000).map(|_| set("/a", "")));
        client.send([too_much, set("/a", "next")]).await;
        let parts = client.reply().await.unwrap().unwrap().parts;
        assert_eq!((parts.len(), parts[0].1), (5000, Code::BadArguments as i32));
        assert_eq!(client.reply().await.unwrap().unwrap().version(), 1);
    });
}

#[test]
fn a_refusal_on_a_new_connection_bears_no_older_zxid_than_the_session_has_seen() {
    simulate(async |cluster| {
        let mut old = cluster.client(2).await;
        create_with_long_acl(&mut old, "/a").await;
        let unknowing = Session { last_seen: Default::default(), ..old.session.clone() };
        let mut new = cluster.connect(3, &unknowing).await.unwrap();
        new.ok(set_watches(Default::default(), &[], &[], &[])).await;
        new.ask(multi(MULTI, (0..5000).map(|_| set("/a", "")))).await.unwrap();
        assert!(new.session.last_seen >= old.session.last_seen);
    });
}

/// In a store of long paths, each jump to another row may read megabytes.
#[test]
fn a_multi_of_thousands_of_nodes_reads_them_in_order() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        let store: &dyn std::any::Any = cluster.shard.store(2);
        let count_jumps_back = store.downcast_ref::<MemoryStore>().unwrap().make_slow_to_seek();
        let paths = || (0..3000).map(|n| format!("/{}", n * 1237 % 3000));
        for first in (0..3000).step_by(100) {
            let creations = paths().skip(first).take(100).map(|path| create(&path, PERSISTENT));
            client.ok(multi(MULTI, creations)).await;
        }
        count_jumps_back();
        client.ok(multi(MULTI, paths().map(|path| set(&path, "new")))).await;
        let jumps = count_jumps_back();
        assert!(jumps < 100, "it jumped back {jumps} times");
        assert_eq!(client.ok(get("/7")).await.text(), "new");
        cluster.shard.assert_same_contents(1, 2).await;
    });
}

/// Each deletion moves its parent's last child into the slot that it frees.
#[test]
fn a_multi_of_thousands_of_deletions_reads_the_nodes_that_it_moves_in_order() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        let store: &dyn std::any::Any = cluster.shard.store(2);
        let count_jumps_back = store.downcast_ref::<MemoryStore>().unwrap().make_slow_to_seek();
        let parents = ["/a", "/b", "/c"];
        client.ok(multi(MULTI, parents.map(|path| create(path, PERSISTENT)))).await;
        let paths = || (0..6000).map(|n| format!("{}/{}", parents[n % 3], n * 1237 % 6000));
        for first in (0..6000).step_by(100) {
            let creations = paths().skip(first).take(100).map(|path| create(&path, PERSISTENT));
            client.ok(multi(MULTI, creations)).await;
        }
        count_jumps_back();
        client.ok(multi(MULTI, paths().take(4000).map(|path| delete(&path)))).await;
        let jumps = count_jumps_back();
        assert!(jumps < 100, "it jumped back {jumps} times");
        cluster.shard.assert_same_contents(1, 2).await;
    });
}

/// It fails at once, so nothing would meter them, and it can be sent again and again.
#[test]
fn a_multi_that_names_one_node_over_and_over_has_no_others_read() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        let store: &dyn std::any::Any = cluster.shard.store(2);
        let count_seeks = store.downcast_ref::<MemoryStore>().unwrap().count_slow_seeks();
        for first in (0..2000).step_by(100) {
            let creations = (first..first + 100).map(|n| create(&format!("/{n}"), PERSISTENT));
            client.ok(multi(MULTI, creations)).await;
        }
        for path in ["/absent", "/7"] {
            count_seeks();
            client.ok(multi(MULTI, (0..2000).map(|_| delete(path)))).await;
            let seeks = count_seeks();
            assert!(seeks < 500, "deleting {path} took {seeks} seeks");
        }
    });
}

#[test]
fn a_very_long_path_is_refused() {
    simulate(async |cluster| {
        let (mut client, path) = (cluster.client(2).await, format!("/{}", "x".repeat(32 << 10)));
        assert_eq!(client.ask(create(&path, PERSISTENT)).await, refused(Code::BadArguments));
        client.ok(create(&path[..32 << 10], PERSISTENT)).await;
    });
}

#[test]
fn writes_that_are_postponed_keep_their_sessions_order() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        create_with_long_acl(&mut client, "/a").await;
        let costly = || multi(MULTI, (0..50).map(|_| set("/a", "")));
        client.send((0..10).flat_map(|_| [costly(), set("/a", "")])).await;
        for round in 1..=10 {
            client.reply().await.unwrap().unwrap();
            assert_eq!(client.reply().await.unwrap().unwrap().version(), round * 51);
        }
        cluster.assert_ran("stack.postponed");
    });
}

#[test]
fn a_close_deletes_very_many_nodes_in_steps_and_is_answered_after_the_last() {
    simulate(async |cluster| {
        let (mut owner, mut onlooker) = (cluster.client(2).await, cluster.client(3).await);
        create_ephemerals(&mut owner).await;
        let before = cluster.shard.log.tail();
        owner.ok(call(CLOSE_SESSION, ())).await;
        assert_eq!(children(&mut onlooker).await, 0);
        assert!(cluster.shard.log.tail() - before >= 4);
    });
}

#[test]
fn an_expiry_deletes_very_many_nodes_in_steps() {
    simulate(async |cluster| {
        let session = Session::new(Duration::from_secs(4));
        let mut owner = cluster.connect(2, &session).await.unwrap();
        create_ephemerals(&mut owner).await;
        let mut watcher = cluster.client(1).await;
        watcher.ok(call(ADD_WATCH, ("/e", 1))).await;
        let (mut onlooker, mut seen) = (cluster.client(3).await, vec![EPHEMERALS]);
        while seen.last() != Some(&0) {
            seen.push(children(&mut onlooker).await);
            cluster.sim.sleep(Duration::from_millis(5)).await;
        }
        seen.dedup();
        assert_eq!(seen, [EPHEMERALS, 0]);
        let mut zxids = Vec::new();
        for _ in 0..EPHEMERALS {
            watcher.next().await.unwrap();
            zxids.push(watcher.last_event_zxid);
        }
        assert!(zxids.chunk_by(PartialEq::eq).all(|step| step.len() < 2000));
    });
}

#[test]
fn a_long_multi_keeps_the_data_of_the_parent() {
    simulate(async |cluster| {
        let (mut client, data) = (cluster.client(1).await, "x".repeat(2000));
        client.ok(call(CREATE, ("/p", &data[..], open_acl(), PERSISTENT))).await;
        client.ok(multi(MULTI, (0..18_000).map(|n| create(&format!("/p/{n}"), PERSISTENT)))).await;
        let parent = client.ok(get("/p")).await;
        assert_eq!(parent.stat.unwrap().num_children, 18_000);
        assert_eq!(parent.data.unwrap(), data);
        client.ok(set("/p", "new")).await;
        assert_eq!(client.ok(get("/p")).await.data.unwrap(), "new");
    });
}

#[test]
fn the_longest_multi_may_delete_nodes_of_two_kilobytes() {
    simulate(async |cluster| {
        let (mut client, data) = (cluster.client(1).await, "x".repeat(2000));
        let make = |n| call(CREATE, (format!("/{n}"), &data[..], open_acl(), PERSISTENT));
        for first in (0..18_000).step_by(400) {
            client.ok(multi(MULTI, (first..first + 400).map(make))).await;
        }
        client.ok(exists("/0")).await;
        // Each of these is in the first slot when its turn comes.
        let order = [0].into_iter().chain((1..18_000).rev());
        client.ok(multi(MULTI, order.map(|n| delete(&format!("/{n}"))))).await;
        assert_eq!(client.ask(exists("/0")).await, refused(Code::NoNode), "it was refused");
    });
}

#[test]
#[should_panic = "it was refused"] // known issue
fn the_longest_multi_may_change_the_children_of_many_nodes_of_two_kilobytes() {
    simulate(async |cluster| {
        let (mut client, data) = (cluster.client(1).await, "x".repeat(2000));
        let make = |n| call(CREATE, (format!("/{n}"), &data[..], open_acl(), PERSISTENT));
        for first in (0..18_000).step_by(400) {
            client.ok(multi(MULTI, (first..first + 400).map(make))).await;
        }
        client.ok(multi(MULTI, (0..18_000).map(|n| create(&format!("/{n}/c"), PERSISTENT)))).await;
        assert!(client.ask(exists("/0/c")).await.is_ok(), "it was refused");
    });
}

#[test]
fn the_nodes_that_a_long_multi_has_moved_are_listed_and_deleted_like_any_others() {
    simulate(async |cluster| {
        let (mut client, path) = (cluster.client(1).await, |n: i32| format!("/e/{n}"));
        client.ok(create("/e", PERSISTENT)).await;
        let data = "x".repeat(2000);
        let make = |n| call(CREATE, (path(n), &data[..], open_acl(), PERSISTENT));
        for first in (0..10_000).step_by(400) {
            client.ok(multi(MULTI, (first..first + 400).map(make))).await;
        }
        let mut left = Vec::from_iter(0..10_000);
        cluster.sim.shuffle(&mut left);
        for (count, multis) in [(8000, 1), (500, 2), (500, 2)] {
            for _ in 0..multis {
                client.ok(multi(MULTI, left.drain(..count).map(|n| delete(&path(n))))).await;
            }
            let mut listed = client.ok(call(GET_CHILDREN, ("/e", false))).await.names;
            let mut expected = Vec::from_iter(left.iter().map(i32::to_string));
            listed.sort();
            expected.sort();
            assert_eq!(listed, expected);
        }
    });
}

#[test]
fn a_read_behind_a_write_sees_no_half_of_a_session_that_came_and_went_meanwhile() {
    simulate(async |cluster| {
        let (mut owner, mut reader) = (cluster.client(1).await, cluster.client(2).await);
        let mut watcher = cluster.client(1).await;
        reader.ok(call(ADD_WATCH, ("/e/0", 0))).await;
        cluster.saboteur(2).fail_every(1, FailureKind::Overloaded);
        reader.send([create("/own", PERSISTENT), exists("/e")]).await;
        cluster.sim.sleep(Duration::from_millis(100)).await;
        cluster.assert_ran("namespace.read_parked");
        create_ephemerals(&mut owner).await;
        owner.ok(call(CLOSE_SESSION, ())).await;
        assert_eq!(children(&mut watcher).await, 0);
        // The read then takes effect at the reader's last event, which is of the first step.
        cluster.saboteur(2).fail_every(1, FailureKind::DiskFull);
        reader.reply().await;
        let seen = reader.reply().await.map(|it| it.unwrap().stat.unwrap().num_children);
        assert!(matches!(seen, None | Some(0)), "it saw {seen:?}");
    });
}

#[test]
fn a_write_meets_no_node_of_a_session_that_has_ended() {
    simulate(async |cluster| {
        let (mut owner, mut heir) = (cluster.client(2).await, cluster.client(1).await);
        create_ephemerals(&mut owner).await;
        heir.ok(get_and_watch("/e/0")).await;
        owner.send([call(CLOSE_SESSION, ())]).await;
        heir.next().await.unwrap();
        assert!(heir.ask(create("/e/999", EPHEMERAL)).await.is_ok(), "its session has ended");
    });
}

#[test]
fn a_write_that_waits_for_a_sessions_end_sees_all_of_it_and_keeps_its_place() {
    simulate(async |cluster| {
        let (mut heir, mut bystander) = (cluster.client(1).await, cluster.client(1).await);
        heir.ok(multi(MULTI, ["/own", "/own/child"].map(|it| create(it, PERSISTENT)))).await;
        for (write, children_told) in [
            (set("/e/999", ""), Err(Code::NoNode)),
            (delete("/e/999"), Err(Code::NoNode)),
            (create("/e/999/child", PERSISTENT), Err(Code::NoNode)),
            (set("/e", ""), Ok(Some(0))),
            (delete("/e"), Ok(None)),
        ] {
            let mut owner = cluster.client(2).await;
            create_ephemerals(&mut owner).await;
            heir.ok(get_and_watch("/e/0")).await;
            owner.send([call(CLOSE_SESSION, ())]).await;
            heir.next().await.unwrap();
            heir.send([write, set("/own", "")]).await;
            let passing = bystander.ok(set("/own", "")).await.version();
            match (heir.reply().await.unwrap(), children_told) {
                (reply, Err(code)) => assert_eq!(reply, refused(code)),
                (reply, Ok(told)) => {
                    assert_eq!(reply.unwrap().stat.map(|it| it.num_children), told)
                }
            }
            assert_eq!(heir.reply().await.unwrap().unwrap().version(), passing + 1);
            let _ = heir.ask(delete("/e")).await;
        }
    });
}

#[test]
fn large_and_small_writes_keep_their_sessions_order_without_being_sent_again() {
    simulate(async |cluster| {
        let (mut client, large) = (cluster.client(2).await, "x".repeat(100_000));
        client.send((0..40).map(|n| set("/", if n % 5 < 3 { &large } else { "" }))).await;
        for version in 1..=40 {
            assert_eq!(client.reply().await.unwrap().unwrap().version(), version);
        }
        assert_eq!(cluster.sim.marked("namespace.overloaded"), 0);
    });
}

#[test]
fn a_multi_of_as_many_plain_steps_as_fit_in_a_request_is_served() {
    simulate(async |cluster| {
        let mut client = cluster.client(2).await;
        client.ok(create("/e", PERSISTENT)).await;
        let paths = |range: std::ops::Range<i32>| range.map(|n| format!("/e/{n}"));
        for half in [0..18_000, 18_000..36_000] {
            client.ok(multi(MULTI, paths(half).map(|path| create(&path, EPHEMERAL)))).await;
        }
        assert_eq!(children(&mut client).await, 36_000);
        client.ok(multi(MULTI, paths(0..36_000).map(|path| delete(&path)))).await;
        assert_eq!(children(&mut client).await, 0);
    });
}
