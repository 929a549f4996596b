//! Removing nodes, and naming them.

use std::fs;
use std::net::TcpListener;

use stratum_cluster::Member;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use stratum_types::NodeId;

use super::installing::insist;
use crate::members::{join, join_command, spare_host};
use crate::{complaint, start, stratum};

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
    let first = cluster.node(N1).http.clone();
    let itself = ["node", "remove", "n1", "--node", &first];
    assert!(comes_true(|| complaint(&cluster, &itself).contains("n1 still holds data")));

    cluster.kill(NodeId(7));
    await_lost(&cluster, 1);
    run(&cluster, "node drain n7");
    await_lost(&cluster, 0);
    run(&cluster, "node remove n7");
    run(&cluster, "node drain n1");
    assert!(comes_true(|| complaint(&cluster, &itself).contains("n1 is running")));
    cluster.kill(N1);
    run(&cluster, "node remove n1");
    run(&cluster, "node remove n1");
    await_members(&cluster, &[2, 3, 4, 5, 6]);
    await_lost(&cluster, 0);
    assert!(run(&cluster, "status --check").contains("5 of 5 answer"));

    cluster.kill(N2);
    assert!(comes_true(
        || complaint(&cluster, &["node", "remove", "n2"]).contains("n2 still holds data")
    ));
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
    assert!(comes_true(|| insist(stratum(&cluster, &["node", "list"])).contains("east-6")));
    drop(east);
    assert!(comes_true(|| complaint(&cluster, &["node", "drain", "west-6"]).contains("no west-6")));

    let [old, new] = [6, 7].map(|machine| spare_host(&cluster, machine));
    fs::write(&config, text().replace("east-6", "west-6").replace(&old, &new)).unwrap();
    let said = complaint(&cluster, &["node", "--config", config.to_str().unwrap()]);
    assert!(said.contains("the ID n6 belongs to east-6"), "{said}");
}

#[test]
fn a_join_that_cannot_work_leaves_no_node() {
    let cluster = start(5, &[]);
    let refusal = |options: &[&str]| {
        String::from_utf8(join_command(&cluster, 6, options).output().unwrap().stderr).unwrap()
    };
    let nowhere = cluster.folder().join("missing/m6.toml");
    assert!(
        refusal(&["--config", nowhere.to_str().unwrap()]).contains("another file with --config")
    );
    let data = cluster.folder().join("m6");
    fs::remove_dir(&data).and_then(|()| fs::write(&data, "")).unwrap();
    assert!(refusal(&[]).contains("cannot write in"));
    let table_port = cluster.node(N1).table.rsplit_once(':').unwrap().1;
    let _taken = TcpListener::bind(format!("{}:{table_port}", spare_host(&cluster, 6))).unwrap();
    assert!(refusal(&[]).contains("cannot listen on"));
    await_members(&cluster, &[1, 2, 3, 4, 5]);
}
