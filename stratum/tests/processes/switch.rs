//! `stratum log switch`. The scenario `switches` does it under load.

use std::process::Stdio;

use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_loglets::etcd::testing::ScratchEtcd;
use stratum_types::NodeId;

use crate::{complaint, printed, start, stratum};

fn table(cluster: &ScratchCluster, line: &str) -> String {
    printed(
        cluster,
        &Vec::from_iter(["table", "--timeout", "120"].into_iter().chain(line.split(' '))),
    )
}

/// Tries again, since etcd may be starting.
fn switch(cluster: &ScratchCluster, log: &str, to: &str) {
    eventually(|| {
        let output = stratum(cluster, &["log", "switch", log, to]).output()?;
        anyhow::ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    })
    .unwrap();
}

#[test]
fn one_log_goes_through_every_loglet_and_reads_as_one() {
    let mut cluster = start(1, &[]);
    let etcd = ScratchEtcd::start(cluster.folder()).unwrap();
    printed(&cluster, &["log", "create", "events"]);
    let kinds = ["local", "native", &etcd.kind(), "native", "local"];
    for kind in kinds {
        switch(&cluster, "events", kind);
        printed(&cluster, &["log", "append", "events", kind]);
    }
    cluster.restart(NodeId(1)).unwrap();
    cluster.await_healthy().unwrap();

    let expected = String::from_iter((0..).zip(kinds).map(|(at, kind)| format!("{at}\t{kind}\n")));
    assert_eq!(printed(&cluster, &["log", "follow", "events", "--to-tail"]), expected);
    let chain = printed(&cluster, &["log", "chain", "events"]);
    assert!(chain.contains(&format!("2 to 3, {}", etcd.kind())), "{chain}");
}

#[test]
fn a_switch_that_makes_no_sense_or_loses_copies_is_refused() {
    let cluster = start(3, &[]);
    let refusal = |line: &str| {
        complaint(&cluster, &Vec::from_iter(["log", "switch"].into_iter().chain(line.split(' '))))
    };
    assert!(refusal("s1 kafka").contains("is no loglet"));
    assert!(refusal("s1 etcd://no-port").contains("is no loglet"));
    assert!(refusal("s9 native").contains("there is no shard s9"));
    assert!(refusal("s1 local").contains("--only-on"));
    assert!(refusal("s1 native --only-on n1").contains("is for a switch to local"));
    assert!(refusal("s1 local --only-on n7").contains("n7 has no replica"));
}

#[test]
fn an_operator_can_go_on_from_the_stores_when_etcd_has_lost_everything() {
    let cluster = start(3, &[]);
    let mut etcd = ScratchEtcd::start(cluster.folder()).unwrap();
    table(&cluster, "create hosts");
    switch(&cluster, "s1", &etcd.kind());
    table(&cluster, "put hosts rack web-1 owner=ada");

    etcd.wipe().and_then(|()| etcd.restart()).unwrap();
    let write = ["table", "--timeout", "3", "put", "hosts", "rack", "web-2", "owner=grace"];
    complaint(&cluster, &write);
    printed(&cluster, &["recover", "--accept-loss"]);
    switch(&cluster, "s1", "native");
    assert!(table(&cluster, "get hosts rack web-1").contains("owner=ada"));
    table(&cluster, "put hosts rack web-1 owner=grace");
}

#[test]
fn an_operator_can_go_on_when_the_disk_of_a_local_log_is_lost() {
    let mut cluster = start(3, &[]);
    printed(&cluster, &["log", "switch", "s1", "local", "--only-on", "n3"]);
    cluster.wipe(NodeId(3)).and_then(|()| cluster.restart(NodeId(3))).unwrap();
    assert!(printed(&cluster, &["recover", "--accept-loss"]).contains("s1 serves again"));
    table(&cluster, "create hosts");
    table(&cluster, "put hosts rack web-1 owner=ada");
}

#[test]
fn a_drain_takes_along_what_a_log_held_before_it_went_to_etcd() {
    let mut cluster = start(8, &[]);
    let etcd = ScratchEtcd::start(cluster.folder()).unwrap();
    printed(&cluster, &["log", "create", "events"]);
    // So the MetaStore, which knows where the log begins, outlives all five.
    let id = cluster.status().unwrap().shards.pop().unwrap().status.id.to_string();
    printed(&cluster, &["shard", "move", &id, "n4,n5,n6,n7,n8"]);
    printed(&cluster, &["log", "append", "events", "old"]);
    let log = cluster.status().unwrap().shards.pop().unwrap().status;
    switch(&cluster, "events", &etcd.kind());
    printed(&cluster, &["log", "append", "events", "new"]);

    printed(&cluster, &["node", "drain", "n8"]);
    printed(&cluster, &["log", "append", "events", "newest"]);
    let follow = ["log", "follow", "events", "--to-tail"];
    assert_eq!(printed(&cluster, &follow), "0\told\n1\tnew\n2\tnewest\n");
    assert_eq!(cluster.status().unwrap().shards.pop().unwrap().status.loglet, etcd.kind());

    log.log_servers.iter().for_each(|&node| cluster.kill(node));
    let mut following = stratum(&cluster, &follow).stdout(Stdio::piped()).spawn().unwrap();
    if !comes_true(|| following.try_wait().unwrap().is_some()) {
        following.kill().unwrap();
    }
    assert_eq!(following.wait_with_output().unwrap().stdout, b"0\told\n1\tnew\n2\tnewest\n");
}

#[test]
fn a_cluster_with_tls_uses_an_etcd_that_has_a_certificate_of_its_own() {
    let cluster = start(1, &["--tls"]);
    let (mut etcd, certs) =
        (ScratchEtcd::start(cluster.folder()).unwrap(), cluster.folder().join("certs"));
    complaint(&cluster, &["log", "switch", "s1", &etcd.kind()]);

    printed(&cluster, &["certs", "node", "n999", etcd.host(), "--certs", certs.to_str().unwrap()]);
    etcd.restart_with_tls(&certs, "n999").unwrap();
    switch(&cluster, "s1", &etcd.kind());
    table(&cluster, "create hosts");
    table(&cluster, "put hosts rack web-1 owner=ada");
}
