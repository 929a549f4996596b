//! The config files of a local cluster: made once, and then only read.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use stratum_meta::MEMBERS_MAX;
use stratum_tls::Authority;
use stratum_types::{NodeId, Principal};

use super::Args;
use crate::commands::certs::DAYS;
use crate::node::config::{Config, PORTS_PER_NODE, Port, Secret, Tuning};
use crate::node::store_memory::share_mib;

pub(super) const CERTS: &str = "certs";
/// The last byte of an address is from 1 to this.
const HOSTS_PER_SUBNET: u32 = 254;

pub(super) fn config_path(dir: &Path, node: NodeId) -> PathBuf {
    dir.join(format!("{node}.toml"))
}

/// The configs of the cluster that is in `dir`.
pub(super) fn existing(args: &Args, dir: &Path) -> anyhow::Result<Vec<Config>> {
    let paths =
        (1..).map(|number| config_path(dir, NodeId(number))).take_while(|path| path.exists());
    let configs = paths.map(|path| Config::read(&path)).collect::<anyhow::Result<Vec<_>>>()?;
    let (has, dir) = (configs.len(), dir.display());
    ensure!(
        has == args.nodes as usize,
        "{dir} holds a cluster of {has}; pass --nodes {has}, or another --dir"
    );
    ensure!(
        !args.tls || configs[0].tls.is_some(),
        "{dir} holds a cluster without TLS; leave out --tls, or pass another --dir"
    );
    Ok(configs)
}

pub(super) fn create(args: &Args, dir: &Path) -> anyhow::Result<Vec<Config>> {
    let mut tuning: Tuning = toml::from_str(&args.tune.join("\n")).context("cannot use --tune")?;
    tuning.store_memory_mib = tuning.store_memory_mib.or_else(|| share_mib(args.node_count()));
    let cluster = format!("local-{:08x}", rand::random::<u32>());
    let secret = Secret(format!("{:032x}", rand::random::<u128>()));
    let authority = args.tls.then(|| authority(&dir.join(CERTS))).transpose()?;
    let mut configs = Vec::new();
    for index in 0..args.nodes {
        let (node, (host, port)) = (NodeId(index + 1), endpoint(args, index)?);
        let issue =
            |it: &Authority| it.issue_node(node, &[host.to_string()], Authority::days(DAYS));
        configs.push(Config {
            cluster: cluster.clone(),
            secret: secret.clone(),
            node,
            data: dir.join(node.to_string()),
            host: host.to_string(),
            bind: None,
            port,
            zone: args.zones.map_or(String::new(), |zones| format!("z{}", index % zones + 1)),
            rack: String::new(),
            name: None,
            health_port: None,
            members_file: None,
            seeds: Default::default(),
            tls: authority.as_ref().map(issue).transpose()?,
            tuning: tuning.clone(),
        });
    }
    let seeds: Vec<_> =
        configs.iter().take(MEMBERS_MAX).map(|it| (it.node, it.address(Port::Peer))).collect();
    let finish = |config: Config| {
        let config = Config { seeds: seeds.iter().cloned().collect(), ..config }.checked()?;
        config.write(&config_path(dir, config.node))?;
        Ok(config)
    };
    configs.into_iter().map(finish).collect()
}

fn authority(folder: &Path) -> anyhow::Result<Authority> {
    let authority = Authority::open(folder).or_else(|_| Authority::create(folder))?;
    authority.issue_client(Principal::ROOT, Authority::days(DAYS))?;
    Ok(authority)
}

/// A node's address and first port.
fn endpoint(args: &Args, index: u32) -> anyhow::Result<(Ipv4Addr, u16)> {
    if !args.own_addresses {
        let port = u32::from(args.base_port) + index * u32::from(PORTS_PER_NODE);
        return Ok((
            Ipv4Addr::LOCALHOST,
            port.try_into().context("the ports run out; lower --base-port")?,
        ));
    }
    // The middle of the address is one of the cluster's own ports, so no other cluster has it.
    let subnet = index / HOSTS_PER_SUBNET;
    ensure!(
        subnet < PORTS_PER_NODE.into(),
        "there are not that many addresses; ask for fewer nodes"
    );
    let [high, low] = args.base_port.saturating_add(subnet as u16).to_be_bytes();
    Ok((Ipv4Addr::new(127, high, low, (index % HOSTS_PER_SUBNET + 1) as u8), args.base_port))
}
