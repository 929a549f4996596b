//! `stratum recover`: a cluster that has lost too much stays down, says why, and goes on when told.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use stratum::node::config::Port;
use stratum::node::http::Status;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_types::{NodeId, Position};

use crate::json::Curl;
use crate::{complaint, config, printed, start, stratum};

const N: [NodeId; 6] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

fn table(cluster: &ScratchCluster, line: &str) -> String {
    printed(
        cluster,
        &Vec::from_iter(["table", "--timeout", "60"].into_iter().chain(line.split(' '))),
    )
}

fn put(cluster: &ScratchCluster, key: &str) {
    table(cluster, &format!("put t p {key} a=b"));
}

fn keys(cluster: &ScratchCluster) -> Vec<String> {
    let rows = table(cluster, "scan t p");
    rows.lines().map(|row| row.split(' ').nth(1).unwrap().to_owned()).collect()
}

/// Five nodes that flush and trim often, and all hold the row `old` in their stores.
fn start_with_a_row(options: &[&str]) -> ScratchCluster {
    let mut cluster = start(5, options);
    for node in cluster.ids() {
        let path = &cluster.node(node).argv[3];
        let config = fs::read_to_string(path).unwrap();
        let eager = "flush_every = \"200ms\"\nabsence_max = \"200ms\"";
        fs::write(path, config.replace("flush_every = \"10s\"", eager)).unwrap();
        cluster.restart(node).unwrap();
        cluster.await_healthy().unwrap();
    }
    table(&cluster, "create t");
    put(&cluster, "old");
    await_trim(&cluster);
    cluster
}

fn await_trim(cluster: &ScratchCluster) {
    let committed = cluster.status().unwrap().shards[0].status.committed;
    eventually(|| {
        let shard = cluster.status()?.shards.remove(0).status;
        ensure!(shard.trimmed >= committed && shard.trimmed > Position::ZERO, "{shard:?}");
        Ok(())
    })
    .unwrap();
}

/// A server keeps trimmed entries for up to two seconds. If it is killed sooner, it plays them at its
/// next start.
fn await_durable_trim(cluster: &ScratchCluster) {
    await_trim(cluster);
    std::thread::sleep(std::time::Duration::from_secs(4));
}

fn await_down(cluster: &ScratchCluster, asker: NodeId, awaited: &str) {
    eventually(|| {
        let status: Status = cluster.admin_at(asker).get("/v1/status")?;
        let down = status.shards.first().and_then(|shard| shard.status.down.as_ref());
        ensure!(down.is_some_and(|why| why.contains(awaited)), "{status:?}");
        Ok(())
    })
    .unwrap();
}

/// Each of `askers` must say that the shard is down, in words that name `awaited`.
fn stays_down(cluster: &ScratchCluster, askers: &[NodeId], awaited: &str) {
    askers.iter().for_each(|&node| await_down(cluster, node, awaited));
    let status = printed(cluster, &["status"]);
    assert!(status.contains("DOWN") && status.contains(awaited), "{status}");
    let dry_run = stratum(cluster, &["recover"]).output().unwrap();
    let said = String::from_utf8_lossy(&dry_run.stdout);
    assert!(
        !dry_run.status.success() && said.contains(awaited) && said.contains("At risk"),
        "{said}"
    );
    complaint(cluster, &["table", "--timeout", "1", "get", "t", "p", "old"]);
}

fn recover(cluster: &ScratchCluster) {
    assert!(printed(cluster, &["recover", "--accept-loss"]).contains("s1 serves again"));
    put(cluster, "new");
}

fn restart(cluster: &mut ScratchCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.restart(node).unwrap());
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

fn is_whole_with(cluster: &ScratchCluster, expected: &[&str]) {
    cluster.await_healthy().unwrap();
    cluster.verify().unwrap();
    assert_eq!(keys(cluster), expected);
    assert!(printed(cluster, &["recover", "--accept-loss"]).contains("nothing to recover"));
}

#[test]
fn three_restarted_nodes_go_on_without_two_that_return_later() {
    let mut cluster = start_with_a_row(&[]);
    put(&cluster, "recent");
    N[1..].iter().for_each(|&node| cluster.kill(node));
    N[1..].iter().for_each(|&node| cluster.reboot(node).unwrap());
    restart(&mut cluster, &N[1..=2]);
    stays_down(&cluster, &N[1..=2], "n3, n4, n5");
    assert!(
        complaint(&cluster, &["recover", "--accept-loss"]).contains("start more of n3, n4, n5")
    );
    restart(&mut cluster, &[N[3]]);
    recover(&cluster);
    restart(&mut cluster, &N[4..]);
    is_whole_with(&cluster, &["new", "old", "recent"]);
}

#[test]
fn two_running_nodes_go_on_after_three_are_wiped() {
    let mut cluster = start_with_a_row(&[]);
    N[1..=3].iter().for_each(|&node| cluster.wipe(node).unwrap());
    restart(&mut cluster, &N[1..=3]);
    stays_down(&cluster, &[N[1], N[5]], "the disks that n1, n2, n3 had");
    recover(&cluster);
    is_whole_with(&cluster, &["new", "old"]);
    cluster.restart_all().unwrap();
    assert_eq!(keys(&cluster), ["new", "old"]);
}

/// An empty list would say that leases are on, and that no node holds anything.
#[test]
fn a_list_that_no_node_can_give_is_an_error() {
    let mut cluster = start(3, &[]);
    let is_refused = |cluster: &ScratchCluster, what, why| {
        comes_true(|| complaint(cluster, &[what, "list"]).contains(why))
    };
    N[1..=3].iter().for_each(|&node| cluster.kill(node));
    restart(&mut cluster, &[N[1]]);
    assert!(is_refused(&cluster, "layer", "no replica of s1"));
    cluster.wipe(N[1]).unwrap();
    restart(&mut cluster, &[N[1]]);
    assert!(is_refused(&cluster, "node", "has no map"));
}

/// To the one that is left, the others may as well be running, and switching layers.
#[test]
fn a_replica_without_a_majority_does_not_say_which_layers_are_off() {
    let mut cluster = start(3, &[]);
    N[2..=3].iter().for_each(|&node| cluster.kill(node));
    assert!(comes_true(|| {
        let list = stratum(&cluster, &["layer", "list"]).output().unwrap();
        !list.status.success() && String::from_utf8_lossy(&list.stderr).contains("no replica of s1")
    }));
}

/// The two that are left missed a row, some seals and a trim. One of the three comes back after
/// all, with a store that is ahead of the recovered log, and must not bring the row back.
#[test]
fn the_shard_goes_back_to_the_best_store_left_and_a_later_one_is_replaced() {
    let mut cluster = start_with_a_row(&[]);
    N[4..].iter().for_each(|&node| cluster.kill(node));
    put(&cluster, "lost");
    (0..3).for_each(|_| _ = printed(&cluster, &["shard", "seal", "s1"]));
    await_trim(&cluster);
    cluster.kill(N[3]);
    N[1..=2].iter().for_each(|&node| cluster.wipe(node).unwrap());
    restart(&mut cluster, &[N[1], N[2], N[4], N[5]]);
    stays_down(&cluster, &[N[1], N[5]], "more of n3, or the disks that n1, n2 had");
    let risks = stratum(&cluster, &["recover"]).output().unwrap().stdout;
    let risks = String::from_utf8_lossy(&risks);
    assert!(risks.contains("would be given up: n3\n"), "{risks}");
    recover(&cluster);
    restart(&mut cluster, &[N[3]]);
    is_whole_with(&cluster, &["new", "old"]);
}

/// The MetaStore survives, and so does the chain's trim point, but no store reaches that.
#[test]
fn stores_that_are_all_behind_the_trim_point_go_on_from_the_best() {
    let mut cluster = start_with_a_row(&[]);
    let stores = |cluster: &ScratchCluster, node| cluster.node(node).data.join("stores");
    cluster.kill(N[5]);
    let kept = cluster.folder().join("kept");
    copy(&stores(&cluster, N[5]), &kept);
    put(&cluster, "lost");
    await_durable_trim(&cluster);
    for node in cluster.ids() {
        cluster.kill(node);
        fs::remove_dir_all(stores(&cluster, node)).unwrap();
    }
    fs::rename(kept, stores(&cluster, N[5])).unwrap();
    restart(&mut cluster, &N[1..]);
    stays_down(&cluster, &[N[1]], "replica");
    recover(&cluster);
    is_whole_with(&cluster, &["new", "old"]);
}

#[test]
fn a_shard_that_goes_back_to_before_an_index_builds_it_again() {
    let mut cluster = start(1, &["--tune", "flush_every='200ms'"]);
    let (stores, kept) = (cluster.node(N[1]).data.join("stores"), cluster.folder().join("kept"));
    table(&cluster, "create t");
    put(&cluster, "old");
    await_trim(&cluster);
    cluster.kill(N[1]);
    copy(&stores, &kept);
    restart(&mut cluster, &[N[1]]);
    table(&cluster, "index t a");
    await_durable_trim(&cluster);
    cluster.kill(N[1]);
    fs::remove_dir_all(&stores).and_then(|()| fs::rename(kept, &stores)).unwrap();
    restart(&mut cluster, &[N[1]]);
    await_down(&cluster, N[1], "replica");
    recover(&cluster);
    let curl = Curl::new(&cluster, "root");
    assert!(comes_true(|| curl.ok("GET tables/t")["indexes"][0]["ready"] == true));
    assert_eq!(curl.sorts("tables/t/indexes/a/rows?limit=9"), ["new", "old"]);
}

/// Tables on other shards remember the lost tokens, and would refuse every lower one.
#[test]
fn a_lock_gives_higher_tokens_after_its_shard_went_back() {
    let mut cluster = start(1, &["--tune", "flush_every='200ms'"]);
    let (stores, kept) = (cluster.node(N[1]).data.join("stores"), cluster.folder().join("kept"));
    let token = |cluster: &ScratchCluster| {
        let lock = ["ns", "lock", "/lock", "--", "printenv", "STRATUM_FENCING_TOKEN"];
        printed(cluster, &lock).trim().parse::<u64>().unwrap()
    };
    let kept_token = token(&cluster);
    await_trim(&cluster);
    cluster.kill(N[1]);
    copy(&stores, &kept);
    restart(&mut cluster, &[N[1]]);
    cluster.await_healthy().unwrap();
    let lost = [(); 3].map(|()| token(&cluster));
    await_durable_trim(&cluster);
    cluster.kill(N[1]);
    fs::remove_dir_all(&stores).and_then(|()| fs::rename(kept, &stores)).unwrap();
    restart(&mut cluster, &[N[1]]);
    await_down(&cluster, N[1], "replica");
    printed(&cluster, &["recover", "--accept-loss"]);
    let new = token(&cluster);
    assert!(new > lost[2]);
    assert_eq!([kept_token, lost[2], new].map(|it| is_welcome(&cluster, it)), [true, false, true]);
}

/// One table has a feed, and the other loses its very first write.
#[test]
fn no_version_or_revision_is_given_out_again_after_a_shard_went_back() {
    let mut cluster = start(1, &["--tune", "flush_every='200ms'"]);
    let (stores, kept) = (cluster.node(N[1]).data.join("stores"), cluster.folder().join("kept"));
    let etcd = |cluster: &ScratchCluster, line: &str| {
        let mut command = crate::etcdctl(cluster.node(N[1]).etcd.as_ref().unwrap());
        command.args(["-w", "json"]).args(line.split(' '));
        let answer = || Ok(serde_json::from_slice::<serde_json::Value>(&command.output()?.stdout)?);
        eventually(answer).unwrap()
    };
    let write_all = |cluster: &ScratchCluster| {
        let [t, fresh] = ["t", "fresh"].map(|name| {
            let written = table(cluster, &format!("put {name} p row a=b"));
            written.trim().rsplit(' ').next().unwrap().parse::<u64>().unwrap()
        });
        [t, fresh, etcd(cluster, "put key value")["header"]["revision"].as_u64().unwrap()]
    };
    ["create t", "create fresh", "feed t"].iter().for_each(|line| _ = table(&cluster, line));
    put(&cluster, "old");
    etcd(&cluster, "put old value");
    await_trim(&cluster);
    cluster.kill(N[1]);
    copy(&stores, &kept);
    restart(&mut cluster, &[N[1]]);
    cluster.await_healthy().unwrap();
    let [_, lost] = [(); 2].map(|()| write_all(&cluster));
    await_durable_trim(&cluster);
    cluster.kill(N[1]);
    fs::remove_dir_all(&stores).and_then(|()| fs::rename(kept, &stores)).unwrap();
    restart(&mut cluster, &[N[1]]);
    await_down(&cluster, N[1], "replica");
    printed(&cluster, &["recover", "--accept-loss"]);
    let new = write_all(&cluster);
    assert!(new.iter().zip(&lost).all(|(new, lost)| new > lost), "{lost:?}, then {new:?}");
    assert_eq!(keys(&cluster), ["old", "row"]);
    assert_eq!(etcd(&cluster, "get old")["count"], 1);
}

/// Whether a ZooKeeper client that has seen this zxid gets a session.
fn is_welcome(cluster: &ScratchCluster, seen: u64) -> bool {
    let (length, timeout_ms) = (44u32.to_be_bytes(), 40_000u32.to_be_bytes());
    let hello = [&length[..], &[0; 4], &seen.to_be_bytes(), &timeout_ms, &[0; 8], &[0, 0, 0, 16]];
    let mut stream = TcpStream::connect(config(cluster, N[1]).address(Port::ZooKeeper)).unwrap();
    stream.write_all(&[&hello.concat()[..], &[0; 16]].concat()).unwrap();
    stream.read_exact(&mut [0; 4]).is_ok()
}

/// The watcher has seen a write that is now undone, and no change will tell it so.
#[test]
fn a_watch_cannot_go_on_across_a_loss() {
    let mut cluster = start_with_a_row(&[]);
    let curl = Curl::new(&cluster, "root");
    table(&cluster, "feed t");
    await_trim(&cluster);
    N[4..].iter().for_each(|&node| cluster.kill(node));
    put(&cluster, "lost");
    let watched = table(&cluster, "watch t --once");
    let cursor = watched.rsplit_once("cursor ").unwrap().1.trim();
    N[1..=3].iter().for_each(|&node| cluster.wipe(node).unwrap());
    restart(&mut cluster, &N[1..]);
    stays_down(&cluster, &[N[1], N[5]], "the disks that n1, n2, n3 had");
    recover(&cluster);
    is_whole_with(&cluster, &["new", "old"]);
    curl.fails(&format!("GET tables/t/watch?once&cursor={cursor}"), 410, "cursor_too_old");
    let cursor = curl.token("GET tables/t/watch?once", "cursor");
    cluster.restart_all().unwrap();
    curl.ok(&format!("GET tables/t/watch?once&cursor={cursor}"));
}

/// The same for etcd, whose clients list their keys again when they hear of a compaction.
#[test]
fn an_etcd_client_cannot_watch_or_read_on_from_a_revision_that_was_lost() {
    let mut cluster = start_with_a_row(&[]);
    let etcdctl = |cluster: &ScratchCluster, line: &str| {
        let mut command = crate::etcdctl(cluster.node(N[1]).etcd.as_ref().unwrap());
        command.args(["-w", "json"]).args(line.split(' '));
        command
    };
    let answer = |cluster: &ScratchCluster, line: &str| {
        let first_answer = || {
            let mut call = etcdctl(cluster, line).stdout(Stdio::piped()).spawn()?;
            let first = BufReader::new(call.stdout.take().unwrap()).lines().next();
            call.kill().and_then(|()| call.wait())?;
            let answer: serde_json::Value = serde_json::from_str(&first.context("no answer")??)?;
            // A watch also ends if its node is short of a leader for a moment.
            ensure!(answer["Canceled"] != true || answer["CompactRevision"] != 0, "{answer}");
            Ok(answer)
        };
        eventually(first_answer).unwrap()
    };
    let revision = |answer: serde_json::Value| answer["header"]["revision"].as_u64().unwrap();
    answer(&cluster, "put old value");
    await_trim(&cluster);
    N[4..].iter().for_each(|&node| cluster.kill(node));
    let lost = revision(answer(&cluster, "put lost value"));
    N[1..=3].iter().for_each(|&node| cluster.wipe(node).unwrap());
    restart(&mut cluster, &N[1..]);
    stays_down(&cluster, &[N[1], N[5]], "the disks that n1, n2, n3 had");
    recover(&cluster);
    is_whole_with(&cluster, &["new", "old"]);

    let leapt = revision(answer(&cluster, "get lost"));
    answer(&cluster, "put later value");
    let watched = answer(&cluster, &format!("watch l --prefix --rev {}", lost + 1));
    assert_eq!(watched["CompactRevision"], leapt, "{watched}");
    assert!(comes_true(|| {
        let read = etcdctl(&cluster, &format!("get lost --rev {lost}")).output().unwrap();
        assert!(!read.status.success(), "it is answered as if that write had never been");
        String::from_utf8_lossy(&read.stderr).contains("has been compacted")
    }));
    let watched = answer(&cluster, &format!("watch l --prefix --rev {leapt}"));
    assert_eq!(watched["Events"][0]["kv"]["mod_revision"], leapt + 1, "{watched}");
}

/// With three replicas, one of them dead, a split gets no further than its empty child. That
/// counts as down, and must get its rows from its parent and not go on without them. Later the
/// parent goes back to a store from the middle of the split, and must not stay there.
#[test]
fn a_split_that_is_caught_half_way_loses_no_rows_and_holds_no_log() {
    let mut cluster = start_with_a_row(&["--tune", "replace_after='1h',balance_after='1h'"]);
    let partitions = ["a", "b", "c", "d", "e", "f", "g", "h"];
    partitions.iter().for_each(|it| _ = table(&cluster, &format!("put t {it} row a=b")));
    let has_every_row = |cluster: &ScratchCluster| {
        for it in partitions {
            assert!(table(cluster, &format!("scan t {it}")).contains("a=b"), "{it} is lost");
        }
    };
    printed(&cluster, &["shard", "replicas", "s1", "3"]);
    let store = |cluster: &ScratchCluster, node| cluster.node(node).data.join("stores/s1");
    let replicas = eventually(|| {
        let mut replicas = cluster.ids();
        replicas.retain(|&node| store(&cluster, node).exists());
        ensure!(replicas.len() == 3, "{replicas:?}");
        Ok(replicas)
    })
    .unwrap();
    cluster.kill(replicas[0]);
    eventually(|| {
        stratum(&cluster, &["shard", "split", "s1"]).output()?;
        ensure!(cluster.status()?.shards.len() == 2, "the split has not begun");
        Ok(())
    })
    .unwrap();
    assert!(comes_true(
        || printed(&cluster, &["recover", "--accept-loss"]).contains("s2 serves again")
    ));

    cluster.kill(replicas[1]);
    let kept = cluster.folder().join("kept");
    copy(&store(&cluster, replicas[1]), &kept);
    // Or else only the node that it came from would take it.
    fs::write(kept.join("stamp"), "").unwrap();
    restart(&mut cluster, &replicas[..2]);
    eventually(|| {
        ensure!(
            cluster.status()?.shards.iter().all(|it| it.status.splitting.is_none()),
            "it goes on"
        );
        Ok(())
    })
    .unwrap();
    has_every_row(&cluster);

    await_durable_trim(&cluster);
    for node in cluster.ids() {
        cluster.kill(node);
        let _only_replicas_have_one = fs::remove_dir_all(store(&cluster, node));
        copy(&kept, &store(&cluster, node));
    }
    restart(&mut cluster, &N[1..]);
    await_down(&cluster, N[1], "replica");
    recover(&cluster);
    has_every_row(&cluster);
    await_trim(&cluster);
}
