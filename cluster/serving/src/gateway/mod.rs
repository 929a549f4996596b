//! Brings connections to a frontend that is [tied to a replica](crate::Pinned), from any node.
//!
//! A node's port outlives its replica. Each connection goes to the frontend here if there is one that
//! can serve, and is otherwise [relayed](relay) to another node's. A frontend cannot tell the two
//! apart: both come through its listener, with the client's own principal and address.

mod copying;
mod draining;
mod relay;
mod surplus;
mod upstreams;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use parking_lot::Mutex;
use stratum_access::Entrance;
use stratum_host::{Connection, Drain, Handshake, Host, Listener, Task};
use stratum_net::{Handler, Peers, TunnelHandler};
use stratum_stack::{Database, Handle};
use stratum_types::{LogId, NodeId, Principal};
use tokio::sync::{mpsc, watch};

use self::upstreams::Upstreams;
use crate::Served;

/// Accepting fails when files run out, and trying again at once would only spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// One node's way in to one instance of a database. Clones share it.
pub struct Gateway<D: Database>(Arc<Shared<D>>);

struct Shared<D: Database> {
    served: Served<D>,
    shard: LogId,
    /// For this instance alone.
    peers: Peers,
    /// Of the last frontend that ran here. It is closed once that has stopped.
    to_frontend: Mutex<Option<Arrivals>>,
    /// The connections of that frontend, by the node that accepted them.
    connections: Mutex<draining::Relays>,
    to_relay: Arrivals,
    upstreams: Upstreams,
    departure: watch::Sender<bool>,
    /// The nodes whose frontends have undertaken to close this node's tunnels.
    draining: Mutex<Vec<NodeId>>,
}

type Arrivals = mpsc::UnboundedSender<Arrival>;

/// A connection on its way to an [`Entrance`]. The limit on open files bounds how many there are.
struct Arrival {
    handshake: Handshake,
    address: String,
    /// As [`Listener::ration`] was when it came. It is zero for a client that a relay has turned away.
    ration: Option<usize>,
    drain: Drain,
}

struct ArrivalListener {
    arrivals: mpsc::UnboundedReceiver<Arrival>,
    ration: Option<usize>,
    drain: Drain,
    _for_relays: Option<(TunnelHandler, [Handler; 3])>,
}

impl<D: Database> Clone for Gateway<D> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<D: Database> Gateway<D> {
    /// It relays for as long as the task is kept. Relayed connections take this node's files and
    /// memory too, so they pass an `entrance` here as well as the frontend's.
    ///
    /// Set `departure` when the node is to stop. Each relayed connection keeps a receiver of it until it
    /// has had its answers.
    pub fn start(
        served: Served<D>,
        shard: LogId,
        departure: watch::Sender<bool>,
        entrance: impl FnOnce(Box<dyn Listener>) -> Entrance,
    ) -> (Self, Task) {
        let (to_relay, arrivals) = mpsc::unbounded_channel();
        let listener =
            ArrivalListener { arrivals, ration: None, drain: Drain::NEVER, _for_relays: None };
        let peers = served.shared.peers.about_name(&format!("{}/{shard}", D::NAME));
        let (to_frontend, connections, upstreams, draining) = Default::default();
        let shared = Arc::new(Shared {
            served,
            shard,
            peers,
            to_frontend,
            connections,
            to_relay,
            upstreams,
            departure,
            draining,
        });
        let task = shared.host().spawn(shared.clone().keep_relaying(entrance(Box::new(listener))));
        (Self(shared), task)
    }

    /// For the frontend of this node's replica. While it is kept, it gets this node's connections and
    /// those that other nodes relay here.
    pub fn listener(&self, replica: &Handle<D>) -> Box<dyn Listener> {
        let (to_frontend, arrivals) = mpsc::unbounded_channel();
        let relays = draining::Relays::default();
        let tunnels = relay::take_tunnels(
            &self.0.peers,
            replica.clone(),
            to_frontend.clone(),
            relays.clone(),
        );
        let checks = upstreams::answer_checks(&self.0.peers, replica.clone());
        let hellos = surplus::take_hellos(&self.0.peers, to_frontend.clone());
        *self.0.connections.lock() = relays.clone();
        let drains = relays.serve_leavers(&self.0.peers);
        *self.0.to_frontend.lock() = Some(to_frontend);
        Box::new(ArrivalListener {
            arrivals,
            ration: None,
            drain: Drain::NEVER,
            _for_relays: Some((tunnels, [checks, hellos, drains])),
        })
    }

    /// Has the frontend here answer what it has begun on each of its connections, and close them.
    pub fn drain(&self) {
        self.0.connections.lock().drain_all();
    }

    /// Takes a port's connections for ever. Each goes to the gateway that `choose` gives for its
    /// caller, and is closed if there is none.
    pub async fn serve_port(
        host: &Host,
        mut port: Box<dyn Listener>,
        choose: impl Fn(&Principal) -> Option<Self> + Clone + Send + 'static,
    ) -> std::convert::Infallible {
        loop {
            let Ok((handshake, address)) = port.accept().await else {
                host.sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let (choose, ration) = (choose.clone(), port.ration());
            let mut admitting = handshake.map(move |outcome| {
                if let Ok((stream, principal)) = outcome
                    && let Some(Self(gateway)) = choose(&principal)
                {
                    let arrival = Arrival::new(stream, principal, address, ration);
                    let _ = match gateway.serving_frontend() {
                        Some(frontend) => {
                            let drain = gateway.connections.lock().drain_of(gateway.peers.me());
                            frontend.send(Arrival { drain, ..arrival })
                        }
                        None => gateway.to_relay.send(arrival),
                    };
                }
            });
            if (&mut admitting).now_or_never().is_none() {
                host.spawn(admitting).detach();
            }
        }
    }
}

impl<D: Database> Shared<D> {
    fn host(&self) -> &Host {
        self.served.host()
    }

    fn frontend(&self) -> Option<Arrivals> {
        self.to_frontend.lock().clone().filter(|it| !it.is_closed())
    }

    /// The frontend here, unless its replica is loading, rebuilding or halted.
    fn serving_frontend(&self) -> Option<Arrivals> {
        self.served.shared.directory.replica(self.shard)?.replica().readiness().views.ok()?;
        self.frontend()
    }
}

impl Arrival {
    fn new(
        stream: Box<dyn Connection>,
        principal: Principal,
        address: String,
        ration: Option<usize>,
    ) -> Self {
        let handshake = Box::pin(std::future::ready(Ok((stream, principal))));
        Self { handshake, address, ration, drain: Drain::NEVER }
    }
}

#[async_trait]
impl Listener for ArrivalListener {
    async fn accept(&mut self) -> io::Result<(Handshake, String)> {
        let Some(Arrival { handshake, address, ration, drain }) = self.arrivals.recv().await else {
            return std::future::pending().await;
        };
        (self.ration, self.drain) = (ration, drain);
        Ok((handshake, address))
    }

    fn ration(&self) -> Option<usize> {
        self.ration
    }

    fn drain(&self) -> Drain {
        self.drain.clone()
    }
}
