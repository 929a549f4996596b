//! Trimmed entries are really in stores. This looks at what would survive a loss of power, and takes
//! no node's word for it.

use stratum_cluster::Node;
use stratum_host::sim::Sim;
use stratum_stack::StoredState;
use stratum_store::MemoryStore;
use stratum_types::{LogId, Position};

use super::stores::file_of;

/// The trim point of each of these shards that has a replica on `node`.
pub fn trim_points(node: &Node, shards: &[LogId]) -> Vec<(LogId, Position)> {
    let here = shards.iter().filter(|&&shard| is_replica(node, shard));
    here.filter_map(|&shard| Some((shard, node.log(shard)?.trimmed()))).collect()
}

fn is_replica(node: &Node, shard: LogId) -> bool {
    node.replica(shard).is_some_and(|it| it.members().replicas.contains(&node.id()))
}

/// For a node that has just said that it is healthy, with the trim points from when it was asked.
pub fn check_healthy(sim: &Sim, node: &Node, trim_points: &[(LogId, Position)]) {
    for &(shard, trimmed) in trim_points.iter().filter(|(shard, _)| is_replica(node, *shard)) {
        let (id, saved) = (node.id(), saved_position(sim, node, shard));
        assert!(
            saved.is_none_or(|saved| saved >= trimmed),
            "HealthyIsDurable: {id} has saved {shard} to {saved:?}, and it is trimmed to {trimmed}"
        );
    }
}

/// `None` if a fault has damaged the file, which a running node cannot know.
fn saved_position(sim: &Sim, node: &Node, shard: LogId) -> Option<Position> {
    let Some(image) = sim.machine(&node.id().to_string()).saved(file_of(shard)) else {
        return Some(Position::ZERO);
    };
    let store = MemoryStore::copy_of(node.host().disk(), "examined", &image).ok()?;
    StoredState::of(&store).ok().map(|state| state.position)
}

/// A trimmer that was paused after its survey may rely on disks that have all been replaced since.
#[test]
fn a_trim_that_no_store_backs_costs_no_copy() {
    use std::sync::Arc;

    use super::StackSystem;
    use crate::{Cluster, ms};

    for seed in 0..4 {
        let sim = &Sim::new(seed);
        sim.run(async {
            let mut system = StackSystem::draw(sim);
            system.layers.trim.flush_every = ms(3_600_000);
            let system = Arc::new(system);
            let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
            system.found(&cluster).await;
            let shard = system.stage.shards[0];
            let nodes = cluster.nodes.iter().filter_map(|&it| system.stage.node(it));
            let mut nodes = Vec::from_iter(nodes.filter(|it| it.replica(shard).is_some()));
            let log = nodes[0].log(shard).unwrap();
            let (point, segment) = (log.committed(), log.chain().live().clone());
            assert!(point > Position::ZERO);
            nodes[0].host().run(async move { log.trim(point).await }).await.unwrap();

            let has_dropped = |node: &mut Node| {
                let held = node.loglets().summaries(shard, segment.number);
                node.loglets().first_kept(shard) >= segment.number
                    && held.first().is_none_or(|(_, it)| it.trimmed >= segment.offset(point))
            };
            for _ in 0..10_000 {
                for node in nodes.extract_if(.., has_dropped) {
                    let saved = saved_position(sim, &node, shard);
                    assert!(saved >= Some(point), "records went to {point}, with {saved:?} saved");
                }
                if seed % 2 == 1 {
                    cluster.awaited();
                }
                sim.sleep(ms(1)).await;
            }
            assert!(nodes.is_empty(), "some replica never drops its records");
        });
    }
}
