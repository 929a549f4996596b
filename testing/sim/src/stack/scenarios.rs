//! Whole nodes, led straight into what only one seed in hundreds would stumble on.

use std::sync::Arc;

use stratum_host::sim::Sim;
use stratum_stack::Fault;
use stratum_table::Table;
use stratum_types::LogId;

use super::StackSystem;
use crate::Cluster;
use crate::cluster::RECOVERY_TIME_MAX;
use crate::faults::{HarmedDisks, Nemesis};

/// Runs `story` under load and with no other faults or splits, and then checks every promise.
fn with_upkeep(seed: u64, story: impl AsyncFn(&Arc<StackSystem>, &Cluster)) {
    let sim = &Sim::new(seed);
    sim.run(async {
        let system = Arc::new(StackSystem::draw_with_upkeep(sim).with_splits());
        system.stage.stop_splits();
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        system.found(&cluster).await;
        let _clients = system.start_clients();
        story(&system, &cluster).await;
        cluster.release_all();
        system.stage.stop_load();
        system.check_ending(&cluster, &Nemesis::new(&cluster, HarmedDisks::default())).await;
    });
}

#[test]
fn a_split_of_three_replicas_ends_and_is_repaired_though_one_dies_for_good() {
    for (seed, step) in (0..).zip(["split.planned", "split.prepared", "split.forked"]) {
        with_upkeep(seed, async |system, cluster| {
            let (stage, mut alive) = (&system.stage, system.site.nodes.clone());
            let (shard, driver) = (stage.shards[0], stage.node(alive[alive.len() - 1]).unwrap());
            system.reset(3).await.unwrap();
            let whole = async || system.check_whole(&alive, Some(3)).await;
            cluster.expect_success("three replicas are left", whole).await;

            let victim = *alive.iter().find(|&&it| stage.replica(it, shard).is_some()).unwrap();
            let host = driver.host().clone();
            let _splitting = host.spawn(async move { _ = driver.split_shard(shard).await });
            stage.sim.next_mark(step).await;
            cluster.hold_down(victim, 20 * RECOVERY_TIME_MAX);
            cluster.machine(victim).wipe();

            alive.retain(|&node| node != victim);
            let whole = async || system.check_whole(&alive, Some(3)).await;
            cluster.expect_success("both halves are whole again", whole).await;
            assert_eq!(stage.known_shards().len(), stage.shards.len() + 1);
        });
    }
}

/// Nothing replaces a replica that has halted, so the two that die leave the split two of five.
#[test]
fn a_split_gets_past_two_deaths_and_a_halted_replica() {
    with_upkeep(3, async |system, cluster| {
        let (stage, shard) = (&system.stage, system.stage.shards[0]);
        system.reset(5).await.unwrap();
        let whole = async || system.check_whole(&cluster.nodes, Some(5)).await;
        cluster.expect_success("the shard is at rest", whole).await;
        let replicas =
            Vec::from_iter(cluster.nodes.iter().filter_map(|&it| stage.replica(it, shard)));
        let nodes = Vec::from_iter(replicas.iter().map(|replica| replica.node()));

        let driver = stage.node(nodes[4]).unwrap();
        let _splitting =
            driver.host().clone().spawn(async move { _ = driver.split_shard(shard).await });
        stage.sim.next_mark("split.planned").await;
        replicas[2].database::<Table>().unwrap().report(Fault::Fatal("a test says so".into()));
        drop(replicas);
        for &node in &nodes[..2] {
            cluster.hold_down(node, 20 * RECOVERY_TIME_MAX);
            cluster.machine(node).kill();
        }
        let witness = stage.node(nodes[4]).unwrap();
        let is_splitting =
            || Vec::from_iter(witness.is_splitting(shard).then(|| shard.to_string()));
        cluster.expect_progress("the split ends", is_splitting).await;
        cluster.machine(nodes[2]).kill();
    });
}

#[test]
fn a_shard_that_is_told_to_split_while_it_is_split_off_gets_a_child_of_its_own() {
    with_upkeep(0, async |system, cluster| {
        let (stage, parent) = (&system.stage, system.stage.shards[0]);
        let node = stage.node(cluster.nodes[0]).unwrap();
        let (child, grandchild) = futures::join!(node.split_shard(parent), async {
            stage.sim.next_mark("split.forked").await;
            let child = (1..100).map(LogId).find(|&it| it != parent && node.is_splitting(it));
            node.split_shard(child.unwrap()).await
        });
        assert_ne!(child.unwrap(), grandchild.unwrap(), "it is said to have half of itself");
    });
}
