//! A view with some of its keys hidden, for tests of what a split would leave a shard.

use std::sync::Arc;

use bytes::Bytes;
use stratum_store::{Direction, Rows, Snapshot, StoreError};

use crate::{Tag, View};

impl View {
    /// The same view, with only those keys of its keyspace for which `keep` is true.
    pub fn keeping(&self, keep: impl Fn(&[u8]) -> bool + Send + Sync + 'static) -> Self {
        let mut view = self.clone();
        view.snapshot = Arc::new(Filtered { all: view.snapshot, owner: view.owner, keep });
        view
    }
}

struct Filtered<F> {
    all: Arc<dyn Snapshot>,
    owner: Tag,
    keep: F,
}

impl<F: Fn(&[u8]) -> bool> Filtered<F> {
    fn shows(&self, key: &[u8]) -> bool {
        key.strip_prefix(&self.owner.0).is_none_or(&self.keep)
    }
}

impl<F: Fn(&[u8]) -> bool + Send + Sync> Snapshot for Filtered<F> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        if self.shows(key) { self.all.get(key) } else { Ok(None) }
    }

    fn range(&self, from: &[u8], until: &[u8], direction: Direction) -> Rows<'_> {
        let rows = self.all.range(from, until, direction);
        Box::new(rows.filter(|row| row.as_ref().map_or(true, |(key, _)| self.shows(key))))
    }
}
