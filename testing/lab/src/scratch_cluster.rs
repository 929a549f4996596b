//! A throwaway cluster of real processes, to be mistreated by a test or a benchmark. It uses only
//! what any outside tool could: `stratum up`, `cluster.json`, signals and HTTP. Every call blocks.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use stratum_host::STRICT_THREADS;
use stratum_tls::Dialer;
use stratum_types::{LogId, NodeId};
use tempfile::TempDir;

use stratum::admin_client::AdminClient;
use stratum::cluster_file::{ClusterFile, NodeEntry};
use stratum::node::config::{Config, PORTS_PER_NODE, Port};
use stratum::node::http::{Status, Verified};

/// Only something broken takes this long, even on a small and busy machine.
const PATIENCE: Duration = Duration::from_secs(120);
const POLL_PAUSE: Duration = Duration::from_millis(10);

/// Dropping it ends its processes and removes its files, unless the thread is panicking: then the
/// files stay, for whoever has to find out why.
pub struct ScratchCluster {
    pub file: ClusterFile,
    up: Command,
    launcher: Child,
    /// The nodes that were started again from here, and not by `stratum up`.
    restarted: BTreeMap<NodeId, Child>,
    folder: TempDir,
    _port_claim: TcpListener,
}

impl ScratchCluster {
    /// Runs `program up` with these further options, such as `--shards 2`, until it is ready.
    pub fn start(program: impl AsRef<Path>, nodes: u32, options: &[&str]) -> anyhow::Result<Self> {
        let mut up = Command::new(program.as_ref());
        up.arg("up").args(options);
        Self::launch(up, nodes)
    }

    /// Runs a command that takes the options of `stratum up`, as `stratum restore` does.
    pub fn launch(mut up: Command, nodes: u32) -> anyhow::Result<Self> {
        up.env(STRICT_THREADS, "1");
        let folder = tempfile::Builder::new().prefix("stratum-").tempdir()?;
        let claim = claim_base_port()?;
        up.args(["--own-addresses", "--nodes", &nodes.to_string()]);
        up.args(["--base-port", &claim.local_addr()?.port().to_string()]);
        up.arg("--dir").arg(folder.path()).stdin(Stdio::null()).stdout(Stdio::null());
        up.stderr(File::create(folder.path().join("up.log"))?);
        let (launcher, file) = (up.spawn()?, ClusterFile { nodes: Vec::new(), certs: None });
        let mut cluster =
            Self { file, up, launcher, restarted: BTreeMap::new(), folder, _port_claim: claim };
        cluster.read_file_when_ready().map(|()| cluster)
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// Where `cluster.json` is. It is kept up to date across restarts.
    pub fn file_path(&self) -> PathBuf {
        self.folder().join("cluster.json")
    }

    /// Where a node's output goes, across restarts.
    pub fn log_path(&self, id: NodeId) -> PathBuf {
        self.folder().join(format!("{id}.log"))
    }

    pub fn ids(&self) -> Vec<NodeId> {
        self.file.nodes.iter().map(|node| node.id).collect()
    }

    pub fn node(&self, id: NodeId) -> &NodeEntry {
        &self.file.nodes[id.0 as usize - 1]
    }

    /// Calls as root, if the cluster has TLS.
    pub fn dialer(&self) -> Dialer {
        self.file.dialer().expect("`stratum up` has made root's certificate")
    }

    /// Asks whichever node answers first in order.
    pub fn admin(&self) -> AdminClient {
        AdminClient::new(
            self.file.nodes.iter().map(|node| node.http.clone()).collect(),
            &self.dialer(),
        )
    }

    pub fn admin_at(&self, id: NodeId) -> AdminClient {
        AdminClient::new(vec![self.node(id).http.clone()], &self.dialer())
    }

    pub fn status(&self) -> anyhow::Result<Status> {
        self.admin().get("/v1/status")
    }

    /// Where a node serves the frontend of a database of your own.
    pub fn frontend_address(&self, id: NodeId) -> String {
        let config = Config::read(&self.folder().join(format!("{id}.toml")));
        config.expect("`stratum up` has written each node's config").address(Port::Extension)
    }

    /// A client of that frontend. It still works after the node has been restarted.
    pub fn frontend(&self, id: NodeId) -> AdminClient {
        AdminClient::new(vec![self.frontend_address(id)], &self.dialer())
    }

    /// Runs the `console` blocks of a page as one script, and fails unless that prints what they show.
    /// They call the frontends at the default ports, from `localhost:7009` up.
    pub fn check_transcript(&self, page: &str) -> anyhow::Result<()> {
        let blocks = page.split("```console\n").skip(1).flat_map(|it| it.split("```").next());
        let mut transcript = String::from_iter(blocks);
        for (index, id) in self.ids().into_iter().enumerate() {
            let address = self.frontend_address(id);
            transcript = transcript.replace(&format!("localhost:70{index}9"), &address);
        }
        let (commands, shown): (Vec<_>, Vec<_>) =
            transcript.lines().partition(|it| it.starts_with("$ "));
        ensure!(!shown.is_empty(), "the page shows no output");
        let script = Vec::from_iter(commands.iter().map(|command| &command[2..])).join("\n");
        let output = Command::new("bash").args(["-ec", &script]).env("no_proxy", "*").output()?;
        let printed = String::from_utf8_lossy(&output.stdout);
        ensure!(Vec::from_iter(printed.lines()) == shown, "the commands printed:\n{printed}");
        Ok(())
    }

    /// Splits each shard that has a part of this database's datasets, and returns once all of the
    /// new shards serve.
    pub fn split_shards_of(&self, database: &str) -> anyhow::Result<()> {
        let shards = eventually(|| {
            let mut shards = self.status()?.shards;
            shards.retain(|shard| shard.status.datasets.contains_key(database));
            ensure!(!shards.is_empty(), "no shard has {database:?}; write to it first");
            Ok(shards)
        })?;
        shards.iter().try_for_each(|shard| {
            let path = format!("/v1/shards/{}/split", shard.status.id);
            eventually(|| self.admin().post::<LogId>(&path, &())).map(drop)
        })
    }

    pub fn pause(&self, id: NodeId) {
        self.node(id).signal(Signal::STOP);
    }

    pub fn resume(&self, id: NodeId) {
        self.node(id).signal(Signal::CONT);
    }

    /// As `kill -9`. It returns once the process is gone.
    pub fn kill(&mut self, id: NodeId) {
        self.node(id).signal(Signal::KILL);
        if let Some(mut child) = self.restarted.remove(&id) {
            let _ = child.wait();
        }
        let process = PathBuf::from(format!("/proc/{}", self.node(id).pid));
        comes_true(|| !process.exists());
    }

    /// Sends SIGTERM, and returns once the node has ended by itself.
    pub fn terminate(&mut self, id: NodeId) -> anyhow::Result<()> {
        self.node(id).signal(Signal::TERM);
        ensure!(comes_true(|| !self.node(id).is_running()), "{id} does not stop");
        self.kill(id);
        Ok(())
    }

    /// Starts a node, after killing it if it runs.
    pub fn restart(&mut self, id: NodeId) -> anyhow::Result<()> {
        self.restart_with(id, &[])
    }

    pub fn restart_with(&mut self, id: NodeId, variables: &[(&str, &OsStr)]) -> anyhow::Result<()> {
        self.kill(id);
        let log = File::options().append(true).open(self.log_path(id))?;
        let argv = &self.node(id).argv;
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).env(STRICT_THREADS, "1").envs(variables.iter().copied());
        let child = command.stdout(log.try_clone()?).stderr(log).spawn()?;
        self.file.nodes[id.0 as usize - 1].pid = child.id();
        self.restarted.insert(id, child);
        self.file.write(&self.file_path())
    }

    /// Kills a node, and empties its data folder.
    pub fn wipe(&mut self, id: NodeId) -> anyhow::Result<()> {
        self.kill(id);
        fs::remove_dir_all(&self.node(id).data)?;
        Ok(fs::create_dir(&self.node(id).data)?)
    }

    /// Kills a node, and puts its files in a new folder of the same name. As after a reboot, the
    /// machine then remembers nothing that could prove them intact.
    pub fn reboot(&mut self, id: NodeId) -> anyhow::Result<()> {
        self.kill(id);
        let (data, new) = (&self.node(id).data, self.folder().join("rebooted"));
        fs::create_dir(&new)?;
        for entry in fs::read_dir(data)?.collect::<Result<Vec<_>, _>>()? {
            fs::rename(entry.path(), new.join(entry.file_name()))?;
        }
        Ok(fs::rename(new, data)?)
    }

    /// Kills every node, and has `stratum up` bring the cluster back.
    pub fn restart_all(&mut self) -> anyhow::Result<()> {
        self.stop();
        fs::remove_file(self.file_path())?;
        self.launcher = self.up.spawn()?;
        self.read_file_when_ready()
    }

    pub fn await_healthy(&self) -> anyhow::Result<()> {
        let healthy =
            |id| self.admin_at(id).get_text("/healthz").context(format!("{id} is not healthy"));
        self.ids().into_iter().try_for_each(|id| eventually(|| healthy(id)).map(drop))
    }

    /// Fails unless every replica of every shard answers with the same digest.
    pub fn verify(&self) -> anyhow::Result<()> {
        let verified: Verified = self.admin().post("/v1/verify", &())?;
        let is_unanimous = verified.ok && verified.shards.iter().all(|it| it.is_unanimous());
        ensure!(is_unanimous, "the replicas were not seen to agree: {:?}", verified.shards);
        Ok(())
    }

    fn read_file_when_ready(&mut self) -> anyhow::Result<()> {
        let (path, launcher) = (self.file_path(), &mut self.launcher);
        comes_true(|| path.exists() || !matches!(launcher.try_wait(), Ok(None)));
        if !path.exists() {
            bail!(
                "`stratum up` did not get ready: {}",
                fs::read_to_string(self.folder().join("up.log"))?
            );
        }
        self.file = ClusterFile::read(&path)?;
        Ok(())
    }

    fn stop(&mut self) {
        self.ids().into_iter().for_each(|id| self.node(id).signal(Signal::KILL));
        self.ids().into_iter().for_each(|id| self.kill(id));
        if let Ok(None) = self.launcher.try_wait() {
            let _ = kill_process(Pid::from_child(&self.launcher), Signal::TERM);
            let _ = self.launcher.wait();
        }
    }
}

impl Drop for ScratchCluster {
    fn drop(&mut self) {
        self.stop();
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("The cluster's logs and data are in {}", self.folder().display());
        }
    }
}

/// Tries until it succeeds, or until so long has passed that it never will.
pub fn eventually<T>(mut attempt: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < PATIENCE => std::thread::sleep(POLL_PAUSE),
            result => return result,
        }
    }
}

/// Like [`eventually`], for a plain condition.
pub fn comes_true(mut holds: impl FnMut() -> bool) -> bool {
    eventually(|| holds().then_some(()).context("it does not hold")).is_ok()
}

/// A base port decides a cluster's addresses. Listening on it here, on an address that no node
/// uses, keeps other scratch clusters from choosing it.
fn claim_base_port() -> anyhow::Result<TcpListener> {
    let mut candidates = (20_000..22_000).step_by(PORTS_PER_NODE.into());
    let claim = candidates.find_map(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok());
    claim.context("ports 20000 to 22000 are all taken; stop some clusters")
}

/// The library that steps one process's wall clock.
pub fn libfaketime() -> anyhow::Result<PathBuf> {
    let folders = std::fs::read_dir("/usr/lib")?.flatten().map(|entry| entry.path());
    let mut places =
        folders.chain(["/usr/lib".into()]).map(|it| it.join("faketime/libfaketimeMT.so.1"));
    places.find(|path| path.exists()).context("libfaketime is missing; run `scripts/setup test`")
}
