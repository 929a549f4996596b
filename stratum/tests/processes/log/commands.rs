//! `stratum log` and `stratum-lab log`.

use std::io::{BufRead, BufReader, Write};
use std::process::{Output, Stdio};

use serde_json::{Value, json};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use stratum_log_service::ENTRY_BYTES_MAX;
use stratum_types::NodeId;

use super::start_with_log;
use crate::{complaint, printed, start, stratum};

fn append_lines(cluster: &ScratchCluster, input: &[u8]) -> Output {
    let mut command = stratum(cluster, &["log", "append", "events"]);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut appending = command.spawn().unwrap();
    appending.stdin.take().unwrap().write_all(input).unwrap();
    appending.wait_with_output().unwrap()
}

fn parsed(cluster: &ScratchCluster, arguments: &[&str]) -> Value {
    serde_json::from_str(&printed(cluster, arguments)).unwrap()
}

#[test]
fn a_log_is_appended_to_sealed_followed_and_trimmed() {
    let (cluster, _) = start_with_log(3);
    assert_eq!(printed(&cluster, &["log", "append", "events", "a", "b"]), "0\n1\n");
    printed(&cluster, &["log", "seal", "events", "--sequencer", "n3"]);
    assert_eq!(append_lines(&cluster, b"c\n\n\xff\n").stdout, b"2\n3\n4\n");

    let all = printed(&cluster, &["log", "follow", "events", "--to-tail"]);
    assert_eq!(all, "0\ta\n1\tb\n2\tc\n3\t\n4\t\\xff\n");
    let last = parsed(&cluster, &["log", "follow", "events", "--to-tail", "--from", "4", "--json"]);
    assert_eq!(last, json!({ "position": 4, "hex": "ff" }));
    assert!(comes_true(|| {
        let chain = parsed(&cluster, &["log", "chain", "events", "--json"]);
        let live = chain["segments"].as_array().unwrap().last().unwrap();
        live["start"] == 2 && live["sequencer"] == "n3"
    }));

    assert!(complaint(&cluster, &["log", "trim", "events", "6"]).contains("ends at 5"));
    assert_eq!(printed(&cluster, &["log", "trim", "events", "4"]), "entries 4 to 5 are kept\n");
    assert_eq!(printed(&cluster, &["log", "follow", "events", "--to-tail"]), "4\t\\xff\n");
    let too_early = complaint(&cluster, &["log", "follow", "events", "--from", "3"]);
    assert!(too_early.contains("now starts at 4"), "{too_early}");
}

#[test]
fn a_log_is_followed_while_the_meta_store_is_down() {
    let (mut cluster, shard) = start_with_log(8);
    printed(&cluster, &["log", "append", "events", "a", "b"]);
    printed(&cluster, &["log", "trim", "events", "1"]);
    printed(&cluster, &["shard", "move", &shard.to_string(), "n4,n5,n6,n7,n8"]);
    cluster.await_healthy().unwrap();
    (1..=3).for_each(|node| cluster.kill(NodeId(node)));
    let follow = ["log", "follow", "events", "--to-tail"];
    assert!(comes_true(|| stratum(&cluster, &follow).output().unwrap().stdout == b"1\tb\n"));
}

#[test]
fn a_log_on_one_node_is_local_and_its_follower_outlives_a_restart() {
    let (mut cluster, shard) = start_with_log(1);
    printed(&cluster, &["log", "append", "events", "before"]);
    let mut command = stratum(&cluster, &["log", "follow", "events"]);
    let mut following = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(following.stdout.take().unwrap()).lines();
    assert_eq!(lines.next().unwrap().unwrap(), "0\tbefore");

    printed(&cluster, &["log", "seal", &shard.to_string()]);
    cluster.restart_all().unwrap();
    assert_eq!(printed(&cluster, &["log", "append", "events", "after"]), "1\n");
    assert_eq!(lines.next().unwrap().unwrap(), "1\tafter");
    following.kill().and_then(|()| following.wait()).unwrap();
    assert!(printed(&cluster, &["log", "chain", "events"]).contains("local on n1"));
}

#[test]
fn mistakes_are_explained_and_a_database_keeps_its_log_to_itself() {
    let (cluster, _) = start_with_log(1);
    let says = |arguments: &[&str], words| {
        let said = complaint(&cluster, arguments);
        assert!(said.contains(words), "{arguments:?}: {said}");
    };
    says(&["log", "append", "evnets", "a"], "no log \"evnets\"");
    says(&["log", "seal", "evnets"], "no log \"evnets\"");
    says(&["log", "create", "a b"], "letters, digits");
    says(&["log", "create", "s1"], "a shard's ID");
    says(&["log", "append", "s1", "a"], "a shard's ID");
    says(&["log", "trim", "s1", "1"], "a shard's ID");
    assert!(printed(&cluster, &["log", "chain", "s1"]).contains("segment"));

    let oversized = append_lines(&cluster, &vec![b'x'; ENTRY_BYTES_MAX + 1]);
    assert!(!oversized.status.success());
    assert!(String::from_utf8(oversized.stderr).unwrap().contains("over the limit"));
    assert_eq!(printed(&cluster, &["log", "follow", "events", "--to-tail"]), "");
}

#[test]
fn a_node_without_the_log_sends_the_commands_to_its_hosts() {
    let cluster = start(7, &["--shards", "1"]);
    let hosts = printed(&cluster, &["log", "create", "events"]);
    let stranger = cluster.ids().into_iter().find(|id| !hosts.contains(&id.to_string())).unwrap();
    let address = &cluster.node(stranger).table;
    let through =
        |command: &[&str]| printed(&cluster, &[&["log", "--node", address], command].concat());
    assert_eq!(through(&["append", "events", "a", "b"]), "0\n1\n");
    through(&["trim", "events", "1"]);
    assert_eq!(through(&["follow", "events", "--to-tail"]), "1\tb\n");
}

#[test]
fn the_benchmark_strikes_its_own_cluster_and_finds_nothing_wrong() {
    let line = "log --scratch --rate 2000 --seconds 3 --seals 3 --fault pause-sequencer --json";
    let output =
        std::process::Command::new(crate::lab_program()).args(line.split(' ')).output().unwrap();
    let progress = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{progress}");
    assert!(progress.contains("pausing the sequencer") && progress.contains("3 readers checked"));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["wrong"]["count"], 0);
    assert!(report["server_peak_rss_mib"].as_u64().unwrap() > 0);
}
