//! `stratum ns get`.

use std::io::{IsTerminal, Write, stdout};

use zookeeper_client::{Client, Stat};

use super::{at, parse_path, retrying};

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = parse_path)]
    path: String,
    /// Print its versions, times and owner in place of its data
    #[arg(long)]
    stat: bool,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let (data, stat) =
            retrying(|| client.get_data(&self.path)).await.map_err(at(&self.path))?;
        let mut output = if self.stat { describe(&stat).into_bytes() } else { data };
        // A pipe gets the data exactly.
        if stdout().is_terminal() && !output.ends_with(b"\n") {
            output.push(b'\n');
        }
        stdout().write_all(&output)?;
        Ok(stdout().flush()?)
    }
}

fn describe(stat: &Stat) -> String {
    let fields = [
        ("version", stat.version.into()),
        ("cversion", stat.cversion.into()),
        ("aversion", stat.aversion.into()),
        ("czxid", stat.czxid),
        ("mzxid", stat.mzxid),
        ("pzxid", stat.pzxid),
        ("ctime", stat.ctime),
        ("mtime", stat.mtime),
        ("ephemeral_owner", stat.ephemeral_owner),
        ("data_length", stat.data_length.into()),
        ("num_children", stat.num_children.into()),
    ];
    fields.map(|(name, value)| format!("{name} {value}\n")).concat()
}
