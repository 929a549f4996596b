//! `stratum upgrade`.

use stratum_node::upgrade_path;

use crate::admin_client::{AdminClient, BadRequest};
use crate::cluster_file::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Keep the way back open, even once every node is upgraded. Give it after the first node's upgrade, and before the last's
    Hold,
    /// Begin to use the new release's format. There is then no way back
    Finalize,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let (order, outcome) = match self.command {
            Command::Hold => (
                "hold",
                "The upgrade is held open: nodes can go back until `stratum upgrade finalize`.",
            ),
            Command::Finalize => ("finalize", "The upgrade is final."),
        };
        post_to_an_upgraded_node(AdminClient::of(&self.target)?, &upgrade_path(order))?;
        println!("{outcome}");
        Ok(())
    }
}

/// The last release does not have these paths.
fn post_to_an_upgraded_node(mut admin: AdminClient, path: &str) -> anyhow::Result<()> {
    for _ in 1..admin.nodes() {
        match admin.post(path, &()) {
            Err(error) if !error.is::<BadRequest>() => admin.turn_to_next(),
            outcome => return outcome,
        }
    }
    admin.post(path, &())
}
