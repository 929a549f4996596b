//! Stories of restore points.

use stratum_cluster::Node;
use stratum_cluster::backup::Wanted;
use stratum_host::sim::Sim;
use stratum_services::backup::legacy::Timeline;
use stratum_services::backup::{Archive, Schedule, Vault};
use stratum_stack::Format;
use stratum_types::{LogId, NodeId};

use super::bucket::Bucket;
use super::model::{Model, Target};
use super::{COMMAND_WAIT, FOR_EVER, Scene, check_restores, restore};
use crate::meta::site::GROUP;
use crate::ms;

/// No child gets a snapshot, so each is built from its parent, and the last by way of two forks.
pub fn every_point_through_two_splits_is_whole_and_has_no_inverted_writes(
    sim: &Sim,
) -> Result<(), String> {
    let (bucket, model, targets) = Scene::quietly(sim, Format::NEWEST, FOR_EVER, async |scene| {
        let archive = &scene.archiver.0.objects;
        scene
            .plan(Schedule { ship_every: ms(100), snapshot_every: FOR_EVER, keep: FOR_EVER })
            .await;
        *archive.refused_prefix.lock() = Some("s3/rows");
        let first = scene.wait_for_point().await.expect("nothing has failed");
        let writers = [(); 3].map(|()| sim.host().spawn(scene.clone().write_in_turn(FOR_EVER)));
        let child = scene.split().await;
        let splitting = async move |node: Node| node.split_shard(child).await.ok();
        scene.call(COMMAND_WAIT, splitting).await.expect("nothing has failed");
        drop(writers);
        let last = scene.wait_for_point().await.expect("a child needs no snapshot");
        assert!(archive.list("s3/base").await.expect("it is up").is_empty());

        let contents = scene.contents().await;
        let windows = contents.windows().await.expect("it is up");
        assert!(
            windows.iter().any(|it| it.contains(&first.time) && it.contains(&last.time)),
            "{windows:?}"
        );
        let mut points = contents.points().await.expect("it is up");
        points.retain(|it| {
            (first.point..=last.point).contains(&Some(it.number)) && it.behind().next().is_none()
        });
        sim.shuffle(&mut points);
        let targets =
            points.iter().take(12).map(|it| Target { time: it.label, point: Some(it.number) });
        scene.end(targets.chain([last]).collect())
    })?;
    check_restores(sim, &bucket, &model, targets)
}

/// Alerts and questions pass through a relay there, which has no replica itself.
pub fn a_point_of_a_cluster_with_several_groups_has_no_inverted_writes(
    sim: &Sim,
) -> Result<(), String> {
    let (bucket, model, targets) = sim.try_run(async {
        let scene = Scene::start(sim, 38, Format::NEWEST, &Bucket::default());
        scene.found().await;
        scene.move_to(scene.split_shard(LogId(2)).await, 34).await;
        scene
            .plan(Schedule { ship_every: ms(200), snapshot_every: FOR_EVER, keep: FOR_EVER })
            .await;
        scene.wait_for_point().await.expect("nothing has failed");
        let _writers = [(); 3].map(|()| sim.host().spawn(scene.clone().write_in_turn(FOR_EVER)));
        let mut targets = Vec::new();
        for _ in 0..5 {
            targets.push(scene.wait_for_point().await.expect("nothing has failed"));
        }
        let points = scene.contents().await.points().await.expect("it is up");
        let mut busy = points.iter().filter(|it| Some(it.number) >= targets[0].point);
        assert_eq!(busy.find(|it| it.behind().next().is_some()), None, "nothing has failed");
        scene.end(targets)
    })?;
    check_restores(sim, &bucket, &model, targets)
}

pub fn points_go_on_while_a_shard_is_down_and_say_that_it_is_behind(
    sim: &Sim,
) -> Result<(), String> {
    let (bucket, model, targets) = sim.try_run(async {
        let scene = Scene::start(sim, 2 * GROUP, Format::NEWEST, &Bucket::default());
        scene.found().await;
        let child = scene.split().await;
        for shard in [1, 2] {
            scene.move_to(LogId(shard), 1).await;
        }
        let nodes = scene.move_to(child, 6).await;
        scene
            .plan(Schedule { ship_every: ms(1000), snapshot_every: FOR_EVER, keep: FOR_EVER })
            .await;
        scene.clone().write_in_turn(ms(300)).await;
        let whole = scene.wait_for_point().await.expect("nothing has failed");
        for node in nodes {
            scene.cluster.hold_down(node, FOR_EVER);
            scene.cluster.machine(node).lose_power();
        }
        scene.clone().write_in_turn(ms(40_000)).await;
        let during = scene.moment_amid(ms(5000)).await;

        assert!(scene.latest().await.expect("the last whole point stays") - whole.time < ms(3000));
        assert!(!scene.is_offered(during).await, "it is offered as if it were whole");
        let contents = scene.contents().await.allowing_behind(true);
        let partial = contents.choose(Wanted::At(during)).await.expect("points have gone on");
        assert_eq!(partial.behind, [child]);
        scene.end(vec![whole, Target::from(&partial)])
    })?;
    let state = restore(sim, 1, &bucket, targets[1], true)?;
    let rows = Vec::from_iter(state.rows.iter().flatten());
    let is_lost =
        |&(id, call): &(usize, &super::Call)| call.acknowledged.is_some() && !rows.contains(&&id);
    assert_eq!(model.writes.iter().enumerate().find(is_lost).map(|it| it.0), None);
    check_restores(sim, &bucket, &model, targets[..1].to_vec())
}

pub fn pruning_keeps_every_point_that_is_young_and_the_last_whole_one(
    sim: &Sim,
) -> Result<(), String> {
    let keep = ms(20_000);
    let (bucket, model, targets) = Scene::quietly(sim, Format::NEWEST, keep, async |scene| {
        let archive = &scene.archiver.0.objects;
        scene.plan(Schedule { ship_every: ms(1000), snapshot_every: ms(3000), keep }).await;
        // The child needs its parent's fork for as long as it has no snapshot.
        *archive.refused_prefix.lock() = Some("s3/rows");
        scene.split().await;
        let mut printed = Vec::<Target>::new();
        for round in 0..40 {
            if round == 16 {
                *archive.refused_prefix.lock() = None;
            }
            scene.clone().write_in_turn(ms(30)).await;
            printed.push(scene.wait_for_point().await.expect("nothing has failed"));
            sim.sleep(ms(2000)).await;
            for point in &printed {
                let (age, is_offered) =
                    (scene.now() - point.time, scene.is_offered(point.time).await);
                assert!(
                    if is_offered { age < 2 * keep } else { age > keep - ms(100) },
                    "{point:?} after {age:?}"
                );
            }
        }
        for folder in ["s1/base", "s3/base"] {
            assert!(
                archive.list(folder).await.expect("it is up").len() < 12,
                "{folder} is not pruned"
            );
        }
        *archive.refused_prefix.lock() = Some("s3");
        scene.clone().write_in_turn(ms(300)).await;
        sim.sleep(3 * keep).await;
        let last =
            scene.contents().await.choose(Wanted::Latest).await.expect("the last whole one stays");
        assert!(last.time >= printed[printed.len() - 1].time);
        scene.end(vec![Target::from(&last)])
    })?;
    check_restores(sim, &bucket, &model, targets)
}

pub fn an_idle_cluster_gets_no_entry_and_one_batch_of_points_a_round(
    sim: &Sim,
) -> Result<(), String> {
    Scene::quietly(sim, Format::NEWEST, FOR_EVER, async |scene| {
        scene
            .plan(Schedule { ship_every: ms(5000), snapshot_every: FOR_EVER, keep: FOR_EVER })
            .await;
        sim.sleep(ms(20_000)).await;
        let objects = || scene.archiver.0.objects.objects.lock().clone();
        let (before, points_before) =
            (objects(), scene.contents().await.points().await.expect("it is up").len());
        sim.sleep(ms(50_000)).await;
        let points = scene.contents().await.points().await.expect("it is up").len() - points_before;
        let changed = Vec::from_iter(
            objects().into_iter().filter(|(name, it)| before.get(name) != Some(it)).map(|it| it.0),
        );
        // Leases are renewed in the log.
        if !scene.system.has_leases {
            assert!(changed.iter().all(|name| name.starts_with("points")), "{changed:?}");
            assert!((9..=11).contains(&points), "{points}");
        }
    })
}

pub fn an_upgrade_leaves_no_hole_and_the_moments_expire_after_it(sim: &Sim) -> Result<(), String> {
    let keep = ms(120_000);
    Scene::quietly(sim, Format::Seventh, keep, async |scene| {
        let archive = &scene.archiver.0.objects;
        scene.plan(Schedule { ship_every: ms(1000), snapshot_every: ms(10_000), keep }).await;
        let moment = scene.moment_amid(ms(3000)).await;
        scene.write().await;
        scene.upgrade().await;
        scene.write().await;
        let later = scene.moment_amid(ms(15_000)).await;
        let contents = scene.contents().await;
        let windows = contents.windows().await.expect("it is up");
        assert!(
            windows.iter().any(|it| it.contains(&moment) && it.contains(&later)),
            "{windows:?}"
        );
        for (time, is_point) in [(moment, false), (later, true)] {
            assert_eq!(
                contents.choose(Wanted::At(time)).await.expect("it is offered").point.is_some(),
                is_point
            );
        }
        let head = || archive.objects.lock().get("s1/head").cloned();
        let last_head = head();
        sim.sleep(ms(5000)).await;
        assert!(last_head.is_some() && head() == last_head, "moments are still saved");
        sim.sleep(keep + ms(20_000)).await;
        assert!(head().is_none() && archive.list("map").await.expect("it is up").is_empty());
        assert!(scene.latest().await.expect("points go on") > later + keep);
    })
}

/// While no such backup runs, a write may bear an earlier time than its own.
pub fn a_moment_has_nothing_that_was_shipped_only_for_points(sim: &Sim) -> Result<(), String> {
    Scene::quietly(sim, Format::Seventh, FOR_EVER, async |scene| {
        let moment = scene.moment_amid(ms(3000)).await;
        let vault = Vault::find(scene.archiver.0.objects.clone()).await.expect("it is up");
        let end = async || {
            Timeline::read(&vault, LogId(1))
                .await
                .and_then(|it| it.recipe(moment))
                .expect("it is offered")
                .end()
        };
        let archiver = scene.archiver.clone();
        scene
            .call(COMMAND_WAIT, async move |node| archiver.of(&node).stop().await.ok())
            .await
            .expect("nothing has failed");
        sim.sleep(ms(2000)).await;
        let before = end().await;
        scene.upgrade().await;
        sim.sleep(ms(5000)).await;
        scene
            .plan(Schedule { ship_every: ms(1000), snapshot_every: FOR_EVER, keep: FOR_EVER })
            .await;
        scene.clone().write_in_turn(ms(100)).await;
        scene.wait_for_point().await.expect("nothing has failed");
        assert_eq!(end().await, before);
    })
}

/// The second comes 28 days after the first, and knows nothing of it.
pub fn a_backup_goes_on_after_two_recoveries_that_miss_each_other(sim: &Sim) -> Result<(), String> {
    Scene::quietly(
        sim,
        *sim.pick(&[Format::Seventh, Format::NEWEST]),
        1000 * FOR_EVER,
        async |scene| {
            let (cluster, nodes) = (&scene.cluster, &scene.cluster.nodes);
            let latest_after_going_on = async |through: NodeId, absent: &[NodeId]| {
                scene.system.digests.lock().clear();
                cluster.release_all();
                for &node in absent {
                    cluster.hold_down(node, FOR_EVER);
                    cluster.machine(node).kill();
                }
                cluster.machine(nodes[2]).wipe();
                sim.sleep(ms(5000)).await;
                let node = scene.stage().node(through).expect("it runs");
                node.recover().await.expect("three run");
                let recovered = node.host().wall_time();
                sim.sleep(ms(60_000)).await;
                scene.latest().await.is_ok_and(|latest| latest > recovered)
            };
            assert!(latest_after_going_on(nodes[0], &nodes[3..]).await, "the first has stopped it");
            nodes.iter().for_each(|&it| cluster.machine(it).step_wall_clock(28 * 86_400_000));
            assert!(latest_after_going_on(nodes[3], &nodes[..2]).await, "it offers no new moment");
        },
    )
}

/// All disks go back to before a split, and the parent's new history passes the position of the fork.
pub fn a_child_is_built_from_the_history_in_which_it_forked(sim: &Sim) -> Result<(), String> {
    const WRITES: usize = 30;
    let (bucket, target) = Scene::quietly(sim, Format::NEWEST, FOR_EVER, async |scene| {
        let has_two = scene.stage().node(NodeId(1)).expect("it runs").log(LogId(2)).is_some();
        let childs_snapshot = if has_two { "s3/rows" } else { "s2/rows" };
        *scene.archiver.0.objects.refused_prefix.lock() = Some(childs_snapshot);
        let disks = scene.copy_disks();
        for _ in 0..WRITES {
            scene.write().await;
        }
        scene.split().await;
        let target = scene.wait_for_point().await.expect("a child needs no snapshot");
        for (&node, disk) in scene.cluster.nodes.iter().zip(&disks) {
            scene.cluster.machine(node).lose_power();
            scene.cluster.machine(node).restore_disk(disk);
        }
        scene.system.digests.lock().clear();
        sim.sleep(ms(15_000)).await;
        for _ in 0..4 * WRITES {
            scene.write().await;
        }
        scene.wait_for_point().await.expect("the backup starts anew");
        (scene.archiver.0.clone(), target)
    })?;
    let restored = restore(sim, 0, &bucket, target, false)?;
    assert_eq!(restored.rows.iter().flatten().count(), WRITES);
    Ok(())
}

impl Scene {
    /// To five nodes, from this one on.
    async fn move_to(&self, shard: LogId, first: u32) -> Vec<NodeId> {
        let nodes = Vec::from_iter((first..first + GROUP as u32).map(NodeId));
        let to = nodes.clone();
        let moving = async move |node: Node| node.move_shard(shard, to).await.ok();
        self.call(COMMAND_WAIT, moving).await.expect("nothing has failed");
        nodes
    }

    fn end(&self, targets: Vec<Target>) -> (Bucket, Model, Vec<Target>) {
        (self.archiver.0.clone(), std::mem::take(&mut *self.model.lock()), targets)
    }
}
