//! Archives that are down, slow, damaged or written late, and what expires in them.

use super::*;

#[test]
fn an_archive_that_stays_down_holds_the_log_only_so_long_and_the_hole_is_refused() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        rig.archive.is_down.store(true, Relaxed);
        for _ in 0..10 {
            rig.write_for(1, 10).await;
            let kept = rig.shard.log.tail() - rig.shard.log.trimmed();
            assert!(kept < 10 * (2 * CATCH_UP_MAX.as_secs() + 5), "{kept} entries are kept");
        }
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 10).await;

        let (before, within, after) = (rig.rung[20], rig.rung[500], rig.rung[1120]);
        assert!(matches!(rig.catalog().await.recipe(within), Err(BackupError::Incomplete(_))));
        assert!(!rig.catalog().await.windows().iter().any(|window| window.contains(&within)));
        rig.check_restore(after).await;
        rig.check_restore(before).await;
    });
}

#[test]
fn a_head_that_lands_late_takes_no_moment_back() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(3 * SECOND).await;
        let (late, moment) =
            (rig.archive.objects.lock()["s1/head"].clone(), rig.rung[49] + 8 * SECOND);
        rig.shard.log.set_leader(NodeId(2));
        sim.sleep(10 * SECOND).await;
        assert!(rig.catalog().await.recipe(moment).is_ok());
        (1..=3).for_each(|node| rig.shard.machine(node).kill());
        rig.archive.objects.lock().insert("s1/head".into(), late);
        assert!(rig.catalog().await.recipe(moment).is_ok(), "it was offered before");
    });
}

/// All that the former leader wrote lands again, and a hole follows.
#[test]
fn late_writes_before_a_hole_take_no_moment_back() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(3 * SECOND).await;
        let late = rig.archive.objects.lock().clone();
        rig.shard.log.set_leader(NodeId(2));
        sim.sleep(10 * SECOND).await;
        rig.archive.is_down.store(true, Relaxed);
        rig.archive.objects.lock().extend(late);
        rig.write_for(1, 60).await;
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 10).await;
        assert!(rig.catalog().await.recipe(rig.rung[100]).is_err());
        rig.check_restore(rig.rung[49] + 8 * SECOND).await;
    });
}

#[test]
fn copies_of_the_head_do_not_pile_up() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let rig = Rig::start(&sim, 20 * SECOND, 5 * SECOND).await;
        let count = async || rig.archive.list("s1/heads").await.unwrap().len();
        rig.shard.log.set_leader(NodeId(2));
        sim.sleep(5 * SECOND).await;
        assert_eq!(count().await, 1);
        rig.archive.refuses_deletes.store(true, Relaxed);
        sim.sleep(5 * SECOND).await;
        assert!(
            count().await > 1 && rig.shard.replica(2).service::<Backup>().unwrap().delay() < SECOND
        );
        rig.archive.refuses_deletes.store(false, Relaxed);
        sim.sleep(20 * SECOND).await;
        assert_eq!(count().await, 1);
    });
}

#[test]
fn only_the_leader_tells_of_a_delay_and_only_while_it_lasts() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        let is_late =
            |node| rig.shard.replica(node).service::<Backup>().unwrap().delay() > 5 * SECOND;
        for (is_down, leader, expected) in [
            (false, 1, [false, false]),
            (true, 1, [true, false]),
            (true, 2, [false, true]),
            (false, 2, [false, false]),
        ] {
            rig.archive.is_down.store(is_down, Relaxed);
            rig.shard.log.set_leader(NodeId(leader));
            sim.sleep(10 * SECOND).await;
            assert_eq!([1, 2].map(is_late), expected);
        }
    });
}

#[test]
fn a_damaged_head_and_a_snapshot_that_is_removed_cost_no_moment() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 5 * SECOND, Duration::MAX).await;
        rig.write_for(1, 20).await;
        (1..=3).for_each(|node| rig.shard.machine(node).kill());
        let first = rig.catalog().await.windows()[0].clone();
        let mut is_first = true;
        let is_kept = |name: &String, _: &mut Bytes| {
            !name.starts_with("s1/base/") || std::mem::take(&mut is_first)
        };
        rig.archive.objects.lock().retain(is_kept);
        rig.archive.objects.lock().insert("s1/head".into(), "rubbish".into());
        assert_eq!(rig.catalog().await.windows(), [first]);
        assert!(matches!(rig.catalog().await.check_end(), Err(BackupError::Damaged(_))));
        rig.check_restore(rig.rung[180]).await;
    });
}

#[test]
fn what_has_expired_is_deleted_and_nothing_else() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 5 * SECOND, 20 * SECOND).await;
        rig.write_for(1, 100).await;
        assert!(rig.archive.objects.lock().len() < 50);
        assert!(rig.catalog().await.recipe(rig.rung[500]).is_err());
        rig.check_restore(rig.rung[800]).await;
    });
}

#[test]
fn the_loss_of_any_object_that_the_latest_moment_needs_is_noticed() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(2 * SECOND).await;
        (1..=3).for_each(|node| rig.shard.machine(node).kill());
        let (whole, last) = (rig.archive.objects.lock().clone(), rig.rung[49]);
        let check = async || {
            let catalog = Timeline::read(&rig.vault, SHARD).await?;
            catalog.check_end()?;
            catalog.recipe(last)?.verify(&rig.vault).await
        };
        check().await.unwrap();
        let windows = rig.catalog().await.windows();
        for name in whole.keys().filter(|name| name.starts_with("s1/")) {
            rig.archive.objects.lock().clone_from(&whole);
            rig.archive.objects.lock().remove(name);
            // No moment needs the head's copy while the head is there, nor the end, which is for points.
            if name.starts_with("s1/heads/") || name == "s1/end" {
                check().await.unwrap();
                assert_eq!(rig.catalog().await.windows(), windows);
                continue;
            }
            assert!(matches!(check().await, Err(BackupError::Incomplete(_))), "{name}");
        }
    });
}

#[test]
fn an_archive_that_is_emptied_shows_as_a_delay_and_is_filled_again_once_it_is_claimed() {
    for is_claimed_at_once in [false, true] {
        let sim = Sim::new(1);
        sim.clone().run(async move {
            let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
            rig.write_for(1, 5).await;
            rig.archive.objects.lock().clear();
            if !is_claimed_at_once {
                rig.write_for(1, 10).await;
                assert!(rig.delay() > 5 * SECOND);
                // The round that was under way may have added a segment and a head.
                assert!(rig.archive.objects.lock().len() <= 2);
            }
            rig.vault.claim().await.unwrap();
            rig.write_for(1, 10).await;
            assert!(rig.delay() < SECOND);
            rig.check_restore(rig.rung[rig.rung.len() - 20]).await;
        });
    }
}

#[test]
fn a_backup_that_loses_an_object_takes_a_new_snapshot() {
    for folder in ["s1/base/", "s1/rows/", "s1/log/"] {
        let sim = Sim::new(1);
        sim.clone().run(async move {
            let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
            rig.write_for(1, 5).await;
            rig.archive.objects.lock().retain(|name, _| !name.starts_with(folder));
            rig.write_for(1, 70).await;
            rig.check_restore(rig.rung[730]).await;
        });
    }
}

#[test]
fn snapshots_go_on_in_an_archive_that_refuses_deletes() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 5 * SECOND, 10 * SECOND).await;
        rig.archive.refuses_deletes.store(true, Relaxed);
        rig.write_for(1, 60).await;
        assert!(*rig.catalog().await.windows().last().unwrap().start() > rig.rung[450]);
    });
}

#[test]
fn snapshots_that_keep_failing_show_as_a_delay() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 5 * SECOND, Duration::MAX).await;
        *rig.archive.refused_prefix.lock() = Some("s1/base/");
        rig.write_for(1, 30).await;
        assert!(rig.delay() > 20 * SECOND, "{:?}", rig.delay());
        *rig.archive.refused_prefix.lock() = None;
        rig.write_for(1, 10).await;
        assert!(rig.delay() < SECOND);
    });
}

#[test]
fn a_copy_of_the_head_does_not_hide_the_loss_of_a_later_segment() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 2).await;
        sim.sleep(3 * SECOND).await;
        let earlier = rig.archive.objects.lock().clone();
        // As an idle round leaves it, while the clocks are ahead.
        let (until, time) = (rig.shard.log.tail(), rig.rung[19] + 3600 * SECOND);
        rig.write_for(1, 2).await;
        (1..=3).for_each(|node| rig.shard.machine(node).kill());
        rig.vault.put(&Vault::name("s1/heads", &[100, until.0, time.0]), &()).await.unwrap();
        rig.catalog().await.check_end().unwrap();
        rig.archive
            .objects
            .lock()
            .retain(|it, _| !it.contains("/log/") || earlier.contains_key(it));
        assert!(rig.catalog().await.check_end().is_err(), "the loss is not noticed");
    });
}

#[test]
fn a_snapshot_goes_on_after_an_outage_of_the_archive() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 10 * SECOND, Duration::MAX).await;
        let large = vec![0; 9 << 20];
        for bell in 1..4u64 {
            let key = [&Tag::of("bells").bytes()[..], &bell.to_be_bytes()].concat();
            rig.shard.store(1).write(&mut [(&key[..], Some(&large[..]))].into_iter()).unwrap();
        }
        rig.write_for(1, 2).await;
        let archive = rig.archive.clone();
        let parts = || {
            let objects = archive.objects.lock();
            Vec::from_iter(objects.keys().filter(|name| name.contains("/rows/")).cloned())
        };
        while parts().len() < 2 {
            sim.sleep(SECOND / 100).await;
        }
        archive.is_down.store(true, Relaxed);
        let begun = parts();
        sim.sleep(240 * SECOND).await;
        archive.is_down.store(false, Relaxed);
        sim.sleep(5 * SECOND).await;
        assert_eq!(rig.catalog().await.windows().len(), 2);
        assert!(parts().starts_with(&begun), "it started over");
        rig.write_for(1, 1).await;
        sim.sleep(3 * SECOND).await;
        rig.check_restore(rig.rung[25]).await;
    });
}
