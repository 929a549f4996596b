//! One check of one loglet's tail: who has answered, and what that proves.

use std::time::Duration;

use stratum_host::Instant;
use stratum_log::Offset;
use stratum_types::{Incarnation, NodeId};
use tokio::sync::oneshot;

use super::round_trips::RoundTrips;
use crate::copies::Progress;
use crate::native::membership::{Membership, majority};

const CHECK_TIME_MAX: Duration = Duration::from_millis(1400);
/// A question or its answer may have been lost, so it is repeated after this, and then ever more seldom.
const REPEAT_AFTER_MIN: Duration = Duration::from_millis(50);

pub(super) type Outcome = Result<Offset, Refusal>;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Refusal {
    Sealed,
    /// With the servers that have not confirmed it.
    Unconfirmed(Vec<NodeId>),
}

pub(super) struct Check {
    servers: Vec<Server>,
    sequencer: NodeId,
    began: Instant,
    /// When all who have not answered are asked. It has none until a majority has been asked.
    due: Option<Instant>,
    tell: oneshot::Sender<Outcome>,
}

struct Server {
    node: NodeId,
    /// Only in this incarnation does its progress count.
    recorded: Option<Incarnation>,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    Unasked,
    Asked,
    Open(Progress),
    Sealed,
    Untrusted,
}

impl Check {
    pub fn new(membership: &Membership, now: Instant, tell: oneshot::Sender<Outcome>) -> Self {
        let server = |&(node, recorded): &(NodeId, Option<Incarnation>)| {
            let state = if recorded.is_some() { State::Unasked } else { State::Untrusted };
            Server { node, recorded, state }
        };
        let servers = membership.servers.iter().map(server).collect();
        Self { servers, sequencer: membership.sequencer, began: now, due: None, tell }
    }

    /// Takes what a server found after this check began.
    pub fn hear(&mut self, node: NodeId, incarnation: Incarnation, progress: Option<Progress>) {
        let Some(server) = self.servers.iter_mut().find(|it| it.node == node) else { return };
        server.state = match (server.state, progress) {
            (first @ (State::Open(_) | State::Sealed), _) => first,
            (_, None) => State::Sealed,
            (_, Some(progress)) if server.recorded == Some(incarnation) => State::Open(progress),
            (_, Some(_)) => State::Untrusted,
        };
    }

    /// Whether those who have been asked can still make a majority.
    pub fn is_on_course(&self) -> bool {
        let counts = |it: &&Server| matches!(it.state, State::Asked | State::Open(_));
        self.servers.iter().filter(counts).count() >= majority(self.servers.len())
    }

    /// What the answers so far prove, if they are enough.
    pub fn verdict(&self) -> Option<Outcome> {
        let needed = majority(self.servers.len());
        if self.open().count() >= needed {
            let bound = match self.open().find(|(node, _)| *node == self.sequencer) {
                Some((_, progress)) => progress.committed,
                None => self.open().map(|(_, it)| it.tail).fold(Offset::ZERO, Offset::max),
            };
            return Some(Ok(bound));
        }
        let unsealed = self.servers.iter().filter(|it| !matches!(it.state, State::Sealed));
        (unsealed.count() < needed).then_some(Err(Refusal::Sealed))
    }

    /// The same, or a refusal if there is no more to hope for.
    pub fn outcome(&self, now: Instant, is_down: impl Fn(NodeId) -> bool) -> Option<Outcome> {
        self.verdict().or_else(|| {
            let is_hopeless = now >= self.began + CHECK_TIME_MAX || self.silent().all(is_down);
            let is_open = |server: &&Server| matches!(server.state, State::Open(_));
            let others = || self.servers.iter().filter(|it| !is_open(it)).map(|it| it.node);
            is_hopeless.then(|| Err(Refusal::Unconfirmed(others().collect())))
        })
    }

    pub fn finish(self, outcome: Outcome) {
        let _ = self.tell.send(outcome);
    }

    pub fn is_abandoned(&self) -> bool {
        self.tell.is_closed()
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// Whom to ask now: at first a bare majority, and all the rest once that is late.
    pub fn servers_to_ask(
        &mut self,
        now: Instant,
        round_trips: &RoundTrips,
        is_down: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let is_spare = |it: &Server| matches!(it.state, State::Unasked) && !is_down(it.node);
        let needs_spares = || !self.is_on_course() && self.servers.iter().any(is_spare);
        if self.due.is_some_and(|due| now < due) && !needs_spares() {
            return Vec::new();
        }
        let mut nodes = Vec::from_iter(self.silent().filter(|&node| !is_down(node)));
        let wait = match self.due {
            None => {
                self.sort_by_preference(&mut nodes);
                let lacking = majority(self.servers.len()).saturating_sub(self.open().count());
                round_trips.choose(&mut nodes, lacking, self.sequencer, now)
            }
            Some(_) => (now - self.began).max(REPEAT_AFTER_MIN),
        };
        self.due = Some((now + wait).min(self.began + CHECK_TIME_MAX));
        for server in self.servers.iter_mut().filter(|it| nodes.contains(&it.node)) {
            server.state = State::Asked;
        }
        nodes
    }

    pub fn unasked(&self) -> usize {
        self.servers.iter().filter(|it| matches!(it.state, State::Unasked)).count()
    }

    /// The sequencer comes first. The other servers ask each other in pairs, so that one's answer and
    /// its own question can share a packet.
    fn sort_by_preference(&self, nodes: &mut [NodeId]) {
        let followers = || self.servers.iter().filter(|it| it.node != self.sequencer);
        let has_answered = |it: &Server| matches!(it.state, State::Open(_));
        let own_place = followers().position(has_answered).unwrap_or(0);
        let place = |node| followers().position(|it| it.node == node);
        nodes.sort_by_key(|&node| place(node).map(|place| place ^ own_place));
    }

    fn open(&self) -> impl Iterator<Item = (NodeId, Progress)> {
        self.servers.iter().filter_map(|server| match server.state {
            State::Open(progress) => Some((server.node, progress)),
            _ => None,
        })
    }

    fn silent(&self) -> impl Iterator<Item = NodeId> {
        let is_silent = |it: &&Server| matches!(it.state, State::Unasked | State::Asked);
        self.servers.iter().filter(is_silent).map(|it| it.node)
    }
}
