//! Which shards have which tables and instances.

use stratum_serving::Collection;
use stratum_stack::DatasetId;
use stratum_types::LogId;

use crate::Node;

/// What one shard has of a collection.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Part {
    pub collection: Collection,
    pub shard: LogId,
    /// Without an instance's name.
    pub database: String,
    pub dataset: Option<DatasetId>,
}

impl Node {
    /// Those of a database or an instance, as grants name it, or only of one of its tables.
    pub(super) fn parts_of(&self, on: &str, table: Option<&str>) -> Vec<Part> {
        let database = on.split_once('/').map_or(on, |(database, _)| database);
        let part = |table: &str, shard, dataset| Part {
            collection: Collection { database: on.into(), table: table.into() },
            database: database.into(),
            shard,
            dataset,
        };
        if self.ports().databases().contains(&database) {
            let shard = self.shard_of_instance(on).filter(|_| table.is_none_or(str::is_empty));
            return Vec::from_iter(shard.map(|shard| part("", shard, None)));
        }
        let datasets = match (self.map().datasets.get(on), table) {
            (Some(all), Some(table)) => {
                all.get(table).map(|it| (table.into(), it.clone())).into_iter().collect()
            }
            (all, _) => all.cloned().unwrap_or_default(),
        };
        let parts = datasets.iter().flat_map(|(table, dataset)| {
            dataset.ranges.iter().map(|range| part(table, range.shard, Some(dataset.id)))
        });
        parts.collect()
    }
}
