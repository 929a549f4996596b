//! What a table keeps besides its rows, and how that follows each write.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{DatasetId, DatasetState, Fault, Read, Txn, View};
use stratum_table_api::pb::row_change::Kind;
use stratum_types::wire;

use super::apply::Step;
use super::chores::Chores;
use super::feed::{self, Changed};
use super::head::{Head, Mode};
use super::index::{self, IndexId};
use super::keys::{self, PREFIX_BYTES, Space};
use super::{Partition, StoredRow};

/// What a table's owner has asked for. Every shard is sent the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The greatest wins, so settings may be sent again, by anyone, in any order.
    pub revision: u64,
    /// By column.
    pub indexes: BTreeMap<String, IndexId>,
    /// Zero for no feed.
    pub feed_retention_ms: u64,
    pub is_dropped: bool,
}

/// What the map keeps with a table.
#[derive(Default, Serialize, Deserialize)]
pub struct Notes {
    pub settings: Settings,
    /// Some shard may not have them yet.
    pub is_unsettled: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Features {
    pub settings: Settings,
    /// The indexes that lack some rows, each with the address of the first that it may lack.
    pub building: BTreeMap<IndexId, Bytes>,
    /// The feed has every change after this version.
    pub feed_floor: u64,
}

impl Features {
    pub fn read(state: &impl Read, table: DatasetId) -> Result<Self, Fault> {
        Ok(state.get_value(&Space::Features.of(table))?.unwrap_or_default())
    }

    pub(super) fn write(&self, txn: &mut Txn, table: DatasetId) {
        txn.put_value(&Space::Features.of(table), self);
    }

    pub fn has_feed(&self) -> bool {
        self.settings.feed_retention_ms > 0
    }
}

impl Settings {
    /// Whether a shard that has these has no use for `other`.
    pub fn outrank(&self, other: &Self) -> bool {
        (self.is_dropped, self.revision) >= (other.is_dropped, other.revision)
    }
}

/// The notes are unsettled, so a change that had reached only some shards is finished.
pub(super) fn dataset_state(view: &View, table: DatasetId) -> Result<DatasetState, Fault> {
    let settings = Features::read(view, table)?.settings;
    let (is_dropped, revision) = (settings.is_dropped, settings.revision);
    let is_untouched = revision == 0 && Head::read(view, table)?.last_version == 0;
    let notes = wire::encode(&Notes { settings, is_unsettled: revision > 0 });
    Ok(DatasetState { is_dropped, revision, is_untouched, notes: Some(notes.into()) })
}

pub(super) fn configure(txn: &mut Txn, table: DatasetId, new: Settings) -> Result<(), Fault> {
    let (mut head, mut features) = (Head::read(txn, table)?, Features::read(txn, table)?);
    if features.settings.is_dropped || features.settings.outrank(&new) {
        return Ok(());
    }
    let mut chores = Chores::read(txn, table)?;
    if !features.has_feed() {
        features.feed_floor = head.last_version;
    }
    let has = |settings: &Settings, id: &IndexId| settings.indexes.values().any(|it| it == id);
    for id in features.settings.indexes.values().filter(|id| !has(&new, id)) {
        features.building.remove(id);
        let entries = index::prefix(table, *id);
        chores.sweep(&entries, &keys::after(&entries));
    }
    let added = new.indexes.values().filter(|id| !has(&features.settings, id));
    features.building.extend(added.map(|&id| (id, Bytes::new())));
    features.settings = new;

    head.mode = if features.settings.is_dropped {
        chores.sweep(&Space::Rows.of(table), &Space::Rows.end(table));
        chores.sweep(&Space::Index.of(table), &Space::FeedChanges.end(table));
        Mode::Dropped
    } else if features.has_feed() || !features.settings.indexes.is_empty() {
        Mode::Followed
    } else {
        Mode::Plain
    };
    head.write(txn, table);
    features.write(txn, table);
    chores.run_by(txn, table, txn.now());
    Ok(())
}

/// A table's indexes and feed, during one write.
pub(super) struct Followers {
    table: DatasetId,
    features: Features,
    /// The rows that it changes, by sort key, as they were if an index needs to know.
    touched: BTreeMap<Bytes, Option<StoredRow>>,
    /// Why a row that is gone went.
    pub removal: Kind,
}

impl Followers {
    pub fn of(txn: &Txn, table: DatasetId, head: &Head) -> Result<Option<Box<Self>>, Fault> {
        if head.mode != Mode::Followed {
            return Ok(None);
        }
        let features = Features::read(txn, table)?;
        Ok(Some(Box::new(Self {
            table,
            features,
            touched: BTreeMap::new(),
            removal: Kind::Deleted,
        })))
    }

    pub fn wants_old_row(&self, sort: &[u8]) -> bool {
        !self.features.settings.indexes.is_empty() && !self.touched.contains_key(sort)
    }

    pub fn touch(&mut self, sort: &Bytes, old: Option<StoredRow>) {
        self.touched.entry(sort.clone()).or_insert(old);
    }

    /// Comes after the write's last change.
    pub fn follow(
        self,
        txn: &mut Txn,
        partition: &Partition,
        version: u64,
        events: &mut Vec<Changed>,
    ) -> Step {
        let Self { table, features, touched, removal } = self;
        let mut changes = Vec::with_capacity(touched.len());
        for (sort, old) in touched {
            let new = partition.get(txn, &sort)?;
            let address = &partition.key(&sort)[PREFIX_BYTES..];
            index::update(txn, table, &features.settings.indexes, address, &old, &new);
            changes.push((sort, new));
        }
        if features.has_feed() && !changes.is_empty() {
            let write = feed::Write { table, partition: partition.name, version, removal };
            events.push(write.record(txn, &changes, features.settings.feed_retention_ms)?);
        }
        Ok(())
    }
}
