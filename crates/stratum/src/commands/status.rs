//! `stratum status`.

use stratum_cluster::Purpose;

use super::listed;
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::node::http::{Shard, Status};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print the node's answer as it is
    #[arg(long)]
    json: bool,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let status: Status = AdminClient::of(&self.target)?.get("/v1/status")?;
        if self.json {
            println!("{}", serde_json::to_string_pretty(&status)?);
            return Ok(());
        }
        let Status { node, meta_store, meta_store_down, shards } = status;
        println!("As {node} sees it:");
        println!(
            "MetaStore on {}, led by {}",
            listed(meta_store.members),
            listed(meta_store.leader)
        );
        meta_store_down.iter().for_each(|why| println!("  DOWN: {why}"));
        meta_store.awaiting.iter().for_each(|awaited| println!("  ! {node} awaits {awaited}"));
        shards.into_iter().for_each(print_shard);
        Ok(())
    }
}

fn print_shard(Shard { databases, tables, status }: Shard) {
    match &status.purpose {
        Purpose::Bare(name) => println!("{}: the log {name:?}", status.id),
        Purpose::Databases(_) => {
            println!("{}: {}; tables {}", status.id, listed(databases), listed(tables))
        }
    }
    status.down.iter().for_each(|why| println!("  DOWN: {why}"));
    let (servers, sequencer) = (listed(&status.log_servers), listed(status.sequencer));
    println!(
        "  segment {} is {} on {servers}, ordered by {sequencer}",
        status.segment, status.loglet
    );
    println!("  entries {} to {} are kept", status.trimmed, status.committed);
    if !status.replicas.is_empty() {
        let applied =
            status.replicas.iter().map(|replica| format!("{}@{}", replica.node, replica.applied));
        println!("  replicas {}; lease {}", listed(applied), listed(&status.leaseholders));
    }
    if let Some(moving) = &status.moving {
        println!("  moving to {} ({})", listed(moving.to.nodes()), moving.reason);
    }
    status
        .splitting
        .iter()
        .for_each(|heir| println!("  the split that makes {heir} is unfinished"));
    if status.load.is_sweeping {
        println!("  it is deleting the rows that a split gave to another shard");
    }
    status.layers_off.iter().for_each(|layer| println!("  the {layer} layer is off"));
    status.problems.iter().for_each(|(node, problem)| println!("  ! {node}: {problem}"));
}
