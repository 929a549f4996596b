//! Every moment is shipped, through restarts, outages and changes of leader.

use super::*;

#[test]
fn any_moment_is_restored_exactly_whatever_became_of_the_leaders() {
    for seed in 0..10 {
        let sim = Sim::new(seed);
        sim.clone().run(async move {
            let mut rig = Rig::start(&sim, 7 * SECOND, Duration::MAX).await;
            for round in 0..6 {
                let (old, new) = (round % 3 + 1, (round + 1) % 3 + 1);
                rig.archive.is_down.store(sim.below(2) == 0, Relaxed);
                rig.write_for(old, 1 + sim.below(4)).await;
                rig.shard.machine(old).lose_power();
                rig.shard.log.set_leader(NodeId(new));
                rig.write_for(new, 3).await;
                rig.archive.is_down.store(false, Relaxed);
                rig.shard.restart(old).await;
                rig.assign(old);
                rig.write_for(new, 4).await;
            }
            sim.sleep(3 * SECOND).await;
            assert!(rig.shard.log.trimmed() > Position::ZERO);
            for _ in 0..8 {
                let time = *sim.pick(&rig.rung);
                rig.check_restore(WallTime(time.0 - sim.below(2))).await;
            }
        });
    }
}

#[test]
fn a_hole_costs_no_moment_at_which_the_shard_was_idle_before_it() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, stack, log).await;
        rig.write_for(1, 5).await;
        sim.sleep(30 * SECOND).await;
        rig.archive.is_down.store(true, Relaxed);
        let offered = rig.rung[49] + 25 * SECOND;
        rig.write_for(1, 60).await;
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 10).await;
        assert!(rig.catalog().await.recipe(rig.rung[100]).is_err());
        assert!(rig.catalog().await.windows()[0].contains(&offered));
        rig.check_restore(offered).await;
    });
}

/// A write gets in between the shipper's look at the clock and its barrier, and the archive then fails.
#[test]
fn an_idle_shard_loses_no_moment_to_an_entry_that_is_later_than_its_shipment() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, stack, log).await;
        rig.shard.log.hold_barriers(true);
        rig.write_for(1, 2).await;
        *rig.archive.refused_prefix.lock() = Some("s1/head");
        rig.shard.log.hold_barriers(false);
        sim.sleep(10 * SECOND).await;
        *rig.archive.refused_prefix.lock() = None;
        rig.write_for(1, 5).await;
        assert_eq!(rig.catalog().await.windows().len(), 1);
        rig.check_restore(rig.rung[19]).await;
    });
}

#[test]
fn a_split_just_after_a_restart_is_in_no_moment_from_before_it() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let stack = |parts| {
            services(parts).service(Reclaim::new).layer(Time::new).layer(Split::new).serve(Bells)
        };
        let mut rig = Rig::start_with(&sim, stack, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(30 * SECOND).await;
        // It has its log, and cannot read the wall clocks yet.
        sim.isolate("n1");
        rig.shard.restart(1).await;
        rig.assign(1);
        let slices = vec![Slice { dataset: DatasetId(1), first_hash: 5, last_hash: 9 }];
        let fork = Fork { child: LogId(2), start: Position(1 << 40), slices, first_segment: None };
        let splits = [1, 2, 3].map(|node| rig.shard.replica(node).layer::<Split>().unwrap());
        let healing = async {
            sim.sleep(SECOND).await;
            sim.heal_all();
        };
        futures::join!(splits[0].fork(fork), healing).0.unwrap();
        for split in splits {
            split.go_on(split.until_forking().await.1);
        }
        sim.sleep(10 * SECOND).await;
        rig.check_restore(rig.rung[49] + 20 * SECOND).await;
        let view = rig.shard.database::<Bells>(3).read_stale().unwrap();
        assert!(view.ownership().children().is_empty());
    });
}

#[test]
fn a_new_leader_of_an_idle_shard_takes_no_snapshot() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(10 * SECOND).await;
        assert_eq!(rig.shard.log.trimmed(), rig.shard.log.tail());
        rig.shard.log.set_leader(NodeId(2));
        sim.sleep(10 * SECOND).await;
        assert_eq!(rig.catalog().await.windows().len(), 1);
    });
}

/// A restore leaves many positions with no digest too.
#[test]
fn an_idle_shard_loses_no_moment_however_long_ago_it_rolled_a_digest() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_with(&sim, audited_stack, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 1).await;
        rig.shard.replica(1).switch("checksum", false).await.unwrap();
        rig.write_for(1, 200).await;
        rig.shard.replica(1).switch("checksum", true).await.unwrap();
        sim.sleep(10 * SECOND).await;
        assert_eq!(rig.shard.log.trimmed(), rig.shard.log.tail());
        sim.set_latency(SECOND / 50..SECOND / 40);
        rig.shard.log.set_leader(NodeId(2));
        sim.sleep(90 * SECOND).await;
        assert_eq!(rig.catalog().await.windows().len(), 1);
    });
}

#[test]
fn an_idle_shard_loses_no_moment_while_most_of_its_replicas_are_down() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_with(&sim, audited_stack, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(10 * SECOND).await;
        [1, 3].into_iter().for_each(|node| rig.shard.machine(node).kill());
        rig.shard.log.set_leader(NodeId(2));
        sim.sleep(90 * SECOND).await;
        for node in [1, 3] {
            rig.shard.restart(node).await;
            rig.assign(node);
        }
        sim.sleep(60 * SECOND).await;
        let catalog = rig.catalog().await;
        assert!(catalog.recipe(rig.rung[49] + 150 * SECOND).is_ok());
        assert!(catalog.recipe(rig.rung[49] + 40 * SECOND).is_ok(), "there is a hole");
    });
}

/// No entry is left to compare, and the shard is written to before the new job has looked.
#[test]
fn an_idle_shard_loses_no_moment_to_a_restart_of_all_or_a_new_plan() {
    for restarts in [false, true] {
        let sim = Sim::new(1);
        sim.clone().run(async move {
            let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
            rig.write_for(1, 5).await;
            sim.sleep(10 * SECOND).await;
            assert_eq!(rig.shard.log.trimmed(), rig.shard.log.tail());
            rig.archive.is_down.store(true, Relaxed);
            if restarts {
                (1..=3).for_each(|node| rig.shard.machine(node).lose_power());
                for node in 1..=3 {
                    rig.shard.restart(node).await;
                }
            }
            rig.schedule.ship_every /= 2;
            (1..=3).for_each(|node| rig.assign(node));
            rig.write_for(1, 3).await;
            rig.archive.is_down.store(false, Relaxed);
            rig.write_for(1, 5).await;
            assert_eq!(rig.catalog().await.windows().len(), 1);
            rig.check_restore(rig.rung[55]).await;
        });
    }
}

/// Its first new writes are flushed and not shipped. Then all restart, and the leader may be one that
/// has lost its disk.
#[test]
fn an_idle_shard_loses_no_moment_to_a_restart_between_a_flush_and_its_shipment() {
    for is_emptied in [false, true] {
        let sim = Sim::new(1);
        sim.clone().run(async move {
            let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
            rig.write_for(1, 5).await;
            sim.sleep(10 * SECOND).await;
            assert_eq!(rig.shard.log.trimmed(), rig.shard.log.tail());
            rig.archive.is_down.store(true, Relaxed);
            rig.write_for(1, 3).await;
            (1..=3).for_each(|node| rig.shard.machine(node).lose_power());
            if is_emptied {
                rig.shard.machine(1).wipe();
            }
            for node in (1..=3).rev() {
                rig.shard.restart(node).await;
                rig.assign(node);
            }
            sim.sleep(5 * SECOND).await;
            rig.archive.is_down.store(false, Relaxed);
            rig.write_for(1, 5).await;
            rig.check_restore(rig.rung[65]).await;
        });
    }
}

/// Its first new writes are not shipped. Then each replica in turn makes way for one with an empty disk.
#[test]
fn an_idle_shard_loses_no_moment_to_a_change_of_all_its_replicas() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(10 * SECOND).await;
        assert_eq!(rig.shard.log.trimmed(), rig.shard.log.tail());
        rig.archive.is_down.store(true, Relaxed);
        rig.write_for(1, 3).await;
        for node in 1..=3 {
            rig.shard.machine(node).wipe();
            rig.shard.restart(node).await;
            rig.assign(node);
            sim.sleep(2 * SECOND).await;
        }
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 10).await;
        let catalog = rig.catalog().await;
        let refused = rig.rung[..160].iter().filter(|&&it| catalog.recipe(it).is_err()).count();
        for index in (0..160).step_by(5) {
            let time = rig.rung[index];
            if catalog.recipe(time).is_ok() {
                rig.check_restore(time).await;
            }
        }
        assert_eq!(refused, 0);
    });
}

/// The leader dies with entries unshipped, and the log is down for longer than a pin is honoured.
#[test]
fn a_long_outage_of_the_log_leaves_no_hole() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, stack, log).await;
        rig.write_for(1, 5).await;
        rig.archive.is_down.store(true, Relaxed);
        rig.write_for(1, 3).await;
        rig.shard.machine(1).lose_power();
        (2..=3).for_each(|node| rig.shard.log.set_cut_off(NodeId(node), true));
        sim.sleep(3 * CATCH_UP_MAX).await;
        (2..=3).for_each(|node| rig.shard.log.set_cut_off(NodeId(node), false));
        rig.shard.log.set_leader(NodeId(2));
        rig.write_for(2, 1).await;
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(2, 5).await;
        rig.check_restore(rig.rung[65]).await;
    });
}

/// All machines stand still for longer than a pin is honoured, with entries flushed and not shipped.
#[test]
fn a_long_pause_of_all_leaves_no_hole() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.schedule.ship_every = 10 * SECOND;
        rig.vault =
            Vault::new(Arc::new(SlowArchive(rig.archive.clone(), sim.clone())), BackupId(7));
        (1..=3).for_each(|node| rig.assign(node));
        rig.write_for(1, 8).await;
        (1..=3).for_each(|node| rig.shard.machine(node).pause());
        sim.sleep(3 * CATCH_UP_MAX).await;
        (1..=3).for_each(|node| rig.shard.machine(node).resume());
        rig.write_for(1, 25).await;
        rig.check_restore(rig.rung[40]).await;
    });
}

/// The stores have flushed more than was shipped, so the log is trimmed as far as the backup lets it.
#[test]
fn a_busy_shard_loses_no_moment_to_a_restart_of_all() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, stack, log).await;
        rig.write_for(1, 5).await;
        rig.archive.is_down.store(true, Relaxed);
        rig.write_for(1, 5).await;
        (1..=3).for_each(|node| rig.shard.machine(node).lose_power());
        rig.archive.is_down.store(false, Relaxed);
        for node in 1..=3 {
            rig.shard.restart(node).await;
            rig.assign(node);
        }
        rig.write_for(1, 5).await;
        rig.check_restore(rig.rung[80]).await;
    });
}
