//! `stratum up`: a cluster of processes on this machine.

mod plan;
mod processes;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use stratum_cluster::backup::{Restoration, Restored};
use stratum_cluster::{Founding, Member};
use stratum_meta::MEMBERS_MAX;
use stratum_types::{NodeId, small_file};
use tokio::task::{JoinHandle, spawn_blocking};

use self::processes::Process;
use super::init::{allow_growth, founding};
use crate::admin_client::{AdminClient, BadRequest};
use crate::cluster_file::{ClusterFile, DEFAULT_PATH, NodeEntry};
use crate::commands::runtime;
use crate::node::config::{Config, Port};
use crate::node::http::Status;
use crate::node::typed::parse_path;
use crate::node::{allow_all_open_files, huge_pages, until_told_to_stop};

/// Made once the cluster is founded, and outside every data folder, so that a cluster whose disks
/// are lost is never founded again by mistake.
const FOUNDED: &str = "founded";
/// A new cluster has at most two such waves of nodes that have not joined yet. A thousand at once would
/// take the cores from the MetaStore that they are waiting for.
const NODES_PER_WAVE: usize = 32;
const POLL_PAUSE: Duration = Duration::from_millis(20);
const REMIND_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// Logs have five copies from five nodes up
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    nodes: u32,
    /// Where the configs, logs and data go. A cluster that is already there is brought back
    #[arg(long, default_value = ".stratum", value_parser = parse_path)]
    dir: PathBuf,
    /// How many shards a table begins on by default [default: one for every five nodes, up to 8]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    shards: Option<u32>,
    /// Let a new cluster of one take more nodes later. Until it has, it waits for `stratum resume`
    /// after each reboot
    #[arg(long, env = "STRATUM_MAY_GROW")]
    may_grow: bool,
    /// Deal the nodes out to this many failure domains
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    zones: Option<u32>,
    /// Each node takes ten ports, from this one upward
    #[arg(long, default_value_t = 7000, value_parser = clap::value_parser!(u16).range(256..))]
    base_port: u16,
    /// Give each node a loopback address of its own, so that a firewall can cut it off
    #[arg(long)]
    own_addresses: bool,
    /// Give a new cluster TLS on every port, with certificates in DIR/certs
    #[arg(long, env = "STRATUM_TLS")]
    tls: bool,
    /// A line for the [tuning] section of a new cluster's configs, such as threads=2
    #[arg(long, value_name = "KEY=VALUE", env = "STRATUM_TUNE", value_delimiter = ',')]
    tune: Vec<String>,
    #[arg(skip)]
    restoration: Option<Restoration>,
}

impl Args {
    pub fn node_count(&self) -> usize {
        self.nodes as usize
    }

    /// Like `run`, but the cluster is founded on a backup.
    pub fn restore(self, restoration: Restoration, needs_tls: bool) -> anyhow::Result<()> {
        let dir = self.dir.display();
        ensure!(!self.dir.join(FOUNDED).exists(), "{dir} holds a cluster; pass another --dir");
        ensure!(
            self.shards.is_none(),
            "the backup says how many shards there are; leave out --shards"
        );
        let tls = self.tls || needs_tls;
        if !tls {
            eprintln!(
                "The copy has no TLS, so every user of this machine can reach it. --tls prevents that."
            );
        }
        Self { restoration: Some(restoration), tls, ..self }.run()
    }

    pub fn run(self) -> anyhow::Result<()> {
        allow_all_open_files(); // one for each node
        huge_pages::forgo();
        let runtime = runtime()?;
        let result = runtime.block_on(self.keep_cluster());
        runtime.shutdown_background();
        result
    }

    async fn keep_cluster(self) -> anyhow::Result<()> {
        let dir = std::path::absolute(&self.dir)?;
        let _lock = claim(&dir)?;
        let is_new = !plan::config_path(&dir, NodeId(1)).exists();
        let configs =
            if is_new { plan::create(&self, &dir)? } else { plan::existing(&self, &dir)? };
        let mut processes = Vec::new();
        let result = tokio::select! {
            biased;
            stopped = until_told_to_stop() => stopped.map(drop),
            failed = self.start_and_watch(&dir, configs, &mut processes) => failed,
        };
        processes::stop_all(processes).await;
        result
    }

    async fn start_and_watch(
        &self,
        dir: &Path,
        configs: Vec<Config>,
        processes: &mut Vec<Process>,
    ) -> anyhow::Result<()> {
        let certs = configs[0].tls.as_ref().map(|_| dir.join(plan::CERTS));
        let mut file = ClusterFile { nodes: Vec::new(), certs };
        let first = AdminClient::new(vec![configs[0].address(Port::Http)], &file.dialer()?);
        let (seeds, others) = configs.split_at(configs.len().min(MEMBERS_MAX));
        processes::start_all(dir, seeds, processes).await?;
        let (asked, pid) = (first.clone(), processes[0].pid);
        unless_one_ends(processes, spawn_blocking(move || await_process(&asked, pid))).await?;
        let (marker, mut founded) = (dir.join(FOUNDED), None);
        if !marker.exists() {
            if self.may_grow {
                let asked = first.clone();
                unless_one_ends(processes, spawn_blocking(move || allow_growth(&asked))).await??;
            }
            let (founder, founding) = (first.clone(), founding(configs.len(), self.shards));
            let restoration = self.restoration.clone();
            founded = Some(spawn_blocking(move || found(&founder, founding, restoration, &marker)));
            // Or else all the others would go round and round the seeds, which have work to do.
            let asked = first.clone();
            unless_one_ends(processes, spawn_blocking(move || await_meta_store(&asked))).await?;
        }
        for wave in others.chunks(NODES_PER_WAVE) {
            if founded.is_some() && processes.len() > NODES_PER_WAVE + seeds.len() {
                let (asked, earlier) = (first.clone(), processes.len() - NODES_PER_WAVE);
                let joining = spawn_blocking(move || await_members(&asked, earlier));
                unless_one_ends(processes, joining).await?;
            }
            processes::start_all(dir, wave, processes).await?;
        }
        if let Some(founded) = founded {
            unless_one_ends(processes, founded).await??;
        }
        file.nodes = configs.iter().zip(&*processes).map(entry).collect();
        let readying = spawn_blocking(move || until_ready(&file).map(|()| file));
        let file = unless_one_ends(processes, readying).await??;
        file.write(&dir.join("cluster.json"))?;
        print_welcome(&file, &self.dir.join("cluster.json"));
        loop {
            eprintln!("{}", processes::next_exit(processes).await);
        }
    }
}

/// Locks the folder, and removes the cluster file of the last run.
fn claim(dir: &Path) -> anyhow::Result<File> {
    fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
    let lock = File::open(dir)?;
    lock.try_lock()
        .map_err(|_| anyhow!("another `stratum up` is using {}; stop it first", dir.display()))?;
    let _ = fs::remove_file(dir.join("cluster.json"));
    Ok(lock)
}

fn entry((config, process): (&Config, &Process)) -> NodeEntry {
    NodeEntry {
        id: config.node,
        pid: process.pid,
        host: config.host.clone(),
        argv: process.argv.clone(),
        data: config.data.clone(),
        table: config.address(Port::Table),
        zookeeper: Some(config.address(Port::ZooKeeper)),
        etcd: Some(config.address(Port::Etcd)),
        http: config.address(Port::Http),
    }
}

async fn unless_one_ends<T>(
    processes: &mut Vec<Process>,
    work: JoinHandle<T>,
) -> anyhow::Result<T> {
    tokio::select! {
        biased;
        ended = processes::next_exit(processes) => Err(ended),
        done = work => Ok(done?),
    }
}

/// Returns once every node has joined, and the first shards are placed.
fn found(
    first: &AdminClient,
    founding: Founding,
    restoration: Option<Restoration>,
    marker: &Path,
) -> anyhow::Result<()> {
    match restoration {
        None => keep_trying("the founding", || first.post::<()>("/v1/init", &founding)),
        Some(from) => {
            let restore = || match first.post::<Restored>("/v1/restore", &from) {
                Err(why) if !why.is::<BadRequest>() => Err(why),
                answer => Ok(answer),
            };
            keep_trying("the restore", restore).context("the restore was refused")?;
            super::access::tell_of_sealed_passwords(first);
        }
    }
    Ok(small_file::replace(marker, &[], small_file::USUAL)?)
}

/// Another cluster may have the ports. Then the node ends, and nothing must have been asked of that.
fn await_process(first: &AdminClient, pid: u32) {
    keep_trying("the first node", || {
        let Status { cluster, pid: answering, .. } = first.get("/v1/status")?;
        ensure!(answering == pid, "a node of {cluster} has its port");
        Ok(())
    });
}

fn await_meta_store(first: &AdminClient) {
    keep_trying("the MetaStore", || {
        let awaited = first.get::<Status>("/v1/status")?.meta_store.awaiting;
        awaited.map_or(Ok(()), |awaited| Err(anyhow!("it awaits {awaited}")))
    });
}

fn await_members(first: &AdminClient, count: usize) {
    keep_trying("nodes to join", || {
        let joined = first.get::<Vec<Member>>("/v1/nodes")?.len();
        ensure!(joined >= count, "only {joined} of the first {count} have");
        Ok(())
    });
}

/// Waits for every node, and for the namespace and the key-value store.
fn until_ready(file: &ClusterFile) -> anyhow::Result<()> {
    let dialer = file.dialer()?;
    let admin = |node: &NodeEntry| AdminClient::new(vec![node.http.clone()], &dialer);
    let first = admin(&file.nodes[0]);

    for node in &file.nodes {
        keep_trying(&node.id.to_string(), || admin(node).get_text("/healthz"));
    }
    keep_trying("the namespace and the key-value store", || {
        let mut shards = first.get::<Status>("/v1/status")?.shards;
        shards.retain(|shard| shard.status.problems.is_empty());
        let is_ready = |name| shards.iter().flat_map(|it| &it.databases).any(|it| it == name);
        (is_ready("namespace") && is_ready("kv")).then_some(()).context("a shard is not ready")
    });
    Ok(())
}

fn keep_trying<T>(awaited: &str, attempt: impl Fn() -> anyhow::Result<T>) -> T {
    let mut reminded = Instant::now();
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(why) if reminded.elapsed() > REMIND_EVERY => {
                eprintln!("Still waiting for {awaited}: {why}");
                reminded = Instant::now();
            }
            Err(_) => std::thread::sleep(POLL_PAUSE),
        }
    }
}

fn print_welcome(file: &ClusterFile, path: &Path) {
    let first = &file.nodes[0];
    let program = &first.argv[0];
    println!(
        "Stratum is up, with {} nodes. Ctrl-C stops it, and the data stays.\n",
        file.nodes.len()
    );
    println!("  tables (gRPC)          {}", first.table);
    if let Some(address) = file.nodes.iter().find_map(|node| node.zookeeper.as_ref()) {
        println!("  namespace (ZooKeeper)  {address}");
    }
    if let Some(address) = file.nodes.iter().find_map(|node| node.etcd.as_ref()) {
        println!("  key-value (etcd)       {address}");
    }
    let scheme = if file.certs.is_some() { "https" } else { "http" };
    println!("  console                {scheme}://{}/", first.http);
    if let Some(certs) = &file.certs {
        println!("  certificates           {}", certs.display());
    }
    println!("  every node             {}\n\nIn another terminal:\n", path.display());
    println!("  alias stratum={program}");
    if path != Path::new(DEFAULT_PATH) {
        println!("  export STRATUM_CLUSTER={}", path.display());
    }
    if std::env::var_os("STRATUM_CERTS").is_some_and(|it| file.certs != Some(it.into())) {
        println!("  unset STRATUM_CERTS");
    }
    println!("  stratum status");
}
