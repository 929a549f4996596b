//! Members that get new addresses, and changes of members that cannot finish.

use std::collections::BTreeMap;

use stratum_meta::AdminError;
use stratum_types::NodeId;

use crate::cluster::{Cluster, for_seeds, ids, millis};

async fn set_members(cluster: &Cluster, nodes: &[u32]) -> Result<(), AdminError> {
    let nodes = ids(nodes.to_vec());
    cluster.on(4, async move |meta| meta.set_members(nodes).await).await
}

async fn stalls(cluster: &Cluster) -> BTreeMap<NodeId, String> {
    let members = cluster.status(4).members;
    cluster.on(4, async move |meta| meta.stalls(&members, millis(300)).await).await
}

/// By the seed: a restart, a reboot, or another machine with an empty disk.
async fn move_node(cluster: &Cluster, node: u32) {
    let machine = cluster.machine(node);
    match cluster.sim.seed() % 3 {
        0 => machine.kill(),
        1 => machine.lose_power(),
        _ => machine.wipe(),
    }
    cluster.moved.lock().insert(node);
    cluster.boot(node).await;
    // A whole node says this on the map.
    (1..=cluster.size)
        .for_each(|it| cluster.peers(it).set_address(NodeId(node), format!("n{node}:2")));
    cluster.until_caught_up(1..=cluster.size).await;
}

#[test]
fn members_are_replaced_and_taken_back_after_one_has_a_new_address() {
    for_seeds(0..30, 7, async |cluster| {
        cluster.found(5).await;
        move_node(&cluster, 5).await;
        set_members(&cluster, &[2, 3, 4, 5, 6]).await.unwrap();
        for node in [2, 3] {
            cluster.machine(node).lose_power();
            cluster.boot(node).await;
            cluster.until_caught_up(1..=7).await;
        }
        assert_eq!(stalls(&cluster).await, BTreeMap::new());
    });
}

#[test]
fn members_that_have_all_moved_find_each_other_after_a_restart() {
    for_seeds(0..12, 4, async |cluster| {
        cluster.found(3).await;
        for node in 1..=3 {
            move_node(&cluster, node).await;
            cluster.sim.sleep(millis(1_000)).await;
        }
        (1..=4).for_each(|node| cluster.machine(node).kill());
        for node in 1..=3 {
            cluster.boot(node).await;
        }
        cluster.until_caught_up(1..=3).await;
    });
}

#[test]
fn a_lone_member_with_a_new_address_grows() {
    for_seeds(0..1, 4, async |cluster| {
        cluster.found(1).await;
        cluster.machine(1).kill();
        cluster.moved.lock().insert(1);
        cluster.boot(1).await;
        (2..=4).for_each(|node| cluster.peers(node).set_address(NodeId(1), "n1:2".into()));
        cluster.until_caught_up(1..=4).await;
        set_members(&cluster, &[1, 2, 3]).await.unwrap();
    });
}

#[test]
fn the_leader_says_what_a_change_of_members_awaits() {
    for_seeds(0..5, 6, async |cluster| {
        let leader = cluster.found(5).await;
        cluster.machine(6).kill();
        let [a, b, c, _] = cluster.others(&[leader]);
        let next = [leader, a, b, c, 6];
        assert_eq!(set_members(&cluster, &next).await, Err(AdminError::Unfinished));
        let said = "cannot change the members: it awaits n6, to answer";
        assert_eq!(stalls(&cluster).await, [(NodeId(leader), said.into())].into());

        cluster.boot(6).await;
        set_members(&cluster, &next).await.unwrap();
        assert_eq!(stalls(&cluster).await, BTreeMap::new());
    });
}

#[test]
fn a_member_that_cannot_reach_the_others_says_so() {
    for_seeds(0..5, 4, async |cluster| {
        let leader = cluster.found(3).await;
        let cut_off = leader % 3 + 1;
        (1..=3).filter(|&it| it != cut_off).for_each(|it| cluster.cut_both_ways(it, cut_off));
        cluster.sim.sleep(millis(10_000)).await;
        let stalls = stalls(&cluster).await;
        assert_eq!(Vec::from_iter(stalls.keys().copied()), ids([cut_off]), "{stalls:?}");
    });
}
