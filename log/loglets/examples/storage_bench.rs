//! Measures log storage on a real disk: several nodes, each on its own thread, at a fixed rate.
//!
//! `cargo run --release -p stratum-loglets --example storage_bench -- /some/empty/folder`

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use stratum_log::{AppendId, LogletId, Offset, Record, SegmentNumber};
use stratum_loglets::storage::{Settings, Storage, Write};
use stratum_types::LogId;
use tokio::sync::oneshot;

const LOGLET: LogletId = LogletId { log: LogId(1), segment: SegmentNumber(0) };
const RECORD_BYTES: u64 = 600;

#[derive(Parser)]
struct Options {
    folder: PathBuf,
    #[arg(long, default_value_t = 5)]
    nodes: usize,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Records a second on each node. Zero writes one record at a time, waiting for each.
    #[arg(long, default_value_t = 250_000)]
    rate: u64,
    /// Trims all but this many of the latest records, whenever as many have been added.
    #[arg(long, default_value_t = 100_000)]
    keep: u64,
    /// Removes emptied files instead of using them again.
    #[arg(long)]
    no_recycling: bool,
    /// Fills new files with zeros up to this traffic, in bytes a second.
    #[arg(long)]
    zero_up_to: Option<u64>,
}

type Latencies = Arc<Mutex<Histogram<u64>>>;

fn main() {
    let options = Options::parse();
    let latencies = Arc::new(Mutex::new(Histogram::new(3).unwrap()));
    std::thread::scope(|scope| {
        for node in 0..options.nodes {
            let (options, latencies) = (&options, &latencies);
            scope.spawn(move || {
                run_node(options, &options.folder.join(node.to_string()), latencies)
            });
        }
    });
    let latencies = latencies.lock();
    let at = |quantile| latencies.value_at_quantile(quantile) as f64 / 1000.0;
    println!(
        "{} writes; ms: p50 {:.2}, p99 {:.2}, p99.9 {:.2}, max {:.2}",
        latencies.len(),
        at(0.5),
        at(0.99),
        at(0.999),
        at(1.0)
    );
}

#[tokio::main(flavor = "current_thread")]
async fn run_node(options: &Options, folder: &Path, latencies: &Latencies) {
    assert!(!folder.exists(), "{} is in the way; name an empty folder", folder.display());
    let mut settings = Settings::default();
    if options.no_recycling {
        (settings.spare_files, settings.surplus_file_life) = (0, Duration::ZERO);
    }
    if let Some(rate) = options.zero_up_to {
        settings.zeroing_bytes_per_second_max = rate;
    }
    let host = stratum_host::real::host(folder, None).unwrap();
    let storage = Storage::open(host.clone(), settings.clone()).await.unwrap();
    offer_load(options, &storage, latencies).await;
    drop(storage);
    // Lets the work that has already left for the blocking threads end.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let restarted = Instant::now();
    Storage::open(host, settings).await.unwrap();
    println!("recovered in {:.0?}", restarted.elapsed());
    std::fs::remove_dir_all(folder).unwrap();
}

/// At a fixed rate a write is timed from when it was due, so that a stall cannot hide itself.
async fn offer_load(options: &Options, storage: &Storage, latencies: &Latencies) {
    let payload = Bytes::from(vec![7; RECORD_BYTES as usize]);
    let (start, mut tail, mut trimmed_at) = (Instant::now(), Offset::ZERO, Offset::ZERO);
    let mut ticks = tokio::time::interval(Duration::from_millis(1));
    while start.elapsed().as_secs() < options.seconds {
        let (due, count) = match options.rate {
            0 => (Instant::now(), 1),
            rate => (ticks.tick().await.into_std(), rate.div_ceil(1000)),
        };
        let record =
            |sequence| Record { id: AppendId { writer: 1, sequence }, payload: payload.clone() };
        let records = (tail.0..tail.0 + count).map(record).collect();
        let latencies = latencies.clone();
        let (done, durable) = oneshot::channel();
        let write = Write::Records { loglet: LOGLET, first: tail, committed: tail, records };
        storage.write(write, move |outcome| {
            outcome.unwrap();
            latencies.lock().record(due.elapsed().as_micros() as u64).unwrap();
            let _ = done.send(());
        });
        tail += count;
        if tail - trimmed_at >= options.keep {
            storage.write(Write::Trim { loglet: LOGLET, before: trimmed_at }, drop);
            trimmed_at = tail;
        }
        if options.rate == 0 {
            durable.await.unwrap();
        }
    }
    while storage.queued_bytes() > 0 {
        ticks.tick().await;
    }
}
