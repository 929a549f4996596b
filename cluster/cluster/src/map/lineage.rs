//! What the map records of splits.

use std::iter::{once, successors};

use serde::{Deserialize, Serialize};
use stratum_layers::split::Fork;
use stratum_stack::{Dataset, Slice, StoredState};
use stratum_types::{LogId, Position};

use super::Map;
use crate::placement::Bulk;

/// What splits have made of a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Lineage {
    pub parent: Option<LogId>,
    pub children: Vec<LogId>,
    /// In the records of both halves until it is finished. Meanwhile neither gives up a
    /// replica, since each of the child's gets its state from the parent's beside it.
    pub split: Option<SplitPlan>,
    /// Of both halves together, when its last split was planned.
    pub last_split_at: Option<Bulk>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SplitPlan {
    pub parent: LogId,
    pub fork: Fork,
}

impl Map {
    /// A shard's parent, then that one's parent, and so on.
    pub fn ancestors(&self, shard: LogId) -> impl Iterator<Item = LogId> {
        successors(Some(shard), |shard| self.shards.get(shard)?.lineage.parent).skip(1)
    }

    /// Whether `store`, which is of `ancestor`, still owns all that `descendant` has of it.
    pub fn can_stand_in(&self, ancestor: LogId, store: &StoredState, descendant: LogId) -> bool {
        let slices = self.inheritance_from(ancestor, descendant);
        store.position > Position::ZERO
            && !slices.is_empty()
            && slices.iter().all(|&slice| store.ownership.can_cede(slice))
    }

    /// Whether `store` can stand in for `descendant`, or may stand at the fork that took its rows.
    pub fn holds_rows_of(&self, ancestor: LogId, store: &StoredState, descendant: LogId) -> bool {
        let takes_them = |child| child == descendant || self.inherits_through(child, descendant);
        self.ancestors(descendant).any(|it| it == ancestor)
            && (store.ownership.dependant().is_some_and(takes_them)
                || self.can_stand_in(ancestor, store, descendant))
    }

    /// Whether `heir` is `child` or has a part of what that was given, and its own split is finished.
    pub fn inherits_through(&self, child: LogId, heir: LogId) -> bool {
        let has_part = |parent| {
            self.ancestors(heir).any(|it| it == child)
                && !self.inheritance_from(parent, heir).is_empty()
        };
        self.has_its_own_stores(heir)
            && (heir == child || self.ancestors(child).next().is_some_and(has_part))
    }

    pub fn has_its_own_stores(&self, child: LogId) -> bool {
        self.shards.contains_key(&child) && self.split_making(child).is_none()
    }

    /// What a finished split gave to `child`.
    pub fn inheritance_of(&self, child: LogId) -> Vec<Slice> {
        self.ancestors(child).next().map_or(Vec::new(), |it| self.inheritance_from(it, child))
    }

    /// What `child` and its descendants have now, of all that `ancestor` once had.
    pub fn inheritance_from(&self, ancestor: LogId, child: LogId) -> Vec<Slice> {
        let is_heir = |shard: LogId, dataset: &Dataset| {
            let line = || once(shard).chain(self.ancestors(shard)).take_while(|&it| it != ancestor);
            line().any(|it| it == child) && !line().any(|it| dataset.made_on_children.contains(&it))
        };
        let datasets = self.datasets.values().flat_map(|by_name| by_name.values());
        let slices = datasets.filter_map(|dataset| {
            let mut ranges = dataset.ranges.iter().filter(|range| is_heir(range.shard, dataset));
            let first = ranges.next()?;
            let (first_hash, last) = (first.first_hash, ranges.next_back().unwrap_or(first));
            Some(Slice { dataset: dataset.id, first_hash, last_hash: last.last_hash })
        });
        slices.collect()
    }
}

#[cfg(test)]
mod tests {
    use stratum_stack::DatasetId;

    use super::*;
    use crate::Purpose;
    use crate::map::ShardRecord;

    #[test]
    fn a_dataset_that_was_made_on_a_child_is_inherited_only_from_that_child() {
        let [root, child, elder, younger] = [1, 2, 3, 4].map(LogId);
        let (first, mut map) = (ShardRecord::new(Purpose::HOME, Vec::new()), Map::default());
        for (parent, child) in [(root, child), (child, elder), (child, younger)] {
            map.shards.insert(child, first.child_record(parent, child, None));
        }
        let spread = Dataset::spread(DatasetId(1), &[root, child, elder]);
        let (first_hash, last_hash) = (1 << 63, spread.ranges[1].last_hash);
        let made = Dataset { made_on_children: vec![child, elder], ..spread };
        let divided = made.divided(child, first_hash, younger).unwrap();
        map.datasets.entry("table".into()).or_default().insert("t".into(), divided.into());

        let slice = Slice { dataset: DatasetId(1), first_hash, last_hash };
        let given = [child, elder, younger].map(|it| map.inheritance_of(it));
        assert_eq!(given, [vec![], vec![], vec![slice]]);
        assert_eq!(map.inheritance_from(root, younger), []);
    }
}
