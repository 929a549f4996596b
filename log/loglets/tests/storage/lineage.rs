//! Which restarts prove that nothing was lost.

use std::cell::Cell;
use std::path::Path;

use stratum_log::Offset;
use stratum_loglets::storage::{Settings, Write};
use stratum_types::BootId;

use crate::model::{loglet, records};
use crate::rig::{Rig, try_open, with_seeds};

const BOOTS: &str = "log/boots";
const OUTLASTED: &str = "log/outlasted";

fn boot(rig: &Rig) -> BootId {
    rig.storage.incarnation().boot
}

#[test]
fn a_kill_at_any_moment_keeps_the_proof() {
    with_seeds(&["storage.file_recycled"], async |mut rig| {
        let mut boots = Vec::new();
        for _ in 0..4 {
            boots.insert(0, boot(&rig));
            rig.machine.kill_after_disk_calls(rig.sim.below(150) as u32);
            rig.churn(rig.sim.below(150)).await;
            rig.restart().await;
            assert_eq!(rig.storage.intact_since(), boots);
        }
    });
}

#[test]
fn a_loss_of_power_or_a_failed_sync_ends_the_proof() {
    with_seeds(&["storage.failed"], async |mut rig| {
        rig.churn(20).await;
        if rig.sim.chance(0.5) {
            rig.machine.lose_power();
        } else {
            rig.machine.set_sync_failing(true);
            rig.churn(1).await;
            rig.storage.until_failed().await;
            rig.machine.set_sync_failing(false);
        }
        rig.restart().await;
        assert_eq!(rig.storage.intact_since(), []);
    });
}

/// On a thin disk it is the sync that fails, and the commit may stay in the page cache.
#[test]
fn a_full_disk_keeps_the_proof_and_what_it_refused_is_not_trusted() {
    with_seeds(&["storage.failed"], async |mut rig| {
        rig.churn(20).await;
        let first = boot(&rig);
        rig.machine.set_disk_full(true);
        rig.machine.set_sync_failing(rig.sim.chance(0.5));
        while !rig.storage.has_failed() {
            rig.churn(1).await;
        }
        rig.machine.set_disk_full(false);
        rig.machine.set_sync_failing(false);
        rig.restart().await;
        assert_eq!(rig.storage.intact_since(), [first]);
        rig.machine.lose_power();
        rig.restart().await;
        assert_ne!(boot(&rig).lineage(), first.lineage());
    });
}

#[test]
fn whichever_files_are_put_back_a_proof_is_true() {
    with_seeds(&["storage.proven_intact"], async |mut rig| {
        rig.churn(rig.sim.below(100)).await;
        let copy = rig.machine.copy_disk();
        let most = *rig.sim.pick(&[3, 20, 100]);
        rig.churn(rig.sim.below(most)).await;
        let share = *rig.sim.pick(&[0.1, 0.5, 1.0]);
        for (path, _) in rig.machine.files().iter().filter(|_| rig.sim.chance(share)) {
            rig.machine.restore_file(&copy, path);
        }
        let before = boot(&rig);
        let possible = rig.restart_unchecked().await;
        assert!(boot(&rig).lineage() != before.lineage() || possible.contains(&rig.model));
        assert!(rig.storage.intact_since().is_empty() || possible.contains(&rig.model));
    });
}

#[test]
fn a_machine_proves_nothing_of_a_boot_on_another() {
    with_seeds(&[], async |mut rig| {
        rig.churn(20).await;
        let (first, memory) = (boot(&rig), rig.machine.leave_machine());
        let left_behind = rig.machine.copy_disk();
        rig.restart().await;
        rig.churn(5).await;
        rig.machine.return_to_machine(memory);
        let goes_back = rig.sim.chance(0.5);
        if goes_back {
            rig.machine.restore_disk(&left_behind);
        }
        rig.restart_unchecked().await;
        assert_eq!(rig.storage.intact_since(), Vec::from_iter(goes_back.then_some(first)));
    });
}

#[test]
fn a_boot_that_served_is_remembered_through_any_reboots_and_proves_nothing() {
    with_seeds(&[], async |mut rig| {
        rig.write(records(loglet(0, 0), 0..1)).await;
        let served = rig.storage.incarnation();
        for _ in 0..20 {
            rig.machine.lose_power();
            let host = rig.machine.boot();
            rig.machine.lose_power_after_disk_calls(rig.sim.below(40) as u32);
            drop(try_open(&host, &Settings::tiny()).await);
            rig.machine.lose_power();
            rig.restart().await;
            assert!(rig.storage.earlier_incarnations().iter().take(2).any(|&it| it == served));
            assert_eq!(rig.storage.intact_since(), []);
        }
    });
}

#[test]
fn storage_opens_though_its_boots_are_damaged_or_cannot_be_saved() {
    with_seeds(&[], async |mut rig| {
        rig.write(records(loglet(0, 0), 0..1)).await;
        rig.machine.lose_power();
        rig.restart().await;
        let (last, size) = (rig.storage.incarnation(), rig.contents(Path::new(BOOTS)).len());
        rig.machine.flip_bit(BOOTS, rig.sim.below(size as u64));
        rig.host.disk().create_dir(Path::new("log/boots.draft")).unwrap();
        rig.restart().await;
        assert_eq!(rig.storage.earlier_incarnations(), [last]);
    });
}

/// The last record comes after the seal, as a repair does. A boot that has lost it may serve the next
/// segment too.
#[test]
fn whichever_files_are_put_back_a_boot_that_outlasted_a_segment_has_its_end() {
    let proofs = Cell::new(0);
    with_seeds(&[], async |mut rig| {
        let (first, ended, mut copies) = (boot(&rig), loglet(0, 0), Vec::new());
        let writes = [
            records(ended, 0..30),
            Write::Seal { loglet: ended },
            records(ended, 30..31),
            records(loglet(0, 1), 0..30),
        ];
        for write in writes {
            rig.write(write).await;
            copies.push(rig.machine.copy_disk());
        }
        for _ in 0..4 {
            rig.machine.lose_power();
            let (copy, share) = (rig.sim.pick(&copies), *rig.sim.pick(&[0.0, 0.5, 1.0]));
            for (path, _) in rig.machine.files().iter().filter(|_| rig.sim.chance(share)) {
                rig.machine.restore_file(copy, path);
            }
            rig.restart_unchecked().await;
            rig.write(records(loglet(0, 1), 0..30)).await;
            copies.push(rig.machine.copy_disk());
            if rig.storage.outlasted(ended) == Some(first) {
                assert_eq!(rig.storage.summary(ended).tail, Offset(31));
                proofs.set(proofs.get() + 1);
            }
        }
    });
    assert!(proofs.get() > 0);
}

#[test]
fn a_boot_that_outlasted_a_segment_is_known_through_any_reboots() {
    with_seeds(&[], async |mut rig| {
        let (first, ended, live) = (boot(&rig), loglet(0, 0), loglet(0, 1));
        for loglet in [ended, live, loglet(1, 2)] {
            rig.write(records(loglet, 0..1)).await;
        }
        for _ in 0..20 {
            rig.machine.lose_power();
            let host = rig.machine.boot();
            rig.machine.lose_power_after_disk_calls(rig.sim.below(40) as u32);
            drop(try_open(&host, &Settings::tiny()).await);
            rig.machine.lose_power();
            rig.restart().await;
            assert_eq!([ended, live].map(|it| rig.storage.outlasted(it)), [Some(first), None]);
        }
    });
}

/// All other files go back to before a repair, on a machine that cannot tell.
#[test]
fn the_file_of_outlasted_segments_proves_nothing_of_a_log_that_is_older() {
    with_seeds(&[], async |mut rig| {
        let (first, ended) = (boot(&rig), loglet(0, 0));
        rig.write(records(ended, 0..30)).await;
        let before = rig.machine.copy_disk();
        rig.write(records(ended, 30..31)).await;
        rig.write(records(loglet(0, 1), 0..1)).await;
        rig.machine.lose_power();
        rig.restart().await;
        assert_eq!(rig.storage.outlasted(ended), Some(first));
        rig.machine.lose_power();
        let is_kept = |path: &Path| path == Path::new(OUTLASTED);
        rig.machine.restore_disk(&before.with_files_of(&rig.machine.copy_disk(), is_kept));
        for _ in 0..2 {
            rig.restart_unchecked().await;
            assert_eq!(rig.storage.outlasted(ended), None);
            rig.write(records(loglet(0, 1), 0..1)).await;
        }
    });
}
