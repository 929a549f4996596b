//! A follower's read asks the holder how far it has applied. That is two messages in place of the
//! log's eight, and it never waits for a write that is still on its way to the disks.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::{Instant, Rounds, Task};
use stratum_net::{Message, Peers, Request};
use stratum_stack::Position;
use stratum_types::NodeId;

#[derive(Serialize, Deserialize)]
pub(super) struct HowFar;

impl Message for HowFar {
    const NAME: &'static str = "lease.how_far";
}

impl Request for HowFar {
    /// What a read at the holder would see, or `None` if it could not serve one.
    type Reply = Option<Position>;
}

pub(super) struct Asker {
    shared: Arc<Shared>,
    _asking: Task,
}

#[derive(Default)]
struct Shared {
    rounds: Rounds<Option<Position>>,
    /// Whom to ask, and until when that is worth waiting for.
    holder: Mutex<Option<(NodeId, Instant)>>,
}

impl Asker {
    pub fn start(peers: Peers) -> Self {
        let shared = Arc::<Shared>::default();
        Self { _asking: peers.host().spawn(shared.clone().keep_asking(peers.clone())), shared }
    }

    pub async fn ask(&self, holder: NodeId, until: Instant) -> Option<Position> {
        *self.shared.holder.lock() = Some((holder, until));
        self.shared.rounds.join().await?
    }
}

impl Shared {
    async fn keep_asking(self: Arc<Self>, peers: Peers) {
        loop {
            let announce = self.rounds.begin().await;
            let Some((holder, until)) = *self.holder.lock() else { continue };
            let answer = peers.call_within(holder, &HowFar, until - peers.host().now()).await;
            let _ = announce.send(answer.ok().flatten());
        }
    }
}
