//! A node's config file, which `deploy/stratum.toml` shows in full.
//! Nothing that it needs in order to start is in its data folder.

mod tuning;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use stratum_tls::Files;
use stratum_types::{NodeId, small_file};

pub use self::tuning::{LogFormat, Tuning};
pub(super) use self::tuning::{cores, open_files_max};
use super::name::{NodeName, deserialize_id, deserialize_seeds};
use super::typed::{check_path, trimmed};

/// How many ports, from its first, a node may use.
pub const PORTS_PER_NODE: u16 = 10;

/// What listens where, counted from a node's first port.
#[derive(Clone, Copy)]
pub enum Port {
    Http = 0,
    Table = 1,
    ZooKeeper = 2,
    Etcd = 3,
    Peer = 4,
    /// Left for the frontend of an [`Extension`](super::Extension).
    Extension = 9,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The same on every node. Nodes of different clusters refuse to talk.
    pub cluster: String,
    /// The same on every node, and kept from clients. It signs their sessions, and a node with
    /// another is turned away.
    pub secret: Secret,
    #[serde(deserialize_with = "deserialize_id")]
    pub node: NodeId,
    /// What the file has for `node`, if that is not just the ID.
    #[serde(skip)]
    pub name: Option<String>,
    pub data: PathBuf,
    /// The name or address by which peers and clients reach this node.
    pub host: String,
    /// The address to listen on, and to dial from. The default is `host`.
    pub bind: Option<IpAddr>,
    /// The first of the node's ports.
    pub port: u16,
    /// Where anyone may ask for `/healthz` and `/readyz`, without TLS.
    pub health_port: Option<NonZeroU16>,
    /// What the node fails together with. No zone, and then no rack, is given a majority of a log
    /// where that can be avoided.
    #[serde(default, deserialize_with = "trimmed", skip_serializing_if = "String::is_empty")]
    pub zone: String,
    #[serde(default, deserialize_with = "trimmed", skip_serializing_if = "String::is_empty")]
    pub rack: String,
    /// Where a node whose only seed is itself notes its cluster's members, once others join. It must
    /// outlast `data`. The default is this file's path, with `.members` added.
    pub members_file: Option<PathBuf>,
    /// The peer addresses of a few nodes. The cluster is founded on the first five.
    #[serde(deserialize_with = "deserialize_seeds")]
    pub seeds: BTreeMap<NodeId, String>,
    /// With this, every other port speaks TLS and asks for a certificate. The files may be replaced live.
    pub tls: Option<Files>,
    #[serde(default)]
    pub tuning: Tuning,
}

/// Text that no log and no error may show.
#[derive(Clone, Serialize)]
pub struct Secret(pub String);

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("(secret)")
    }
}

impl<'de> Deserialize<'de> for Secret {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let unquoted = |_| serde::de::Error::custom("`secret` must be in quotes");
        String::deserialize(from).map(Self).map_err(unquoted)
    }
}

impl Config {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || Self::parse(&std::fs::read_to_string(path)?)?.checked();
        read().with_context(|| format!("cannot use the config file {}", path.display()))
    }

    /// The parser's own error would quote the line, which may be the secret's.
    fn parse(text: &str) -> anyhow::Result<Self> {
        #[derive(Deserialize)]
        struct Named {
            node: NodeName,
        }
        let with_name =
            |config| Ok(Self { name: toml::from_str::<Named>(text)?.node.name(), ..config });
        toml::from_str(text).and_then(with_name).map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or("");
            anyhow::anyhow!("line {}: {}", before.split('\n').count(), error.message())
        })
    }

    /// Only its owner may read the file, since it holds the secret.
    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        let [by_id, by_name] =
            [self.node.to_string(), self.node_name()].map(|it| format!("\nnode = {it:?}\n"));
        let text = toml::to_string(self)?.replacen(&by_id, &by_name, 1);
        // The file is replaced, and not a link to it.
        let target = path.read_link().map_or(path.into(), |to| path.with_file_name("").join(to));
        small_file::replace(&target, text.as_bytes(), small_file::PRIVATE)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Its name, or else its ID.
    pub fn node_name(&self) -> String {
        self.name.clone().unwrap_or_else(|| self.node.to_string())
    }

    pub(crate) fn check_port(&self) -> anyhow::Result<()> {
        let last_port = u16::MAX - PORTS_PER_NODE;
        ensure!((1..=last_port).contains(&self.port), "`port` must be from 1 to {last_port}");
        let own = self.port..self.port + PORTS_PER_NODE;
        ensure!(
            self.health_port.is_none_or(|it| !own.contains(&it.get())),
            "`health_port` is one of the node's own ten ports; take another, such as {}",
            own.end
        );
        Ok(())
    }

    pub fn checked(self) -> anyhow::Result<Self> {
        self.check_port()?;
        let is_nowhere = self.host.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified());
        ensure!(
            !is_nowhere || self.seeds.keys().eq([&self.node]),
            "others cannot reach this node at {}; give that as `bind`, and its address as `host`",
            self.host
        );
        [&self.data].into_iter().chain(&self.members_file).try_for_each(|it| check_path(it))?;
        // A list of revoked certificates need not exist, so a wrong path would go unnoticed.
        self.tls.iter().flat_map(|tls| &tls.crl).try_for_each(|it| check_path(it))?;
        ensure!(!self.seeds.is_empty(), "`seeds` must name a node, if only this one");
        ensure!(self.secret.0.len() >= 16, "`secret` must be 16 or more random characters");
        self.tuning.check().map(|()| self)
    }

    /// Where others reach one of this node's ports.
    pub fn address(&self, port: Port) -> String {
        join(&self.host, self.port + port as u16)
    }

    /// What this node's URLs begin with.
    pub fn scheme(&self) -> &'static str {
        if self.tls.is_some() { "https" } else { "http" }
    }

    pub fn listen_address(&self, port: Port) -> String {
        self.bound(self.port + port as u16)
    }

    /// Where it listens for probes without TLS, if it does.
    pub fn health_address(&self) -> Option<String> {
        self.health_port.map(|port| self.bound(port.get()))
    }

    fn bound(&self, port: u16) -> String {
        join(&self.bind.map_or(self.host.clone(), |ip| ip.to_string()), port)
    }

    /// The address that this node's connections come from, if it has one of its own.
    pub fn source(&self) -> Option<IpAddr> {
        self.bind.or(self.host.parse().ok()).filter(|ip| !ip.is_unspecified())
    }
}

fn join(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(changed: &str, tuning: &str) -> anyhow::Result<Config> {
        let usual = r#"
            cluster = "c"
            secret = "0123456789abcdef"
            node = "n1"
            data = "/data"
            host = "10.0.0.1"
            port = 7000
            seeds = { n1 = "10.0.0.1:7004", n2 = "10.0.0.2:7004" }"#;
        let key = changed.split(' ').next().unwrap_or_default();
        let kept = usual.lines().filter(|it| !it.trim().starts_with(&format!("{key} =")));
        let lines = Vec::from_iter(kept.chain([changed, "[tuning]", tuning]));
        Config::parse(&lines.join("\n"))?.checked()
    }

    #[test]
    fn a_setting_that_would_be_misread_is_refused() {
        for (changed, tuning, said) in [
            ("", r#"replace_after = "5M""#, "minutes or months"),
            ("", r#"resume_after = "1M""#, "minutes or months"),
            ("", r#"resume_after = "0s""#, "delete it"),
            ("", "split_above_load = 0", "1 or more"),
            ("", "store_memory_mib = 2147483648", "mebibytes"),
            ("", "kv_request_bytes_max = 10485760", "to 4194304"),
            ("", "zookeeper_request_bytes_max = 4", "from 65536"),
            ("", r#"zookeeper_session_timeout_min = "1m""#, "in that order"),
            (r#"data = "~/stratum""#, "", "only a shell"),
            (r#"members_file = "$HOME/members""#, "", "only a shell"),
            ("health_port = 7005", "", "such as 7010"),
            (r#"node = "db""#, "", "end with the node's own number"),
            (r#"host = "0.0.0.0""#, "", "`bind`"),
        ] {
            let refusal = read(changed, tuning).expect_err(said).to_string();
            assert!(refusal.contains(said), "{refusal}");
        }
    }

    #[test]
    fn a_zone_is_read_without_spaces_at_its_ends() {
        let config = read(r#"zone = "east ""#, r#"leader_zone = " east""#).unwrap();
        assert_eq!((&*config.zone, config.tuning.leader_zone.as_deref()), ("east", Some("east")));
    }
}
