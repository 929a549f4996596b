//! That a shard's apply holds up nothing else, and that nothing may hold up control work.
//!
//! With `--nocapture`, on a quiet machine, the first test also measures the other shard's latency.

use std::fs;
use std::time::{Duration, Instant};

use stratum::admin_client::AdminClient;
use stratum::node::config::{Config, Port};
use stratum_client::{Client, Settings, Table};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_table_api::partition_hash;
use stratum_types::NodeId;
use tokio::task::{JoinSet, spawn_blocking};

const PROGRAM: &str = env!("CARGO_BIN_EXE_faulty");
/// Between two pairs of a write and a read.
const CALL_INTERVAL: Duration = Duration::from_millis(2);
const QUIET_TIME: Duration = Duration::from_secs(2);

/// How long the calls took, in order, and how many were answered before the load was stopped.
struct Timings {
    writes: Vec<Duration>,
    reads: Vec<Duration>,
    answered_in_time: usize,
}

/// Sends calls by the clock, whether or not earlier ones have been answered.
async fn load_until(table: &Table, stop: impl Future) -> Timings {
    let mut calls = JoinSet::new();
    let sending = async {
        let mut clock = tokio::time::interval(CALL_INTERVAL);
        // The upper half of the hashes is on the second shard.
        let keys = (0..200).map(|number| number.to_string());
        let keys = keys.filter(|key| partition_hash(key.as_bytes()) > u64::MAX / 2);
        for (number, key) in (0i64..).zip(keys.cycle()) {
            clock.tick().await;
            let (table, began) = (table.clone(), Instant::now());
            calls.spawn(async move {
                table.put((&key[..], ""), [("number", number)]).await.unwrap();
                let written = Instant::now();
                table.get((&key[..], "")).await.unwrap().expect("it was just written");
                (written - began, written.elapsed(), Instant::now())
            });
        }
    };
    tokio::select! {
        () = sending => {}
        _ = stop => {}
    }
    let (stopped, calls) = (Instant::now(), calls.join_all().await);
    let answered_in_time = calls.iter().filter(|(.., ended)| *ended < stopped).count();
    let (mut writes, mut reads): (Vec<_>, Vec<_>) = calls.iter().map(|it| (it.0, it.1)).unzip();
    writes.sort();
    reads.sort();
    Timings { writes, reads, answered_in_time }
}

impl Timings {
    fn print(&self, when: &str) {
        for (kind, times) in [("writes", &self.writes), ("reads", &self.reads)] {
            let [p50, p99, max] = [50, 99, 100].map(|share| times[(times.len() - 1) * share / 100]);
            println!("{when}: {} {kind}, p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}", times.len());
        }
    }
}

/// The MetaStore's leader, and each shard's segment and sequencer. Any failover changes this.
fn leaders(cluster: &ScratchCluster) -> String {
    let status = eventually(|| cluster.status()).unwrap();
    let shards = status.shards.iter().map(|it| (it.status.segment, it.status.sequencer));
    format!("{:?} {:?}", status.meta_store.leader, Vec::from_iter(shards))
}

async fn table_on_both_shards(cluster: &ScratchCluster) -> Table {
    let frontends = cluster.ids().into_iter().map(|node| cluster.node(node).table.clone());
    let settings = Settings { deadline: Duration::from_secs(60), ..Settings::default() };
    let client = Client::with_dialer(frontends, settings, cluster.dialer()).unwrap();
    client.create_table("t", Some(2)).await.unwrap();
    client.table("t")
}

#[tokio::test]
async fn while_one_shard_is_stalled_on_every_replica_the_other_goes_on_and_nothing_fails_over() {
    // One thread for clients is enough, since apply takes none of theirs.
    let options = ["--shards", "2", "--tune", "threads=1"];
    let cluster = ScratchCluster::start(PROGRAM, 3, &options).unwrap();
    let table = table_on_both_shards(&cluster).await;
    let config = Config::read(&cluster.folder().join("n1.toml")).unwrap();
    let counter = AdminClient::new(vec![config.address(Port::Extension)], &cluster.dialer());
    eventually(|| counter.get::<u64>("/count")).unwrap();
    load_until(&table, tokio::time::sleep(QUIET_TIME / 2)).await;
    load_until(&table, tokio::time::sleep(QUIET_TIME)).await.print("before");

    let before = leaders(&cluster);
    let logs = Vec::from_iter(cluster.ids().into_iter().map(|node| cluster.log_path(node)));
    // A replica says so after five seconds in one command, and this one takes eight.
    let stalling = spawn_blocking(move || {
        let _outcome_unknown = counter.post::<u64>("/count", &"sleep");
        let hangs = |log| fs::read_to_string(log).unwrap().contains("hangs in the database");
        assert!(comes_true(|| logs.iter().all(hangs)));
        counter
    });
    let mut stalled = None;
    let during = load_until(&table, async { stalled = Some(stalling.await.unwrap()) }).await;
    during.print("during");
    assert!(during.answered_in_time > during.writes.len() / 2, "the other shard waited");

    let counter = stalled.unwrap();
    assert!(comes_true(|| counter.get::<u64>("/count").is_ok_and(|count| count == 1)));
    assert_eq!(leaders(&cluster), before);
}

#[test]
fn in_tests_a_node_dies_if_its_control_thread_touches_the_disk() {
    let mut cluster = ScratchCluster::start(PROGRAM, 1, &[]).unwrap();
    cluster.restart_with(NodeId(1), &[("READS_ON_CONTROL", "1".as_ref())]).unwrap();
    let log = || fs::read_to_string(cluster.log_path(NodeId(1))).unwrap();
    assert!(comes_true(|| log().contains("the control thread must not wait for the disk")));
    assert!(log().contains("panicked"), "{}", log());
}
