//! What the kernel says of the cores that this process may use.

use std::time::Duration;

use rustix::param::clock_ticks_per_second;
use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity};

pub(super) fn idle_time_of_each() -> Option<Duration> {
    let (allowed, stat) =
        (sched_getaffinity(Some(getpid())), std::fs::read_to_string("/proc/stat"));
    let ticks = mean_idle_ticks(&stat.ok()?, &allowed.ok()?)?;
    Some(Duration::from_secs_f64(ticks / clock_ticks_per_second() as f64))
}

/// A core that waits for a disk is idle, and one that the hypervisor withholds is not.
fn mean_idle_ticks(stat: &str, allowed: &CpuSet) -> Option<f64> {
    let idle_ticks = |line: &str| {
        let (core, ticks) = line.strip_prefix("cpu")?.split_once(' ')?;
        core.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && allowed.is_set(core))?;
        ticks.split(' ').skip(3).take(2).map(|it| it.parse::<u64>().ok()).sum::<Option<u64>>()
    };
    let cores = Vec::from_iter(stat.lines().filter_map(idle_ticks));
    (!cores.is_empty()).then(|| cores.iter().sum::<u64>() as f64 / cores.len() as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowed_cores_count() {
        let stat = "cpu  9 9 9 999 9 9 9 9\ncpu0 1 1 1 900 1 1 1 1\ncpu1 1 1 1 10 2 1 1 70\n\
                    cpu2 1 1 1 20 0 1 1 1\nintr 5 5 5 5 5 5\n";
        let mut allowed = CpuSet::new();
        assert_eq!(mean_idle_ticks(stat, &allowed), None);
        [1, 2].into_iter().for_each(|core| allowed.set(core));
        assert_eq!(mean_idle_ticks(stat, &allowed), Some(16.0));
    }
}
