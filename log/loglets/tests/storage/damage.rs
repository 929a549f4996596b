//! Damage either shows as a hole below an unchanged tail, or costs the disk its identity.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use stratum_log::{AppendId, LogletId, Offset, Record};
use stratum_loglets::storage::{Settings, Storage, Write};
use xxhash_rust::xxh3::xxh3_64;

use crate::model::{loglet, record, records};
use crate::rig::{Rig, try_open, with_seeds};

const MANIFEST: &str = "log/manifest";

/// Three commits of log 0, with offsets 0..2, 2..4 and 4..6.
async fn write_three_commits(rig: &mut Rig) {
    for first in [0, 2, 4] {
        rig.write(records(loglet(0, 0), first..first + 2)).await;
    }
}

fn damage_record(rig: &Rig, offset: u64) {
    let (path, byte) = rig.find(&record(loglet(0, 0), offset).payload);
    rig.machine.flip_bit(path, byte);
}

fn missing(rig: &Rig) -> Option<std::ops::Range<Offset>> {
    rig.storage.first_missing(loglet(0, 0), Offset(0)..Offset(6))
}

/// A chunk is a run of one loglet's records, and ends with the one that fills it.
fn fits_one_chunk(lost: &BTreeSet<(LogletId, u64)>) -> bool {
    let (Some(&(loglet, first)), Some(&(other, last))) = (lost.first(), lost.last()) else {
        return true;
    };
    let bytes: usize = (first..last).map(|offset| record(loglet, offset).payload.len()).sum();
    loglet == other && bytes < Settings::tiny().chunk_bytes_max
}

/// The new ID must be durable, and drawn only once for one loss.
async fn expect_a_new_identity(rig: &mut Rig) {
    let old = rig.storage.disk_id();
    rig.machine.lose_power();
    rig.restart_unchecked().await;
    assert_ne!(rig.storage.disk_id(), old);
    rig.machine.lose_power();
    rig.restart().await;
}

#[test]
fn any_flipped_bit_is_a_hole_or_a_new_identity() {
    let paths = ["storage.hole_recovered", "storage.commit_lost", "storage.manifest_lost"];
    with_seeds(&paths, async |mut rig| {
        // What each flip cost, since flipping the same bit again brings that back.
        let mut lost_to = BTreeMap::new();
        for _ in 0..5 {
            rig.churn(60).await;
            rig.settle().await;
            rig.machine.lose_power();
            let (path, size) = rig.sim.pick(&rig.machine.files()).clone();
            let byte = (size > 0).then(|| rig.sim.below(size));
            if let Some(byte) = byte {
                rig.machine.flip_bit(&path, byte);
            }
            let (disk_id, before) = (rig.storage.disk_id(), rig.model.clone());
            rig.restart_unchecked().await;
            let lost = &before.held - &rig.model.held;
            let restored = lost_to.insert((path, byte), lost.clone()).unwrap_or_default();
            if rig.storage.disk_id() == disk_id {
                assert_eq!(rig.model.summaries, before.summaries);
                assert!(rig.model.held.is_subset(&(&before.held | &restored)));
                assert!(fits_one_chunk(&lost), "one bit cost {lost:?}");
            }
        }
    });
}

#[test]
fn a_bad_payload_is_a_hole_until_it_is_written_again() {
    with_seeds(&["storage.hole_recovered"], async |mut rig| {
        write_three_commits(&mut rig).await;
        let disk_id = rig.storage.disk_id();
        damage_record(&rig, 2);
        rig.restart_unchecked().await;
        assert_eq!(rig.storage.disk_id(), disk_id);
        assert_eq!(rig.storage.summary(loglet(0, 0)).tail, Offset(6));
        assert_eq!(missing(&rig), Some(Offset(2)..Offset(4)));

        rig.write(records(loglet(0, 0), 2..4)).await;
        rig.restart().await;
        assert_eq!(missing(&rig), None);
    });
}

#[test]
fn damage_to_the_last_commit_of_a_quiet_log_is_not_taken_for_a_torn_write() {
    with_seeds(&[], async |mut rig| {
        write_three_commits(&mut rig).await;
        rig.settle().await;
        damage_record(&rig, 5);
        rig.restart_unchecked().await;
        assert_eq!(rig.storage.summary(loglet(0, 0)).tail, Offset(6));
        assert_eq!(missing(&rig), Some(Offset(4)..Offset(6)));
    });
}

#[test]
fn a_read_or_the_scrub_turns_damage_into_a_hole_and_says_so() {
    with_seeds(&["storage.damage_found"], async |mut rig| {
        write_three_commits(&mut rig).await;
        let by_read = rig.sim.chance(0.5);
        if by_read {
            rig.restart().await;
        }
        let mut damage = rig.storage.damage();
        damage_record(&rig, 3);
        if by_read {
            let run = rig.storage.read(loglet(0, 0), Offset(0), Offset(6), usize::MAX).await;
            assert_eq!(run, [record(loglet(0, 0), 0), record(loglet(0, 0), 1)]);
        }
        damage.changed().await.unwrap();
        assert_eq!(missing(&rig), Some(Offset(2)..Offset(4)));
        assert_eq!(rig.storage.summary(loglet(0, 0)).tail, Offset(6));
    });
}

#[test]
fn one_failed_read_costs_nothing() {
    with_seeds(&[], async |mut rig| {
        write_three_commits(&mut rig).await;
        rig.restart().await;
        rig.machine.fail_reads(1);
        assert_eq!(rig.observe().await, rig.model);
        assert_eq!(*rig.storage.damage().borrow(), 0);
    });
}

#[test]
fn a_failed_read_of_the_last_commit_does_not_pass_for_a_failed_sync() {
    with_seeds(&[], async |mut rig| {
        write_three_commits(&mut rig).await;
        match rig.sim.chance(0.5) {
            true => rig.machine.kill(),
            false => rig.machine.lose_power(),
        }
        rig.machine.fail_read_after(rig.sim.below(5) as u32);
        try_open(&rig.machine.boot(), &Settings::tiny()).await;
        rig.machine.fail_reads(0);
        rig.restart().await;
    });
}

#[test]
fn a_file_that_cannot_be_read_at_a_start_is_named_with_what_to_do() {
    with_seeds(&[], async |mut rig| {
        write_three_commits(&mut rig).await;
        rig.machine.kill();
        // The first read is of the manifest.
        rig.machine.fail_read_after(1);
        let (host, (tell, told)) = (rig.machine.boot(), tokio::sync::oneshot::channel());
        let opening = Storage::open(host.clone(), Settings::tiny());
        host.spawn(async move { drop(tell.send(opening.await.err())) }).detach();
        let said = told.await.unwrap().expect("it is refused").to_string();
        assert!(said.contains(".log") && said.contains("mount it afresh"), "{said}");
    });
}

/// A run of a build that keeps no reach leaves the machine just as far behind.
#[test]
fn a_machine_that_missed_a_run_does_not_take_a_failed_read_for_a_failed_sync() {
    with_seeds(&["storage.last_commit_checked"], async |mut rig| {
        rig.write(records(loglet(1, 0), 0..1)).await;
        let memory = rig.machine.leave_machine();
        rig.restart().await;
        write_three_commits(&mut rig).await;
        rig.machine.return_to_machine(memory);
        rig.machine.fail_read_after(rig.sim.below(8) as u32);
        try_open(&rig.machine.boot(), &Settings::tiny()).await;
        rig.machine.fail_reads(0);
        rig.restart().await;
    });
}

#[test]
fn damage_to_the_last_commit_that_the_machine_acknowledged_is_neither_a_tear_nor_a_rollback() {
    with_seeds(&["storage.hole_recovered"], async |mut rig| {
        write_three_commits(&mut rig).await;
        let disk_id = rig.storage.disk_id();
        damage_record(&rig, 5);
        rig.restart_unchecked().await;
        assert_eq!(rig.storage.disk_id(), disk_id);
        assert_eq!(rig.storage.summary(loglet(0, 0)).tail, Offset(6));
        assert_eq!(missing(&rig), Some(Offset(4)..Offset(6)));
    });
}

#[test]
fn records_that_cannot_be_read_for_a_while_keep_their_file_and_come_back() {
    with_seeds(&["storage.chunk_restored"], async |mut rig| {
        write_three_commits(&mut rig).await;
        rig.restart().await;
        rig.machine.fail_reads(u32::MAX);
        assert_eq!(rig.storage.read(loglet(0, 0), Offset(0), Offset(6), usize::MAX).await, []);
        assert_eq!(missing(&rig), Some(Offset(0)..Offset(6)));
        rig.write(records(loglet(1, 0), 0..100)).await;
        rig.settle().await;

        rig.machine.fail_reads(0);
        if rig.sim.chance(0.5) {
            rig.restart().await;
        }
        rig.settle().await;
        assert_eq!(missing(&rig), None);
        assert_eq!(rig.observe().await, rig.model);
    });
}

#[test]
fn a_file_with_damaged_records_is_kept_until_they_are_written_again_or_trimmed() {
    with_seeds(&[], async |mut rig| {
        rig.write(records(loglet(0, 0), 0..1)).await;
        rig.settle().await;
        let (path, _) = rig.find(&record(loglet(0, 0), 0).payload);
        let is_kept = |rig: &Rig| rig.machine.files().iter().any(|file| file.0 == path);
        damage_record(&rig, 0);
        for _ in 0..4 {
            rig.restart_unchecked().await;
            rig.settle().await;
        }
        assert!(is_kept(&rig));

        let trim = Write::Trim { loglet: loglet(0, 0), before: Offset(1) };
        rig.write(rig.sim.pick(&[trim, records(loglet(0, 0), 0..1)]).clone()).await;
        for first in (0..1000).step_by(20) {
            rig.write(records(loglet(1, 0), first..first + 20)).await;
        }
        assert!(!is_kept(&rig));
    });
}

#[test]
fn a_bad_header_before_later_commits_costs_the_identity_and_keeps_the_rest() {
    with_seeds(&["storage.commit_lost"], async |mut rig| {
        write_three_commits(&mut rig).await;
        let (path, _) = rig.find(&record(loglet(0, 0), 0).payload);
        rig.machine.flip_bit(path, rig.sim.below(32));
        expect_a_new_identity(&mut rig).await;
        assert_eq!(missing(&rig), Some(Offset(0)..Offset(2)));
        assert_eq!(rig.model.held.len(), 4);
    });
}

#[test]
fn a_missing_or_emptied_file_costs_the_identity() {
    with_seeds(&["storage.file_lost", "storage.commit_lost"], async |mut rig| {
        write_three_commits(&mut rig).await;
        rig.settle().await;
        let (disk, (path, _)) = (rig.host.disk(), rig.find(&record(loglet(0, 0), 0).payload));
        match rig.sim.chance(0.5) {
            true => disk.remove(&path).and_then(|()| disk.sync_dir(Path::new("log"))).unwrap(),
            false => disk.create(&path).unwrap().sync().unwrap(),
        }
        expect_a_new_identity(&mut rig).await;
    });
}

#[test]
fn a_bad_manifest_costs_the_identity_and_keeps_the_records() {
    with_seeds(&["storage.manifest_lost"], async |mut rig| {
        rig.churn(200).await;
        rig.settle().await;
        let held = rig.model.held.clone();
        rig.machine.flip_bit(MANIFEST, rig.sim.below(rig.contents(MANIFEST.as_ref()).len() as u64));
        expect_a_new_identity(&mut rig).await;
        assert!(rig.model.held.is_superset(&held));
    });
}

#[test]
fn an_empty_folder_has_a_new_identity() {
    with_seeds(&[], async |mut rig| {
        write_three_commits(&mut rig).await;
        rig.machine.wipe();
        expect_a_new_identity(&mut rig).await;
        assert!(rig.model.held.is_empty());
    });
}

#[test]
fn a_later_format_is_refused_and_left_alone() {
    with_seeds(&[], async |rig| {
        rig.settle().await;
        let version = 99_u32.to_le_bytes();
        let manifest = [&xxh3_64(&version).to_le_bytes()[..], &version].concat();
        rig.host.disk().replace_whole(MANIFEST.as_ref(), &manifest).unwrap();
        let files = rig.machine.files();
        let opened =
            stratum_loglets::storage::Storage::open(rig.machine.boot(), Default::default());
        assert!(opened.await.err().unwrap().to_string().contains("in format 99"));
        assert_eq!(rig.machine.files(), files);
    });
}

/// The strongest forgery there is: a real commit of the same file, with the right salt.
#[test]
fn a_payload_that_holds_a_commit_is_not_taken_for_one() {
    with_seeds(&[], async |mut rig| {
        rig.settle().await;
        let before = rig.machine.copy_disk();
        rig.write(Write::Seal { loglet: loglet(1, 3) }).await;
        let path = Path::new("log/000000000001.log");
        let payload = rig.contents(path)[..100].to_vec();
        let forged = Record { id: AppendId { writer: 0, sequence: 0 }, payload: payload.into() };
        let (first, committed) = (Offset(0), Offset(0));
        let records = vec![forged];
        rig.write(Write::Records { loglet: loglet(2, 0), first, committed, records }).await;

        // The real seal and the header around the forgery are torn away, so recovery must search.
        let mut torn = rig.contents(path);
        let salt = torn[..8].to_vec();
        let forgery = memchr::memmem::find_iter(&torn, &salt).nth(2).unwrap();
        torn[..forgery].fill(0);
        rig.machine.restore_disk(&before);
        rig.machine.boot().disk().replace_whole(path, &torn).unwrap();
        rig.restart_unchecked().await;
        assert_eq!(rig.model, Default::default());
    });
}
