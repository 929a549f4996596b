//! Feeds other nodes' watches from this node's own, so that the members of a large cluster's store
//! have few polls to answer. Like any watch, these may lag.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Host;
use stratum_log::Versioned;
use stratum_net::{Handler, Peers, Responder};
use stratum_types::NodeId;
use tokio::sync::{Notify, watch};

use super::Watches;
use crate::protocol::{Changes, Poll, PollRelay, Reply};
use crate::registers::{Keys, Revision};
use crate::view::Directory;

/// Changes under a prefix concern every node, so they go out in rounds at least this far apart,
/// however many there are. A register that is watched by name, as a log's chain is by the log's own
/// nodes, goes out at once.
const ROUND_GAP: Duration = Duration::from_millis(100);

/// The nodes that one would rather call than a member.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Relays {
    /// Best first.
    pub nodes: Vec<NodeId>,
    /// Whether they [take operations](super::proxy) as well as polls.
    pub take_operations: bool,
}

pub struct Relay {
    watches: Arc<Watches>,
    directory: Directory,
    state: Mutex<State>,
    round_wanted: Notify,
}

#[derive(Default)]
struct State {
    /// Whether this node is itself being fed. If not, polls are sent elsewhere.
    is_open: bool,
    /// At most one a node.
    polls: BTreeMap<NodeId, (Poll, Responder<PollRelay>)>,
    /// What each node watches by name. This one does too, or it would hear late of [minor](crate::minor) changes.
    named: BTreeMap<NodeId, Vec<watch::Receiver<Versioned>>>,
}

/// How soon a poll should be answered.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    Now,
    NextRound,
    AtRenewal,
    NotYet,
}

impl Relay {
    pub fn new(watches: Arc<Watches>, directory: Directory) -> Arc<Self> {
        Arc::new(Self { watches, directory, state: Mutex::default(), round_wanted: Notify::new() })
    }

    pub fn listen(self: &Arc<Self>, peers: &Peers) -> Handler {
        let relay = self.clone();
        peers.serve(move |from, PollRelay(poll), responder| {
            let state = &mut *relay.state.lock();
            let is_renewed = state.polls.remove(&from).is_some();
            let named = poll.seen.iter().filter_map(|(keys, _)| match keys {
                Keys::One(key) => relay.watches.single_out(key),
                Keys::Prefix(_) => None,
            });
            state.named.insert(from, named.collect());
            let up_to = if is_renewed { Due::AtRenewal } else { Due::Now };
            relay.answer_or_keep(state, from, poll, responder, up_to);
        })
    }

    pub(super) fn is_open(&self) -> bool {
        self.state.lock().is_open
    }

    pub(super) async fn until_open(&self) {
        let fed = self.watches.fed.notified();
        if !self.is_open() {
            fed.await;
        }
    }

    /// Follows each answer that this node gets, and the loss of its feed.
    pub(super) fn pass_on(&self, is_fed: bool) {
        self.state.lock().is_open = is_fed;
        self.answer_all(Due::Now);
    }

    pub(super) async fn hold_rounds(&self, host: &Host) {
        loop {
            self.round_wanted.notified().await;
            self.answer_all(Due::NextRound);
            host.sleep(ROUND_GAP).await;
        }
    }

    fn answer_all(&self, up_to: Due) {
        let state = &mut *self.state.lock();
        for (from, (poll, responder)) in std::mem::take(&mut state.polls) {
            self.answer_or_keep(state, from, poll, responder, up_to);
        }
    }

    fn answer_or_keep(
        &self,
        state: &mut State,
        from: NodeId,
        poll: Poll,
        responder: Responder<PollRelay>,
        up_to: Due,
    ) {
        let generation = self.directory.generation();
        let answer = state.is_open.then(|| self.watches.changes(generation, &poll.seen)).flatten();
        let Reply { answer, view } = self.directory.reply(generation, answer);
        let due = match &answer {
            Some(changes) if !poll.at_once && !view.has_news_for(poll.view) => {
                due(&poll, changes, self.watches.last_major())
            }
            _ => Due::Now,
        };
        if due <= up_to {
            return responder.reply(&Reply { answer, view });
        }
        if due == Due::NextRound {
            self.round_wanted.notify_one();
        }
        state.polls.insert(from, (poll, responder));
    }
}

fn due(poll: &Poll, changes: &Changes, last_major: Revision) -> Due {
    let urgency =
        |keys: &Keys| if matches!(keys, Keys::One(_)) { Due::Now } else { Due::NextRound };
    let of_minor = || poll.woken_by(changes, changes.revision).next().map(|_| Due::AtRenewal);
    poll.woken_by(changes, last_major).map(urgency).min().or_else(of_minor).unwrap_or(Due::NotYet)
}
