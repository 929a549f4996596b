//! Disks that are emptied, put back, damaged or full.

use std::fs::{self, File};

use anyhow::{Context, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use stratum_types::NodeId;

use super::majority::outage;
use super::snapshots::{await_rescue, await_transfer, small_plan, strand};
use super::{Plan, QUICK_TRIM};
use crate::chaos::stage::disks::{Backup, files_in, fill, flip_bits};
use crate::chaos::stage::{Fault, Stage};
use crate::scratch_cluster::eventually;

const SMALL_DISK_MIB: u32 = 256;

pub fn lost(is_small: bool) -> Plan {
    let plan = Plan::usual(is_small, |stage| {
        let [victim, ..] = stage.servers()?;
        let backup = stage.back_up(victim)?;
        stage.cluster.restart(victim)?;
        for disk in [Some(&backup), None] {
            stage.await_recovery()?;
            forget_what_only_three_hold(stage, victim, disk)?;
        }
        // Two empty disks at once, one of them the sequencer's.
        stage.await_recovery()?;
        let [a, b, ..] = stage.servers()?;
        stage.with_fault(Fault::Kill, &[a, b], |stage| {
            [a, b].into_iter().try_for_each(|node| stage.replace_disk(node, None))
        })
    });
    Plan { tuning: QUICK_TRIM, ..plan }
}

/// Three nodes take writes. Then one of them forgets those, and meets the two that never had them.
/// They look like a majority, and must wait for the others.
fn forget_what_only_three_hold(
    stage: &mut Stage,
    victim: NodeId,
    disk: Option<&Backup>,
) -> anyhow::Result<()> {
    let others = stage.others(&[victim]);
    let (behind, ahead) = others.split_at(2);
    let cut = stage.with_fault(Fault::Cut, behind, |stage| {
        stage.linger(2.0);
        stage.await_service()?;
        let cut = stage.inflict(Fault::Cut, ahead)?;
        stage.replace_disk(victim, disk)?;
        stage.cluster.restart(victim).map(|()| cut)
    })?;
    outage(stage, behind[0], ahead)?;
    stage.heal(cut)
}

pub fn flipped(is_small: bool) -> Plan {
    let mut plan = small_plan(|stage| {
        let random = &mut SmallRng::seed_from_u64(stage.seed);
        damage_at_rest(stage, random)?;
        damage_in_use(stage, random)?;
        damage_snapshots(stage, random)
    });
    plan.load.rate = Plan::usual(is_small, plan.script).load.rate;
    plan
}

/// Each time, the sequencer dies and comes back with one kind of file damaged.
fn damage_at_rest(stage: &mut Stage, random: &mut SmallRng) -> anyhow::Result<()> {
    for (folder, ending) in
        [("log", ".log"), ("log", ""), ("stores", ".sst"), ("stores", ""), ("meta", ""), ("", "")]
    {
        let victim = stage.sequencer()?;
        // A store has no table file until its first flush, which begins with an empty one.
        eventually(|| {
            let files = files_in(&stage.data(victim).join(folder));
            let mut with_data = files.iter().filter(|(_, bytes)| *bytes > 0);
            let has_one = with_data.any(|(path, _)| path.to_string_lossy().ends_with(ending));
            ensure!(has_one, "{victim} has no `{folder}/*{ending}` to damage");
            Ok(())
        })?;
        stage.with_fault(Fault::Kill, &[victim], |stage| {
            stage.marked(format!("flip {folder}/*{ending}"), |stage| {
                flip_bits(&stage.data(victim).join(folder), ending, random)
            })
        })?;
        stage.await_recovery()?;
        stage.await_agreement()?;
    }
    Ok(())
}

/// The replica must find the damage by itself, since the load reads and replaces every row.
fn damage_in_use(stage: &mut Stage, random: &mut SmallRng) -> anyhow::Result<()> {
    let victim = stage.sequencer()?;
    // While the log is whole, a damaged replica rightly plays it again, and needs no snapshot.
    eventually(|| {
        ensure!(stage.shard_at(victim)?.trimmed.0 > 0, "the log is never trimmed");
        Ok(())
    })?;
    let mut log = stage.follow_log(victim)?;
    stage.marked(format!("flip {victim}'s live store"), |stage| {
        eventually(|| {
            // Its cache may hide a flip, and a compaction may drop the block unread.
            flip_bits(&stage.store(victim), ".sst", random)?;
            stage.linger(1.0);
            log.find("must rebuild").context("the damage goes unnoticed")
        })?;
        await_rescue(stage, victim)
    })
}

fn damage_snapshots(stage: &mut Stage, random: &mut SmallRng) -> anyhow::Result<()> {
    let [.., receiver] = stage.servers()?;
    let mut log = strand(stage, receiver)?;
    stage.marked("flip a snapshot", |stage| {
        let arriving = await_transfer(&mut log)?.await_part(stage, receiver)?;
        flip_bits(&arriving, ".sst", random)?;
        let again = await_transfer(&mut log).context("a damaged snapshot was installed")?;
        // The donor's checkpoint shares its files with the donor's own store.
        flip_bits(&stage.store(again.donor), ".sst", random)?;
        await_rescue(stage, receiver)
    })
}

pub fn full(is_small: bool) -> Plan {
    Plan { tuning: QUICK_TRIM, ..Plan::usual(is_small, fill_the_sequencers_disk) }
}

fn fill_the_sequencers_disk(stage: &mut Stage) -> anyhow::Result<()> {
    let [victim, witness, ..] = stage.servers()?;
    let small_disk = stage.move_to_small_disk(victim, SMALL_DISK_MIB)?;
    stage.cluster.restart(victim)?;
    stage.await_recovery()?;
    eventually(|| stage.seal(witness, Some(victim)))?;

    let ballast = stage.data(victim).join("ballast");
    stage.marked(format!("full disk {victim}"), |stage| {
        let mut file = File::create(&ballast)?;
        eventually(|| {
            fill(&mut file);
            let problem = stage.shard_at(witness)?.problems.remove(&victim).unwrap_or_default();
            ensure!(problem.contains("No space left"), "status says `{problem}` of {victim}");
            Ok(())
        })?;
        stage.linger(5.0);
        stage.await_service()?;
        // Starting with no room must do no harm either.
        stage.cluster.restart(victim)?;
        stage.linger(5.0);
        stage.await_service()
    })?;

    fs::remove_file(ballast)?;
    stage.await_recovery()?;
    stage.await_agreement()?;
    let backup = stage.back_up(victim)?;
    drop(small_disk);
    stage.replace_disk(victim, Some(&backup))?;
    stage.cluster.restart(victim)
}
