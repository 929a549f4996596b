//! `stratum init`.

use stratum_cluster::Founding;

use crate::admin_client::AdminClient;
use crate::cluster_file::Identity;

#[derive(clap::Args)]
pub struct Args {
    /// The HTTP address of any node, as host:port
    #[arg(long, value_name = "ADDRESS")]
    node: String,
    /// How many nodes to wait for before shards are placed
    #[arg(long)]
    nodes: usize,
    /// How many shards a table begins on by default [default: one for every five nodes, up to 8]
    #[arg(long)]
    shards: Option<u32>,
    /// Let a cluster of one take more nodes later. Until it has, it waits for `stratum resume` after
    /// each reboot
    #[arg(long)]
    may_grow: bool,
    #[command(flatten)]
    identity: Identity,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let founding = founding(self.nodes, self.shards);
        let admin = AdminClient::new(vec![self.node], &self.identity.dialer()?);
        if self.may_grow {
            allow_growth(&admin)?;
        }
        admin.post::<()>("/v1/init", &founding)?;
        println!("Founded: {} nodes, {} shards.", founding.nodes, founding.shards);
        Ok(())
    }
}

pub(super) fn founding(nodes: usize, shards: Option<u32>) -> Founding {
    shards.map_or(Founding::usual(nodes), |shards| Founding { nodes, shards })
}

pub(super) fn allow_growth(admin: &AdminClient) -> anyhow::Result<()> {
    admin.post("/v1/allow-growth", &())
}
