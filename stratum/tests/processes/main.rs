//! Tests on real processes, sockets and disks: one module a subject, in one program, so that
//! RocksDB is linked once.

mod backup;
mod bench;
mod chaos;
mod clients;
mod disk_room;
mod documents;
mod etcd_clients;
mod fencing;
mod fuzz;
mod golden;
mod golden_clusters;
mod hot_key;
mod hung_reads;
mod identity;
mod import;
mod import_csv;
mod instances;
mod java;
mod json;
mod kv;
mod large_cluster;
mod log;
mod long_cursors;
mod members;
mod moving_in;
mod node;
mod ns;
mod operations;
mod readme;
mod reboots;
mod recover;
mod security;
mod switch;
mod table;
mod tiers;
mod unread_pages;
mod watched_table;

use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use stratum::node::config::Config;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use stratum_types::NodeId;

const PROGRAM: &str = env!("CARGO_BIN_EXE_stratum");

fn start(nodes: u32, options: &[&str]) -> ScratchCluster {
    ScratchCluster::start(PROGRAM, nodes, options).unwrap()
}

/// A `stratum` command that is pointed at `cluster`.
fn stratum(cluster: &ScratchCluster, arguments: &[&str]) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(arguments).env("STRATUM_CLUSTER", cluster.file_path());
    command
}

/// The harnesses' program, which a build of the workspace leaves beside the server's.
fn lab_program() -> PathBuf {
    Path::new(PROGRAM).with_file_name("stratum-lab")
}

/// A `stratum-lab` command that is pointed at `cluster`.
fn lab(cluster: &ScratchCluster, arguments: &[&str]) -> Command {
    let mut command = Command::new(lab_program());
    command.args(arguments).env("STRATUM_CLUSTER", cluster.file_path());
    command
}

/// What a `stratum` command that must succeed prints.
fn printed(cluster: &ScratchCluster, arguments: &[&str]) -> String {
    printed_by(stratum(cluster, arguments))
}

fn printed_by(mut command: Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

/// What a command that must fail complains of.
fn complaint(cluster: &ScratchCluster, arguments: &[&str]) -> String {
    let Output { status, stderr, .. } = stratum(cluster, arguments).output().unwrap();
    assert!(!status.success(), "{arguments:?} succeeded");
    String::from_utf8(stderr).unwrap()
}

/// With all the patience that a busy machine calls for.
fn etcdctl(endpoints: &str) -> Command {
    let mut command = Command::new("etcdctl");
    command.env("ETCDCTL_API", "3").args(["--endpoints", endpoints]);
    command.args(["--dial-timeout=2m", "--command-timeout=2m", "--keepalive-timeout=2m"]);
    command
}

fn config(cluster: &ScratchCluster, node: NodeId) -> Config {
    Config::read(&cluster.folder().join(format!("{node}.toml"))).unwrap()
}

fn await_in_log(cluster: &ScratchCluster, node: NodeId, words: &str) {
    let log = || std::fs::read_to_string(cluster.log_path(node)).unwrap();
    assert!(comes_true(|| log().contains(words)), "{words:?} is not in:\n{}", log());
}
