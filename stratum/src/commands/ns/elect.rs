//! `stratum ns elect`. Its nodes are named like those of Curator's `LeaderLatch`.

use std::io::{Write, stdout};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use zookeeper_client::Client;

use super::holding::Claim;
use super::queue::Queue;
use super::{at, parse_path};

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = parse_path)]
    path: String,
    /// What others see while this candidate leads
    #[arg(requires = "command")]
    name: Option<String>,
    /// It is killed if the lead may have been lost, and its exit status is passed on
    #[arg(last = true, requires = "name")]
    command: Vec<String>,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<ExitCode> {
        let queue = Queue { client, path: &self.path, kind: "latch-" };
        if let Some(name) = &self.name {
            return Claim { queue, name, wait: Duration::MAX }.run(&self.command).await;
        }
        let leader = queue.front().await.map_err(at(&self.path))?;
        let name = leader.with_context(|| format!("nobody leads {}", self.path))?;
        writeln!(stdout(), "{}", String::from_utf8_lossy(&name))?;
        Ok(ExitCode::SUCCESS)
    }
}
