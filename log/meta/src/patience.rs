//! Time limits that grow after each miss. With fixed ones, disks that are slow enough would have
//! every election and every write given up just before its end.
//!
//! No limit is how a dead node is noticed: [`Reach`] does that.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{DiskPace, Instant};
use stratum_net::{CallError, Peers, Request};
use stratum_types::NodeId;

use crate::reach::Reach;

const DOUBLINGS_MAX: u32 = 4;
/// To a member, from there to the leader, and from there to a majority.
const ROUND_TRIPS: u32 = 3;
/// Limits halve again each time that nothing has needed them for this long.
const HALF_LIFE: Duration = Duration::from_secs(30);

/// Stretches all of its owner's limits alike, since they wait for the same disks. Clones share it.
#[derive(Clone)]
pub struct Patience {
    peers: Peers,
    /// How many doublings were last needed, and when.
    needed: Arc<Mutex<(u32, Instant)>>,
}

impl Patience {
    pub fn new(peers: Peers) -> Self {
        Self { peers, needed: Arc::default() }
    }

    pub fn stretch(&self, usual: Duration) -> Duration {
        usual * self.peers.slowdown().max(1 << self.doublings())
            + self.peers.usual_round_trip() * ROUND_TRIPS
    }

    /// Gives `work` up after the stretched limit.
    pub async fn timeout<T>(&self, usual: Duration, work: impl Future<Output = T>) -> Option<T> {
        let (host, limit) = (self.peers.host(), self.stretch(usual));
        let began = host.now();
        let outcome = host.timeout(limit, work).await.ok();
        self.note(usual, limit.min(host.now() - began));
        outcome
    }

    /// [`Reach::call_unless_down`], with the stretched limit.
    pub async fn call<R: Request>(
        &self,
        node: NodeId,
        request: R,
        usual: Duration,
    ) -> Result<R::Reply, CallError> {
        let (host, limit) = (self.peers.host(), self.stretch(usual));
        let began = host.now();
        let reply = self.peers.call_unless_down(node, request, limit).await;
        // A disk that is far worse than ours is to be passed by, and not waited for.
        let is_worse = || self.peers.has_bad_disk(node) && host.disk_pace() == DiskPace::Prompt;
        if matches!(reply, Ok(_) | Err(CallError::TimedOut(_))) && !is_worse() {
            self.note(usual, limit.min(host.now() - began));
        }
        reply
    }

    /// Makes room for a wait of this length.
    fn note(&self, usual: Duration, waited: Duration) {
        let fits = |doublings: &u32| waited < usual * (1 << doublings);
        let doublings = (0..DOUBLINGS_MAX).find(fits).unwrap_or(DOUBLINGS_MAX);
        if doublings > 0 && doublings >= self.doublings() {
            self.peers.host().mark("meta.limits_stretched");
            *self.needed.lock() = (doublings, self.peers.host().now());
        }
    }

    fn doublings(&self) -> u32 {
        let (doublings, at) = *self.needed.lock();
        doublings.saturating_sub((self.peers.host().now() - at).div_duration_f32(HALF_LIFE) as u32)
    }
}
