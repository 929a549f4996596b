//! Feeds a node's watches, and its view, from one long poll: to its own member, or else to a relay,
//! or else to any member.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stratum_net::CallError;
use stratum_types::NodeId;
use tokio::sync::watch;

use super::proxy::{CUT_OFF_RELAYS_MAX, Obstacle};
use super::{Client, Relay, Relays, Watches};
use crate::member::Standing;
use crate::protocol::{Changes, Poll, PollRelay};
use crate::reach::Reach;

/// A poll is renewed this often, in case its reply was lost.
const REMOTE_POLL_TIME: Duration = Duration::from_secs(2);
/// A node's answer to itself is lost only if a large one is still queued, as when it starts on a
/// large map.
const LOCAL_POLL_TIME: Duration = Duration::from_secs(10);
/// A node that has had to pass its first relay by tries it again after about this long.
const DETOUR_TIME: Duration = Duration::from_secs(5);
/// A relay keeps its nodes through this many failed rounds, which is longer than an election.
/// Otherwise each election would bring the whole cluster to the members.
const RELAY_PATIENCE_ROUNDS: u32 = 6;
/// For the same reason, while the store is down such nodes try it no more often than this.
const RELAYED_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Relays that blame the members are waited for through so many rounds. Then the members are tried,
/// in case the fault is the relays' own.
const ROUNDS_BEHIND_A_RELAY: u32 = 15;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Relay(NodeId),
    Member(NodeId),
}

struct Poller {
    client: Client,
    watches: Arc<Watches>,
    relay: Arc<Relay>,
}

pub async fn keep_polling(
    client: Client,
    watches: Arc<Watches>,
    relay: Arc<Relay>,
    mut own: watch::Receiver<Standing>,
) {
    let mut relays = watches.relays.subscribe();
    let poller = Poller { client, watches, relay };
    let polling = async {
        loop {
            let is_current = own.borrow_and_update().is_current();
            let usable =
                if is_current { Relays::default() } else { relays.borrow_and_update().clone() };
            tokio::select! {
                biased;
                _ = own.wait_for(|own| own.is_current() != is_current) => {}
                _ = relays.changed(), if !is_current => {}
                () = poller.poll_around(is_current, &usable) => {}
            }
        }
    };
    futures::join!(polling, poller.relay.hold_rounds(poller.client.peers.host()));
}

impl Poller {
    async fn poll_around(&self, is_own_current: bool, relays: &Relays) {
        let Relays { nodes: relays, take_operations } = relays;
        let (client, host) = (&self.client, self.client.peers.host());
        let (mut failed_rounds, mut rounds_to_wait) = (0, ROUNDS_BEHIND_A_RELAY);
        'rounds: loop {
            let mut members = client.contacts(is_own_current.then(|| client.peers.me()));
            // The seeds may all have been replaced. The cluster keeps calling on a node that it
            // misses, and any caller can say who the members are.
            let mut callers =
                if failed_rounds > 0 { client.peers.recent_callers() } else { Vec::new() };
            callers.retain(|caller| !members.contains(caller));
            members.extend(callers);
            let (relayed, mut cut_off) = (relays.iter().copied().map(Source::Relay), 0);
            let mut has_relay_waited = false;
            for (place, source) in
                relayed.chain(members.into_iter().map(Source::Member)).enumerate()
            {
                let is_relayed = *take_operations && matches!(source, Source::Relay(_));
                *client.proxies.lock() = if is_relayed { relays.to_vec() } else { Vec::new() };
                let polling = self.poll_while_fed(source, &mut failed_rounds);
                if place == 0 || relays.is_empty() {
                    if polling.await {
                        rounds_to_wait = ROUNDS_BEHIND_A_RELAY;
                    }
                } else if host.timeout(host.jitter(DETOUR_TIME), polling).await.is_err() {
                    rounds_to_wait = 0;
                    continue 'rounds;
                }
                match source {
                    Source::Relay(relay) if is_relayed && rounds_to_wait > 0 => {
                        let obstacle = client.obstacle_of(relay).await;
                        cut_off += usize::from(obstacle == Some(Obstacle::CutOff));
                        has_relay_waited = obstacle == Some(Obstacle::NoLeader);
                        if has_relay_waited || cut_off == CUT_OFF_RELAYS_MAX {
                            rounds_to_wait -= 1;
                            break;
                        }
                    }
                    Source::Relay(_) => {}
                    Source::Member(_) => rounds_to_wait = ROUNDS_BEHIND_A_RELAY,
                }
            }
            if failed_rounds > 0 {
                self.watches.is_fed.store(false, Relaxed);
            }
            if failed_rounds >= RELAY_PATIENCE_ROUNDS {
                self.relay.pass_on(false);
            }
            if failed_rounds > 0 && !relays.is_empty() && !has_relay_waited {
                host.sleep(host.jitter(RELAYED_RETRY_PAUSE * client.peers.slowdown())).await;
            }
            client.pause(failed_rounds).await;
            failed_rounds += 1;
        }
    }

    /// Polls `source` until it fails or falls behind. Returns whether it had answered.
    async fn poll_while_fed(&self, source: Source, failed_rounds: &mut u32) -> bool {
        let Self { client: Client { peers, directory, .. }, watches, relay } = self;
        let is_local = source == Source::Member(peers.me());
        let limit = if is_local { LOCAL_POLL_TIME } else { REMOTE_POLL_TIME };
        let (mut has_answered, mut generation) = (false, directory.generation());
        // What was asked for, and the pages of the answer so far.
        let mut unfinished = None;
        loop {
            let (seen, mut changes) = unfinished
                .take()
                .unwrap_or_else(|| (watches.interests(generation), Changes::default()));
            let rest = seen.iter().map(|(keys, seen)| (keys.clone(), changes.revision.max(*seen)));
            let (view, at_once) = (directory.view().recency(), !has_answered || changes.has_more);
            let poll = Poll { seen: rest.collect(), view, at_once };
            let asking = async {
                match source {
                    Source::Relay(node) => {
                        peers.call_unless_down(node, PollRelay(poll), limit).await
                    }
                    Source::Member(node) => peers.call_unless_down(node, poll, limit).await,
                }
            };
            let reply = tokio::select! {
                biased;
                reply = asking => reply,
                () = watches.widened.notified() => continue,
            };
            match reply {
                Ok(reply) => {
                    let Some(page) = directory.hear(reply) else { return has_answered };
                    if generation != directory.generation() {
                        // The poll asked for changes to a store that has been rebuilt since.
                        (has_answered, generation) = (false, directory.generation());
                        continue;
                    }
                    changes.extend(page);
                    if changes.has_more {
                        unfinished = Some((seen, changes));
                        continue;
                    }
                    watches.absorb(generation, &seen, changes);
                    watches.is_fed.store(true, Relaxed);
                    relay.pass_on(true);
                    watches.fed.notify_waiters();
                    (has_answered, *failed_rounds) = (true, 0);
                }
                Err(CallError::TimedOut(_)) if has_answered => {}
                Err(_) => return has_answered,
            }
        }
    }
}
