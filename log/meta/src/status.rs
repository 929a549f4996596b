//! The MetaStore as one node sees it, for people and for `/healthz`.

use serde::{Deserialize, Serialize};
use stratum_log::resume_command;
use stratum_types::NodeId;

use crate::Awaited;
use crate::member::Standing;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Empty until this node has heard from a leader.
    pub members: Vec<NodeId>,
    pub leader: Option<NodeId>,
    /// Raft's term under the last leader heard of. It grows with each election.
    pub term: u64,
    /// This node is a voter under its present ID, and the change that made it one is over.
    pub voting: bool,
    /// Its watches are live, and if it should be a member it is a voting one that is up to date.
    pub caught_up: bool,
    /// What stands in the way, whenever it is not caught up.
    pub awaiting: Option<String>,
    /// Whom the store needs in order to have a leader again. Only a member with a log knows.
    #[serde(default)]
    pub awaited: Awaited,
}

pub fn list(nodes: impl IntoIterator<Item = NodeId>) -> String {
    Vec::from_iter(nodes.into_iter().map(|node| node.to_string())).join(", ")
}

/// Whom the store awaits, and the command that ends the wait. It reads on from "it awaits".
pub fn explain(Awaited { silent, lost, can_resume }: &Awaited) -> String {
    let command = resume_command(silent);
    let (silent, lost) = (list(silent.clone()), list(lost.clone()));
    let disks = format!("the disks of {lost} are empty or older copies");
    let cause = if lost.is_empty() { String::new() } else { format!(", and {disks}") };
    let cause = format!("no majority of the members can vote{cause}");
    match (silent.is_empty(), can_resume) {
        (true, true) if lost.is_empty() => format!(
            "`{command}`, since this cluster of one may grow and its machine has rebooted; if it \
             ever had other nodes, start those first"
        ),
        (true, true) => {
            format!("`{command}`: {disks}; that loses nothing if no other disk is")
        }
        (true, false) => format!(
            "the disks that {lost} had, or `stratum recover`, which gives up what only they held"
        ),
        (false, true) => format!("{silent}: {cause}; to go on without them, run `{command}`"),
        (false, false) if lost.is_empty() => format!("more of {silent}: {cause}"),
        (false, false) => format!("more of {silent}, or the disks that {lost} had"),
    }
}

/// What a node is waiting for, in words.
pub fn awaiting(
    standing: &Standing,
    awaited: &Awaited,
    last_leader: Option<NodeId>,
    is_listed: bool,
    voting: bool,
    is_fed: bool,
) -> Option<String> {
    Some(match standing {
        Standing::Failed(why) => why.clone(),
        Standing::Outside if is_fed && !is_listed => return None,
        Standing::Outside | Standing::Leaderless if !awaited.is_empty() => explain(awaited),
        Standing::Outside if is_listed => "the leader, to admit this node as a new member".into(),
        Standing::Outside => "a member that has a leader, or the founding of the cluster".into(),
        Standing::Leaderless => {
            let last = last_leader.map(|it| format!(", or word from the last one, {it}"));
            format!("a majority of the members, to elect a leader{}", last.unwrap_or_default())
        }
        _ if standing.is_current() && voting && is_fed => return None,
        Standing::Following { leader, is_current: true } if !voting => {
            format!("the leader, {leader}, to make this node a voter")
        }
        Standing::Following { leader, .. } => format!("entries from the leader, {leader}"),
        Standing::Leading => "its own log, to reach the disk".into(),
    })
}
