//! Disks that are emptied, damaged or full.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{fs, io, thread};

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use stratum_types::{NodeId, Position};

use super::{append_all, append_numbered, assert_holds_numbered, entry, log_at};
use super::{read_all, start_with_log, wait};
use crate::printed;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);
/// How long a test watches for something that must never happen.
const A_WHILE: Duration = Duration::from_secs(2);

/// Where a whole and unharmed copy of an entry is in a node's log files.
fn find(cluster: &ScratchCluster, node: NodeId, number: u64) -> Option<(PathBuf, u64)> {
    fs::read_dir(cluster.node(node).data.join("log")).unwrap().find_map(|file| {
        let path = file.unwrap().path();
        let byte = memchr::memmem::find(&fs::read(&path).ok()?, &entry(number))?;
        Some((path, byte as u64))
    })
}

/// Kills a node, and writes over its copy of an entry from this many bytes into it.
fn overwrite(cluster: &mut ScratchCluster, node: NodeId, number: u64, skip: u64, bytes: &[u8]) {
    cluster.kill(node);
    let (path, byte) = find(cluster, node, number).unwrap();
    fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, byte + skip).unwrap();
    assert_eq!(find(cluster, node, number), None);
}

fn flip_a_bit(cluster: &mut ScratchCluster, node: NodeId, number: u64) {
    overwrite(cluster, node, number, 500, &[entry(number)[500] ^ 1]);
}

/// One at a time, so that each is in a commit of its own.
fn append_singly(cluster: &ScratchCluster, count: u64) {
    (0..count).for_each(|number| append_numbered(log_at(cluster, &[N1]), number..number + 1));
    assert!(comes_true(|| (0..count).all(|number| find(cluster, N1, number).is_some())));
}

#[test]
fn wiped_servers_are_backfilled_so_that_one_and_any_two_others_suffice() {
    let (mut cluster, _) = start_with_log(5);
    let mut count = 5000;
    append_numbered(log_at(&cluster, &[N1]), 0..count);
    // After this, every copy that there is came by backfill.
    for node in cluster.ids().into_iter().rev() {
        cluster.wipe(node).and_then(|()| cluster.restart(node)).unwrap();
        cluster.await_healthy().unwrap();
        assert!([0, count / 2, count - 1].iter().all(|&it| find(&cluster, node, it).is_some()));
    }
    for away in [[2, 3], [2, 4], [2, 5], [3, 4], [3, 5], [4, 5]].map(|pair| pair.map(NodeId)) {
        away.iter().for_each(|&node| cluster.pause(node));
        assert_holds_numbered(log_at(&cluster, &[N1]), count);
        append_numbered(log_at(&cluster, &[N1]), count..count + 1);
        count += 1;
        away.iter().for_each(|&node| cluster.resume(node));
        cluster.await_healthy().unwrap();
    }
}

#[test]
fn flipped_bits_and_a_torn_tail_are_mended_from_the_other_servers() {
    let (mut cluster, _) = start_with_log(3);
    append_singly(&cluster, 20);
    flip_a_bit(&mut cluster, N1, 3);
    flip_a_bit(&mut cluster, N1, 11);
    overwrite(&mut cluster, N1, 19, 500, &[0; 64 << 10]);
    cluster.restart(N1).unwrap();
    assert_holds_numbered(log_at(&cluster, &[N1]), 20);
    cluster.await_healthy().unwrap();
    assert!((0..20).all(|number| find(&cluster, N1, number).is_some()));
    append_numbered(log_at(&cluster, &[N1]), 20..21);
}

#[test]
fn the_only_copy_of_an_entry_is_never_served_damaged_nor_passed_over() {
    let (mut cluster, _) = start_with_log(1);
    append_singly(&cluster, 5);
    flip_a_bit(&mut cluster, N1, 2);
    cluster.restart(N1).unwrap();
    let read = |at| log_at(&cluster, &[N1]).follow(Position(at)..Position(at + 1));
    for intact in [0, 1, 3, 4] {
        assert_eq!(wait(read(intact).next()), Ok(Some((Position(intact), vec![entry(intact)]))));
    }
    let damaged = wait(async { tokio::time::timeout(A_WHILE, read(2).next()).await });
    assert!(!matches!(damaged, Ok(Ok(_))), "{damaged:?}");
    assert!(cluster.admin().get_text("/healthz").is_err());
}

/// A small file system in place of a node's data folder.
struct SmallDisk(PathBuf);

impl SmallDisk {
    fn mount(folder: PathBuf) -> Option<Self> {
        let mut mount = Command::new("mount");
        mount.args(["-t", "tmpfs", "-o", "size=24m", "tmpfs"]).arg(&folder);
        mount.output().is_ok_and(|it| it.status.success()).then(|| Self(folder))
    }

    /// Takes whatever room is left, and says whether there was any.
    fn fill(&self) -> bool {
        let path = self.0.join("ballast");
        let mut ballast = fs::File::options().create(true).append(true).open(path).unwrap();
        let before = ballast.metadata().unwrap().len();
        let full = io::copy(&mut io::repeat(1), &mut ballast).unwrap_err();
        assert_eq!(full.kind(), io::ErrorKind::StorageFull);
        ballast.metadata().unwrap().len() > before
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

fn limit_file_sizes(cluster: &ScratchCluster, node: NodeId, bytes: Option<u64>) {
    let limit = Rlimit { current: bytes, maximum: None };
    prlimit(Pid::from_raw(cluster.node(node).pid as i32), Resource::Fsize, limit).unwrap();
}

/// More entries than n1 has room for.
const TOO_MANY: u64 = 40_000;

/// The others carry on.
fn overfill_n1(cluster: &ScratchCluster) {
    append_numbered(log_at(cluster, &[N2]), 0..TOO_MANY);
    let complaint = || cluster.admin_at(N1).get_text("/healthz").err().map(|why| why.to_string());
    assert!(
        comes_true(|| complaint().is_some_and(|why| why.contains("os error"))),
        "{:?}",
        complaint()
    );
}

fn is_acknowledged_without_n3(cluster: &ScratchCluster, number: u64) -> bool {
    cluster.pause(N3);
    // Its other threads run on until one has taken the signal, and might store the entry.
    let stat = format!("/proc/{}/stat", cluster.node(N3).pid);
    assert!(comes_true(|| fs::read_to_string(&stat).unwrap().contains(") T ")));
    let appending = append_all(log_at(cluster, &[N2]), vec![entry(number)]);
    let outcome = wait(async { tokio::time::timeout(A_WHILE, appending).await });
    cluster.resume(N3);
    outcome.is_ok_and(|it| it[0].is_ok())
}

fn assert_n1_counts_for_nothing(cluster: &ScratchCluster) {
    assert!(!is_acknowledged_without_n3(cluster, TOO_MANY), "a full disk made up a majority");
    let read = wait(read_all(log_at(cluster, &[N3])));
    assert!(read.into_iter().take(TOO_MANY as usize).eq((0..TOO_MANY).map(entry)));
}

/// Only root may mount. For anybody else, a limit on the size of files stands in for a small disk.
#[test]
fn a_full_disk_takes_its_server_out_and_acknowledges_nothing() {
    let (mut cluster, _) = start_with_log(3);
    cluster.wipe(N1).unwrap();
    let disk = SmallDisk::mount(cluster.node(N1).data.clone());
    cluster.restart(N1).and_then(|()| cluster.await_healthy()).unwrap();
    if disk.is_none() {
        limit_file_sizes(&cluster, N1, Some(1 << 20));
    }
    overfill_n1(&cluster);
    if let Some(disk) = &disk {
        // The log stops short of the disk's end, and resumes now and then to hear of a trim.
        // What it acknowledges in those moments, it must hold already: a backfill would soon hide
        // that it did not.
        if is_acknowledged_without_n3(&cluster, TOO_MANY + 1) {
            assert!(find(&cluster, N1, TOO_MANY + 1).is_some(), "n1 lacks what it acknowledged");
        }
        let status = || cluster.admin_at(N1).get_text("/v1/status").unwrap_or_default();
        // A probe of the disk gives its room back, so the disk must be seen to stay full.
        let stays_full = || {
            disk.fill();
            thread::sleep(A_WHILE);
            status().contains("log storage has stopped") && !disk.fill()
        };
        assert!(comes_true(stays_full), "{}", status());
    }
    assert_n1_counts_for_nothing(&cluster);
}

#[test]
fn a_server_whose_files_could_not_grow_comes_back_when_they_can() {
    let (mut cluster, _) = start_with_log(3);
    limit_file_sizes(&cluster, N1, Some(1 << 20));
    overfill_n1(&cluster);
    assert_n1_counts_for_nothing(&cluster);
    cluster.restart(N1).and_then(|()| cluster.await_healthy()).unwrap();
    assert!(find(&cluster, N1, 39_999).is_some());
}

/// No file can take a byte, so the log, the MetaStore, the store and standard error all fail.
#[test]
fn a_node_whose_writes_all_failed_heals_with_no_restart() {
    let cluster = crate::start(3, &["--shards", "1", "--tune", "flush_every='1s'"]);
    let table = |line: &[&str]| printed(&cluster, &[&["table", "--timeout", "60"], line].concat());
    limit_file_sizes(&cluster, N1, Some(0));
    table(&["create", "hosts"]);
    table(&["put", "hosts", "rack", "web-1", "owner=ada"]);
    let status = || cluster.admin_at(N1).get_text("/v1/status").unwrap_or_default();
    let has_failed = || ["log storage has stopped", "meta/log"].map(|it| status().contains(it));
    assert!(comes_true(|| has_failed() == [true; 2]), "{}", status());
    let playing = || cluster.admin_at(N1).get_text("/v1/shards/s1/figures").unwrap_or_default();
    let has_halted = |playing: String| playing.contains("\"n2\"") && !playing.contains("\"n1\"");
    assert!(comes_true(|| has_halted(playing())), "{}", playing());

    limit_file_sizes(&cluster, N1, None);
    cluster.await_healthy().and_then(|()| cluster.verify()).unwrap();
}
