//! Bare logs on real processes.

mod commands;
mod disks;
mod service;
mod storm;

use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use stratum_lab::scratch_cluster::{ScratchCluster, eventually};
use stratum_log_service::client::Log;
use stratum_log_service::pb::Failure;
use stratum_types::{LogId, NodeId, Position};
use tokio::runtime::{self, Runtime};

const NAME: &str = "events";
/// Only something broken takes this long.
const PATIENCE: Duration = Duration::from_secs(120);

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
});

fn wait<T>(work: impl Future<Output = T>) -> T {
    RUNTIME.block_on(async { tokio::time::timeout(PATIENCE, work).await }).expect("it is stuck")
}

/// A cluster with one shard for databases, and the log that these tests use.
fn start_with_log(nodes: u32) -> (ScratchCluster, LogId) {
    let cluster = crate::start(nodes, &["--shards", "1"]);
    let shard = wait(log_at(&cluster, &cluster.ids()).create()).unwrap().shard.parse().unwrap();
    let is_known = |node| cluster.admin_at(node).get_text(&format!("/v1/shards/{shard}/chain"));
    cluster.ids().into_iter().for_each(|node| drop(eventually(|| is_known(node)).unwrap()));
    cluster.await_healthy().unwrap();
    (cluster, shard)
}

fn log_at(cluster: &ScratchCluster, nodes: &[NodeId]) -> Log {
    let addresses = nodes.iter().map(|&node| cluster.node(node).table.clone()).collect();
    Log::new(NAME, addresses).with_patience(PATIENCE)
}

/// About a kilobyte, and unlike any other.
fn entry(number: u64) -> Bytes {
    format!("<{number:08}>").repeat(100).into()
}

/// Sends them all before it waits for any.
async fn append_all(log: Log, entries: Vec<Bytes>) -> Vec<Result<Position, Failure>> {
    let (appender, mut outcomes) = (log.appender(), Vec::new());
    for entry in entries {
        outcomes.push(appender.append(entry).await);
    }
    futures::future::join_all(outcomes).await
}

/// Appends numbered entries, each of which must get the position of its number.
fn append_numbered(log: Log, numbers: Range<u64>) {
    let outcomes = wait(append_all(log, numbers.clone().map(entry).collect()));
    numbers.zip(outcomes).for_each(|(number, outcome)| assert_eq!(outcome, Ok(Position(number))));
}

/// Everything from the start to the tail.
async fn read_all(mut log: Log) -> Vec<Bytes> {
    let tail = log.bounds().await.unwrap().end;
    let (mut follower, mut all) = (log.follow(Position::ZERO..tail), Vec::new());
    while let Some((first, entries)) = follower.next().await.unwrap() {
        assert_eq!(first.0, all.len() as u64);
        all.extend(entries);
    }
    all
}

fn assert_holds_numbered(log: Log, count: u64) {
    let read = wait(read_all(log));
    assert_eq!(read.len() as u64, count);
    assert!(read.into_iter().eq((0..count).map(entry)), "some entry has changed");
}
