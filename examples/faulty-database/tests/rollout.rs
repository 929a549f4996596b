//! Bringing a new database into a cluster that runs, one node at a time.

use std::process::Command;

use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_types::NodeId;

const PROGRAM: &str = env!("CARGO_BIN_EXE_faulty");

#[test]
fn a_database_takes_commands_only_once_every_replica_has_it() {
    let mut cluster = ScratchCluster::start(PROGRAM, 3, &[]).unwrap();
    let [n1, n2, n3] = [1, 2, 3].map(NodeId);
    let (frontend, old_build) = (cluster.frontend(n1), [("WITHOUT_DATABASE", "1".as_ref())]);
    let add = || frontend.post::<u64>("/count", &"add");
    let assert_refused_for = |node| {
        let why = format!("{node} runs a build without");
        assert!(comes_true(|| add().unwrap_err().to_string().contains(&why)));
    };
    for node in [n2, n3] {
        cluster.restart_with(node, &old_build).unwrap();
    }
    cluster.await_healthy().unwrap();
    cluster.restart(n1).unwrap();
    assert_refused_for(n2);

    cluster.restart(n2).unwrap();
    cluster.await_healthy().unwrap();
    cluster.kill(n3);
    assert_refused_for(n3);

    // A node that is down holds up nothing that its build had.
    cluster.restart(n3).unwrap();
    cluster.await_healthy().unwrap();
    cluster.kill(n2);
    cluster.restart(n1).unwrap();
    eventually(add).unwrap();

    // Nor does one that goes back, once the database is in use. It stops by itself.
    cluster.restart_with(n2, &old_build).unwrap();
    let health = || cluster.admin_at(n2).get_text("/healthz");
    assert!(comes_true(|| health().is_err_and(|it| it.to_string().contains("upgrade this node"))));
    cluster.restart(n1).unwrap();
    eventually(add).unwrap();
}

#[test]
fn a_shard_is_not_moved_to_a_node_whose_build_lacks_its_database() {
    let mut cluster = ScratchCluster::start(PROGRAM, 7, &["--shards", "1"]).unwrap();
    let servers = |cluster: &ScratchCluster| {
        eventually(|| cluster.status()).unwrap().shards.remove(0).status.log_servers
    };
    let run = |cluster: &ScratchCluster, words: String| {
        let mut command = Command::new(PROGRAM);
        let output = command
            .args(words.split(' '))
            .arg("--cluster")
            .arg(cluster.file_path())
            .output()
            .unwrap();
        if output.status.success() {
            Ok(())
        } else {
            Err(String::from_utf8(output.stderr).unwrap())
        }
    };
    let before = servers(&cluster);
    let lacking = cluster.ids().into_iter().find(|it| !before.contains(it)).unwrap();
    eventually(|| cluster.frontend(before[0]).post::<u64>("/count", &"add")).unwrap();
    cluster.restart_with(lacking, &[("WITHOUT_DATABASE", "1".as_ref())]).unwrap();
    cluster.await_healthy().unwrap();

    // Too few nodes are named, so nothing moves until the map knows of that build.
    let why = format!("{lacking} runs a build without");
    let is_refused = |words| run(&cluster, words).is_err_and(|it| it.contains(&why));
    assert!(comes_true(|| is_refused(format!("shard move s1 {lacking}"))));
    assert!(comes_true(|| is_refused("shard replicas s1 7".into())));
    assert!(comes_true(|| run(&cluster, format!("node drain {}", before[0])).is_ok()));
    assert!(!servers(&cluster).contains(&lacking));
    assert!(comes_true(|| is_refused(format!("node drain {}", before[1]))));
}
