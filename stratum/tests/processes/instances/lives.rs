//! Making, using and dropping instances.

use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;

use stratum_lab::scratch_cluster::comes_true;

use super::*;
use crate::kv::{endpoints, real_etcd};
use crate::start;

fn store_folder(cluster: &ScratchCluster, node: NodeId, shard: LogId) -> PathBuf {
    cluster.node(node).data.join(format!("stores/{shard}"))
}

#[test]
fn instances_share_no_data_and_each_has_its_own_cluster_id_and_members() {
    let mut cluster = start(3, &[]);
    let [red, blue] =
        [("red", PORT), ("blue", PORT + 1)].map(|(it, at)| create(&cluster, "kv", it, at));
    let kafka = create(&cluster, "namespace", "kafka", PORT + 2);
    let all =
        [(address(&red, 1), "red"), (address(&blue, 2), "blue"), (&endpoints(&cluster), "plain")];
    for (endpoint, value) in all {
        assert_eq!(etcdctl(endpoint, "get colour"), "");
        etcdctl(endpoint, &format!("put colour {value}"));
    }
    insist(&cluster, "ns set /brokers three --instance kafka");

    cluster.restart_all().unwrap();
    for (endpoint, value) in all {
        assert_eq!(etcdctl(endpoint, "get colour --print-value-only"), value);
    }
    assert_eq!(insist(&cluster, "ns get /brokers --instance kafka"), "three");
    assert!(!insist(&cluster, "ns ls /").contains("brokers"));

    let [first, second, third] = all.map(|(endpoint, _)| header(endpoint)["cluster_id"].take());
    assert!(first != second && second != third && first != third);
    let members = etcdctl(address(&blue, 1), "member list");
    assert!(blue.addresses.values().all(|it| members.contains(it)), "{members}");
    let status = run(&cluster, "status");
    let line = format!("{}: the namespace instance \"kafka\"", kafka.shard);
    assert!(status.contains(&line), "{status}");
    eventually(|| cluster.verify()).unwrap();
}

#[test]
fn a_taken_name_a_port_in_use_and_an_unknown_instance_are_refused_and_change_nothing() {
    let cluster = start(3, &[]);
    create(&cluster, "kv", "red", PORT);
    let _other_program = TcpListener::bind((&*cluster.node(NodeId(3)).host, PORT + 1)).unwrap();
    let before = run(&cluster, "instance list --json");
    let (free, own) = (PORT + 2, crate::config(&cluster, NodeId(1)).port);
    for (line, why) in [
        (&*format!("instance create namespace red --port {free}"), "already an instance \"red\""),
        (&format!("instance create kv default --port {free}"), "already an instance \"default\""),
        (&format!("instance create kv blue --port {PORT}"), "\"red\" uses that port"),
        (&format!("instance create kv blue --port {}", PORT + 1), "on n3, cannot listen"),
        (&format!("instance create kv blue --port {own}"), "cannot listen"),
        ("instance create kv blue --port 0", "from 1 to 65535"),
        (&format!("instance create kv a/b --port {free}"), "small letters"),
        (&format!("instance create table blue --port {free}"), "name namespace or kv"),
        ("instance drop red", "pass --yes"),
        ("instance drop blue --yes", "no instance \"blue\""),
        ("instance drop default --yes", "cannot be dropped"),
        ("ns ls / --instance red", "no instance \"red\""),
        ("access grant app read kv blue", "no instance \"blue\""),
        ("import etcd --discard --instance blue", "no instance \"blue\""),
    ] {
        assert_refused(&cluster, line, why);
    }
    assert_eq!(run(&cluster, "instance list --json"), before);
    assert_eq!(cluster.status().unwrap().shards.len(), 2);
    assert_eq!(run(&cluster, "access list"), "");
}

#[test]
fn of_rivals_for_one_name_or_port_exactly_one_is_made() {
    let cluster = &start(3, &[]);
    for rivals in [[("a", PORT), ("b", PORT), ("c", PORT)], [1, 2, 3].map(|it| ("d", PORT + it))] {
        let begin = |((name, port), node)| {
            let through = &cluster.node(NodeId(node)).http;
            let line = format!("instance create kv {name} --port {port} --node {through}");
            Running::start(&mut crate::stratum(cluster, &words(&line)))
        };
        let running = Vec::from_iter(rivals.into_iter().zip(1..).map(begin));
        let outcomes = Vec::from_iter(running.into_iter().map(Running::finish));
        assert_eq!(outcomes.iter().flatten().count(), 1, "{outcomes:?}");
    }
    assert!(comes_true(|| run(cluster, "instance list").lines().count() == 4));
}

#[test]
fn a_dropped_instance_leaves_every_disk_and_its_namesake_inherits_nothing() {
    let mut cluster = start(3, &[]);
    let old = create(&cluster, "kv", "red", PORT);
    etcdctl(address(&old, 3), "put colour red");
    run(&cluster, "access grant app read kv red");
    let (old_header, away) = (header(address(&old, 1)), NodeId(3));
    cluster.kill(away);

    insist(&cluster, "instance drop red --yes");
    assert_eq!(run(&cluster, "access list"), "");
    assert!(comes_true(|| [1, 2].iter().all(|&it| TcpStream::connect(address(&old, it)).is_err())));
    let new = create(&cluster, "kv", "red", PORT);
    assert!(new.shard > old.shard && store_folder(&cluster, away, old.shard).exists());

    let other_program = TcpListener::bind(address(&new, 3)).unwrap();
    cluster.restart(away).unwrap();
    assert!(comes_true(|| run(&cluster, "status").contains("cannot open an instance's port")));
    drop(other_program);
    assert_eq!(etcdctl(address(&new, 3), "get colour"), "");
    assert_ne!(header(address(&new, 3))["cluster_id"], old_header["cluster_id"]);
    for node in cluster.ids() {
        assert!(comes_true(|| !store_folder(&cluster, node, old.shard).exists()), "{node}");
    }
    cluster.restart_all().unwrap();
    insist(&cluster, "table create t --shards 2");
    assert!(cluster.status().unwrap().shards.iter().all(|it| it.status.id != old.shard));
    eventually(|| cluster.verify()).unwrap();
}

#[test]
fn an_import_fills_only_the_instance_that_it_names() {
    let cluster = start(1, &[]);
    let (red, (source, _etcd)) = (create(&cluster, "kv", "red", PORT), real_etcd(&cluster));
    etcdctl(&source, "put colour red");
    etcdctl(&endpoints(&cluster), "put colour plain");
    run(&cluster, &format!("import etcd --from {source} --instance red"));
    assert_eq!(etcdctl(address(&red, 1), "get colour"), "colour\nred");
    assert_eq!(etcdctl(&endpoints(&cluster), "get colour"), "colour\nplain");
}

#[test]
fn a_large_new_cluster_keeps_both_default_instances_on_one_shard() {
    let cluster = start(20, &["--shards", "1"]);
    let shards = cluster.status().unwrap().shards;
    let databases = Vec::from_iter(shards.iter().map(|shard| shard.databases.join(" ")));
    assert_eq!(databases, ["table namespace kv", "table"]);
    etcdctl(&endpoints(&cluster), "put colour plain");
    for node in &cluster.file.nodes {
        assert_eq!(etcdctl(node.etcd.as_ref().unwrap(), "get colour"), "colour\nplain");
    }
    let members = etcdctl(&endpoints(&cluster), "member list");
    let is_member = |node| members.contains(&format!(" {node},"));
    assert!(shards[0].status.log_servers.iter().all(is_member), "{members}");

    let archive = tempfile::tempdir().unwrap();
    run(&cluster, &format!("backup start {} --ship-every 1s", archive.path().display()));
    let small = restore_on_one_node(&cluster, archive.path());
    assert_eq!(etcdctl(&endpoints(&small), "get colour"), "colour\nplain");
}

/// The backup is of a cluster that a3b352b3 founded on 20 nodes.
#[test]
fn a_default_store_that_had_a_shard_of_its_own_is_restored() {
    let folder = tempfile::tempdir().unwrap();
    let mut unpacking = std::process::Command::new("tar");
    unpacking.arg("-xf").args(crate::golden::archives("apart-")).arg("-C").arg(folder.path());
    crate::printed_by(unpacking);
    let mut restoring = std::process::Command::new(crate::PROGRAM);
    restoring.arg("restore").arg(folder.path().join("backup"));
    let cluster = stratum_lab::scratch_cluster::ScratchCluster::launch(restoring, 1).unwrap();
    assert_eq!(etcdctl(&endpoints(&cluster), "get colour"), "colour\nplain");
    let shards = cluster.status().unwrap().shards;
    let databases = Vec::from_iter(shards.iter().map(|shard| shard.databases.join(" ")));
    assert_eq!(databases, ["table namespace", "table", "kv"]);
}
