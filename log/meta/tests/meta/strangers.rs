//! Nodes of two clusters that have the same name and addresses.

use stratum_host::sim::DiskCopy;
use stratum_meta::AdminError;

use crate::cluster::{Cluster, for_seeds, ids, millis};

/// Founds a store that has had many leaders, and empties n1 to n6. Returns the disk that n5 had.
async fn found_and_wipe(cluster: &Cluster) -> DiskCopy {
    cluster.found(5).await;
    for successor in ids(1..=5) {
        cluster.on(1, async move |meta| meta.hand_over_leadership(successor).await).await.unwrap();
    }
    cluster.put(5, "k", "theirs").await.unwrap();
    let disk = cluster.machine(5).copy_disk();
    (1..=cluster.size.min(6)).for_each(|node| cluster.machine(node).wipe());
    for node in 1..=cluster.size.min(6) {
        cluster.boot(node).await;
    }
    disk
}

#[test]
fn a_stranger_that_starts_first_leads_no_blank_node_astray() {
    for_seeds(0..10, 6, async |cluster| {
        let foreign = found_and_wipe(&cluster).await;
        cluster.found(5).await;
        cluster.put(1, "k", "ours").await.unwrap();
        (1..=4).for_each(|node| cluster.machine(node).pause());
        cluster.machine(5).restore_disk(&foreign);
        cluster.machine(6).wipe();
        cluster.boot(5).await;
        cluster.boot(6).await;
        cluster.sim.sleep(millis(3000)).await;
        assert_eq!(cluster.peers(6).owner().cluster(), None);

        (1..=4).for_each(|node| cluster.machine(node).resume());
        cluster.until_caught_up([1, 2, 3, 4, 6]).await;
        assert_eq!(cluster.read(6, "k").await.unwrap().value, "ours");
        assert!(cluster.read(5, "k").await.is_err());
    });
}

#[test]
fn a_cluster_is_founded_again_while_a_node_of_the_last_runs_on() {
    for_seeds(0..10, 7, async |cluster| {
        found_and_wipe(&cluster).await;
        cluster.sim.sleep(millis(3000)).await;
        cluster.on(1, async |meta| meta.found(ids(1..=5), vec![]).await).await.unwrap();
        cluster.until_caught_up(1..=6).await;
        cluster.put(6, "k", "ours").await.unwrap();
        assert!(cluster.read(7, "k").await.is_err());
    });
}

#[test]
fn a_store_is_not_founded_on_a_node_that_is_in_a_cluster_though_no_member() {
    for_seeds(0..3, 6, async |cluster| {
        cluster.found(5).await;
        (1..=5).for_each(|node| cluster.machine(node).wipe());
        for node in 1..=5 {
            cluster.boot(node).await;
        }
        let founded = cluster.on(2, async |meta| meta.found(ids(2..=6), vec![]).await).await;
        assert_eq!(founded, Err(AdminError::AlreadyFounded(ids([6])[0])));
    });
}

#[test]
fn a_store_is_not_rebuilt_from_the_disks_of_two() {
    for_seeds(0..3, 5, async |cluster| {
        let foreign = found_and_wipe(&cluster).await;
        cluster.found(5).await;
        (2..=4).for_each(|node| cluster.machine(node).wipe());
        cluster.machine(5).restore_disk(&foreign);
        for node in 1..=5 {
            cluster.boot(node).await;
        }
        cluster.sim.sleep(millis(1000)).await;
        let refusal = cluster.rebuild(3).await.unwrap_err().to_string();
        assert!(refusal.contains("n1 and n5 have the data folders of different"), "{refusal}");
    });
}
