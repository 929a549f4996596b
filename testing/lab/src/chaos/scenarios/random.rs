//! One fault after another, often before the cluster has got over the last.

use std::time::Instant;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use stratum_types::NodeId;

use super::{Plan, QUICK_TRIM};
use crate::chaos::marks::NO_MAJORITY;
use crate::chaos::stage::{Fault, Stage};

pub fn plan(is_small: bool) -> Plan {
    Plan { tuning: QUICK_TRIM, ..Plan::usual(is_small, script) }
}

fn script(stage: &mut Stage) -> anyhow::Result<()> {
    let (began, random) = (Instant::now(), &mut SmallRng::seed_from_u64(stage.seed));
    while began.elapsed() < stage.length {
        // The sequencer comes first half of the time, and is otherwise no likelier than the rest.
        let (mut nodes, spared) = (stage.servers()?, random.random_range(0..2));
        nodes[spared..].shuffle(random);
        match random.random_range(0..10) {
            0 => seal_often(stage, random, nodes),
            1 => lose_a_disk(stage, random, nodes[0]),
            2 => lose_the_majority(stage, random, nodes),
            _ => overlap_two(stage, random, nodes),
        }?;
        stage.linger(random.random_range(0.0..2.0));
    }
    Ok(())
}

fn overlap_two(stage: &mut Stage, random: &mut SmallRng, nodes: [NodeId; 5]) -> anyhow::Result<()> {
    let mut inflicted = Vec::new();
    for victim in nodes.chunks(1).take(random.random_range(1..=2)) {
        inflicted.push(stage.inflict(*Fault::ALL.choose(random).expect("there are some"), victim)?);
        stage.linger(random.random_range(0.0..3.0));
    }
    inflicted.shuffle(random);
    for fault in inflicted {
        stage.heal(fault)?;
        stage.linger(random.random_range(0.0..1.0));
    }
    Ok(())
}

fn seal_often(stage: &mut Stage, random: &mut SmallRng, nodes: [NodeId; 5]) -> anyhow::Result<()> {
    stage.marked("seals", |stage| {
        for through in nodes {
            // One that is refused, by a node still recovering, is as good a fault.
            let _ = stage.seal(through, nodes.choose(random).copied());
        }
        Ok(())
    })
}

/// Only one disk may go back in time at once, so the cluster is well before and after.
fn lose_a_disk(stage: &mut Stage, random: &mut SmallRng, victim: NodeId) -> anyhow::Result<()> {
    let backup = random.random::<bool>().then(|| stage.back_up(victim)).transpose()?;
    stage.cluster.restart(victim)?;
    stage.await_recovery()?;
    stage.linger(random.random_range(0.0..3.0));
    stage.replace_disk(victim, backup.as_ref())?;
    stage.cluster.restart(victim)?;
    stage.await_recovery()
}

fn lose_the_majority(
    stage: &mut Stage,
    random: &mut SmallRng,
    nodes: [NodeId; 5],
) -> anyhow::Result<()> {
    let fault = *[Fault::Kill, Fault::Pause, Fault::Cut].choose(random).expect("there are some");
    let (victims, seconds) = (&nodes[..random.random_range(3..=5)], random.random_range(0.5..4.0));
    stage.with_fault(fault, victims, |stage| {
        stage.marked(NO_MAJORITY, |stage| {
            stage.linger(seconds);
            Ok(())
        })
    })?;
    stage.await_service()
}
