//! The Python client, installed as its users would, against real clusters.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use stratum_lab::scratch_cluster::ScratchCluster;
use stratum_types::NodeId;

use crate::{printed, start};

const CLIENT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../clients/python");

/// An environment with the client as it is now.
static ENVIRONMENT: LazyLock<PathBuf> = LazyLock::new(|| {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("python");
    if !folder.join("bin/pip").exists() {
        run(Command::new("python3").args(["-m", "venv"]).arg(&folder));
    }
    let mut pip = Command::new(folder.join("bin/python"));
    run(pip.args(["-m", "pip", "install", "--quiet", &format!("{CLIENT}[check]")]));
    folder
});

fn run(command: &mut Command) {
    let output = command.output().expect("Python is missing; run `scripts/setup test`");
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{command:?}:\n{said}");
}

fn python() -> Command {
    let mut command = Command::new(ENVIRONMENT.join("bin/python"));
    command.arg("-B").current_dir(CLIENT);
    command
}

fn python_for(cluster: &ScratchCluster) -> Command {
    let nodes = Vec::from_iter(cluster.file.nodes.iter().map(|node| node.table.as_str()));
    let mut command = python();
    command.env("STRATUM_NODES", nodes.join(","));
    command.envs(cluster.file.certs.iter().map(|certs| ("STRATUM_CERTS", certs)));
    command
}

#[test]
fn the_examples_run_and_everything_passes_the_type_checker() {
    let cluster = start(1, &[]);
    let mypy = |arguments: &[&str]| {
        let cache = ENVIRONMENT.join("mypy");
        run(python().args(["-m", "mypy", "--cache-dir"]).arg(cache).args(arguments));
    };
    mypy(&["--package", "stratum"]);
    mypy(&["tests"]);
    for guide in ["README.md", "../../docs/tables.md"] {
        let guide = fs::read_to_string(Path::new(CLIENT).join(guide)).unwrap();
        let blocks = guide.split("```python\n").skip(1).map(|it| it.split_once("```").unwrap().0);
        let script = String::from_iter(blocks);
        assert!(script.contains("assert"));
        mypy(&["-c", &script]);
        run(python_for(&cluster).args(["-c", &script]));
    }
}

#[test]
fn every_call_works_over_tls() {
    let cluster = start(1, &["--tls"]);
    let certs = cluster.file.certs.as_ref().unwrap().to_str().unwrap();
    printed(&cluster, &["certs", "client", "stranger", "--certs", certs]);
    run(python_for(&cluster).arg("tests/calls.py"));
}

#[test]
fn a_write_in_doubt_is_never_said_to_have_changed_nothing() {
    run(python().arg("tests/doubt.py"));
}

#[test]
fn failing_calls_reach_other_nodes_only_slowly() {
    run(python().arg("tests/contacts.py"));
}

/// The script says what is to be done to which node, and waits for an answer.
#[test]
fn it_counts_and_watches_exactly_while_nodes_are_killed_and_paused() {
    let mut cluster = start(3, &["--shards", "2"]);
    let mut counting = python_for(&cluster);
    counting.arg("tests/counting.py").stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut script = counting.spawn().unwrap();
    let mut answers = script.stdin.take().unwrap();
    for order in BufReader::new(script.stdout.take().unwrap()).lines().map(Result::unwrap) {
        let (fault, node) = order.split_once(' ').unwrap();
        let node = NodeId(node.parse().unwrap());
        match fault {
            "kill" => cluster.kill(node),
            "restart" => cluster.restart(node).and_then(|()| cluster.await_healthy()).unwrap(),
            "pause" => cluster.pause(node),
            "resume" => cluster.resume(node),
            _ => panic!("the script asks for {order}"),
        }
        writeln!(answers).unwrap();
    }
    assert!(script.wait().unwrap().success(), "see what the script printed");
}
