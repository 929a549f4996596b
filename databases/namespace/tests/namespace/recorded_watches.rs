//! Persistent watches are on record, so they are told of deletions exactly, however long ago.

use std::time::Duration;

use stratum_namespace::Namespace;
use stratum_namespace::model::Change::{Created, Deleted};
use stratum_namespace::model::Code;
use stratum_namespace::protocol::opcode::*;
use stratum_namespace::testing::Totals;
use stratum_stack::{FailureKind, Format, Read};

use crate::support::calls::*;
use crate::support::client::{Client, Refusal, TIMEOUT, event, refused};
use crate::support::cluster::{Cluster, simulate};

fn watch(path: &str) -> Call {
    call(ADD_WATCH, (path, 0))
}

/// Deletes more names than a server remembers.
async fn pass_the_horizon(writer: &mut Client) {
    let long = format!("/a/{}", "x".repeat(32_000));
    for _ in 0..320 {
        writer.ok(multi(MULTI, [create(&long, PERSISTENT), delete(&long)])).await;
    }
}

async fn recorded(cluster: &Cluster) -> u64 {
    let view = cluster.shard.database::<Namespace>(1).read().await.unwrap();
    let (count, rows) =
        (Totals::load(&view).unwrap().watches, |kind| view.with_prefix(kind).count());
    assert_eq!(rows(b"v") as u64, count);
    assert!(count > 0 || rows(b"u") + rows(b"w") == 0, "rows outlive the last watch");
    count
}

#[test]
fn past_the_horizon_a_watch_hears_of_just_those_deletions_that_it_missed() {
    simulate(async |cluster| {
        let (mut old, mut writer) = (cluster.client(3).await, cluster.client(1).await);
        let paths = ["/a/never", "/a/earlier", "/a/gone", "/a/brief"];
        for path in paths {
            old.ok(watch(path)).await;
        }
        // Another's watch on the same node comes and goes.
        writer.ok(watch("/a/gone")).await;
        for path in ["/a", "/a/earlier", "/a/gone"] {
            writer.ok(create(path, PERSISTENT)).await;
        }
        old.ok(delete("/a/earlier")).await;
        writer.ok(multi(MULTI, [delete("/a/gone"), create("/a/brief", PERSISTENT)])).await;
        writer.ok(delete("/a/brief")).await;
        writer.ok(call(REMOVE_WATCHES, ("/a/gone", 3))).await;
        pass_the_horizon(&mut writer).await;

        let mut client = cluster.connect(2, &old.session).await.unwrap();
        client.ok(set_lasting_watches(old.session.last_seen, &paths, &[])).await;
        let missed = [event(Deleted, "/a/gone"), event(Deleted, "/a/brief")];
        assert_eq!(client.take_events().await, missed);
    });
}

/// A client with a lock, whose persistent watches on `paths` have no record.
async fn from_format_7(cluster: &Cluster, writer: &mut Client, paths: &[&str]) -> Client {
    for path in ["/a", "/a/gone", "/quiet"] {
        writer.ok(create(path, PERSISTENT)).await;
    }
    let mut old = cluster.client(3).await;
    for path in paths {
        old.ok(watch(path)).await;
    }
    old.ok(create("/lock", EPHEMERAL)).await;
    assert_eq!(recorded(cluster).await, 0);
    old
}

/// It gets no event, and learns that its session is over while its lock is still there.
async fn check_is_forfeited(cluster: &Cluster, writer: &mut Client, old: &Client, path: &str) {
    let mut client = cluster.connect(2, &old.session).await.unwrap();
    client.send([set_lasting_watches(old.session.last_seen, &[path], &[])]).await;
    assert_eq!(client.next().await, None);
    assert_eq!(cluster.connect(1, &old.session).await.err(), Some(Refusal::Expired));
    writer.ok(exists("/lock")).await;
    for _ in 0..4 {
        cluster.sim.sleep(TIMEOUT / 3).await;
        assert!(writer.ping().await);
    }
    assert_eq!(writer.ask(exists("/lock")).await, refused(Code::NoNode));
}

#[test]
fn past_the_horizon_a_watch_from_before_format_8_is_told_no_guess_and_ends_its_session() {
    for path in ["/a/gone", "/a/never"] {
        simulate(async |cluster| {
            cluster.shard.log.set_cluster_format(Format::Seventh);
            let mut writer = cluster.client(1).await;
            let old = from_format_7(cluster, &mut writer, &[path]).await;
            cluster.shard.log.set_cluster_format(Format::NEWEST);
            writer.ok(delete("/a/gone")).await;
            pass_the_horizon(&mut writer).await;
            check_is_forfeited(cluster, &mut writer, &old, path).await;
        });
    }
}

#[test]
fn until_format_8_a_watch_past_the_horizon_hears_of_each_deletion_that_it_may_have_missed() {
    simulate(async |cluster| {
        cluster.shard.log.set_cluster_format(Format::Seventh);
        let (mut writer, paths) = (cluster.client(1).await, ["/a/gone", "/quiet/never"]);
        let old = from_format_7(cluster, &mut writer, &paths).await;
        writer.ok(delete("/a/gone")).await;
        pass_the_horizon(&mut writer).await;

        let mut client = cluster.connect(2, &old.session).await.unwrap();
        client.ok(set_lasting_watches(old.session.last_seen, &paths, &[])).await;
        assert_eq!(client.take_events().await, [event(Deleted, "/a/gone")]);
    });
}

#[test]
fn a_watch_from_before_format_8_that_was_once_set_again_in_time_is_exact_ever_after() {
    simulate(async |cluster| {
        cluster.shard.log.set_cluster_format(Format::Seventh);
        let (mut writer, paths) = (cluster.client(1).await, ["/a/gone", "/a/never"]);
        let old = from_format_7(cluster, &mut writer, &paths).await;
        cluster.shard.log.set_cluster_format(Format::NEWEST);
        let set_again = || set_lasting_watches(old.session.last_seen, &paths, &[]);
        cluster.connect(2, &old.session).await.unwrap().ok(set_again()).await;
        writer.ok(delete("/a/gone")).await;
        pass_the_horizon(&mut writer).await;

        let mut client = cluster.connect(3, &old.session).await.unwrap();
        client.ok(set_again()).await;
        assert_eq!(client.take_events().await, [event(Deleted, "/a/gone")]);
    });
}

#[test]
fn a_watch_whose_removal_lost_its_answer_misses_no_deletion_in_silence() {
    simulate(async |cluster| {
        let (mut old, mut writer) = (cluster.client(3).await, cluster.client(1).await);
        for path in ["/a", "/a/gone"] {
            writer.ok(create(path, PERSISTENT)).await;
        }
        old.ok(watch("/a/gone")).await;
        old.ok(create("/lock", EPHEMERAL)).await;
        old.send([call(REMOVE_WATCHES, ("/a/gone", 4))]).await;
        cluster.sim.sleep(Duration::from_secs(1)).await;
        assert_eq!(recorded(cluster).await, 0);
        writer.ok(delete("/a/gone")).await;
        pass_the_horizon(&mut writer).await;
        check_is_forfeited(cluster, &mut writer, &old, "/a/gone").await;
    });
}

#[test]
fn watches_share_commands_are_set_again_without_one_and_go_with_their_session() {
    simulate(async |cluster| {
        let paths = Vec::from_iter((0..2000).map(|number| format!("/{number}")));
        let paths = Vec::from_iter(paths.iter().map(String::as_str));
        let mut old = cluster.client(3).await;
        old.send(paths.iter().map(|path| watch(path))).await;
        for _ in &paths {
            old.reply().await.unwrap().unwrap();
        }
        assert_eq!(recorded(cluster).await, 2000);
        let commands = old.session.last_seen.0;
        assert!(commands < 50, "they took {commands} commands");

        let mut client = cluster.connect(2, &old.session).await.unwrap();
        client.ok(set_lasting_watches(old.session.last_seen, &paths, &[])).await;
        client.ok(exists("/")).await;
        assert_eq!(client.session.last_seen.0, commands + 1, "only the reconnect takes one");

        client.ok(call(REMOVE_WATCHES, ("/7", 4))).await;
        assert_eq!(recorded(cluster).await, 1999);
        client.ok(call(CLOSE_SESSION, ())).await;
        cluster.sim.sleep(Duration::from_secs(2)).await;
        assert_eq!(recorded(cluster).await, 0);
    });
}

#[test]
fn full_disks_refuse_a_new_watch_and_let_an_old_one_be_set_again() {
    simulate(async |cluster| {
        let (mut old, mut writer) = (cluster.client(3).await, cluster.client(1).await);
        old.ok(watch("/old")).await;
        let mut client = cluster.connect(2, &old.session).await.unwrap();
        cluster.saboteur(2).fail_every(1, FailureKind::DiskFull);
        client.ok(set_lasting_watches(old.session.last_seen, &["/old"], &[])).await;
        assert_eq!(client.ask(watch("/new")).await, refused(Code::QuotaExceeded));

        writer.ok(multi(MULTI, ["/old", "/new"].map(|path| create(path, PERSISTENT)))).await;
        assert_eq!(client.take_events().await, [event(Created, "/old")]);
    });
}
