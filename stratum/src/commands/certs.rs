//! `stratum certs`. It works on files alone, and needs no cluster.

use std::path::PathBuf;

use anyhow::Context;
use clap::value_parser;
use stratum_tls::Authority;
use stratum_types::{NodeId, Principal};

use crate::node::name::parse_id;

pub(super) const DAYS: u32 = 365;

#[derive(clap::Args)]
pub struct Args {
    /// The authority's folder, where new certificates go too
    #[arg(long, env = "STRATUM_CERTS", default_value = ".stratum/certs", global = true)]
    certs: PathBuf,
    /// How long a new node's or client's certificate lasts
    #[arg(long, default_value_t = DAYS, value_parser = value_parser!(u32).range(1..=3650), global = true)]
    days: u32,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make an authority for one cluster, and the certificate of root, who has every right
    Init,
    /// Make or renew a node's certificate
    Node {
        /// Its ID or its name. The files are called after the ID, as n0.pem is for stratum-0
        #[arg(value_parser = parse_id)]
        id: NodeId,
        /// The `host` of its config, and any other name or address by which clients call it
        #[arg(required = true)]
        hosts: Vec<String>,
    },
    /// Make or renew a client's certificate. It has no rights until `stratum access` gives some
    Client {
        name: String,
        /// Have it reach this instance at the ZooKeeper or etcd port, in place of the default one
        #[arg(long, value_name = "NAME")]
        instance: Option<String>,
    },
    /// Put a certificate on the revocation list
    Revoke { file: PathBuf },
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let (folder, valid) = (&self.certs, Authority::days(self.days));
        let open = || Authority::open(folder).context("no authority; run `stratum certs init`");
        let files = match self.command {
            Command::Init => {
                let root = Authority::create(folder)?.issue_client(Principal::ROOT, valid)?;
                println!("Made an authority. No node or client needs ca.key: keep it from them.");
                root
            }
            Command::Node { id, hosts } => open()?.issue_node(id, &hosts, valid)?,
            Command::Client { name, instance } => {
                open()?.issue_client_of(&name, instance.as_deref(), valid)?
            }
            Command::Revoke { file } => {
                let authority = open()?;
                println!("Revoked. Copy {} to every node.", authority.revoke(&file)?.display());
                if authority.trusts_another()? {
                    println!("First append the other authority's ca.crl to it, if there is one.");
                }
                return Ok(());
            }
        };
        print!("{}", toml::to_string(&files)?);
        Ok(())
    }
}
