//! One table is written to at full speed, until every disk has only its reserve left.

use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use stratum_types::LogId;

use super::{Plan, QUICK_TRIM};
use crate::chaos::record::now;
use crate::chaos::stage::disks::run;
use crate::chaos::stage::{SHARD, Stage};
use crate::chaos::timeline::Kind;
use crate::scratch_cluster::eventually;

/// The last is too small to keep up. It must stop nothing, and come back after the drop.
const DISKS_MIB: [u32; 5] = [400, 400, 400, 400, 100];

pub fn plan(is_small: bool) -> Plan {
    Plan { tuning: QUICK_TRIM, ..Plan::usual(is_small, script) }
}

fn script(stage: &mut Stage) -> anyhow::Result<()> {
    let all = stage.cluster.ids();
    let disks = all.iter().zip(DISKS_MIB).map(|(&node, mib)| stage.move_to_small_disk(node, mib));
    let disks = disks.collect::<anyhow::Result<Vec<_>>>()?;
    let result = fill_and_drop(stage);
    stage.leave_disks(disks).and(result)
}

fn fill_and_drop(stage: &mut Stage) -> anyhow::Result<()> {
    let all = stage.cluster.ids();
    let mut logs =
        all[..4].iter().map(|&it| stage.follow_log(it)).collect::<anyhow::Result<Vec<_>>>()?;
    all.iter().try_for_each(|&node| stage.cluster.restart(node))?;
    stage.await_recovery()?;

    let flood = "bench --table flood --keys 1000000 --value-bytes 50000 --fill 1/1";
    let mut flood = stratum(stage, flood)?.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    let checked = stage.marked("full disks", check_full_disks);
    flood.kill().and_then(|()| flood.wait())?;
    checked?;

    stage.marked("drop", |stage| eventually(|| run(&mut stratum(stage, "table drop flood")?)))?;
    stage.await_shard("the space coming back", |it| (it.load.bytes < 20 << 20).then_some(()))?;
    stage.await_recovery()?;
    eventually(|| split(stage))?;
    let overrun = logs.iter_mut().find_map(|log| log.find("No space left"));
    ensure!(overrun.is_none(), "a disk was filled to the end: {overrun:?}");
    Ok(())
}

fn check_full_disks(stage: &mut Stage) -> anyhow::Result<()> {
    stage.await_shard("a want of disk space", |shard| shard.refused)?;
    stage.linger(15.0);
    let since = now();
    let others = Kind::ALL.into_iter().filter(|&kind| kind != Kind::TableWrites);
    for kind in others {
        let is_served = || stage.pulse.is_served_since(kind, since).then_some(());
        eventually(|| is_served().with_context(|| format!("no {} are answered", kind.name())))?;
    }
    let refusal = split(stage).err().context("a split was begun with no room for it")?;
    ensure!(format!("{refusal:#}").contains("no room on its disk"), refusal);
    Ok(())
}

fn split(stage: &Stage) -> anyhow::Result<LogId> {
    stage.cluster.admin().post(&format!("/v1/shards/{SHARD}/split"), &())
}

fn stratum(stage: &Stage, arguments: &str) -> anyhow::Result<Command> {
    let mut command = Command::new(crate::program()?);
    command.args(arguments.split(' ')).env("STRATUM_CLUSTER", stage.cluster.file_path());
    Ok(command)
}
