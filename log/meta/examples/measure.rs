//! Measures swap and watch latency, idle CPU and failover, on five member processes over loopback.
//! This process is a sixth node, and not a member.
//!
//! `cargo run --release -p stratum-meta --example measure -- EMPTY_FOLDER FIRST_PORT`

use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use stratum_log::MetaStore;
use stratum_meta::{Meta, Settings};
use stratum_net::{Identity, Peers};
use stratum_types::{BootId, DiskId, Incarnation, NodeId};
use tokio::time::sleep;

const IDLE_TIME: Duration = Duration::from_secs(20);

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [folder, port, member @ ..] = &arguments[..] else {
        anyhow::bail!("give an empty folder and the first of seven free ports");
    };
    let node = member.first().map_or(Ok(6), |number| number.parse())?;
    let meta = start(Path::new(folder), port.parse()?, node).await?;
    if !member.is_empty() {
        return std::future::pending().await;
    }

    let mut members = (1..=5).map(Member::spawn).collect::<anyhow::Result<Vec<_>>>()?;
    sleep(Duration::from_secs(1)).await;
    meta.found(Vec::from_iter((1..=5).map(NodeId)), vec![]).await?;
    measure_latency(&meta, &*start(Path::new(folder), port.parse()?, 7).await?).await?;
    measure_idle(&members).await?;
    for (name, signal) in [("killed", Signal::KILL), ("paused", Signal::STOP)] {
        let mut stalls = Vec::new();
        for _ in 0..15 {
            let leader = meta.leader().context("no leader")?.0;
            let (member, start) = (&mut members[leader as usize - 1], Instant::now());
            kill_process(Pid::from_child(&member.0), signal)?;
            swap(&meta).await?;
            stalls.push(start.elapsed());
            member.end();
            *member = Member::spawn(leader)?;
            sleep(Duration::from_secs(2)).await;
        }
        show(&format!("swap just after the leader is {name}"), stalls);
    }
    Ok(())
}

async fn start(folder: &Path, first_port: u32, node: u32) -> anyhow::Result<Arc<Meta>> {
    let address = |node| format!("127.0.0.1:{}", first_port + node - 1);
    let host = stratum_host::real::host(&folder.join(node.to_string()), None)?;
    let incarnation = Incarnation { disk: DiskId(0), boot: BootId(host.random()) };
    let identity = Identity {
        cluster: "measure".into(),
        node: NodeId(node),
        incarnation,
        address: address(node),
    };
    let peers = Peers::start(host, identity, &address(node)).await?;
    let seeds = Vec::from_iter((1..=5).map(NodeId));
    seeds.iter().for_each(|&seed| peers.set_address(seed, address(seed.0)));
    Ok(Meta::start(peers, Settings { seeds, ..Settings::default() }).await?)
}

async fn swap(meta: &Meta) -> anyhow::Result<()> {
    let version = meta.watch("chain").borrow().version;
    meta.swap("chain", version, vec![0; 300].into()).await?;
    Ok(())
}

async fn measure_latency(writer: &Meta, watcher: &Meta) -> anyhow::Result<()> {
    let (mut swaps, mut watches, mut reads) = (Vec::new(), Vec::new(), Vec::new());
    let mut watch = watcher.watch("chain");
    for _ in 0..2_000 {
        sleep(Duration::from_millis(3)).await;
        let start = Instant::now();
        swap(writer).await?;
        swaps.push(start.elapsed());
        watch.changed().await?;
        watches.push(start.elapsed());
        let start = Instant::now();
        writer.read("chain").await?;
        reads.push(start.elapsed());
    }
    show("swap", swaps);
    show("from a swap's start to another non-member's watch", watches);
    show("read", reads);
    Ok(())
}

async fn measure_idle(members: &[Member]) -> anyhow::Result<()> {
    let cpu_time = || members.iter().map(Member::cpu_time).sum::<anyhow::Result<Duration>>();
    sleep(Duration::from_secs(3)).await;
    let before = cpu_time()?;
    sleep(IDLE_TIME).await;
    let cores = (cpu_time()? - before).div_duration_f64(IDLE_TIME);
    println!("five idle members: {cores:.4} core in all");
    Ok(())
}

fn show(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let at = |percent| times[(times.len() - 1) * percent / 100];
    println!("{what}: p50 {:.2?}, p99 {:.2?}, max {:.2?}", at(50), at(99), at(100));
}

struct Member(Child);

impl Member {
    fn spawn(node: u32) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        Ok(Self(command.args(std::env::args().skip(1)).arg(node.to_string()).spawn()?))
    }

    /// Of the thread that runs its tasks. The others run only when the disk is written.
    fn cpu_time(&self) -> anyhow::Result<Duration> {
        let line = std::fs::read_to_string(format!("/proc/{}/schedstat", self.0.id()))?;
        Ok(Duration::from_nanos(line.split(' ').next().context("empty schedstat")?.parse()?))
    }

    fn end(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.end();
    }
}
