//! The side of the MetaStore that every node has: it gets operations to the leader, by way of any
//! member that can reach it.

mod news;
mod poller;
mod proxy;
mod relay;
mod watches;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
pub use poller::keep_polling;
pub use relay::{Relay, Relays};
use stratum_host::Histogram;
use stratum_log::MetaError;
use stratum_net::Peers;
use stratum_types::NodeId;
pub use watches::{PrefixWatch, Watches};

use crate::patience::Patience;
use crate::protocol::{Answer, Ask, Operation};
use crate::reach::backoff;
use crate::view::Directory;

const CALL_TIME_MAX: Duration = Duration::from_secs(2);
/// Short enough to leave time for another member, if a reply is lost.
const ATTEMPT_TIME_MAX: Duration = Duration::from_millis(1200);
const RETRY_MIN: Duration = Duration::from_millis(10);
const RETRY_MAX: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Client {
    pub peers: Peers,
    pub directory: Directory,
    pub seeds: Vec<NodeId>,
    /// The relays that operations go by. There are none while the poller has to do without them.
    pub proxies: Arc<Mutex<Vec<NodeId>>>,
    pub patience: Patience,
    pub call_seconds: Histogram,
}

impl Client {
    pub async fn ask(&self, operation: Operation) -> Result<Answer, MetaError> {
        let asking = async {
            let mut view = self.directory.changes();
            loop {
                let winner = view.borrow_and_update().winner;
                // A request held by an old leader, perhaps a paused one, is not worth waiting for.
                tokio::select! {
                    biased;
                    answer = self.ask_around(&operation) => return answer,
                    _ = view.wait_for(|view| view.winner != winner) => {}
                }
            }
        };
        let (host, start) = (self.peers.host(), self.peers.host().now());
        let answer = host.timeout(self.patience.stretch(CALL_TIME_MAX), asking).await;
        self.call_seconds.observe((host.now() - start).as_secs_f64());
        answer.map_err(|_| self.leaderless())
    }

    /// Names the members that an operator should look at, always in the same order.
    fn leaderless(&self) -> MetaError {
        let mut down = self.contacts(None);
        let is_direct = self.proxies.lock().is_empty();
        down.retain(|&node| is_direct && self.peers.health(node).is_down());
        down.sort();
        let names = Vec::from_iter(down.iter().map(NodeId::to_string)).join(", ");
        let awaiting = if down.is_empty() { "" } else { ": awaiting " };
        MetaError(format!("no member could reach a leader{awaiting}{names}"))
    }

    async fn ask_around(&self, operation: &Operation) -> Answer {
        let mut rounds = 0;
        loop {
            if let Some(answer) = self.ask_proxies(operation).await {
                return answer;
            }
            let ask = |node| async move {
                let ask = Ask { operation: operation.clone(), relay: true };
                self.directory.hear(self.patience.call(node, ask, ATTEMPT_TIME_MAX).await.ok()?)
            };
            let members = self.contacts(self.directory.view().leader());
            if let Some(answer) = self.peers.ask_in_turn(members, ask).await {
                return answer;
            }
            self.pause(rounds).await;
            rounds += 1;
        }
    }

    /// Whom to try, in order: `first`, this node if it is a member, the other members from a random
    /// one on, and the seeds likewise.
    fn contacts(&self, first: Option<NodeId>) -> Vec<NodeId> {
        let (mut members, mut seeds) =
            (Vec::from_iter(self.directory.view().nodes()), self.seeds.clone());
        let random = self.peers.host().random() as usize;
        for nodes in [&mut members, &mut seeds] {
            let start = random % nodes.len().max(1);
            nodes.rotate_left(start);
        }
        members.sort_by_key(|&node| node != self.peers.me());
        let mut contacts = Vec::new();
        for node in first.into_iter().chain(members).chain(seeds) {
            if !contacts.contains(&node) {
                contacts.push(node);
            }
        }
        contacts
    }

    async fn pause(&self, failed_rounds: u32) {
        let (host, pause) = (self.peers.host(), backoff(RETRY_MIN, failed_rounds, RETRY_MAX));
        host.sleep(host.jitter(pause * self.peers.slowdown())).await;
    }
}
