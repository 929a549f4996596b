//! `stratum backup` and `stratum restore`.

mod elsewhere;
mod losses;
mod one_table;
mod points;
mod s3;
mod skew;
mod tables;
mod tokens;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::Duration;

use futures::TryStreamExt;
use stratum_client::{Client, Row, Scan, Table};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually, libfaketime};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use self::s3::{ENVIRONMENT, KEY, S3, SECRET};
use crate::{PROGRAM, complaint, printed, start, stratum};

const PARTITIONS: i64 = 8;
const PATIENCE: Duration = Duration::from_secs(120);

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

/// A cluster that `stratum up` or `stratum restore` makes, with the credentials.
fn launch(line: &str, nodes: u32) -> ScratchCluster {
    let mut command = Command::new(PROGRAM);
    command.args(words(line)).args(["--tune", "flush_every='1s'"]).envs(ENVIRONMENT);
    ScratchCluster::launch(command, nodes).unwrap()
}

/// A node that runs, and is in no cluster.
fn empty_node() -> ScratchCluster {
    let mut cluster = start(1, &[]);
    let node = cluster.ids()[0];
    cluster.wipe(node).unwrap();
    cluster.restart(node).unwrap();
    eventually(|| cluster.admin_at(node).get_text("/metrics")).unwrap();
    cluster
}

fn wait(cluster: &ScratchCluster) -> String {
    printed(cluster, &words("backup wait --timeout 5m")).trim().into()
}

fn table(cluster: &ScratchCluster, name: &str) -> Table {
    let client = Client::new(cluster.file.nodes.iter().map(|node| &node.table)).unwrap();
    client.table(name).within(PATIENCE)
}

fn etcdctl(cluster: &ScratchCluster, arguments: &[&str]) -> serde_json::Value {
    let running = cluster.file.nodes.iter().filter(|node| node.is_running());
    let endpoints = Vec::from_iter(running.filter_map(|node| node.etcd.clone())).join(",");
    let mut command = crate::etcdctl(&endpoints);
    command.args(arguments);
    let output = eventually(|| {
        let output = command.output().expect("etcdctl is missing; run `scripts/setup test`");
        anyhow::ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(output.stdout)
    });
    serde_json::from_slice(&output.unwrap()).unwrap_or_default()
}

async fn rows(table: &Table, partition: i64) -> Vec<Row> {
    table.scan(Scan::of(partition.to_string())).try_collect().await.unwrap()
}

/// Writes something of this round's to every database.
async fn write(cluster: &ScratchCluster, round: u32) {
    let hosts = table(cluster, "hosts");
    for partition in (0..PARTITIONS).map(|it| it.to_string()) {
        hosts.put((&partition[..], &round.to_string()[..]), [("by", "ada")]).await.unwrap();
        hosts.add((&partition[..], "rounds"), "count", 1).await.unwrap();
    }
    for path in ["/rounds/latest", &format!("/rounds/{round}")] {
        let set = || stratum(cluster, &["ns", "set", path, &round.to_string()]).output();
        assert!(comes_true(|| set().unwrap().status.success()), "cannot set {path}");
        etcdctl(cluster, &["put", path, &round.to_string()]);
    }
}

/// All of that, with its versions.
async fn contents(cluster: &ScratchCluster) -> String {
    let mut all = String::new();
    for partition in 0..PARTITIONS {
        all += &format!("{:?}\n", rows(&table(cluster, "hosts"), partition).await);
    }
    for child in printed(cluster, &words("ns ls /rounds")).lines() {
        all += &printed(cluster, &["ns", "get", &format!("/rounds/{child}")]);
    }
    let kv = etcdctl(cluster, &words("get --prefix / -w json"));
    assert!(kv["kvs"].is_array(), "{kv}");
    all + &kv["kvs"].to_string()
}

pub fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let read = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => BTreeMap::from([(path, bytes)]),
        Err(_) => files_in(&path),
    };
    paths.flat_map(read).collect()
}

#[test]
fn a_cluster_that_was_backed_up_to_s3_through_a_kill_and_a_split_comes_back_as_it_was() {
    let (s3, runtime) = (S3::with_bucket("backups"), Runtime::new().unwrap());
    let place = format!("s3://backups/kestrel --endpoint {}", s3.endpoint);
    let _entered = runtime.enter();
    let mut cluster = launch("up --shards 2", 3);
    printed(&cluster, &words("table --timeout 120 create hosts"));
    runtime.block_on(write(&cluster, 0));
    printed(&cluster, &words(&format!("backup start {place} --ship-every 300ms")));

    // The load numbers its rows, so that a restore must show a prefix of each partition's.
    printed(&cluster, &words("table --timeout 120 create load"));
    let acknowledged = Arc::new([const { AtomicI64::new(0) }; PARTITIONS as usize]);
    let progress = || acknowledged.each_ref().map(|count| count.load(SeqCst));
    let load = Vec::from_iter((0..PARTITIONS).map(|partition| {
        let (load, acknowledged) = (table(&cluster, "load"), acknowledged.clone());
        runtime.spawn(async move {
            for number in 1..=100_000 {
                let key = (partition.to_string(), format!("{number:06}"));
                load.put((&key.0[..], &key.1[..]), [("number", number)]).await.unwrap();
                acknowledged[partition as usize].store(number, SeqCst);
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        })
    }));
    let moment = |cluster: &ScratchCluster, round| {
        runtime.block_on(write(cluster, round));
        let (held, least) = (runtime.block_on(contents(cluster)), progress());
        let time = wait(cluster);
        wait(cluster);
        (time, held, least, progress())
    };

    wait(&cluster);
    let leader = cluster.status().unwrap().shards[0].status.sequencer.unwrap();
    cluster.kill(leader);
    runtime.block_on(write(&cluster, 1));
    cluster.restart_with(leader, &ENVIRONMENT.map(|(name, it)| (name, OsStr::new(it)))).unwrap();
    cluster.await_healthy().unwrap();
    printed(&cluster, &words("access grant billing read table hosts"));
    let before_split = moment(&cluster, 2);
    printed(&cluster, &words("shard split s1"));
    let after_split = moment(&cluster, 3);
    runtime.block_on(write(&cluster, 4));
    printed(&cluster, &words("table --timeout 120 create later"));
    wait(&cluster);
    load.iter().for_each(|writer| writer.abort());

    for (path, bytes) in files_in(cluster.folder()).into_iter().chain(files_in(s3.folder.path())) {
        let holds = |secret: &str| memchr::memmem::find(&bytes, secret.as_bytes()).is_some();
        assert!(!holds(KEY) && !holds(SECRET), "{} holds a credential", path.display());
    }
    let mut stranger = stratum(&cluster, &words(&format!("backup list {place}")));
    let refused =
        stranger.envs(ENVIRONMENT).env("AWS_SECRET_ACCESS_KEY", "wrong").output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("SignatureDoesNotMatch"));
    drop(cluster);

    for (shards, (time, held, least, most)) in [(2, before_split), (3, after_split)] {
        let restored = launch(&format!("restore {place} --at {time}"), 3);
        assert_eq!(restored.status().unwrap().shards.len(), shards);
        assert_eq!(runtime.block_on(contents(&restored)), held);
        for partition in 0..PARTITIONS as usize {
            let rows = runtime.block_on(rows(&table(&restored, "load"), partition as i64));
            let count = rows.len() as i64;
            assert!((least[partition]..=most[partition] + 1).contains(&count));
            assert!(rows.iter().zip(1i64..).all(|(row, n)| row.columns["number"] == n.into()));
        }
        assert!(complaint(&restored, &words("table get later a b")).contains("no table"));
        assert!(printed(&restored, &words("access list")).contains("billing"));
        runtime.block_on(write(&restored, 5));
        restored.verify().unwrap();
    }
}

#[test]
fn a_damaged_or_incomplete_backup_is_refused_before_anything_is_written() {
    let (scratch, cluster) = (TempDir::new().unwrap(), start(1, &[]));
    let [folder, new] = ["backup", "new"].map(|name| scratch.path().join(name));
    let place = folder.display();
    let run = |line: &str| printed(&cluster, &words(line));
    assert_eq!(run("backup status"), "Backups are off.\n");
    let leaky = complaint(&cluster, &words("backup start s3://key:hunter2@bucket"));
    assert!(leaky.contains("no credentials") && !leaky.contains("hunter2"), "{leaky}");

    run("table --timeout 120 create hosts");
    let starting = format!("backup start {place} --ship-every 200ms");
    run(&starting);
    wait(&cluster);
    run("table --timeout 120 put hosts rack web-1 owner=ada");
    wait(&cluster);
    assert!(run("backup status").contains("s1: saved up to"));
    run("backup stop");
    cluster.node(cluster.ids()[0]).signal(rustix::process::Signal::KILL);
    assert!(comes_true(|| !cluster.file.nodes[0].is_running()));
    assert!(run(&format!("backup list {place}")).starts_with("Restorable from"));
    assert!(run(&format!("backup verify {place}")).contains("is sound"));

    // The kill may have come between a batch of points and the head that names it. Nobody could miss such a batch.
    let written = |path: &Path| fs::metadata(path).unwrap().modified().unwrap();
    for kind in ["points", "maps"] {
        let mut unnamed = files_in(&folder.join(kind));
        unnamed.retain(|path, _| written(path) > written(&folder.join("points-head")));
        assert!(unnamed.len() <= 1, "{:?}", unnamed.keys());
        unnamed.keys().for_each(|path| fs::remove_file(path).unwrap());
    }

    let restoring = format!("restore {place} --nodes 1 --dir {}", new.display());
    let refuses = |line: &str, why: &str| {
        let complaint = complaint(&cluster, &words(line));
        assert!(complaint.contains(why) && !new.exists(), "{complaint}");
    };
    refuses(&format!("{restoring} --at 2001-01-01T00:00:00Z"), "Restorable from");
    let files = files_in(&folder);
    for kind in ["s1/rows", "s1/base", "s1/log", "points", "maps"] {
        // The newest of its kind, other than a draft; of the log, the part with the row.
        let is_needed = |(path, bytes): &(&PathBuf, &Vec<u8>)| {
            path.starts_with(folder.join(kind))
                && !path.to_string_lossy().contains('#')
                && (kind != "s1/log" || memchr::memmem::find(bytes, b"web-1").is_some())
        };
        let (path, bytes) = files.iter().rfind(is_needed).unwrap();
        fs::write(path, [&bytes[..bytes.len() - 1], &[!bytes[bytes.len() - 1]]].concat()).unwrap();
        refuses(&restoring, "damaged");
        fs::remove_file(path).unwrap();
        refuses(&restoring, "incomplete");
        fs::write(path, bytes).unwrap();
    }

    let restored = launch(&format!("restore {place}"), 1);
    assert!(printed(&restored, &words("table --timeout 120 get hosts rack web-1")).contains("ada"));
    assert!(complaint(&restored, &words(&starting)).contains("another cluster's backup"));
    let busy = start(1, &[]);
    let over_it = format!("restore {place} --nodes 1 --node {}", busy.file.nodes[0].http);
    refuses(&over_it, "only on empty nodes");
}

#[test]
fn a_true_time_that_a_wrong_clock_has_jumped_over_is_refused() {
    let (scratch, mut cluster) = (TempDir::new().unwrap(), launch("up --shards 1", 1));
    let (place, node) = (scratch.path().display(), cluster.ids()[0]);
    printed(&cluster, &words(&format!("backup start {place} --ship-every 200ms")));
    let set = |cluster: &ScratchCluster| printed(cluster, &words("ns set /clock any"));
    set(&cluster);
    let before = wait(&cluster);
    set(&cluster);
    wait(&cluster);

    let library = libfaketime().unwrap();
    let ahead = [
        ("LD_PRELOAD", library.as_os_str()),
        ("FAKETIME", "+2h".as_ref()),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".as_ref()),
    ];
    cluster.terminate(node).unwrap();
    cluster.restart_with(node, &ahead).unwrap();
    cluster.await_healthy().unwrap();
    set(&cluster);
    let since = humantime_serde::re::humantime::format_rfc3339_millis(std::time::SystemTime::now());
    let verify = |at: &dyn std::fmt::Display| format!("backup verify {place} --at {at}");
    printed(&cluster, &words(&verify(&wait(&cluster))));
    printed(&cluster, &words(&verify(&before)));
    assert!(complaint(&cluster, &words(&verify(&since))).contains("no whole point"));
}
