//! `stratum node`: running one, and the cluster's list of them.

mod join;

use anyhow::ensure;
use stratum_cluster::Member;
use stratum_types::NodeId;

use super::listed;
use crate::Extension;
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::node::members::Drain;
use crate::node::name::NodeName;

#[derive(clap::Args)]
#[group(id = "node_command")]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(flatten)]
    serve: Option<crate::node::Args>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Add this machine to a running cluster: write its config file, and run it
    Join(join::Args),
    /// Let a cluster of one that an earlier release founded take more nodes. Until it has, it waits
    /// for `stratum resume` after each reboot
    AllowGrowth {
        #[command(flatten)]
        target: Target,
    },
    /// Move everything off a node, and return once it may be switched off
    Drain {
        #[arg(value_name = "NODE")]
        id: NodeName,
        /// Return as soon as the drain has begun
        #[arg(long)]
        no_wait: bool,
        /// Let the node have work again
        #[arg(long, conflicts_with = "no_wait")]
        cancel: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Take a node off the list, once it holds nothing and has stopped
    Remove {
        #[arg(value_name = "NODE")]
        id: NodeName,
        #[command(flatten)]
        target: Target,
    },
    /// Show every node, where it is and what it holds
    List {
        #[command(flatten)]
        target: Target,
    },
}

impl Args {
    pub fn run(self, extension: impl Extension) -> anyhow::Result<()> {
        match self.command {
            None => self.serve.expect("clap requires it").run(extension),
            Some(Command::Join(args)) => args.run(extension),
            Some(Command::AllowGrowth { target }) => {
                super::init::allow_growth(&AdminClient::of(&target)?)?;
                println!("The cluster may grow. Delete any image of its machine from before now.");
                Ok(())
            }
            Some(Command::Drain { id, no_wait, cancel, target }) => {
                let (how, outcome) = match (cancel, no_wait) {
                    (true, _) => (Drain::Cancel, "may be given work again"),
                    (_, true) => (Drain::Begin, "is draining; follow it with `stratum node list`"),
                    _ => (Drain::Wait, "holds nothing now, and may be switched off"),
                };
                let admin = AdminClient::of(&target)?;
                admin.post::<()>(&format!("/v1/nodes/{}/drain", find(&admin, &id)?), &how)?;
                println!("{id} {outcome}");
                Ok(())
            }
            Some(Command::Remove { id, target }) => {
                let admin = AdminClient::of(&target)?;
                admin.post::<()>(&format!("/v1/nodes/{}/remove", find(&admin, &id)?), &())?;
                println!("{id} is removed. If it is started again, it joins as a new node.");
                Ok(())
            }
            Some(Command::List { target }) => {
                let members: Vec<Member> = AdminClient::of(&target)?.get("/v1/nodes")?;
                ensure!(
                    !members.is_empty(),
                    "the node that answers has no map of its cluster yet; see `stratum status`"
                );
                print_members(members);
                Ok(())
            }
        }
    }
}

/// Refuses a name that has only its number in common with the node's own. The map has no names or
/// versions before format 8.
fn find(admin: &AdminClient, node: &NodeName) -> anyhow::Result<NodeId> {
    let Some(name) = node.name() else { return Ok(node.id) };
    let members: Vec<Member> = admin.get("/v1/nodes")?;
    let is_another = |it: &Member| {
        it.id == node.id && it.labels.version.is_some() && it.labels.name.as_ref() != Some(&name)
    };
    ensure!(!members.iter().any(is_another), "there is no {name}; see `stratum node list`");
    Ok(node.id)
}

fn print_members(members: Vec<Member>) {
    // The column of names is left out if no node has one.
    let names = members.iter().filter_map(|it| it.labels.name.as_ref());
    let width = names.map(|name| name.len().max("name".len()) + 1).max().unwrap_or(0);
    let row = |[id, name, state, zone, rack, address, holds]: [&str; 7]| {
        println!(
            "{id:<6} {name:<width$.width$}{state:<9} {zone:<10} {rack:<10} {address:<24} {holds}"
        );
    };
    row(["node", "name", "state", "zone", "rack", "peer address", "holds"]);
    for Member { id, labels, address, location, state, is_meta_member, shards } in members {
        let meta_store = is_meta_member.then(|| "MetaStore".to_owned());
        let holds = listed(meta_store.into_iter().chain(shards.iter().map(ToString::to_string)));
        let (name, state) = (labels.name.unwrap_or_default(), format!("{state:?}").to_lowercase());
        let [name, zone, rack] =
            [&name, &location.zone, &location.rack].map(|it| if it.is_empty() { "-" } else { it });
        row([&id.to_string(), name, &state, zone, rack, &address, &holds]);
    }
}
