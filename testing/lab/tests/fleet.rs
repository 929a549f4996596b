//! As large a cluster as the machine has room for. This is a program of its own, so that no other
//! test runs beside it. `STRATUM_FLEET_NODES` sets the size by hand.

use std::process::Command;
use std::time::Duration;

/// Nodes, and the idle cores and gigabytes that so many need. Even the fewest make three groups.
const SIZES: [(u32, f64, u64); 3] = [(1000, 28.0, 32), (200, 7.0, 8), (70, 0.0, 0)];

#[test]
fn every_shard_that_keeps_a_majority_serves_and_is_repaired_when_a_tenth_of_the_nodes_die() {
    let nodes =
        std::env::var("STRATUM_FLEET_NODES").map_or_else(|_| size(), |it| it.parse().unwrap());
    let options = format!(
        "--nodes {nodes} --rate {} --settle-seconds 0 --seconds 1 --replace-after-seconds 10",
        nodes * 2
    );
    let mut bench = Command::new(env!("CARGO_BIN_EXE_stratum-lab"));
    assert!(bench.args(["fleet"]).args(options.split(' ')).status().unwrap().success());
}

fn size() -> u32 {
    let (cores, gigabytes) = (idle_cores(), free_gigabytes());
    let fits = |size: &&(u32, f64, u64)| cores >= size.1 && gigabytes >= size.2;
    SIZES.iter().find(fits).expect("the last needs nothing").0
}

/// Of those that this process may use.
fn idle_cores() -> f64 {
    let idle_ticks = || number_in("/proc/stat", "cpu ", 3);
    let before = idle_ticks();
    std::thread::sleep(Duration::from_secs(1));
    let idle = (idle_ticks() - before) as f64 / rustix::param::clock_ticks_per_second() as f64;
    idle.min(std::thread::available_parallelism().unwrap().get() as f64)
}

fn free_gigabytes() -> u64 {
    let allowed = std::fs::read_to_string("/sys/fs/cgroup/memory.max").unwrap_or_default();
    let free = number_in("/proc/meminfo", "MemAvailable:", 0) << 10;
    free.min(allowed.trim().parse().unwrap_or(u64::MAX)) >> 30
}

fn number_in(path: &str, label: &str, place: usize) -> u64 {
    let text = std::fs::read_to_string(path).unwrap();
    text.split_once(label).unwrap().1.split_whitespace().nth(place).unwrap().parse().unwrap()
}
