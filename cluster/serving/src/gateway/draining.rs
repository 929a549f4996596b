//! Tells a relay that is stopping when its replicas have answered what it passed on.
//!
//! It cannot see that in the bytes. So it asks each replica to outwait the writes that it has.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_host::Host;
use stratum_net::{Handler, Message, Peers, Request};
use stratum_stack::{Database, Replica};

use super::Shared;

/// For bytes to get through a tunnel and its frontend.
const TRANSIT: Duration = Duration::from_millis(25);
/// A write may be queued behind a commit, or reach its frontend late.
const ROUNDS: usize = 3;

/// Is answered once the replica has no write under way, or has committed a later entry.
#[derive(Serialize, Deserialize)]
struct AwaitWrites;

impl Message for AwaitWrites {
    const NAME: &'static str = "serving.await_writes";
}

impl Request for AwaitWrites {
    type Reply = bool;
}

pub(super) fn serve_leaving_relays(peers: &Peers, host: Host, replica: Replica) -> Handler {
    peers.serve(move |_, AwaitWrites, responder| {
        let replica = replica.clone();
        let waiting = async move {
            responder.reply(&(!replica.has_commands() || replica.probe().await.is_ok()));
        };
        host.spawn(waiting).detach();
    })
}

impl<D: Database> Shared<D> {
    /// Sets `drained`, unless some replica cannot say.
    pub(super) async fn drain_when_leaving(self: Arc<Self>) {
        let _ = self.departure.subscribe().changed().await;
        for _ in 0..ROUNDS {
            self.host().sleep(TRANSIT).await;
            let nodes = self.upstreams.nodes_in_use().into_iter();
            let replies =
                join_all(nodes.map(|it| self.peers.call_unlimited(it, &AwaitWrites))).await;
            if replies.iter().any(|reply| *reply != Ok(true)) {
                return;
            }
        }
        self.host().sleep(TRANSIT).await;
        self.drained.send_replace(());
    }
}
