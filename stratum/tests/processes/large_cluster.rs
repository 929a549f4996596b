//! Where a cluster of fifty nodes or more puts its shards.

use std::collections::BTreeSet;

use anyhow::ensure;
use stratum_lab::scratch_cluster::{ScratchCluster, eventually};
use stratum_types::NodeId;

use crate::{printed, start};

const SMALL_STORES: &str = "store_memory_mib=64,threads=1";

/// The nodes of each shard that holds this table.
fn groups_of(cluster: &ScratchCluster, table: &str) -> Vec<Vec<NodeId>> {
    printed(cluster, &["table", "--timeout", "120", "create", table]);
    eventually(|| {
        let shards = cluster.status()?.shards.into_iter();
        let holding = shards.filter(|it| it.tables.iter().any(|it| it == table));
        let groups = Vec::from_iter(holding.map(|it| it.status.log_servers));
        ensure!(!groups.is_empty(), "no shard has {table}");
        Ok(groups)
    })
    .unwrap()
}

#[test]
fn the_meta_store_the_namespace_and_each_new_table_have_nodes_of_their_own() {
    let cluster = start(60, &["--shards", "2", "--tune", SMALL_STORES]);
    let status = cluster.status().unwrap();
    let home = &status.shards[0].status;
    assert_eq!(home.replicas.len(), 5);

    let mut groups = vec![status.meta_store.members.clone(), home.log_servers.clone()];
    for table in ["a", "b", "c"] {
        groups.extend(groups_of(&cluster, table));
    }
    assert_eq!(groups.len(), 2 + 3 * 2);
    assert_eq!(BTreeSet::from_iter(groups.concat()).len(), 5 * groups.len(), "{groups:?}");
}
