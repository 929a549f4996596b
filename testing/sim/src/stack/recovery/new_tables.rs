//! `recover` where a table was made on a child shard.

use stratum_host::sim::Sim;
use stratum_serving::Directory;
use stratum_stack::DatasetId;
use stratum_table::{Command, Partition, Table};
use stratum_table_api::partition_hash;

use super::{MEMBERS, SECOND_FIVE, partitions};
use crate::cluster::RECOVERY_TIME_MAX;
use crate::ms;
use crate::stack::status::{SHARD, Scene};
use crate::stack::table;

/// The parent must not take the child's part of the new table for one that it gave away.
pub fn recover_keeps_a_table_that_was_made_on_a_child_and_its_parent(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        let node = scene.node(MEMBERS[0]);
        // The parent's second child lies between the first and that one's own.
        let child = node.split_shard(SHARD).await.expect("all is well");
        for shard in [SHARD, child] {
            node.split_shard(shard).await.expect("all is well");
        }
        scene.create_on_every_shard().await;
        node.split_shard(child).await.expect("all is well");
        sim.sleep(ms(12_000)).await;
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.recover().await;
        sim.sleep(ms(20_000)).await;
        scene.assert_rows().await;
        scene.assert_filled().await;
    })
}

/// The only store that is left of the child is from before the table.
pub fn recover_lets_a_child_serve_a_table_that_its_store_never_admitted(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 10, async |scene| {
        scene.fill_shards_on(SECOND_FIVE).await;
        scene.node(MEMBERS[0]).split_shard(SHARD).await.expect("all is well");
        sim.sleep(ms(12_000)).await;
        let before = scene.cluster.machine(SECOND_FIVE[0]).copy_disk();
        let new = scene.create_on_every_shard().await;
        scene.cluster.machine(SECOND_FIVE[0]).restore_disk(&before);
        SECOND_FIVE[1..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.recover().await;
        scene.fill(new).await;
        sim.sleep(ms(20_000)).await;
        scene.assert_rows().await;
        scene.assert_filled().await;
    })
}

impl Scene {
    async fn create_on_every_shard(&self) -> DatasetId {
        let node = self.node(MEMBERS[0]);
        let old = Directory::<Table>::find(&node, table::NAME).expect("it was made");
        let creating = Directory::<Table>::create(&node, "new", old.ranges.len() as u32, None);
        creating.await.expect("all is well");
        let new = Directory::<Table>::find(&node, "new").expect("it was made");
        assert!(!new.made_on_children.is_empty(), "{new:?}");
        self.fill(new.id).await;
        new.id
    }

    async fn fill(&self, id: DatasetId) {
        let served = self.system.stage.served::<Table>(SECOND_FIVE[0]).expect("it is up");
        for mut command in partitions().map(table::ballast) {
            if let Command::Write { table, .. } = &mut command {
                *table = id;
            }
            let written = served.within(RECOVERY_TIME_MAX).propose(command).await;
            written.expect("its shard serves").expect("a plain put");
        }
    }

    async fn assert_filled(&self) {
        let stage = &self.system.stage;
        let dataset = stage.newest::<Table>("new").expect("it was made");
        for name in partitions() {
            let hash = partition_hash(name.as_bytes());
            let replica = stage.replica(SECOND_FIVE[0], dataset.shard_of(hash));
            let table = replica.and_then(|it| it.database::<Table>()).expect("it is pinned there");
            let view = table.read().await.expect("it serves");
            assert!(view.ownership().hashes(dataset.id).contains(&hash), "{name} is refused");
            let page = Partition::new(dataset.id, name.as_bytes()).scan(&view, &[], &[], 0);
            assert_eq!(page.expect("it is sound").rows.len(), table::BALLAST_ROWS, "of {name}");
        }
    }
}
