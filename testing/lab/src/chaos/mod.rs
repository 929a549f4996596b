//! `stratum-lab chaos`: faults under load, seen from outside.
//!
//! The `load` writes a `record` of what its clients sent and got, and whoever causes faults writes
//! `marks`. From the two, `check` gives a verdict on each promise, and `chart` draws the
//! `timeline`. Each of the `scenarios` does all of that in one command, with faults that it sets on
//! a `stage`.

mod chart;
mod check;
mod load;
mod marks;
mod record;
mod scenarios;
mod stage;
mod timeline;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;

use self::marks::Mark;
use self::record::{History, Micros};
use self::timeline::Timeline;
use stratum::cluster_file::Target;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(flatten)]
    scenario: scenarios::Args,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Only offer load to a running cluster, and record it. Many machines may do so at once
    Load(LoadArgs),
    /// Merge records, check them against each promise, and draw them
    Check(CheckArgs),
}

#[derive(clap::Args)]
struct LoadArgs {
    #[command(flatten)]
    target: Target,
    /// With --node, which names table frontends: the namespace's frontends, as host:port
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',', requires = "nodes")]
    zookeeper: Vec<String>,
    #[command(flatten)]
    options: load::Options,
    /// The cluster must be well again by then, or soon after, so that all can be read back
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Where the record goes
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
}

#[derive(clap::Args)]
struct CheckArgs {
    /// The record of every load of one run
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// The most by which the clocks of any two machines differed
    #[arg(long, default_value_t = 0, value_name = "MILLISECONDS")]
    skew: u32,
    /// A line a fault: START END words, in seconds since 1970. END may be `-`. If the words begin
    /// with `no-majority`, no write may have been both sent and acknowledged in that time
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Also print throughput and latency for the time of each line in --faults
    #[arg(long, requires = "faults")]
    by_fault: bool,
    /// Where to draw throughput and latency, as SVG
    #[arg(long, value_name = "FILE")]
    chart: Option<PathBuf>,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        match self.command {
            None => self.scenario.run(),
            Some(Command::Load(args)) => args.run(),
            Some(Command::Check(args)) => args.run(),
        }
    }
}

impl LoadArgs {
    fn run(self) -> anyhow::Result<()> {
        let table = self.target.addresses(|node| Some(node.table))?;
        let namespace = match self.target.nodes[..] {
            [] => self.target.addresses(|node| node.zookeeper)?,
            _ => self.zookeeper,
        };
        load::run(
            &self.options,
            &load::Frontends { table, namespace, dialer: self.target.dialer()? },
            &self.record,
            |_| {
                eprintln!("the load has started");
                std::thread::sleep(Duration::from_secs(self.seconds));
                eprintln!("reading everything back");
            },
        )
    }
}

impl CheckArgs {
    fn run(self) -> anyhow::Result<()> {
        let marks = self.faults.as_deref().map(Mark::read_all).transpose()?.unwrap_or_default();
        let mut history = History::read(&self.records)?;
        if self.by_fault {
            let timeline = Timeline::of(&history.ops);
            for Mark { during, words } in marks.iter().filter(|mark| !mark.during.is_empty()) {
                println!("{words}:\n{}", timeline.summary(during));
            }
        }
        judge(&mut history, &marks, Micros::from(self.skew) * 1000, self.chart.as_deref()).map(drop)
    }
}

/// Prints how the load was served and whether each promise was kept, and fails if one was not.
fn judge(
    history: &mut History,
    marks: &[Mark],
    skew: Micros,
    chart: Option<&Path>,
) -> anyhow::Result<Timeline> {
    let timeline = Timeline::of(&history.ops);
    print!("{timeline}");
    if let Some(path) = chart {
        let title = path.file_stem().unwrap_or_default().to_string_lossy();
        chart::draw(path, &title, &timeline, marks)?;
        println!("the chart is in {}", path.display());
    }
    let verdict = check::check(&mut history.ops, marks, skew);
    print!("{verdict}");
    ensure!(verdict.broken().is_empty(), "a promise was broken");
    ensure!(timeline.kinds().next().is_some(), "no operation was answered");
    Ok(timeline)
}
