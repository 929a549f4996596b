//! Data folders and backups that earlier builds wrote. Each archive in `tests/golden` holds a
//! node's folder as `n1`, and its backup as `backup`. See `docs/formats.md`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use stratum_types::NodeId;
use tempfile::TempDir;

use crate::backup::files_in;
use crate::{PROGRAM, await_in_log, etcdctl, printed, printed_by, start, stratum};

pub const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden");
const NODE: NodeId = NodeId(1);
/// The first round is in the backup's rows, the second in its log, and the third only in the node's.
pub const ROUNDS: [&str; 3] = ["first", "second", "third"];

pub fn run(cluster: &ScratchCluster, line: &str) -> String {
    printed(cluster, &Vec::from_iter(line.split(' ')))
}

fn run_etcdctl(cluster: &ScratchCluster, line: &str) -> String {
    let mut command = etcdctl(cluster.node(NODE).etcd.as_ref().unwrap());
    command.args(line.split(' '));
    printed_by(command)
}

pub fn write(cluster: &ScratchCluster, round: &str) {
    run(cluster, &format!("table --timeout 120 put hosts rack {round} by=ada-{round}"));
    run(cluster, &format!("ns set /rounds/{round} znode-{round}"));
    run_etcdctl(cluster, &format!("put latest value-{round}"));
}

/// A recovery gives up the earlier revisions.
pub fn check_revisions(cluster: &ScratchCluster, rounds: &[&str]) {
    for (revision, round) in (2..).zip(rounds) {
        let value =
            run_etcdctl(cluster, &format!("get latest --rev {revision} --print-value-only"));
        assert_eq!(value.trim(), format!("value-{round}"));
    }
}

pub fn check_holds(cluster: &ScratchCluster, rounds: &[&str]) {
    let latest = run_etcdctl(cluster, "get latest --print-value-only");
    assert_eq!(latest.trim(), format!("value-{}", rounds.last().unwrap()));
    for round in rounds {
        for read in [format!("get hosts rack {round}"), format!("query hosts by ada-{round}")] {
            let row = run(cluster, &format!("table --timeout 120 {read}"));
            assert!(row.contains(&format!("ada-{round}")), "{row}");
        }
        assert_eq!(
            run(cluster, &format!("ns get /rounds/{round}")).trim(),
            format!("znode-{round}")
        );
    }
    assert_eq!(run(cluster, "ns ls /rounds").lines().count(), rounds.len());
    assert!(run(cluster, "access list").contains("billing"));
    write(cluster, "later");
    cluster.verify().unwrap();
}

pub fn archives(prefix: &str) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(fs::read_dir(GOLDEN).unwrap().map(|it| it.unwrap().path()));
    paths.retain(|path| path.file_name().unwrap().to_string_lossy().starts_with(prefix));
    assert!(!paths.is_empty(), "no archive's name begins with {prefix}");
    paths.sort();
    paths
}

fn unpack(archive: &Path) -> ScratchCluster {
    unpack_for(1, archive)
}

/// A cluster whose nodes are stopped, and have the archive's folders in place of their own.
pub fn unpack_for(nodes: u32, archive: &Path) -> ScratchCluster {
    let mut cluster = start(nodes, &[]);
    cluster.ids().into_iter().for_each(|node| cluster.wipe(node).unwrap());
    let mut tar = Command::new("tar");
    tar.arg("-xzf").arg(archive).arg("-C").arg(cluster.folder());
    printed_by(tar);
    cluster
}

/// A `tar` that lacks only what to put in the archive.
pub fn packing(archive: &Path) -> Command {
    let mut tar = Command::new("tar");
    // RocksDB's diary, its copy of the options and the configs name this machine's folders.
    tar.args(["--exclude=LOG*", "--exclude=OPTIONS-*", "--exclude=*.toml"]);
    tar.args(["--owner=0", "--group=0", "-czf"]).arg(archive);
    tar
}

fn restore(from: &ScratchCluster) -> anyhow::Result<ScratchCluster> {
    let mut command = Command::new(PROGRAM);
    command.arg("restore").arg(from.folder().join("backup"));
    ScratchCluster::launch(command, 1)
}

#[test]
fn every_golden_folder_and_backup_is_read() {
    for archive in archives("read-") {
        let mut cluster = unpack(&archive);
        cluster.restart(NODE).unwrap();
        cluster.await_healthy().unwrap();
        for (cluster, rounds) in
            [(&cluster, &ROUNDS[..]), (&restore(&cluster).unwrap(), &ROUNDS[..2])]
        {
            check_revisions(cluster, rounds);
            check_holds(cluster, rounds);
        }
    }
}

/// In the first archive leases are on everywhere. In the second they are off only on s1.
#[test]
fn leases_go_off_once_after_an_upgrade_or_a_restore() {
    for (prefix, shard) in [("read-", "s1"), ("leases-", "s2")] {
        let mut cluster = unpack(&archives(prefix)[0]);
        let lists = |cluster: &ScratchCluster, is_off| {
            let list = stratum(cluster, &["layer", "list", "--shard", shard]).output().unwrap();
            list.status.success()
                && String::from_utf8_lossy(&list.stdout).contains("lease") == is_off
        };
        cluster.restart(NODE).unwrap();
        assert!(comes_true(|| lists(&cluster, true)), "it has leases after the upgrade");
        let restored = restore(&cluster).unwrap();
        assert!(comes_true(|| lists(&restored, true)), "it has leases after a restore");

        run(&cluster, &format!("layer enable lease --shard {shard}"));
        cluster.restart(NODE).unwrap();
        cluster.await_healthy().unwrap();
        run(&cluster, "table --timeout 120 create after-the-restart");
        assert!(comes_true(|| lists(&cluster, false)), "the operator's later choice was undone");
    }
}

/// a3b352b3 let the users fill their register. 3,000 share a role with a key of 100 KB, and another
/// role has keys of up to 256 KB.
#[test]
fn a_cluster_that_has_stored_oversized_users_and_roles_starts_and_goes_by_them() {
    let mut cluster = unpack(&archives("oversized-users-")[0]);
    cluster.restart(NODE).unwrap();
    let succeeds = |user: &str, line: &str| {
        let mut command = etcdctl(cluster.node(NODE).etcd.as_ref().unwrap());
        command.args(["--user", &format!("{user}:secret")]).args(line.split(' '));
        command.output().unwrap().status.success()
    };
    assert!(comes_true(|| succeeds("app", "put small value")));
    assert!(!succeeds("app", "put other value"));
    run_etcdctl(&cluster, "--user root:secret user revoke-role app shared");
    assert!(!succeeds("app", "put small value"));
    run_etcdctl(&cluster, "--user root:secret role delete unused");
    run_etcdctl(&cluster, "--user root:secret user grant-role app shared");
    assert!(comes_true(|| succeeds("app", "put small value")));
}

fn check_refused(cluster: &mut ScratchCluster, words: &str) {
    let files = |cluster: &ScratchCluster| files_in(&cluster.node(NODE).data);
    let before = files(cluster);
    cluster.restart(NODE).unwrap();
    await_in_log(cluster, NODE, words);
    assert!(comes_true(|| !cluster.node(NODE).is_running()));
    assert!(files(cluster) == before, "the folder was changed before {words:?}");
}

#[test]
fn a_folder_and_a_backup_from_before_formats_could_grow_are_refused_and_left_alone() {
    for archive in archives("refused-") {
        let mut cluster = unpack(&archive);
        let refusal = restore(&cluster).err().expect("the backup was restored").to_string();
        assert!(refusal.contains("use an older release"), "{refusal}");
        // Each part that could be moved by itself is refused by itself.
        let data = cluster.node(NODE).data.clone();
        for (part, words) in [
            ("stamp", "`stamp` in the data folder says that it is in format 1"),
            ("stores/s1/stamp", "`stores/s1/stamp` in the data folder says that it is in format 1"),
            ("meta/log", "meta/log has format 1"),
            ("log/manifest", "the log files are in format"),
        ] {
            // The oldest folder has no stamps.
            if data.join(part).exists() {
                check_refused(&mut cluster, words);
                fs::remove_file(data.join(part)).unwrap();
            }
        }
    }
}

#[test]
fn a_folder_in_a_newer_format_is_refused_and_left_alone() {
    let mut cluster = unpack(&archives("read-")[0]);
    let words = "data of n1 in cluster 0000000000000001 format 99 and more";
    let checksum = xxhash_rust::xxh3::xxh3_64(words.as_bytes());
    let stamp = cluster.node(NODE).data.join("stamp");
    fs::write(stamp, format!("{words} checksum {checksum:016x}\n")).unwrap();
    check_refused(&mut cluster, "it is in format 99");
}

#[test]
#[ignore = "it is no test, and adds an archive of this build's to tests/golden"]
fn add_archive() {
    let (mut cluster, scratch) =
        (start(1, &["--tune", "flush_every='1s'"]), TempDir::new().unwrap());
    for line in ["create hosts", "index hosts by", "feed hosts"] {
        run(&cluster, &format!("table --timeout 120 {line}"));
    }
    run(&cluster, "access grant billing read table hosts");
    write(&cluster, ROUNDS[0]);
    run(&cluster, &format!("backup start {}/backup --ship-every 1s", scratch.path().display()));
    run(&cluster, "backup wait");
    write(&cluster, ROUNDS[1]);
    run(&cluster, "backup wait");
    run(&cluster, "backup stop");
    // Time for the store to flush, and for the shipper to hear that it is to stop.
    std::thread::sleep(std::time::Duration::from_secs(3));
    write(&cluster, ROUNDS[2]);
    cluster.kill(NODE);

    let names = (1..).map(|number| Path::new(GOLDEN).join(format!("read-{number}.tar.gz")));
    let mut tar = packing(&names.into_iter().find(|path| !path.exists()).unwrap());
    tar.arg("-C").arg(cluster.folder()).arg("n1").arg("-C").arg(scratch.path()).arg("backup");
    printed_by(tar);
}
