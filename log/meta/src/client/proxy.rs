//! A relay also passes its nodes' operations on to the members, and waits for a leader on their behalf.
//!
//! Otherwise a restart of a large cluster brings every node to the members at once. Their handshakes
//! and pings then cost the members their leader, which keeps them all coming.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_log::MetaError;
use stratum_net::{CallError, Handler, Message, Request};
use stratum_types::NodeId;
use tokio::sync::Semaphore;

use super::{ATTEMPT_TIME_MAX, CALL_TIME_MAX, Client, Relay, Watches};
use crate::protocol::{Answer, Operation, Reply};
use crate::reach::Reach;

/// Further callers go to another relay.
const OPERATIONS_MAX: usize = 256;
/// Of those, so many are with the members at once. Each is retried for as long as they have no leader,
/// and all together would keep them too busy to elect one.
const PASSING_MAX: usize = 8;
const LEADER_WAIT: Duration = Duration::from_millis(800);
/// If so many relays are cut off, it is the members that are in trouble, perhaps from too many callers.
pub(super) const CUT_OFF_RELAYS_MAX: usize = 2;

/// Is answered only by a relay that reaches the members.
#[derive(Serialize, Deserialize)]
struct AskRelay(Operation);

impl Message for AskRelay {
    const NAME: &'static str = "meta.ask_relay";
}

impl Request for AskRelay {
    type Reply = Reply<Answer>;
}

/// Asks a relay why it has nothing to give.
#[derive(Serialize, Deserialize)]
struct AskObstacle;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Obstacle {
    /// It says so only after [`LEADER_WAIT`], or once that is over.
    NoLeader,
    /// It does not reach a majority of the members.
    CutOff,
}

impl Message for AskObstacle {
    const NAME: &'static str = "meta.ask_obstacle";
}

impl Request for AskObstacle {
    type Reply = Option<Obstacle>;
}

impl Client {
    pub fn serve_as_proxy(&self, relay: Arc<Relay>) -> [Handler; 2] {
        let (client, room) = (self.without_proxy(), Arc::new(Semaphore::new(OPERATIONS_MAX)));
        let turns = Arc::new(Semaphore::new(PASSING_MAX));
        let asking = self.peers.serve(move |_, AskRelay(operation), responder| {
            let place = room.clone().try_acquire_owned().ok();
            let Some(place) = place.filter(|_| client.reaches_members()) else { return };
            let (same, generation) = (client.clone(), client.directory.generation());
            let turns = turns.clone();
            let passing = async move {
                let _place = place;
                tokio::select! {
                    biased;
                    answer = same.ask_in_its_turn(operation, &turns) => {
                        responder.reply(&same.directory.reply(generation, answer));
                    }
                    () = same.until_cut_off() => {}
                }
            };
            client.peers.host().spawn(passing).detach();
        });
        let client = self.clone();
        let telling = self.peers.serve(move |_, AskObstacle, responder| {
            if relay.is_open() || !client.reaches_members() {
                return responder.reply(&(!relay.is_open()).then_some(Obstacle::CutOff));
            }
            let (host, relay) = (client.peers.host().clone(), relay.clone());
            let waiting = async move {
                let _ = host.timeout(LEADER_WAIT, relay.until_open()).await;
                responder.reply(&Some(Obstacle::NoLeader));
            };
            client.peers.host().spawn(waiting).detach();
        });
        [asking, telling]
    }

    /// One that has waited for as long as its caller does is not passed on, since that has asked again.
    async fn ask_in_its_turn(&self, operation: Operation, turns: &Semaphore) -> Option<Answer> {
        let wait = self.patience.stretch(ATTEMPT_TIME_MAX);
        let _turn = self.peers.host().timeout(wait, turns.acquire()).await.ok()?;
        self.ask(operation).await.ok()
    }

    pub fn without_proxy(&self) -> Self {
        Self { proxies: Arc::default(), ..self.clone() }
    }

    /// Whether a majority of them is not known to be down.
    fn reaches_members(&self) -> bool {
        let known = Vec::from_iter(self.directory.view().nodes());
        let members = if known.is_empty() { &self.seeds } else { &known };
        members.iter().filter(|&&it| !self.peers.health(it).is_down()).count() * 2 > members.len()
    }

    async fn until_cut_off(&self) {
        let mut changes = self.peers.health_changes();
        while self.reaches_members() && changes.changed().await.is_ok() {}
    }

    pub(super) async fn obstacle_of(&self, relay: NodeId) -> Option<Obstacle> {
        self.peers.call_unless_down(relay, AskObstacle, ATTEMPT_TIME_MAX).await.ok()?
    }

    /// Must come before catching up. Otherwise each node that starts would have the leader send it the
    /// whole map, which its relay is about to.
    pub async fn until_fed_by_relay(&self, watches: &Watches) -> Result<(), MetaError> {
        let fed = watches.fed.notified();
        if watches.is_fed.load(Relaxed) || self.proxies.lock().is_empty() {
            return Ok(());
        }
        let limit = self.patience.stretch(CALL_TIME_MAX);
        self.peers.host().timeout(limit, fed).await.map_err(|_| self.leaderless())
    }

    /// Keeps asking the relays, unless this node might do better by itself.
    pub(super) async fn ask_proxies(&self, operation: &Operation) -> Option<Answer> {
        for round in 0.. {
            let (proxies, cut_off) = (self.proxies.lock().clone(), &AtomicUsize::new(0));
            // A relay that has the operation in hand ends the round, with or without an answer.
            let ask = |proxy| async move {
                match self.patience.call(proxy, AskRelay(operation.clone()), ATTEMPT_TIME_MAX).await
                {
                    Ok(reply) => Some(Some(reply).filter(|it| it.answer.is_some())),
                    Err(CallError::TimedOut(_)) => Some(None),
                    Err(CallError::Unanswered(_)) => {
                        cut_off.fetch_add(1, Relaxed);
                        None
                    }
                    Err(CallError::Unreachable(_) | CallError::Unhandled(_)) => None,
                }
            };
            match self.peers.ask_in_turn(proxies, ask).await {
                Some(Some(reply)) => {
                    self.peers.host().mark("meta.asked_by_proxy");
                    return self.directory.hear(reply);
                }
                None if cut_off.load(Relaxed) < CUT_OFF_RELAYS_MAX => break,
                Some(None) | None => {}
            }
            self.pause(round).await;
        }
        None
    }
}
