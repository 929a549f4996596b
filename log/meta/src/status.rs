//! The MetaStore as one node sees it, for people and for `/healthz`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stratum_types::NodeId;

use crate::member::Standing;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Empty until this node has heard from a leader.
    pub members: Vec<NodeId>,
    pub leader: Option<NodeId>,
    /// Raft's term under the last leader heard of. It grows with each election.
    pub term: u64,
    /// This node is a member, and has passed the restart rule in full.
    pub voting: bool,
    /// Its watches are live, and if it should be a member it is a voting one that is up to date.
    pub caught_up: bool,
    /// What stands in the way, whenever it is not caught up.
    pub awaiting: Option<String>,
}

fn list(nodes: &BTreeSet<NodeId>) -> String {
    Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ")
}

/// What a node is waiting for, in words.
pub fn awaiting(
    standing: &Standing,
    is_listed: bool,
    voting: bool,
    is_fed: bool,
) -> Option<String> {
    Some(match standing {
        Standing::Failed(why) => why.clone(),
        Standing::Outside if is_listed => "the leader, to admit this node as a new member".into(),
        Standing::Outside if is_fed => return None,
        Standing::Outside => "a member that has a leader, or the founding of the cluster".into(),
        Standing::Polling { awaited } if awaited.is_empty() => "the other members' answers".into(),
        Standing::Polling { awaited } => {
            format!(
                "more of {}: this node restarted, and its disk may be an older copy",
                list(awaited)
            )
        }
        Standing::MajorityWentBack { nodes } => format!(
            "`stratum recover`: the disks of {} are older copies, and what only they held is lost",
            list(nodes)
        ),
        Standing::Leaderless => "a majority of the members, to elect a leader".into(),
        _ if standing.is_current() && voting && is_fed => return None,
        Standing::Following { leader, .. } => format!("entries from the leader, {leader}"),
        Standing::Leading => "its own log, to reach the disk".into(),
    })
}
