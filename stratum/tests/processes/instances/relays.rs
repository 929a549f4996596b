//! Clients of nodes that have no replica.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use zookeeper_client::{Acl, Acls, AuthId, Client, CreateMode, Permission};

use super::*;
use crate::kv::{go_client, real_etcd};
use crate::start;

/// The replica that answers a new connection.
fn upstream(endpoint: &str) -> NodeId {
    NodeId(header(endpoint)["member_id"].as_u64().unwrap() as u32)
}

#[test]
fn a_client_with_one_address_keeps_its_lock_when_the_namespace_leaves_that_node() {
    let cluster = start(6, &[]);
    move_shard(&cluster, LogId(1), 1..=5);
    let (node, runtime) = (cluster.node(NodeId(1)), tokio::runtime::Runtime::new().unwrap());
    let port = node.zookeeper.as_ref().unwrap();
    let connector = Client::connector().with_session_timeout(Duration::from_secs(40));
    let client = runtime.block_on(connector.connect(port)).unwrap();
    // Nodes dial each other from addresses of their own.
    let only_from_here = [Acl::new(Permission::ALL, AuthId::new("ip", "127.0.0.1"))];
    let mode = CreateMode::Ephemeral.with_acls(Acls::new(&only_from_here));
    runtime.block_on(client.create("/lock", b"mine", &mode)).unwrap();

    move_shard(&cluster, LogId(1), 2..=6);
    let (data, stat) = eventually(|| {
        let metrics = cluster.admin_at(node.id).get_text("/metrics")?;
        let is_counted =
            |line: &str| line.contains("_connections{") && line.ends_with("gateway\"} 1");
        ensure!(metrics.lines().any(is_counted), "the client is not at the gateway yet");
        Ok(runtime.block_on(client.get_data("/lock"))?)
    })
    .unwrap();
    assert_eq!((&data[..], stat.ephemeral_owner), (&b"mine"[..], client.session_id().0));

    let (mut probe, mut answer) = (TcpStream::connect(port).unwrap(), String::new());
    probe.write_all(b"ruok").and_then(|()| probe.shutdown(Shutdown::Write)).unwrap();
    probe.read_to_string(&mut answer).unwrap();
    assert_eq!(answer, "imok");
    assert_ne!(upstream(node.etcd.as_ref().unwrap()), node.id);
}

#[test]
fn each_zone_has_a_short_list_of_gateways_that_serve() {
    let cluster = &start(8, &["--zones", "1"]);
    move_shard(cluster, LogId(1), 1..=5);
    let expected =
        [6, 7, 8].map(|it| cluster.node(NodeId(it)).zookeeper.clone().unwrap()).join(",");
    let is_listed = |line, text: &str| {
        eventually(|| {
            let printed = run(cluster, line);
            ensure!(printed.split_whitespace().eq(text.split(' ')), "{printed}");
            Ok(())
        })
    };
    is_listed("instance gateways", &format!("z1 {expected}")).unwrap();
    is_listed("instance gateways --zone z1", &expected).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        assert!(Client::connect(&expected).await.unwrap().check_stat("/").await.unwrap().is_some());
    });
    let for_etcd = [6, 7, 8].map(|it| cluster.node(NodeId(it)).etcd.clone().unwrap()).join(",");
    is_listed("instance gateways --etcd --zone z1", &for_etcd).unwrap();
    assert_refused(cluster, "instance gateways --zone moon", "no node is in the zone");
    assert_refused(cluster, "instance gateways absent", "there is no namespace");
}

#[test]
fn a_gateway_answers_as_etcd_does_and_serves_its_concurrency_package() {
    let cluster = start(6, &[]);
    move_shard(&cluster, LogId(1), 1..=5);
    let gateway = cluster.node(NodeId(6)).etcd.as_ref().unwrap();
    assert!(stratum_lab::scratch_cluster::comes_true(|| upstream(gateway) != NodeId(6)));
    let (theirs, _etcd) = real_etcd(&cluster);
    println!("{}", go_client(&["differential", gateway, &theirs, "1", "2000"]).finish().unwrap());
    go_client(&["recipes", gateway, "5"]).finish().unwrap();
    eventually(|| cluster.verify()).unwrap();
}

#[test]
fn a_relayed_watch_goes_on_though_its_replica_stays_paused() {
    let cluster = start(6, &[]);
    move_shard(&cluster, LogId(1), 1..=5);
    let relay = cluster.node(NodeId(6)).etcd.as_ref().unwrap();
    // With no pings of its own, the client cannot notice.
    let watching = "--keepalive-time=1h watch colour --rev 1";
    let mut watch = Running::start(crate::etcdctl(relay).args(words(watching)));
    etcdctl(relay, "put colour red");
    while watch.line().unwrap() != "red" {}
    cluster.pause(upstream(relay));
    etcdctl(relay, "put colour blue");
    let hearing = std::thread::spawn(move || while watch.line().unwrap() != "blue" {});
    assert!(stratum_lab::scratch_cluster::comes_true(|| hearing.is_finished()));
    hearing.join().unwrap();
}

#[test]
fn a_named_instances_histories_watches_and_leases_hold_through_relays_under_faults() {
    let mut cluster = start(7, &[]);
    let red = create(&cluster, "kv", "red", PORT);
    move_shard(&cluster, red.shard, 1..=5);
    let mut load = go_client(&["load", &[6, 7].map(|node| address(&red, node)).join(",")]);
    let mut let_it_go_on = || {
        load.say("\n");
        load.line().unwrap()
    };
    for (is_killed, is_relay) in [(true, false), (false, false), (true, true)] {
        let_it_go_on();
        let victim = if is_relay { NodeId(7) } else { upstream(address(&red, 6)) };
        if is_killed {
            cluster.kill(victim)
        } else {
            cluster.pause(victim)
        }
        let_it_go_on();
        if is_killed {
            cluster.restart(victim).unwrap()
        } else {
            cluster.resume(victim)
        }
        cluster.await_healthy().unwrap();
    }
    move_shard(&cluster, red.shard, 2..=6);
    let_it_go_on();
    println!("{}", load.finish().unwrap());
    eventually(|| cluster.verify()).unwrap();
}
