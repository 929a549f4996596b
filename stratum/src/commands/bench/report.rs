//! Progress, and the result.

use serde_json::{Map, Value, json};

use super::tally::{Misses, Tally, Timings};

const PERCENTILES: [(&str, f64); 5] =
    [("p50", 50.0), ("p90", 90.0), ("p99", 99.0), ("p99.9", 99.9), ("max", 100.0)];

pub struct Report {
    pub kinds: Vec<String>,
    pub tally: Tally,
    pub offered: u64,
    /// Those that fell due, and still had not been sent when time was up.
    pub unsent: u64,
    /// Until the last operation had ended.
    pub seconds: f64,
    /// In seconds, with how many nodes could be watched to the end.
    pub server_cpu: Option<(f64, usize)>,
    /// The most memory that any one of those has had since it started.
    pub server_peak_mib: Option<u64>,
    pub own_cpu: f64,
}

/// One second's line. It goes to standard error, so that the result can be piped.
pub fn print_progress(second: u32, of: u32, kinds: &[String], tally: &Tally) {
    let mut line = format!("{second:>4}/{of} s {:>11} ops/s", grouped(tally.done() as f64));
    for (kind, timings) in kinds.iter().zip(&tally.kinds).filter(|(_, timings)| timings.done() > 0)
    {
        line += &format!("   {kind} p99 {:>7.2} ms", timings.millis_at(99.0));
    }
    let Tally { shed, failed, wrong, .. } = tally;
    for (what, count) in [("shed", shed.done()), ("failed", failed.count), ("WRONG", wrong.count)] {
        if count > 0 {
            line += &format!("   {count} {what}");
        }
    }
    eprintln!("{line}");
}

impl Report {
    pub fn print_all(reports: &[Self], as_json: bool) {
        match reports {
            [only] if as_json => println!("{:#}", only.to_json()),
            _ if as_json => println!("{:#}", Value::from_iter(reports.iter().map(Self::to_json))),
            _ => reports.iter().for_each(|report| {
                report.print_latencies();
                report.print_totals();
            }),
        }
    }

    fn print_latencies(&self) {
        let headings = String::from_iter(PERCENTILES.map(|(name, _)| format!("{name:>9}")));
        println!("\n{:<8}{:>11}{headings}  longest stall (ms)", "", "ops/s");
        for (kind, timings) in self.by_kind() {
            let millis = PERCENTILES.map(|(_, at)| format!("{:>9.2}", timings.millis_at(at)));
            let (rate, millis) = (grouped(self.rate(timings.done())), String::from_iter(millis));
            println!("{kind:<8}{rate:>11}{millis}{:>15.2}", stall_millis(timings));
        }
    }

    fn print_totals(&self) {
        let (done, offered) = (self.tally.done(), grouped(self.offered as f64));
        println!("\nthroughput  {} ops/s, of {offered} offered", grouped(self.rate(done)));
        match self.server_cpu {
            Some((cpu, nodes)) => println!(
                "server CPU  {:.2} cores on {nodes} nodes: {} ops/s a core",
                cpu / self.seconds,
                grouped(done as f64 / cpu)
            ),
            None => {
                println!("server CPU  unknown: it takes a cluster.json of nodes on this machine")
            }
        }
        if let Some(mib) = self.server_peak_mib {
            println!("server RSS  {mib} MiB at the peak, on the node that had most");
        }
        println!("own CPU     {:.2} cores", self.own_cpu / self.seconds);
        if self.unsent > 0 {
            let unsent = grouped(self.unsent as f64);
            println!(
                "not sent    {unsent}: the cluster could not keep up, or --threads is too low"
            );
        }
        print_misses("failed", &self.tally.failed);
        print_misses("wrong", &self.tally.wrong);
    }

    fn to_json(&self) -> Value {
        let kinds = self.by_kind().map(|(kind, timings)| {
            let millis = PERCENTILES.map(|(name, at)| (name.into(), timings.millis_at(at).into()));
            let figures = json!({
                "ops_per_second": self.rate(timings.done()),
                "latency_ms": Map::from_iter(millis),
                "longest_stall_ms": stall_millis(timings),
            });
            (kind.into(), figures)
        });
        let done = self.tally.done();
        json!({
            "offered_per_second": self.offered,
            "ops_per_second": self.rate(done),
            "seconds": self.seconds,
            "kinds": Map::from_iter(kinds),
            "server_nodes": self.server_cpu.map(|(_, nodes)| nodes),
            "server_cores": self.server_cpu.map(|(cpu, _)| cpu / self.seconds),
            "ops_per_second_per_core": self.server_cpu.map(|(cpu, _)| done as f64 / cpu),
            "server_peak_rss_mib": self.server_peak_mib,
            "own_cores": self.own_cpu / self.seconds,
            "unsent": self.unsent,
            "failed": self.tally.failed,
            "wrong": self.tally.wrong,
        })
    }

    fn by_kind(&self) -> impl Iterator<Item = (&str, &Timings)> {
        let kinds = self.kinds.iter().map(String::as_str).zip(&self.tally.kinds);
        let kinds = kinds.chain([("shed", &self.tally.shed)]);
        kinds.filter(|(_, timings)| timings.done() > 0 || !timings.stall.is_zero())
    }

    fn rate(&self, count: u64) -> f64 {
        count as f64 / self.seconds
    }
}

fn stall_millis(timings: &Timings) -> f64 {
    timings.stall.as_secs_f64() * 1000.0
}

fn print_misses(what: &str, misses: &Misses) {
    println!("{what:<12}{}", grouped(misses.count as f64));
    misses.examples.iter().for_each(|example| println!("  such as: {example}"));
}

/// `1,234,567`.
fn grouped(number: f64) -> String {
    let digits = format!("{number:.0}");
    let groups = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy);
    Vec::from_iter(groups).join(",")
}
