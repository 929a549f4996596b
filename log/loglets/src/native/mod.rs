//! The native loglet: a fixed sequencer streams to the log servers, and commits at a majority.
//!
//! ```text
//! any node          sequencer                   each log server
//!    |-- Forward ----->|-- Store{records} --------->| fsync
//!    |                 |<------------------- Ack ---|
//!    |                 |-- Store{committed} ------->| readers wake
//! ```
//!
//! A busy log is [thrifty] with these messages. When it grows fast, the servers take turns as [relays] for the stores.
//!
//! Nothing here recovers from a failure. When one matters, the [monitor] says so, and the virtual
//! log [seals](seal) the loglet and opens one that [plan] proposes. Begin with [membership], which
//! says whose word counts, and [quorum], which says when a seal has heard enough. Then read
//! [sequencer] and [server].

mod blockage;
mod cadence;
mod fanout;
mod follow;
mod forwarder;
mod handle;
mod membership;
mod messages;
mod monitor;
mod packed;
mod plan;
mod quorum;
mod read_rounds;
mod relays;
mod seal;
mod sequencer;
mod server;
mod shared_reads;
mod stream;
mod survey;
mod thrifty;
mod waits;

use stratum_log::LogletConfig;
use stratum_net::Peers;
use stratum_types::{Incarnation, NodeId};

pub(crate) use self::handle::open;
use self::membership::{Membership, Standing};
pub(crate) use self::plan::plan;
pub(crate) use self::server::Service;
pub use self::waits::waits;

pub const KIND: &str = "native";

/// The first loglet of a log on `servers`, of which `sequencer` must be one. It names no
/// incarnation of any, so it holds nothing, and they replace it as soon as a majority of them is
/// up.
pub fn founding(servers: Vec<NodeId>, sequencer: NodeId) -> LogletConfig {
    Membership { sequencer, servers: servers.into_iter().map(|node| (node, None)).collect() }
        .config()
}

/// The incarnations that `config` names, if it is of this kind.
pub fn incarnations(config: &LogletConfig) -> Vec<(NodeId, Incarnation)> {
    Membership::of(config).map_or(Vec::new(), |it| it.members().collect())
}

/// Whether the disk that `node` has `now` is known to have gone back since `config` named it.
pub fn has_gone_back(config: &LogletConfig, node: NodeId, now: Incarnation) -> bool {
    Membership::of(config).is_some_and(|it| it.standing(node, now) == Standing::RolledBack)
}

/// What this node awaits, if `live` names it as a server but not in its present incarnation.
pub(crate) fn backlog(peers: &Peers, live: &LogletConfig) -> Option<String> {
    let (membership, me) = (Membership::of(live)?, peers.me());
    (membership.contains(me) && membership.own_standing(peers) != Standing::Trusted)
        .then(|| format!("{me} awaits a segment that takes it back"))
}
