//! Two recoveries knew nothing of each other, and a third meets what both have left.

use std::path::Path;

use stratum_cluster::{Consent, OperatorClock};
use stratum_host::sim::{DiskCopy, Sim};
use stratum_types::{LogId, NodeId};

use super::{MEMBERS, SHARD, Scene, table};
use crate::ms;

/// The second history's log and stores are all lost, and only the map shows that it existed.
pub fn a_third_recovery_asks_before_it_goes_back_to_the_first(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        scene.go_on_without(MEMBERS[0], &MEMBERS[3..]).await;
        let given_up = scene.write_to(SHARD, MEMBERS[0], "given up", 1).await;
        scene.recover_again_and_bring_back_the_first_store().await;
        scene.replace_file(MEMBERS[3], "store-s1", &DiskCopy::default());
        sim.sleep(ms(5000)).await;
        scene.assert_refused_and_choose(MEMBERS[0]).await;
        let rows = scene.rows_once_caught_up(MEMBERS[3], SHARD, &given_up).await;
        assert_eq!(rows, Some(table::BALLAST_ROWS));
    })
}

/// The map cannot show that its own history is the later, so the other's store must be eligible.
pub fn a_third_recovery_goes_on_from_the_history_that_its_map_lacks_if_told_to(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        scene.go_on_without(MEMBERS[0], &MEMBERS[3..]).await;
        let kept = scene.write_to(SHARD, MEMBERS[0], "given up", 1).await;
        let dropped = scene.recover_again_and_bring_back_the_first_store().await;
        scene.assert_refused_and_choose(MEMBERS[0]).await;
        for node in [MEMBERS[0], MEMBERS[3]] {
            let rows = async |name| {
                // `recover` does not wait for a store that it has passed over to be replaced.
                let first_answer = async {
                    loop {
                        match scene.rows_once_caught_up(node, SHARD, name).await {
                            Some(rows) => return rows,
                            None => sim.sleep(ms(10)).await,
                        }
                    }
                };
                sim.host().timeout(ms(30_000), first_answer).await.expect("it answers")
            };
            assert_eq!([rows(&kept).await, rows(&dropped).await], [table::BALLAST_ROWS, 0]);
        }
    })
}

/// Both read the same from their clocks, and so give out one shard ID. The first's store of that ID
/// is then the only one left.
pub fn a_store_made_under_another_rebuilding_does_not_pass_for_a_shard_of_the_same_id(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        let (returning, stopped_at) = (MEMBERS[0], sim.host().wall_time());
        scene.go_on_with_a_stopped_clock(MEMBERS[0], &MEMBERS[3..], stopped_at).await;
        let first = scene.node(MEMBERS[0]).split_shard(SHARD).await.expect("three run");
        scene.write_to(first, MEMBERS[0], "given up", 10).await;
        let flushed = scene.node(returning).replica(first).expect("it has one").flush().await;
        flushed.expect("its disk is sound");
        scene.go_on_with_a_stopped_clock(MEMBERS[3], &MEMBERS[..2], stopped_at).await;
        let child = scene.node(MEMBERS[3]).split_shard(SHARD).await.expect("three run");
        assert_eq!(child, first, "the scene needs one ID for both");

        let old = scene.bring_back_and_empty_the_first().await;
        [2, 4].iter().for_each(|&at| scene.cluster.machine(MEMBERS[at]).wipe());
        scene.lose_log(MEMBERS[3]);
        scene.replace_store(MEMBERS[3], child, &DiskCopy::default());
        scene.replace_store(returning, child, &old);
        sim.sleep(ms(5000)).await;
        let why = scene.node(MEMBERS[3]).recover().await.expect_err("it is foreign").to_string();
        assert!(why.contains("n1") && why.contains("is from another recovery"), "{why}");
    })
}

pub(super) fn choosing(kept: NodeId) -> Consent {
    Consent { from: [(SHARD, kept)].into(), ..Consent::default() }
}

impl Scene {
    /// `recover` must name the choice, and keep the store of `kept` while the operator thinks.
    /// Returns the caveats.
    pub(super) async fn assert_refused_and_choose(&self, kept: NodeId) -> Vec<String> {
        self.assert_asked_to_choose(kept).await;
        let recovered = self.node(MEMBERS[3]).recover_with(choosing(kept)).await.expect("four run");
        recovered.caveats
    }

    pub(super) async fn assert_asked_to_choose(&self, kept: NodeId) {
        let why = self.node(MEMBERS[3]).recover().await.expect_err("it cannot tell").to_string();
        let says = [&format!("that of {kept} is at"), "`--from s1=NODE`"];
        assert!(says.iter().all(|it| why.contains(it)), "{why}");
        self.cluster.sim.sleep(ms(60_000)).await;
    }

    /// With its stamp, which a real store's folder holds.
    fn replace_store(&self, node: NodeId, shard: LogId, source: &DiskCopy) {
        let names = [format!("store-{shard}"), format!("stamp-{shard}")];
        let is_replaced = |path: &Path| names.iter().any(|it| path == Path::new(it));
        let machine = self.cluster.machine(node);
        machine.restore_disk(&machine.copy_disk().with_files_of(source, is_replaced));
    }
}

pub fn tokens_rise_after_a_recovery_that_missed_two_recent_ones(sim: &Sim) -> Result<(), String> {
    miss_two_recoveries(sim, 0)
}

pub fn tokens_rise_though_most_survivors_clocks_are_behind(sim: &Sim) -> Result<(), String> {
    miss_two_recoveries(sim, -86_400_000)
}

/// The wall clocks of the two nodes that miss them are wrong by `error_ms`. The operator's is right,
/// and sets those right only if `recover` asks for that.
fn miss_two_recoveries(sim: &Sim, error_ms: i64) -> Result<(), String> {
    Scene::play(sim, 5, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        MEMBERS[3..].iter().for_each(|&it| scene.cluster.machine(it).step_wall_clock(error_ms));
        let mut floors = Vec::new();
        for (through, absent) in [(0, 3..5), (0, 3..5), (3, 0..2)] {
            scene.lose_one_disk_and(&MEMBERS[absent]).await;
            let recover = async || {
                let node = scene.node(MEMBERS[through]);
                let witness = Some(OperatorClock::showing(sim.host().wall_time(), node.host()));
                node.recover_with(Consent { witness, ..Consent::default() }).await
            };
            if let Err(why) = recover().await {
                let is_due = through == 3 && error_ms != 0;
                assert!(
                    is_due && why.to_string().contains("s behind that of the machine"),
                    "{why}"
                );
                for &node in &MEMBERS[3..] {
                    scene.cluster.machine(node).step_wall_clock(-error_ms);
                }
                recover().await.expect("the clocks are right");
            }
            let stored = scene.replica(MEMBERS[through]).stored_state().await;
            floors.push(stored.expect("it is sound").token_floor.value);
        }
        assert!(floors.is_sorted(), "a token has fallen: {floors:?}");
    })
}

/// The first attempt is paused with its store chosen, and goes on after a second has ended.
pub fn a_paused_recovery_does_not_make_the_map_forget_a_later_ones_era(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, 6, async |scene| {
        scene.fill_shards_on(MEMBERS).await;
        sim.sleep(ms(5000)).await;
        MEMBERS[2..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        sim.sleep(ms(5000)).await;
        let (paused, node) = (NodeId(6), scene.node(NodeId(6)));
        let _first = node.host().clone().spawn(async move { _ = node.recover().await });
        sim.next_mark("recover.store_chosen").await;
        scene.cluster.machine(paused).freeze();
        sim.sleep(ms(5000)).await;
        scene.node(MEMBERS[0]).recover().await.expect("five run");
        scene.cluster.machine(paused).resume();
        sim.sleep(ms(10_000)).await;
        scene.system.digests.lock().clear();
        MEMBERS[2..].iter().for_each(|&it| scene.cluster.machine(it).wipe());
        scene.recover().await;
        scene.assert_rows().await;
    })
}
