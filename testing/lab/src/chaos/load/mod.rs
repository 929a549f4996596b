//! Clients of both databases, which record what they send and get, and judge none of it.
//!
//! ```text
//! table      gets, puts, swaps, adds and scans through the Rust client
//! direct     table calls to a chosen node: probes, and writes that are sent twice
//! namespace  pipelined gets and sets, and probes, over a `session`
//! recipes    locks, abandoned ephemerals and watches
//! pulse      tells a scenario that the load is being served, or refused
//! ```

mod direct;
mod namespace;
mod pulse;
mod recipes;
mod session;
mod table;
mod value;

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::value_parser;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use rand::Rng;
use rand_distr::Zipf;

pub use self::pulse::Pulse;
pub use self::recipes::LOCK_TIMEOUT;
use super::record::{Op, Recorder, Stamp};
use stratum::commands::bench::driver::on_own_runtime;

/// A quarter of the traffic, and every probe, goes to the first few keys. They change all the
/// time, so an answer that is only a little stale shows.
const HOT_KEYS: u32 = 8;
const RATE_A_THREAD: u32 = 60_000;
/// For one stream of operations. Those that fall due beyond it are not sent.
const IN_FLIGHT_MAX: usize = 16_384;
const TICK: Duration = Duration::from_millis(1);
/// How long the cluster may take to serve at all, before the load and after it.
const RECOVERY_WAIT: Duration = Duration::from_secs(120);

/// Loads whose records are to be merged must agree on `run` and `keys`.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Names the table and the namespace folder. No earlier run may have used it
    #[arg(long)]
    pub run: String,
    /// Table operations a second
    #[arg(long, default_value_t = 18_000)]
    pub rate: u32,
    /// Namespace operations a second
    #[arg(long, default_value_t = 2_000)]
    pub namespace_rate: u32,
    /// The share of operations that are reads
    #[arg(long, default_value_t = 70, value_name = "PERCENT", value_parser = value_parser!(u32).range(0..=100))]
    pub reads: u32,
    /// How many rows to use
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u32).range(i64::from(HOT_KEYS)..))]
    pub keys: u32,
    /// Choose rows with this Zipf exponent [default: a quarter of the time a hot one, else any]
    #[arg(long, value_name = "EXPONENT")]
    pub zipf: Option<f64>,
    /// The size of a row's value, which does not compress
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(16..=1_000_000))]
    pub value_bytes: u32,
    /// For a new table [default: the cluster's choice]
    #[arg(long)]
    pub shards: Option<u32>,
    /// Write every row once before the load starts
    #[arg(long)]
    pub fill: bool,
}

/// Where the frontends are. The namespace is left alone if it has none.
pub struct Frontends {
    pub table: Vec<String>,
    pub namespace: Vec<String>,
    pub dialer: stratum_tls::Dialer,
}

/// What all of a load's clients share.
struct Load<'a> {
    options: &'a Options,
    frontends: &'a Frontends,
    recorder: Recorder,
    ranks: Option<Zipf<f64>>,
    pulse: Pulse,
    /// Starts at random, so that no two loads use the same.
    next_stamp: AtomicU64,
    is_over: AtomicBool,
}

/// Keeps the load on while `meanwhile` runs, and then reads everything back.
pub fn run<T>(
    options: &Options,
    frontends: &Frontends,
    record: &Path,
    meanwhile: impl FnOnce(&Pulse) -> T,
) -> anyhow::Result<T> {
    let next_stamp = AtomicU64::new(rand::random_range(1..1 << 62));
    let ranks = options.zipf.map(|exponent| Zipf::new(options.keys.into(), exponent));
    let ranks = ranks.transpose().context("--zipf must be 0 or more")?;
    let recorder = Recorder::create(record)?;
    let (pulse, is_over) = Default::default();
    let load = Load { options, frontends, recorder, ranks, pulse, next_stamp, is_over };
    on_own_runtime(future::try_join(table::prepare(&load), namespace::prepare(&load)))?;
    let threads = options.rate.div_ceil(RATE_A_THREAD);
    let result = thread::scope(|scope| {
        let offer = || on_own_runtime(table::offer(&load, options.rate / threads));
        let mut clients = Vec::from_iter((0..threads).map(|_| scope.spawn(offer)));
        clients.push(scope.spawn(|| on_own_runtime(direct::offer(&load))));
        clients.push(scope.spawn(|| on_own_runtime(namespace::offer(&load))));
        let result = {
            let _ending = EndsOnDrop(&load.is_over);
            meanwhile(&load.pulse)
        };
        let mut ended = clients.into_iter().map(|it| it.join().expect("replies keep the protocol"));
        ended.try_for_each(|ended| ended).map(|()| result)
    })?;
    on_own_runtime(future::try_join(table::read_back(&load), namespace::read_back(&load)))?;
    load.recorder.finish().map(|()| result)
}

struct EndsOnDrop<'a>(&'a AtomicBool);

impl Drop for EndsOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Load<'_> {
    fn is_over(&self) -> bool {
        self.is_over.load(Relaxed)
    }

    fn record(&self, op: Op) {
        self.pulse.note(&op);
        self.recorder.record(op);
    }

    fn name(&self) -> String {
        format!("chaos-{}", self.options.run)
    }

    fn new_stamp(&self) -> Stamp {
        self.next_stamp.fetch_add(1, Relaxed)
    }

    fn draw_row(&self) -> u32 {
        let rank = |ranks: Zipf<f64>| rand::rng().sample(ranks) as u32 - 1;
        self.ranks.map_or_else(|| draw_key(self.options.keys), rank)
    }

    fn draws_read(&self) -> bool {
        rand::random_ratio(self.options.reads, 100)
    }

    /// Starts `rate` operations a second until the load is over, whether or not they are answered.
    async fn at_rate<F: Future<Output = ()>>(&self, rate: u32, mut operation: impl FnMut() -> F) {
        let (mut pace, mut in_flight) = (Pace::new(rate), FuturesUnordered::new());
        while !self.is_over() {
            let count = pace.take_due().min(IN_FLIGHT_MAX - in_flight.len());
            in_flight.extend(std::iter::repeat_with(&mut operation).take(count));
            let driving = future::poll_fn(|context| {
                while let Poll::Ready(Some(())) = in_flight.poll_next_unpin(context) {}
                Poll::<()>::Pending
            });
            let _ = tokio::time::timeout(pace.pause(), driving).await;
        }
        in_flight.count().await;
    }
}

/// Counts the operations that fall due.
struct Pace {
    rate: u32,
    start: Instant,
    taken: u64,
}

impl Pace {
    fn new(rate: u32) -> Self {
        Self { rate, start: Instant::now(), taken: 0 }
    }

    fn take_due(&mut self) -> usize {
        let due = (self.start.elapsed().as_secs_f64() * f64::from(self.rate)) as u64;
        (due - std::mem::replace(&mut self.taken, due)) as usize
    }

    fn pause(&self) -> Duration {
        TICK.max(Duration::from_secs(1) / self.rate.max(10))
    }
}

fn draw_key(keys: u32) -> u32 {
    rand::random_range(0..if rand::random_ratio(1, 4) { HOT_KEYS } else { keys })
}
