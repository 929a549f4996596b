//! Serves the ZooKeeper protocol: from this node's replica, or as a `gateway` to another's.
//!
//! Each client has one task, which goes through `greeting` and then runs a `connection`.
//! Connections share the `hub`, which has their watches. Notices and the answers to writes reach a
//! connection through its `mailbox`. Both kinds of frontend have all that, and differ in their `backend`.
//!
//! `journal/decisions/databases/ordering-and-watches-in-the-namespace.md` says why the ordering rules hold.

mod backend;
mod browse;
mod claimant;
mod connection;
mod data_size;
mod four_letter;
mod gateway;
mod greeting;
mod hangup;
mod hub;
mod isolation_check;
mod listings;
mod local;
mod mailbox;
mod missed;
mod outlines;
mod queries;
mod records;
mod servers;
mod session_password;
mod spreading;
mod traffic;
mod upstream;

use std::sync::Arc;
use std::time::Duration;

use stratum_access::{Entrance, Gate, Resource};
use stratum_frontend::{HandshakeQueue, serve_tcp};
use stratum_host::{Host, Instant, Metrics};
use stratum_serving::Served;
use stratum_serving::stream::Payers;
use stratum_stack::{Database, Handle};
use stratum_types::LogId;

pub use self::browse::{IsListed, Look, Sight};
use self::data_size::DataSize;
use self::gateway::Remote;
use self::hub::Hub;
use self::local::Local;
use self::outlines::SharedOutlines;
pub use self::servers::keep_listing_servers;
use self::spreading::Moves;
use self::traffic::Traffic;
use self::upstream::Gateways;
use crate::Namespace;

/// Rights are to the namespace as a whole. Within it, ACLs decide.
const WHOLE: Resource = Resource::all_of(Namespace::NAME);

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// A client's session timeout is brought within these two.
    pub session_timeout_min: Duration,
    pub session_timeout_max: Duration,
    /// A client that sends a longer request is disconnected.
    pub request_bytes_max: usize,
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
    /// For `mntr`: how many files the process has open, and how many it may have. It may be slow.
    pub count_files: fn() -> Option<[u64; 2]>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            session_timeout_min: Duration::from_secs(4),
            session_timeout_max: Duration::from_secs(40),
            request_bytes_max: crate::protocol::FRAME_BYTES_MAX,
            connections_max: usize::MAX,
            notification_bytes_max: 4 << 20,
            ttl_nodes_max: 1_000_000,
            spreads_sessions: false,
            port: 0,
            count_files: || None,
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
    let served = served.metered_by_frontend();
    let (pinned, _pinning) = served.pin(handle.clone());
    let (entrance, hub) = (entrance.into(), Hub::new(handle.clone(), settings));
    let traffic = Traffic::new(metrics_of(&handle));
    let backend = Local {
        liveness: handle.layer().expect("the namespace needs the liveness layer"),
        outlines: SharedOutlines::default(),
        moves: Moves::default(),
        data_size: DataSize::default(),
        handle: handle.clone(),
        pinned,
    };
    let frontend = Frontend::new(&served, backend, hub, traffic, &entrance, settings);
    let gateways = Arc::new(Gateways::new(frontend.clone(), Payers::at(&entrance)));
    let (host, same) = (frontend.host(), frontend.clone());
    // In one task, so that a node without clients starts one thread for it.
    let _keeping_up = host.spawn(async move {
        futures::join!(
            same.hub.keep_notifying(same.host()),
            same.hub.keep_reading_ancestors(same.host()),
            same.keep_checking_isolation(),
            same.wake_all_when_leaving(),
            same.keep_spreading_sessions(),
            served.serve_gateways(handle, gateways),
        );
    });
    serve_tcp(host, entrance, frontend.clone(), &frontend.traffic.connections).await;
}

/// Like [`serve`], from any replica of the instance of `served`. This node need have none.
///
/// # Panics
/// If the node has not heard of the instance's shard.
pub async fn serve_as_gateway(
    served: Served<Namespace>,
    entrance: impl Into<Entrance>,
    settings: Settings,
) {
    let served = served.metered_by_frontend();
    let (entrance, shard) = (entrance.into(), served.instance_shard().expect("a known instance"));
    let (backend, hub) = (Remote::new(served.clone(), shard), Hub::mirror(settings));
    let traffic = Traffic::new(gateway_metrics(served.host(), shard));
    let frontend = Frontend::new(&served, backend, hub, traffic, &entrance, settings);
    let (host, same, streaming) = (frontend.host(), frontend.clone(), frontend.clone());
    let _streaming = host.spawn(async move { streaming.backend.uplink.run(&*streaming).await });
    let _notifying = host.spawn(async move { same.hub.keep_notifying(same.host()).await });
    serve_tcp(host, entrance, frontend.clone(), &frontend.traffic.connections).await;
}

/// How many connections this replica's frontend has, with the gateway beside it.
pub fn open_connections(handle: &Handle<Namespace>) -> usize {
    let both = [metrics_of(handle), gateway_metrics(handle.host(), handle.replica().shard())];
    both.into_iter().map(|it| Traffic::new(it).connections.get() as usize).sum()
}

fn metrics_of(handle: &Handle<Namespace>) -> Metrics {
    handle.host().metrics().labelled("shard", handle.replica().shard())
}

fn gateway_metrics(host: &Host, shard: LogId) -> Metrics {
    host.metrics().labelled("shard", shard).labelled("via", "gateway")
}

/// What all of one listener's connections share.
struct Frontend<B = Local> {
    backend: B,
    /// Its host is for clients' work.
    served: Served<Namespace>,
    /// Without one, nobody has a password.
    gate: Option<Gate>,
    hub: Hub,
    joining: HandshakeQueue,
    traffic: Traffic,
    settings: Settings,
    opened: Instant,
}

impl<B> Frontend<B> {
    fn new(
        served: &Served<Namespace>,
        backend: B,
        hub: Hub,
        traffic: Traffic,
        entrance: &Entrance,
        settings: Settings,
    ) -> Arc<Self> {
        let (served, gate) = (served.clone(), entrance.gate().cloned());
        let (joining, opened) = (HandshakeQueue::default(), served.host().now());
        Arc::new(Self { backend, served, gate, hub, joining, traffic, settings, opened })
    }

    fn host(&self) -> &Host {
        self.served.host()
    }
}
