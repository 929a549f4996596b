//! Has the frontends end the connections of a relay that is stopping.
//!
//! Only a frontend knows what a client is owed, and how its protocol sends a client elsewhere. So the
//! relay goes on copying until the frontend closes.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::Drain;
use stratum_net::{Handler, Message, Peers, Request};
use stratum_stack::Database;
use stratum_types::NodeId;
use tokio::sync::watch;

use crate::gateway::Shared;

/// Drains every connection that the sender has relayed here so far.
#[derive(Serialize, Deserialize)]
struct AwaitWrites;

impl Message for AwaitWrites {
    const NAME: &'static str = "serving.await_writes";
}

impl Request for AwaitWrites {
    /// It is always false.
    type Reply = bool;
}

/// The nodes that bring connections to one frontend, its own included.
#[derive(Clone, Default)]
pub(in crate::gateway) struct Relays(Arc<Mutex<BTreeMap<NodeId, watch::Sender<()>>>>);

impl Relays {
    pub fn drain_of(&self, relay: NodeId) -> Drain {
        Drain::once_dropped(self.0.lock().entry(relay).or_default())
    }

    pub fn drain_all(&self) {
        self.0.lock().clear();
    }

    pub fn serve_leavers(self, peers: &Peers) -> Handler {
        peers.serve(move |relay, AwaitWrites, responder| {
            self.0.lock().remove(&relay);
            responder.reply(&false);
        })
    }
}

impl<D: Database> Shared<D> {
    pub(in crate::gateway) async fn drain_when_leaving(self: Arc<Self>) {
        self.served.shared.shutdown.drain().until_asked().await;
        let nodes = self.upstreams.nodes_in_use().into_iter();
        join_all(nodes.map(|node| self.peers.call_unlimited(node, &AwaitWrites))).await;
    }
}
