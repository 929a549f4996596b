//! Layers go off and on, and the log goes through every kind of loglet, with faults on each.

use anyhow::{Context, ensure};
use stratum_loglets::etcd::testing::ScratchEtcd;
use stratum_types::NodeId;

use super::review::{Limit, Review, worst};
use super::{Plan, QUICK_TRIM};
use crate::chaos::stage::{Fault, SHARD, Stage};
use crate::chaos::timeline::Kind;
use crate::scratch_cluster::eventually;
use stratum::node::http::{LogSwitch, Switch};

const LAYERS: [&str; 5] = ["lease", "batching", "checksum", "observe", "fencing"];
const SURVIVOR: NodeId = NodeId(3);

pub fn plan(is_small: bool) -> Plan {
    Plan { tuning: QUICK_TRIM, review, ..Plan::usual(is_small, script) }
}

fn script(stage: &mut Stage) -> anyhow::Result<()> {
    switch_layers(stage)?;
    let etcd = &mut ScratchEtcd::start(stage.cluster.folder())?;
    try_dead_engine(stage, etcd)?;
    switch_log(stage, &etcd.kind(), None)?;
    mistreat_on_etcd(stage, etcd)?;

    switch_log(stage, "native", None)?;
    switch_log(stage, "local", Some(SURVIVOR))?;
    stage.with_fault(Fault::Kill, &[SURVIVOR], |_| Ok(()))?;
    stage.await_service()?;
    grow(stage, "native")?;
    switch_log(stage, &etcd.kind(), None)?;
    switch_log(stage, "local", Some(SURVIVOR))?;
    grow(stage, &etcd.kind())?;
    switch_log(stage, "native", None)?;

    // Once its segments are trimmed away, neither etcd nor the one node is needed.
    let left_at = stage
        .await_shard("the last switch", |it| (it.loglet == "native").then_some(it.committed))?;
    stage.await_shard("a trim", |shard| (shard.trimmed > left_at).then_some(()))?;
    stage.await_recovery()?;
    etcd.wipe()?;
    stage.with_fault(Fault::Kill, &[SURVIVOR, NodeId(1)], |stage| stage.await_service())
}

fn switch_layers(stage: &mut Stage) -> anyhow::Result<()> {
    let ask = |stage: &Stage, layer, on| {
        let path = format!("/v1/shards/{SHARD}/layers/{layer}");
        stage.cluster.admin().post::<()>(&path, &Switch { on })
    };
    for (layer, on) in [false, true].into_iter().flat_map(|on| LAYERS.map(|layer| (layer, on))) {
        stage.marked(format!("layer {layer}"), |stage| {
            eventually(|| ask(stage, layer, on))?;
            let shows = |off: Vec<String>| off.iter().any(|it| it == layer) != on;
            stage.await_shard("the switch", |shard| shows(shard.layers_off).then_some(()))
        })?;
        stage.await_service()?;
        stage.linger(1.0);
    }
    // The holder of the lease misses the switch, and wakes believing that it still has one.
    let holder = stage.await_shard("a lease", |shard| shard.leaseholders.first().copied())?;
    let other = stage.others(&[holder])[0];
    stage.with_fault(Fault::Pause, &[holder], |stage| {
        let (admin, path) =
            (stage.cluster.admin_at(other), format!("/v1/shards/{SHARD}/layers/lease"));
        eventually(|| admin.post::<()>(&path, &Switch { on: false }))?;
        stage.await_service()
    })?;
    stage.with_fault(Fault::Kill, &[other], |stage| {
        ensure!(
            ask(stage, "lease", true).is_err(),
            "it went on though a replica's build is unknown"
        );
        Ok(())
    })?;
    eventually(|| ask(stage, "lease", true))?;
    stage.await_recovery()
}

fn try_dead_engine(stage: &mut Stage, etcd: &mut ScratchEtcd) -> anyhow::Result<()> {
    etcd.kill();
    let logs = stage.cluster.ids().into_iter().map(|node| stage.follow_log(node));
    let mut logs = logs.collect::<anyhow::Result<Vec<_>>>()?;
    eventually(|| {
        let refusal = ask_to_switch(stage, &etcd.kind(), None).err().context("it switched")?;
        ensure!(refusal.to_string().contains("etcd at"), refusal);
        Ok(())
    })?;
    let sealed = logs.iter_mut().find_map(|log| log.find("an operator switched"));
    ensure!(sealed.is_none(), "a switch that was refused began a seal: {sealed:?}");
    Ok(etcd.restart()?)
}

fn mistreat_on_etcd(stage: &mut Stage, etcd: &mut ScratchEtcd) -> anyhow::Result<()> {
    // With no sequencer, the first replica that answers leads: it takes the lease, and trims.
    let first = NodeId(1);
    for fault in [Fault::Pause, Fault::Kill] {
        stage.with_fault(fault, &[first], |stage| {
            stage.await_service()?;
            let since = stage.await_shard("a commit", |shard| Some(shard.committed))?;
            stage.await_shard("a trim", |shard| (shard.trimmed > since).then_some(()))
        })?;
        stage.await_recovery()?;
    }
    stage.marked("kill etcd", |stage| {
        etcd.kill();
        stage.linger(5.0);
        etcd.restart()?;
        stage.await_service()
    })?;
    stage.marked("seal on etcd", |stage| eventually(|| stage.seal(first, None)))?;
    stage.await_recovery()
}

/// From one node, where the shard is then given all its copies again.
fn grow(stage: &mut Stage, kind: &str) -> anyhow::Result<()> {
    stage.marked("growth", |stage| {
        switch_log(stage, kind, None)?;
        let is_whole = |replicas, is_moving: bool| (replicas == 5 && !is_moving).then_some(());
        stage.await_shard("five replicas", |it| is_whole(it.replicas.len(), it.moving.is_some()))
    })?;
    stage.await_recovery()
}

fn switch_log(stage: &mut Stage, kind: &str, only_on: Option<NodeId>) -> anyhow::Result<()> {
    stage.marked(format!("switch to {kind}"), |stage| {
        eventually(|| ask_to_switch(stage, kind, only_on))?;
        stage.await_shard("the switch", |shard| (shard.loglet == kind).then_some(()))?;
        stage.await_service()
    })?;
    stage.linger(3.0);
    Ok(())
}

fn ask_to_switch(stage: &Stage, kind: &str, only_on: Option<NodeId>) -> anyhow::Result<()> {
    let switch = LogSwitch { to: kind.into(), only_on };
    stage.cluster.admin().post(&format!("/v1/shards/{SHARD}/switch"), &switch)
}

fn review(review: &Review) -> anyhow::Result<()> {
    for act in ["layer", "switch to etcd", "switch to native", "switch to local", "growth"] {
        let stalls = |kind| review.times_of(act).map(move |it| review.timeline.stall(kind, it));
        let longest = worst(Kind::ALL.into_iter().flat_map(stalls));
        review.report(&format!("longest stall in `{act}`"), longest, "ms", Limit::AtMost(1000.0));
    }
    Ok(())
}
