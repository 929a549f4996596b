//! A log, as an operator wants to see it.

use serde::{Deserialize, Serialize};
use stratum_types::{NodeId, Position};

use super::shared::Shared;
use crate::{Condition, SegmentNumber};

/// What one node knows of a log, without asking any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub segment: SegmentNumber,
    pub kind: String,
    pub sequencer: Option<NodeId>,
    pub servers: Vec<NodeId>,
    pub trimmed: Position,
    pub committed: Position,
    /// The log works from here and, if this node is a log server, the live segment names its
    /// present incarnation and it holds a copy of all that is kept.
    pub current: bool,
    /// What is wrong or unfinished, in words that name the nodes concerned.
    pub awaiting: Option<String>,
}

impl Shared {
    pub fn status(&self) -> Status {
        let view = self.view();
        let (works, trouble) = match view.condition.borrow().clone() {
            Condition::Sound => (true, None),
            Condition::Impaired { why, .. } => (true, Some(why)),
            Condition::Halted { why, .. } => (false, Some(why)),
            Condition::OutOfReach(why) => (false, Some(why.0)),
        };
        let obstacle = self.obstacle(&view).map(|(why, _)| why.0);
        let backlog = self.provider.backlog(self.id);
        let current = works && backlog.is_none();
        let awaited: Vec<String> = [trouble, obstacle, backlog].into_iter().flatten().collect();
        let live = view.chain.live();
        Status {
            segment: live.number,
            kind: live.config.kind.clone(),
            sequencer: live.config.sequencer,
            servers: live.config.servers.clone(),
            trimmed: view.chain.trimmed(),
            committed: self.committed(),
            current,
            awaiting: (!awaited.is_empty()).then(|| awaited.join("; ")),
        }
    }
}
