//! Nodes lose their power, and with it every write that they had not synced.

use std::collections::BTreeMap;

use stratum_types::NodeId;

use super::Plan;
use super::splits::{FORKED, PLANNED, during_split, settled_shards};
use crate::chaos::stage::{Fault, RootChange, SHARD, Stage};

const DISK_MIB: u32 = 2048;
/// The log is trimmed all the time, so that a store that was not truly flushed loses rows.
const TUNING: &[&str] = &["flush_every='200ms'", "absence_max='1s'"];

type Disks = BTreeMap<NodeId, RootChange>;

pub fn plan(is_small: bool) -> Plan {
    let mut plan = Plan { tuning: TUNING, ..Plan::usual(is_small, script) };
    plan.load.fill = true;
    plan.load.keys *= 5;
    plan
}

fn script(stage: &mut Stage) -> anyhow::Result<()> {
    let (all, disks) = (stage.cluster.ids(), &mut Disks::new());
    for &node in &all {
        disks.insert(node, stage.move_to_ext4(node, DISK_MIB)?);
    }
    let result = cut_power_again_and_again(stage, disks);
    // A disk that is in use cannot be unmounted, so this comes after a failure too.
    stage.leave_disks(std::mem::take(disks)).and(result)
}

fn cut_power_again_and_again(stage: &mut Stage, disks: &mut Disks) -> anyhow::Result<()> {
    let all = stage.cluster.ids();
    all.iter().try_for_each(|&node| stage.cluster.restart(node))?;
    await_trim(stage)?;
    cut_power(stage, disks, &all)?;
    await_trim(stage)?;
    let two = &stage.servers()?[..2];
    cut_power(stage, disks, two)?;

    for (words, victims) in [(PLANNED, &all[..]), (FORKED, &all), (FORKED, two)] {
        await_trim(stage)?;
        let before = settled_shards(stage, 0)?;
        during_split(stage, SHARD, (victims[0], words), |stage| cut_power(stage, disks, victims))?;
        settled_shards(stage, before + 1)?;
    }
    // The halves now stand on their own stores.
    await_trim(stage)?;
    cut_power(stage, disks, &all)?;
    stage.await_recovery()?;
    stage.await_agreement()
}

/// Waits until the load is served, and what it has written so far is only in the stores.
fn await_trim(stage: &Stage) -> anyhow::Result<()> {
    stage.await_recovery()?;
    let past = stage.await_shard("the shard", |shard| Some(shard.committed))?;
    stage.await_shard("a trim", |shard| (shard.trimmed > past).then_some(()))
}

fn cut_power(stage: &mut Stage, disks: &mut Disks, victims: &[NodeId]) -> anyhow::Result<()> {
    let killed = stage.inflict(Fault::Kill, victims)?;
    disks.retain(|node, _| !victims.contains(node));
    for &node in victims {
        disks.insert(node, stage.power_on(node)?);
    }
    stage.heal(killed)
}
