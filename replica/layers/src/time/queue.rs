//! Every timer's row, by its database and by when it is due.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use stratum_stack::{Tag, WallTime};

use super::timers::TIMER;

/// The start of a timer's row, which names its database.
pub(super) type Owner = [u8; TIMER.len() + size_of::<Tag>()];

#[derive(Default)]
pub(super) struct Queue(BTreeMap<Owner, BTreeSet<(WallTime, Bytes)>>);

impl Queue {
    fn of(&mut self, row: &[u8]) -> &mut BTreeSet<(WallTime, Bytes)> {
        self.0.entry(row.first_chunk().copied().unwrap_or_default()).or_default()
    }

    pub fn insert(&mut self, at: WallTime, row: Bytes) {
        self.of(&row).insert((at, row));
    }

    pub fn remove(&mut self, at: WallTime, row: Bytes) {
        self.of(&row).remove(&(at, row));
    }

    pub fn owners(&self) -> Vec<Owner> {
        self.0.keys().copied().collect()
    }

    /// Of all databases.
    pub fn first(&self) -> Option<&(WallTime, Bytes)> {
        self.0.values().filter_map(BTreeSet::first).min()
    }

    pub fn first_of(&self, owner: Owner) -> Option<&(WallTime, Bytes)> {
        self.0.get(&owner)?.first()
    }

    pub fn last_due_of(&self, owner: Owner, now: WallTime) -> Option<&(WallTime, Bytes)> {
        self.0.get(&owner)?.range(..(now + Duration::from_millis(1), Bytes::new())).next_back()
    }
}
