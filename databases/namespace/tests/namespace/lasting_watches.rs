//! Persistent and recursive watches are told what they missed between two connections.

use std::time::Duration;

use futures::future::join_all;
use stratum_namespace::Namespace;
use stratum_namespace::model::Change::{self, Children, Created, Data, Deleted};
use stratum_namespace::model::Code;
use stratum_namespace::model::acl::{Grant, permission};
use stratum_namespace::protocol::opcode::*;
use stratum_namespace::testing::Endings;

use crate::support::calls::*;
use crate::support::client::{Client, event, refused};
use crate::support::cluster::{Cluster, Route, simulate, simulate_only};

/// A client on n3 that has seen these nodes.
async fn having_made(cluster: &Cluster, paths: &[&str]) -> Client {
    let mut client = cluster.client(3).await;
    for path in paths {
        client.ok(create(path, PERSISTENT)).await;
    }
    client
}

async fn change(cluster: &Cluster, changes: impl IntoIterator<Item = Call>) -> Client {
    let mut writer = cluster.client(1).await;
    for change in changes {
        writer.ok(change).await;
    }
    writer
}

async fn resume(cluster: &Cluster, node: u32, old: &Client, watches: [&[&str]; 2]) -> Client {
    let mut client = cluster.connect(node, &old.session).await.unwrap();
    client.ok(set_lasting_watches(old.session.last_seen, watches[0], watches[1])).await;
    client
}

async fn assert_told(client: &mut Client, expected: &[(Change, &str)]) {
    let expected: Vec<_> = expected.iter().map(|&(change, path)| event(change, path)).collect();
    assert_eq!(client.take_events().await, expected);
}

#[test]
fn a_recursive_watch_hears_once_of_each_node_that_changed_below_it_and_then_goes_on() {
    simulate(async |cluster| {
        let paths = ["/a", "/a/set", "/a/quiet", "/a/old", "/a/old/x", "/a/again", "/ab", "/ac"];
        let old = having_made(cluster, &paths).await;
        let unreadable = vec![Grant::to_anyone(permission::WRITE)];
        let changes = [
            multi(MULTI, [delete("/a/old/x"), delete("/a/old")]),
            set("/a/set", "1"),
            set("/a/set", "2"),
            multi(MULTI, [create("/a/new", PERSISTENT), create("/a/new/x", PERSISTENT)]),
            multi(MULTI, [delete("/a/again"), create("/a/again", PERSISTENT)]),
            call(CREATE, ("/a/secret", "", unreadable, PERSISTENT)),
            multi(MULTI, [set("/ab", ""), delete("/ac")]),
        ];
        let mut writer = change(cluster, changes).await;

        let mut client = resume(cluster, 2, &old, [&[], &["/a"]]).await;
        let deleted = [(Deleted, "/a/old/x"), (Deleted, "/a/old"), (Data, "/a/set")];
        let created = [(Created, "/a/new"), (Created, "/a/new/x"), (Created, "/a/again")];
        assert_told(&mut client, &[deleted, created].concat()).await;
        writer.ok(set("/a/quiet", "")).await;
        assert_told(&mut client, &[(Data, "/a/quiet")]).await;
        assert_told(&mut resume(cluster, 3, &client, [&["/a"], &["/"]]).await, &[]).await;
    });
}

#[test]
fn a_persistent_watch_hears_of_its_node_and_that_its_children_changed() {
    simulate(async |cluster| {
        let old = having_made(cluster, &["/set", "/parent", "/deleted", "/quiet"]).await;
        let creates = ["/parent/child", "/created"].map(|path| create(path, PERSISTENT));
        change(cluster, [set("/set", ""), delete("/deleted")].into_iter().chain(creates)).await;

        let watched = ["/set", "/parent", "/deleted", "/created", "/quiet", "/never"];
        let missed =
            [(Data, "/set"), (Deleted, "/deleted"), (Children, "/parent"), (Created, "/created")];
        assert_told(&mut resume(cluster, 2, &old, [&watched, &[]]).await, &missed).await;
    });
}

#[test]
fn after_a_snapshot_the_tree_tells_of_writes_and_of_the_watched_nodes_own_deletion() {
    simulate_only(Route::Direct, async |cluster| {
        let mut old = having_made(cluster, &["/a", "/a/set", "/deleted", "/quiet"]).await;
        cluster.shard.isolate(3);
        change(cluster, [set("/a/set", ""), delete("/deleted")]).await;
        cluster.shard.log.trim(cluster.shard.log.tail());
        cluster.shard.heal();
        assert_eq!(old.next().await, None);
        cluster.shard.contents(3).await;
        cluster.assert_ran("snapshot.installed");

        let mut client = resume(cluster, 3, &old, [&["/deleted", "/quiet/never"], &["/a"]]).await;
        assert_told(&mut client, &[(Data, "/a/set"), (Deleted, "/deleted")]).await;
    });
}

#[test]
fn a_frontend_remembers_only_so_many_deletions() {
    simulate(async |cluster| {
        let mut old = having_made(cluster, &["/a", "/a/first", "/a/last", "/b"]).await;
        old.ok(call(ADD_WATCH, ("/a/first", 0))).await;
        let long = format!("/b/{}", "x".repeat(32_000));
        let churn = vec![multi(MULTI, [create(&long, PERSISTENT), delete(&long)]); 320];
        change(cluster, [vec![delete("/a/first")], churn, vec![delete("/a/last")]].concat()).await;

        let mut client = resume(cluster, 2, &old, [&[], &["/a"]]).await;
        assert_told(&mut client, &[(Deleted, "/a/last"), (Children, "/a")]).await;
        let mut client = resume(cluster, 2, &old, [&[], &["/a/first"]]).await;
        assert_told(&mut client, &[(Children, "/a/first")]).await;
        let mut client = resume(cluster, 2, &old, [&["/a/first"], &[]]).await;
        assert_told(&mut client, &[(Deleted, "/a/first")]).await;
    });
}

#[test]
fn a_forgotten_deletion_is_told_of_below_the_root_and_below_a_node_that_was_made_again() {
    simulate(async |cluster| {
        let paths = ["/app", "/zookeeper/z", "/x", "/x/a", "/x/a/b", "/x/a/b/c", "/churn"];
        let old = having_made(cluster, &paths).await;
        let deletions = ["/app", "/zookeeper/z", "/x/a/b/c", "/x/a/b", "/x/a"].map(delete);
        let again = ["/x/a", "/x/a/b"].map(|path| create(path, PERSISTENT));
        let long = format!("/churn/{}", "x".repeat(32_000));
        let churn = vec![multi(MULTI, [create(&long, PERSISTENT), delete(&long)]); 320];
        change(cluster, [&deletions[..], &again, &churn].concat()).await;

        for (top, parents) in [("/", ["/", "/zookeeper"]), ("/x/a", ["/x/a", "/x/a/b"])] {
            let told = resume(cluster, 2, &old, [&[], &[top]]).await.take_events().await;
            for parent in parents {
                assert!(told.contains(&event(Children, parent)), "{parent} was not told of");
            }
        }
    });
}

#[test]
fn a_deletion_is_told_of_though_a_node_that_the_client_may_not_read_has_taken_its_place() {
    simulate(async |cluster| {
        let mut old = having_made(cluster, &["/a", "/a/x", "/churn"]).await;
        old.ok(call(ADD_WATCH, ("/a/x", 0))).await;
        let unreadable = vec![Grant::to_anyone(permission::WRITE)];
        change(cluster, [delete("/a/x"), call(CREATE, ("/a/x", "", unreadable, PERSISTENT))]).await;
        assert_told(&mut resume(cluster, 2, &old, [&[], &["/a"]]).await, &[(Deleted, "/a/x")])
            .await;
        assert_told(&mut resume(cluster, 2, &old, [&["/a/x"], &[]]).await, &[(Deleted, "/a/x")])
            .await;

        let long = format!("/churn/{}", "x".repeat(32_000));
        change(cluster, vec![multi(MULTI, [create(&long, PERSISTENT), delete(&long)]); 320]).await;
        let mut client = resume(cluster, 2, &old, [&[], &["/a/x"]]).await;
        assert_told(&mut client, &[(Children, "/a/x")]).await;
        let mut client = resume(cluster, 2, &old, [&["/a/x"], &[]]).await;
        assert_told(&mut client, &[(Deleted, "/a/x")]).await;
    });
}

/// Makes `/shut`, which nobody may list, and makes and deletes a child of it.
fn a_hidden_deletion() -> Vec<Call> {
    let unlistable = vec![Grant::to_anyone(permission::ALL & !permission::READ)];
    let shut = call(CREATE, ("/shut", "", unlistable, PERSISTENT));
    vec![shut, create("/shut/secret", PERSISTENT), delete("/shut/secret")]
}

#[test]
fn a_watch_on_a_path_that_no_node_can_have_is_told_of_no_deletion() {
    simulate(async |cluster| {
        let old = having_made(cluster, &["/a"]).await;
        change(cluster, a_hidden_deletion()).await;
        for top in ["/shut/", "//", &"/".repeat(100), ""] {
            assert_told(&mut resume(cluster, 3, &old, [&[], &[top]]).await, &[]).await;
        }
    });
}

#[test]
fn to_make_and_delete_a_node_again_does_not_reveal_the_children_of_its_earlier_life() {
    simulate(async |cluster| {
        let old = having_made(cluster, &["/a"]).await;
        let again = vec![delete("/shut"), create("/shut", PERSISTENT), delete("/shut")];
        change(cluster, [a_hidden_deletion(), again].concat()).await;
        let mut client = resume(cluster, 3, &old, [&[], &["/shut"]]).await;
        assert_told(&mut client, &[(Deleted, "/shut")]).await;
    });
}

#[test]
fn a_recursive_watch_is_not_told_the_names_that_its_client_may_not_list() {
    simulate(async |cluster| {
        let old = having_made(cluster, &["/a"]).await;
        let unlistable = vec![Grant::to_anyone(permission::ALL & !permission::READ)];
        let close = |path| call(CREATE, (path, "", unlistable.clone(), PERSISTENT));
        let open = |path| create(path, PERSISTENT);
        let changes = [
            close("/a/shut"),
            open("/a/shut-not"),
            open("/a/shut/x"),
            open("/a/shut/x/y"),
            open("/a/shut/x/gone"),
            delete("/a/shut/x/gone"),
            close("/a/was-shut"),
            open("/a/was-shut/gone"),
            delete("/a/was-shut/gone"),
            delete("/a/was-shut"),
        ];
        let _writer = change(cluster, changes).await;
        let mut client = resume(cluster, 3, &old, [&[], &["/a", "/a/shut", "/a/was-shut"]]).await;
        assert_told(&mut client, &[(Created, "/a/shut-not")]).await;
    });
}

#[test]
fn a_connected_recursive_watch_hears_only_of_what_its_client_could_list_at_the_time() {
    simulate(async |cluster| {
        let paths = ["/a", "/a/shut", "/a/shut/known", "/a/shut/own", "/a/shut/once", "/a/brief"];
        let old = having_made(cluster, &paths).await;
        let watches: [&[&str]; 2] = [&["/a/shut/known", "/a/shut/own"], &["/", "/a/shut/own"]];
        let mut client = resume(cluster, 3, &old, watches).await;
        client.ok(get_and_watch("/a/shut/once")).await;
        let allow = |path, rights| call(SET_ACL, (path, vec![Grant::to_anyone(rights)], -1));
        let hide = |path| allow(path, permission::ALL & !permission::READ);
        let open = |path| create(path, PERSISTENT);
        let changes = [
            hide("/a/shut"),
            open("/a/shut/x"),
            open("/a/shut/x/y"),
            set("/a/shut/x/y", ""),
            set("/a/shut/known", ""),
            set("/a/shut/own", ""),
            set("/a/shut/once", ""),
            set("/a/shut/once", ""),
            hide("/a/brief"),
            multi(
                MULTI,
                [open("/a/brief/x"), delete("/a/brief/x"), delete("/a/brief"), open("/a/brief")],
            ),
            allow("/a/shut", permission::ALL),
            delete("/a/shut/x/y"),
        ];
        let _writer = change(cluster, changes).await;
        let told = [
            (Data, "/a/shut/known"),
            (Data, "/a/shut/own"),
            (Data, "/a/shut/once"),
            (Created, "/a/brief"),
            (Deleted, "/a/shut/x/y"),
        ];
        assert_told(&mut client, &told).await;
    });
}

/// Each comparison holds a copy of the deletions that it needs.
#[test]
fn a_clients_sessions_are_compared_with_many_deletions_one_at_a_time_and_miss_none_meanwhile() {
    simulate(async |cluster| {
        let paths = Vec::from_iter((0..3000).map(|number| format!("/a/{number}")));
        let creations = paths.iter().map(|path| create(path, PERSISTENT));
        let creations = [create("/a", PERSISTENT), multi(MULTI, creations)];
        let mut writer = change(cluster, creations).await;
        let mut crowd = join_all((0..4).map(|_| cluster.client(2))).await;
        let since = writer.session.last_seen;
        writer.ok(multi(MULTI, paths[1..].iter().map(|path| delete(path)))).await;
        crowd[0].ok(exists("/a")).await;

        let before = cluster.sim.marked("namespace.long_read");
        cluster.shard.machine(2).set_isolated_work_hung(true);
        for client in &mut crowd {
            client.send([set_lasting_watches(since, &[], &["/a"])]).await;
        }
        cluster.sim.sleep(Duration::from_millis(100)).await;
        assert_eq!(cluster.sim.marked("namespace.long_read") - before, 1);
        writer.ok(delete(&paths[0])).await;
        cluster.shard.machine(2).set_isolated_work_hung(false);
        for client in &mut crowd {
            client.reply().await.unwrap().unwrap();
            assert_eq!(client.take_events().await.len(), paths.len());
        }
    });
}

#[test]
fn a_crowd_that_moves_at_once_shares_its_walks_of_a_large_tree_and_each_hears_what_it_missed() {
    simulate(async |cluster| {
        let mut writer = having_made(cluster, &["/a", "/a/b", "/a/b/c"]).await;
        writer.ok(multi(MULTI, (0..3000).map(|n| create(&format!("/a/{n}"), PERSISTENT)))).await;
        let unlistable = vec![Grant::to_anyone(permission::CREATE)];
        writer.ok(call(CREATE, ("/a/hidden", "", unlistable, PERSISTENT))).await;
        // Each has missed one change fewer than the last.
        let (mut crowd, paths) = (Vec::new(), Vec::from_iter((0..50).map(|n| format!("/a/{n}"))));
        for path in &paths {
            let mut client = cluster.client(3).await;
            client.ok(exists("/")).await;
            crowd.push((cluster.connect(2, &client.session).await.unwrap(), client.session));
            writer.ok(set(path, "")).await;
        }
        writer.ok(multi(MULTI, [set("/a/b/c", ""), create("/a/hidden/x", PERSISTENT)])).await;

        cluster.shard.machine(2).set_isolated_work_hung(true);
        for (client, old) in &mut crowd {
            client.send([set_lasting_watches(old.last_seen, &[], &["/a"])]).await;
            // So no two have one view.
            writer.ok(set("/", "")).await;
        }
        cluster.sim.sleep(Duration::from_millis(100)).await;
        writer.ok(set("/a/2999", "")).await;
        cluster.shard.machine(2).set_isolated_work_hung(false);

        for (index, (client, _)) in crowd.iter_mut().enumerate() {
            client.reply().await.unwrap().unwrap();
            let missed = paths[index..].iter().map(String::as_str).chain(["/a/b/c", "/a/2999"]);
            assert_told(client, &Vec::from_iter(missed.map(|path| (Data, path)))).await;
        }
        let walks = cluster.sim.marked("namespace.walked_large_tree");
        assert!((1..=4).contains(&walks), "the tree was walked {walks} times");
    });
}

#[test]
fn a_lasting_watch_outlives_the_removal_of_one_time_watches_and_is_removed_by_its_own_kind() {
    let [of_children, of_data, persistent, recursive] = [1, 2, 4, 5];
    simulate(async |cluster| {
        let mut client = having_made(cluster, &["/a"]).await;
        for (mode, own, other) in [(0, persistent, recursive), (1, recursive, persistent)] {
            let remove = |kind: i32| call(REMOVE_WATCHES, ("/a", kind));
            for request in [call(ADD_WATCH, ("/a", mode)), get_and_watch("/a"), remove(of_data)] {
                client.ok(request).await;
            }
            for kind in [of_children, of_data, other] {
                assert_eq!(client.ask(remove(kind)).await, refused(Code::NoWatcher));
            }
            for request in [set("/a", ""), set("/a", ""), remove(own), set("/a", "")] {
                client.ok(request).await;
            }
            assert_told(&mut client, &[(Data, "/a"); 2]).await;
        }
    });
}

#[test]
fn events_carry_their_zxids_once_a_client_has_set_a_lasting_watch() {
    simulate(async |cluster| {
        let mut client = having_made(cluster, &["/a"]).await;
        client.ok(get_and_watch("/a")).await;
        change(cluster, [call(DELETE, ("/a", -1))]).await;
        assert_told(&mut client, &[(Deleted, "/a")]).await;
        assert_eq!(client.last_event_zxid.0, -1);

        client.ok(call(ADD_WATCH, ("/a", 0))).await;
        let writer = change(cluster, [create("/a", PERSISTENT)]).await;
        assert_told(&mut client, &[(Created, "/a")]).await;
        assert_eq!(client.last_event_zxid, writer.session.last_seen);
    });
}

#[test]
fn the_store_keeps_the_latest_deletions_in_order_and_knows_how_far_they_reach() {
    simulate(async |cluster| {
        let recall = async || {
            let view = cluster.shard.database::<Namespace>(1).read().await.unwrap();
            Endings::recall(&view).unwrap().unwrap()
        };
        let come_and_go = |path: &str| [create(path, PERSISTENT), delete(path)];
        let paths = Vec::from_iter((0..66_000).map(|number| format!("/{number}")));
        let churn =
            paths.chunks(500).map(|it| multi(MULTI, it.iter().flat_map(|it| come_and_go(it))));
        let last = change(cluster, churn).await.session.last_seen;
        let recalled = recall().await;
        assert!(recalled.endings.iter().map(|(_, it)| &it.path).eq(&paths[66_000 - 65_536..]));
        assert_eq!(recalled.horizon.0, last.0 - 131);

        let long = format!("/{:02000}", 0);
        change(cluster, come_and_go(&long)).await;
        let kept = paths[66_000 - 65_534..].iter().chain([&long]);
        assert!(recall().await.endings.iter().map(|(_, it)| &it.path).eq(kept));
    });
}

#[test]
fn past_the_horizon_no_deletion_is_guessed_where_there_is_another_answer() {
    simulate(async |cluster| {
        let old = having_made(cluster, &["/a", "/grown"]).await;
        let long = format!("/a/{}", "x".repeat(32_000));
        change(cluster, [create("/grown/other", PERSISTENT)]).await;
        change(cluster, vec![multi(MULTI, [create(&long, PERSISTENT), delete(&long)]); 320]).await;
        let mut client = resume(cluster, 2, &old, [&["/grown/never"], &["/a/never"]]).await;
        assert_told(&mut client, &[(Children, "/a/never")]).await;
    });
}

#[test]
fn a_watch_past_the_horizon_hears_of_no_deletion_that_never_was() {
    simulate(async |cluster| {
        let old = having_made(cluster, &["/a"]).await;
        let long = format!("/a/{}", "x".repeat(32_000));
        change(cluster, vec![multi(MULTI, [create(&long, PERSISTENT), delete(&long)]); 320]).await;
        let told = resume(cluster, 2, &old, [&["/a/never"], &[]]).await.take_events().await;
        assert!(!told.contains(&event(Deleted, "/a/never")), "it never existed");
    });
}
