//! The Python client, installed as its users would, against real clusters.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use super::{run, start_with_stranger, variables};
use crate::start;

const CLIENT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../clients/python");

/// An environment with the client as it is now, and the newest protobuf.
static ENVIRONMENT: LazyLock<PathBuf> =
    LazyLock::new(|| install("python", &[&format!("{CLIENT}[check]")]));

fn install(environment: &str, packages: &[&str]) -> PathBuf {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(environment);
    if !folder.join("bin/pip").exists() {
        run(Command::new("python3").args(["-m", "venv"]).arg(&folder));
    }
    run(python_in(&folder).args(["-m", "pip", "install", "--quiet"]).args(packages));
    folder
}

pub fn python() -> Command {
    python_in(&ENVIRONMENT)
}

fn python_in(environment: &Path) -> Command {
    let mut command = Command::new(environment.join("bin/python"));
    command.arg("-B").current_dir(CLIENT);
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
    for guide in [
        "README.md",
        "../../docs/tables.md",
        "../../docs/transactions.md",
        "../../docs/global-indexes.md",
    ] {
        let guide = fs::read_to_string(Path::new(CLIENT).join(guide)).unwrap();
        let blocks = guide.split("```python\n").skip(1).map(|it| it.split_once("```").unwrap().0);
        let script = String::from_iter(blocks);
        assert!(script.contains("assert"));
        mypy(&["-c", &script]);
        run(python().envs(variables(&cluster)).args(["-c", &script]));
    }
}

#[test]
fn every_call_works_over_tls() {
    let cluster = start_with_stranger();
    run(python().envs(variables(&cluster)).arg("tests/calls.py"));
}

#[test]
fn every_call_works_beside_protobuf_5_and_6() {
    for version in ["5.26.0", "6.30.0"] {
        let packages = [CLIENT, &format!("protobuf=={version}")];
        let environment = install(&format!("python-protobuf-{version}"), &packages);
        let cluster = start_with_stranger();
        run(python_in(&environment).envs(variables(&cluster)).arg("tests/calls.py"));
    }
}

#[test]
fn failing_calls_reach_other_nodes_only_slowly() {
    run(python().arg("tests/contacts.py"));
}
