//! The latest changes to the map, in words. A chain forgets its past when it is trimmed, and tells
//! no time, so each node notes what it hears while it runs.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use stratum_host::WallTime;
use stratum_log::Chain;
use stratum_types::{LogId, NodeId};

use super::{Roll, ShardRecord};
use crate::Node;

const EVENTS_MAX: usize = 500;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// When this node heard of it.
    pub at: WallTime,
    pub shard: Option<LogId>,
    pub what: String,
    pub why: String,
}

#[derive(Default)]
pub(crate) struct History {
    /// The time that events are given.
    pub now: WallTime,
    events: VecDeque<Event>,
}

impl History {
    pub(super) fn note_chain(&mut self, shard: LogId, before: &Chain, after: &Chain) {
        for segment in after.segments().iter().filter(|it| it.number > before.live().number) {
            let (number, config) = (segment.number, &segment.config);
            let orderer = config.sequencer.map_or(config.kind.clone(), |node| node.to_string());
            let what = format!("segment {number} opened, ordered by {orderer}");
            self.note(Some(shard), what, &segment.reason);
        }
    }

    pub(super) fn note_shard(&mut self, shard: LogId, before: &ShardRecord, after: &ShardRecord) {
        let names =
            |nodes: Vec<NodeId>| Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(" ");
        match (&before.moving, &after.moving) {
            (_, Some(begun)) if before.moving != after.moving => {
                let what = format!("began moving to {}", names(begun.to.nodes()));
                self.note(Some(shard), what, begun.reason);
            }
            (Some(ended), None) => {
                self.note(
                    Some(shard),
                    format!("arrived on {}", names(after.nodes())),
                    ended.reason,
                );
            }
            _ => {}
        }
        if let (None, Some(plan)) = (&before.lineage.split, &after.lineage.split) {
            self.note(Some(shard), format!("began giving half to {}", plan.fork.child), "split");
        }
    }

    pub(super) fn note_roll(&mut self, before: &Roll, after: &Roll) {
        let changes = [
            (after.lost.difference(&before.lost), "is lost", "it has long been down"),
            (before.lost.difference(&after.lost), "is back", "it answers again"),
            (after.draining.difference(&before.draining), "is draining", "an operator asked"),
            (before.draining.difference(&after.draining), "may work again", "an operator asked"),
        ];
        for (nodes, what, why) in changes {
            nodes.for_each(|node| self.note(None, format!("{node} {what}"), why));
        }
    }

    fn note(&mut self, shard: Option<LogId>, what: String, why: impl ToString) {
        self.events.truncate(EVENTS_MAX - 1);
        self.events.push_front(Event { at: self.now, shard, what, why: why.to_string() });
    }
}

impl Node {
    /// The reconfigurations that this node has heard of since it started, newest first.
    pub fn history(&self) -> Vec<Event> {
        self.map().history.events.iter().cloned().collect()
    }
}
