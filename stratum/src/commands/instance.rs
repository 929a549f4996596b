//! `stratum instance`.

use std::io::{IsTerminal, stderr, stdin, stdout};

use anyhow::{Context, ensure};
use stratum_cluster::backup::{InstanceRestoration, Named, Restorable};
use stratum_cluster::{Instance, InstanceChange, InstanceStatus, NewInstance};
use stratum_kv::Kv;
use stratum_namespace::Namespace;
use stratum_stack::Database;

use super::backup::place::{Consent, Moment, shown, verified};
use super::recover::Tokens;
use super::{confirm_drop, listed};
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::node::instances::DropInstance;

#[derive(clap::Args)]
#[command(after_help = "`stratum access grant app write kv NAME` gives rights on one, and \
`stratum backup` saves them all. See docs/instances.md.")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make an empty instance, on a shard of its own
    Create {
        /// namespace, for ZooKeeper's clients, or kv, for etcd's
        database: String,
        name: String,
        #[command(flatten)]
        port: Port,
    },
    /// Show each instance, with the addresses of its replicas
    List {
        /// Print the node's answer as it is, which has every node's address
        #[arg(long)]
        json: bool,
    },
    /// Show the few nodes of each zone that an instance's clients should call
    Gateways {
        #[arg(default_value = Instance::DEFAULT)]
        name: String,
        /// Print only this zone's connection string
        #[arg(long)]
        zone: Option<String>,
        /// For a key-value store, and not a namespace
        #[arg(long)]
        etcd: bool,
    },
    /// Make an instance from what a backup has of one, while the cluster serves
    Restore {
        /// Its name in the backup
        name: String,
        #[command(flatten)]
        moment: Moment,
        #[command(flatten)]
        consent: Consent,
        /// What to call it now [default: the same]
        #[arg(long, value_name = "NAME")]
        to: Option<String>,
        #[command(flatten)]
        port: Port,
        #[command(flatten)]
        tokens: Tokens,
        /// Restore into a cluster without TLS, even from one that had it. Whoever reaches the port may then read it
        #[arg(long)]
        insecure: bool,
    },
    /// Delete an instance for good, with its data and all grants on it
    Drop {
        name: String,
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
}

#[derive(clap::Args)]
struct Port {
    /// Where the first node listens for it. Where a node's own ports are higher, this is by as much
    #[arg(long)]
    port: u16,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let admin = AdminClient::of(&self.target)?;
        match self.command {
            Command::Create { database, name, port: Port { port } } => {
                let new = NewInstance { database, name, port };
                print_opened(&admin.post_once("/v1/instances/create", &new)?);
            }
            Command::List { json: true } => {
                println!("{}", serde_json::to_string_pretty(&list(&admin)?)?);
            }
            Command::List { json: false } => list(&admin)?.iter().for_each(print),
            Command::Gateways { name, zone, etcd } => {
                print_gateways(&admin, if etcd { Kv::NAME } else { Namespace::NAME }, &name, zone)?
            }
            Command::Restore {
                name: saved_name,
                moment,
                consent,
                to,
                port: Port { port },
                tokens,
                insecure,
            } => {
                let (source, allow_behind) = (moment.place.destination()?, moment.allow_behind);
                let named = Named::Instance(saved_name.clone());
                let chosen = moment.choose_named(&named, &admin, consent.yes, &mut stdout())?;
                let Restorable { time, point, .. } = verified(chosen)?;
                let (name, floor) = (to.unwrap_or(saved_name.clone()), tokens.floor);
                let restoration = InstanceRestoration {
                    source,
                    time,
                    point,
                    allow_behind,
                    saved_name,
                    name,
                    port,
                    floor,
                    insecure,
                };
                let change = admin.post_once("/v1/instances/restore", &restoration)?;
                println!("Restored to {}.", shown(time));
                print_opened(&change);
            }
            Command::Drop { name, yes } => drop_instance(&admin, name, yes)?,
        }
        Ok(())
    }
}

/// Those that the caller may see.
pub(super) fn list(admin: &AdminClient) -> anyhow::Result<Vec<InstanceStatus>> {
    admin.get("/v1/instances")
}

fn print_gateways(
    admin: &AdminClient,
    database: &str,
    name: &str,
    zone: Option<String>,
) -> anyhow::Result<()> {
    let is_it = |it: &InstanceStatus| it.name == name && it.database == database;
    let unknown = || format!("there is no {database} {name:?}; see `stratum instance list`");
    let InstanceStatus { gateways, addresses, .. } =
        list(admin)?.into_iter().find(is_it).with_context(unknown)?;
    ensure!(!gateways.is_empty(), "that node names no gateways; upgrade it, or call another");
    let joined = |nodes: &Vec<_>| {
        Vec::from_iter(nodes.iter().filter_map(|it| addresses.get(it).cloned())).join(",")
    };
    if let Some(zone) = zone {
        let known = || Vec::from_iter(gateways.keys());
        let unknown = || format!("no node is in the zone {zone:?}; the zones are {:?}", known());
        println!("{}", joined(gateways.get(&zone).with_context(unknown)?));
    } else {
        for (zone, nodes) in &gateways {
            println!("{:<16} {}", if zone.is_empty() { "-" } else { zone }, joined(nodes));
        }
    }
    Ok(())
}

fn drop_instance(admin: &AdminClient, name: String, yes: bool) -> anyhow::Result<()> {
    let mut shard = None;
    // The node refuses to drop a default, and says so.
    if !yes && name != Instance::DEFAULT {
        let unknown = || format!("there is no instance {name:?}; see `stratum instance list`");
        shard = Some(list(admin)?.iter().find(|it| it.name == name).with_context(unknown)?.shard);
        ensure!(
            stdin().is_terminal() && stderr().is_terminal(),
            "dropping {name} deletes its data for good; pass --yes to go on without a terminal"
        );
        confirm_drop("the instance", &name, "data")?;
    }
    let InstanceChange { instance, unconfirmed } =
        admin.post_once("/v1/instances/drop", &DropInstance { name, shard })?;
    println!("The instance {} was dropped.", instance.name);
    for (node, why) in unconfirmed {
        eprintln!("{node} may still serve it, and keeps its data, until it hears of this: {why}");
    }
    Ok(())
}

fn print_opened(InstanceChange { instance, unconfirmed }: &InstanceChange) {
    print(instance);
    for (node, why) in unconfirmed {
        eprintln!("{node} does not take its clients yet: {why}");
    }
}

fn print(instance: &InstanceStatus) {
    let InstanceStatus { name, database, shard, is_open, replicas, addresses, .. } = instance;
    let addresses = match is_open {
        true => listed(replicas.iter().filter_map(|it| addresses.get(it))).replace(' ', ","),
        false => "unfinished; if its command has stopped, run that again or drop it".into(),
    };
    println!("{name:<16} {database:<10} {:<5} {addresses}", shard.to_string());
}
