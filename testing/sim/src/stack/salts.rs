//! When a cluster's segments begin to have salts.

use std::sync::Arc;

use stratum_host::sim::Sim;

use super::status::{SHARD, Scene};
use super::{Hazard, StackSystem};
use crate::meta::site::{GROUP, Site};
use crate::{Cluster, ms};

pub fn a_new_cluster_is_salted_from_its_first_segment(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        let node = scene.node(scene.servers[0]);
        let chain = node.chain(SHARD).await.expect("the MetaStore runs");
        assert!(chain.is_salted() && !chain.live().reason.contains("upgraded"), "{chain:?}");

        // The child's store must not keep the mark that it copied from its parent.
        let child = node.split_shard(SHARD).await.expect("every node runs");
        let chain = node.chain(child).await.expect("the MetaStore runs");
        assert!(chain.is_salted() && chain.first().starting_mark().is_salted(), "{chain:?}");
        scene.cluster.expect_health("after the split").await;
        assert_eq!(sim.marked("stack.store_of_another_history"), 0);
    })
}

pub fn a_log_is_sealed_once_when_the_last_node_is_upgraded(sim: &Sim) -> Result<(), String> {
    sim.try_run(async {
        let drawn = StackSystem::draw_on(Site::draw(sim).grown_to(GROUP as u32));
        let system = Arc::new(StackSystem { hazard: Hazard::Amnesia, ..drawn });
        let nodes = system.site.nodes.clone();
        system.not_upgraded.lock().extend(&nodes);
        let cluster = Cluster::start(sim, &nodes, system.clone());
        system.found(&cluster).await;
        let chain = async || {
            let node = system.stage.node(nodes[0]).expect("it runs");
            node.chain(SHARD).await.expect("the MetaStore runs")
        };

        for &node in &nodes {
            assert!(!chain().await.is_salted(), "{node} cannot read the chain");
            if node != nodes[0] {
                let first = system.stage.node(nodes[0]).expect("it runs");
                let why = first.health().await.expect_err("it must wait beside an early build");
                assert!(why.contains("upgrade every node to 0.8.0 first"), "{why}");
                assert!(first.log(SHARD).is_none());
            }
            system.not_upgraded.lock().remove(&node);
            cluster.machine(node).kill();
            sim.sleep(ms(20_000)).await;
        }
        cluster.expect_health("after the last node's upgrade").await;
        assert!(chain().await.is_salted());
        let salted = chain().await.live().number;
        sim.sleep(ms(60_000)).await;
        assert_eq!(chain().await.live().number, salted);
        assert_eq!(sim.marked("stack.store_of_another_history"), 0);
    })
}
