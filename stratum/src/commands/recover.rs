//! `stratum recover`.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use stratum_cluster::{Overview, Recovered, ShardStatus, check_requested_floor};
use stratum_stack::WallTime;
use stratum_types::{LogId, NodeId};

use super::listed;
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::node::http::Recover;
use crate::node::name::parse_id;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Go on without the nodes that are down, and the disks that are gone. Acknowledged writes may be lost, for good
    #[arg(long)]
    accept_loss: bool,
    /// Have that shard go on from that node's store, as in s1=n5, even if it has met damage. It
    /// replaces the other stores, even those that are further
    #[arg(long, value_name = "SHARD=NODE", value_parser = parse_store, requires = "accept_loss")]
    from: Vec<(LogId, NodeId)>,
    #[command(flatten)]
    tokens: Tokens,
}

#[derive(clap::Args)]
pub struct Tokens {
    /// The highest zxid, revision, version or fencing token that any client has seen. New ones are
    /// above it. Needed only after wrong clocks, or recoveries of which no trace is left
    #[arg(long, value_name = "TOKEN", value_parser = parse_floor)]
    pub floor: Option<u64>,
}

fn parse_floor(text: &str) -> anyhow::Result<u64> {
    let floor = text.parse()?;
    check_requested_floor(floor)?;
    Ok(floor)
}

fn parse_store(text: &str) -> anyhow::Result<(LogId, NodeId)> {
    let (shard, node) = text.split_once('=').context("give a shard and a node, as in s1=n5")?;
    Ok((shard.parse()?, parse_id(node)?))
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let from = BTreeMap::from_iter(self.from.iter().copied());
        ensure!(from.len() == self.from.len(), "--from names a shard twice");
        let admin = AdminClient::of(&self.target)?;
        let Overview { meta_store, meta_store_down, nodes, shards, .. } =
            admin.post("/v1/losses", &())?;
        if meta_store_down.is_none() && shards.is_empty() {
            ensure!(
                !meta_store.members.is_empty(),
                "no node that answers holds any of the MetaStore"
            );
            println!("Nothing is down, so there is nothing to recover.");
            return Ok(());
        }
        if let Some(why) = meta_store_down {
            println!("The MetaStore is down: {why}");
            println!(
                "  At risk: the newest tables, grants, moves and seals, if no running node knows them."
            );
        }
        shards.iter().for_each(print_risk);
        if shards.iter().any(|shard| !shard.datasets.is_empty()) {
            println!("A transaction across shards may be left half done.");
        }
        let absent = Vec::from_iter(nodes.iter().filter(|it| !it.answers).map(|it| it.member.id));
        if !absent.is_empty() {
            println!("These nodes do not answer, and would be given up: {}", listed(&absent));
        }
        if !self.accept_loss {
            bail!(
                "nothing was changed. If what is awaited returns, all goes on with nothing lost. \
                 If it never will, give this command again with --accept-loss"
            );
        }
        let now = WallTime(SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?);
        let request = Recover { accept_loss: true, from, floor: self.tokens.floor, now: Some(now) };
        print_outcome(admin.post("/v1/recover", &request)?);
        Ok(())
    }
}

fn print_risk(shard: &ShardStatus) {
    println!("{} is down: {}", shard.id, listed(&shard.down));
    shard.problems.iter().for_each(|(node, problem)| println!("  ! {node}: {problem}"));
    let (servers, datasets) =
        (listed(&shard.log_servers), listed(shard.datasets.values().flatten()));
    println!("  Its log is on {servers}. Tables: {datasets}");
    println!(
        "  At risk: every write from the first that no running node holds, acknowledged or not."
    );
}

fn print_outcome(Recovered { meta_store, shards, caveats, absent }: Recovered) {
    if meta_store {
        println!("The MetaStore was rebuilt.");
    }
    for (shard, source) in shards {
        match source {
            Some((node, end)) => {
                println!("{shard} serves again, from the store of {node}: entries before {end}.")
            }
            None => println!("{shard} serves again, with what its servers still hold."),
        }
    }
    if !absent.is_empty() {
        println!("It went on without {}. What only those nodes hold is given up.", listed(&absent));
    }
    caveats.iter().for_each(|caveat| println!("! {caveat}."));
}
