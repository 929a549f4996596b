//! The folders of five nodes that a release wrote, in each state that an upgrade may find them in.
//! They are the archives `five-*` in `tests/golden`. See `docs/formats.md`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_stack::Format;
use stratum_types::NodeId;

use crate::golden::{
    GOLDEN, ROUNDS, archives, check_holds, check_revisions, packing, run, unpack_for, write,
};
use crate::members::{MAY_GROW, await_copies, join};
use crate::{printed_by, start, stratum};

/// Enough for both halves of a split to have some.
const PARTITIONS: u32 = 8;

fn check_is_read(state: &str) {
    for archive in archives(&format!("five-{state}-")) {
        let mut cluster = unpack_for(5, &archive);
        cluster.ids().into_iter().for_each(|node| cluster.restart(node).unwrap());
        cluster.await_healthy().unwrap();
        for n in 0..PARTITIONS {
            let row = run(&cluster, &format!("table --timeout 120 get hosts p{n} s"));
            assert!(row.contains(&format!("value-{n}")), "{row}");
        }
        eventually(|| cluster.verify()).unwrap();
        if state != "recovered" {
            check_revisions(&cluster, &ROUNDS);
        }
        check_holds(&cluster, &ROUNDS);
    }
}

#[test]
fn a_cluster_that_was_killed_is_read() {
    check_is_read("plain");
}

#[test]
fn a_cluster_that_had_gone_on_without_two_nodes_is_read() {
    check_is_read("narrowed");
}

#[test]
fn a_cluster_that_had_grown_from_one_node_is_read() {
    check_is_read("grown");
}

#[test]
fn a_cluster_that_had_been_recovered_is_read() {
    check_is_read("recovered");
}

#[test]
fn a_cluster_that_was_killed_in_a_split_is_read() {
    check_is_read("splitting");
}

/// A cluster that has the first round.
fn begin(nodes: u32) -> ScratchCluster {
    let cluster = start(nodes, &[MAY_GROW, "--shards", "1", "--tune", "flush_every='1s'"]);
    run(&cluster, "table --timeout 120 create hosts");
    run(&cluster, "table --timeout 120 index hosts by");
    run(&cluster, "access grant billing read table hosts");
    for n in 0..PARTITIONS {
        run(&cluster, &format!("table --timeout 120 put hosts p{n} s v=value-{n}"));
    }
    write(&cluster, ROUNDS[0]);
    cluster
}

fn write_rest(cluster: &ScratchCluster) {
    ROUNDS[1..].iter().for_each(|round| write(cluster, round));
}

fn save(mut cluster: ScratchCluster, state: &str) {
    cluster.ids().into_iter().for_each(|node| cluster.pause(node));
    cluster.ids().into_iter().for_each(|node| cluster.kill(node));
    let format = Format::NEWEST.name().replace(' ', "-");
    let archive: PathBuf = Path::new(GOLDEN).join(format!("five-{state}-{format}.tar.gz"));
    assert!(!archive.exists(), "{} is there already", archive.display());
    let mut tar = packing(&archive);
    tar.arg("-C").arg(cluster.folder()).args(["n1", "n2", "n3", "n4", "n5"]);
    printed_by(tar);
}

#[test]
#[ignore = "it is no test, and adds archives of this build's to tests/golden"]
fn add_archives() {
    let cluster = begin(5);
    write_rest(&cluster);
    save(cluster, "plain");

    let mut cluster = begin(5);
    [4, 5].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    // Long enough for the others to seal those two out.
    std::thread::sleep(Duration::from_secs(20));
    write_rest(&cluster);
    save(cluster, "narrowed");

    let cluster = begin(1);
    let joined = [2, 3, 4, 5].map(|machine| {
        let joined = join(&cluster, machine, &[]);
        assert!(comes_true(|| run(&cluster, "node list").contains(&format!("n{machine}"))));
        joined
    });
    await_copies(&cluster, 5, 5);
    write_rest(&cluster);
    drop(joined);
    for machine in 2..=5 {
        let [from, to] = ["m", "n"].map(|name| cluster.folder().join(format!("{name}{machine}")));
        std::fs::rename(from, to).unwrap();
    }
    save(cluster, "grown");

    let mut cluster = begin(5);
    cluster.verify().unwrap();
    [3, 4, 5].into_iter().for_each(|node| cluster.wipe(NodeId(node)).unwrap());
    cluster.ids().into_iter().for_each(|node| cluster.restart(node).unwrap());
    let recover = || stratum(&cluster, &["recover", "--accept-loss"]).output().unwrap();
    assert!(comes_true(|| recover().status.success()));
    cluster.await_healthy().unwrap();
    write_rest(&cluster);
    save(cluster, "recovered");

    let cluster = begin(5);
    write_rest(&cluster);
    let mut splitting = stratum(&cluster, &["shard", "split", "s1"]).spawn().unwrap();
    let has_forked = |node| cluster.node(node).data.join("stores/s2").exists();
    assert!(comes_true(|| cluster.ids().into_iter().any(has_forked)));
    save(cluster, "splitting");
    splitting.kill().unwrap();
    assert!(!splitting.wait().unwrap().success(), "the split had ended");
}
