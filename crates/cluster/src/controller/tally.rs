//! What the controller makes of the census. It is only ever a hint.

use std::collections::BTreeSet;
use std::time::Duration;

use stratum_host::Instant;
use stratum_types::NodeId;

use super::TICK;
use crate::Node;
use crate::fleet::Census;

const ANSWER_WAIT: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Tally {
    /// The nodes that are not known to be up.
    pub down: BTreeSet<NodeId>,
    census: Census,
    taken: Option<Instant>,
    /// Those that the last census did not hear.
    unheard: BTreeSet<NodeId>,
}

impl Tally {
    /// Does nothing if it was renewed within the last tick, and no node has joined.
    pub async fn renew(&mut self, node: &Node) {
        let (peers, now) = (node.peers(), node.host().now());
        let nodes = Vec::from_iter(node.map().nodes.keys().copied());
        let is_known = |it: &NodeId| self.census.has_answered(*it) || self.unheard.contains(it);
        if self.taken.is_some_and(|then| now - then < TICK) && nodes.iter().all(is_known) {
            return;
        }
        self.census.take(peers, &nodes, ANSWER_WAIT).await;
        self.taken = Some(now);
        let unheard =
            BTreeSet::from_iter(nodes.into_iter().filter(|&it| !self.census.has_answered(it)));
        // One that is missed twice is called directly, since it may only be cut off from its speaker.
        let is_up = |it: &NodeId| self.unheard.contains(it) && peers.health(*it).is_up();
        self.down = unheard.iter().copied().filter(|it| !is_up(it)).collect();
        self.unheard = unheard;
    }
}
