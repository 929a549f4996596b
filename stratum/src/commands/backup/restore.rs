//! `stratum restore`.

use anyhow::ensure;
use stratum_cluster::backup::{Restorable, Restoration, Restored};

use super::place::{Consent, Moment, shown};
use crate::admin_client::AdminClient;
use crate::cluster_file::Identity;
use crate::commands::access::tell_of_sealed_passwords;
use crate::commands::recover::Tokens;
use crate::commands::up;

#[derive(clap::Args)]
#[group(id = "restore")]
pub struct Args {
    #[command(flatten)]
    moment: Moment,
    #[command(flatten)]
    consent: Consent,
    /// The HTTP address of one of --nodes empty nodes that you have started, as for `stratum init`.
    /// Without it, the cluster is made on this machine, as by `stratum up`
    #[arg(long, value_name = "ADDRESS", requires = "nodes")]
    #[arg(conflicts_with_all = ["dir", "shards", "zones", "base_port", "own_addresses"])]
    node: Option<String>,
    /// Make a copy without TLS, even of a cluster that had it. Whoever reaches a port may then read it
    #[arg(long)]
    insecure: bool,
    #[command(flatten)]
    tokens: Tokens,
    #[command(flatten)]
    local: up::Args,
    #[command(flatten)]
    identity: Identity,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let (source, allow_behind) = (self.moment.place.destination()?, self.moment.allow_behind);
        let (chosen, has_certs) =
            (self.moment.verify(self.consent.yes)?, self.identity.certs.is_some());
        // A backup from before format 8 does not tell, but the operator's certificates do.
        let needs_tls = (chosen.has_had_tls() || has_certs) && !self.insecure;
        let Restorable { time, point, .. } = chosen;
        let (nodes, floor) = (self.local.node_count(), self.tokens.floor);
        let restoration = Restoration { source, time, point, allow_behind, nodes, floor };
        let Some(node) = self.node else { return self.local.restore(restoration, needs_tls) };
        ensure!(
            has_certs || !needs_tls,
            "this backup's cluster had TLS; restore it onto nodes that have it, with --certs, or \
             give --insecure"
        );
        let admin = AdminClient::new(vec![node], &self.identity.dialer()?);
        let restored: Restored = admin.post("/v1/restore", &restoration)?;
        ensure!(
            restored != Restored::Earlier,
            "this restore had already ended, so nothing was changed. The cluster is ready, with \
             whatever was written since; to go back again, restore onto empty nodes"
        );
        println!("Restored to {}.", shown(time));
        tell_of_sealed_passwords(&admin);
        Ok(())
    }
}
