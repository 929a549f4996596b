//! Taking a node off the map.

use stratum_stack::Feature;
use stratum_types::NodeId;

use super::membership::{AreYouThere, PRESENCE_WAIT};
use super::{AdminError, unavailable};
use crate::map::{Key, Roll};
use crate::{Node, NodeRecord};

impl Node {
    /// For a node that has stopped, and holds nothing. If this is cut short the node shows as drained, or
    /// not at all, and the same call finishes it. A removed node that runs again joins as a new one would.
    pub async fn remove_node(&self, node: NodeId) -> Result<(), AdminError> {
        self.refresh_own_map().await?;
        if !self.map().removed_nodes.contains(&node) {
            self.check_removable(node).await?;
            // So that it is given nothing from here on.
            self.drain(node).await?;
            let erase = |record: Option<Option<NodeRecord>>| record.map(|_| None);
            self.update(Key::Node(node), erase).await.map_err(unavailable)?;
        }
        // Last, so that it is never on the map and free to be given work.
        let forget = |roll: Option<Roll>| {
            let mut roll = roll?;
            (roll.draining.remove(&node) | roll.lost.remove(&node)).then_some(roll)
        };
        self.update(Key::Roll, forget).await.map(drop).map_err(unavailable)
    }

    async fn check_removable(&self, node: NodeId) -> Result<(), AdminError> {
        let Some(member) = self.members().into_iter().find(|it| it.id == node) else {
            let why = format!("there is no {node}; see `stratum node list`");
            return Err(AdminError::NotFound(why));
        };
        let why = if !self.format().has(Feature::NodeRemoval) {
            "a removal needs format 8; upgrade every node, and finalize the upgrade".into()
        } else if member.is_meta_member || !member.shards.is_empty() {
            format!(
                "{node} still holds data; give `stratum node drain {node}`, stop it, and then remove it"
            )
        } else if node == self.id()
            || self.peers().call(node, &AreYouThere, PRESENCE_WAIT).await.is_ok()
        {
            format!(
                "{node} is running; give `stratum node drain {node}`, stop it, and then remove it"
            )
        } else {
            return Ok(());
        };
        Err(AdminError::Invalid(why))
    }
}
