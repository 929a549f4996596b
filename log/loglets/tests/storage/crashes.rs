//! Whatever ends a process, the next finds all that was acknowledged and nothing out of order.

use std::time::Duration;

use stratum_host::sim::Sim;
use stratum_log::Offset;
use stratum_loglets::storage::{Settings, Write};

use crate::model::{loglet, records};
use crate::rig::{Rig, try_open, with_seeds};

#[test]
fn crashes_and_disk_faults_leave_a_prefix_of_the_writes() {
    let paths = [
        "storage.torn_commit_dropped",
        "storage.last_commit_checked",
        "storage.file_recycled",
        "storage.file_removed",
        "storage.records_relocated",
        "storage.failed",
    ];
    with_seeds(&paths, async |mut rig| {
        for _ in 0..8 {
            rig.churn(rig.sim.below(120)).await;
            if rig.sim.chance(0.3) {
                rig.drain().await;
                assert_eq!(rig.observe().await, rig.model);
            }
            plan_a_fault(&rig);
            rig.churn(rig.sim.below(60)).await;
            end_the_process(&rig);
            if rig.sim.chance(0.3) {
                let host = rig.machine.boot();
                plan_a_fault(&rig);
                try_open(&host, &Settings::tiny()).await;
                end_the_process(&rig);
            }
            rig.restart().await;
        }
    });
}

fn plan_a_fault(Rig { sim, machine, .. }: &Rig) {
    match sim.below(5) {
        0 => machine.set_disk_full(true),
        1 => machine.set_sync_failing(true),
        2 => machine.kill_after_disk_calls(sim.below(20) as u32),
        _ => machine.lose_power_after_disk_calls(sim.below(20) as u32),
    }
}

fn end_the_process(Rig { sim, machine, .. }: &Rig) {
    if sim.chance(0.5) {
        machine.lose_power()
    } else {
        machine.kill()
    }
    machine.set_disk_full(false);
    machine.set_sync_failing(false);
}

#[test]
fn power_may_fail_at_every_single_disk_call() {
    for calls in 0.. {
        let sim = Sim::new(1);
        let survived = sim.run(async {
            let mut rig = Rig::new(&sim, Settings::tiny()).await;
            rig.machine.lose_power_after_disk_calls(calls);
            rig.churn(400).await;
            sim.sleep(Duration::from_secs(2)).await;
            let survived = rig.machine.is_up();
            rig.machine.lose_power();
            rig.restart().await;
            survived
        });
        if survived {
            assert!(sim.marked("storage.file_recycled") > 0);
            assert!(sim.marked("storage.records_relocated") > 0);
            return;
        }
    }
}

/// The killed process may leave a manifest that can be read but is not durable.
#[test]
fn power_may_fail_while_recovering_from_a_kill_that_cut_a_trim_short() {
    with_seeds(&["storage.file_replaced"], async |mut rig| {
        for first in (0..1000).step_by(200) {
            for first in (first..first + 200).step_by(20) {
                rig.write(records(loglet(1, 0), first..first + 20)).await;
            }
            rig.settle().await;
            rig.machine.kill_after_disk_calls(rig.sim.below(9) as u32);
            rig.submit(Write::Trim { loglet: loglet(1, 0), before: Offset(first + 200) });
            rig.sim.sleep(Duration::from_secs(1)).await;
            let host = rig.machine.boot();
            rig.machine.lose_power_after_disk_calls(rig.sim.below(6) as u32);
            try_open(&host, &Settings::tiny()).await;
            rig.machine.lose_power();
            rig.restart().await;
        }
    });
}

#[test]
fn what_recovery_reports_from_the_page_cache_is_durable() {
    with_seeds(&["storage.last_commit_checked"], async |mut rig| {
        match rig.sim.chance(0.5) {
            true => rig.machine.kill_after_disk_calls(1),
            false => rig.machine.set_sync_failing(true),
        }
        rig.submit(records(loglet(1, 0), 0..20));
        rig.sim.sleep(Duration::from_secs(1)).await;
        rig.machine.set_sync_failing(false);
        rig.restart().await;
        rig.machine.lose_power();
        rig.restart().await;
    });
}

#[test]
fn after_a_disk_fault_nothing_is_acknowledged_though_the_disk_recovers() {
    with_seeds(&[], async |mut rig| {
        let is_full = rig.sim.chance(0.5);
        rig.machine.set_disk_full(is_full);
        rig.machine.set_sync_failing(!is_full);
        rig.churn(200).await;
        rig.drain().await;
        let failed = rig.storage.failure().borrow().clone().unwrap();
        let advice = if is_full { "make room" } else { "replace its disk" };
        assert!(failed.to_string().contains(advice), "{failed}");

        rig.machine.set_disk_full(false);
        rig.machine.set_sync_failing(false);
        rig.write(Write::Seal { loglet: loglet(1, 0) }).await;
        assert_eq!(rig.outcomes.lock().last(), Some(&Err(failed)));
        assert_eq!(rig.storage.queued_bytes(), 0);
        rig.restart().await;
    });
}

#[test]
fn reopened_storage_shows_and_acknowledges_only_what_is_durable() {
    with_seeds(&["storage.last_commit_checked"], async |mut rig| {
        for _ in 0..3 {
            let is_full = rig.sim.chance(0.5);
            rig.machine.set_disk_full(is_full);
            rig.machine.set_sync_failing(!is_full);
            while !rig.storage.has_failed() {
                rig.churn(10).await;
            }
            assert!(rig.storage.reopen(|| panic!("the disk is no better")).await.is_err());
            rig.machine.set_disk_full(false);
            rig.machine.set_sync_failing(false);
            rig.reopen().await;
            rig.churn(rig.sim.below(20)).await;
        }
        rig.drain().await;
        assert!(rig.outcomes.lock().iter().all(Result::is_ok));
        rig.machine.lose_power();
        rig.restart().await;
    });
}

/// The sync may be that of a commit, or of the zeros of the next file.
#[test]
fn a_file_whose_sync_failed_is_never_written_again_however_many_restarts_later() {
    with_seeds(&["storage.file_recycled"], async |mut rig| {
        rig.churn(rig.sim.below(60)).await;
        rig.machine.set_sync_failing(true);
        while !rig.storage.has_failed() {
            rig.churn(1).await;
        }
        rig.machine.set_sync_failing(false);
        rig.reopen().await;
        for _ in 0..rig.sim.below(3) {
            rig.restart().await;
        }
        rig.churn(rig.sim.below(200)).await;
        rig.drain().await;
        rig.machine.lose_power();
        rig.restart().await;
    });
}

#[test]
fn a_commit_whose_sync_failed_just_before_a_kill_is_not_trusted() {
    with_seeds(&["storage.unsaved_commit_dropped"], async |mut rig| {
        rig.churn(rig.sim.below(20)).await;
        rig.settle().await;
        rig.machine.set_sync_failing(true);
        rig.machine.kill_after_disk_calls(2);
        rig.submit(records(loglet(1, 0), 0..100));
        rig.sim.sleep(Duration::from_secs(1)).await;
        rig.machine.set_sync_failing(false);
        rig.restart().await;
        rig.restart().await;
        rig.machine.lose_power();
        rig.restart().await;
    });
}

#[test]
fn a_seed_replays_exactly() {
    let run = || {
        let sim = Sim::new(5);
        sim.run(async { Rig::new(&sim, Settings::tiny()).await.churn(500).await });
        sim.fingerprint()
    };
    assert_eq!(run(), run());
}

fn plan_faults(Rig { sim, machine, .. }: &Rig) {
    machine.set_disk_full(sim.chance(0.25));
    machine.set_sync_failing(sim.chance(0.4));
    match sim.below(4) {
        0 => machine.fail_reads(*sim.pick(&[1, 2, 5, u32::MAX])),
        1 => machine.fail_read_after(sim.below(12) as u32),
        _ => {}
    }
    match sim.below(4) {
        0 | 1 => machine.kill_after_disk_calls(sim.below(12) as u32),
        2 => machine.lose_power_after_disk_calls(sim.below(12) as u32),
        _ => {}
    }
}

#[test]
fn faults_that_come_together_leave_a_prefix_of_the_writes() {
    let paths = ["storage.unsaved_commit_dropped", "storage.chunk_restored"];
    with_seeds(&paths, async |mut rig| {
        for _ in 0..8 {
            rig.machine.fail_reads(*rig.sim.pick(&[0, 0, 2, 10, u32::MAX]));
            rig.churn(rig.sim.below(120)).await;
            if rig.sim.chance(0.3) {
                rig.settle().await;
            }
            plan_faults(&rig);
            rig.churn(rig.sim.below(60)).await;
            end_the_process(&rig);
            for _ in 0..rig.sim.below(4) {
                let host = rig.machine.boot();
                rig.machine.fail_reads(0);
                plan_faults(&rig);
                try_open(&host, &Settings::tiny()).await;
                end_the_process(&rig);
            }
            rig.machine.fail_reads(0);
            rig.restart().await;
        }
    });
}
