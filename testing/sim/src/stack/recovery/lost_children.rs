//! `recover` meets a split that is under way, or a child of which nothing is left.

use super::*;

/// The split begins once the log is sealed, while the replicas play out.
pub fn a_split_is_refused_until_its_shard_is_recovered(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        let node = scene.node(MEMBERS[0]);
        let splitting = async {
            while node.chain(SHARD).await.expect("it is known").live().start.0 < 1_000_000 {
                sim.sleep(ms(10)).await;
            }
            sim.sleep(sim.between(ms(200)..ms(2000))).await;
            node.split_shard(SHARD).await.expect_err("it is being recovered")
        };
        let (_, why) = futures::join!(scene.recover(), splitting);
        assert!(why.to_string().contains("is being recovered"), "{why}");
        node.split_shard(SHARD).await.expect("it has been recovered");
        scene.assert_rows().await;
    })
}

/// The split begins once `recover` has been given, and before the shard is flagged. The node that
/// recovers hears late of it, unless the leader feeds its watches.
pub fn recover_brings_up_the_child_of_a_split_though_its_watches_lag(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 11, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        let (node, recovering) = (scene.node(MEMBERS[0]), scene.node(THIRD_FIVE[0]));
        for follower in MEMBERS.into_iter().filter(|&it| node.meta().leader() != Some(it)) {
            sim.delay(&follower.to_string(), &recovering.id().to_string(), ms(100));
        }
        let splitting = async {
            sim.next_mark("recover.surveyed").await;
            let driver = scene.cluster.machine(recovering.id());
            driver.pause();
            let resuming = async {
                sim.next_mark("split.planned").await;
                driver.resume();
            };
            futures::join!(node.split_shard(SHARD), resuming).0
        };
        let recovery = async { recovering.recover().await.expect("every node runs") };
        sim.sleep(ms(5000)).await;
        let (recovered, child) = futures::join!(recovery, splitting);
        assert!(recovered.shards.contains_key(&child.expect("every node runs")), "{recovered:?}");
        scene.assert_rows().await;
    })
}

/// A whole gap for each attempt would take the parent past where its child's log is to begin.
pub fn recover_finishes_a_split_however_often_it_was_cut_short(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        sim.sleep(ms(5000)).await;
        let node = scene.node(MEMBERS[0]);
        let split = sim.host().timeout(ms(3000), node.split_shard(SHARD)).await;
        assert!(split.is_err(), "the log is down");
        for _ in 0..10 {
            scene.recover_until(MEMBERS[0], "recover.played_out").await;
        }
        let outcome = node.recover().await;
        scene.assert_rows().await;
        scene.write_to(SHARD, SECOND_FIVE[4], "later", 1).await;
        outcome.expect("every node runs");
    })
}

pub fn a_parent_that_goes_back_still_refuses_its_childs_rows(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let (node, kept) = (scene.node(MEMBERS[0]), scene.cluster.machine(SECOND_FIVE[0]));
        let disk = kept.copy_disk();
        let child = node.split_shard(SHARD).await.expect("nothing has failed");
        node.move_shard(child, MEMBERS.into()).await.expect("nothing has failed");
        node.split_shard(child).await.expect("nothing has failed");
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        kept.restore_disk(&disk);
        scene.recover().await;

        let dataset = Directory::<Table>::find(&node, table::NAME).expect("it was made");
        let parent = scene.replica(*sim.pick(&SECOND_FIVE)).database::<Table>().expect("it has it");
        for name in partitions() {
            let owner = dataset.shard_of(table::place_of(name.as_bytes()).hash);
            let outcome = parent.propose(&table::ballast(name)).await;
            let is_refused = outcome.is_err_and(|why| why.kind == FailureKind::Moved);
            assert_eq!(is_refused, owner != SHARD, "for a row of {owner}");
        }
    })
}

/// Two replicas miss a split that the map knows of, and the other three lose their disks.
pub fn recover_forks_a_lost_child_again_from_a_parent_that_goes_back(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let disks = SECOND_FIVE.map(|node| scene.cluster.machine(node).copy_disk());
        let node = scene.node(MEMBERS[0]);
        let child = node.split_shard(SHARD).await.expect("nothing has failed");
        sim.sleep(*sim.pick(&[ms(100), ms(12_000)])).await;
        SECOND_FIVE[2..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        (0..2).for_each(|at| scene.cluster.machine(SECOND_FIVE[at]).restore_disk(&disks[at]));
        if sim.chance(0.5) {
            sim.sleep(ms(5000)).await;
            let _cut_short =
                sim.host().timeout(sim.between(ms(5000)..ms(20_000)), node.recover()).await;
        }
        scene.recover().await;
        scene.assert_rows_of(partitions().collect()).await;
        sim.sleep(ms(12_000)).await;
        assert!(!node.is_splitting(SHARD) && !node.is_splitting(child));
        scene.assert_rows_of(partitions().collect()).await;
    })
}

/// The same, but `recover` is cut short about when it reopens the split. Later a lost disk turns up.
pub fn recover_forks_a_lost_child_again_at_a_second_try(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let machines = SECOND_FIVE.map(|node| scene.cluster.machine(node));
        let disks = [0, 1].map(|at| machines[at].copy_disk());
        let node = scene.node(MEMBERS[0]);
        let child = node.split_shard(SHARD).await.expect("nothing has failed");
        sim.sleep(*sim.pick(&[ms(100), ms(12_000)])).await;
        let late = machines[4].copy_disk();
        machines[2..].iter().for_each(|it| it.wipe());
        (0..2).for_each(|at| machines[at].restore_disk(&disks[at]));
        sim.sleep(ms(5000)).await;
        let until_cut = async {
            sim.next_mark("recover.digests_asked").await;
            let within = *sim.pick(&[ms(30), ms(300), ms(8000)]);
            sim.sleep(sim.between(ms(0)..within)).await;
        };
        futures::future::select(Box::pin(node.recover()), Box::pin(until_cut)).await;
        // An order to skip the gap may still be obeyed, or may die with its node.
        if sim.chance(0.5) {
            SECOND_FIVE.iter().for_each(|&it| scene.kill(it));
            scene.cluster.release_all();
        }
        scene.recover().await;
        scene.assert_rows().await;
        let later = Vec::from_iter((0..8).map(|at| format!("later{at}")));
        for name in &later {
            scene.write_ballast(name.clone()).await;
        }
        machines[4].restore_disk(&late);
        sim.sleep(ms(20_000)).await;
        scene.cluster.expect_health("once the disk is back").await;
        assert!(!node.is_splitting(SHARD) && !node.is_splitting(child));
        scene.assert_rows_of(partitions().chain(later).collect()).await;
    })
}

/// Two replicas miss a split, and the other three lose their disks. One of those stays down, so
/// `recover` gives it up, and the controller begins to replace it.
pub fn recover_forks_a_lost_child_again_while_a_replica_stays_down(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let machines = SECOND_FIVE.map(|node| scene.cluster.machine(node));
        let disks = [0, 1].map(|at| machines[at].copy_disk());
        let node = scene.node(MEMBERS[0]);
        node.split_shard(SHARD).await.expect("nothing has failed");
        sim.sleep(ms(12_000)).await;
        machines[2..].iter().for_each(|it| it.wipe());
        (0..2).for_each(|at| machines[at].restore_disk(&disks[at]));
        scene.kill(SECOND_FIVE[4]);
        sim.sleep(ms(5000)).await;
        if let Err(why) = node.recover().await {
            assert!(why.to_string().contains("repeat this command"), "{why}");
            node.recover().await.expect("most of its nodes run");
        }
        scene.assert_rows_of(partitions().collect()).await;
    })
}

/// The lost child has split too, unknown to the map. One store of that grandchild is left.
pub fn recover_forks_no_lost_child_over_a_grandchild_that_is_left(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let machines = SECOND_FIVE.map(|node| scene.cluster.machine(node));
        let disks = [0, 1].map(|at| machines[at].copy_disk());
        let node = scene.node(MEMBERS[0]);
        let child = node.split_shard(SHARD).await.expect("nothing has failed");
        sim.sleep(ms(12_000)).await;
        MEMBERS[3..].iter().for_each(|&it| scene.kill(it));
        sim.sleep(ms(3000)).await;
        let grandchild = node.split_shard(child).await.expect("a majority runs");
        drop(node);
        sim.sleep(ms(12_000)).await;
        let late = machines[0].copy_disk();
        machines[2..].iter().for_each(|it| it.wipe());
        (0..2).for_each(|at| machines[at].restore_disk(&disks[at]));
        for file in ["store", "stamp"] {
            scene.replace_file(SECOND_FIVE[0], &format!("{file}-{grandchild}"), &late);
        }
        let Recovered { shards, .. } = scene.lose_members_and_recover().await;
        assert!(shards.contains_key(&grandchild), "{shards:?}");
    })
}

/// Nothing is left of a child. One store of its parent is from after the split, and one from before.
pub fn recover_takes_a_lost_childs_rows_from_an_older_store_of_its_parent(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let (old, new) = (scene.cluster.machine(SECOND_FIVE[0]), SECOND_FIVE[1]);
        let before = old.copy_disk();
        let child = scene.node(MEMBERS[0]).split_shard(SHARD).await.expect("nothing has failed");
        sim.sleep(ms(12_000)).await;
        SECOND_FIVE[2..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.replace_file(new, &format!("store-{child}"), &DiskCopy::default());
        old.restore_disk(&before);
        let Recovered { caveats, .. } = scene.recover().await;
        assert!(caveats.iter().any(|it| it.contains("is split off s1 again")), "{caveats:?}");
        scene.assert_rows_of(partitions().collect()).await;
    })
}
