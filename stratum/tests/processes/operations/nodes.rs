//! Removing nodes, naming them, and reloading their configs.

use std::fs;

use rustix::process::Signal;
use stratum::node::http::Status;
use stratum_cluster::Member;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use stratum_types::NodeId;

use super::installing::insist;
use crate::members::{join, spare_host};
use crate::{await_in_log, complaint, start, stratum};

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);

fn await_members(cluster: &ScratchCluster, expected: &[u32]) {
    let ids = || {
        let members = cluster.admin().get::<Vec<Member>>("/v1/nodes").unwrap_or_default();
        Vec::from_iter(members.iter().map(|member| member.id.0))
    };
    assert!(comes_true(|| ids() == expected), "{:?}", ids());
}

#[test]
fn a_stopped_node_is_removed_and_joins_anew_if_it_starts_again() {
    let tuning = "flush_every='200ms',replace_after='2s'";
    let mut cluster = start(7, &["--shards", "1", "--tune", tuning]);
    let run = |cluster: &ScratchCluster, line: &str| {
        insist(stratum(cluster, &Vec::from_iter(line.split(' '))))
    };
    let await_lost = |cluster: &ScratchCluster, count: usize| {
        let says_so = |line: &str| {
            line.starts_with("stratum_cluster_nodes_lost") && line.ends_with(&format!(" {count}"))
        };
        let metrics = || cluster.admin().get_text("/metrics").unwrap_or_default();
        assert!(comes_true(|| metrics().lines().any(says_so)), "not {count}: {}", metrics());
    };
    run(&cluster, "ns set /colour blue");
    assert!(comes_true(
        || complaint(&cluster, &["node", "remove", "n9"]).contains("there is no n9")
    ));
    let itself = ["node", "remove", "n1", "--node", &cluster.node(N1).http];
    assert!(comes_true(|| complaint(&cluster, &itself).contains("n1 is running")));

    cluster.kill(NodeId(7));
    await_lost(&cluster, 1);
    run(&cluster, "node remove n7");
    cluster.kill(N1);
    run(&cluster, "node remove n1");
    run(&cluster, "node remove n1");
    await_members(&cluster, &[2, 3, 4, 5, 6]);
    await_lost(&cluster, 0);
    assert!(run(&cluster, "status --check").contains("5 of 5 answer"));

    cluster.kill(N2);
    assert!(
        comes_true(|| complaint(&cluster, &["node", "remove", "n2"]).contains("needs 5 nodes"))
    );
    cluster.restart(N2).unwrap();
    cluster.restart(N1).unwrap();
    await_members(&cluster, &[1, 2, 3, 4, 5, 6]);
    assert!(comes_true(|| cluster.admin_at(N1).get_text("/healthz").is_ok()));
    let _joined = join(&cluster, 8, &[]);
    await_members(&cluster, &[1, 2, 3, 4, 5, 6, 8]);
    assert!(run(&cluster, "ns get /colour").contains("blue"));
}

#[test]
fn a_name_does_not_pass_for_another_with_the_same_number() {
    let cluster = start(5, &[]);
    let east = join(&cluster, 6, &["--id", "east-6"]);
    let config = cluster.folder().join("m6.toml");
    let text = || fs::read_to_string(&config).unwrap_or_default();
    assert!(comes_true(|| text().contains("node = \"east-6\"")), "{}", text());
    drop(east);
    assert!(comes_true(|| complaint(&cluster, &["node", "drain", "west-6"]).contains("no west-6")));

    let [old, new] = [6, 7].map(|machine| spare_host(&cluster, machine));
    fs::write(&config, text().replace("east-6", "west-6").replace(&old, &new)).unwrap();
    let said = complaint(&cluster, &["node", "--config", config.to_str().unwrap()]);
    assert!(said.contains("the ID n6 belongs to east-6"), "{said}");
}

#[test]
fn sighup_applies_what_it_can_and_outlives_a_bad_config() {
    let mut cluster = start(6, &["--shards", "1", "--tune", "replace_after='1h'"]);
    let path = cluster.folder().join("n1.toml");
    let good = fs::read_to_string(&path).unwrap();
    fs::write(&path, "nonsense").unwrap();
    cluster.node(N1).signal(Signal::HUP);
    await_in_log(&cluster, N1, "keeping the old settings");

    let changed = good.replace("replace_after = \"1h\"", "replace_after = \"7h\"");
    fs::write(&path, changed.replace("flush_every = \"10s\"", "flush_every = \"9s\"")).unwrap();
    cluster.node(N1).signal(Signal::HUP);
    await_in_log(&cluster, N1, "and changed: replace_after\n");
    await_in_log(&cluster, N1, "need a restart: flush_every\n");
    cluster.kill(N2);
    let status = || format!("{:?}", cluster.admin_at(N1).get::<Status>("/v1/status"));
    assert!(comes_true(|| status().contains("has been down for 7h")), "{}", status());
}
