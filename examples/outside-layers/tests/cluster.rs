//! Both layers on real processes with TLS, with the real clients of all three databases.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::ensure;
use stratum::node::config::{Config, Port};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_tls::Files;
use stratum_types::NodeId;

const PROGRAM: &str = env!("CARGO_BIN_EXE_outside-layers");
const QUOTA: usize = 100_000;
const QUOTAS: &str = "acme=100000";
/// Each takes a key and a value, and writes them to one of the databases.
const WRITES: [&str; 3] =
    ["table put t KEY s v=VALUE", "ns set /KEY VALUE", "etcdctl put KEY VALUE"];
const READS: [&str; 3] = ["table get t KEY s", "ns get /KEY", "etcdctl get KEY"];

fn launch(words: &[&str], nodes: u32) -> ScratchCluster {
    let mut command = Command::new(PROGRAM);
    command.args(words).arg("--tls").env("TENANT_QUOTAS", QUOTAS);
    ScratchCluster::launch(command, nodes).unwrap()
}

/// What a command of the program's, or `etcdctl`, prints, or why it failed.
fn run(cluster: &ScratchCluster, client: &str, words: &str) -> anyhow::Result<String> {
    let mut command = Command::new(PROGRAM);
    if words.starts_with("etcdctl") {
        let Files { ca, cert, key, .. } = Files::in_folder(&cluster.folder().join("certs"), client);
        let address = Config::read(&cluster.folder().join("n1.toml"))?.address(Port::Etcd);
        command = Command::new("etcdctl");
        command.args(["--endpoints", &format!("https://{address}"), "--command-timeout=2m"]);
        command.arg("--cacert").arg(ca).arg("--cert").arg(cert).arg("--key").arg(key);
    }
    command.args(words.trim_start_matches("etcdctl ").split(' '));
    let output =
        command.env("STRATUM_CLUSTER", cluster.file_path()).env("STRATUM_AS", client).output()?;
    let said = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.success(), said);
    Ok(said)
}

fn as_root(cluster: &ScratchCluster, words: &str) -> String {
    eventually(|| run(cluster, "root", words)).unwrap()
}

fn filled(words: &str, key: &str, bytes: usize) -> String {
    words.replace("KEY", key).replace("VALUE", &"x".repeat(bytes))
}

fn is_kept(cluster: &ScratchCluster, read: &str, key: &str, bytes: usize) -> bool {
    let read = run(cluster, "root", &filled(read, key, 0));
    read.is_ok_and(|said| said.contains(&"x".repeat(bytes)))
}

/// Tries until it is refused for its quota, and fails at once if it is let through.
fn assert_over_quota(cluster: &ScratchCluster, write: &str, bytes: usize) {
    let refused = || {
        let why = run(cluster, "acme", &filled(write, "over", bytes)).map(drop).expect_err(write);
        ensure!(why.to_string().to_lowercase().contains("quota"), "{write}: {why}");
        println!("{write}: {why}");
        Ok(())
    };
    eventually(refused).unwrap();
}

/// Six nodes, so that one has no replica and must forward what it is sent.
#[test]
fn a_tenant_has_one_quota_in_all_three_databases_and_keeps_it_through_a_restart() {
    let mut cluster = launch(&["up", "--shards", "1"], 6);
    let certs = cluster.folder().join("certs");
    as_root(&cluster, &format!("certs client acme --certs {}", certs.display()));
    as_root(&cluster, "table create t");
    for database in ["table", "namespace", "kv"] {
        as_root(&cluster, &format!("access grant acme write {database}"));
    }
    for (write, read) in WRITES.iter().zip(READS) {
        // Each small write shows that the rights have arrived, so that the large one is sent once.
        eventually(|| run(&cluster, "acme", &filled(write, "small", 1))).unwrap();
        eventually(|| run(&cluster, "acme", &filled(write, "within", QUOTA / 5))).unwrap();
        assert!(comes_true(|| is_kept(&cluster, read, "within", QUOTA / 5)));
    }

    for _before_and_after_a_restart in 0..2 {
        for (write, read) in WRITES.iter().zip(READS) {
            assert_over_quota(&cluster, write, QUOTA / 2);
            assert!(!is_kept(&cluster, read, "over", QUOTA / 2));
            as_root(&cluster, &filled(write, "roots", QUOTA / 2));
        }
        for node in &cluster.file.nodes {
            assert_over_quota(&cluster, &format!("{} --node {}", WRITES[0], node.table), QUOTA / 2);
        }
        eventually(|| cluster.verify()).unwrap();
        cluster.restart_all().unwrap();
    }
    for words in ["table delete t within s", "ns rm /within", "etcdctl del within"] {
        eventually(|| run(&cluster, "acme", words)).unwrap();
    }
}

fn bytes_in(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata().unwrap() {
        it if it.is_dir() => bytes_in(&entry.path()),
        it => it.len(),
    };
    fs::read_dir(folder).unwrap().flatten().map(size).sum()
}

#[test]
fn compressed_entries_survive_a_split_a_lost_disk_and_a_restore() {
    const BYTES: usize = 100_000;
    let (mut cluster, backup) = (launch(&["up"], 3), tempfile::tempdir().unwrap());
    let place = backup.path().to_str().unwrap();
    let write_all = |cluster: &ScratchCluster, keys: &[&str]| {
        for (key, write) in keys.iter().flat_map(|key| WRITES.map(|write| (key, write))) {
            as_root(cluster, &filled(write, key, BYTES));
        }
    };
    as_root(&cluster, "table create t");
    as_root(&cluster, &format!("backup start {place} --ship-every 200ms"));
    as_root(&cluster, "backup wait --timeout 5m");
    write_all(&cluster, &["a", "b", "c"]);
    as_root(&cluster, "backup wait --timeout 5m");
    let shipped = bytes_in(backup.path());
    assert!(shipped < BYTES as u64, "nine values of {BYTES} bytes took {shipped} in the log");

    run(&cluster, "root", "shard split s1").unwrap();
    write_all(&cluster, &["d", "e"]);
    cluster.wipe(NodeId(2)).and_then(|()| cluster.restart(NodeId(2))).unwrap();
    cluster.await_healthy().and_then(|()| eventually(|| cluster.verify())).unwrap();
    write_all(&cluster, &["f"]);
    as_root(&cluster, "backup wait --timeout 5m");
    drop(cluster);

    let restored = launch(&["restore", place], 3);
    for (key, read) in
        ["a", "b", "c", "d", "e", "f"].iter().flat_map(|key| READS.map(|it| (key, it)))
    {
        assert!(as_root(&restored, &filled(read, key, 0)).contains(&"x".repeat(BYTES)), "{read}");
    }
    eventually(|| restored.verify()).unwrap();
}
