//! Passes a peer by that is *late*, for work that another can do as well.
//!
//! It takes half a second to find a peer silent, since much follows from that. Asking another as well
//! costs little, so a ping that is far slower than usual is enough. A peer that answers its pings is never
//! passed by, however long the work takes: the next would be no quicker, and the work would be doubled.

use std::time::Duration;

use futures::future::{Either, select_all};
use stratum_types::NodeId;

use crate::Peers;
use crate::pings::IDLE_TICK;

const LATE_AFTER_MIN: Duration = Duration::from_millis(40);
/// A ping is late after so many times the longest delay that this node has lately seen.
const LATE_AFTER_DELAYS: u32 = 3;

impl Peers {
    /// Whether `node` owes a pong for far longer than usual. It starts no watch.
    pub fn is_late(&self, node: NodeId) -> bool {
        self.time_until_late(node).is_some_and(|left| left.is_zero())
    }

    /// For how long `node` has owed a pong, if it does. No overload stretches that.
    pub fn pong_owed_for(&self, node: NodeId) -> Option<Duration> {
        let since = self.existing_link(node)?.vitals.lock().pings.unanswered_since()?;
        Some(self.host().now() - since)
    }

    /// Has `node` pinged ever more seldom, until it is late. Any number of callers share the pings.
    pub async fn until_late(&self, node: NodeId) {
        if node == self.me() {
            return std::future::pending().await;
        }
        let mut pause = LATE_AFTER_MIN;
        while !self.is_late(node) {
            if let Some(left) = self.time_until_late(node) {
                self.host().sleep(left).await;
                continue;
            }
            self.host().sleep(pause * self.slowdown()).await;
            let pinged_at = self.link(node).vitals.lock().pings.last_sent;
            if pinged_at.is_none_or(|then| self.host().now() - then >= pause) {
                self.probe(node);
            }
            pause = (pause * 2).min(IDLE_TICK);
        }
    }

    /// `None` if it owes no pong.
    fn time_until_late(&self, node: NodeId) -> Option<Duration> {
        let (link, own_delay) = (self.existing_link(node)?, self.pace().lock().own_delay_max());
        let pings = &link.vitals.lock().pings;
        let patience = LATE_AFTER_MIN.max(pings.round_trip_max.max(own_delay) * LATE_AFTER_DELAYS);
        Some(patience.saturating_sub(self.host().now() - pings.unanswered_since()?))
    }

    /// Asks `nodes` in turn until one gives an answer. The next is asked when the last has given none,
    /// or is late. A late one's answer still counts.
    pub async fn ask_in_turn<T, F: Future<Output = Option<T>>>(
        &self,
        nodes: Vec<NodeId>,
        ask: impl Fn(NodeId) -> F,
    ) -> Option<T> {
        let (mut unasked, mut asked) = (nodes.into_iter(), Vec::new());
        let mut awaited = None;
        loop {
            if awaited.is_none() {
                awaited = unasked.next();
                asked.extend(awaited.map(|node| (node, Box::pin(ask(node)))));
            }
            if asked.is_empty() {
                return None;
            }
            let lateness = match awaited.filter(|_| unasked.len() > 0) {
                Some(node) => Either::Left(self.until_late(node)),
                None => Either::Right(std::future::pending()),
            };
            let answers = select_all(asked.iter_mut().map(|(_, answer)| answer));
            let ended = tokio::select! {
                biased;
                (answer, place, _) = answers => Some((answer, place)),
                () = lateness => None,
            };
            match ended {
                Some((Some(answer), _)) => return Some(answer),
                Some((None, place)) => {
                    let (node, _) = asked.remove(place);
                    awaited = awaited.filter(|&it| it != node);
                }
                None => {
                    self.host().mark("net.hedged");
                    awaited = None;
                }
            }
        }
    }
}
