//! `stratum table`, and that a row outlives its nodes.

use serde_json::{Value, json};
use stratum_lab::scratch_cluster::ScratchCluster;
use stratum_types::NodeId;

use crate::json::Curl;
use crate::{complaint, printed, start};

/// With a minute to succeed, since the machine may be busy.
fn arguments(line: &str) -> Vec<&str> {
    ["table", "--timeout", "60"].into_iter().chain(line.split(' ')).collect()
}

fn table(cluster: &ScratchCluster, line: &str) -> String {
    printed(cluster, &arguments(line))
}

fn table_json(cluster: &ScratchCluster, line: &str) -> Value {
    serde_json::from_str(&table(cluster, &format!("{line} --json"))).unwrap()
}

#[test]
fn the_commands_create_put_get_scan_and_delete() {
    let cluster = start(1, &[]);
    let fails = |line: &str, words: &str| {
        let complaint = complaint(&cluster, &arguments(line));
        assert!(complaint.contains(words), "{line}: {complaint}");
    };
    fails("get hosts rack web-1", "no table \"hosts\"");
    assert_eq!(table(&cluster, "create hosts"), "table hosts was created\n");
    assert_eq!(table_json(&cluster, "create hosts")["created"], false);
    fails("create huge --shards 100000", "shards or fewer");

    for host in ["web-1", "web-2", "web-3"] {
        table(&cluster, &format!("put hosts rack {host} owner=ada cores:=8 --if-version 0"));
    }
    assert_eq!(
        table(&cluster, "get hosts rack web-1"),
        "rack web-1 (version 1) cores:=8 owner=ada\n"
    );
    let columns = json!({"owner": "ada", "cores": 8});
    let second = json!({"partition": "rack", "sort": "web-2", "version": 2, "columns": columns});
    assert_eq!(table_json(&cluster, "get hosts --hex 7261636b 7765622d32"), second);
    assert_eq!(table_json(&cluster, "scan hosts rack --from web-2 --to web-3"), second);
    assert_eq!(table(&cluster, "scan hosts rack --limit 2").lines().count(), 2);

    fails("delete hosts rack web-2 --if-version 1", "not at the expected version");
    table(&cluster, "delete hosts rack web-2 --if-version 2");
    fails("get hosts rack web-2", "has no row");
    fails("put hosts  web-1 owner=ada", "partition key is empty");
    assert_eq!(table(&cluster, "scan hosts rack").lines().count(), 2);

    let debit = "add hosts rack web-1 cores -5 --if cores>=5 --if owner=ada";
    assert_eq!(table_json(&cluster, debit)["columns"]["cores"], 3);
    fails(debit, "cores:=3 owner=ada");
    fails("delete hosts rack web-2 --if cores!=1", "the row is missing");
    fails("delete hosts rack web-1 --if cores", "write a condition as");
}

#[test]
fn a_row_outlives_the_death_of_any_two_nodes_and_a_restart_of_all_five() {
    let mut cluster = start(5, &["--shards", "2"]);
    table(&cluster, "create hosts");
    table(&cluster, "put hosts rack web-1 owner=ada");
    let mut row = table(&cluster, "get hosts rack web-1");

    for pair in (1..=5).flat_map(|first| (first + 1..=5).map(move |second| [first, second])) {
        pair.into_iter().for_each(|node| cluster.kill(NodeId(node)));
        assert_eq!(table(&cluster, "get hosts rack web-1"), row, "without {pair:?}");
        let owner = format!("owner=without-{}-and-{}", pair[0], pair[1]);
        let version = &table_json(&cluster, &format!("put hosts rack web-1 {owner}"))["version"];
        row = format!("rack web-1 (version {version}) {owner}\n");
        pair.into_iter().for_each(|node| cluster.restart(NodeId(node)).unwrap());
        cluster.await_healthy().unwrap();
    }

    cluster.restart_all().unwrap();
    for node in &cluster.file.nodes {
        assert_eq!(table(&cluster, &format!("get hosts rack web-1 --node {}", node.table)), row);
    }
    cluster.verify().unwrap();
}

#[test]
fn a_node_without_a_replica_answers_by_forwarding() {
    let cluster = start(6, &["--shards", "1"]);
    let servers = cluster.status().unwrap().shards.remove(0).status.log_servers;
    let stranger = cluster.ids().into_iter().find(|node| !servers.contains(node)).unwrap();
    let through = format!("--node {}", cluster.node(stranger).table);
    table(&cluster, &format!("create hosts {through}"));
    table(&cluster, "put hosts rack web-1 owner=ada");

    assert!(table(&cluster, &format!("get hosts rack web-1 {through}")).contains("owner=ada"));
    let metrics = cluster.admin_at(stranger).get_text("/metrics").unwrap();
    let forwarded = metrics.lines().find(|line| line.starts_with("stratum_table_forwarded_total"));
    assert!(!forwarded.unwrap().ends_with(" 0"));
}

#[test]
fn a_retry_does_not_land_in_a_new_table_of_the_same_name() {
    let cluster = start(1, &["--shards", "2"]);
    let curl = Curl::new(&cluster, "root");
    let add = |table: &str, partition: u32, session: &str| {
        let once = format!("session={session}&request={partition}");
        format!(r#"POST tables/{table}/rows/{partition}?{once} [{{"add": {{"n": 1}}}}]"#)
    };
    let session = curl.token("POST sessions", "session");
    curl.ok("PUT tables/t?shards=1");
    (1..=8).for_each(|partition| _ = curl.ok(&add("t", partition, &session)));
    curl.ok("DELETE tables/t");
    // Some partitions go to a shard that never saw the first tries.
    curl.ok("PUT tables/t?shards=2");
    let retries = Vec::from_iter((1..=8).map(|it| curl.send(&add("t", it, &session)).0));
    assert_eq!(curl.ok("GET tables/t/rows")["rows"], json!([]));
    assert_eq!(retries, [410; 8]);

    curl.ok("PUT tables/other");
    curl.ok(&add("other", 9, &session));
    curl.ok(&add("t", 1, &curl.token("POST sessions", "session")));
}

#[test]
fn on_a_terminal_a_table_is_dropped_only_if_the_user_agrees() {
    let cluster = start(1, &[]);
    for (options, answer, is_kept) in [("", "\n", true), ("", "y\n", false), ("--yes", "", false)] {
        printed(&cluster, &["table", "--timeout", "120", "create", "t"]);
        let typed = cluster.folder().join("typed");
        std::fs::write(&typed, answer).unwrap();
        // `script` runs a command on a terminal of its own.
        let mut terminal = std::process::Command::new("script");
        let drop = format!("'{}' table --timeout 120 drop t {options}", crate::PROGRAM);
        terminal.args(["--quiet", "--return", "--command", &drop, "/dev/null"]);
        terminal.env("STRATUM_CLUSTER", cluster.file_path());
        let output = terminal.stdin(std::fs::File::open(typed).unwrap()).output().unwrap();
        let screen = String::from_utf8_lossy(&output.stdout);
        assert_eq!(screen.contains("[y/N]"), options.is_empty(), "{screen}");
        assert_eq!(output.status.success(), !is_kept, "{screen}");
        let tables = printed(&cluster, &["table", "--timeout", "120", "list"]);
        assert_eq!(tables.is_empty(), !is_kept, "{screen}");
    }
}
