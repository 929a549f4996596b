//! Keeps `/zookeeper/config` up to date with the namespace's replicas.

use std::time::Duration;

use stratum_serving::Served;
use stratum_stack::{Failure, Handle, View};
use stratum_types::NodeId;

use crate::Namespace;
use crate::machine::{CONFIG, Command};
use crate::tree::Node;

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Only the shard's leader acts. `servers` gives each replica with the address of its ZooKeeper
/// port, or none at all for the node to be empty.
pub async fn keep_listing_servers(
    served: Served<Namespace>,
    handle: Handle<Namespace>,
    servers: impl Fn() -> Vec<(NodeId, String)>,
) {
    // What this leader has seen to be listed.
    let mut known = None;
    loop {
        let (lines, replica) = (lines_for(servers()), handle.replica());
        if replica.members().leader != replica.node() {
            known = None;
        } else if known.as_ref() != Some(&lines) {
            known = list(&served, &handle, &lines).await.ok().map(|()| lines);
        }
        served.host().tick(LOOK_EVERY).await;
    }
}

async fn list(
    served: &Served<Namespace>,
    handle: &Handle<Namespace>,
    lines: &str,
) -> Result<(), Failure> {
    let listed = |view: &View| match Node::load(view, CONFIG)? {
        Some(node) => node.data(view, CONFIG),
        None => Ok(None),
    };
    let view = served.view_of(handle).await?;
    let listed = served.host().unblock(move || listed(&view)).await;
    let listed = listed.map_err(|fault| handle.report(fault))?.unwrap_or_default();
    let version_start = listed.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
    if listed[..version_start] != *lines.as_bytes() {
        let _never_rejected = served.propose(Command::ListServers(lines.into())).await?;
    }
    Ok(())
}

/// Clients insist on two different ports for a quorum, though they call neither.
fn lines_for(mut servers: Vec<(NodeId, String)>) -> String {
    servers.sort();
    let line = |(NodeId(id), address): (NodeId, String)| {
        let host = address.rsplit_once(':').map_or(&*address, |(host, _)| host);
        format!("server.{id}={host}:2888:3888:participant;{address}\n")
    };
    servers.into_iter().map(line).collect()
}
