//! Which nodes' builds lack a database that others have. A shard takes a database's commands once all
//! of its replicas have it, and from then on a replica without it would stop.

use std::collections::{BTreeMap, BTreeSet};

use stratum_types::NodeId;

use super::{Map, ShardRecord};
use crate::Purpose;

pub(crate) struct MissingDatabases<'a>(BTreeMap<&'a str, BTreeSet<NodeId>>);

impl Map {
    pub(crate) fn missing_databases(&self) -> MissingDatabases<'_> {
        let lacking = |database| {
            let nodes = self.nodes.iter().filter(|(_, it)| !it.has_database(database));
            (database, nodes.map(|(&id, _)| id).collect())
        };
        let added = BTreeSet::from_iter(self.nodes.values().flat_map(|it| it.added_databases()));
        MissingDatabases(added.into_iter().map(lacking).collect())
    }

    /// Whether so many more nodes have the builds for a shard. That there are too few nodes at all is
    /// not its concern.
    pub(crate) fn check_builds_for(
        &self,
        shard: &ShardRecord,
        copies: usize,
    ) -> Result<(), String> {
        if copies == 0 {
            return Ok(());
        }
        let missing = self.missing_databases();
        let barred = missing.barred_from(shard);
        let fit = self.nodes_free_for(shard).filter(|node| !barred.contains_key(node)).count();
        match self.nodes_free_for(shard).find_map(|node| barred.get_key_value(&node)) {
            Some((node, database)) if fit < copies => {
                Err(format!("{node} runs a build without {database:?}; upgrade it first"))
            }
            _ => Ok(()),
        }
    }
}

impl MissingDatabases<'_> {
    /// The nodes that cannot be given this shard, each with a database that it may be using.
    pub fn barred_from(&self, shard: &ShardRecord) -> BTreeMap<NodeId, &str> {
        if matches!(shard.purpose, Purpose::Bare(_)) {
            return BTreeMap::new();
        }
        let replicas = BTreeSet::from_iter(shard.placement().replicas);
        let usable = self.0.iter().filter(|(_, lacking)| lacking.is_disjoint(&replicas));
        usable.flat_map(|(&name, lacking)| lacking.iter().map(move |&node| (node, name))).collect()
    }
}
