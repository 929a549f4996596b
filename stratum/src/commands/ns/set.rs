//! `stratum ns set`.

use std::io::{Read, stdin};

use anyhow::ensure;
use stratum_namespace::model::path;
use stratum_namespace::protocol::FRAME_BYTES_MAX;
use zookeeper_client::{Acls, Client, CreateMode, Error};

use super::{at, parse_path, retrying};

/// What a request holds besides its path and its data, rounded up.
const REQUEST_BYTES: usize = 64;

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = parse_path)]
    path: String,
    /// Read from standard input if it is left out
    data: Option<String>,
    /// Only if the node exists, and has this version
    #[arg(long, value_name = "VERSION")]
    if_version: Option<i32>,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let room = FRAME_BYTES_MAX.saturating_sub(REQUEST_BYTES + self.path.len());
        let mut data = self.data.clone().unwrap_or_default().into_bytes();
        if self.data.is_none() {
            stdin().take(room as u64 + 1).read_to_end(&mut data)?;
        }
        ensure!(data.len() <= room, "a node holds just under 1 MiB; keep larger data in a table");
        self.write(client, &data).await.map_err(at(&self.path))
    }

    /// Others may be making and deleting the node meanwhile.
    async fn write(&self, client: &Client, data: &[u8]) -> Result<(), Error> {
        let options = CreateMode::Persistent.with_acls(Acls::anyone_all());
        loop {
            match client.set_data(&self.path, data, self.if_version).await {
                Err(Error::NoNode) if self.if_version.is_none() => {}
                result => return result.map(drop),
            }
            if let Some(parent) = path::lineage(&self.path).nth(1).filter(|&it| it != path::ROOT) {
                retrying(|| client.mkdir(parent, &options)).await?;
            }
            match client.create(&self.path, data, &options).await {
                Err(Error::NodeExists | Error::NoNode) => {}
                result => return result.map(drop),
            }
        }
    }
}
