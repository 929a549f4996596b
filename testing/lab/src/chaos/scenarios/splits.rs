//! Shards split and their halves move, while nodes are killed at the worst moments.

use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use stratum_types::{LogId, NodeId};

use super::review::{Limit, Review, worst};
use super::{Plan, QUICK_TRIM};
use crate::chaos::record::{Micros, Role, SECOND};
use crate::chaos::stage::{Fault, SHARD, Stage};
use crate::chaos::timeline::Kind;
use crate::scratch_cluster::eventually;
use stratum::node::http::Move;

const CALM: &str = "split";
/// What the driver logs by the time that a split is in the map, and that its replica has forked.
/// One that has no replica of the shard says the latter only at the end.
pub(super) const PLANNED: &[&str] = &["is to split"];
pub(super) const FORKED: &[&str] = &["is to split", " has half of "];

pub fn plan(is_small: bool) -> Plan {
    let mut plan = Plan { nodes: 7, tuning: QUICK_TRIM, review, ..Plan::usual(is_small, script) };
    plan.load.fill = true;
    plan.load.keys *= if is_small { 10 } else { 20 };
    plan
}

fn script(stage: &mut Stage) -> anyhow::Result<()> {
    let child = stage.marked(CALM, |stage| eventually(|| split(stage, NodeId(1), SHARD)))?;
    stage.linger(3.0);
    let grandchild = stage.marked(CALM, |stage| eventually(|| split(stage, NodeId(2), child)))?;
    stage.linger(3.0);

    let [sequencer, follower, other, ..] = stage.servers()?;
    let outsider = stage.others(&stage.servers()?)[0];
    kill_during_split(stage, SHARD, (outsider, PLANNED), &[outsider])?;
    kill_during_split(stage, child, (sequencer, FORKED), &[sequencer, follower])?;
    kill_during_split(stage, grandchild, (other, FORKED), &stage.cluster.ids())?;

    // These two come back to a log that is trimmed past the fork, and need both halves' snapshots.
    stage.with_fault(Fault::Kill, &[follower, other], |stage| {
        stage.await_service()?;
        eventually(|| split(stage, outsider, SHARD))?;
        let past = eventually(|| stage.shard_at(outsider))?.committed;
        stage.await_shard("a trim", |shard| (shard.trimmed > past).then_some(()))
    })?;
    stage.await_recovery()?;

    stage.marked("move of a child", |stage| {
        let to = Move { nodes: stage.others(&[follower, other]) };
        eventually(|| stage.cluster.admin().post::<()>(&format!("/v1/shards/{child}/move"), &to))
    })?;
    eventually(|| {
        let shards = stage.cluster.status()?.shards;
        let is_sweeping = shards.iter().any(|shard| shard.status.load.is_sweeping);
        ensure!(!is_sweeping, "a shard still has rows of its other half");
        Ok(())
    })
}

fn split(stage: &Stage, through: NodeId, shard: LogId) -> anyhow::Result<LogId> {
    stage.cluster.admin_at(through).post(&format!("/v1/shards/{shard}/split"), &())
}

/// Nobody asks for the split again, so the cluster has to finish it by itself.
fn kill_during_split(
    stage: &mut Stage,
    shard: LogId,
    when: (NodeId, &[&str]),
    victims: &[NodeId],
) -> anyhow::Result<()> {
    let before = settled_shards(stage, 0)?;
    let killed = during_split(stage, shard, when, |stage| stage.inflict(Fault::Kill, victims))?;
    if victims.len() < 3 {
        settled_shards(stage, before + 1).context("while the victims were down")?;
        stage.await_service()?;
    }
    stage.heal(killed)?;
    stage.await_recovery()?;
    settled_shards(stage, before + 1).map(drop)
}

/// Asks `witness` for a split, and acts as soon as it logs `words`.
pub(super) fn during_split<T>(
    stage: &mut Stage,
    shard: LogId,
    (witness, mut words): (NodeId, &[&str]),
    act: impl FnOnce(&mut Stage) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let mut log = stage.follow_log(witness)?;
    let admin = stage.cluster.admin_at(witness);
    let path = format!("/v1/shards/{shard}/split");
    let ask = || admin.post::<LogId>(&path, &());
    thread::scope(|scope| {
        let mut asking = scope.spawn(ask);
        eventually(|| {
            // Far more often than `eventually` would look, since the window is milliseconds long.
            for _ in 0..5000 {
                match words {
                    [] => return Ok(()),
                    [next, rest @ ..] if log.find(next).is_some() => words = rest,
                    _ => thread::sleep(Duration::from_micros(200)),
                }
            }
            if asking.is_finished() {
                asking = scope.spawn(ask);
            }
            anyhow::bail!("{witness} never logs {words:?}")
        })?;
        act(stage)
    })
}

/// Waits until no split is under way and `least` shards have a part of the table. Counts them.
pub(super) fn settled_shards(stage: &Stage, least: usize) -> anyhow::Result<usize> {
    eventually(|| {
        let shards = stage.cluster.status()?.shards;
        ensure!(shards.iter().all(|it| it.status.splitting.is_none()), "a split is unfinished");
        let count = shards.iter().filter(|shard| !shard.tables.is_empty()).count();
        ensure!(count >= least, "the table is on {count} shards, and not on {least}");
        Ok(count)
    })
}

fn review(review: &Review) -> anyhow::Result<()> {
    let after = |end: Micros| end + SECOND;
    let calm = Vec::from_iter(review.times_of(CALM).map(|during| during.start..after(during.end)));
    // Half of the rows would go on being served, so a gap in the answers would show nothing.
    for kind in Kind::ALL {
        let slowest = calm.iter().filter_map(|during| review.timeline.latency(kind, during, 1.0));
        let what = format!("slowest of the {} in a split", kind.name());
        review.report(&what, worst(slowest), "ms", Limit::AtMost(250.0));
    }
    let load = review.history.ops.iter().filter(|op| op.role == Role::Load && !op.is_answered());
    let failed = load.filter(|op| calm.iter().any(|during| during.contains(&op.began))).count();
    review.report("failed requests in a split", failed as f64, "in all", Limit::AtMost(0.0));
    Ok(())
}
