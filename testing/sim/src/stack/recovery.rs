//! `recover` where the members' map or a store is older than a move or a split, and commands that
//! must outlast a slow node.

use std::path::Path;

use stratum_access::{Grant, Right};
use stratum_cluster::{Node, Purpose};
use stratum_host::sim::{DiskCopy, Sim};
use stratum_serving::Directory;
use stratum_stack::{FailureKind, Fault};
use stratum_table::{Partition, Table};
use stratum_types::{LogId, NodeId};

use super::inspector::Inspector;
use super::status::{SHARD, Scene};
use super::table;
use crate::cluster::RECOVERY_TIME_MAX;
use crate::ms;

const MEMBERS: [NodeId; 5] = five_from(1);
const SECOND_FIVE: [NodeId; 5] = five_from(6);
const THIRD_FIVE: [NodeId; 5] = five_from(11);
/// Enough for each half of a split to have some.
const PARTITIONS: usize = 24;

const fn five_from(first: u32) -> [NodeId; 5] {
    [NodeId(first), NodeId(first + 1), NodeId(first + 2), NodeId(first + 3), NodeId(first + 4)]
}

pub fn recover_finds_a_shard_that_moved_unknown_to_the_members(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let moving = async |node: &Node| {
            let moved = node.move_shard(SHARD, THIRD_FIVE.into()).await;
            // Until the old stores are deleted.
            sim.sleep(ms(10_000)).await;
            moved
        };
        scene.recover_after(moving).await;
        scene.assert_rows().await;
    })
}

/// As in folders of a build that saved no map.
pub fn recover_finds_the_stores_that_no_map_knows_of(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 15, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let moving = async |node: &Node| {
            let moved = node.move_shard(SHARD, THIRD_FIVE.into()).await;
            sim.sleep(ms(10_000)).await;
            scene.cluster.nodes.iter().for_each(|&it| scene.kill(it));
            for &node in scene.cluster.nodes.iter() {
                scene.replace_file(node, "map", &DiskCopy::default());
            }
            moved
        };
        scene.recover_after(moving).await;
        scene.assert_rows().await;
        // The shard sheds the extra replicas.
        sim.sleep(ms(20_000)).await;
        let holders = scene.cluster.nodes.iter().filter_map(|&it| scene.node(it).replica(SHARD));
        assert_eq!(holders.count(), 5);
        scene.assert_rows().await;
    })
}

pub fn recover_revives_no_revoked_right_and_no_dropped_table(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        let node = scene.node(MEMBERS[0]);
        let grant = Grant { right: Right::Read, on: "kv".into(), name: None, prefix: "".into() };
        node.change_grants("app", |it| it.push(grant.clone())).await.expect("all is well");
        let dropped = scene.system.stage.create::<Table>("dropped").await;
        scene.fill_shards_on(SECOND_FIVE).await;
        let revoking = async |node: &Node| {
            Directory::<Table>::remove(node, "dropped", dropped.id).await.expect("most run");
            sim.sleep(ms(3000)).await;
            let revoked = node.change_grants("app", Vec::clear).await;
            sim.sleep(ms(3000)).await;
            revoked
        };
        scene.recover_after(revoking).await;
        let node = scene.node(MEMBERS[0]);
        assert!(Directory::<Table>::find(&node, "dropped").is_none());
        assert_eq!(node.grants().await, Ok([].into()));
    })
}

pub fn recover_finds_a_shard_that_split_unknown_to_the_members(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        scene.recover_after(async |node| node.split_shard(SHARD).await).await;
        scene.assert_rows().await;
    })
}

/// One that has met damage is tried again by itself. One that has halted needs a restart first.
pub fn recover_does_not_choose_an_empty_store_over_one_that_is_out_of_order(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let (last, halts) = (SECOND_FIVE[0], sim.seed().is_multiple_of(2));
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        let fault = if halts { Fault::Fatal } else { Fault::Damaged };
        let inspector = scene.replica(last).layer::<Inspector>().expect("every stack has it");
        inspector.context.report(fault("a test says so".into()));
        drop(inspector);
        if halts {
            sim.sleep(ms(5000)).await;
            let refusal = scene.node(MEMBERS[0]).recover().await.expect_err("it must wait");
            assert!(refusal.to_string().contains("may be the last copy"), "{refusal}");
            scene.cluster.machine(last).kill();
        }
        scene.recover().await;
        scene.assert_rows().await;
    })
}

/// The power fails before any node has saved the new log.
pub fn recover_gives_no_shard_id_out_again(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let create = async |node: &Node, name: &str| node.create_bare_log(name).await;
        let lost = scene.recover_after(async |node| create(node, "lost").await).await;
        let node = scene.node(MEMBERS[0]);
        assert_eq!(node.find_shard(&Purpose::Bare("lost".into())), None);
        assert_ne!(create(&node, "new").await.expect("all is well again"), lost);
    })
}

/// The second time, the members' map is as old as the first time.
pub fn recover_gives_no_table_id_out_again(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let old =
            [3, 4].map(|at| scene.cluster.machine(MEMBERS[at])).map(|it| (it.copy_disk(), it));
        let mut ids = Vec::new();
        for name in ["first", "second"] {
            old.iter().for_each(|(disk, machine)| machine.restore_disk(disk));
            scene.lose_members_and_recover().await;
            ids.push(scene.system.stage.create::<Table>(name).await.id);
            sim.sleep(ms(3000)).await;
        }
        assert!(ids[0] < ids[1], "{ids:?}");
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
        let used = small.files().iter().map(|(_, bytes)| bytes).sum();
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

fn partitions() -> impl Iterator<Item = String> {
    (0..PARTITIONS).map(|index| format!("p{index}"))
}

impl Scene {
    async fn fill_shards_on(&self, nodes: [NodeId; 5]) {
        let stage = &self.system.stage;
        for &shard in stage.shards.iter() {
            self.node(MEMBERS[0]).move_shard(shard, nodes.into()).await.expect("all is well");
        }
        let served = stage.served::<Table>(nodes[0]).expect("it is up");
        for name in partitions() {
            let written = served.within(RECOVERY_TIME_MAX).propose(table::ballast(name)).await;
            written.expect("nothing is wrong yet").expect("a plain put");
        }
        stage.sim.sleep(ms(12_000)).await;
    }

    /// Two members miss `change`, and are then the only ones to keep their disks.
    async fn recover_after<T, E: std::fmt::Debug>(
        &self,
        change: impl AsyncFnOnce(&Node) -> Result<T, E>,
    ) -> T {
        MEMBERS[3..].iter().for_each(|&node| self.kill(node));
        self.cluster.sim.sleep(ms(3000)).await;
        let outcome = change(&self.node(MEMBERS[0])).await.expect("a majority runs");
        self.lose_members_and_recover().await;
        outcome
    }

    /// Restarts the node with that file as `source` has it, or else without it.
    fn replace_file(&self, node: NodeId, name: &str, source: &DiskCopy) {
        let machine = self.cluster.machine(node);
        machine
            .restore_disk(&machine.copy_disk().with_files_of(source, |it| it == Path::new(name)));
    }

    async fn lose_members_and_recover(&self) {
        self.cluster.nodes.iter().for_each(|&node| self.cluster.machine(node).lose_power());
        MEMBERS[..3].iter().for_each(|&node| self.cluster.machine(node).wipe());
        self.cluster.release_all();
        self.recover().await;
    }

    async fn recover(&self) {
        self.cluster.sim.sleep(ms(5000)).await;
        let node = self.node(*self.cluster.sim.pick(&MEMBERS));
        let recovered =
            self.cluster.sim.host().timeout(2 * RECOVERY_TIME_MAX, node.recover()).await;
        recovered.expect("it ends").expect("every node runs");
        self.cluster.expect_health("after the recovery").await;
    }

    /// At the shard that the map names, which must agree that they are its own.
    async fn assert_rows(&self) {
        let stage = &self.system.stage;
        let dataset = stage.newest::<Table>(table::NAME).expect("it was made");
        let replica_of = |shard: LogId| {
            let mut replicas = stage.ids.iter().filter_map(|&node| stage.replica(node, shard));
            replicas.next_back().expect("it has replicas")
        };
        for name in partitions() {
            let place = table::place_of(name.as_bytes());
            let replica = replica_of(dataset.shard_of(place.hash));
            replica.catch_up().await.expect("it is healthy");
            let view = replica.database::<Table>().and_then(|it| it.read_stale().ok());
            let view = view.expect("it is healthy");
            assert!(view.ownership().owns(place), "{name} is routed to a shard that refuses it");
            let page = Partition::new(table::TABLE, name.as_bytes()).scan(&view, &[], &[], 0);
            assert_eq!(page.expect("it is sound").rows.len(), table::BALLAST_ROWS, "of {name}");
        }
    }
}
