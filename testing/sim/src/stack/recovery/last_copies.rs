//! What one node holds turns out to be the last copy, after it was told that others have better.

use stratum_host::sim::{DiskCopy, Sim};
use stratum_log::Change;
use stratum_types::{LogId, NodeId, Position};

use super::{MEMBERS, SECOND_FIVE, THIRD_FIVE, partitions};
use crate::cluster::RECOVERY_TIME_MAX;
use crate::ms;
use crate::stack::inspector::Inspector;
use crate::stack::status::{SHARD, Scene};
use crate::stack::stores::file_of;

const SURVIVOR: NodeId = SECOND_FIVE[4];

/// The survivor is no replica any more when it starts, but it still has its store.
pub fn recover_plays_what_a_former_replica_kept_of_a_trimmed_log(sim: &Sim) -> Result<(), String> {
    after_unflushed_writes(sim, async |scene, end| {
        scene.kill(SURVIVOR);
        scene.write_ballast("later".into()).await;
        scene.flush_and_trim(end).await;
        let moved = scene.node(MEMBERS[0]).move_shard(SHARD, THIRD_FIVE.into()).await;
        moved.expect("a majority runs");
        let lost = SECOND_FIVE[..4].iter().chain(&THIRD_FIVE);
        lost.for_each(|&it| scene.cluster.machine(it).wipe());
        scene.cluster.release_all();
    })
}

/// The survivor runs on, cut off. It has played the entries, but loses power before it flushes them.
pub fn recover_plays_what_a_running_server_kept_of_a_trimmed_log(sim: &Sim) -> Result<(), String> {
    after_unflushed_writes(sim, async |scene, end| {
        sim.isolate(&SURVIVOR.to_string());
        scene.flush_and_trim(end).await;
        SECOND_FIVE[..4].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        sim.heal_all();
        while scene.node(SURVIVOR).log(SHARD).expect("it is open").trimmed() < end {
            sim.sleep(ms(100)).await;
        }
        sim.sleep(ms(5000)).await;
        scene.cluster.machine(SURVIVOR).lose_power();
    })
}

/// The parent still serves, and the survivor has its store from before the split.
pub fn recover_takes_a_lost_childs_rows_from_a_serving_parents_old_store(
    sim: &Sim,
) -> Result<(), String> {
    after_losing_a_child(sim, async |scene| scene.flush_and_trim_all().await)
}

/// The same, but the parent has left the survivor, which would delete that store.
pub fn recover_takes_a_lost_childs_rows_from_a_former_replica_of_a_serving_parent(
    sim: &Sim,
) -> Result<(), String> {
    after_losing_a_child(sim, async |scene| {
        scene.flush_and_trim_all().await;
        let moved = scene.node(MEMBERS[0]).move_shard(SHARD, MEMBERS.into()).await;
        moved.expect("a majority runs");
    })
}

/// The same, but the survivor can play on to the fork, after which it would sweep those rows out.
pub fn recover_takes_a_lost_childs_rows_from_a_serving_parents_replica_at_the_fork(
    sim: &Sim,
) -> Result<(), String> {
    after_losing_a_child(sim, async |_| {})
}

/// The survivor waits at the fork of the lost shard's parent, which it may or may not have a replica
/// of. Meanwhile its log may be trimmed, it may restart, and its peers may lose their disks too.
pub fn recover_takes_a_lost_grandchilds_rows_from_a_replica_at_the_fork(
    sim: &Sim,
) -> Result<(), String> {
    let story = async |scene: Scene| {
        let (child, admin) = (scene.split_without_the_survivor().await, scene.node(MEMBERS[0]));
        let lost = admin.split_shard(child).await.expect("a majority runs");
        let maybe = || *sim.pick(&[false, true]);
        if maybe() {
            admin.move_shard(child, MEMBERS.into()).await.expect("a majority runs");
        }
        admin.move_shard(lost, THIRD_FIVE.into()).await.expect("a majority runs");
        sim.sleep(ms(15_000)).await;
        THIRD_FIVE.iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.cluster.release_all();
        if maybe() {
            sim.sleep(ms(15_000)).await;
            scene.flush_and_trim_all().await;
            sim.sleep(ms(5000)).await;
            if maybe() {
                scene.kill(SURVIVOR);
            }
            if maybe() {
                SECOND_FIVE[..4].iter().for_each(|&it| scene.cluster.machine(it).wipe());
            }
            scene.cluster.release_all();
        }
        scene.recover().await;
        scene.assert_rows().await;
    };
    Scene::play_with(sim, 15, |it| it.trim.flush_every = ms(3_600_000), story)
}

/// The replica that waits at the fork has played the parent's log from its start, and flushed nothing.
pub fn recover_takes_a_lost_childs_rows_from_a_store_that_has_no_files_yet(
    sim: &Sim,
) -> Result<(), String> {
    let story = async |scene: Scene| {
        // The parent stays where it was founded, since a move would have its log trimmed.
        let (admin, stage) = (scene.node(MEMBERS[0]), &scene.system.stage);
        let is_idle = |it: &&NodeId| ![MEMBERS[0], SECOND_FIVE[0]].contains(it);
        let survivor = *scene.servers.iter().rfind(is_idle).expect("there are five");
        let others = stage.ids.iter().rev().filter(|it| !scene.servers.contains(it));
        let lost = Vec::from_iter(others.copied().take(5));
        for &shard in stage.shards.iter().filter(|&&it| it != SHARD) {
            admin.move_shard(shard, MEMBERS.into()).await.expect("all is well");
        }
        for name in partitions() {
            scene.write_ballast(name).await;
        }
        scene.kill(survivor);
        let child = admin.split_shard(SHARD).await.expect("a majority runs");
        admin.move_shard(child, lost.clone()).await.expect("a majority runs");
        // Until its former replicas have deleted their stores.
        sim.sleep(ms(15_000)).await;
        lost.iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.replace_file(survivor, &file_of(SHARD), &DiskCopy::default());
        scene.cluster.release_all();
        scene.recover().await;
        scene.assert_rows().await;
    };
    Scene::play_with(sim, 15, |it| it.trim.flush_every = ms(3_600_000), story)
}

fn after_losing_a_child(sim: &Sim, meanwhile: impl AsyncFnOnce(&Scene)) -> Result<(), String> {
    let story = async |scene: Scene| {
        let child = scene.split_without_the_survivor().await;
        meanwhile(&scene).await;
        let moved = scene.node(MEMBERS[0]).move_shard(child, THIRD_FIVE.into()).await;
        moved.expect("a majority runs");
        // Until its former replicas have deleted their stores.
        sim.sleep(ms(15_000)).await;
        THIRD_FIVE.iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.cluster.release_all();
        sim.sleep(ms(*sim.pick(&[0, 30_000]))).await;
        assert!(!scene.recover().await.shards.contains_key(&SHARD), "it serves");
        scene.assert_rows().await;
    };
    Scene::play_with(sim, 15, |it| it.trim.flush_every = ms(3_600_000), story)
}

/// The chain has forgotten the survivor's segment. So its replica asks for a snapshot when it starts,
/// and can read those entries only once the recovery has begun.
pub fn recover_plays_trimmed_entries_that_a_replica_had_given_up_on(
    sim: &Sim,
) -> Result<(), String> {
    after_unflushed_writes(sim, async |scene, _| {
        scene.leave_the_survivor_far_behind().await;
        scene.cluster.release_all();
    })
}

/// The same, but its disk is short of room until just before the recovery.
pub fn recover_plays_what_a_full_disk_kept_of_a_trimmed_log(sim: &Sim) -> Result<(), String> {
    after_unflushed_writes(sim, async |scene, _| {
        scene.leave_the_survivor_far_behind().await;
        let machine = scene.cluster.machine(SURVIVOR);
        let used: u64 = machine.files().into_iter().map(|(_, bytes)| bytes).sum();
        machine.set_disk_size(used + used / 16);
        scene.cluster.release_all();
        sim.sleep(ms(10_000)).await;
        machine.set_disk_size(1 << 40);
    })
}

/// The survivor's store is passed over for a further one, which is then lost.
pub fn recover_keeps_trimmed_entries_until_the_chosen_store_is_copied(
    sim: &Sim,
) -> Result<(), String> {
    after_unflushed_writes(sim, async |scene, _| {
        scene.kill(SURVIVOR);
        scene.write_ballast("later".into()).await;
        scene.flush_and_trim_all().await;
        scene.lose_the_chosen_store_of(SHARD, 1).await;
        scene.cluster.machine(SURVIVOR).lose_power();
    })
}

/// The survivor has a store, and another node has the trimmed entries that follow it, but no store.
pub fn recover_plays_trimmed_entries_from_another_nodes_disk(sim: &Sim) -> Result<(), String> {
    let story = async |scene: Scene| {
        scene.write_rows_on_the_second_five().await;
        scene.flush_and_trim_all().await;
        sim.sleep(ms(5000)).await;
        scene.kill(SURVIVOR);
        scene.write_ballast("later".into()).await;
        sim.sleep(ms(2000)).await;
        scene.kill(SECOND_FIVE[3]);
        let log = scene.node(SECOND_FIVE[0]).log(SHARD).expect("it is open");
        let end = log.barrier().await.expect("a majority runs");
        log.trim(end).await.expect("a majority runs");
        drop(log);
        scene.replace_file(SECOND_FIVE[3], "store-s1", &DiskCopy::default());
        SECOND_FIVE[..3].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.cluster.release_all();
        scene.recover().await;
        scene.assert_rows_of(partitions().chain(["later".into()]).collect()).await;
    };
    Scene::play_with(sim, 10, |it| it.trim.flush_every = ms(3_600_000), story)
}

/// The survivor has only the parent's store, from before the split.
pub fn recover_keeps_a_parents_old_store_until_the_childs_is_copied(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let child = scene.split_without_the_survivor().await;
        scene.flush_and_trim_all().await;
        scene.lose_the_chosen_store_of(child, 2).await;
        scene.recover().await;
        scene.assert_rows().await;
    })
}

/// The survivor's store of the parent has yet to play the fork, and its store of the child will not open.
pub fn recover_forks_over_no_store_that_will_not_open(sim: &Sim) -> Result<(), String> {
    let story = async |scene: Scene| {
        scene.write_rows_on_the_second_five().await;
        let survivor = scene.cluster.machine(SURVIVOR);
        let before = survivor.copy_disk();
        let child = scene.node(MEMBERS[0]).split_shard(SHARD).await.expect("all is well");
        let name = scene.write_to(child, SURVIVOR, "later", 1).await;
        let flushed = scene.node(SURVIVOR).replica(child).expect("it has one").flush().await;
        flushed.expect("its disk is sound");
        SECOND_FIVE[..4].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.replace_file(SURVIVOR, &file_of(SHARD), &before);
        survivor.flip_bit(file_of(child), 0);
        scene.assert_refused("n10 cannot use its store").await;
        survivor.kill();
        survivor.flip_bit(file_of(child), 0);
        scene.recover().await;
        scene.assert_rows_of(partitions().chain([name]).collect()).await;
    };
    Scene::play_with(sim, 10, |it| it.trim.flush_every = ms(3_600_000), story)
}

pub fn recover_ends_though_only_one_disk_of_seven_is_left(sim: &Sim) -> Result<(), String> {
    keep_one_disk_of_seven(sim, NodeId(5))
}

pub fn recover_ends_though_no_members_disk_is_left(sim: &Sim) -> Result<(), String> {
    keep_one_disk_of_seven(sim, NodeId(7))
}

fn keep_one_disk_of_seven(sim: &Sim, kept: NodeId) -> Result<(), String> {
    Scene::play(sim, 7, async |scene| {
        scene.fill_shards_on(super::five_from(3)).await;
        sim.sleep(ms(5000)).await;
        let lost = scene.cluster.nodes.iter().filter(|&&it| it != kept);
        lost.for_each(|&it| scene.cluster.machine(it).wipe());
        sim.sleep(ms(5000)).await;
        scene.node(kept).recover().await.expect("every node runs");
        scene.cluster.expect_health("after the recovery").await;
        scene.assert_rows().await;
    })
}

/// `disaster` is given the position after the writes. Nothing is flushed or trimmed unasked.
fn after_unflushed_writes(
    sim: &Sim,
    disaster: impl AsyncFnOnce(&Scene, Position),
) -> Result<(), String> {
    Scene::play_with(
        sim,
        15,
        |it| it.trim.flush_every = ms(3_600_000),
        async |scene| {
            scene.write_rows_on_the_second_five().await;
            let barrier = scene.node(SURVIVOR).log(SHARD).expect("it is open").barrier();
            let end = barrier.await.expect("all is well");
            // Until every server has synced them.
            sim.sleep(ms(2000)).await;
            disaster(&scene, end).await;
            scene.recover().await;
            scene.assert_rows().await;
            assert!(sim.marked("stack.trimmed_entries_played") > 0, "a store had flushed them");
        },
    )
}

impl Scene {
    async fn write_rows_on_the_second_five(&self) {
        self.move_shards_to(MEMBERS).await;
        let moved = self.node(MEMBERS[0]).move_shard(SHARD, SECOND_FIVE.into()).await;
        moved.expect("all is well");
        // The former replicas have the new ones flush before they delete their stores.
        self.cluster.sim.sleep(ms(20_000)).await;
        for name in partitions() {
            self.write_ballast(name).await;
        }
    }

    /// The chain forgets the survivor's segment while it is down, and the other four disks are lost.
    async fn leave_the_survivor_far_behind(&self) {
        self.kill(SURVIVOR);
        for _ in 0..40 {
            self.write_ballast("later".into()).await;
            let change = Change::because("a test says so");
            self.node(MEMBERS[0]).reconfigure(SHARD, change).await.expect("a majority runs");
        }
        self.flush_and_trim_all().await;
        SECOND_FIVE[..4].iter().for_each(|&it| self.cluster.machine(it).wipe());
    }

    /// Returns the child.
    async fn split_without_the_survivor(&self) -> LogId {
        self.write_rows_on_the_second_five().await;
        self.replica(SURVIVOR).catch_up().await.expect("all is well");
        self.replica(SURVIVOR).flush().await.expect("its disk is sound");
        self.kill(SURVIVOR);
        self.node(MEMBERS[0]).split_shard(SHARD).await.expect("a majority runs")
    }

    /// Three disks are lost, and `down` shards with them. The store of `shard` on the fourth is chosen,
    /// but gives no copy before that disk is lost too.
    async fn lose_the_chosen_store_of(&self, shard: LogId, down: u64) {
        let (sim, fourth) = (&self.cluster.sim, SECOND_FIVE[3]);
        SECOND_FIVE[..3].iter().for_each(|&it| self.cluster.machine(it).wipe());
        self.cluster.release_all();
        sim.sleep(ms(5000)).await;
        let holding_back = async {
            while sim.marked("recover.store_chosen") < down {
                sim.next_mark("recover.store_chosen").await;
            }
            let replica = self.node(fourth).replica(shard).expect("it has one");
            let inspector = replica.layer::<Inspector>().expect("every stack has it");
            *inspector.stuck_until.lock() = self.node(fourth).host().now() + RECOVERY_TIME_MAX;
            sim.sleep(ms(15_000)).await;
        };
        let node = self.node(MEMBERS[0]);
        tokio::select! {
            biased;
            () = holding_back => {}
            outcome = node.recover() => panic!("it has ended: {outcome:?}"),
        }
        self.cluster.machine(fourth).wipe();
    }

    async fn flush_and_trim_all(&self) {
        let barrier = self.node(SECOND_FIVE[0]).log(SHARD).expect("it is open").barrier();
        self.flush_and_trim(barrier.await.expect("a majority runs")).await;
    }

    async fn flush_and_trim(&self, end: Position) {
        for &node in &SECOND_FIVE[..4] {
            self.replica(node).catch_up().await.expect("a majority runs");
            self.replica(node).flush().await.expect("its disk is sound");
        }
        let log = self.node(SECOND_FIVE[0]).log(SHARD).expect("it is open");
        log.trim(end).await.expect("four stores have flushed that");
    }
}
