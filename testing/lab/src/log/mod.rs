//! The log workload: each operation is one append to a bare log.
//!
//! `followers` read the log back meanwhile, the `positions` holds them and the acknowledgements to
//! one story, and `faults` may strike the cluster.

mod faults;
mod followers;
mod positions;

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

use anyhow::anyhow;
use clap::value_parser;
use parking_lot::Mutex;
use stratum_log_service::ENTRY_BYTES_MAX;
use stratum_log_service::client::{Appender, Log};
use stratum_log_service::pb::{Failure, Location};
use stratum_tls::Dialer;
use stratum_types::Position;
use tokio::sync::watch;

use self::faults::Faults;
use self::followers::Followers;
use self::positions::{ENTRY_BYTES_MIN, Positions};
use crate::scratch_cluster::ScratchCluster;
use stratum::cluster_file::Target;
use stratum::commands::bench::driver::{self, Operation, Workload, on_own_runtime};
use stratum::commands::bench::tally::Miss;

/// Each writer numbers its entries from its own multiple of this.
const ENTRIES_A_WRITER: u64 = 1_000_000_000_000;

#[derive(clap::Args)]
#[group(id = "logs")]
pub struct Options {
    /// It is created if need be. Nobody else may append to it, and ALL OF IT IS TRIMMED
    #[arg(long, default_value = "bench")]
    log: String,
    #[arg(long, default_value_t = 600, value_parser = value_parser!(u64).range(ENTRY_BYTES_MIN..=ENTRY_BYTES_MAX as u64))]
    entry_bytes: u64,
    /// How many read the whole log back, each from another node
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..=64))]
    followers: u16,
    /// Start a cluster for this run alone, in the folder for temporary files
    #[arg(long, value_name = "NODES", num_args = 0..=1, default_missing_value = "5")]
    scratch: Option<u32>,
    #[command(flatten)]
    faults: Faults,
}

pub fn run(options: &Options, pace: &driver::Options, target: &Target) -> anyhow::Result<()> {
    let start = |nodes| ScratchCluster::start(crate::program()?, nodes, &["--shards", "1"]);
    let scratch = options.scratch.map(start).transpose()?;
    let own = scratch.as_ref().map(|it| Target {
        cluster: it.file_path(),
        nodes: Vec::new(),
        ..target.clone()
    });
    let target = own.as_ref().unwrap_or(target);
    let appends = &on_own_runtime(Appends::new(options, target, scratch))?;

    thread::scope(|scope| {
        let (_running, ended) = watch::channel(());
        for index in 0..options.followers.into() {
            let following =
                move || appends.followers.follow(index, appends.log(index), &appends.positions);
            let ended = ended.clone();
            scope.spawn(move || run_until(ended, following()));
        }
        scope.spawn(|| run_until(ended, appends.followers.keep_trimming(appends.log(0))));
        driver::run(appends, pace, target)
    })
}

/// Runs `work` until the sender of `ended` is dropped.
fn run_until(mut ended: watch::Receiver<()>, work: impl Future<Output = ()>) -> anyhow::Result<()> {
    on_own_runtime(async {
        tokio::select! {
            biased;
            _ = ended.changed() => Ok(()),
            () = work => Ok(()),
        }
    })
}

struct Appends<'a> {
    options: &'a Options,
    /// Its first host is the first that clients take.
    location: Location,
    dialer: Dialer,
    positions: Positions,
    followers: Followers,
    writers: AtomicUsize,
    scratch: Option<Mutex<ScratchCluster>>,
}

struct Writer {
    appender: Appender,
    /// Held until the entry is queued, so that entries are queued in the order of their numbers.
    next: tokio::sync::Mutex<u64>,
    /// The number and position of the entry that was acknowledged last.
    latest: Cell<Option<(u64, Position)>>,
}

impl<'a> Appends<'a> {
    async fn new(
        options: &'a Options,
        target: &Target,
        scratch: Option<ScratchCluster>,
    ) -> anyhow::Result<Self> {
        let dialer = target.dialer()?;
        let mut log = Log::new(&options.log, target.addresses(|node| Some(node.table))?)
            .with_dialer(dialer.clone());
        log.create().await?;
        let (kept, mut location) = (log.bounds().await?, log.locate().await?);
        // The sequencer goes last. Appends then take the longer way, and when it fails they show
        // how long the log stalls, not how soon a client finds another node.
        let sequencer = location.hosts.len().min(1);
        location.hosts.rotate_left(sequencer);
        Ok(Self {
            options,
            location,
            dialer,
            positions: Positions::new(options.entry_bytes as usize),
            followers: Followers::new(options.followers.into(), kept.end),
            writers: AtomicUsize::new(0),
            scratch: scratch.map(Mutex::new),
        })
    }

    /// The log as the writer or the follower with this index reaches it.
    fn log(&self, index: usize) -> Log {
        let hosts = &self.location.hosts;
        let in_turn = hosts.iter().cycle().skip(index).take(hosts.len());
        Log::new(&self.options.log, in_turn.map(|host| host.address.clone()).collect())
            .with_dialer(self.dialer.clone())
    }
}

impl Workload for Appends<'_> {
    type Client = Writer;

    fn kinds(&self) -> Vec<String> {
        vec!["append".into()]
    }

    fn connect(&self) -> anyhow::Result<Writer> {
        let index = self.writers.fetch_add(1, Relaxed);
        let next = (index as u64 * ENTRIES_A_WRITER).into();
        Ok(Writer { appender: self.log(index).appender(), next, latest: Cell::default() })
    }

    async fn prepare(&self, writer: &Writer) -> anyhow::Result<()> {
        let appended = self.operate(writer, self.draw()).await;
        appended.map_err(|why| anyhow!("cannot append: {why}"))
    }

    async fn operate(&self, writer: &Writer, _: Operation) -> Result<(), Miss> {
        let (number, outcome) = {
            let mut next = writer.next.lock().await;
            *next += 1;
            (*next, writer.appender.append(self.positions.entry(*next)).await)
        };
        match outcome.await {
            Ok(position) => self
                .positions
                .acknowledge(number, position)
                .and(writer.check_order(number, position)),
            Err(failure) if failure.is_refusal() => {
                self.positions.refuse(number).and(Err(failed(failure)))
            }
            Err(failure) => Err(failed(failure)),
        }
    }

    fn disturb(&self, timed: Range<Instant>) -> anyhow::Result<()> {
        let Some(cluster) = &self.scratch else { return Ok(()) };
        let hosts = self.location.hosts.iter().map(|host| host.node.parse());
        let (shard, hosts) = (self.location.shard.parse()?, hosts.collect::<Result<_, _>>()?);
        self.options.faults.inject(&mut cluster.lock(), shard, hosts, timed)
    }

    async fn review(&self, _: &Writer) -> Result<(), Miss> {
        let (acknowledged, mut log) = (self.positions.acknowledged(), self.log(0));
        let unchecked = |failure| Miss::Wrong(format!("the log was not read back: {failure}"));
        let tail = log.bounds().await.map_err(unchecked)?.end;
        if tail < acknowledged {
            return Err(Miss::Wrong(format!("the log ends at {tail}, not {acknowledged}")));
        }
        self.followers.reach(tail).await?;
        eprintln!("{} readers checked every entry below {tail}", self.options.followers);
        log.trim(tail).await.map(drop).map_err(failed)
    }
}

impl Writer {
    fn check_order(&self, number: u64, position: Position) -> Result<(), Miss> {
        match self.latest.replace(Some((number, position))) {
            Some((other, at)) if other.cmp(&number) != at.cmp(&position) => {
                Err(Miss::Wrong(format!("entries {other} and {number} changed places")))
            }
            _ => Ok(()),
        }
    }
}

fn failed(failure: Failure) -> Miss {
    Miss::Failed(failure.to_string())
}
