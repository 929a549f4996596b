//! `stratum log`.

use std::io::{self, BufRead, BufWriter, Write};

use anyhow::{Context, ensure};
use bytes::Bytes;
use serde_json::json;
use stratum_cluster::Purpose;
use stratum_log::Chain;
use stratum_log_service::client::Log;
use stratum_types::{LogId, NodeId, Position};
use tokio::sync::mpsc;

use super::listed;
use crate::admin_client::AdminClient;
use crate::cluster_file::Target;
use crate::node::http::{LogSwitch, Seal, Status};

/// How many lines are read ahead, and how many may await their outcomes.
const LINES_AHEAD_MAX: usize = 4096;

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
        #[arg(long)]
        sequencer: Option<NodeId>,
    },
    /// Go on in another kind of loglet, while the log serves. Here --node is an HTTP address
    Switch {
        /// A log's name, or any shard's ID
        log: String,
        /// native, local or etcd://HOST:PORT,HOST:PORT
        loglet: String,
        /// For local: keep only this node's copy. All is lost if its disk is
        #[arg(long, value_name = "NODE")]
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
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        match runtime.block_on(self.obey()) {
            // As when it is piped into `head`.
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

    /// Prints a line for each entry. After a failure it sends no more, and waits for those sent.
    async fn append(&self, log: &str, arguments: Vec<String>) -> anyhow::Result<()> {
        let (appender, mut entries) = (self.open(log)?.appender(), read_entries(arguments));
        let (sent, mut outcomes) = mpsc::channel(LINES_AHEAD_MAX);
        let sending = async move {
            while let Ok(room) = sent.reserve().await {
                let entry = tokio::select! {
                    biased;
                    () = sent.closed() => break,
                    entry = entries.recv() => entry,
                };
                let Some(entry) = entry else { break };
                room.send(appender.append(entry?).await);
            }
            anyhow::Ok(())
        };
        let printing = async {
            let mut first_failure = None;
            while let Some(outcome) = outcomes.recv().await {
                let outcome = outcome.await;
                let line = match (&outcome, self.json) {
                    (Ok(position), false) => position.to_string(),
                    (Ok(position), true) => json!({ "position": position }).to_string(),
                    (Err(failure), false) => failure.to_string(),
                    (Err(failure), true) => {
                        json!({ "failure": failure.code().as_str_name(), "message": failure.message })
                            .to_string()
                    }
                };
                writeln!(io::stdout(), "{line}")?;
                if let Err(failure) = outcome {
                    first_failure.get_or_insert(failure);
                    outcomes.close();
                }
            }
            first_failure.map_or(anyhow::Ok(()), |failure| Err(failure.into()))
        };
        let (sent, printed) = tokio::join!(sending, printing);
        printed.and(sent)
    }

    async fn follow(&self, log: &str, from: Option<u64>, to_tail: bool) -> anyhow::Result<()> {
        let mut log = self.open(log)?;
        let kept = log.bounds().await?;
        let from = from.map_or(kept.start, Position);
        ensure!(from >= kept.start, "the log is trimmed; it now starts at {}", kept.start);
        let mut follower = log.follow(from..if to_tail { kept.end } else { Position::MAX });
        let mut out = BufWriter::new(io::stdout());
        while let Some((first, entries)) = follower.next().await? {
            for (position, entry) in (first.0..).zip(entries) {
                writeln!(out, "{}", self.describe_entry(position, &entry))?;
            }
            out.flush()?;
        }
        Ok(())
    }

    /// One line, whatever the entry holds.
    fn describe_entry(&self, position: u64, entry: &[u8]) -> String {
        match (str::from_utf8(entry), self.json) {
            (Ok(text), true) => json!({ "position": position, "text": text }).to_string(),
            (Err(_), true) => {
                json!({ "position": position, "hex": hex::encode(entry) }).to_string()
            }
            (Ok(text), false) if !text.contains(char::is_control) => format!("{position}\t{text}"),
            (_, false) => format!("{position}\t{}", entry.escape_ascii()),
        }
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

/// The arguments, or else the lines of standard input. A thread reads them, since that blocks.
fn read_entries(arguments: Vec<String>) -> mpsc::Receiver<io::Result<Bytes>> {
    let (read, entries) = mpsc::channel(LINES_AHEAD_MAX);
    std::thread::spawn(move || {
        let pass_on = |entry: io::Result<Vec<u8>>| read.blocking_send(entry.map(Bytes::from)).ok();
        if arguments.is_empty() {
            io::stdin().lock().split(b'\n').try_for_each(pass_on)
        } else {
            arguments.into_iter().map(|argument| Ok(argument.into())).try_for_each(pass_on)
        }
    });
    entries
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::BrokenPipe)
}
