//! `stratum ns lock`. Its nodes are named like those of Curator's `InterProcessMutex`.

use std::process::ExitCode;
use std::time::Duration;

use zookeeper_client::Client;

use super::holding::Claim;
use super::parse_path;
use super::queue::Queue;

#[derive(clap::Args)]
pub struct Args {
    /// It is made if need be, with its parents, and stays afterwards
    #[arg(value_parser = parse_path)]
    path: String,
    /// Give up if the lock is not free within this long
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u64>,
    /// It is killed if the lock may have been lost, and its exit status is passed on. The lock is
    /// kept until all that it started has ended, but for daemons
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<ExitCode> {
        let wait = self.wait.map_or(Duration::MAX, Duration::from_secs);
        let queue = Queue { client, path: &self.path, kind: "lock-" };
        Claim { queue, name: "", wait }.run(&self.command).await
    }
}
