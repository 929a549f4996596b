//! `stratum shard`.

use anyhow::ensure;
use stratum_cluster::SkipRequest;
use stratum_types::{LogId, NodeId, Position};

use super::listed;
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::node::http::{Move, Seal, Verified};
use crate::node::members::Replicas;
use crate::node::name::parse_id;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Seal the live segment of a shard's log, and open the next
    Seal {
        shard: LogId,
        /// The log server that is to order the next segment
        #[arg(long, value_parser = parse_id)]
        sequencer: Option<NodeId>,
    },
    /// Give half of a shard's rows to a new shard on the same nodes, while it serves
    Split { shard: LogId },
    /// Move a shard to these nodes while it serves, and pin it there
    Move {
        shard: LogId,
        #[arg(id = "to", value_name = "NODE", required = true, value_delimiter = ',', value_parser = parse_id)]
        nodes: Vec<NodeId>,
    },
    /// Let a shard that was moved by hand be moved again, to even things out
    Unpin { shard: LogId },
    /// Give a shard more replicas than log servers, to spread sessions, or fewer, to save disks
    Replicas {
        shard: LogId,
        /// [default: the usual number]
        count: Option<usize>,
    },
    /// Leave out a command that panics or hangs on every replica; `stratum status` names its entry
    Skip {
        shard: LogId,
        entry: u64,
        /// Go on without the word of these replicas. If one had applied the entry, that is undone
        #[arg(long, value_name = "NODE", value_delimiter = ',', value_parser = parse_id)]
        without: Vec<NodeId>,
        /// Skip even a part of a transaction that has committed, which leaves that half done
        #[arg(long)]
        accept_loss: bool,
    },
    /// Have the replicas of every shard compare their states
    Verify,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let admin = AdminClient::of(&self.target)?;
        match self.command {
            Command::Seal { shard, sequencer } => {
                admin.post(&format!("/v1/shards/{shard}/seal"), &Seal { sequencer })
            }
            Command::Split { shard } => {
                let child: LogId = admin.post_once(&format!("/v1/shards/{shard}/split"), &())?;
                println!("{child} now has half of {shard}");
                Ok(())
            }
            Command::Move { shard, nodes } => {
                admin.post(&format!("/v1/shards/{shard}/move"), &Move { nodes })
            }
            Command::Unpin { shard } => admin.post(&format!("/v1/shards/{shard}/unpin"), &()),
            Command::Replicas { shard, count } => {
                admin.post(&format!("/v1/shards/{shard}/replicas"), &Replicas { count })
            }
            Command::Skip { shard, entry, without, accept_loss } => {
                let request = SkipRequest { position: Position(entry), without, accept_loss };
                let hung: Vec<NodeId> =
                    admin.post(&format!("/v1/shards/{shard}/skip"), &request)?;
                println!("{shard} skips what is stuck in entry {entry}");
                if !hung.is_empty() {
                    println!("it still hangs on {}; restart them, one at a time", listed(&hung));
                }
                Ok(())
            }
            Command::Verify => verify(&admin),
        }
    }
}

fn verify(admin: &AdminClient) -> anyhow::Result<()> {
    let Verified { ok, shards } = admin.post("/v1/verify", &())?;
    for shard in shards {
        let (id, position) = (shard.id, shard.position);
        match shard.problem {
            Some(problem) => println!("{id}: {problem}"),
            None if shard.diverged => println!("{id}: DIVERGED at {position}: {:?}", shard.digests),
            None => println!("{id}: {} agree at {position}", listed(shard.digests.keys())),
        }
        if !shard.missing.is_empty() {
            println!("  {} gave no digest", listed(shard.missing));
        }
        if !shard.moving.is_empty() {
            println!("  not compared, since the shard is moving: {}", listed(shard.moving));
        }
    }
    ensure!(ok, "not every replica was seen to agree");
    Ok(())
}
