//! Bringing a snapshot about, and catching it on its way.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use stratum_types::NodeId;

use super::Plan;
use crate::chaos::stage::disks::bytes_in;
use crate::chaos::stage::{Fault, LogTail, Stage};
use crate::scratch_cluster::eventually;

const FETCHING: &str = "fetching a snapshot of ";

/// A light load over 8 MB of state, whose snapshot takes some seconds.
pub fn small_plan(script: fn(&mut Stage) -> anyhow::Result<()>) -> Plan {
    let tuning = &["flush_every='1s'", "absence_max='1s'", "snapshot_mib_per_second=4"];
    let mut plan = Plan { tuning, ..Plan::usual(true, script) };
    (plan.load.keys, plan.load.value_bytes, plan.load.fill) = (8_000, 1024, true);
    plan
}

/// Keeps a node down until the log has been trimmed past all that it has, and starts it again.
pub fn strand(stage: &mut Stage, node: NodeId) -> anyhow::Result<LogTail> {
    stage.await_recovery()?;
    stage.with_fault(Fault::Kill, &[node], |stage| {
        stage.await_service()?;
        let end = stage.await_shard("the log's end", |shard| Some(shard.committed))?;
        stage.await_shard("a trim", |shard| (shard.trimmed > end).then_some(()))?;
        stage.follow_log(node)
    })
}

pub struct Transfer {
    pub donor: NodeId,
    pub bytes: u64,
}

/// Waits for the next transfer to begin.
pub fn await_transfer(receivers_log: &mut LogTail) -> anyhow::Result<Transfer> {
    let line = receivers_log.await_line(FETCHING)?;
    let parse = || {
        let (bytes, donor) = line.split_once(FETCHING)?.1.split_once(" bytes from ")?;
        Some(Transfer { donor: donor.trim().parse().ok()?, bytes: bytes.parse().ok()? })
    };
    parse().with_context(|| format!("cannot make sense of `{line}`"))
}

impl Transfer {
    /// Waits until a part of it has arrived, and says where that is.
    pub fn await_part(&self, stage: &Stage, receiver: NodeId) -> anyhow::Result<PathBuf> {
        let store = stage.store(receiver);
        eventually(|| {
            let current = format!("generation-{}", fs::read_to_string(store.join("current"))?);
            let mut folders = fs::read_dir(&store)?.flatten().map(|entry| entry.path());
            let arriving = folders.find(|folder| {
                !folder.ends_with(current.trim()) && bytes_in(folder) > self.bytes * 2 / 5
            });
            arriving.context("no snapshot is half-way")
        })
    }
}

/// Since the node last started.
pub fn installed(stage: &Stage, node: NodeId) -> anyhow::Result<u64> {
    let metrics = eventually(|| stage.cluster.admin_at(node).get_text("/metrics"))?;
    let counts = metrics.lines().filter(|line| line.starts_with("stratum_snapshots_installed"));
    Ok(counts.filter_map(|line| line.rsplit(' ').next()?.parse::<u64>().ok()).sum())
}

/// Waits for a node to reach the tail, and insists that a snapshot took it there.
pub fn await_rescue(stage: &Stage, node: NodeId) -> anyhow::Result<()> {
    eventually(|| stage.cluster.admin_at(node).get_text("/healthz"))?;
    ensure!(installed(stage, node)? > 0, "{node} caught up without a snapshot");
    Ok(())
}
