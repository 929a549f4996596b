//! Sessions that make and remove nodes of every kind. No frontend renews them, so they also expire.

use std::time::Duration;

use stratum_namespace::Namespace;
use stratum_namespace::machine::{Command, Connect, Create, Reply, Step, TtlQuota};
use stratum_namespace::model::acl::Acl;
use stratum_sim::kit::{Kit, Sim};

const PATHS: [&str; 5] = ["/a", "/b", "/a/x", "/a/y", "/b/x"];
/// ZooKeeper's numbers for the modes that take a time to live.
const TTL_MODES: [i32; 2] = [5, 6];

#[test]
fn the_namespace_passes() {
    Kit::new(|| Namespace, command).with_layers(crate::layers::add).check(crate::seeds());
}

fn command(sim: &Sim, replies: &[Reply]) -> Command {
    let timeout = sim.between(Duration::from_secs(2)..Duration::from_secs(10));
    let connect = Connect { resume: None, password: [7; 16], timeout, if_held_since: None };
    // A reply with no effects is to a connect, or else to a close.
    let connected = replies.iter().rfind(|reply| reply.effects.is_empty());
    let Some(epoch) = connected.map(|reply| connect.epoch(reply.zxid)) else {
        return Command::Connect(connect);
    };
    match sim.below(30) {
        0..3 => Command::Connect(connect),
        3 => Command::Close(epoch),
        _ => {
            let steps = (0..=sim.below(2)).map(|_| step(sim)).collect();
            let client = format!("{:?}", epoch.session);
            let ttl_quota = Some(TtlQuota { client, client_nodes_max: 2, nodes_max: 3 });
            Command::Write { epoch, credentials: Default::default(), steps, ttl_quota }
        }
    }
}

fn step(sim: &Sim) -> Step {
    let (path, data) = (sim.pick(&PATHS).to_string(), Some(sim.random().to_string().into()));
    let (version, flags) = (*sim.pick(&[-1, -1, -1, 0, 1]), sim.below(7) as i32);
    let ttl = if TTL_MODES.contains(&flags) { 1500 } else { -1 };
    match sim.below(6) {
        0..3 => Step::Create(Create { path, data, acl: Acl::Open, flags, ttl }),
        3 => Step::SetData { path, data, version },
        4 => Step::Check { path, version },
        _ => Step::Delete { path, version },
    }
}
