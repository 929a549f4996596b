//! A cluster with TLS, and those who should not get into it.

mod audit;
mod certificates;
mod console;
mod floods;
mod passwords;
mod quotas;
mod rights;
mod secrets;
mod top;

use std::path::PathBuf;
use std::process::{Command, Output};

use stratum::node::config::Port;
use stratum_lab::scratch_cluster::ScratchCluster;
use stratum_tls::{Dialer, Files};
use stratum_types::NodeId;

use crate::{await_in_log, config, printed, stratum};

const N1: NodeId = NodeId(1);

fn certs(cluster: &ScratchCluster) -> PathBuf {
    cluster.folder().join("certs")
}

fn dialer(cluster: &ScratchCluster, name: &str) -> Dialer {
    Dialer::with_tls(Files::in_folder(&certs(cluster), name)).unwrap()
}

/// Runs `stratum certs` on the cluster's own authority.
fn run_certs(cluster: &ScratchCluster, words: &str) {
    run(cluster, &format!("certs {words} --certs {}", certs(cluster).display()));
}

fn run(cluster: &ScratchCluster, words: &str) -> String {
    printed(cluster, &Vec::from_iter(words.split(' ')))
}

/// What a command prints, or else what it complains of.
fn attempt(cluster: &ScratchCluster, client: &str, words: &str) -> Result<String, String> {
    let mut command = match words.strip_prefix("etcdctl ") {
        Some(words) => etcdctl(cluster, client, words),
        None => stratum(cluster, &Vec::from_iter(words.split(' '))),
    };
    let Output { status, stdout, stderr } = command.env("STRATUM_AS", client).output().unwrap();
    let text = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).into_owned();
    if status.success() { Ok(text(stdout)) } else { Err(text(stdout) + &text(stderr)) }
}

fn etcdctl(cluster: &ScratchCluster, client: &str, words: &str) -> Command {
    let Files { ca, cert, key, .. } = Files::in_folder(&certs(cluster), client);
    let endpoint = format!("https://{}", config(cluster, N1).address(Port::Etcd));
    let mut command = crate::etcdctl(&endpoint);
    command.arg("--cacert").arg(ca).arg("--cert").arg(cert).arg("--key").arg(key);
    command.args(words.split(' '));
    command
}

/// Restarts the node from a shell that has first run `command`.
fn restart_after(cluster: &mut ScratchCluster, command: &str) {
    cluster.kill(N1);
    let argv = cluster.node(N1).argv.clone();
    let shell = ["sh", "-c", &format!(r#"{command} && exec "$@""#), "sh"].map(String::from);
    cluster.file.nodes[0].argv = [&shell[..], &argv].concat();
    cluster.restart(N1).unwrap();
    // It is known by its command line.
    cluster.file.nodes[0].argv = argv;
    cluster.file.write(&cluster.file_path()).unwrap();
    cluster.await_healthy().unwrap();
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

#[test]
fn every_command_in_the_guide_runs() {
    let cluster = crate::start(1, &["--tls"]);
    std::os::unix::fs::symlink(cluster.folder(), cluster.folder().join(".stratum")).unwrap();
    let guide = include_str!("../../../../docs/security.md");
    for words in guide.lines().filter_map(|line| line.strip_prefix("stratum ")) {
        let mut command = stratum(&cluster, &Vec::from_iter(words.split(' ')));
        let output = command.current_dir(cluster.folder()).output().unwrap();
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
    }
}
