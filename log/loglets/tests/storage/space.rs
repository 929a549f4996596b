//! The files take little more room than the live records need.

use std::time::Duration;

use stratum_host::sim::Sim;
use stratum_log::{Offset, SegmentNumber};
use stratum_loglets::storage::{Settings, Write};
use stratum_types::LogId;

use crate::model::{loglet, records};
use crate::rig::{Rig, with_seeds};

/// The active, ready, spare and slack files, each run over by a commit.
const FLOOR_BYTES: u64 = 7 * (12 << 10);

#[test]
fn trimming_or_forgetting_frees_the_disk_and_keeps_tails_and_seals() {
    with_seeds(&["storage.file_removed"], async |mut rig| {
        for first in (0..3000).step_by(20) {
            rig.write(records(loglet(1, 0), first..first + 20)).await;
        }
        rig.write(Write::Seal { loglet: loglet(1, 0) }).await;
        rig.restart().await;
        assert!(rig.disk_bytes() > 3 * FLOOR_BYTES);
        let trim = Write::Trim { loglet: loglet(1, 1), before: Offset(0) };
        let forget = Write::Forget { log: LogId(1), before: SegmentNumber(1) };
        rig.write(rig.sim.pick(&[trim, forget]).clone()).await;
        rig.settle().await;
        assert!(rig.disk_bytes() < FLOOR_BYTES, "{:?}", rig.machine.files());

        rig.machine.lose_power();
        rig.restart().await;
        let summary = rig.storage.summary(loglet(1, 0));
        assert_eq!((summary.tail, summary.sealed), (Offset(3000), true));
    });
}

#[test]
fn a_log_that_is_never_trimmed_pins_no_space_of_the_others() {
    with_seeds(&["storage.records_relocated"], async |mut rig| {
        for round in 0..100 {
            rig.submit(records(loglet(0, 0), round..round + 1));
            rig.write(records(loglet(1, 0), round * 30..round * 30 + 30)).await;
        }
        rig.write(Write::Trim { loglet: loglet(1, 0), before: Offset(3000) }).await;
        rig.settle().await;
        assert!(rig.disk_bytes() < FLOOR_BYTES, "{:?}", rig.machine.files());
        rig.machine.lose_power();
        rig.restart().await;
        assert_eq!(rig.model.held.len(), 100);
    });
}

#[test]
fn records_that_are_forgotten_while_they_move_stay_forgotten() {
    with_seeds(&["storage.records_relocated"], async |mut rig| {
        for round in 0..30 {
            rig.submit(records(loglet(0, 0), round..round + 1));
            rig.write(records(loglet(1, 0), round * 30..round * 30 + 30)).await;
        }
        rig.write(Write::Trim { loglet: loglet(1, 0), before: Offset(900) }).await;
        rig.sim.sleep(rig.sim.between(Duration::ZERO..Duration::from_millis(4))).await;
        rig.write(Write::Forget { log: LogId(0), before: SegmentNumber(1) }).await;
        rig.settle().await;
        assert_eq!(rig.observe().await, rig.model);
    });
}

#[test]
fn a_quiet_node_stays_small_through_restarts_and_then_leaves_its_disk_alone() {
    let sim = Sim::new(0);
    sim.run(async {
        let mut rig = Rig::new(&sim, Settings::default()).await;
        for round in 0..20 {
            rig.write(records(loglet(0, 0), round..round + 1)).await;
            rig.restart().await;
            rig.settle().await;
            assert!(rig.disk_bytes() < 2 << 20, "{:?}", rig.machine.files());
        }
        rig.settle().await;
        rig.machine.kill_after_disk_calls(0);
        sim.sleep(Duration::from_secs(600)).await;
        assert!(rig.machine.is_up());
    });
}

#[test]
fn the_last_of_a_disk_is_left_so_that_the_storage_can_open_again_and_be_trimmed() {
    const DISK_BYTES: u64 = 400 << 10;
    with_seeds(&["storage.failed"], async |mut rig| {
        rig.machine.set_disk_size(DISK_BYTES);
        let mut tail = 0;
        while rig.storage.failure().borrow().is_none() {
            rig.submit(records(loglet(1, 0), tail..tail + 20));
            rig.drain().await;
            tail += 20;
            assert!(rig.disk_bytes() < DISK_BYTES * 15 / 16, "{:?}", rig.machine.files());
        }
        rig.restart().await;
        rig.submit(Write::Forget { log: LogId(1), before: SegmentNumber(1) });
        rig.settle().await;
        rig.restart().await;
        rig.settle().await;
        assert!(rig.disk_bytes() < FLOOR_BYTES, "{:?}", rig.machine.files());
    });
}

/// Each file is kept open, and twice over while the storage heals.
#[test]
fn a_slow_log_that_is_never_trimmed_gets_ever_larger_files() {
    let sim = Sim::new(0);
    sim.run(async {
        let settings = Settings { file_bytes_max: 1 << 20, ..Settings::tiny() };
        let mut rig = Rig::new(&sim, settings).await;
        for first in (0..16_000).step_by(20) {
            rig.write(records(loglet(1, 0), first..first + 20)).await;
            sim.sleep(Duration::from_secs(4)).await;
        }
        let files = rig.machine.files().len();
        assert!(files < 150, "{files} files have {} bytes", rig.disk_bytes());
    });
}

/// A shard keeps up to an hour of its log for a replica that is away.
#[test]
fn small_commits_of_several_logs_share_entries_of_the_index() {
    let sim = Sim::new(0);
    sim.run(async {
        let mut rig = Rig::new(&sim, Settings::default()).await;
        for offset in 0..5000 {
            rig.submit(records(loglet(0, 0), offset..offset + 1));
            rig.write(records(loglet(1, 0), offset..offset + 1)).await;
        }
        for _written_then_recovered in 0..2 {
            assert!(rig.storage.index_entries() < 100, "{}", rig.storage.index_entries());
            rig.restart().await;
            assert_eq!(rig.model.held.len(), 10_000);
        }
    });
}
