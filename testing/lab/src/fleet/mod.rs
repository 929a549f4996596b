//! `stratum-lab fleet`: a large cluster on this machine. It is started, left `idle`, and then put
//! under `load` while many of its nodes are killed at once.

mod idle;
mod load;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use stratum_cluster::ShardStatus;
use stratum_types::{LogId, NodeId};

use self::load::Load;
use crate::scratch_cluster::{ScratchCluster, eventually};
use stratum::commands::bench::driver;
use stratum::node::allow_all_open_files;
use stratum::node::http::Status;

const COPIES: usize = 5;
const MAJORITY: usize = COPIES / 2 + 1;
const LOAD_BEFORE_KILLING: Duration = Duration::from_secs(3);
const STATUS_PAUSE: Duration = Duration::from_millis(500);
/// Repair has failed if no further shard becomes whole for this long.
const REPAIR_PATIENCE: Duration = Duration::from_secs(240);

#[derive(clap::Args)]
#[group(id = "fleet")]
pub struct Options {
    #[arg(long = "nodes", value_name = "NODES", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(10..))]
    size: u32,
    /// How many nodes to kill: the MetaStore's leader, and others at random [default: a tenth]
    #[arg(long)]
    kill: Option<u32>,
    /// Decides which are killed
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How long the cluster is left alone before it is measured, for --seconds
    #[arg(long, default_value_t = 30)]
    settle_seconds: u64,
    /// How many seconds a node may be down before it is replaced
    #[arg(long, default_value_t = 10)]
    replace_after_seconds: u64,
}

pub fn run(options: &Options, pace: &driver::Options) -> anyhow::Result<()> {
    let kill = options.kill.unwrap_or(options.size / 10);
    ensure!(kill <= options.size / 5, "kill a fifth of the nodes at most; more is an outage");
    allow_all_open_files();
    let tune = format!("replace_after='{}s'", options.replace_after_seconds);
    let began = Instant::now();
    // So that nearly every node has a shard to lose.
    let shard_count = (options.size as usize).div_ceil(COPIES).to_string();
    let settings = ["--shards", &shard_count, "--tune", &tune];
    let cluster = ScratchCluster::start(crate::program()?, options.size, &settings)?;
    let (ready, before) = (began.elapsed(), eventually(|| cluster.status())?);
    println!("ready       {} nodes, {} shards in {ready:.1?}", options.size, before.shards.len());

    std::thread::sleep(Duration::from_secs(options.settle_seconds));
    idle::report(&cluster, Duration::from_secs(pace.seconds.into()));
    let rested = eventually(|| cluster.status())?;
    println!("failovers   {} while idle", segments(&rested) - segments(&before));

    let load = Load::start(&cluster, pace.rate)?;
    std::thread::sleep(LOAD_BEFORE_KILLING);
    let loaded = eventually(|| cluster.status())?;
    println!("failovers   {} under load", segments(&loaded) - segments(&rested));
    let dead = victims(&cluster, &loaded, kill as usize, options.seed);
    load.forget_stalls();
    dead.iter().for_each(|&node| cluster.node(node).signal(Signal::KILL));
    let keeps_majority = |shard: &&ShardStatus| living(&shard.log_servers, &dead) >= MAJORITY;
    let survivors = Vec::from_iter(shards(&loaded).filter(keeps_majority));
    let hit = survivors.iter().filter(|it| living(&it.log_servers, &dead) < COPIES).count();
    let beheaded =
        survivors.iter().filter(|it| living(it.sequencer.as_slice(), &dead) == 0).count();
    println!(
        "killed      {} nodes: {} shards lost a majority, {hit} others a copy, {beheaded} the sequencer",
        dead.len(),
        loaded.shards.len() - survivors.len(),
    );
    let repaired = await_repair(&cluster, survivors.iter().map(|it| it.id).collect(), &dead);
    let dead_frontends = BTreeSet::from_iter(dead.iter().map(|&node| &cluster.node(node).table));
    load.finish(|frontends| {
        frontends.iter().filter(|it| !dead_frontends.contains(it)).count() >= MAJORITY
    })?;
    repaired
}

/// The MetaStore keeps its majority, without which no shard could fail over.
fn victims(cluster: &ScratchCluster, status: &Status, count: usize, seed: u64) -> BTreeSet<NodeId> {
    let (leader, members) = (status.meta_store.leader, &status.meta_store.members);
    let spared = Vec::from_iter(members.iter().filter(|&&it| Some(it) != leader).take(MAJORITY));
    let mut others = cluster.ids();
    others.retain(|node| Some(*node) != leader && !spared.contains(&node));
    others.shuffle(&mut StdRng::seed_from_u64(seed));
    leader.into_iter().chain(others).take(count).collect()
}

/// Asks one living node after another for the status, and so times that too.
fn await_repair(
    cluster: &ScratchCluster,
    mut wanting: BTreeSet<LogId>,
    dead: &BTreeSet<NodeId>,
) -> anyhow::Result<()> {
    let is_whole = |shard: &ShardStatus| {
        shard.problems.is_empty()
            && shard.replicas.len() >= COPIES
            && living(&shard.log_servers, dead) >= COPIES
    };
    let (began, mut progressed, mut slowest) = (Instant::now(), Instant::now(), Duration::ZERO);
    let asked = cluster.ids().into_iter().filter(|node| !dead.contains(node));
    for node in asked.cycle().step_by(37) {
        let asking = Instant::now();
        let status = cluster.admin_at(node).get::<Status>("/v1/status");
        slowest = slowest.max(asking.elapsed());
        for shard in status.iter().flat_map(shards).filter(|shard| is_whole(shard)) {
            if wanting.remove(&shard.id) {
                progressed = Instant::now();
            }
        }
        let has_members = |it: &Status| living(&it.meta_store.members, dead) == COPIES;
        if wanting.is_empty() && status.as_ref().is_ok_and(has_members) {
            break;
        }
        if progressed.elapsed() > REPAIR_PATIENCE {
            let status = status.context("repair has stopped")?;
            let short = Vec::from_iter(shards(&status).filter(|it| wanting.contains(&it.id)));
            anyhow::bail!("repair has stopped: {:?}, {:?}", status.meta_store, short.first());
        }
        std::thread::sleep(STATUS_PAUSE);
    }
    println!(
        "repaired    five copies of each, and of the MetaStore, after {:.1?}",
        began.elapsed()
    );
    println!("status      {slowest:.0?} at the slowest, meanwhile");
    Ok(())
}

fn shards(status: &Status) -> impl Iterator<Item = &ShardStatus> {
    status.shards.iter().map(|shard| &shard.status)
}

fn segments(status: &Status) -> i64 {
    shards(status).map(|shard| shard.segment.0 as i64).sum()
}

fn living(nodes: &[NodeId], dead: &BTreeSet<NodeId>) -> usize {
    nodes.iter().filter(|node| !dead.contains(node)).count()
}
