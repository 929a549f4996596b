//! `stratum layer`.

use anyhow::{Context, ensure};
use stratum_types::LogId;

use super::listed;
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::node::http::{Shard, Status, Switch};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Only this shard [default: every shard, and those that are made later]
    #[arg(long, global = true)]
    shard: Option<LogId>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Switch a layer on, unless a replica runs a build without it, or does not answer
    Enable { layer: String },
    /// Switch a layer off. What it has stored stays, for when it is switched on again
    Disable { layer: String },
    /// Show which layers are switched off
    List,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let admin = AdminClient::of(&self.target)?;
        let (layer, on) = match &self.command {
            Command::Enable { layer } => (layer, true),
            Command::Disable { layer } => (layer, false),
            Command::List => return list(self.shards(&admin)?),
        };
        let switched: Vec<LogId> = match self.shard {
            None => admin.post(&format!("/v1/layers/{layer}"), &Switch { on })?,
            Some(shard) => {
                self.shards(&admin)?;
                let path = format!("/v1/shards/{shard}/layers/{layer}");
                admin.post::<()>(&path, &Switch { on }).context(shard)?;
                vec![shard]
            }
        };
        for shard in switched {
            println!("{shard}: {layer} is {}", if on { "on" } else { "off" });
        }
        Ok(())
    }

    /// Those that the command is for. It fails if there is none.
    fn shards(&self, admin: &AdminClient) -> anyhow::Result<Vec<Shard>> {
        let mut shards = admin.get::<Status>("/v1/status")?.shards;
        shards.retain(|it| !it.databases.is_empty());
        shards.retain(|it| self.shard.is_none_or(|only| only == it.status.id));
        ensure!(!shards.is_empty(), "no such shard has layers; see `stratum status`");
        Ok(shards)
    }
}

/// Only a replica that serves can tell what is off. One that is cut off may have missed a switch.
fn list(shards: Vec<Shard>) -> anyhow::Result<()> {
    let statuses = shards.into_iter().map(|shard| shard.status);
    let (silent, known): (Vec<_>, Vec<_>) = statuses.partition(|it| it.down.is_some());
    known.iter().for_each(|it| println!("{}: off: {}", it.id, listed(&it.layers_off)));
    let ids = listed(silent.iter().map(|it| it.id));
    ensure!(silent.is_empty(), "no replica of {ids} can tell what is off; see `stratum status`");
    Ok(())
}
