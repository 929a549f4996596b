//! A snapshot is compared with another replica before it is shipped.

use super::*;

#[test]
fn a_row_that_only_the_leader_has_lost_is_not_lost_in_the_backup() {
    for seed in 0..10 {
        let sim = Sim::new(seed);
        sim.clone().run(async move {
            let mut rig = Rig::start_with(&sim, audited_stack, 10 * SECOND, Duration::MAX).await;
            let rung = send(&rig.shard, 1, Command::Ring(1)).await;
            let key = [&Tag::of("bells").bytes()[..], &1u64.to_be_bytes()].concat();
            rig.shard.store(1).write(&mut [(&key[..], None)].into_iter()).unwrap();
            rig.write_for(2, 30).await;
            sim.sleep(3 * SECOND).await;
            assert!(sim.marked("backup.base_shipped") > 1);
            for time in [rig.rung[290], rig.rung[150], rig.rung[100]] {
                rig.check_restore(time).await;
                assert_eq!(rings(&rig.shard, 3, 1), [rung]);
            }
        });
    }
}

#[test]
fn the_audit_of_a_snapshot_is_no_reason_for_another() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let _rig = Rig::start_with(&sim, audited_stack, 10 * SECOND, Duration::MAX).await;
        sim.sleep(60 * SECOND).await;
        assert_eq!(sim.marked("backup.base_shipped"), 1);
    });
}

#[test]
fn the_log_is_shipped_while_the_leader_keeps_failing_its_audit() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_with(&sim, audited_stack, 10 * SECOND, Duration::MAX).await;
        let slow = Arc::new(SlowArchive(rig.archive.clone(), sim.clone()));
        rig.vault = Vault::new(slow, BackupId(7));
        (1..=3).for_each(|node| rig.assign(node));
        // No two replicas agree, so none is outvoted and rebuilds.
        let spoil = |rig: &Rig, node: u32, value: Option<&[u8]>| {
            let key = [&Tag::of("bells").bytes()[..], &u64::from(node).to_be_bytes()].concat();
            rig.shard.store(node).write(&mut [(&key[..], value)].into_iter()).unwrap();
        };
        [1, 2].into_iter().for_each(|node| spoil(&rig, node, Some(b"wrong")));
        rig.write_for(3, 100).await;
        sim.sleep(3 * SECOND).await;
        assert!(rig.catalog().await.recipe(*rig.rung.last().unwrap()).is_ok());
        assert_eq!(sim.marked("backup.base_shipped"), 1);
        assert!(rig.delay() > 60 * SECOND);
        // For each of these every replica has read its whole store.
        assert!((2..10).contains(&sim.marked("checksum.copy_refused")));

        [1, 2].into_iter().for_each(|node| spoil(&rig, node, None));
        rig.write_for(3, 100).await;
        assert!(sim.marked("backup.base_shipped") > 1 && rig.delay() < SECOND);
        rig.check_restore(rig.rung[500]).await;
    });
}
