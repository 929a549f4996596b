//! Instances in backups, restores and recoveries.

use stratum_lab::scratch_cluster::comes_true;

use super::*;
use crate::kv::endpoints;
use crate::start;

fn revision(endpoint: &str) -> i64 {
    header(endpoint)["revision"].as_i64().unwrap()
}

#[test]
fn an_instance_is_restored_beside_itself_or_after_its_drop_or_with_its_cluster() {
    let (cluster, archive) = (start(3, &[]), tempfile::tempdir().unwrap());
    let place = archive.path().display();
    let red = create(&cluster, "kv", "red", PORT);
    run(&cluster, &format!("backup start {place} --ship-every 1s"));
    create(&cluster, "namespace", "kafka", PORT + 1);
    etcdctl(address(&red, 1), "put colour early");
    insist(&cluster, "ns set /brokers three --instance kafka");
    let moment = run(&cluster, "backup wait --timeout 5m");
    let from = format!("{place} --at {}", moment.trim());
    etcdctl(address(&red, 1), "put colour late");

    let restore = |what: &str| format!("instance restore {what} {from} --port {}", PORT + 2);
    assert_refused(&cluster, &restore("red"), "already an instance \"red\"");
    assert_refused(&cluster, &restore("blue"), "no named instance \"blue\"");
    run(&cluster, &(restore("red") + " --to earlier"));
    let earlier = instance(&cluster, "earlier");
    assert_eq!(etcdctl(address(&earlier, 2), "get colour"), "colour\nearly");
    assert_eq!(etcdctl(address(&red, 2), "get colour"), "colour\nlate");
    etcdctl(address(&earlier, 3), "put colour anew");
    assert!(revision(address(&earlier, 1)) > revision(address(&red, 1)));

    run(&cluster, "instance drop kafka --yes");
    run(&cluster, "backup wait --timeout 5m");
    run(&cluster, &format!("instance restore kafka {from} --port {}", PORT + 1));
    assert_eq!(insist(&cluster, "ns get /brokers --instance kafka"), "three");
    eventually(|| cluster.verify()).unwrap();

    run(&cluster, "instance drop red --yes");
    let restored = restore_on_one_node(&cluster, archive.path());
    assert_eq!(etcdctl(address(&instance(&restored, "earlier"), 1), "get colour"), "colour\nanew");
    assert_eq!(insist(&restored, "ns get /brokers --instance kafka"), "three");
    assert!(!run(&restored, "instance list").contains("red"));
}

#[test]
fn an_instance_that_loses_its_majority_stops_no_other_and_is_recovered_with_the_meta_store() {
    let mut cluster = start(8, &[]);
    let [west, east, _] = [("west", 0), ("east", 1), ("dropped", 2)]
        .map(|(it, at)| create(&cluster, "kv", it, PORT + at));
    move_shard(&cluster, west.shard, 1..=5);
    move_shard(&cluster, east.shard, 4..=8);
    etcdctl(address(&east, 1), "put colour blue");
    insist(&cluster, "instance drop dropped --yes");

    (6..=8).for_each(|node| cluster.kill(NodeId(node)));
    etcdctl(address(&west, 4), "put colour red");
    let before = revision(address(&west, 4));
    (6..=8).for_each(|node| cluster.restart(NodeId(node)).unwrap());
    cluster.await_healthy().unwrap();

    (1..=3).for_each(|node| cluster.wipe(NodeId(node)).unwrap());
    (1..=3).for_each(|node| cluster.restart(NodeId(node)).unwrap());
    insist(&cluster, &format!("recover --accept-loss --node {}", cluster.node(NodeId(4)).http));
    assert_eq!(etcdctl(address(&west, 8), "get colour"), "colour\nred");
    assert!(revision(address(&west, 1)) > before + 1_000_000);
    assert_eq!(etcdctl(address(&east, 1), "get colour"), "colour\nblue");
    assert_eq!(etcdctl(&endpoints(&cluster), "get colour"), "");
    assert!(!run(&cluster, "instance list").contains("dropped"));
}

#[test]
fn a_dropped_instance_leaves_the_backup_once_no_moment_that_is_kept_has_it() {
    let (cluster, archive) = (start(1, &[]), tempfile::tempdir().unwrap());
    let place = archive.path().display();
    let red = create(&cluster, "kv", "red", PORT);
    run(
        &cluster,
        &format!("backup start {place} --ship-every 200ms --snapshot-every 1s --keep 2s"),
    );
    etcdctl(address(&red, 1), "put colour red");
    let files = || {
        let mut find = Command::new("find");
        find.arg(archive.path()).args(["-type", "f", "-path", &format!("*/{}/*", red.shard)]);
        attempt(find)
    };
    run(&cluster, "backup wait --timeout 5m");
    assert!(comes_true(|| files().is_ok_and(|it| !it.is_empty())));
    insist(&cluster, "instance drop red --yes");
    assert!(comes_true(|| files().is_ok_and(|it| it.is_empty())), "{:?}", files());
    run(&cluster, "backup wait --timeout 5m");
    insist(&cluster, &format!("backup verify {place}"));
}
