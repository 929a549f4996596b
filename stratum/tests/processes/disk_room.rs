//! What is refused for want of disk space. A reserve larger than any disk stands for a full one.
//! The scenario `disk-budget` fills real ones.

use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use stratum_types::NodeId;

use super::{complaint, config, printed, start, stratum};

fn leave_no_room(cluster: &mut ScratchCluster, node: NodeId) {
    let mut config = config(cluster, node);
    config.tuning.disk_reserve_mib = Some(1 << 36);
    config.write(&cluster.folder().join(format!("{node}.toml"))).unwrap();
    cluster.restart(node).unwrap();
    cluster.await_healthy().unwrap();
}

fn await_status(cluster: &ScratchCluster, words: &str) {
    let status = || stratum(cluster, &["status"]).output().unwrap().stdout;
    assert!(comes_true(|| String::from_utf8_lossy(&status()).contains(words)), "{words}");
}

#[test]
fn an_operator_is_told_why_a_move_a_drain_or_another_replica_will_not_fit() {
    let mut cluster = start(6, &["--shards", "1"]);
    leave_no_room(&mut cluster, NodeId(6));
    for command in ["shard move s1 n2 n3 n4 n5 n6", "shard replicas s1 6", "node drain n1"] {
        let said = complaint(&cluster, &Vec::from_iter(command.split(' ')));
        assert!(said.contains("n6 has no room on its disk for a copy of s1"), "{command}: {said}");
    }
}

#[test]
fn a_bare_log_is_refused_too_and_the_metrics_say_so() {
    let mut cluster = start(1, &[]);
    printed(&cluster, &["log", "create", "events"]);
    leave_no_room(&mut cluster, NodeId(1));
    await_status(&cluster, "2 shards are out of disk space");
    let said = complaint(&cluster, &["log", "append", "events", "a"]);
    assert!(said.contains("out of disk space on n1"), "{said}");
    let metrics = cluster.admin().get_text("/metrics").unwrap();
    assert!(metrics.contains("stratum_shards_disk_full{} 2"), "{metrics}");
}
