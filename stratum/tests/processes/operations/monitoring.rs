//! What monitoring that was made for etcd or ZooKeeper finds here.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Result, ensure};
use stratum::admin_client::AdminClient;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_types::NodeId;

use crate::kv::Running;
use crate::{etcdctl, start, stratum};

type Figures = BTreeMap<String, f64>;

fn figures(page: &str) -> Figures {
    let pairs = page.lines().filter_map(|line| line.rsplit_once([' ', '\t']));
    pairs.filter_map(|(name, value)| Some((name.into(), value.parse().ok()?))).collect()
}

fn etcd_page(cluster: &ScratchCluster, node: NodeId) -> String {
    let port = AdminClient::new(Vec::from_iter(cluster.node(node).etcd.clone()), &cluster.dialer());
    eventually(|| port.get_text("/metrics")).unwrap()
}

fn mntr(cluster: &ScratchCluster, node: NodeId) -> Result<Figures> {
    let mut connection = TcpStream::connect(cluster.node(node).zookeeper.as_ref().unwrap())?;
    let mut page = String::new();
    connection.write_all(b"mntr")?;
    connection.read_to_string(&mut page)?;
    Ok(figures(&page))
}

/// The figures of the first of `nodes` that has this one.
fn found_at(
    nodes: &[NodeId],
    read: impl Fn(NodeId) -> Figures,
    figure: (&str, f64),
) -> (NodeId, Figures) {
    let has_it = |(_, all): &(NodeId, Figures)| all.get(figure.0) == Some(&figure.1);
    let find = || nodes.iter().map(|&node| (node, read(node))).find(has_it);
    eventually(|| find().ok_or_else(|| anyhow::anyhow!("no node has {figure:?}"))).unwrap()
}

#[test]
fn etcds_metrics_follow_calls_streams_the_size_and_the_leader() {
    let mut cluster = start(3, &[]);
    let (ids, node) = (cluster.ids(), cluster.ids()[0]);
    let address = cluster.node(node).etcd.clone().unwrap();
    let run = |words: &[&str]| Running::start(etcdctl(&address).args(words));
    let await_figure = |name: &str, holds: fn(f64) -> bool| {
        let holding = || {
            let found = figures(&etcd_page(&cluster, node)).get(name).copied();
            ensure!(found.is_some_and(holds), "{name} is {found:?}");
            Ok(())
        };
        eventually(holding).unwrap();
    };
    eventually(|| run(&["put", "key", &"v".repeat(10_000)]).finish()).unwrap();
    let put = r#"grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary""#;
    await_figure(&format!(r#"grpc_server_handled_total{{grpc_code="OK",{put}}}"#), |it| it == 1.0);
    await_figure("etcd_mvcc_db_total_size_in_bytes", |it| it > 10_000.0);
    await_figure("etcd_server_quota_backend_bytes", |it| it > 1e6);
    await_figure("etcd_network_client_grpc_received_bytes_total", |it| it > 10_000.0);
    await_figure("etcd_disk_wal_fsync_duration_seconds_count{}", |it| it > 0.0);
    await_figure("etcd_server_proposals_pending", |it| it == 0.0);

    let watch = r#"grpc_method="Watch",grpc_service="etcdserverpb.Watch",grpc_type="bidi_stream""#;
    let watcher = run(&["watch", "key", "--rev", "1"]);
    await_figure("etcd_network_client_grpc_sent_bytes_total", |it| it > 10_000.0);
    await_figure(&format!("grpc_server_started_total{{{watch}}}"), |it| it >= 1.0);
    let open_watches = || {
        let all = figures(&etcd_page(&cluster, node)).into_iter().filter(|it| it.0.contains(watch));
        all.map(|(name, count)| if name.contains("started") { count } else { -count }).sum::<f64>()
    };
    assert!(comes_true(|| open_watches() == 1.0));
    drop(watcher);
    assert!(comes_true(|| open_watches() == 0.0));

    let path = cluster.folder().join("metrics");
    fs::write(&path, etcd_page(&cluster, node)).unwrap();
    let mut check = std::process::Command::new("promtool");
    let checked = check.args(["check", "metrics"]).stdin(File::open(path).unwrap()).output();
    // It finds fault with etcd's own names of two gauges, and with nothing else.
    let complaints = String::from_utf8(checked.unwrap().stderr).unwrap();
    assert!(complaints.lines().all(|it| it.starts_with("etcd_server_proposals_")), "{complaints}");

    let leads = ("etcd_server_is_leader", 1.0);
    let (first, _) = found_at(&ids, |it| figures(&etcd_page(&cluster, it)), leads);
    cluster.kill(first);
    let others = Vec::from_iter(ids.iter().copied().filter(|&it| it != first));
    let (second, _) = found_at(&others, |it| figures(&etcd_page(&cluster, it)), leads);
    let changes = "etcd_server_leader_changes_seen_total";
    assert!(comes_true(|| figures(&etcd_page(&cluster, second)).get(changes) >= Some(&2.0)));
    cluster.kill(others.iter().copied().find(|&it| it != second).unwrap());
    found_at(&[second], |it| figures(&etcd_page(&cluster, it)), ("etcd_server_has_leader", 0.0));
}

#[test]
fn mntr_tells_of_the_data_the_process_and_the_followers() {
    let mut cluster = start(3, &[]);
    let (ids, data) = (cluster.ids(), "d".repeat(100_000));
    assert!(comes_true(|| stratum(&cluster, &["ns", "set", "/a", &data])
        .status()
        .unwrap()
        .success()));
    let read = |cluster: &ScratchCluster, node| mntr(cluster, node).unwrap_or_default();
    let (leader, all) = found_at(&ids, |it| read(&cluster, it), ("zk_synced_followers", 2.0));
    assert_eq!((all["zk_followers"], all["zk_quorum_size"]), (2.0, 3.0));
    assert!(all["zk_uptime"] > 0.0);
    assert!(
        (10.0..all["zk_max_file_descriptor_count"]).contains(&all["zk_open_file_descriptor_count"])
    );
    for &node in &ids {
        let size = || read(&cluster, node).get("zk_approximate_data_size").copied();
        assert!(comes_true(|| size().is_some_and(|it| (100_000.0..102_000.0).contains(&it))));
    }
    cluster.kill(ids.iter().copied().find(|&it| it != leader).unwrap());
    found_at(&ids, |it| read(&cluster, it), ("zk_synced_followers", 1.0));
}
