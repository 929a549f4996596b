//! `recover` finds the children of splits that no map knows of.

use super::*;

/// All that is left of the parent is from before it split twice. The first child has split too.
pub fn recover_finds_the_children_that_nothing_of_their_parent_tells_of(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        let (node, stage) = (scene.node(MEMBERS[0]), &scene.system.stage);
        node.move_shard(SHARD, SECOND_FIVE.into()).await.expect("all is well");
        let dataset = stage.newest::<Table>(table::NAME).expect("it was made");
        let splitting = async |node: &Node| {
            let before = scene.cluster.machine(SECOND_FIVE[0]).copy_disk();
            let children = [node.split_shard(SHARD).await?, node.split_shard(SHARD).await?];
            for child in children {
                node.move_shard(child, THIRD_FIVE.into()).await?;
            }
            node.split_shard(children[0]).await?;
            let divided = Directory::<Table>::find(node, table::NAME).expect("it was made");
            let is_given = |name: &String| {
                let hash = table::place_of(name.as_bytes()).hash;
                divided.shard_of(hash) != dataset.shard_of(hash)
            };
            let given = Vec::from_iter(partitions().filter(is_given));
            let served = stage.served::<Table>(THIRD_FIVE[0]).expect("it is up");
            for name in given.clone() {
                let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
                written.expect("a majority runs").expect("a plain put");
            }
            sim.sleep(ms(12_000)).await;
            scene.cluster.machine(SECOND_FIVE[0]).restore_disk(&before);
            SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
            scene.lose_saved_maps();
            Ok::<_, AdminError>(given)
        };
        let given = scene.recover_after(splitting).await;
        scene.assert_rows_of(given).await;
    })
}

/// All that is left of the parent is from before it split twice, and nothing is left of the first
/// child. So its rows come from the parent, and the second child's from its own stores.
pub fn recover_finds_a_child_whose_elder_is_lost(sim: &Sim) -> Result<(), String> {
    lose_every_other_child(sim, 1, Twist::None)
}

/// The same, and then again with a third child and a fourth.
pub fn recover_finds_two_children_whose_elders_are_lost(sim: &Sim) -> Result<(), String> {
    lose_every_other_child(sim, 2, Twist::None)
}

/// The members have heard of the first split, but not that it ended.
pub fn recover_finds_two_children_whose_elders_are_lost_in_an_unfinished_split(
    sim: &Sim,
) -> Result<(), String> {
    lose_every_other_child(sim, 2, Twist::FirstSplitIsKnown)
}

/// The lost child has one of its own, which is younger than all of the parent's.
pub fn recover_finds_the_child_of_a_lost_elder(sim: &Sim) -> Result<(), String> {
    lose_every_other_child(sim, 1, Twist::ElderSplits)
}

/// The first `recover` is cut short at some moment after it has met the first of those children.
pub fn recover_finds_two_children_whose_elders_are_lost_at_a_second_try(
    sim: &Sim,
) -> Result<(), String> {
    lose_every_other_child(sim, 2, Twist::CutShort)
}

#[derive(Clone, Copy, PartialEq)]
enum Twist {
    None,
    FirstSplitIsKnown,
    ElderSplits,
    CutShort,
}

fn lose_every_other_child(sim: &Sim, pairs: usize, twist: Twist) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        let (node, stage) = (scene.node(MEMBERS[0]), &scene.system.stage);
        node.move_shard(SHARD, SECOND_FIVE.into()).await.expect("all is well");
        let dataset = stage.newest::<Table>(table::NAME).expect("it was made");
        let hash = |name: &String| table::place_of(name.as_bytes()).hash;
        let range = dataset.ranges.iter().find(|it| it.shard == SHARD).expect("it has some");
        // Three names for each child, oldest first, and then for the parent.
        let (mut early, mut late, mut last_hash) = (Vec::new(), Vec::new(), range.last_hash);
        let names_above = |kept: u64, last_hash| {
            let names = (0..).map(|index| format!("p{index}"));
            names.filter(move |it| (kept + 1..=last_hash).contains(&hash(it))).take(3)
        };
        for child in 0..=2 * pairs {
            let kept = range.first_hash.midpoint(last_hash);
            if child == 0 && twist == Twist::ElderSplits {
                let given_above = (kept + 1).midpoint(last_hash);
                late.extend(names_above(given_above, last_hash));
                last_hash = given_above;
            }
            let names = names_above(kept, last_hash);
            if child % 2 == 0 {
                early.extend(names)
            } else {
                late.extend(names)
            }
            last_hash = kept;
        }
        let write = async |names: &[String]| {
            let served = stage.served::<Table>(THIRD_FIVE[0]).expect("it is up");
            for name in names.iter().cloned() {
                let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
                written.expect("a majority runs").expect("a plain put");
            }
            sim.sleep(ms(12_000)).await;
        };
        write(&early).await;
        let before = scene.cluster.machine(SECOND_FIVE[0]).copy_disk();
        if twist == Twist::FirstSplitIsKnown {
            drop(scene.split_until_forked(SECOND_FIVE[0]).await);
        }
        MEMBERS[3..].iter().for_each(|&node| scene.kill(node));
        if twist != Twist::FirstSplitIsKnown {
            sim.sleep(ms(3000)).await;
        }
        for _ in 0..pairs {
            let elder = node.split_shard(SHARD).await.expect("a majority runs");
            let mut kept = vec![node.split_shard(SHARD).await.expect("a majority runs")];
            if twist == Twist::ElderSplits {
                kept.push(node.split_shard(elder).await.expect("a majority runs"));
            }
            for shard in kept {
                node.move_shard(shard, THIRD_FIVE.into()).await.expect("a majority runs");
            }
        }
        write(&late).await;
        scene.cluster.machine(SECOND_FIVE[0]).restore_disk(&before);
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.lose_saved_maps();
        scene.lose_members();
        if twist == Twist::FirstSplitIsKnown {
            // That fork is made again, and starts another history at the same position.
            let elder = LogId(stage.shards.len() as u32 + 1);
            scene.system.digests.lock().retain(|key, _| key.0 != elder);
        }
        if twist == Twist::CutShort {
            sim.sleep(ms(5000)).await;
            let cutting = async {
                while sim.marked("recover.child_replaced") == 0 {
                    sim.sleep(ms(1)).await;
                }
                sim.sleep(ms(sim.below(2) * (1 << sim.below(14)))).await;
            };
            let node = scene.node(MEMBERS[4]);
            tokio::select! {
                biased;
                () = cutting => {}
                _ = node.recover() => {}
            }
        }
        let caveats = scene.recover().await.caveats;
        assert!(caveats.iter().all(|it| it.contains("is split off s1 again")), "{caveats:?}");
        sim.sleep(ms(20_000)).await;
        assert!(!scene.node(MEMBERS[0]).is_splitting(SHARD));
        scene.assert_rows_of([late, early].concat()).await;
    })
}

/// The parent is from before its child. That child survives, and nothing is left of its own child.
pub fn recover_takes_a_lost_grandchilds_rows_from_the_first_parent(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let before = scene.cluster.machine(SECOND_FIVE[0]).copy_disk();
        let (child, lost) = scene.split_unknown_to_two_members(|child| child).await;
        scene.node(MEMBERS[0]).move_shard(child, THIRD_FIVE.into()).await.expect("a majority runs");
        sim.sleep(ms(12_000)).await;
        scene.cluster.machine(SECOND_FIVE[0]).restore_disk(&before);
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.lose_saved_maps();
        let recovered = scene.lose_members_and_recover().await;
        let says = format!("{lost}, so it is split off {SHARD} again");
        assert!(recovered.caveats.iter().any(|it| it.contains(&says)), "{recovered:?}");
        scene.assert_rows().await;
    })
}

/// The lost child's stores turn up after a new child has stood in for it and has taken writes.
pub fn a_second_recover_keeps_the_child_that_stands_in_for_a_lost_one(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let before = scene.cluster.machine(SECOND_FIVE[0]).copy_disk();
        let (elder, younger) = scene.split_unknown_to_two_members(|_| SHARD).await;
        let node = scene.node(MEMBERS[0]);
        node.move_shard(younger, THIRD_FIVE.into()).await.expect("a majority runs");
        drop(node);
        sim.sleep(ms(12_000)).await;
        scene.lose_saved_maps();
        let late = scene.cluster.machine(SECOND_FIVE[4]).copy_disk();
        scene.cluster.machine(SECOND_FIVE[0]).restore_disk(&before);
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.replace_file(SECOND_FIVE[0], "map", &DiskCopy::default());
        scene.lose_members_and_recover().await;
        assert_eq!(sim.marked("recover.child_replaced"), 1);
        // Until the controller has taken off the replicas that `recover` added.
        sim.sleep(ms(20_000)).await;

        let names = Vec::from_iter((0..PARTITIONS).map(|index| format!("new{index}")));
        let served = scene.system.stage.served::<Table>(THIRD_FIVE[0]).expect("it is up");
        for name in names.clone() {
            let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
            written.expect("all run").expect("a plain put");
        }
        drop(served);
        sim.sleep(ms(12_000)).await;
        scene.cluster.machine(SECOND_FIVE[4]).restore_disk(&late);
        SECOND_FIVE[1..4].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        let recovered = scene.recover().await;
        let has = |shard| recovered.shards.contains_key(&shard);
        assert!(has(SHARD) && !has(elder), "{recovered:?}");
        scene.assert_rows_of(partitions().chain(names).collect()).await;
    })
}

/// The child has split too, and has gone elsewhere.
pub fn recover_finds_the_splits_that_no_map_knows_of(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let splitting = async |node: &Node| {
            let child = node.split_shard(SHARD).await?;
            node.split_shard(child).await?;
            node.move_shard(child, THIRD_FIVE.into()).await?;
            node.split_shard(SHARD).await?;
            sim.sleep(ms(10_000)).await;
            scene.lose_saved_maps();
            Ok::<_, AdminError>(())
        };
        scene.recover_after(splitting).await;
        scene.assert_rows().await;
    })
}

/// The rows are written a moment before the power fails, so they are only in the logs.
pub fn recover_finds_the_unflushed_rows_of_shards_that_no_map_knows_of(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        let (node, stage) = (scene.node(MEMBERS[0]), &scene.system.stage);
        // A move pins a shard, so balancing puts no majority on the disks that will be lost.
        for &shard in stage.shards.iter() {
            node.move_shard(shard, SECOND_FIVE.into()).await.expect("all is well");
        }
        let changing = async |node: &Node| {
            node.move_shard(SHARD, THIRD_FIVE.into()).await?;
            node.split_shard(SHARD).await?;
            sim.sleep(ms(10_000)).await;
            let served = stage.served::<Table>(THIRD_FIVE[0]).expect("it is up");
            for name in partitions() {
                let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
                written.expect("a majority runs").expect("a plain put");
            }
            scene.lose_saved_maps();
            Ok::<_, AdminError>(())
        };
        scene.recover_after(changing).await;
        scene.assert_rows().await;
    })
}

/// The parent's replicas come to the fork again, and stand there until the child is on the map.
pub fn recover_finishes_a_split_that_no_map_knows_of(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let splitting = async |_: &Node| {
            scene.split_until_forked(SECOND_FIVE[0]).await;
            scene.lose_saved_maps();
            Ok::<_, AdminError>(())
        };
        scene.recover_after(splitting).await;
        sim.sleep(ms(10_000)).await;
        assert!(!scene.node(MEMBERS[0]).is_splitting(SHARD));
        scene.assert_rows().await;
    })
}

/// One node is left. Its store of the child is from after the fork, and all else from before.
pub fn a_parent_takes_no_write_that_its_unfinished_child_would_lack(
    sim: &Sim,
) -> Result<(), String> {
    recover_both_halves(sim, SECOND_FIVE[0])
}

/// That store of the child is on a second node, which starts only once both halves serve again.
pub fn a_parent_takes_no_write_that_a_late_store_of_its_child_would_lack(
    sim: &Sim,
) -> Result<(), String> {
    recover_both_halves(sim, SECOND_FIVE[1])
}

fn recover_both_halves(sim: &Sim, holder: NodeId) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let (stage, kept) = (&scene.system.stage, [SECOND_FIVE[0], holder]);
        let mut disks = kept.map(|it| scene.cluster.machine(it).copy_disk());
        let child = scene.split_until_forked(holder).await;
        child.flush().await.expect("its disk is sound");
        let is_childs = |path: &Path| path.to_string_lossy().ends_with(&child.shard().to_string());
        disks[1] = disks[1].with_files_of(&scene.cluster.machine(holder).copy_disk(), is_childs);
        let view = child.database::<Table>().and_then(|it| it.read_stale().ok()).expect("it plays");
        let is_given = |name: &String| view.ownership().owns(table::place_of(name.as_bytes()));
        let name = partitions().find(is_given).expect("each half has some");
        let (child_id, forked_at) = (child.shard(), view.position());
        drop((child, view));
        let lost = SECOND_FIVE.iter().filter(|it| !kept.contains(it));
        lost.for_each(|&it| scene.cluster.machine(it).wipe());
        kept.iter()
            .zip(&disks)
            .for_each(|(&it, disk)| scene.cluster.machine(it).restore_disk(disk));
        scene.cluster.release_all();
        // The second fork starts another, at the same position.
        let forget_childs_history =
            || scene.system.digests.lock().retain(|key, _| key.0 != child_id);
        let mut is_away = holder != SECOND_FIVE[0];
        if is_away {
            scene.kill(holder);
            forget_childs_history();
        }
        assert!(scene.node(MEMBERS[1]).is_splitting(SHARD));

        let writing = async {
            loop {
                let parent = stage.replica(SECOND_FIVE[0], SHARD);
                if let Some(parent) = parent.and_then(|it| it.database::<Table>()) {
                    let put = table::ballast(name.clone());
                    let proposing = parent.propose(&put).into_future();
                    let outcome = sim.host().timeout(ms(100), proposing).await;
                    assert!(!matches!(outcome, Ok(Ok(_))), "the parent took a row of the child's");
                }
                let mut children = stage.ids.iter().filter_map(|&it| stage.replica(it, child_id));
                let has_skipped = |it: Replica| {
                    it.status()
                        .borrow()
                        .view()
                        .is_ok_and(|it| it.position() > forked_at + 1_000_000)
                };
                if is_away && children.any(has_skipped) {
                    is_away = false;
                    forget_childs_history();
                    scene.cluster.release_all();
                }
                sim.sleep(ms(2)).await;
            }
        };
        tokio::select! {
            biased;
            _ = scene.recover() => {}
            () = writing => {}
        }
        sim.sleep(ms(10_000)).await;
        scene.assert_rows().await;
    })
}

/// Two servers are down, so every write is acknowledged by the other three. Those die in the midst of
/// writes and of a split, and only two keep their disks. On odd seeds no map has the split.
pub fn recover_keeps_the_writes_that_were_acknowledged_as_a_split_was_cut_off(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let is_unmapped = !sim.seed().is_multiple_of(2);
        SECOND_FIVE[3..].iter().for_each(|&node| scene.kill(node));
        MEMBERS[3..].iter().filter(|_| is_unmapped).for_each(|&node| scene.kill(node));
        sim.sleep(ms(4000)).await;
        let (node, acknowledged) = (scene.node(MEMBERS[0]), Mutex::new(Vec::new()));
        let writers = (0..8).map(async |writer| {
            let served = scene.system.stage.served::<Table>(MEMBERS[writer % 3]).expect("it is up");
            for name in (0..).map(|index| format!("w{writer}-{index}")) {
                let put =
                    served.within(RECOVERY_TIME_MAX).propose(table::ballast(name.clone())).await;
                acknowledged.lock().extend(matches!(put, Ok(Ok(_))).then_some(name));
                sim.sleep(sim.between(ms(0)..ms(10))).await;
            }
        });
        let writing = async {
            sim.next_mark("split.prepared").await;
            let dying = async {
                let within = *sim.pick(&[ms(20), ms(60), ms(300)]);
                sim.sleep(sim.between(ms(0)..within)).await;
                SECOND_FIVE.iter().for_each(|&node| scene.kill(node));
                // For the answers that are on their way.
                sim.sleep(ms(50)).await;
            };
            futures::future::select(join_all(writers), Box::pin(dying)).await;
        };
        let splitting = async {
            _ = node.split_shard(SHARD).await;
            std::future::pending::<()>().await
        };
        futures::future::select(Box::pin(writing), Box::pin(splitting)).await;
        drop(node);
        let lost = SECOND_FIVE[3..].iter().chain([sim.pick(&SECOND_FIVE[..3])]);
        lost.for_each(|&node| scene.cluster.machine(node).wipe());
        if is_unmapped {
            scene.lose_saved_maps();
            scene.lose_members();
        }
        scene.cluster.release_all();
        scene.recover().await;
        scene.assert_rows_of(partitions().chain(acknowledged.into_inner()).collect()).await;
    })
}

/// Two members miss the end of a split, and still have their stores from before the shard moved.
pub fn recover_takes_an_adopted_store_across_an_unfinished_split(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.move_shards_to(SECOND_FIVE).await;
        scene.split_and_write_without_two_after("split.prepared").await;
        scene.lose_members_and_recover().await;
        scene.assert_rows().await;
    })
}

/// Two members have the plan of a split, and no record of its child. The rows are only in the logs.
pub fn recover_finds_the_unflushed_rows_of_a_child_that_was_only_planned(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.move_shards_to(SECOND_FIVE).await;
        scene.split_and_write_without_two_after("split.planned").await;
        scene.lose_saved_maps();
        assert_eq!(scene.lose_members_and_recover().await.caveats, [""; 0]);
        scene.assert_rows().await;
    })
}

/// The same map, but all that is left of the parent is from before the fork.
pub fn recover_finishes_a_split_that_was_only_planned(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let disk = scene.cluster.machine(SECOND_FIVE[0]).copy_disk();
        let splitting = scene.split_until_forked(SECOND_FIVE[1]);
        let child = futures::join!(splitting, scene.kill_two_after("split.planned")).0.shard();
        scene.cluster.machine(SECOND_FIVE[0]).restore_disk(&disk);
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.lose_saved_maps();
        // The second fork starts another history, at the same position.
        scene.system.digests.lock().retain(|key, _| key.0 != child);
        scene.lose_members_and_recover().await;
        scene.assert_rows().await;
    })
}
