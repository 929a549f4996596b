//! Commands and repairs outlast nodes that are slow, full or gone.

use super::*;

pub fn recover_does_not_wait_for_a_replica_that_has_left(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 11, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let (node, slow) = (scene.node(MEMBERS[0]), SECOND_FIVE[0]);
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        sim.sleep(ms(5000)).await;
        // Every replica must load the snapshot that it is given, and this one never will.
        scene.cluster.machine(slow).set_isolated_work_hung(true);
        node.begin_drain(slow).await.expect("there are spares");
        let recovered = sim.host().timeout(2 * RECOVERY_TIME_MAX, node.recover()).await;
        recovered.expect("it ends").expect("every node runs");
    })
}

pub fn a_split_outlasts_replicas_that_are_slow(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        for &node in &scene.servers {
            let inspector = scene.replica(node).layer::<Inspector>().expect("every stack has it");
            *inspector.stuck_until.lock() = scene.node(node).host().now() + ms(40_000);
        }
        let node = scene.node(*sim.pick(&scene.servers));
        let child = node.split_shard(SHARD).await.expect("every node runs");
        assert!(!node.is_splitting(SHARD) && !node.is_splitting(child));
    })
}

/// They have the least to do, and are not yet lost.
pub fn a_new_shard_keeps_off_nodes_that_are_silent(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let silent = &SECOND_FIVE[..3];
        silent.iter().for_each(|&it| scene.cluster.machine(it).pause());
        sim.sleep(sim.between(ms(0)..ms(20_000))).await;
        let node = scene.node(*sim.pick(&MEMBERS));
        let new = node.create_bare_log("new").await.expect("the members run");
        sim.sleep(ms(1000)).await;
        let shard = node.overview().await.shards.into_iter().find(|it| it.id == new);
        let servers = shard.expect("it was made").log_servers;
        assert!(silent.iter().all(|it| !servers.contains(it)), "{servers:?}");
    })
}

/// Nor can the first of the two spares open its own.
pub fn a_store_that_cannot_be_opened_is_replaced(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 7, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let (broken, [broken_spare, spare, ..]) = (MEMBERS[4], SECOND_FIVE);
        // A store with no stamp is refused.
        scene.replace_file(broken, "stamp-s1", &DiskCopy::default());
        sim.sleep(ms(5000)).await;
        scene.replace_file(broken_spare, "store-s1", &scene.cluster.machine(broken).copy_disk());
        sim.sleep(ms(150_000)).await;
        let shard = scene.node(MEMBERS[0]).overview().await.shards.remove(0);
        let playing = Vec::from_iter(shard.replicas.iter().map(|it| it.node));
        assert_eq!(playing, [&MEMBERS[..4], &[spare]].concat(), "{shard:?}");
        assert_eq!(shard.log_servers, playing);
    })
}

/// Its disk has room for the log, so the node is never lost.
pub fn a_replica_with_no_room_for_its_store_is_replaced(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 6, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let (small, spare) = (scene.cluster.machine(MEMBERS[4]), SECOND_FIVE[0]);
        let used = used_with_half_a_store(small.files());
        scene.replace_file(MEMBERS[4], "store-s1", &DiskCopy::default());
        small.set_disk_size(used);
        sim.sleep(ms(150_000)).await;
        assert!(sim.marked("snapshot.no_room") > 0 && sim.marked("controller.node_lost") == 0);
        let shard = scene.node(MEMBERS[0]).overview().await.shards.remove(0);
        let playing = Vec::from_iter(shard.replicas.iter().map(|it| it.node));
        assert_eq!(playing, [&MEMBERS[..4], &[spare]].concat(), "{shard:?}");
    })
}

/// The node whose disk hangs is asked to flush before it has noticed, and never answers.
pub fn a_repair_does_not_wait_for_a_disk_that_hangs(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 6, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let served = scene.system.stage.served::<Table>(MEMBERS[0]).expect("it is up");
        for name in partitions() {
            let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
            written.expect("nothing is wrong yet").expect("a plain put");
        }
        scene.cluster.machine(MEMBERS[3]).set_disk_hung(true);
        scene.node(MEMBERS[0]).begin_drain(MEMBERS[4]).await.expect("there is a spare");
        sim.sleep(ms(50_000)).await;
        let shard = scene.node(MEMBERS[0]).overview().await.shards.remove(0);
        assert!(shard.log_servers.contains(&SECOND_FIVE[0]) && shard.moving.is_none(), "{shard:?}");
    })
}

pub fn a_shard_whose_chain_is_full_is_trimmed_without_its_sequencer(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let table = scene.replica(SECOND_FIVE[0]).database::<Table>().expect("it has it");
        table.propose(&table::ballast("p".into())).await.expect("all run").expect("a plain put");
        drop(table);
        scene.fill_chain_and_kill_sequencer().await;
        sim.sleep(ms(40_000)).await;
        let shard = scene.node(MEMBERS[0]).overview().await.shards.remove(0);
        assert_eq!(shard.down, None);
    })
}

/// An unreleased child forbids a trim, and the entry that would release it needs one.
pub fn a_shard_whose_chain_fills_during_a_split_comes_back(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        drop(scene.split_until_forked(SECOND_FIVE[0]).await);
        scene.fill_chain_and_kill_sequencer().await;
        sim.sleep(ms(60_000)).await;
        let shard = scene.node(MEMBERS[0]).overview().await.shards.remove(0);
        assert_eq!(shard.down, None);
        assert!(!scene.node(MEMBERS[0]).is_splitting(SHARD));
        scene.cluster.release_all();
        scene.cluster.expect_health("after the split").await;
        scene.assert_rows().await;
    })
}
