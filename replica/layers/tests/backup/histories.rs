//! A backup is never joined to a history that its shard has lost.

use super::*;

#[test]
fn a_shard_that_has_gone_back_is_never_joined_to_the_history_that_it_lost() {
    for (seed, log) in (0..10).flat_map(|seed| [(seed, Salted), (seed, Unsalted)]) {
        let sim = Sim::new(seed);
        sim.clone().run(async move {
            let mut rig = Rig::start_on(&sim, stack, log).await;
            rig.write_for(1, 10).await;
            sim.sleep(2 * SECOND).await;
            (1..=3).for_each(|node| rig.shard.machine(node).wipe());
            let lost = std::mem::take(&mut rig.rung);
            rig.shard = TestShard::start(&sim, 3, stack).await;
            rig.open_segment();
            (1..=3).for_each(|node| rig.assign(node));
            rig.write_for(1, 8).await;
            // An unsalted log starts afresh only once it is past all that the archive has.
            assert_eq!(rig.delay() > 5 * SECOND, log == Unsalted);
            assert_eq!(rig.catalog().await.recipe(rig.rung[40]).is_err(), log == Unsalted);

            rig.write_for(1, 10).await;
            rig.shard.log.set_leader(NodeId(2));
            rig.write_for(2, 5).await;
            assert_eq!(rig.catalog().await.recipe(rig.rung[40]).is_err(), log == Unsalted);
            if log == Salted {
                rig.check_restore(rig.rung[40]).await;
            }
            rig.check_restore(rig.rung[210]).await;
            rig.rung = lost;
            rig.check_restore(rig.rung[80]).await;
        });
    }
}

/// Another history takes the shard's place, and stops at the very position where the archive does.
async fn gone_back_and_trimmed_to_the_archives_end(sim: &Sim, log: LogKind) -> Rig {
    let mut rig = Rig::start_on(sim, stack, log).await;
    rig.write_for(1, 10).await;
    sim.sleep(2 * SECOND).await;
    let end = rig.shard.log.tail();
    (1..=3).for_each(|node| rig.shard.machine(node).wipe());
    rig.shard = TestShard::start(sim, 3, stack).await;
    rig.open_segment();
    rig.rung.clear();
    while rig.shard.log.tail() < end {
        rig.rung.push(send(&rig.shard, 1, Command::Ring(0)).await);
    }
    sim.sleep(5 * SECOND).await;
    assert_eq!(rig.shard.log.trimmed(), end);

    (1..=3).for_each(|node| rig.assign(node));
    rig.write_for(1, 10).await;
    rig
}

#[test]
fn a_shard_that_has_gone_back_and_is_trimmed_to_the_archives_very_end_is_restored_as_it_is() {
    on_both_logs(async |sim, log| {
        let mut rig = gone_back_and_trimmed_to_the_archives_end(sim, log).await;
        rig.check_restore(rig.rung[rig.rung.len() - 20]).await;
    });
}

#[test]
fn a_moment_between_such_a_rollback_and_the_next_snapshot_is_refused() {
    on_both_logs(async |sim, log| {
        let rig = gone_back_and_trimmed_to_the_archives_end(sim, log).await;
        let recipe = rig.catalog().await.recipe(rig.rung[50]);
        assert!(recipe.is_err(), "it is given from the lost history");
    });
}

/// The nodes that are `away` keep their stores, while the others begin another history, and
/// trim it at the archive's very end. It is written to again before the backup looks. Returns one of
/// that history's moments.
pub(super) async fn gone_back_without(
    rig: &mut Rig,
    away: u32,
    before_the_look: impl AsyncFnOnce(&mut Rig),
) -> WallTime {
    gone_back_after(rig, away, async |_| {}, before_the_look).await
}

/// The same, where both histories have a `beginning`.
async fn gone_back_after(
    rig: &mut Rig,
    away: u32,
    beginning: impl AsyncFn(&Rig),
    before_the_look: impl AsyncFnOnce(&mut Rig),
) -> WallTime {
    beginning(rig).await;
    rig.write_for(1, 10).await;
    rig.sim.sleep(5 * SECOND).await;
    let (end, old) = (rig.shard.log.tail(), rig.shard.machine(away).copy_disk());
    (1..=3).for_each(|node| rig.shard.machine(node).wipe());
    rig.shard = TestShard::start(&rig.sim, 3, rig.stack).await;
    rig.open_segment();
    beginning(rig).await;
    rig.shard.machine(away).restore_disk(&old);
    rig.rung.clear();
    while rig.shard.log.tail() < end {
        rig.rung.push(send(&rig.shard, 1, Command::Ring(0)).await);
    }
    rig.sim.sleep(5 * SECOND).await;
    assert_eq!(rig.shard.log.trimmed(), end);
    before_the_look(rig).await;
    (1..=3).for_each(|node| rig.assign(node));
    rig.write_for(1, 10).await;
    rig.rung[50]
}

#[test]
fn a_replica_that_was_down_throughout_does_not_join_a_backup_to_the_history_that_it_has() {
    for leader in [1, 3] {
        on_both_logs(async |sim, log| {
            let mut rig = Rig::start_on(sim, audited_stack, log).await;
            let returning = async |rig: &mut Rig| {
                rig.shard.restart(3).await;
                rig.shard.log.set_leader(NodeId(leader));
            };
            let moment = gone_back_without(&mut rig, 3, returning).await;
            assert!(
                rig.catalog().await.recipe(moment).is_err(),
                "it is given from the lost history"
            );
            rig.write_for(1, 70).await;
            rig.check_restore(rig.rung[rig.rung.len() - 20]).await;
        });
    }
}

/// Its store is found out and replaced, and it loses power at any point of that.
#[test]
fn a_lost_store_joins_no_backup_however_its_replacement_is_cut_short() {
    for disk_calls in 0..16 {
        on_both_logs(async |sim, log| {
            let mut rig = Rig::start_on(sim, audited_stack, log).await;
            let returning = async |rig: &mut Rig| {
                // The log stays as it is trimmed, while no replica leads.
                rig.shard.log.set_leader(NodeId(4));
                rig.shard.restart(3).await;
                rig.shard.machine(3).lose_power_after_disk_calls(disk_calls);
                sim.sleep(10 * SECOND).await;
                rig.shard.machine(3).lose_power();
                rig.shard.restart(3).await;
                sim.sleep(10 * SECOND).await;
                assert_replicas_agree(&rig.shard, 3).await;
                rig.shard.log.set_leader(NodeId(1));
            };
            let moment = gone_back_without(&mut rig, 3, returning).await;
            assert!(
                rig.catalog().await.recipe(moment).is_err(),
                "it is given from the lost history"
            );
        });
    }
}

#[test]
fn a_lost_store_that_returns_for_a_moment_joins_no_backup() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, audited_stack, log).await;
        let returning = async |rig: &mut Rig| {
            rig.shard.restart(3).await;
            sim.sleep(SECOND / 2).await;
            rig.assign(2);
            sim.sleep(SECOND).await;
            rig.shard.machine(3).wipe();
            rig.shard.restart(3).await;
        };
        let moment = gone_back_without(&mut rig, 3, returning).await;
        assert!(rig.catalog().await.recipe(moment).is_err(), "it is given from the lost history");
    });
}

/// It has no digest that differs. Only those that it lacks tell it from the others.
#[test]
fn a_lost_store_that_rolled_no_digest_does_not_join_a_backup_to_its_history() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, audited_stack, log).await;
        let first = rig.shard.replica(1).clone();
        first.switch("checksum", false).await.unwrap();
        let switching = async {
            sim.sleep(12 * SECOND).await;
            first.switch("checksum", true).await.unwrap();
        };
        let returning = async |rig: &mut Rig| {
            rig.shard.restart(3).await;
            rig.shard.log.set_leader(NodeId(3));
            rig.assign(3);
            sim.sleep(10 * SECOND).await;
        };
        let (moment, ()) = futures::join!(gone_back_without(&mut rig, 3, returning), switching);
        assert!(rig.catalog().await.recipe(moment).is_err(), "it is given from the lost history");
    });
}

/// Neither history has rolled a digest since they parted. It is left until the backup has gone on.
async fn returned_with_no_digests(
    sim: &Sim,
    log: LogKind,
    leader: u32,
    is_switched_on_again: bool,
) -> Rig {
    let mut rig = Rig::start_on(sim, audited_stack, log).await;
    let switching_off =
        async |rig: &Rig| rig.shard.replica(1).switch("checksum", false).await.unwrap();
    let returning = async |rig: &mut Rig| {
        rig.shard.restart(3).await;
        rig.shard.log.set_leader(NodeId(leader));
        if is_switched_on_again {
            // A replica whose mark is not on the chain takes no command.
            let node = if log == Salted { 1 } else { 3 };
            rig.shard.replica(node).switch("checksum", true).await.unwrap();
        }
        rig.assign(3);
        sim.sleep(SECOND).await;
    };
    let moment = gone_back_after(&mut rig, 3, switching_off, returning).await;
    rig.write_for(1, 80).await;
    assert!(rig.catalog().await.recipe(moment).is_err(), "it is given from the lost history");
    rig
}

#[test]
fn a_lost_store_does_not_join_a_backup_while_the_checksum_layer_is_off() {
    on_both_logs(async |sim, log| {
        let mut rig = returned_with_no_digests(sim, log, 1, false).await;
        rig.check_restore(rig.rung[rig.rung.len() - 20]).await;
    });
    on_both_logs(async |sim, log| _ = returned_with_no_digests(sim, log, 3, false).await);
}

#[test]
fn a_lost_store_is_not_put_in_a_backup_while_the_checksum_layer_is_off() {
    check_no_lost_store_is_shipped(Salted);
}

#[test]
fn a_lost_store_is_not_put_in_a_backup_during_an_upgrade_without_the_checksum_layer() {
    check_no_lost_store_is_shipped(Unsalted);
}

#[test]
fn a_lost_store_that_never_leads_is_replaced_while_the_checksum_layer_is_off() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, audited_stack, log).await;
        let switching_off =
            async |rig: &Rig| rig.shard.replica(1).switch("checksum", false).await.unwrap();
        // No backup runs yet, whose snapshot would have the rows compared too.
        let returning = async |rig: &mut Rig| {
            rig.shard.restart(3).await;
            sim.sleep(20 * SECOND).await;
            assert_eq!(rings(&rig.shard, 3, 0)[0], rig.rung[0], "it has rows of the lost history");
        };
        gone_back_after(&mut rig, 3, switching_off, returning).await;
    });
}

fn check_no_lost_store_is_shipped(log: LogKind) {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = returned_with_no_digests(&sim, log, 3, false).await;
        let first = rig.rung[0];
        rig.restore(rig.rung[rig.rung.len() - 20]).await;
        assert_eq!(rings(&rig.shard, 3, 0)[0], first, "the snapshot has rows of the lost history");
    });
}

#[test]
fn a_lost_store_does_not_join_a_backup_when_the_checksum_layer_was_off_in_both_histories() {
    for leader in [1, 3] {
        on_both_logs(async |sim, log| {
            let mut rig = returned_with_no_digests(sim, log, leader, true).await;
            rig.check_restore(rig.rung[rig.rung.len() - 20]).await;
        });
    }
}

/// The new history stays at lower positions than the lost one's snapshots and shipments.
#[test]
fn a_lost_history_expires_in_its_turn_and_takes_nothing_of_the_new_one() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 20 * SECOND, 100 * SECOND).await;
        rig.write_for(1, 300).await;
        (1..=3).for_each(|node| rig.shard.machine(node).wipe());
        let lost = std::mem::take(&mut rig.rung)[2950];
        rig.shard = TestShard::start(&sim, 3, stack).await;
        rig.open_segment();
        (1..=3).for_each(|node| rig.assign(node));
        rig.write_for(1, 90).await;
        let catalog = rig.catalog().await;
        catalog.check_end().unwrap();
        assert!(rig.rung[20..880].iter().chain([&lost]).all(|&it| catalog.recipe(it).is_ok()));

        rig.write_for(1, 80).await;
        assert!(rig.catalog().await.recipe(lost).is_err());
        assert!(rig.archive.list("s1/log").await.unwrap().len() < 145);
        rig.check_restore(rig.rung[750]).await;
    });
}
