//! What a cluster costs while it has nothing to do.

use std::time::{Duration, Instant};

use crate::scratch_cluster::ScratchCluster;
use stratum::commands::bench::cpu::{CpuMeter, status_number};

pub(super) fn report(cluster: &ScratchCluster, period: Duration) {
    let (mut cpu, began) =
        (CpuMeter::of(cluster.file.nodes.iter().map(|node| node.pid)), Instant::now());
    std::thread::sleep(period);
    println!("idle CPU    {:.2} cores in all", cpu.read() / began.elapsed().as_secs_f64());

    let megabytes = |pid, field| Some(status_number(pid, field)? * 1024 / 1_000_000);
    spread(cluster, "resident", "MB", |pid| megabytes(pid, "VmRSS:"));
    spread(cluster, "not shared", "MB", |pid| megabytes(pid, "RssAnon:"));
    spread(cluster, "threads", "", |pid| status_number(pid, "Threads:"));
    spread(cluster, "open files", "", |pid| {
        Some(std::fs::read_dir(format!("/proc/{pid}/fd")).ok()?.count() as u64)
    });
}

fn spread(cluster: &ScratchCluster, name: &str, unit: &str, of: impl Fn(u32) -> Option<u64>) {
    let nodes = cluster.file.nodes.iter();
    let mut figures = Vec::from_iter(nodes.filter_map(|node| Some((of(node.pid)?, node.id))));
    figures.sort();
    if let (Some((median, _)), Some((most, node))) =
        (figures.get(figures.len() / 2), figures.last())
    {
        println!("{name:<11} {median}{unit} on the median node, and {most}{unit} on {node}");
    }
}
