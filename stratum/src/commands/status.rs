//! `stratum status`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::Context;
use stratum_cluster::{NodeStatus, Purpose};
use stratum_types::LogId;

use super::listed;
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::node::findings::{Finding, Severity};
use crate::node::http::{Shard, Status};

/// With more than this, shards are shown only when they are asked for.
const SHARDS_SHOWN_MAX: usize = 6;
const NODES_NAMED_MAX: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// Show these shards in full
    #[arg(value_name = "SHARD")]
    shards: Vec<LogId>,
    /// Show every shard in full
    #[arg(long, conflicts_with = "shards")]
    all: bool,
    /// Exit with 2 if something is down, and with 3 if there is a warning
    #[arg(long)]
    check: bool,
    /// Print the node's answer as it is
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

impl Args {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let status: Status = AdminClient::of(&self.target)?.get("/v1/status")?;
        let (verdict, code) = match status.findings.first().map(|worst| worst.severity) {
            Some(Severity::Down) => ("is refusing some or all clients", 2),
            Some(Severity::Warning) => ("is serving, and needs attention", 3),
            Some(Severity::Note) | None => ("is healthy", 0),
        };
        if self.json {
            println!("{}", serde_json::to_string_pretty(&status)?);
        } else {
            println!("As {} sees it, the cluster {verdict}.", status.node);
            print_totals(&status);
            status.findings.iter().for_each(print_finding);
            self.print_shards(&status.shards)?;
        }
        Ok(if self.check { code.into() } else { ExitCode::SUCCESS })
    }

    fn print_shards(&self, shards: &[Shard]) -> anyhow::Result<()> {
        println!();
        for &id in &self.shards {
            let shard = shards.iter().find(|shard| shard.status.id == id);
            print_shard(shard.with_context(|| format!("there is no shard {id}"))?);
        }
        if self.shards.is_empty() && (self.all || shards.len() <= SHARDS_SHOWN_MAX) {
            shards.iter().for_each(print_shard);
        } else if self.shards.is_empty() {
            println!("`stratum status s1` shows a shard, and `stratum node list` the nodes.");
        }
        Ok(())
    }
}

fn print_totals(Status { meta_store, nodes, shards, .. }: &Status) {
    let answering = nodes.iter().filter(|node| node.answers).count();
    let serving = shards.iter().filter(|shard| shard.status.down.is_none()).count();
    let loads = || shards.iter().map(|shard| shard.status.load);
    println!("  nodes      {answering} of {} answer", nodes.len());
    println!(
        "  shards     {serving} of {} serve, with {} reads and {} writes a second, and {} MiB",
        shards.len(),
        loads().map(|load| load.reads_per_second).sum::<u64>(),
        loads().map(|load| load.writes_per_second).sum::<u64>(),
        loads().map(|load| load.bytes).sum::<u64>() >> 20,
    );
    println!(
        "  MetaStore  on {}, led by {}",
        listed(&meta_store.members),
        listed(meta_store.leader)
    );
    print_versions(nodes);
}

/// During an upgrade it names the first few nodes of each.
fn print_versions(nodes: &[NodeStatus]) {
    let mut versions = BTreeMap::<_, Vec<_>>::new();
    for NodeStatus { member, .. } in nodes {
        member.labels.version.iter().for_each(|it| versions.entry(it).or_default().push(member.id));
    }
    for (version, ids) in versions {
        let place = match ids.split_at(ids.len().min(NODES_NAMED_MAX)) {
            _ if ids.len() == nodes.len() => String::new(),
            (all, []) => format!(" on {}", listed(all)),
            (first, rest) => format!(" on {} and {} more", listed(first), rest.len()),
        };
        println!("  version    {version}{place}");
    }
}

fn print_finding(Finding { severity, what, details, advice }: &Finding) {
    let label = match severity {
        Severity::Down => "DOWN",
        Severity::Warning => "WARNING",
        Severity::Note => "note",
    };
    println!("\n{label:<8} {what}");
    details.iter().for_each(|detail| println!("         - {detail}"));
    if !advice.is_empty() {
        println!("         {advice}");
    }
}

fn print_shard(Shard { databases, tables, status }: &Shard) {
    match &status.purpose {
        Purpose::Bare(name) => println!("{}: the log {name:?}", status.id),
        Purpose::Instance(it) => {
            println!("{}: the {} instance {:?}", status.id, it.database, it.name)
        }
        Purpose::Databases(_) => {
            println!("{}: {}; tables {}", status.id, listed(databases), listed(tables))
        }
    }
    status.down.iter().for_each(|why| println!("  DOWN: {why}"));
    let (servers, sequencer) = (listed(&status.log_servers), listed(status.sequencer));
    println!(
        "  segment {} is {} on {servers}, ordered by {sequencer}",
        status.segment, status.loglet
    );
    println!("  entries {} to {} are kept", status.trimmed, status.committed);
    if !status.replicas.is_empty() {
        let applied =
            status.replicas.iter().map(|replica| format!("{}@{}", replica.node, replica.applied));
        let holder = status.leaseholders.first().map(|node| format!("; lease {node}"));
        println!("  replicas {}{}", listed(applied), holder.unwrap_or_default());
    }
    if let Some(moving) = &status.moving {
        println!("  moving to {} ({})", listed(moving.to.nodes()), moving.reason);
    }
    status
        .splitting
        .iter()
        .for_each(|child| println!("  the split that makes {child} is unfinished"));
    if status.load.is_sweeping {
        println!("  it is freeing the space of rows that were split off or dropped");
    }
    // Leases are off by default, so that is no news.
    let off = status.layers_off.iter().filter(|&layer| layer != "lease");
    off.for_each(|layer| println!("  the {layer} layer is off"));
    status.problems.iter().for_each(|(node, problem)| println!("  ! {node}: {problem}"));
}
