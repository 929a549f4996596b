//! `cluster.json`: how `stratum up` tells other programs where its nodes are.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use stratum_client::{Client, Settings};
use stratum_tls::{Dialer, Files};
use stratum_types::{NodeId, Principal, small_file};

/// Where `make up` puts it, and so where commands look unless they are told otherwise.
pub const DEFAULT_PATH: &str = ".stratum/cluster.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterFile {
    pub nodes: Vec<NodeEntry>,
    /// The folder of certificates, if the cluster has TLS.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub certs: Option<PathBuf>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    pub id: NodeId,
    pub pid: u32,
    pub host: String,
    /// Starts the node again, whatever has become of `data`.
    pub argv: Vec<String>,
    pub data: PathBuf,
    pub table: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zookeeper: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub etcd: Option<String>,
    pub http: String,
}

impl NodeEntry {
    /// False once the node has died, even if its process ID is another's by now.
    pub fn is_running(&self) -> bool {
        let command = std::fs::read_to_string(format!("/proc/{}/cmdline", self.pid));
        command.is_ok_and(|command| command.split_terminator('\0').eq(&self.argv))
    }

    /// Does nothing if the node has died.
    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid as i32).filter(|_| self.is_running()) {
            let _ = kill_process(pid, signal);
        }
    }
}

impl ClusterFile {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read(path).with_context(|| {
            format!(
                "cannot read {}; run `stratum up` first, or name a node with --node",
                path.display()
            )
        })?;
        serde_json::from_slice(&text)
            .with_context(|| format!("{} is not a cluster file", path.display()))
    }

    /// Calls as root.
    pub fn dialer(&self) -> anyhow::Result<Dialer> {
        dialer(self.certs.as_deref(), Principal::ROOT)
    }

    /// Whoever sees the file sees all of it.
    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        Ok(small_file::replace(path, &serde_json::to_vec_pretty(self)?, small_file::USUAL)?)
    }
}

/// The options by which a command finds the cluster.
#[derive(Clone, Debug, clap::Args)]
pub struct Target {
    /// The cluster.json that `stratum up` wrote
    #[arg(long, env = "STRATUM_CLUSTER", default_value = DEFAULT_PATH, global = true)]
    pub cluster: PathBuf,
    /// A node's address for this command, as host:port, in place of --cluster; may be repeated
    #[arg(long = "node", value_name = "ADDRESS", value_delimiter = ',', global = true)]
    pub nodes: Vec<String>,
    #[command(flatten)]
    pub identity: Identity,
}

/// The options by which a command proves who it is, to a cluster with TLS.
#[derive(Clone, Debug, clap::Args)]
pub struct Identity {
    /// A folder with ca.pem, NAME.pem and NAME.key [default: what cluster.json says]
    #[arg(long, env = "STRATUM_CERTS", value_name = "FOLDER", global = true)]
    pub certs: Option<PathBuf>,
    /// The client whose certificate to show
    #[arg(long = "as", env = "STRATUM_AS", value_name = "NAME", global = true)]
    #[arg(default_value = Principal::ROOT)]
    pub caller: String,
}

impl Identity {
    pub fn dialer(&self) -> anyhow::Result<Dialer> {
        dialer(self.certs.as_deref(), &self.caller)
    }
}

fn dialer(certs: Option<&Path>, name: &str) -> anyhow::Result<Dialer> {
    let dialer = certs.map(|folder| Dialer::with_tls(Files::in_folder(folder, name)));
    Ok(dialer.transpose()?.unwrap_or_default())
}

impl Target {
    /// Every connection that a command makes must come of this.
    pub fn dialer(&self) -> anyhow::Result<Dialer> {
        let Identity { certs, caller } = &self.identity;
        let is_meant = |file: &ClusterFile| {
            let has = |address: &String| {
                file.nodes.iter().any(|node| address.starts_with(&format!("{}:", node.host)))
            };
            self.nodes.iter().all(has)
        };
        let file = ClusterFile::read(&self.cluster).ok().filter(is_meant);
        if let Some((certs, file)) =
            certs.as_ref().zip(file.as_ref()).filter(|_| self.nodes.is_empty())
        {
            ensure!(
                file.certs.is_some(),
                "the cluster of {} has no TLS, so it cannot be called with {}; leave out --certs, \
                 and unset STRATUM_CERTS",
                self.cluster.display(),
                certs.display()
            );
        }
        dialer(certs.clone().or(file.and_then(|it| it.certs)).as_deref(), caller)
    }

    /// A client of the table store.
    pub fn client(&self, settings: Settings) -> anyhow::Result<Client> {
        let nodes = self.addresses(|node| Some(node.table))?;
        Ok(Client::with_dialer(nodes, settings, self.dialer()?)?)
    }

    /// The addresses given, or else the one that `frontend` picks of each node in the cluster file.
    pub fn addresses(
        &self,
        frontend: fn(NodeEntry) -> Option<String>,
    ) -> anyhow::Result<Vec<String>> {
        if !self.nodes.is_empty() {
            return Ok(self.nodes.clone());
        }
        Ok(ClusterFile::read(&self.cluster)?.nodes.into_iter().filter_map(frontend).collect())
    }
}
