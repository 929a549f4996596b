//! `stratum bench`, as a tool and as a test of the table store under load.

use std::io::{BufRead, BufReader, Lines};
use std::process::{Child, ChildStderr, Stdio};
use std::time::Duration;

use serde_json::Value;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_types::NodeId;

use crate::ns::{HOLD, Running};
use crate::{printed, start, stratum};

struct Bench {
    process: Child,
    progress: Lines<BufReader<ChildStderr>>,
}

impl Bench {
    fn start(cluster: &ScratchCluster, options: &str) -> Self {
        let mut command = stratum(cluster, &["bench", "--json", "--warm-up", "0"]);
        command.args(options.split(' ')).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut process = command.spawn().unwrap();
        Self { progress: BufReader::new(process.stderr.take().unwrap()).lines(), process }
    }

    fn await_second(&mut self, second: u32) {
        let is_it = |line: String| line.trim_start().starts_with(&format!("{second}/"));
        assert!(self.progress.any(|line| is_it(line.unwrap())), "the bench ended early");
    }

    /// Whether it succeeded, and its result.
    fn finish(self) -> (bool, Value) {
        let output = self.process.wait_with_output().unwrap();
        (output.status.success(), serde_json::from_slice(&output.stdout).unwrap())
    }
}

/// The node that orders the log of one of the bench's shards.
fn a_sequencer(cluster: &ScratchCluster) -> NodeId {
    let mut shards = cluster.status().unwrap().shards.into_iter();
    shards.find(|shard| !shard.tables.is_empty()).unwrap().status.sequencer.unwrap()
}

#[test]
fn no_answer_is_wrong_while_sequencers_are_killed_and_paused_under_load() {
    let mut cluster = start(5, &["--shards", "2"]);
    let mut bench =
        Bench::start(&cluster, "--rate 4000 --threads 2 --seconds 8 --keys 500 --reads 70");
    bench.await_second(1);
    let killed = a_sequencer(&cluster);
    cluster.kill(killed);
    bench.await_second(2);
    cluster.restart(killed).unwrap();
    cluster.await_healthy().unwrap();
    bench.await_second(3);
    let paused = a_sequencer(&cluster);
    cluster.pause(paused);
    bench.await_second(6);
    cluster.resume(paused);

    let (succeeded, result) = bench.finish();
    assert!(
        succeeded && result["wrong"]["count"] == 0 && result["failed"]["count"] == 0,
        "{result:#}"
    );
    assert!(result["ops_per_second_per_core"].as_f64().unwrap() > 0.0);
    cluster.await_healthy().unwrap();
    cluster.verify().unwrap();
}

#[test]
fn a_row_that_vanishes_fails_the_bench() {
    let cluster = start(1, &[]);
    let mut bench = Bench::start(&cluster, "--rate 100 --seconds 5 --keys 1 --reads 100");
    bench.await_second(1);
    let zero = "0000000000000000";
    printed(&cluster, &["table", "delete", "bench", "--hex", zero, zero]);

    let (succeeded, result) = bench.finish();
    assert!(!succeeded && result["wrong"]["count"] != 0, "{result:#}");
}

#[test]
fn a_table_is_filled_only_once_every_part_is() {
    let cluster = start(1, &[]);
    let reads = "--keys 200 --no-load --filled --zipf 0 --reads 100 --rate 200 --seconds 1";
    for (part, is_last) in [("1/2", false), ("2/2", true)] {
        printed(&cluster, &["bench", "--keys", "200", "--fill", part]);
        let (succeeded, result) = Bench::start(&cluster, reads).finish();
        assert_eq!(succeeded, is_last, "{result:#}");
    }
}

#[test]
fn reading_back_finds_a_part_that_was_never_filled() {
    let cluster = start(1, &[]);
    printed(&cluster, &["bench", "--keys", "200", "--fill", "1/2"]);
    printed(&cluster, &["bench", "--keys", "200", "--read-back", "1/2"]);
    let other = stratum(&cluster, &["bench", "--keys", "200", "--read-back", "2/2"]).output();
    let std::process::Output { status, stderr, .. } = other.unwrap();
    assert!(!status.success() && String::from_utf8_lossy(&stderr).contains("is missing"));
}

#[test]
fn filling_sits_out_a_pause_that_is_longer_than_a_calls_deadline() {
    let cluster = start(1, &[]);
    let mut filling = stratum(&cluster, &["bench", "--keys", "300000", "--fill", "1/1"]);
    let mut filling = filling.spawn().unwrap();
    let first_row = ["table", "get", "bench", "--hex", "0000000000000000", "0000000000000000"];
    assert!(comes_true(|| stratum(&cluster, &first_row).output().unwrap().status.success()));
    cluster.pause(NodeId(1));
    std::thread::sleep(Duration::from_secs(12));
    cluster.resume(NodeId(1));
    assert!(filling.wait().unwrap().success());
}

#[test]
fn rows_that_are_only_on_the_disk_are_read_rightly_while_others_change() {
    let cluster = start(1, &["--tune", "store_memory_mib=16"]);
    printed(&cluster, &["bench", "--keys", "60000", "--fill", "1/1"]);
    let load = "--keys 60000 --no-load --filled --zipf 0.5 --reads 80 --rate 3000 --seconds 3";
    let (succeeded, result) = Bench::start(&cluster, load).finish();
    assert!(
        succeeded && result["kinds"]["read"]["ops_per_second"].as_f64() > Some(0.0),
        "{result:#}"
    );
    assert!(total(&cluster, "stratum_table_cold_gets_total") > 0);
}

#[test]
fn a_crowd_of_sessions_hears_every_change_and_none_expires_when_a_third_reconnect() {
    let cluster = start(5, &[]);
    let options = "sessions --sessions 900 --watchers 450 --per-process 400 --changes 3 \
                   --timeout 8 --seconds 1 --json";
    let result =
        crate::printed_by(crate::lab(&cluster, &Vec::from_iter(options.split_whitespace())));
    let result: Value = serde_json::from_str(&result).unwrap();
    assert_eq!(result["changes"].as_array().unwrap().len(), 3);
    assert!(result["idle_cores"].is_number() && result["kb_a_session"].is_number(), "{result}");
    cluster.verify().unwrap();
}

/// By all the nodes, since they started.
fn total(cluster: &ScratchCluster, counter: &str) -> u64 {
    let pages = cluster
        .ids()
        .into_iter()
        .map(|node| eventually(|| cluster.admin_at(node).get_text("/metrics")).unwrap());
    let count = |page: String| -> u64 {
        let line = page.lines().find(|line| line.starts_with(counter)).unwrap();
        line.rsplit(' ').next().unwrap().parse().unwrap()
    };
    pages.map(count).sum()
}

fn calls_shed(cluster: &ScratchCluster) -> u64 {
    total(cluster, "stratum_table_shed_total")
}

#[test]
fn overload_is_shed_and_costs_no_session_no_failover_and_no_answer() {
    let cluster = start(3, &[]);
    let mut holder = Running::start(&cluster, &[&["ns", "lock", "/lock"], &HOLD]);
    holder.token();
    let segments = || {
        Vec::from_iter(cluster.status().unwrap().shards.iter().map(|shard| shard.status.segment))
    };
    let before = segments();

    // A reply is so much larger than its call that two threads outrun a node, if they get to run.
    // On a busy machine they may not, so the surge goes on until both sides have seen shedding.
    let load = "--keys 50 --value-bytes 30000 --reads 99.9 --threads 2 --shards 1";
    let run = |rate_and_time: &str| {
        let (succeeded, result) =
            Bench::start(&cluster, &format!("{load} {rate_and_time}")).finish();
        assert!(
            succeeded && result["kinds"]["read"]["ops_per_second"].as_f64() > Some(0.0),
            "{result:#}"
        );
        result
    };
    let mut surge = Value::Null;
    let is_overloaded = comes_true(|| {
        surge = run("--rate 1000000 --seconds 4");
        calls_shed(&cluster) > 0 && surge["kinds"]["shed"].is_object()
    });
    assert!(is_overloaded, "{surge:#}");

    // Timed from when the surge's client has gone, since until then it is still retrying.
    std::thread::sleep(Duration::from_secs(5));
    let shed_before = calls_shed(&cluster);
    let after = run("--rate 100 --seconds 2");
    assert!(calls_shed(&cluster) == shed_before && after["failed"]["count"] == 0, "{after:#}");

    // A client that stays recovers too. No call of its surge outlives the deadline of 10 s.
    let phases = "--rate 1000000 --seconds 4 --then 100:10 --then 100:2";
    let (succeeded, results) = Bench::start(&cluster, &format!("{load} {phases}")).finish();
    let (kinds, failed) = (&results[2]["kinds"], &results[2]["failed"]["count"]);
    assert!(succeeded && kinds["read"]["ops_per_second"].as_f64() > Some(0.0), "{results:#}");
    assert!(kinds["shed"].is_null() && failed == 0, "{results:#}");
    assert_eq!(segments(), before);
    assert_eq!(holder.release(), Some(0));
    cluster.verify().unwrap();
}
