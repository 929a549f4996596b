//! `stratum ns rm`.

use anyhow::ensure;
use stratum_namespace::model::path::ROOT;
use zookeeper_client::{Client, Error};

use super::{at, descendants, parse_path, retrying};

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = parse_path)]
    path: String,
    /// Delete everything below it first, one node at a time
    #[arg(short, long)]
    recursive: bool,
    /// Only if the node has this version
    #[arg(long, value_name = "VERSION", conflicts_with = "recursive")]
    if_version: Option<i32>,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        ensure!(self.path != ROOT, "the root cannot be deleted; name one of its children");
        if !self.recursive {
            return client.delete(&self.path, self.if_version).await.map_err(at(&self.path));
        }
        let below = descendants(client, &self.path).await.map_err(at(&self.path))?;
        for path in below.iter().rev().chain([&self.path]) {
            match retrying(|| client.delete(path, None)).await {
                Ok(()) | Err(Error::NoNode) => {}
                Err(error) => return Err(at(path)(error)),
            }
        }
        Ok(())
    }
}
