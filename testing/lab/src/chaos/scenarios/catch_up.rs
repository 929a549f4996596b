//! A replica that returns after the log was trimmed past it.

use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use stratum_types::NodeId;

use super::Plan;
use super::review::{Limit, Review};
use super::snapshots::{await_rescue, await_transfer, installed, small_plan, strand};
use crate::chaos::record::{Micros, Object, Outcome, SECOND};
use crate::chaos::stage::disks::bytes_in;
use crate::chaos::stage::{Fault, Stage};
use crate::chaos::timeline::Kind;
use stratum::commands::bench::cpu::CpuMeter;

const VALUE_BYTES: u32 = 16 << 10;
const STATE_BYTES: u32 = 2 << 30;
const CATCHING_UP: &str = "catching up";
const SAMPLE_EVERY: Duration = Duration::from_millis(250);

pub fn plan(is_small: bool) -> Plan {
    if is_small {
        return Plan { review, ..small_plan(script) };
    }
    let mut plan = Plan { review, ..Plan::usual(false, script) };
    let load = &mut plan.load;
    (load.keys, load.value_bytes, load.fill) = (STATE_BYTES / VALUE_BYTES, VALUE_BYTES, true);
    // Seven in ten operations are on rows, so this writes a little over 150 MB a second.
    (load.rate, load.reads, load.namespace_rate) = (15_000, 10, 500);
    plan
}

fn script(stage: &mut Stage) -> anyhow::Result<()> {
    let [.., receiver] = stage.servers()?;
    with_footprint(stage, |stage| {
        strand(stage, receiver)?;
        stage.marked(CATCHING_UP, |stage| await_rescue(stage, receiver))
    })?;
    lose_the_donor(stage, receiver)?;
    lose_the_receiver(stage, receiver)
}

fn lose_the_donor(stage: &mut Stage, receiver: NodeId) -> anyhow::Result<()> {
    let mut log = strand(stage, receiver)?;
    let transfer = await_transfer(&mut log)?;
    transfer.await_part(stage, receiver)?;
    stage.with_fault(Fault::Kill, &[transfer.donor], |stage| {
        let next = await_transfer(&mut log).context("it never turned to another donor")?;
        ensure!(next.donor != transfer.donor, "a dead node lent a snapshot");
        await_rescue(stage, receiver)
    })
}

fn lose_the_receiver(stage: &mut Stage, receiver: NodeId) -> anyhow::Result<()> {
    let mut log = strand(stage, receiver)?;
    await_transfer(&mut log)?.await_part(stage, receiver)?;
    ensure!(installed(stage, receiver)? == 0, "the snapshot was not caught half-way");
    stage.with_fault(Fault::Kill, &[receiver], |stage| stage.await_service())?;
    await_rescue(stage, receiver)
}

/// Reports the most memory and disk that any node takes, up to the end of `act`.
fn with_footprint(
    stage: &mut Stage,
    act: impl FnOnce(&mut Stage) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let folders = Vec::from_iter(stage.cluster.ids().into_iter().map(|node| stage.data(node)));
    let disk_mib = move || folders.iter().map(|it| bytes_in(it) >> 20).max().unwrap_or(0);
    let memory_mib = |stage: &Stage| {
        let processes = stage.cluster.file.nodes.iter().map(|node| node.pid);
        CpuMeter::of(processes).peak_resident_mib().unwrap_or(0)
    };
    let (disk_before, memory_before) = (disk_mib(), memory_mib(stage));
    let (acting, acted) = mpsc::channel::<()>();
    let sampling = thread::spawn(move || {
        let is_on = || acted.recv_timeout(SAMPLE_EVERY) == Err(RecvTimeoutError::Timeout);
        std::iter::from_fn(|| is_on().then(&disk_mib)).fold(disk_before, u64::max)
    });
    let result = act(stage);
    drop(acting);
    let (disk, memory) = (sampling.join().expect("it does not panic"), memory_mib(stage));
    println!(
        "a node's peak memory: {memory_before} MiB before, {memory} MiB up to the catch-up's end"
    );
    println!("a node's peak disk: {disk_before} MiB before, {disk} MiB up to the catch-up's end");
    result
}

/// "Before" is the time for which the replica was down, less the second after its death.
fn review(review: &Review) -> anyhow::Result<()> {
    let (away, timeline) = (review.times_of("Kill").next().context("none died")?, &review.timeline);
    let before = &(away.start + SECOND..away.end);
    let during = review.times_of(CATCHING_UP).next().context("none caught up")?;
    let seconds = |time: &Range<Micros>| time.end.saturating_sub(time.start) as f64 / SECOND as f64;

    let rows = review.history.ops.iter().filter(|op| matches!(op.object, Object::Row(_)));
    let written = rows
        .filter(|op| matches!(op.outcome, Outcome::Applied { .. }) && during.contains(&op.ended()));
    let growth = written.count() as f64 * f64::from(VALUE_BYTES) / 1e6 / seconds(during);
    review.report("the log's growth meanwhile", growth, "MB/s", Limit::AtLeast(150.0));
    review.report("reaching the tail", seconds(during), "s", Limit::AtMost(60.0));
    for kind in [Kind::TableWrites, Kind::TableReads] {
        let (name, p99) =
            (kind.name(), |time| timeline.latency(kind, time, 0.99).unwrap_or(f64::NAN));
        let (rate, old_rate) = (timeline.rate(kind, during), timeline.rate(kind, before));
        let what = format!("{name} meanwhile, {old_rate:.0} before");
        review.report(&what, rate, "a second", Limit::AtLeast(0.95 * old_rate));
        let what = format!("their p99, {:.1} before", p99(before));
        review.report(&what, p99(during), "ms", Limit::AtMost(2.0 * p99(before)));
    }
    Ok(())
}
