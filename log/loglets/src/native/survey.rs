//! Asks the log servers who is there, before anything is done that cannot be undone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use stratum_net::Peers;
use stratum_types::{Incarnation, NodeId};

use super::membership::{Witness, majority};
use super::messages::{Outlook, Survey};

const SURVEY_TIME_MAX: Duration = Duration::from_secs(1);
/// Once enough have answered, how much longer those that seem to be up are given.
const GRACE: Duration = Duration::from_millis(50);

/// Whether a failover should not wait for this node, though it has not been found down yet. Only in a
/// large cluster are a leader's followers pinged as soon as it is missed, and often lost with it.
pub(super) fn is_passed_by(peers: &Peers, node: NodeId) -> bool {
    peers.is_cluster_large() && peers.is_late(node)
}

/// The answers to a survey. They are hints, for planning: no promise rests on them.
#[derive(Default)]
pub(super) struct Outlooks(BTreeMap<NodeId, Outlook>);

impl Outlooks {
    pub async fn gather(peers: &Peers, nodes: Vec<NodeId>, enough: impl Fn(&Self) -> bool) -> Self {
        let survey = Survey(nodes);
        let ask = |&node| peers.call(node, &survey, SURVEY_TIME_MAX).map(move |it| (node, it));
        let mut replies: FuturesUnordered<_> = survey.0.iter().map(ask).collect();
        let mut expected: BTreeSet<NodeId> = survey.0.iter().copied().collect();
        let (host, mut outlooks, mut deadline) = (peers.host(), Self::default(), None);
        loop {
            expected.retain(|&node| !peers.health(node).is_down() && !is_passed_by(peers, node));
            let next = if !enough(&outlooks) {
                replies.next().await
            } else if expected.is_empty() {
                None
            } else {
                let deadline = *deadline.get_or_insert(host.now() + GRACE);
                host.timeout(deadline - host.now(), replies.next()).await.unwrap_or(None)
            };
            let Some((node, reply)) = next else { return outlooks };
            expected.remove(&node);
            outlooks.0.extend(reply.ok().map(|outlook| (node, outlook)));
        }
    }

    /// Those that answered.
    pub fn present(&self) -> impl Iterator<Item = (NodeId, &Witness)> + Clone {
        self.0.iter().map(|(node, outlook)| (*node, &outlook.witness))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn answered(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub fn is_busy(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|outlook| outlook.is_busy)
    }

    /// The incarnation of a node that somebody can reach: by its own word, or else by another's.
    pub fn incarnation_of(&self, node: NodeId) -> Option<Incarnation> {
        let own_word = self.0.get(&node).map(|outlook| outlook.witness.incarnation);
        own_word.or_else(|| {
            self.sightings().find_map(|(seen, incarnation)| incarnation.filter(|_| seen == node))
        })
    }

    /// Whether a new segment on `servers` nodes should go without this one: it has a bad disk, and
    /// a majority has not. Disks that are all as bad are kept, since no segment could do better.
    /// Disks that hang together are not found out together, so an overdue one is not counted on.
    pub fn should_spare(&self, node: NodeId, servers: usize) -> bool {
        let able =
            self.0.iter().filter(|(node, it)| !self.has_bad_disk(**node) && !it.is_write_overdue);
        self.has_bad_disk(node) && able.count() >= majority(servers)
    }

    fn has_bad_disk(&self, node: NodeId) -> bool {
        let says_so = |outlook: &Outlook| outlook.bad_disks.contains(&node);
        self.0.get(&node).map_or_else(|| self.0.values().any(says_so), says_so)
    }

    /// The surveyed nodes that this one can reach.
    pub fn reached_by(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.0.get(&node).into_iter().flat_map(|outlook| &outlook.reaches).map(|(node, _)| *node)
    }

    /// Those that answered, and cannot reach this node.
    pub fn doubters_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied().filter(move |&other| self.reached_by(other).all(|it| it != node))
    }

    /// Whether one of those that answered reaches every node that any of them does.
    pub fn has_hub(&self) -> bool {
        let reached: BTreeSet<NodeId> = self.sightings().map(|(node, _)| node).collect();
        self.present().any(|(node, _)| self.reached_by(node).count() == reached.len())
    }

    fn sightings(&self) -> impl Iterator<Item = (NodeId, Option<Incarnation>)> {
        self.0.values().flat_map(|outlook| &outlook.reaches).copied()
    }
}
