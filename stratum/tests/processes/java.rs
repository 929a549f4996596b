//! Debian's `zkCli.sh` and Curator, unmodified, on five nodes of which one is killed.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use stratum_lab::scratch_cluster::ScratchCluster;
use stratum_types::NodeId;

use crate::start;

const ZK_CLI: &str = "/usr/share/zookeeper/bin/zkCli.sh";
const JARS: &[&str] =
    &["zookeeper", "curator-client", "curator-framework", "curator-recipes", "guava", "slf4j-nop"];
const RECIPES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../testing/compat/Recipes.java");
const LIGHT_JVM: [&str; 3] = ["-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"];

fn installed(path: String) -> String {
    assert!(Path::new(&path).exists(), "{path} is missing; run `scripts/setup test`");
    path
}

/// The namespace's sequencer, and every node's address with that one's first.
fn sequencer_and_frontends(cluster: &ScratchCluster) -> (NodeId, Vec<String>) {
    let sequencer = cluster.status().unwrap().shards[0].status.sequencer.unwrap();
    let mut nodes = cluster.ids();
    nodes.sort_by_key(|&node| node != sequencer);
    (sequencer, nodes.iter().map(|&node| cluster.node(node).zookeeper.clone().unwrap()).collect())
}

#[test]
fn curators_recipes_work_also_while_their_node_is_killed() {
    let mut cluster = start(5, &[]);
    let (sequencer, frontends) = sequencer_and_frontends(&cluster);
    let jars: Vec<_> =
        JARS.iter().map(|jar| installed(format!("/usr/share/java/{jar}.jar"))).collect();
    let mut java = Command::new("java");
    java.args(LIGHT_JVM).args(["-cp", &jars.join(":"), RECIPES]).args(&frontends);
    let mut java = java.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    for line in BufReader::new(java.stdout.take().unwrap()).lines().map(Result::unwrap) {
        println!("{line}");
        if line == format!("kill {}", frontends[0]) {
            cluster.kill(sequencer);
            writeln!(java.stdin.as_ref().unwrap(), "dead").unwrap();
        }
    }
    assert!(java.wait().unwrap().success());
    assert!(!cluster.node(sequencer).is_running());
}

/// Each command, and a part of what it must print.
const BEFORE_THE_KILL: &[(&str, &str)] = &[
    ("create /app config", "Created /app"),
    ("create -s /app/job- x", "Created /app/job-0000000000"),
    ("create -e /app/me", "Created /app/me"),
    ("create -c /box", "Created /box"),
    ("create -t 600000 /brief", "Created /brief"),
    ("create /app", "Node already exists: /app"),
    ("set -s -v 0 /app newer", "dataVersion = 1"),
    ("set -v 0 /app older", "version No is not valid"),
    ("ls -R /app", "/app/job-0000000000"),
    ("getAllChildrenNumber /app", "2"),
    ("addauth digest ada:secret\nwhoami", "digest: ada"),
    ("setAcl /brief auth::cdrwa\ngetAcl /brief", "'digest,'ada:"),
    ("delete /app", "Node not empty: /app"),
    ("sync /", "Sync is OK"),
    ("addWatch /box\nget -w /app", "newer"),
];
const AFTER_THE_KILL: &[(&str, &str)] = &[
    ("getEphemerals /", "[/app/me]"),
    ("set /app newest", "type:NodeDataChanged path:/app"),
    ("create /box/item", "type:NodeCreated path:/box/item"),
    ("stat /brief", "numChildren = 0"),
    ("deleteall /app\nls /", "[box, brief, zookeeper]"),
];

#[test]
fn zk_cli_works_and_keeps_its_session_and_watches_when_its_node_is_killed() {
    let mut cluster = start(5, &[]);
    let (_, frontends) = sequencer_and_frontends(&cluster);
    let (output, printing) = std::io::pipe().unwrap();
    let mut shell = Command::new(installed(ZK_CLI.into()))
        .args(["-timeout", "40000", "-server", &frontends.join(",")])
        .env("CLIENT_JVMFLAGS", LIGHT_JVM.join(" "))
        .stdin(Stdio::piped())
        .stdout(printing.try_clone().unwrap())
        .stderr(printing)
        .spawn()
        .unwrap();
    let (heard, lines) = std::sync::mpsc::channel();
    std::thread::spawn(move || BufReader::new(output).lines().try_for_each(|it| heard.send(it)));
    let expect = |part: &str| loop {
        let line = lines.recv_timeout(std::time::Duration::from_secs(90));
        let line = line.unwrap_or_else(|_| panic!("zkCli.sh did not print {part:?}")).unwrap();
        println!("{line}");
        if line.contains(part) {
            break;
        }
    };
    let converse = |script: &[(&str, &str)]| {
        for (command, part) in script {
            writeln!(shell.stdin.as_ref().unwrap(), "{command}").unwrap();
            expect(part);
        }
    };

    expect("state:SyncConnected");
    converse(BEFORE_THE_KILL);
    let has_the_client = |&node: &NodeId| {
        let metrics = cluster.admin_at(node).get_text("/metrics").unwrap();
        metrics.lines().any(|line| line.contains("namespace_connections{") && line.ends_with(" 1"))
    };
    let its_node = cluster.ids().into_iter().find(has_the_client).unwrap();
    cluster.kill(its_node);
    expect("state:SyncConnected");
    converse(AFTER_THE_KILL);
    drop(shell.stdin.take());
    shell.wait().unwrap();
}
