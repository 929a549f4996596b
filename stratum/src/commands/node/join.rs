//! `stratum node join`.

use std::net::IpAddr;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, ensure};
use stratum_client::Dialer;
use stratum_cluster::Applicant;
use stratum_tls::Files;
use stratum_types::NodeId;

use crate::Extension;
use crate::admin_client::AdminClient;
use crate::node::config::{Config, Secret};
use crate::node::members::Welcome;
use crate::node::name::NodeName;
use crate::node::typed::parse_path;
use crate::node::{self, record};

#[derive(clap::Args)]
pub struct Args {
    /// The HTTP address of any node of the cluster, as host:port
    seed: String,
    /// The name or address by which peers and clients reach this machine
    #[arg(long)]
    host: String,
    /// The first of this node's ten ports [default: 7000]
    #[arg(long)]
    port: Option<u16>,
    /// A port on which anyone may ask for /healthz, without TLS
    #[arg(long, value_name = "PORT")]
    health_port: Option<NonZeroU16>,
    /// The address to listen on, if not --host
    #[arg(long)]
    bind: Option<IpAddr>,
    /// Where its data goes
    #[arg(long, value_name = "FOLDER", value_parser = parse_path)]
    data: PathBuf,
    /// Where its config goes [default: beside --data]. If that exists, the node just starts
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// No zone is given a majority of a log, where that can be avoided
    #[arg(long)]
    zone: Option<String>,
    /// Nor is any rack
    #[arg(long)]
    rack: Option<String>,
    /// Its ID, or a name that ends in its number [default: the ID that this address had, or else a new one]
    #[arg(long, value_name = "NODE")]
    id: Option<NodeName>,
    /// Take over --id from a machine that is gone for good
    #[arg(long, requires = "id")]
    replace: bool,
    /// For a cluster with TLS: a folder with ca.pem, and the certificate and key of --id
    #[arg(long, requires = "id", value_name = "FOLDER")]
    certs: Option<PathBuf>,
    /// Listen beyond loopback without TLS, so that whoever reaches a port may do anything
    #[arg(long)]
    insecure: bool,
}

impl Args {
    pub fn run(self, extension: impl Extension) -> anyhow::Result<()> {
        let data = absolute(&self.data)?;
        let path = self.config.clone().unwrap_or_else(|| data.with_added_extension("toml"));
        let start = || node::Args { config: path.clone(), insecure: self.insecure }.run(extension);
        if path.exists() {
            self.check_agrees_with(&Config::read(&path)?, &data).with_context(|| {
                format!(
                    "{0} is there already; edit it, and use `stratum node --config {0}`",
                    path.display()
                )
            })?;
            return start();
        }
        let config = self.apply(data, &absolute(&path)?)?;
        let (cluster, name) = (&config.cluster, config.node_name());
        let running = config.write(&path).and_then(|()| {
            println!("Joined {cluster} as {name}. Its config is {}.", path.display());
            start()
        });
        running.with_context(|| {
            format!("{name} has joined; if it is not to run, give `stratum node remove {name}`")
        })
    }

    /// The options would be ignored.
    fn check_agrees_with(&self, config: &Config, data: &Path) -> anyhow::Result<()> {
        let is_same =
            |given: &Option<String>, has| given.as_ref().is_none_or(|it| it.trim() == has);
        for (option, agrees) in [
            ("host", self.host == config.host),
            ("port", self.port.is_none_or(|it| it == config.port)),
            ("health-port", self.health_port.is_none() || self.health_port == config.health_port),
            ("bind", self.bind.is_none() || self.bind == config.bind),
            ("data", data == absolute(&config.data)?),
            ("zone", is_same(&self.zone, &config.zone)),
            ("rack", is_same(&self.rack, &config.rack)),
            (
                "id",
                self.id.as_ref().is_none_or(|it| it.id == config.node && it.name() == config.name),
            ),
            ("certs", self.certs.is_none() || config.tls.is_some()),
        ] {
            ensure!(agrees, "--{option} differs from the config");
        }
        Ok(())
    }

    fn apply(&self, data: PathBuf, path: &Path) -> anyhow::Result<Config> {
        ensure!(
            !path.starts_with(&data),
            "keep the config outside --data, so that the node can start on an empty disk"
        );
        let id = self.id.as_ref().map(|it| it.id);
        let certs = self.certs.as_ref().map(absolute).transpose()?;
        let tls = certs.zip(id).map(|(folder, id)| Files::in_folder(&folder, &id.to_string()));
        let own = Config {
            cluster: String::new(),
            secret: Secret(String::new()),
            node: id.unwrap_or(NodeId(0)),
            name: self.id.as_ref().and_then(NodeName::name),
            data,
            host: self.host.clone(),
            bind: self.bind,
            port: self.port.unwrap_or(7000),
            health_port: self.health_port,
            zone: self.zone.as_deref().unwrap_or_default().trim().into(),
            rack: self.rack.as_deref().unwrap_or_default().trim().into(),
            members_file: None,
            seeds: Default::default(),
            tls: tls.clone(),
            tuning: Default::default(),
        };
        ensure!(
            !self.host.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified()),
            "others cannot reach this node at {}; give that as --bind, and its address as --host",
            self.host
        );
        // A node that cannot start should not be on the map.
        node::check_can_start(&own, self.insecure)?;
        node::check_writable(path.parent().unwrap_or(path)).with_context(|| {
            format!("cannot write {}; name another file with --config", path.display())
        })?;

        let dialer = tls.map(Dialer::with_tls).transpose()?.unwrap_or_default();
        let applicant = Applicant { node: id, replaces: self.replace, record: record(&own) };
        let Welcome { admission, secret, tuning } =
            AdminClient::new(vec![self.seed.clone()], &dialer)
                .post("/v1/nodes", &applicant)
                .context("cannot join")?;
        let (cluster, node, seeds) = (admission.cluster, admission.node, admission.seeds);
        Config { cluster, node, seeds, secret, tuning, ..own }.checked()
    }
}
