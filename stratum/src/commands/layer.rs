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
    /// Only this shard [default: every shard that there is now]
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
        let mut shards = admin.get::<Status>("/v1/status")?.shards;
        shards.retain(|it| !it.databases.is_empty());
        shards.retain(|it| self.shard.is_none_or(|only| only == it.status.id));
        ensure!(!shards.is_empty(), "no such shard has layers; see `stratum status`");
        shards.iter().try_for_each(|shard| self.obey(&admin, shard))
    }

    fn obey(&self, admin: &AdminClient, Shard { status, .. }: &Shard) -> anyhow::Result<()> {
        let shard = status.id;
        let (layer, on) = match &self.command {
            Command::Enable { layer } => (layer, true),
            Command::Disable { layer } => (layer, false),
            Command::List => {
                println!("{shard}: off: {}", listed(&status.layers_off));
                return Ok(());
            }
        };
        let path = format!("/v1/shards/{shard}/layers/{layer}");
        admin.post::<()>(&path, &Switch { on }).context(shard)?;
        println!("{shard}: {layer} is {}", if on { "on" } else { "off" });
        Ok(())
    }
}
