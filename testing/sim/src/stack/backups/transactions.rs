//! Restores of points that were taken amid transactions.

use std::sync::Arc;

use stratum_cluster::backup::Wanted;
use stratum_host::sim::Sim;
use stratum_services::backup::Schedule;
use stratum_stack::Format;
use stratum_types::LogId;

use super::bucket::Bucket;
use super::model::Target;
use super::{FOR_EVER, Scene};
use crate::meta::site::{GROUP, Site};
use crate::ms;
use crate::stack::StackSystem;
use crate::stack::transfers::{STEPS, Transfers};
use crate::stack::workload::Workload;

const RESTORES: usize = 5;

fn start(sim: &Sim, bucket: &Bucket) -> (Scene, Arc<Transfers>) {
    let mut system = StackSystem::draw_on(Site::draw(sim).grown_to(GROUP as u32));
    system.stage.shards = (1..=3).map(LogId).collect();
    let transfers = Transfers::new(&system.stage);
    (Scene::start_with(system, Some(transfers.clone()), Format::NEWEST, bucket), transfers)
}

/// A shard splits meanwhile, and coordinators die with their parts unfinished.
pub fn no_restore_tears_a_transaction(sim: &Sim) -> Result<(), String> {
    let bucket = Bucket::default();
    let (transfers, targets) = sim.try_run(async {
        let (scene, transfers) = start(sim, &bucket);
        scene.found().await;
        scene
            .plan(Schedule { ship_every: ms(200), snapshot_every: ms(3000), keep: FOR_EVER })
            .await;
        let first = scene.wait_for_point().await.expect("nothing has failed");
        let clients = [(); 2].map(|()| transfers.clone().start_clients());
        scene.split().await;
        for step in STEPS {
            sim.sleep(ms(2000)).await;
            sim.next_mark(step).await;
            scene.cluster.machine(scene.stage().any_node()).kill();
        }
        scene.cluster.expect_health("after the kills").await;
        let waiting = async || scene.wait_for_point().await.ok_or("no point is whole".to_owned());
        scene.cluster.expect_success("the points are shipped", waiting).await;
        drop(clients);

        let (contents, mut targets) = (scene.contents().await, Vec::new());
        for point in contents.points().await.expect("it is up") {
            if Some(point.number) > first.point
                && contents.choose(Wanted::Point(point.number)).await.is_ok()
            {
                targets.push(Target { time: point.label, point: Some(point.number) });
            }
        }
        sim.shuffle(&mut targets);
        (transfers, targets)
    })?;
    for (index, target) in targets.into_iter().take(RESTORES).enumerate() {
        let world = Sim::new(sim.seed() << 8 | index as u64);
        let writers = world.try_run(async {
            let (scene, restored) = start(&world, &bucket);
            scene.clone().restore(target, false).await;
            let reading = async || restored.read_writers().await.map_err(|why| why.message);
            let writers = scene.cluster.expect_success("it serves transactions", reading).await;
            let was_held = |path| {
                scene.cluster.nodes.iter().any(|&it| scene.cluster.machine(it).marked(path) > 0)
            };
            (
                writers,
                ["transaction.resolved_to_commit", "transaction.resolved_to_abort"].map(was_held),
            )
        });
        let (writers, [committed, aborted]) =
            writers.map_err(|why| format!("at {target:?}: {why}"))?;
        transfers.check_restored(&writers).map_err(|why| format!("at {target:?}: {why}"))?;
        for (path, is_reached) in
            [("restore.part_committed", committed), ("restore.part_aborted", aborted)]
        {
            if is_reached {
                sim.host().mark(path);
            }
        }
    }
    Ok(())
}
