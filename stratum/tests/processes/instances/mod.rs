//! Named instances of the namespace and the key-value store, and nodes that relay their clients.

mod disasters;
mod lives;
mod relays;
mod rights;

use std::process::Command;

use anyhow::{Result, ensure};
use stratum::node::http::Move;
use stratum_cluster::InstanceStatus;
use stratum_lab::scratch_cluster::{ScratchCluster, eventually};
use stratum_types::{LogId, NodeId};

use crate::kv::Running;

/// Each node of a scratch cluster has an address of its own, so all clusters can use the same ports.
const PORT: u16 = 19_100;

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn run(cluster: &ScratchCluster, line: &str) -> String {
    crate::printed(cluster, &words(line))
}

fn attempt(mut command: Command) -> Result<String> {
    Running::start(&mut command).finish()
}

/// For a command that may be given twice, and that a starved node may refuse.
fn insist(cluster: &ScratchCluster, line: &str) -> String {
    eventually(|| attempt(crate::stratum(cluster, &words(line)))).unwrap()
}

#[track_caller]
fn assert_refused(cluster: &ScratchCluster, line: &str, why: &str) {
    let said = crate::complaint(cluster, &words(line));
    assert!(said.contains(why), "{line}: {said}");
}

/// Waits until the first node that runs has heard of it.
fn instance(cluster: &ScratchCluster, name: &str) -> InstanceStatus {
    let find = || {
        let mut all: Vec<InstanceStatus> = cluster.admin().get("/v1/instances")?;
        all.retain(|it| it.name == name && it.is_open);
        ensure!(all.len() == 1, "{name} is listed as {all:?}");
        Ok(all.remove(0))
    };
    eventually(find).unwrap()
}

fn create(cluster: &ScratchCluster, database: &str, name: &str, port: u16) -> InstanceStatus {
    insist(cluster, &format!("instance create {database} {name} --port {port}"));
    instance(cluster, name)
}

fn address(instance: &InstanceStatus, node: u32) -> &str {
    &instance.addresses[&NodeId(node)]
}

/// For a command that may be given twice.
fn etcdctl(endpoint: &str, line: &str) -> String {
    let once = || {
        let mut command = crate::etcdctl(endpoint);
        command.args(words(line));
        attempt(command)
    };
    eventually(once).unwrap()
}

fn header(endpoint: &str) -> serde_json::Value {
    serde_json::from_str::<serde_json::Value>(&etcdctl(endpoint, "get none -w json")).unwrap()["header"].take()
}

fn move_shard(cluster: &ScratchCluster, shard: LogId, nodes: impl IntoIterator<Item = u32>) {
    let to = Move { nodes: nodes.into_iter().map(NodeId).collect() };
    eventually(|| cluster.admin().post::<()>(&format!("/v1/shards/{shard}/move"), &to)).unwrap();
}

/// Ends the cluster's backup, which goes to `archive`, and founds another cluster on all of it.
fn restore_on_one_node(cluster: &ScratchCluster, archive: &std::path::Path) -> ScratchCluster {
    run(cluster, "backup wait --timeout 5m");
    run(cluster, "backup stop");
    let mut restoring = Command::new(crate::PROGRAM);
    restoring.arg("restore").arg(archive);
    ScratchCluster::launch(restoring, 1).unwrap()
}
