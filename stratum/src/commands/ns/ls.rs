//! `stratum ns ls`.

use std::io::{Write, stdout};

use zookeeper_client::Client;

use super::{at, descendants, parse_path, retrying};

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = parse_path, default_value = "/")]
    path: String,
    /// Print the full path of everything below it
    #[arg(short, long)]
    recursive: bool,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let listed = match self.recursive {
            true => descendants(client, &self.path).await,
            false => retrying(|| client.list_children(&self.path)).await,
        };
        let mut names = listed.map_err(at(&self.path))?;
        names.sort();
        Ok(names.iter().try_for_each(|name| writeln!(stdout(), "{name}"))?)
    }
}
