//! Many sessions that ask for the same thing at once.

use std::time::Duration;

use futures::future::join_all;
use stratum_namespace::model::acl::{Grant, permission};
use stratum_namespace::model::{Change, Code};
use stratum_namespace::protocol::opcode::*;
use stratum_types::NodeId;

use crate::support::calls::*;
use crate::support::client::{Client, Message, event, refused};
use crate::support::cluster::simulate;

fn list(path: &str, watch: bool) -> Call {
    call(GET_CHILDREN, (path, watch))
}

async fn create_children(client: &mut Client, count: usize) {
    client.ok(create("/d", PERSISTENT)).await;
    client.ok(multi(MULTI, (0..count).map(|n| create(&format!("/d/{n:040}"), PERSISTENT)))).await;
}

#[test]
fn a_herd_shares_one_scan_of_each_state_of_a_large_directory() {
    simulate(async |cluster| {
        let mut writer = cluster.client(1).await;
        create_children(&mut writer, 2000).await;
        let mut herd = join_all((0..20).map(|_| cluster.client(2))).await;
        for round in 0..3 {
            let listed = join_all(herd.iter_mut().map(|it| it.ok(list("/d", true)))).await;
            assert!(listed.iter().all(|it| it.names.len() == 2000 + round));
            assert_eq!(cluster.sim.marked("namespace.scanned_many_children") as usize, round + 1);
            assert_eq!(cluster.sim.marked("stack.read_aside") as usize, round + 1);
            writer.ok(create(&format!("/d/new{round}"), PERSISTENT)).await;
            for client in &mut herd {
                assert_eq!(
                    client.next().await,
                    Some(Message::Event(event(Change::Children, "/d")))
                );
            }
        }
    });
}

#[test]
fn a_herd_is_answered_when_the_client_that_was_to_scan_for_it_leaves() {
    simulate(async |cluster| {
        let (mut first, mut second) = (cluster.client(2).await, cluster.client(2).await);
        create_children(&mut first, 2000).await;
        cluster.shard.machine(2).set_isolated_work_hung(true);
        for client in [&mut first, &mut second] {
            client.send([list("/d", false)]).await;
            cluster.sim.sleep(Duration::from_millis(30)).await;
        }
        drop(first);
        cluster.sim.sleep(Duration::from_millis(30)).await;
        cluster.shard.machine(2).set_isolated_work_hung(false);
        assert_eq!(second.reply().await.unwrap().unwrap().names.len(), 2000);
    });
}

#[test]
fn a_shared_listing_is_shown_only_to_those_who_may_read_the_node_as_it_is() {
    simulate(async |cluster| {
        let (mut owner, mut other) = (cluster.client(2).await, cluster.client(2).await);
        create_children(&mut owner, 10).await;
        let before = other.ok(list("/d", false)).await.names;

        let swap = [delete(&format!("/d/{}", before[0])), create("/d/x", PERSISTENT)];
        owner.ok(multi(MULTI, swap)).await;
        let after = other.ok(list("/d", false)).await.names;
        assert_eq!(after, [&before[1..], &["x".into()]].concat());

        let only_me = Grant { permissions: permission::ALL, scheme: "auth".into(), id: "".into() };
        owner.ok(log_in("me:secret")).await;
        owner.ok(call(SET_ACL, ("/d", vec![only_me], ANY_VERSION))).await;
        assert_eq!(owner.ok(list("/d", false)).await.names, after);
        assert_eq!(other.ask(list("/d", false)).await, refused(Code::NoAuth));
    });
}

#[test]
fn a_crowd_that_is_told_of_a_change_is_answered_when_it_reads_again() {
    simulate(async |cluster| {
        let mut writer = cluster.client(1).await;
        let mut crowd = join_all((0..700).map(|_| cluster.client(2))).await;
        join_all(crowd.iter_mut().map(|it| it.ok(get_and_watch("/")))).await;
        for version in 1..=2 {
            writer.send([set("/", "")]).await;
            let reread = async |client: &mut Client| {
                assert_eq!(client.next().await, Some(Message::Event(event(Change::Data, "/"))));
                assert_eq!(client.ok(get_and_watch("/")).await.version(), version);
            };
            join_all(crowd.iter_mut().map(reread)).await;
        }
    });
}

#[test]
fn hellos_beyond_the_bound_wait_and_open_no_session_once_their_clients_have_left() {
    simulate(async |cluster| {
        let (log, before) = (&cluster.shard.log, cluster.client(1).await.session.id);
        log.delay_appends(NodeId(2));
        let leaving = async {
            cluster.sim.sleep(Duration::from_secs(1)).await;
            let late = join_all((0..500).map(|_| cluster.client(2)));
            assert!(cluster.sim.host().timeout(Duration::from_secs(1), late).await.is_err());
            cluster.sim.sleep(Duration::from_secs(1)).await;
            log.land_appends(NodeId(2));
        };
        futures::join!(join_all((0..1100).map(|_| cluster.client(2))), leaving);
        assert_eq!(cluster.client(2).await.session.id, before + 1100 + 1);
        cluster.assert_ran("namespace.hello_waited");
    });
}

#[test]
fn more_writes_than_the_queue_would_take_wait_their_turns_and_none_is_sent_twice() {
    simulate(async |cluster| {
        let mut writers = join_all((0..40).map(|_| cluster.client(2))).await;
        cluster.shard.log.delay_appends(NodeId(2));
        join_all(writers.iter_mut().map(|it| it.send(vec![set("/", ""); 1000]))).await;
        cluster.sim.sleep(Duration::from_secs(1)).await;
        cluster.shard.log.land_appends(NodeId(2));
        for writer in &mut writers {
            for _ in 0..1000 {
                writer.reply().await.unwrap().unwrap();
            }
        }
        assert_eq!(cluster.sim.marked("namespace.overloaded"), 0);
    });
}
