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

/// So its sessions do not look long forgotten, though it may have no replica to tell it the time.
#[test]
fn a_node_whose_wall_clock_is_behind_learns_the_time_and_one_that_is_ahead_moves_nobody() {
    let sim = &Sim::new(0);
    sim.run(async {
        let system = Arc::new(StackSystem::draw(sim));
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        system.found(&cluster).await;
        let nodes = system.stage.nodes.all();
        let (fast, slow) = (nodes[0].node.id(), nodes[nodes.len() - 1].node.id());
        cluster.machine(fast).step_wall_clock(2 * 86_400_000);
        for it in nodes.iter().filter(|it| it.node.id() != slow) {
            cluster.machine(it.node.id()).step_wall_clock(86_400_000);
        }
        sim.sleep(ms(15_000)).await;
        let now = sim.host().wall_time() + ms(86_400_000);
        for it in nodes.iter().filter(|it| it.node.id() != fast) {
            let error = it.node.host().logical_time().0.abs_diff(now.0);
            assert!(error < 3_600_000, "{} is off by {error} ms", it.node.id());
        }
    });
}

/// The time that one node learns is passed to all, and never goes back.
#[test]
fn two_fast_wall_clocks_move_nobody_though_the_right_ones_are_silent() {
    let sim = &Sim::new(0);
    sim.run(async {
        let system = Arc::new(StackSystem::draw_on(Site::draw(sim).grown_to(7)));
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        system.found(&cluster).await;
        sim.sleep(ms(30_000)).await;
        let node = system.stage.node(NodeId(1)).expect("it runs");
        let members = node.meta().status().members;
        let [right, fast, also_fast, silent, also_silent] = members[..] else {
            panic!("{members:?}")
        };
        // No shard may take the wrong time from a majority of its own.
        let others = system.site.nodes.iter().filter(|it| !members.contains(it));
        for &node in others.chain([&silent, &also_silent]) {
            sim.isolate(&node.to_string());
        }
        sim.sleep(ms(2000)).await;
        for node in [fast, also_fast] {
            cluster.machine(node).step_wall_clock(86_400_000);
        }
        sim.sleep(ms(20_000)).await;
        let time = system.stage.node(right).expect("it runs").host().logical_time();
        assert!(time - sim.host().wall_time() < ms(3_600_000), "{right} has gone ahead");
    });
}

#[test]
fn a_slow_wall_clock_is_noticed_though_the_nodes_relays_are_silent() {
    let sim = &Sim::new(0);
    sim.run(async {
        let system = Arc::new(StackSystem::draw_on(Site::draw(sim).grown_to(34)));
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        system.found(&cluster).await;
        let (relay, slow) = (NodeId(33), NodeId(34));
        sim.isolate(&relay.to_string());
        for &node in system.site.nodes.iter().filter(|&&it| it != slow) {
            cluster.machine(node).step_wall_clock(86_400_000);
        }
        sim.sleep(ms(15_000)).await;
        let time = system.stage.node(slow).expect("it runs").host().logical_time();
        assert!(time - sim.host().wall_time() > ms(82_800_000), "{slow} is still behind");
    });
}

/// As in a rolling upgrade that brings a layer which starts off, or after one that takes a layer away.
#[test]
fn a_new_shard_need_not_have_a_layer_that_is_to_be_off() {
    use stratum_serving::Directory;
    use stratum_table::Table;

    let sim = &Sim::new(0);
    sim.run(async {
        let system = Arc::new(StackSystem::draw(sim));
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        system.found(&cluster).await;
        let node = system.stage.node(NodeId(1)).expect("it runs");
        let (key, off) = ("map/switches", r#"{"novelty":false}"#);
        let version = node.meta().read(key).await.unwrap().version;
        node.meta().swap(key, version, off.into()).await.unwrap();
        let shards = system.stage.shards.len() as u32 + 1;
        assert_eq!(Directory::<Table>::create(&node, "later", shards, None).await, Ok(true));
    });
}
