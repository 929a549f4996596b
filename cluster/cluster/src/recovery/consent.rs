//! What an operator lets a recovery give up: the disks that are gone, the nodes that are down as it
//! begins, and the stores that rival one which the operator names. It stops at anything else that may
//! hold more than the store that a shard would go on from.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use stratum_types::{LogId, NodeId};

use super::list_nodes;
use crate::AdminError;
use crate::admin::{OperatorClock, unavailable};

/// The nodes that did not answer an attempt's first survey.
#[derive(Default)]
pub(super) struct GivenUp(Option<BTreeSet<NodeId>>);

impl GivenUp {
    /// Only the first survey counts.
    pub fn note_survey(&mut self, absent: impl IntoIterator<Item = NodeId>) {
        self.0.get_or_insert_with(|| absent.into_iter().collect());
    }

    pub fn nodes(&self) -> BTreeSet<NodeId> {
        self.0.clone().unwrap_or_default()
    }

    /// Fails unless each of `absent` was absent from the start.
    pub fn check(&self, absent: impl IntoIterator<Item = NodeId>) -> Result<(), AdminError> {
        let newly = &BTreeSet::from_iter(absent) - &self.nodes();
        if newly.is_empty() {
            return Ok(());
        }
        Err(unavailable(format!(
            "{} stopped answering, and may hold writes that no running node has. Start those nodes, \
             or leave them down to give those writes up, and give this command again",
            list_nodes(&newly)
        )))
    }
}

/// It is displayed as the command that gives it.
#[derive(Clone, Debug, Default)]
pub struct Consent {
    /// Each of these shards goes on from that node's store, whatever the others have.
    pub from: BTreeMap<LogId, NodeId>,
    /// The recovered shards' new tokens are also above this.
    pub floor: u64,
    /// The recovery is refused if the nodes' clocks disagree with it.
    pub witness: Option<OperatorClock>,
}

impl Consent {
    /// The same, but `shard` goes on from the store of `node`.
    pub(super) fn choosing(&self, shard: LogId, node: NodeId) -> Self {
        let mut wider = self.clone();
        wider.from.insert(shard, node);
        wider
    }
}

impl fmt::Display for Consent {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "stratum recover --accept-loss")?;
        if self.floor > 0 {
            write!(f, " --floor {}", self.floor)?;
        }
        self.from.iter().try_for_each(|(shard, node)| write!(f, " --from {shard}={node}"))
    }
}
