//! `stratum up`, `stratum node` and the HTTP endpoints, with good input and bad.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::ensure;
use rustix::process::{Pid, Signal};
use stratum::node::config::{Config, Port};
use stratum::node::http::Seal;
use stratum_client::Client;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_types::NodeId;

use crate::{await_in_log, complaint, config, printed, start, stratum};

const N1: NodeId = NodeId(1);

fn config_path(cluster: &ScratchCluster, node: NodeId) -> String {
    cluster.node(node).argv[3].clone()
}

#[test]
fn one_node_uses_the_local_loglet_and_comes_back() {
    let mut cluster = start(1, &[]);
    printed(&cluster, &["shard", "seal", "s1"]);
    cluster.restart_all().unwrap();
    assert!(printed(&cluster, &["status"]).contains("is local on n1"));
    cluster.verify().unwrap();
}

#[test]
fn a_new_cluster_stores_its_rows_with_checksums() {
    let cluster = start(1, &["--tune", "flush_every='200ms'"]);
    printed(&cluster, &["table", "--timeout", "120", "create", "hosts"]);
    let mut search = std::process::Command::new("grep");
    search.args(["-rq", "--include=*.sst", "trailer tag"]).arg(cluster.folder());
    assert!(comes_true(|| search.status().unwrap().success()), "no store has drawn a tag");
}

#[test]
fn a_shard_is_sealed_through_a_stranger_and_moved_to_other_nodes() {
    let cluster = start(7, &["--shards", "1"]);
    let before = cluster.status().unwrap().shards.remove(0).status;
    cluster.admin_at(NodeId(7)).post::<()>("/v1/shards/s1/seal", &Seal::default()).unwrap();
    assert!(complaint(&cluster, &["shard", "move", "s1", "n6,n7"]).contains("name 5 nodes"));
    assert!(complaint(&cluster, &["shard", "seal", "s9"]).contains("no shard s9"));
    printed(&cluster, &["shard", "move", "s1", "n3,n4,n5,n6,n7"]);
    eventually(|| {
        let after = cluster.status()?.shards.remove(0).status;
        let replicas: Vec<_> = after.replicas.iter().map(|replica| replica.node).collect();
        ensure!(after.segment >= before.segment + 2 && replicas == after.log_servers, "{after:?}");
        ensure!(replicas == [3, 4, 5, 6, 7].map(NodeId));
        Ok(())
    })
    .unwrap();
    cluster.verify().unwrap();
    assert!(cluster.admin().get_text("/metrics").unwrap().contains("stratum_log_seals_total"));
}

#[test]
fn wiped_nodes_rejoin_but_never_found_a_cluster() {
    let mut cluster = start(5, &[]);
    for node in [N1, NodeId(2)] {
        cluster.wipe(node).unwrap();
        cluster.restart(node).unwrap();
    }
    cluster.await_healthy().unwrap();
    cluster.verify().unwrap();

    cluster.ids().into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.ids().into_iter().for_each(|node| cluster.restart(node).unwrap());
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(eventually(|| cluster.status()).unwrap().shards.is_empty());
}

#[test]
fn a_second_process_and_a_mistyped_key_are_refused() {
    let cluster = start(1, &[]);
    let path = config_path(&cluster, N1);
    assert!(complaint(&cluster, &["node", "--config", &path]).contains("another process is using"));

    let mistyped = format!("{path}.mistyped");
    fs::write(&mistyped, fs::read_to_string(&path).unwrap().replace("lease_term", "least_term"))
        .unwrap();
    assert!(
        complaint(&cluster, &["node", "--config", &mistyped])
            .contains("unknown field `least_term`")
    );

    let dir = cluster.folder().to_str().unwrap();
    assert!(complaint(&cluster, &["up", "--dir", dir]).contains("another `stratum up`"));
    cluster.await_healthy().unwrap();
}

/// Whether its node ends before the other cluster has answered is a race. This node never ends,
/// since its config is a pipe that `up` has already emptied.
#[test]
fn up_does_not_take_another_cluster_on_its_ports_for_its_own() {
    let cluster = start(1, &[]);
    let dir = cluster.folder().join("second");
    fs::create_dir(&dir).unwrap();
    let pipe = dir.join("n1.toml");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut up = stratum(&cluster, &["up", "--nodes", "1", "--dir", dir.to_str().unwrap()]);
    let said = fs::File::create(dir.join("said")).unwrap();
    let mut up = up.stdout(said.try_clone().unwrap()).stderr(said).spawn().unwrap();
    let second = Config { data: dir.join("n1"), ..config(&cluster, N1) };
    fs::write(&pipe, toml::to_string(&second).unwrap()).unwrap();
    let said = || fs::read_to_string(dir.join("said")).unwrap();
    let has_spoken = comes_true(|| said().contains("has its port") || said().contains("is up"));
    rustix::process::kill_process(Pid::from_child(&up), Signal::TERM).unwrap();
    up.wait().unwrap();
    assert!(has_spoken && !said().contains("is up") && !dir.join("founded").exists(), "{}", said());
}

#[test]
fn garbage_and_a_node_of_another_cluster_are_turned_away() {
    let cluster = start(3, &[]);
    let ours = config(&cluster, N1);
    for port in [Port::Http, Port::Table, Port::ZooKeeper, Port::Peer] {
        let mut stream = eventually(|| Ok(TcpStream::connect(ours.address(port))?)).unwrap();
        let _ = stream.write_all(&[0xfe; 4096]);
        let _ = stream.read_to_end(&mut Vec::new());
    }
    await_in_log(&cluster, N1, "Stratum's port for peers");

    let (data, path) = (cluster.folder().join("stranger"), cluster.folder().join("stranger.toml"));
    let theirs =
        Config { cluster: "another".into(), node: NodeId(2), data, port: ours.port + 5, ..ours };
    fs::write(&path, toml::to_string(&theirs).unwrap()).unwrap();
    let mut command = stratum(&cluster, &["node", "--config", path.to_str().unwrap()]);
    let mut stranger = command.stderr(std::process::Stdio::null()).spawn().unwrap();
    await_in_log(&cluster, N1, "belongs to cluster \"another\"");
    stranger.kill().and_then(|()| stranger.wait()).unwrap();
    cluster.await_healthy().unwrap();
}

#[test]
fn a_flood_of_connections_leaves_a_node_the_files_that_it_needs() {
    stratum::node::allow_all_open_files();
    let mut cluster = start(1, &["--tune", "flush_every=\"100ms\""]);
    printed(&cluster, &["table", "create", "t"]);
    cluster.kill(N1);
    let mut node = std::process::Command::new("sh");
    node.args(["-c", r#"ulimit -n 640 && exec "$@""#, "sh"]).args(&cluster.node(N1).argv);
    let node = KillOnDrop(node.stderr(std::process::Stdio::null()).spawn().unwrap());
    cluster.await_healthy().unwrap();

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let table = runtime
        .block_on(async { Client::new([cluster.node(N1).table.clone()]).unwrap().table("t") });
    let add = || runtime.block_on(table.add(("p", "s"), "n", 1)).unwrap();
    add();
    let flood: Vec<_> =
        (0..800).map(|_| TcpStream::connect(&cluster.node(N1).table).unwrap()).collect();
    // Each flush makes a file.
    for _ in 0..10 {
        add();
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    assert_eq!(cluster.admin().get_text("/healthz").unwrap(), "ok\n");
    drop((flood, node));
}

pub struct KillOnDrop(pub std::process::Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
