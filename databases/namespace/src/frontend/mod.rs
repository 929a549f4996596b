//! Serves the ZooKeeper protocol from one replica.
//!
//! Each client has one task, which goes through `greeting` and then runs a `connection`.
//! Connections share the `hub`, which has their watches. Notices and the answers to writes reach a
//! connection through its `mailbox`.
//!
//! `journal/decisions/databases/ordering-and-watches-in-the-namespace.md` says why the ordering rules hold.

mod browse;
mod claimant;
mod connection;
mod four_letter;
mod greeting;
mod hangup;
mod hub;
mod isolation_check;
mod listings;
mod mailbox;
mod missed;
mod outlines;
mod queries;
mod servers;
mod session_password;
mod spreading;
mod traffic;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join4;
use stratum_access::{Entrance, Gate, Resource};
use stratum_frontend::{HandshakeQueue, serve_tcp};
use stratum_host::{Gauge, Host, Metrics};
use stratum_layers::liveness::Liveness;
use stratum_serving::{Pinned, Served};
use stratum_stack::{Database, Handle};

pub use self::browse::{Look, Sight};
use self::hub::Hub;
use self::outlines::SharedOutlines;
pub use self::servers::keep_listing_servers;
use self::spreading::Moves;
use self::traffic::Traffic;
use crate::Namespace;
use crate::model::SessionId;

/// Rights are to the namespace as a whole. Within it, ACLs decide.
const WHOLE: Resource = Resource::all_of(Namespace::NAME);

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// A client's session timeout is brought within these two.
    pub session_timeout_min: Duration,
    pub session_timeout_max: Duration,
    /// Keep it below the process's limit of open files, with room for the store and the peers.
    pub connections_max: usize,
    /// A client that is owed more notifications than this is disconnected.
    pub notification_bytes_max: usize,
    /// Each takes some of every replica's memory. One client may have a quarter of them.
    pub ttl_nodes_max: u64,
    /// Whether to hang up on idle clients while this node has more than its share of the sessions.
    pub spreads_sessions: bool,
    /// Only for the word `conf` to tell.
    pub port: u16,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            session_timeout_min: Duration::from_secs(4),
            session_timeout_max: Duration::from_secs(40),
            connections_max: usize::MAX,
            notification_bytes_max: 4 << 20,
            ttl_nodes_max: 1_000_000,
            spreads_sessions: false,
            port: 0,
        }
    }
}

/// Serves until it is dropped, which closes every connection. Connections, and all else that takes
/// the hub's lock, run on the tasks of `served`, which may have other threads than the replica's.
///
/// # Panics
/// If the stack has no liveness layer.
pub async fn serve(
    served: Served<Namespace>,
    handle: Handle<Namespace>,
    entrance: impl Into<Entrance>,
    settings: Settings,
) {
    let (pinned, _pinning) = served.pin(handle.clone());
    let entrance = entrance.into();
    let frontend = Arc::new(Frontend {
        gate: entrance.gate().cloned(),
        liveness: handle.layer().expect("the namespace needs the liveness layer"),
        hub: Hub::new(handle.clone(), settings),
        outlines: SharedOutlines::default(),
        joining: HandshakeQueue::default(),
        moves: Moves::default(),
        traffic: Traffic::new(metrics_of(&handle)),
        pinned,
        handle,
        settings,
    });
    let _keeping_up = frontend.host().spawn(frontend.clone().keep_up());
    let open = &frontend.traffic.connections;
    serve_tcp(frontend.host(), entrance, frontend.clone(), open).await;
}

/// How many connections the frontend of this replica has.
pub fn open_connections(handle: &Handle<Namespace>) -> Gauge {
    Traffic::new(metrics_of(handle)).connections
}

fn metrics_of(handle: &Handle<Namespace>) -> Metrics {
    handle.host().metrics().labelled("shard", handle.replica().shard())
}

/// What all of one listener's connections share.
struct Frontend {
    /// Without one, nobody has a password.
    gate: Option<Gate>,
    pinned: Pinned<Namespace>,
    handle: Handle<Namespace>,
    liveness: Arc<Liveness>,
    hub: Hub,
    outlines: SharedOutlines,
    joining: HandshakeQueue,
    moves: Moves,
    traffic: Traffic,
    settings: Settings,
}

impl Frontend {
    fn host(&self) -> &Host {
        self.pinned.served().host()
    }

    /// In one task, so that a node without clients starts one thread for it.
    async fn keep_up(self: Arc<Self>) {
        join4(
            self.hub.keep_notifying(self.host()),
            self.keep_checking_isolation(),
            self.wake_all_when_leaving(),
            self.keep_spreading_sessions(),
        )
        .await;
    }

    fn keep_alive(&self, session: SessionId, client: &stratum_access::Account) {
        self.liveness.keep_alive_for::<Namespace>(session.number(), client.client_name());
    }
}
