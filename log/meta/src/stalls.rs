//! What members have long been waiting for. A store that answers every call may still have a member
//! that takes no part, or be unable to change its members, and only they know.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::{Host, Instant};
use stratum_net::{Handler, Peers};
use stratum_types::NodeId;
use tokio::sync::watch;

use crate::Meta;
use crate::member::Standing;
use crate::protocol::request;

/// An election, or the return of a member, takes less.
pub const STALL_MIN: Duration = Duration::from_secs(5);

/// A node of 97c10ed1 answers that it does not serve this.
#[derive(Serialize, Deserialize)]
struct AskStall;
request!(AskStall, "meta.stall", Option<String>);

/// Since when this node has neither led nor been level with a leader.
#[derive(Default)]
pub struct BehindSince(Mutex<Option<Instant>>);

impl BehindSince {
    pub async fn follow(self: Arc<Self>, host: Host, mut standing: watch::Receiver<Standing>) {
        loop {
            let is_behind = !standing.borrow_and_update().is_current();
            let since = self.get().unwrap_or(host.now());
            *self.0.lock() = is_behind.then_some(since);
            let Ok(()) = standing.changed().await else { return };
        }
    }

    pub fn get(&self) -> Option<Instant> {
        *self.0.lock()
    }
}

pub fn listen(peers: &Peers, meta: Weak<Meta>) -> Handler {
    peers.serve(move |_, AskStall, responder| {
        responder.reply(&meta.upgrade().and_then(|meta| meta.stall()));
    })
}

/// Of those `members` that answer within `wait`.
pub async fn gather(peers: &Peers, members: &[NodeId], wait: Duration) -> BTreeMap<NodeId, String> {
    let ask = async |&node| Some((node, peers.call(node, &AskStall, wait).await.ok()??));
    join_all(Vec::from_iter(members.iter().map(ask))).await.into_iter().flatten().collect()
}
