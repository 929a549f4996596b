//! What the controller makes of the census. It is only ever a hint.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use stratum_host::Instant;
use stratum_stack::Headroom;
use stratum_types::{LogId, NodeId};

use super::TICK;
use super::growth::Bulk;
use crate::fleet::Census;
use crate::{Node, ShardLoad};

const ANSWER_WAIT: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Tally {
    /// The nodes that are not known to be up, and able to write their logs.
    pub down: BTreeSet<NodeId>,
    /// The shards that no node can serve.
    pub down_shards: BTreeSet<LogId>,
    /// Since when each node that is up has been unable to open its store of a shard that serves.
    broken: BTreeMap<(LogId, NodeId), Instant>,
    pub bulks: BTreeMap<LogId, Bulk>,
    /// When each shard was last seen to hold rows that a split gave away, or first seen at all.
    swept: BTreeMap<LogId, Instant>,
    sweeping: BTreeSet<LogId>,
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
        // One that is missed twice is watched directly, since it may only be cut off from its
        // speaker.
        let is_up = |it: &NodeId| self.unheard.contains(it) && peers.health(*it).is_up();
        let mut down = BTreeSet::from_iter(unheard.iter().copied().filter(|it| !is_up(it)));

        // A node that has been emptied has no report in which to say that its disk is still bad.
        let mut suspects = &self.down | &node.map().roll.lost;
        let reports = self.census.reports().into_values().flatten();
        suspects.extend(reports.filter(|(_, report)| report.has_disk_failed).map(|(it, _)| it));
        let examine = async |&it: &NodeId| (!node.is_sound(it, ANSWER_WAIT).await).then_some(it);
        let unsound = join_all(suspects.difference(&down).map(examine)).await;
        down.extend(unsound.into_iter().flatten());
        (self.down, self.unheard) = (down, unheard);
        self.weigh(now);
        self.find_faults(node, now);
    }

    fn find_faults(&mut self, node: &Node, now: Instant) {
        let before = std::mem::take(&mut self.broken);
        self.down_shards.clear();
        for (shard, reports) in self.census.reports() {
            let runs_stack = node.runs_stack(shard);
            if !reports.values().any(|it| it.is_serving(runs_stack)) {
                self.down_shards.insert(shard);
                continue;
            }
            for (node, report) in reports {
                if report.has_disk_failed && !self.down.contains(&node) {
                    self.broken.insert((shard, node), *before.get(&(shard, node)).unwrap_or(&now));
                }
            }
        }
    }

    /// The stores that have been of no use for at least `time`.
    pub fn broken_for(&self, now: Instant, time: Duration) -> Vec<(LogId, NodeId)> {
        let lasting = self.broken.iter().filter(|(_, since)| now - **since >= time);
        lasting.map(|(&store, _)| store).collect()
    }

    fn weigh(&mut self, now: Instant) {
        self.sweeping.clear();
        for (shard, reports) in self.census.reports() {
            let load = ShardLoad::of_all(
                reports.values().filter_map(|it| Some(it.playing.as_ref()?.load)),
            );
            self.bulks.insert(shard, Bulk::measured(load, self.bulks.get(&shard).copied()));
            let swept = self.swept.entry(shard).or_insert(now);
            if load.is_sweeping {
                *swept = now;
                self.sweeping.insert(shard);
            }
        }
    }

    pub fn headroom_of(&self, node: NodeId) -> Option<Headroom> {
        self.census.disk_of(node)?.headroom
    }

    pub fn is_sweeping(&self, shard: LogId) -> bool {
        self.sweeping.contains(&shard)
    }

    /// How long a shard is known to have had only its own rows.
    pub fn clean_for(&self, shard: LogId, now: Instant) -> Duration {
        self.swept.get(&shard).map_or(Duration::ZERO, |&swept| now - swept)
    }

    /// For a split that may be over before any census sees it.
    pub fn note_split(&mut self, shard: LogId, now: Instant) {
        self.swept.insert(shard, now);
    }
}
