//! The metrics that Prometheus's own libraries give of a process, under their usual names.

use std::fs;

use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::{Resource, getrlimit};

/// In the text format. What `/proc` does not say is left out. *Slow.*
pub(super) fn render() -> String {
    let [own, system] =
        ["/proc/self/stat", "/proc/stat"].map(|path| fs::read_to_string(path).unwrap_or_default());
    // Numbered as in proc_pid_stat(5). The second is the program's name, which may have spaces.
    let field = |number: usize| own.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.parse().ok();
    let seconds = |number| field(number).map(|ticks: f64| ticks / clock_ticks_per_second() as f64);
    let sum = |one: Option<f64>, other: Option<f64>| Some(one? + other?);
    let booted = system.lines().find_map(|line| line.strip_prefix("btime ")?.parse().ok());
    let resident = field(24).map(|pages| pages * page_size() as f64);
    let files_max = files_max().map(|it| it as f64);
    let metrics = [
        ("cpu_seconds_total", "counter", "User and system time", sum(seconds(14), seconds(15))),
        ("resident_memory_bytes", "gauge", "Memory that it holds", resident),
        ("virtual_memory_bytes", "gauge", "Addresses that it has mapped", field(23)),
        ("threads", "gauge", "Its threads", field(20)),
        ("open_fds", "gauge", "Its open files and sockets", open_files().map(|it| it as f64)),
        ("max_fds", "gauge", "How many it may have", files_max),
        ("start_time_seconds", "gauge", "When it started, since 1970", sum(booted, seconds(22))),
    ];
    let lines = metrics.into_iter().filter_map(|(name, kind, help, value)| {
        let name = format!("process_{name}");
        Some(format!("# HELP {name} {help}.\n# TYPE {name} {kind}\n{name} {}\n", value?))
    });
    lines.collect()
}

/// How many files the process has open, and how many it may have. *Slow.*
pub(super) fn files() -> Option<[u64; 2]> {
    Some([open_files()?, files_max()?])
}

fn files_max() -> Option<u64> {
    getrlimit(Resource::Nofile).current
}

/// Since Linux 6.2 the folder's size is the count, which spares listing every connection.
fn open_files() -> Option<u64> {
    const FOLDER: &str = "/proc/self/fd";
    let size = fs::metadata(FOLDER).ok()?.len();
    if size > 0 { Some(size) } else { Some(fs::read_dir(FOLDER).ok()?.count() as u64) }
}
