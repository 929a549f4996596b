//! Taking a node off the map.

use stratum_stack::Format;
use stratum_types::NodeId;

use super::membership::{AreYouThere, PRESENCE_WAIT};
use super::{AdminError, unavailable};
use crate::map::{Key, Roll};
use crate::{Node, NodeRecord};

/// Earlier builds cannot read the record of a removed node.
const FORMAT_NEEDED: Format = Format::Third;

impl Node {
    /// Drains a node that has stopped, and takes it off the map. If that is cut short, the same call
    /// finishes it. A removed node that runs again joins as a new one would.
    pub async fn remove_node(&self, node: NodeId) -> Result<(), AdminError> {
        self.refresh_own_map().await?;
        if !self.map().removed_nodes.contains(&node) {
            self.check_removable(node).await?;
            self.drain(node).await?;
            // A drain may take hours, and the node may have started meanwhile.
            self.check_removable(node).await?;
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
        if node == self.id() || self.peers().call(node, &AreYouThere, PRESENCE_WAIT).await.is_ok() {
            return Err(AdminError::Invalid(format!(
                "{node} is running; give `stratum node drain {node}`, stop it, and then remove it"
            )));
        }
        let map = self.map();
        let stays = |id: NodeId| id != node && !map.roll.draining.contains(&id);
        match map.nodes.iter().find(|&(&id, record)| stays(id) && record.format() < FORMAT_NEEDED) {
            Some((old, _)) => Err(AdminError::Invalid(format!(
                "a removal needs this release on every other node; upgrade or drain {old} first"
            ))),
            None => Ok(()),
        }
    }
}
