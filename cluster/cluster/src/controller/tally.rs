//! What the controller makes of the census. It is only ever a hint.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use stratum_host::Instant;
use stratum_log::SegmentNumber;
use stratum_stack::Headroom;
use stratum_types::{LogId, NodeId};

use super::TICK;
use crate::fleet::{Census, FrontendHealth};
use crate::map::Map;
use crate::placement::{Bulk, Weight};
use crate::{Node, ShardLoad};

const ANSWER_WAIT: Duration = Duration::from_millis(400);
/// A node measures its shards each second, and the census comes up to a second later.
const REPORT_DELAY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Tally {
    /// The nodes that are not known to be up, and able to write their logs.
    pub down: BTreeSet<NodeId>,
    /// The shards that no node can serve.
    pub down_shards: BTreeSet<LogId>,
    /// Since when each node that is up has been unable to open its store of a shard that serves.
    broken: BTreeMap<(LogId, NodeId), Instant>,
    /// When each node was last down, or had a shard that lagged or waited for something.
    troubled: BTreeMap<NodeId, Instant>,
    gauges: BTreeMap<LogId, Gauge>,
    census: Census,
    taken: Option<Instant>,
    /// Those that the last census did not hear.
    unheard: BTreeSet<NodeId>,
}

/// What is known of one shard's size and load.
struct Gauge {
    bulk: Bulk,
    children: usize,
    is_sweeping: bool,
    /// When it was first seen, or last seen to split.
    changed: Instant,
    segment: Option<SegmentNumber>,
    /// When that segment was first seen.
    sealed: Instant,
    /// A weight that it has stayed near, and since when.
    plateau: (Weight, Instant),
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
        suspects.retain(|it| !node.map().removed_nodes.contains(it));
        let examine = async |&it: &NodeId| (!node.is_sound(it, ANSWER_WAIT).await).then_some(it);
        let unsound = join_all(suspects.difference(&down).map(examine)).await;
        down.extend(unsound.into_iter().flatten());
        (self.down, self.unheard) = (down, unheard);
        self.weigh(&node.map(), now);
        self.find_faults(node, now);
    }

    fn find_faults(&mut self, node: &Node, now: Instant) {
        let before = std::mem::take(&mut self.broken);
        self.down_shards.clear();
        self.troubled.extend(self.down.iter().map(|&node| (node, now)));
        for (shard, reports) in self.census.reports() {
            let runs_stack = node.runs_stack(shard);
            if !reports.values().any(|it| it.is_serving(runs_stack)) {
                self.down_shards.insert(shard);
                continue;
            }
            for (node, report) in reports {
                let lags = report.playing.as_ref().is_some_and(|it| it.lag_seconds > 0);
                if lags || report.problem.is_some() {
                    self.troubled.insert(node, now);
                }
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

    fn weigh(&mut self, map: &Map, now: Instant) {
        self.gauges.retain(|shard, _| map.shards.contains_key(shard));
        for (shard, reports) in self.census.reports() {
            let Some(record) = map.shards.get(&shard) else { continue };
            let load = ShardLoad::of_all(reports.values().copied());
            let (bulk, children) = (Bulk::of(load), record.lineage.children.len());
            let segment = map.chains.get(&shard).map(|chain| chain.live().number);
            let (earlier, is_sweeping) = (self.gauges.get(&shard), load.is_sweeping);
            let sealed = earlier.filter(|it| it.segment == segment).map_or(now, |it| it.sealed);
            let plateau = earlier.map_or((bulk.weight(), now), |it| it.plateau);
            let mut gauge =
                Gauge { bulk, children, is_sweeping, changed: now, segment, sealed, plateau };
            let is_same = |it: &&Gauge| it.children == children && record.lineage.split.is_none();
            if let Some(earlier) = earlier.filter(is_same) {
                gauge.changed = earlier.changed;
                // The load from before a split says nothing of either half.
                if now - earlier.changed > REPORT_DELAY {
                    gauge.bulk = bulk.smoothed(earlier.bulk);
                }
            }
            if !gauge.bulk.weight().is_near(plateau.0) {
                gauge.plateau = (gauge.bulk.weight(), now);
            }
            self.gauges.insert(shard, gauge);
        }
    }

    pub fn bulk_of(&self, shard: LogId) -> Bulk {
        self.gauges.get(&shard).map(|it| it.bulk).unwrap_or_default()
    }

    pub fn headroom_of(&self, node: NodeId) -> Option<Headroom> {
        self.census.disk_of(node)?.headroom
    }

    pub fn frontends_of(&self, node: NodeId) -> Option<&FrontendHealth> {
        self.census.frontends_of(node)
    }

    pub fn is_sweeping(&self, shard: LogId) -> bool {
        self.gauges.get(&shard).is_some_and(|it| it.is_sweeping)
    }

    /// Whether a shard is so new, or has split so lately, that its figures may be from before that.
    pub fn is_unmeasured(&self, shard: LogId) -> bool {
        self.gauges.get(&shard).is_some_and(|it| self.taken < Some(it.changed + REPORT_DELAY))
    }

    /// Whether a node is not known to have had any trouble within the last `time`.
    pub fn is_steady(&self, node: NodeId, now: Instant, time: Duration) -> bool {
        self.troubled.get(&node).is_none_or(|&then| now - then > time + TICK)
    }

    pub fn unsealed_for(&self, shard: LogId, now: Instant) -> Duration {
        self.gauges.get(&shard).map_or(Duration::ZERO, |it| now - it.sealed)
    }

    /// For how long it has had no seal, and about the same weight.
    pub fn rested_for(&self, shard: LogId, now: Instant) -> Duration {
        self.gauges.get(&shard).map_or(Duration::ZERO, |it| now - it.sealed.max(it.plateau.1))
    }

    /// So that a handover which fails is not tried again at once.
    pub fn note_seal(&mut self, shard: LogId, now: Instant) {
        self.gauges.entry(shard).and_modify(|it| it.sealed = now);
    }

    /// So that a split which is refused is not tried again at once.
    pub fn note_split(&mut self, shard: LogId, now: Instant) {
        self.gauges.entry(shard).and_modify(|it| it.changed = now);
    }
}
