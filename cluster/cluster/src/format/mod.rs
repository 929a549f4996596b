//! The cluster's format: one register, which only rises. No shard and no node uses a format before
//! the cluster has it, so until then any node can take any shard, and an upgrade can be undone.
//! Afterwards a node with an older build is outdated, and counts as lost until it is upgraded.

mod earlier_builds;
mod hold;

use stratum_log::{MetaError, MetaStore, Swap};
use stratum_stack::Format;
use stratum_types::NodeId;

use crate::admin::members_of;
use crate::map::{Key, Map, to_json};
use crate::{AdminError, MemberState, Node, NodeRecord};

impl Map {
    /// Those whose builds lack the cluster's format.
    pub fn outdated_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(|(_, record)| record.format() < self.format).map(|(&id, _)| id)
    }

    /// The newest format of each node that counts. Those that are lost or drained do not.
    fn present_builds(&self, meta_members: &[NodeId]) -> impl Iterator<Item = (NodeId, Format)> {
        (members_of(self, meta_members).into_iter())
            .filter(|it| it.state != MemberState::Drained && !self.roll.lost.contains(&it.id))
            .map(|it| (it.id, self.nodes[&it.id].format()))
    }

    /// What the cluster can rise to, if anything.
    fn next_format(&self, meta_members: &[NodeId]) -> Option<Format> {
        if self.format == Format::NEWEST {
            return None;
        }
        let oldest = self.present_builds(meta_members).map(|(_, format)| format).min();
        oldest.filter(|&it| it > self.format)
    }
}

impl Node {
    /// Raises the cluster's format as far as its nodes' builds allow, and any hold.
    pub(crate) async fn raise_format(&self) -> Result<(), MetaError> {
        let (key, next) = (Key::Format.to_string(), || {
            let meta_members = self.meta().status().members;
            self.map().next_format(&meta_members)
        });
        while next().is_some() {
            let register = self.meta().read(&key).await?;
            let version = register.version;
            self.absorb([(key.clone(), register)]);
            // A hold that comes after this reading changes that version.
            let ceiling = self.held_format().await?.unwrap_or(Format::NEWEST);
            // A map that lags may lack the nodes that have an earlier build.
            self.refresh_map().await?;
            let allowed = next().map(|it| it.min(ceiling));
            let Some(format) = allowed.filter(|&it| it > self.map().format) else { break };
            let swap = self.meta().swap(&key, version, to_json(&format.number())).await?;
            if let Swap::Done(raised) = swap {
                self.absorb([(key.clone(), raised)]);
                tracing::info!("the cluster is now in {}", format.name());
                break;
            }
        }
        Ok(())
    }

    /// For a node that asks to join.
    pub(crate) fn check_has_format(&self, record: &NodeRecord) -> Result<(), AdminError> {
        let format = self.format();
        if record.format() >= format {
            return Ok(());
        }
        Err(AdminError::Invalid(format!(
            "this cluster is in {}, which that release lacks; join with a newer one",
            format.name()
        )))
    }
}

#[cfg(test)]
mod tests {
    use stratum_log::{Version, Versioned};
    use stratum_types::LogId;

    use super::*;
    use crate::Purpose;
    use crate::map::{ShardRecord, from_json};

    const OLD: NodeId = NodeId(2);

    fn half_upgraded() -> Map {
        let old: NodeRecord = from_json(br#"{"peer_address":"a:1","frontends":{}}"#).unwrap();
        let mut map = Map::default();
        map.nodes = [(NodeId(1), old.clone().of_this_build()), (OLD, old)].into();
        map
    }

    #[test]
    fn an_old_node_holds_the_format_back_until_it_is_lost_and_does_not_lower_it_by_returning() {
        let mut map = half_upgraded();
        assert_eq!((map.next_format(&[]), map.outdated_nodes().count()), (None, 0));
        map.roll.lost.insert(OLD);
        assert_eq!(map.next_format(&[]), Some(Format::NEWEST));

        let raised = Versioned { version: Version(1), value: to_json(&Format::NEWEST.number()) };
        map.absorb(&Key::Format.to_string(), &raised);
        map.roll.lost.clear();
        assert_eq!(map.format, Format::NEWEST);
        assert_eq!(Vec::from_iter(map.outdated_nodes()), [OLD]);
    }

    #[test]
    fn an_old_node_that_is_draining_holds_the_format_back_until_it_holds_nothing() {
        let mut map = half_upgraded();
        map.roll.draining.insert(OLD);
        assert_eq!(map.next_format(&[]), Some(Format::NEWEST));
        assert_eq!(map.next_format(&[OLD]), None);
        map.shards.insert(LogId(1), ShardRecord::new(Purpose::HOME, vec![OLD]));
        assert_eq!(map.next_format(&[]), None);
    }
}
