//! Passes a connection's bytes to and from a frontend on another node, through a tunnel.
//!
//! TLS ends at the relaying node, which therefore sees to revoked certificates. The frontend is told who
//! the client is, and applies its rights, quotas and budgets as for any other connection.

use std::io;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use stratum_access::{Admission, Entrance};
use stratum_host::Connection;
use stratum_net::{Message, Peers, TUNNELS_MAX, Tunnel, TunnelHandler};
use stratum_stack::{Database, Handle};
use stratum_types::{NodeId, Principal};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;

use super::copying::copy_both_ways;
use super::draining::Relays;
use super::surplus::is_hello;
use crate::gateway::{Arrival, Arrivals, Shared};

/// A frontend's first byte in a tunnel.
const ACCEPTED: u8 = 1;
/// What an idle tunnel with TLS takes, with both buffers.
const TUNNEL_BYTES: usize = 16 << 10;
/// More than a client sends before it waits for an answer, unless it brings a request.
pub(in crate::gateway) const EARLY_BYTES_MAX: u64 = 1 << 10;

/// Opens a tunnel.
#[derive(Serialize, Deserialize)]
pub(in crate::gateway) struct RelayedClient {
    pub principal: Principal,
    pub address: String,
}

impl Message for RelayedClient {
    const NAME: &'static str = "serving.relayed_client";
}

/// Gives a frontend the connections that other nodes relay, while its replica can serve them.
pub(in crate::gateway) fn take_tunnels<D: Database>(
    peers: &Peers,
    replica: Handle<D>,
    frontend: Arrivals,
    relays: Relays,
) -> TunnelHandler {
    peers.on_tunnel(move |relay, RelayedClient { principal, address }, mut stream, ration| {
        if replica.replica().readiness().new_clients.is_ok() {
            let accepting =
                async move { stream.write_u8(ACCEPTED).await.map(|()| (stream, principal)) };
            let (handshake, drain) = (Box::pin(accepting), relays.drain_of(relay));
            let _ = frontend.send(Arrival { handshake, address, ration, drain });
        }
    })
}

impl<D: Database> Shared<D> {
    pub(in crate::gateway) async fn keep_relaying(self: Arc<Self>, mut entrance: Entrance) {
        let surplus =
            (entrance.surplus_max > 0).then(|| Arc::new(Semaphore::new(entrance.surplus_max)));
        (entrance.capacity, entrance.is_relay) = (Some(TUNNELS_MAX), true);
        let _checking = self.host().spawn(self.clone().keep_checking_upstreams());
        let _draining = self.host().spawn(self.clone().drain_when_leaving());
        let mut connections = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(_) = connections.next() => {}
                Ok((admission, address)) = entrance.accept() => {
                    connections.push(self.host().run(self.clone().relay(admission, address, surplus.clone())));
                }
            }
        }
    }

    async fn relay(
        self: Arc<Self>,
        admission: Admission,
        address: String,
        surplus: Option<Arc<Semaphore>>,
    ) {
        let Ok((mut stream, permit)) = admission.await else { return };
        let client = RelayedClient { principal: permit.principal().clone(), address };
        let mut early = Vec::new();
        let reached = match permit.is_surplus() || self.is_about_to_serve().await {
            true => None,
            false => Box::pin(self.reach_any(&client, until_closed(&mut stream, &mut early))).await,
        };
        // A hello whose client has gone elsewhere would take its session from it.
        let is_abandoned = surplus.is_some()
            && until_closed(&mut stream, &mut early).now_or_never().is_some()
            && is_hello(&early);
        let (rest, output) = tokio::io::split(stream);
        let stream = Box::new(tokio::io::join(io::Cursor::new(early).chain(rest), output));
        if let Some((_, mut tunnel, mut in_use)) = reached.filter(|_| !is_abandoned)
            && let Some(_guard) = self.served.shared.shutdown.admit()
        {
            self.host().mark("serving.relayed");
            let help = "Connections that this node passes on to a node with a replica";
            let open = self.host().metrics().gauge("relayed_connections", help);
            open.inc();
            let _counted = stratum_host::Task::stopped_by(move || _ = open.dec());
            let _charge = permit.lasting_account().hold(TUNNEL_BYTES);
            let account = permit.account();
            let copying = copy_both_ways(self.host(), account, stream, &mut tunnel.stream);
            tokio::select! {
                biased;
                _ = in_use.changed() => {}
                () = stratum_frontend::until_evicted(self.host(), &permit) => {}
                () = permit.until_narrowed() => {}
                () = account.schedule(self.host(), copying) => {}
            }
        } else if let Some(frontend) = self.frontend().filter(|_| !permit.is_surplus()) {
            // Even one that cannot serve tells health checks so in their own protocol.
            let _ = frontend.send(Arrival::new(stream, client.principal, client.address, None));
        } else if let Some(Ok(_place)) = surplus.as_deref().map(Semaphore::try_acquire) {
            self.pass_hello_on(client, stream).await;
        }
    }

    /// Succeeds once the frontend on `node` has taken the connection.
    pub(in crate::gateway) async fn reach(
        &self,
        node: NodeId,
        client: &RelayedClient,
    ) -> io::Result<Tunnel> {
        let mut tunnel = self.peers.open_tunnel(node, client).await?;
        tunnel.stream.read_u8().await.map(|_accepted| tunnel)
    }
}

/// Ends if the client closes its side. What it has sent so far is in `early`.
async fn until_closed(client: &mut Box<dyn Connection>, early: &mut Vec<u8>) {
    let mut client = client.take(EARLY_BYTES_MAX);
    while let Ok(1..) = client.read_buf(early).await {}
    if client.limit() == 0 {
        std::future::pending().await
    }
}
