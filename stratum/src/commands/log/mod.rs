//! `stratum log`.

mod entries;

use anyhow::Context;
use serde_json::json;
use stratum_cluster::Purpose;
use stratum_log::Chain;
use stratum_log_service::client::Log;
use stratum_types::{LogId, NodeId, Position};

use super::{is_broken_pipe, listed, runtime};
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::node::http::{LogSwitch, Seal, Status};
use crate::node::name::parse_id;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print JSON: one value a line for `append` and `follow`
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a log with no database on it, unless it exists
    Create { log: String },
    /// Append entries, and print the position of each
    Append {
        log: String,
        /// [default: each line of standard input]
        entries: Vec<String>,
    },
    /// Print a log's entries with their positions, and wait for more
    Follow {
        log: String,
        /// [default: the first that is kept]
        #[arg(long, value_name = "POSITION")]
        from: Option<u64>,
        /// Stop once all that was acknowledged before this command is printed
        #[arg(long)]
        to_tail: bool,
    },
    /// Give up a log's entries below a position, for good
    Trim { log: String, before: u64 },
    /// Seal a log's live segment, and open the next. Here --node is an HTTP address
    Seal {
        /// A log's name, or any shard's ID
        log: String,
        /// The log server that is to order the next segment
        #[arg(long, value_parser = parse_id)]
        sequencer: Option<NodeId>,
    },
    /// Go on in another kind of loglet, while the log serves. Here --node is an HTTP address
    Switch {
        /// A log's name, or any shard's ID
        log: String,
        /// native, local or etcd://HOST:PORT,HOST:PORT
        loglet: String,
        /// For local: keep only this node's copy. All is lost if its disk is
        #[arg(long, value_name = "NODE", value_parser = parse_id)]
        only_on: Option<NodeId>,
    },
    /// Show a log's segments, and why each was opened. Here --node is an HTTP address
    Chain {
        /// A log's name, or any shard's ID
        log: String,
    },
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        match runtime()?.block_on(self.obey()) {
            Err(error) if self.only_reads() && is_broken_pipe(&error) => Ok(()),
            result => result,
        }
    }

    fn only_reads(&self) -> bool {
        matches!(self.command, Command::Follow { .. })
    }

    async fn obey(&self) -> anyhow::Result<()> {
        match &self.command {
            Command::Create { log } => {
                let location = self.open(log)?.create().await?;
                let hosts = listed(location.hosts.iter().map(|host| &host.node));
                println!("{log} is {}, on {hosts}", location.shard);
            }
            Command::Append { log, entries } => self.append(log, entries.clone()).await?,
            Command::Follow { log, from, to_tail } => self.follow(log, *from, *to_tail).await?,
            Command::Trim { log, before } => {
                let kept = self.open(log)?.trim(Position(*before)).await?;
                println!("entries {} to {} are kept", kept.start, kept.end);
            }
            &Command::Seal { ref log, sequencer } => {
                let (admin, shard) = self.find_shard(log)?;
                admin.post::<()>(&format!("/v1/shards/{shard}/seal"), &Seal { sequencer })?;
            }
            Command::Switch { log, loglet, only_on } => self.switch(log, loglet, *only_on)?,
            Command::Chain { log } => {
                let (admin, shard) = self.find_shard(log)?;
                self.print_chain(&admin.get(&format!("/v1/shards/{shard}/chain"))?);
            }
        }
        Ok(())
    }

    fn open(&self, name: &str) -> anyhow::Result<Log> {
        Ok(Log::new(name, self.target.addresses(|node| Some(node.table))?)
            .with_dialer(self.target.dialer()?))
    }

    fn switch(&self, log: &str, loglet: &str, only_on: Option<NodeId>) -> anyhow::Result<()> {
        let ((admin, shard), to) = (self.find_shard(log)?, loglet.into());
        admin.post::<()>(&format!("/v1/shards/{shard}/switch"), &LogSwitch { to, only_on })?;
        println!("{shard} is on {loglet}. Its earlier loglets are needed until they are trimmed");
        println!("away, which `stratum log chain {shard}` shows.");
        Ok(())
    }

    fn find_shard(&self, name_or_id: &str) -> anyhow::Result<(AdminClient, LogId)> {
        let admin = AdminClient::of(&self.target)?;
        if let Ok(shard) = name_or_id.parse() {
            return Ok((admin, shard));
        }
        let mut shards = admin.get::<Status>("/v1/status")?.shards.into_iter();
        let found = shards.find(|it| it.status.purpose == Purpose::Bare(name_or_id.into()));
        let missing = || format!("there is no log {name_or_id:?}; see `stratum status`");
        Ok((admin, found.with_context(missing)?.status.id))
    }

    fn print_chain(&self, chain: &Chain) {
        let (mut lines, mut segments) = (Vec::new(), Vec::new());
        for segment in chain.segments() {
            let (number, start, end) =
                (segment.number, segment.start, chain.end_of(segment.number));
            let (config, reason) = (&segment.config, &segment.reason);
            segments.push(json!({
                "number": number, "start": start, "end": end, "loglet": config.kind,
                "log_servers": config.servers, "sequencer": config.sequencer, "reason": reason,
            }));
            let extent = end.map_or(format!("{start} on"), |end| format!("{start} to {end}"));
            let (servers, sequencer) = (listed(&config.servers), listed(config.sequencer));
            lines.push(format!(
                "segment {number}: {extent}, {} on {servers}, ordered by {sequencer}: {reason}",
                config.kind
            ));
        }
        if self.json {
            println!("{:#}", json!({ "first_kept": chain.trimmed(), "segments": segments }));
        } else {
            println!("entries from {} are kept\n{}", chain.trimmed(), lines.join("\n"));
        }
    }
}
