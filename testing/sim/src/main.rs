//! Runs a range of seeds, or replays one.

use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use stratum_sim::runner::{self, Simulation};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Stratum's real code on simulated machines, under faults drawn from each seed.
///
/// To see why a seed fails, replay it alone: RUST_LOG=info stratum-sim log --seed 17
#[derive(Parser)]
struct Arguments {
    subject: Subject,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The default is one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Shows how many seeds reached each rare path.
    #[arg(long)]
    marks: bool,
    /// Stops at the first seed that fails.
    #[arg(long)]
    fail_fast: bool,
    /// Runs each seed twice, and fails it unless both runs did exactly the same.
    #[arg(long)]
    replay: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Subject {
    /// Whole nodes, with every layer, the table and the namespace.
    Stack,
    /// The same, while shards split.
    Splits,
    /// The same, with etcd clients too.
    Kv,
    /// The same, and those call gateways.
    KvGateways,
    /// Tables with feeds, indexes and rows that expire, while shards split.
    Tables,
    /// The same, while the controller repairs, drains and balances.
    Upkeep,
    /// Transactions among accounts, while shards split and move.
    Transactions,
    /// Global indexes that are kept, built and dropped, while shards split and move.
    GlobalIndexes,
    /// As `stack`, with one disk that hangs or fills, or replica that halts, and no other fault.
    Stalls,
    /// As `stack`, while all of a shard's replicas meet what looks like damage.
    Misreads,
    /// A cluster that grew from one node, which returns on an old, an empty or a foreign disk.
    Growth,
    /// As `growth`, with faults while it grows.
    TroubledGrowth,
    /// As `stack`, with twenty replicas of each shard.
    Wide,
    /// Whole nodes that relay clients, while instances are made and dropped
    Instances,
    /// The same through gateways, which change replica.
    Gateways,
    /// As `stack`, while log servers relay records as they do in a flood.
    StackRelayed,
    /// A backup through faults and losses, and restores of what it offers.
    Backups,
    /// Restores of points that were taken amid transactions.
    RestoredTransactions,
    /// Lost majorities, and recoveries that are cut short or repeated.
    Disasters,
    /// The virtual log, its loglets and the MetaStore.
    Log,
    /// The same, while log servers relay records as they do in a flood.
    LogRelayed,
    /// The same, while syncs and reads fail on every disk at once.
    DiskErrors,
    /// The MetaStore alone.
    Meta,
}

impl Subject {
    fn simulation(self) -> Simulation {
        match self {
            Subject::Stack => stratum_sim::stack::simulate,
            Subject::Splits => stratum_sim::stack::simulate_splits,
            Subject::Kv => stratum_sim::stack::simulate_kv,
            Subject::KvGateways => stratum_sim::stack::simulate_kv_gateways,
            Subject::Tables => stratum_sim::stack::simulate_tables,
            Subject::Upkeep => stratum_sim::stack::simulate_upkeep,
            Subject::Transactions => stratum_sim::stack::simulate_transactions,
            Subject::GlobalIndexes => stratum_sim::stack::simulate_global_indexes,
            Subject::RestoredTransactions => {
                stratum_sim::stack::backups::transactions::no_restore_tears_a_transaction
            }
            Subject::Stalls => stratum_sim::stack::simulate_stalls,
            Subject::Misreads => stratum_sim::stack::simulate_misreads,
            Subject::Growth => stratum_sim::stack::simulate_growth,
            Subject::TroubledGrowth => stratum_sim::stack::simulate_troubled_growth,
            Subject::Instances => stratum_sim::stack::simulate_instances,
            Subject::Gateways => stratum_sim::stack::simulate_gateways,
            Subject::Wide => stratum_sim::stack::simulate_wide,
            Subject::Backups => stratum_sim::stack::backups::simulate_backups,
            Subject::Disasters => stratum_sim::stack::simulate_disasters,
            Subject::Log => stratum_sim::log::simulate,
            Subject::StackRelayed => stratum_sim::stack::simulate_relayed,
            Subject::LogRelayed => stratum_sim::log::simulate_relayed,
            Subject::DiskErrors => stratum_sim::log::simulate_disk_errors,
            Subject::Meta => stratum_sim::meta::simulate,
        }
    }
}

fn main() -> ExitCode {
    let Arguments { subject, seed, count, threads, marks, fail_fast, replay } = Arguments::parse();
    if count > 1 {
        // Each failure gets a line below. A replay shows where the panic was.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let cores = || std::thread::available_parallelism().map_or(1, usize::from);
    let (seeds, threads) = (seed..seed.saturating_add(count), threads.unwrap_or_else(cores));
    let start = Instant::now();
    let simulation = |sim: &_| match replay {
        true => runner::replay(subject.simulation(), sim),
        false => subject.simulation()(sim),
    };
    let report = runner::run(simulation, seeds, threads.max(1), |seed, outcome| match outcome {
        Err(why) => {
            println!("seed {seed} failed: {why}");
            if fail_fast {
                std::process::exit(1);
            }
        }
        Ok(()) if seed % 1000 == 999 => {
            eprintln!("at seed {seed} after {:.0?}", start.elapsed())
        }
        Ok(()) => {}
    });
    for (path, seeds) in report.marks.iter().filter(|_| marks) {
        println!("{seeds:>8} {path}");
    }
    if !report.leaks.is_empty() {
        println!("these seeds left their world in memory: {:?}", report.leaks);
    }
    println!(
        "{} of {count} seeds passed: {:.0?} of virtual time in {:.1?}, fingerprint {:016x}",
        report.fingerprints.len() - report.failures.len(),
        report.virtual_time,
        start.elapsed(),
        report.fingerprints.values().fold(0, |all, one| all ^ one),
    );
    if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
