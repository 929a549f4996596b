//! What is done to a scratch cluster while it is measured.

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use stratum_types::{LogId, NodeId};

use crate::scratch_cluster::{ScratchCluster, eventually};
use stratum::node::http::Seal;

#[derive(clap::Args)]
#[group(id = "faults", requires = "scratch")]
pub struct Faults {
    /// Seal the log this many times, evenly spread
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    seals: u32,
    /// Strike one node, a third of the way through. A pause lasts for another third
    #[arg(long)]
    fault: Option<Fault>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Fault {
    KillSequencer,
    PauseSequencer,
    /// Pause a log server that is not the sequencer
    PauseServer,
}

enum Step {
    Seal,
    Strike(Fault),
    Resume,
}

impl Faults {
    /// `hosts` are the log's, in the order in which clients take them, so the last is least used.
    pub fn inject(
        &self,
        cluster: &mut ScratchCluster,
        shard: LogId,
        mut hosts: Vec<NodeId>,
        during: Range<Instant>,
    ) -> anyhow::Result<()> {
        let mut struck = None;
        for (after, step) in self.plan(during.end - during.start) {
            thread::sleep((during.start + after).saturating_duration_since(Instant::now()));
            match step {
                Step::Seal => {
                    let admin = cluster.admin_at(*hosts.first().context("no node is left")?);
                    let path = format!("/v1/shards/{shard}/seal");
                    eventually(|| admin.post::<()>(&path, &Seal::default()))?;
                }
                Step::Strike(fault) => {
                    let node = strike(cluster, shard, &hosts, fault)?;
                    hosts.retain(|&host| host != node);
                    struck = Some(node);
                }
                Step::Resume => struck.into_iter().for_each(|node| cluster.resume(node)),
            }
        }
        Ok(())
    }

    fn plan(&self, length: Duration) -> Vec<(Duration, Step)> {
        let seal = |number| (length / (self.seals.saturating_add(1)) * number, Step::Seal);
        let mut steps = Vec::from_iter((1..=self.seals).map(seal));
        if let Some(fault) = self.fault {
            steps.extend([(length / 3, Step::Strike(fault)), (length * 2 / 3, Step::Resume)]);
        }
        steps.sort_by_key(|(after, _)| *after);
        steps
    }
}

fn strike(
    cluster: &mut ScratchCluster,
    shard: LogId,
    hosts: &[NodeId],
    fault: Fault,
) -> anyhow::Result<NodeId> {
    let status = cluster.status()?.shards.into_iter().find(|it| it.status.id == shard);
    let sequencer =
        status.and_then(|it| it.status.sequencer).context("the log has no sequencer")?;
    let other = hosts.iter().copied().rfind(|&node| node != sequencer);
    match fault {
        Fault::KillSequencer => {
            eprintln!("killing the sequencer {sequencer}");
            cluster.kill(sequencer);
            Ok(sequencer)
        }
        Fault::PauseSequencer => {
            eprintln!("pausing the sequencer {sequencer}");
            cluster.pause(sequencer);
            Ok(sequencer)
        }
        Fault::PauseServer => {
            let other = other.context("the log has only one server")?;
            eprintln!("pausing the log server {other}");
            cluster.pause(other);
            Ok(other)
        }
    }
}
