//! Brings the clients of a frontend that is [tied to a replica](crate::Pinned) to it, from any node.
//!
//! A node's port outlives its replica. Its *gateway* ends the protocol itself, and has one [`stream`] to
//! some replica for all its clients. That gets every connection, or by the protocol's [choice](Share) only
//! those that no frontend here can serve. Until format 8 is final, those are relayed instead.

mod legacy;
pub mod stream;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use parking_lot::Mutex;
use stratum_access::Entrance;
use stratum_host::{Connection, Drain, Handshake, Host, Listener, Task};
use stratum_net::{Handler, Peers, TunnelHandler};
use stratum_stack::{Database, Feature, Handle};
use stratum_types::{LogId, Principal};
use tokio::sync::mpsc;

use self::legacy::upstreams::Upstreams;
use self::legacy::{draining, relay, surplus, upstreams};
use crate::Served;

/// Accepting fails when files run out, and trying again at once would only spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// A connection stays where it is first sent, so a replica that is just starting here is worth a wait.
const START_WAIT: Duration = Duration::from_millis(300);
const START_CHECK_INTERVAL: Duration = Duration::from_millis(30);

/// One node's way in to one instance of a database. Clones share it.
pub struct InstancePort<D: Database>(Arc<Shared<D>>);

struct Shared<D: Database> {
    served: Served<D>,
    shard: LogId,
    /// For this instance alone.
    peers: Peers,
    /// Of the last frontend that ran here. It is closed once that has stopped.
    to_frontend: Mutex<Option<Arrivals>>,
    /// The connections of that frontend, by the node that accepted them.
    connections: Mutex<draining::Relays>,
    to_gateway: Mutex<Option<Gateway>>,
    to_relay: Arrivals,
    upstreams: Upstreams,
}

/// Which connections a gateway gets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Share {
    All,
    /// Those that no frontend on its node can serve.
    Rest,
}

#[derive(Clone)]
struct Gateway {
    arrivals: Arrivals,
    share: Share,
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

impl<D: Database> Clone for InstancePort<D> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<D: Database> InstancePort<D> {
    /// It relays for as long as the task is kept. Relayed connections take this node's files and
    /// memory too, so they pass an `entrance` here as well as the frontend's.
    pub fn start(
        served: Served<D>,
        shard: LogId,
        entrance: impl FnOnce(Box<dyn Listener>) -> Entrance,
    ) -> (Self, Task) {
        let (to_relay, arrivals) = mpsc::unbounded_channel();
        let listener =
            ArrivalListener { arrivals, ration: None, drain: Drain::NEVER, _for_relays: None };
        let peers = served.shared.peers.about_name(&format!("{}/{shard}", D::NAME));
        let (to_frontend, connections, to_gateway, upstreams) = Default::default();
        let shared = Arc::new(Shared {
            served,
            shard,
            peers,
            to_frontend,
            connections,
            to_gateway,
            to_relay,
            upstreams,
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

    pub fn gateway_listener(&self, share: Share) -> Box<dyn Listener> {
        let (to_gateway, arrivals) = mpsc::unbounded_channel();
        *self.0.to_gateway.lock() = Some(Gateway { arrivals: to_gateway, share });
        Box::new(ArrivalListener { arrivals, ration: None, drain: Drain::NEVER, _for_relays: None })
    }

    /// Has the frontend here answer what it has begun on each of its connections, and close them.
    pub fn drain(&self) {
        self.0.connections.lock().drain_all();
    }

    /// Takes a port's connections for ever. Each goes to the instance that `choose` gives for its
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
            let mut admitting = Box::pin(async move {
                if let Ok((stream, principal)) = handshake.await
                    && let Some(Self(instance)) = choose(&principal)
                {
                    let arrival = Arrival::new(stream, principal, address, ration);
                    instance.pass_on(arrival).await;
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

    async fn pass_on(&self, arrival: Arrival) {
        let (to, drain) = match Box::pin(self.gateway()).await {
            Some(Gateway { arrivals, .. }) => (arrivals, Drain::NEVER),
            None => match self.serving_frontend() {
                Some(frontend) => (frontend, self.connections.lock().drain_of(self.peers.me())),
                None => (self.to_relay.clone(), Drain::NEVER),
            },
        };
        let _ = to.send(Arrival { drain, ..arrival });
    }

    async fn gateway(&self) -> Option<Gateway> {
        self.served.common_format().has(Feature::Gateways).then_some(())?;
        let gateway = self.to_gateway.lock().clone()?;
        let is_served_here = gateway.share == Share::Rest
            && (self.serving_frontend().is_some() || self.is_about_to_serve().await);
        (!is_served_here).then_some(gateway)
    }

    async fn is_about_to_serve(&self) -> bool {
        let starting = async {
            while self.serving_frontend().is_none() {
                self.host().sleep(START_CHECK_INTERVAL).await;
            }
        };
        self.served.shared.directory.hosts(self.shard).writers.contains(&self.peers.me())
            && self.host().timeout(START_WAIT, starting).await.is_ok()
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
