//! A real etcd of one member, for a test or a chaos scenario to use and mistreat.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use stratum_host::real::unused_address;

/// Dropping it kills it.
pub struct ScratchEtcd {
    folder: PathBuf,
    clients: String,
    peers: String,
    scheme: &'static str,
    options: Vec<String>,
    process: Option<Child>,
}

impl ScratchEtcd {
    /// With its data and its output in `folder`. It will not answer for a moment yet.
    pub fn start(folder: &Path) -> io::Result<Self> {
        Self::with_options(folder, &["--max-request-bytes=10485760"])
    }

    pub fn with_options(folder: &Path, options: &[&str]) -> io::Result<Self> {
        let (clients, peers) = (unused_address(), unused_address());
        let options = options.iter().map(|&option| option.into()).collect();
        let mut etcd =
            Self { folder: folder.into(), clients, peers, scheme: "http", options, process: None };
        etcd.restart().map(|()| etcd)
    }

    /// The kind of a loglet on it.
    pub fn kind(&self) -> String {
        format!("{}{}", super::SCHEME, self.clients)
    }

    pub fn host(&self) -> &str {
        self.clients.split(':').next().unwrap_or_default()
    }

    /// From now on it shows the certificate of this name, and admits only callers that have one.
    pub fn restart_with_tls(&mut self, certs: &Path, name: &str) -> io::Result<()> {
        let (certs, own) = (certs.display(), certs.join(name));
        self.options.extend([
            format!("--cert-file={}.pem", own.display()),
            format!("--key-file={}.key", own.display()),
            format!("--trusted-ca-file={certs}/ca.pem"),
            "--client-cert-auth".into(),
        ]);
        self.scheme = "https";
        self.restart()
    }

    /// As `kill -9`.
    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill();
            let _ = process.wait();
        }
    }

    /// Kills it, and deletes its data.
    pub fn wipe(&mut self) -> io::Result<()> {
        self.kill();
        std::fs::remove_dir_all(self.folder.join("etcd"))
    }

    pub fn restart(&mut self) -> io::Result<()> {
        self.kill();
        let (clients, peers) =
            (format!("{}://{}", self.scheme, self.clients), format!("http://{}", self.peers));
        let output =
            File::options().create(true).append(true).open(self.folder.join("etcd.log"))?;
        let mut etcd = Command::new("etcd");
        etcd.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
        etcd.args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers]);
        etcd.args(["--initial-cluster", &format!("default={peers}")]);
        etcd.args(["--heartbeat-interval=20", "--election-timeout=100"]).args(&self.options);
        etcd.arg("--data-dir").arg(self.folder.join("etcd"));
        let started = etcd.stdout(output.try_clone()?).stderr(output).spawn();
        let advice =
            |why| io::Error::other(format!("cannot run etcd ({why}); install etcd-server"));
        self.process = Some(started.map_err(advice)?);
        Ok(())
    }
}

impl Drop for ScratchEtcd {
    fn drop(&mut self) {
        self.kill();
    }
}
