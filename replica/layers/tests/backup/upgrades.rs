//! Backups that earlier releases began, or share with this one.

use super::histories::gone_back_without;
use super::*;

#[test]
fn a_backup_that_the_first_release_shipped_last_is_not_joined_to_another_history() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, stack, log).await;
        let upgrading = async |rig: &mut Rig| {
            rig.shard.machine(3).wipe();
            rig.shard.restart(3).await;
            rig.put_log_in_first_format().await;
            rig.rung.push(send(&rig.shard, 1, Command::Ring(0)).await);
        };
        let moment = gone_back_without(&mut rig, 3, upgrading).await;
        assert!(rig.catalog().await.recipe(moment).is_err(), "it is given from the lost history");
    });
}

/// Nothing shows that the archive has this history: see `journal/decisions/cluster/marks-in-backups.md`.
#[test]
#[should_panic = "the log of s1 from position"] // known issue
fn an_upgrade_of_all_at_once_leaves_no_hole() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_on(&sim, audited_stack, Unsalted).await;
        rig.idle_as_before_an_upgrade().await;
        rig.archive.is_down.store(true, Relaxed);
        rig.write_for(1, 3).await;
        (1..=3).for_each(|node| rig.shard.machine(node).lose_power());
        rig.archive.is_down.store(false, Relaxed);
        rig.put_log_in_first_format().await;
        for node in 1..=3 {
            rig.shard.restart(node).await;
            rig.assign(node);
        }
        rig.write_for(1, 5).await;
        rig.check_restore(rig.rung[65]).await;
    });
}

/// It is written to early in a round, and each replica has restarted before the next.
#[test]
#[should_panic = "there is a hole"] // known issue
fn a_quick_rolling_upgrade_leaves_no_hole() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_on(&sim, audited_stack, Unsalted).await;
        rig.idle_as_before_an_upgrade().await;
        rig.schedule.ship_every = 10 * SECOND;
        (1..=3).for_each(|node| rig.assign(node));
        sim.sleep(SECOND).await;
        // The new plan's audit has left an entry, which an earlier release would not have.
        rig.shard.log.trim(rig.shard.log.tail());
        rig.write_for(1, 2).await;
        for node in [3, 2, 1] {
            rig.shard.machine(node).lose_power();
            rig.shard.restart(node).await;
            rig.assign(node);
        }
        rig.write_for(1, 25).await;
        assert_eq!(rig.catalog().await.windows().len(), 1, "there is a hole");
        rig.check_restore(rig.rung[65]).await;
    });
}

/// It is looked at five or six seconds after its last shipment.
fn gone_back_amid_an_upgrade(stack: fn(Parts) -> Stack, ship_every: Duration) {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_on(&sim, stack, Unsalted).await;
        rig.schedule.ship_every = ship_every;
        (1..=3).for_each(|node| rig.assign(node));
        let upgrading = async |rig: &mut Rig| {
            rig.shard.machine(3).wipe();
            rig.shard.restart(3).await;
            rig.rung.push(send(&rig.shard, 1, Command::Ring(0)).await);
        };
        let moment = gone_back_without(&mut rig, 3, upgrading).await;
        assert!(rig.catalog().await.recipe(moment).is_err(), "it is given from the lost history");
    });
}

#[test]
fn an_upgrade_does_not_join_a_backup_that_missed_a_round_to_another_history() {
    gone_back_amid_an_upgrade(stack, SECOND);
    gone_back_amid_an_upgrade(audited_stack, SECOND);
}

#[test]
fn an_upgrade_does_not_join_a_backup_to_a_history_that_began_within_a_round() {
    gone_back_amid_an_upgrade(stack, 7 * SECOND);
    gone_back_amid_an_upgrade(audited_stack, 7 * SECOND);
}

/// It is written to only once its replicas have started, and the archive is down until then.
#[test]
fn an_upgrade_of_all_at_once_leaves_no_hole_in_the_backup_of_an_idle_shard() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_on(&sim, audited_stack, Unsalted).await;
        rig.idle_as_before_an_upgrade().await;
        (1..=3).for_each(|node| rig.shard.machine(node).lose_power());
        rig.archive.is_down.store(true, Relaxed);
        for node in 1..=3 {
            rig.shard.restart(node).await;
            rig.assign(node);
        }
        sim.sleep(SECOND).await;
        rig.write_for(1, 3).await;
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 5).await;
        rig.check_restore(rig.rung[65]).await;
    });
}

/// e51ed8b reads only format 3. It must refuse what it cannot restore, and still know the archive.
#[test]
fn rows_and_entries_of_a_raised_shard_are_in_a_format_that_the_first_build_refuses() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 2 * SECOND, Duration::MAX).await;
        rig.write_for(1, 1).await;
        let earlier = rig.archive.objects.lock().clone();
        rig.write_for(1, 5).await;
        let objects = rig.archive.objects.lock().clone();
        let format = |name: &str| objects[name]["stratum backup\n".len() + 8];
        for folder in ["/rows/", "/log/"] {
            let is_new = |name: &&String| name.contains(folder) && !earlier.contains_key(*name);
            let formats = Vec::from_iter(objects.keys().filter(is_new).map(|name| format(name)));
            assert!(!formats.is_empty() && formats.iter().all(|&it| it > 3), "{formats:?}");
        }
        assert_eq!(format("identity"), 3);
        rig.check_restore(rig.rung[30]).await;
    });
}

#[test]
fn one_snapshot_restores_every_moment_from_before_salts_and_through_many_seals() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_on(&sim, stack, Unsalted).await;
        rig.write_for(1, 3).await;
        rig.salts = Some(0);
        for index in 0..100 {
            if index % 3 == 0 {
                rig.open_segment();
            }
            rig.shard.log.set_leader(NodeId(index / 25 % 3 + 1));
            rig.rung.push(send(&rig.shard, 1, Command::Ring(0)).await);
            sim.sleep(SECOND / 10).await;
        }
        sim.sleep(3 * SECOND).await;
        assert_eq!(sim.marked("backup.base_shipped"), 1);
        for index in [10, 30, 31, 77, 129] {
            rig.check_restore(rig.rung[index]).await;
        }
    });
}
