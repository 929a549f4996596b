//! Every way to end a segment, while the log is as busy as it gets.

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use rustix::process::Signal;
use stratum_log::{Chain, Segment};
use stratum_types::NodeId;

use super::Plan;
use super::review::{Limit, Review, worst};
use crate::chaos::record::{Micros, SECOND};
use crate::chaos::stage::{Fault, SHARD, Stage};
use crate::chaos::timeline::Kind;
use crate::scratch_cluster::eventually;

const SEALS: usize = 100;
const PLANNED: &str = "planned seal";
const RACES: usize = 10;
/// The time between a seal and its swap is about one fsync, so a kill can miss it.
const AIMS_MAX: u32 = 30;
const AIM_STEP: Duration = Duration::from_micros(100);
const AIM_WAIT: Duration = Duration::from_secs(30);

pub fn plan(is_small: bool) -> Plan {
    let mut plan = Plan { nodes: 7, review, ..Plan::usual(is_small, script) };
    plan.load.reads = 10;
    if !is_small {
        plan.load.rate = 56_000;
    }
    plan
}

fn script(stage: &mut Stage) -> anyhow::Result<()> {
    seal_as_planned(stage)?;
    for first in [3, 1] {
        stage.move_to(&Vec::from_iter((first..first + 5).map(NodeId)))?;
        stage.await_recovery()?;
        let sequencer = stage.sequencer()?;
        stage.with_fault(Fault::Kill, &[sequencer], |stage| stage.await_service())?;
        stage.await_recovery()?;
    }
    for _ in 0..RACES {
        stage.marked("race", race)?;
        stage.linger(0.2);
    }
    die_half_way(stage, true)?;
    die_half_way(stage, false)
}

/// Through each node in turn. Every fourth hands the log to another sequencer.
fn seal_as_planned(stage: &mut Stage) -> anyhow::Result<()> {
    let (servers, first) = (stage.servers()?, stage.shard_at(NodeId(1))?.segment);
    for (number, &through) in stage.cluster.ids().iter().cycle().take(SEALS).enumerate() {
        let sequencer = (number % 4 == 3).then(|| servers[number % servers.len()]);
        stage.marked(PLANNED, |stage| eventually(|| stage.seal(through, sequencer)))?;
        stage.linger(0.2);
    }
    let is_past = |segment: u64| segment >= first.0 + SEALS as u64;
    stage.await_shard("100 more segments", |shard| is_past(shard.segment.0).then_some(()))
}

/// Two nodes each try to become the sequencer.
fn race(stage: &mut Stage) -> anyhow::Result<()> {
    let [_, a, b, ..] = stage.servers()?;
    let stage = &*stage;
    thread::scope(|scope| {
        let racers = [a, b].map(|it| scope.spawn(move || eventually(|| stage.seal(it, Some(it)))));
        racers.into_iter().try_for_each(|racer| racer.join().expect("it does not panic"))
    })
}

/// Kills a node that has begun a seal, before it has opened the next segment. Its rival must then
/// finish the job, or without one, whoever notices.
fn die_half_way(stage: &mut Stage, has_rival: bool) -> anyhow::Result<()> {
    for aim in 0..AIMS_MAX {
        stage.await_recovery()?;
        let [witness, victim, rival, ..] = stage.servers()?;
        let before = chain(stage, witness)?.live().number;
        let (mut log, shared) = (stage.follow_log(victim)?, &*stage);
        let had_begun = thread::scope(|scope| {
            let sealing = scope.spawn(|| shared.seal(victim, Some(victim)));
            let began = Instant::now();
            let mut waiting = std::iter::repeat(())
                .take_while(|()| !sealing.is_finished() && began.elapsed() < AIM_WAIT);
            let had_begun = waiting.any(|()| log.find("sealing segment").is_some());
            if has_rival {
                scope.spawn(|| shared.seal(rival, Some(rival)));
            }
            thread::sleep(AIM_STEP * (1 + aim % 10));
            shared.cluster.node(victim).signal(Signal::KILL);
            had_begun
        });
        let after = stage.with_fault(Fault::Kill, &[victim], |stage| {
            stage.linger(1.0);
            stage.await_service()?;
            chain(stage, witness)
        })?;
        let next = after.segments().iter().find(|segment| segment.number > before);
        let is_finished_for_it = |next: &Segment| match has_rival {
            true => next.config.sequencer == Some(rival),
            false => next.reason.contains("unfinished"),
        };
        if had_begun && next.is_some_and(is_finished_for_it) {
            return Ok(());
        }
    }
    bail!("none of {AIMS_MAX} kills fell between a seal and the opening of the next segment")
}

fn chain(stage: &Stage, node: NodeId) -> anyhow::Result<Chain> {
    eventually(|| stage.cluster.admin_at(node).get(&format!("/v1/shards/{SHARD}/chain")))
}

fn review(review: &Review) -> anyhow::Result<()> {
    let (seals, timeline) = (Vec::from_iter(review.times_of(PLANNED)), &review.timeline);
    ensure!(seals.len() == SEALS);
    let rate = timeline.rate(Kind::TableWrites, &(seals[0].start..seals[SEALS - 1].end));
    review.report("writes during the seals", rate, "a second", Limit::AtLeast(50_000.0));
    let quiet = timeline.stall(Kind::TableWrites, &(seals[0].start - SECOND / 2..seals[0].start));
    println!("with no seal, writes stalled for {quiet:.1} ms in half a second");
    // A stall can outlast the call that caused it.
    let stall = |seal: &&Range<Micros>| {
        timeline.stall(Kind::TableWrites, &(seal.start..seal.end + SECOND / 10))
    };
    let mut stalls = Vec::from_iter(seals.iter().map(stall));
    stalls.sort_by(f64::total_cmp);
    review.report("a planned seal's median stall", stalls[SEALS / 2], "ms", Limit::AtMost(50.0));
    review.report("a planned seal's longest stall", worst(stalls), "ms", Limit::AtMost(50.0));
    Ok(())
}
