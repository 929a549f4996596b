//! Views that no replica has, for tests: one from the middle of an apply batch, and one with only
//! what a split would leave.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use stratum_store::{Change, Direction, Rows, Snapshot, StoreError, merge};

use crate::View;

impl View {
    /// The same view, with only those keys of its keyspace for which `keep` is true.
    pub fn keeping(&self, keep: impl Fn(&[u8]) -> bool + Send + Sync + 'static) -> Self {
        let owner = self.owner;
        self.altered(BTreeMap::new(), move |key| key.strip_prefix(&owner.0).is_none_or(&keep))
    }

    /// The same view after these changes, which may be to any keyspace.
    pub(crate) fn after<'a>(&self, changes: impl Iterator<Item = Change<'a>>) -> Self {
        let changes = changes
            .map(|(key, value)| (Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice)));
        self.altered(changes.collect(), |_| true)
    }

    fn altered(
        &self,
        changes: Changes,
        shows: impl Fn(&[u8]) -> bool + Send + Sync + 'static,
    ) -> Self {
        let mut view = self.clone();
        view.snapshot = Arc::new(Altered { base: view.snapshot, changes, shows });
        view
    }
}

type Changes = BTreeMap<Bytes, Option<Bytes>>;

struct Altered<F> {
    base: Arc<dyn Snapshot>,
    changes: Changes,
    shows: F,
}

impl<F: Fn(&[u8]) -> bool + Send + Sync> Snapshot for Altered<F> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        match self.changes.get(key) {
            _ if !(self.shows)(key) => Ok(None),
            Some(changed) => Ok(changed.clone()),
            None => self.base.get(key),
        }
    }

    fn range(&self, from: &[u8], until: &[u8], direction: Direction) -> Rows<'_> {
        let mut changes = Vec::from_iter(self.changes.clone());
        changes.retain(|(key, _)| (from..until).contains(&&key[..]));
        if direction == Direction::Backward {
            changes.reverse();
        }
        let rows = merge(self.base.range(from, until, direction), changes.into_iter(), direction);
        Box::new(rows.filter(|row| row.as_ref().map_or(true, |(key, _)| (self.shows)(key))))
    }
}
