//! Whole nodes with no faults, for what a workload cannot see.

use super::*;

/// So a node that has no replica of a shard issues sessions that the shard takes.
#[test]
fn every_node_hears_of_a_time_that_is_ahead_of_the_wall_clocks() {
    let sim = &Sim::new(0);
    sim.run(async {
        let system = Arc::new(StackSystem::draw(sim));
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        system.found(&cluster).await;
        let (nodes, ahead) = (system.stage.nodes.all(), sim.host().wall_time() + ms(86_400_000));
        nodes[0].node.host().advance_logical_time(ahead);
        sim.sleep(ms(10_000)).await;
        assert!(nodes.len() > 1 && nodes.iter().all(|it| it.node.host().logical_time() >= ahead));
    });
}
