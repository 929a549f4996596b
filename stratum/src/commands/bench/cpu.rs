//! The CPU time and the memory of processes on this machine.

use crate::cluster_file::{ClusterFile, NodeEntry, Target};

pub struct CpuMeter {
    /// Each process, with its CPU seconds when it was last seen.
    processes: Vec<(u32, f64)>,
    used: f64,
}

impl CpuMeter {
    /// None unless the target is a cluster file, and some of its nodes run here.
    pub fn of_servers(target: &Target) -> Option<Self> {
        let cluster =
            ClusterFile::read(&target.cluster).ok().filter(|_| target.nodes.is_empty())?;
        let running = cluster.nodes.into_iter().filter(NodeEntry::is_running);
        Some(Self::of(running.map(|node| node.pid))).filter(|meter| meter.processes() > 0)
    }

    pub fn of(pids: impl IntoIterator<Item = u32>) -> Self {
        let processes = pids.into_iter().filter_map(|pid| Some((pid, cpu_seconds(pid)?)));
        Self { processes: processes.collect(), used: 0.0 }
    }

    /// The CPU seconds used since this was made. A process that has ended counts up to the last
    /// reading before that, so read often.
    pub fn read(&mut self) -> f64 {
        self.processes.retain_mut(|(pid, seen)| {
            let now = cpu_seconds(*pid);
            now.inspect(|&now| self.used += now - std::mem::replace(seen, now)).is_some()
        });
        self.used
    }

    /// How many were there at the last reading.
    pub fn processes(&self) -> usize {
        self.processes.len()
    }

    /// The most that any one of them has held since it started.
    pub fn peak_resident_mib(&self) -> Option<u64> {
        self.processes
            .iter()
            .filter_map(|&(pid, _)| Some(status_number(pid, "VmHWM:")? >> 10))
            .max()
    }

    /// What all of them hold now.
    pub fn resident_kib(&self) -> u64 {
        self.processes.iter().filter_map(|&(pid, _)| status_number(pid, "VmRSS:")).sum()
    }
}

/// A field of `/proc/PID/status`. Sizes are in KiB.
pub fn status_number(pid: u32, field: &str) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.split_once(field)?.1.split_whitespace().next()?.parse().ok()
}

/// User and system time, of all threads.
fn cpu_seconds(pid: u32) -> Option<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // They are the 14th and 15th fields. The 2nd is the name, which may hold spaces.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: Option<u64> = times.map(|ticks| ticks.parse::<u64>().ok()).sum();
    Some(ticks? as f64 / rustix::param::clock_ticks_per_second() as f64)
}
