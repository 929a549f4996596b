//! What a table keeps besides its rows, and how that follows each write.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{DatasetId, Fault, Feature, Read, Txn, View};
use stratum_types::wire;

use super::apply::{ROW_ALLOWANCE, Step};
use super::chores::Chores;
use super::feed;
use super::global::{self, GlobalIndex, ShardIndex};
use super::head::{Head, Mode};
use super::index::{self, IndexId, Indexed};
use super::keys::{self, PREFIX_BYTES, Space};
use super::{Partition, StoredRow};

/// What a table's owner has asked for. Every shard is sent the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The columns that have an index.
    pub indexes: BTreeSet<String>,
    /// Zero for no feed.
    pub feed_retention_ms: u64,
    /// From format 8 on.
    pub global_indexes: Vec<GlobalIndex>,
}

/// What one shard has made of a table's [`Settings`].
#[derive(Default, Serialize, Deserialize)]
pub struct Features {
    /// By column.
    pub indexes: BTreeMap<String, IndexId>,
    last_index_id: IndexId,
    pub feed_retention_ms: u64,
    /// The indexes that lack some rows, each with the address of the first that it may lack.
    pub building: BTreeMap<IndexId, Bytes>,
    /// Until there was one, no write looks for any.
    pub has_reverse_entries: bool,
    pub global: Vec<ShardIndex>,
    /// Whether the table has been given any, in format 8 or later. It then takes no `Load`.
    pub has_settings: bool,
}

impl Features {
    pub fn read(state: &impl Read, table: DatasetId) -> Result<Self, Fault> {
        Ok(state.get_value(&Space::Features.of(table))?.unwrap_or_default())
    }

    pub(super) fn write(&self, txn: &mut Txn, table: DatasetId) {
        txn.put_value(&Space::Features.of(table), self);
    }

    pub(super) fn note_reverse_entry(&mut self, txn: &mut Txn, table: DatasetId) {
        if !std::mem::replace(&mut self.has_reverse_entries, true) {
            self.write(txn, table);
        }
    }

    pub fn has_feed(&self) -> bool {
        self.feed_retention_ms > 0
    }
}

/// Spares a run of reads the decoding of the same features again.
#[derive(Default)]
pub(crate) struct LastFeatures {
    encoded: Vec<u8>,
    decoded: Features,
}

impl LastFeatures {
    /// There are none unless the view [lends](View::lend) them.
    pub fn lent_by(&mut self, view: &View, table: DatasetId) -> Option<&Features> {
        let mut are_current = false;
        view.lend(&Space::Features.of(table), |lent| {
            let Some(encoded) = lent else { return };
            if encoded != self.encoded {
                let Ok(decoded) = wire::decode(encoded) else { return };
                *self = Self { encoded: encoded.to_vec(), decoded };
            }
            are_current = true;
        });
        are_current.then_some(&self.decoded)
    }
}

/// Has the table give out only versions above `floor` from now on.
pub(super) fn skip_versions(txn: &mut Txn, table: DatasetId, floor: u64) -> Result<(), Fault> {
    let mut head = Head::read(txn, table)?;
    head.leap_to(floor);
    head.write(txn, table);
    if Features::read(txn, table)?.has_feed() {
        feed::log_of(table).skip_to(txn, head.last_version)?;
    }
    Ok(())
}

pub(super) fn configure(txn: &mut Txn, table: DatasetId, new: Settings) -> Result<(), Fault> {
    let (mut head, mut features) = (Head::read(txn, table)?, Features::read(txn, table)?);
    let mut chores = Chores::read(txn, table)?;
    features.has_settings = txn.has(Feature::UnfinishedDatasets);
    features.feed_retention_ms = new.feed_retention_ms;
    if features.has_feed() {
        feed::log_of(table).skip_to(txn, head.last_version)?;
    }
    for (_, id) in features.indexes.extract_if(.., |column, _| !new.indexes.contains(column)) {
        features.building.remove(&id);
        let entries = index::prefix(table, id);
        chores.sweep(&entries, &keys::after(&entries));
    }
    for column in new.indexes {
        features.indexes.entry(column).or_insert_with(|| {
            features.last_index_id += 1;
            features.building.insert(features.last_index_id, Bytes::new());
            features.last_index_id
        });
    }
    global::configure(txn, (table, &head), (&mut features, &mut chores), new.global_indexes)?;
    let is_followed =
        features.has_feed() || !features.indexes.is_empty() || !features.global.is_empty();
    head.mode = if is_followed { Mode::Followed } else { Mode::Plain };
    head.write(txn, table);
    features.write(txn, table);
    chores.run_by(txn, table, txn.now());
    Ok(())
}

/// The stack refuses the table's writes and reads from here on, so its keys can go at leisure.
pub(super) fn discard(txn: &mut Txn, table: DatasetId) -> Result<(), Fault> {
    if txn.has(Feature::VersionsOutliveDrops) {
        let highest = highest_dropped(txn)?.max(Head::read(txn, table)?.last_version);
        txn.put_value(keys::HIGHEST_DROPPED, &highest);
    }
    let mut chores = Chores::read(txn, table)?;
    chores.sweep(&Space::Head.of(table), &Space::Features.end(table));
    chores.sweep(&Space::Index.of(table), &Space::Expiry.end(table));
    if txn.has(Feature::GlobalIndexes) && !Features::read(txn, table)?.global.is_empty() {
        chores.sweep(&Space::Entries.of(table), &Space::Entries.end(table));
    }
    chores.run_by(txn, table, txn.now());
    Ok(())
}

pub(super) fn highest_dropped(state: &impl Read) -> Result<u64, Fault> {
    Ok(state.get_value(keys::HIGHEST_DROPPED)?.unwrap_or(0))
}

/// To delete one entry of an index and write another, of some hundreds of bytes each.
const INDEX_ALLOWANCE: u64 = 5 << 10;

/// A table's indexes and feed, during one write.
pub(super) struct Followers {
    table: DatasetId,
    features: Features,
    /// The rows that it changes, by sort key, as they were if an index needs to know.
    touched: BTreeMap<Bytes, Old>,
    /// The write is a row's expiry, and no client's.
    pub is_expiry: bool,
}

enum Old {
    Row(Option<StoredRow>),
    Unread(Indexed),
}

impl Followers {
    pub fn of(txn: &Txn, table: DatasetId, head: &Head) -> Result<Option<Box<Self>>, Fault> {
        if head.mode != Mode::Followed {
            return Ok(None);
        }
        let features = Features::read(txn, table)?;
        Ok(Some(Box::new(Self { table, features, touched: BTreeMap::new(), is_expiry: false })))
    }

    pub fn global_indexes(&self) -> &[ShardIndex] {
        &self.features.global
    }

    /// For a row that is about to change. It is read only if the indexes need that. Gives what its
    /// reverse entries say, if those were read in its place.
    pub fn look_up(
        &mut self,
        txn: &Txn,
        partition: &Partition,
        sort: &[u8],
    ) -> Result<Option<&Indexed>, Fault> {
        if self.features.indexes.is_empty() || self.touched.contains_key(sort) {
            self.touch(sort, None);
            return Ok(None);
        }
        let address = &partition.key(sort)[PREFIX_BYTES..];
        let old = match Indexed::of_reverse_entries(txn, self.table, &self.features, address)? {
            Some(indexed) => Old::Unread(indexed),
            None => Old::Row(partition.get(txn, sort)?),
        };
        Ok(match self.touched.entry(Bytes::copy_from_slice(sort)).or_insert(old) {
            Old::Unread(indexed) => Some(indexed),
            Old::Row(_) => None,
        })
    }

    pub fn touch(&mut self, sort: &[u8], old: Option<StoredRow>) {
        self.touched.entry(Bytes::copy_from_slice(sort)).or_insert(Old::Row(old));
    }

    /// Comes after the write's last change.
    pub fn follow(self, txn: &mut Txn, partition: &Partition, version: u64) -> Step {
        let Self { table, mut features, touched, is_expiry } = self;
        if features.indexes.is_empty() && !features.has_feed() {
            return Ok(());
        }
        let mut changes = Vec::with_capacity(touched.len());
        for (sort, old) in touched {
            txn.begin_part(ROW_ALLOWANCE + features.indexes.len() as u64 * INDEX_ALLOWANCE);
            let new = partition.get(txn, &sort)?;
            let address = &partition.key(&sort)[PREFIX_BYTES..];
            if !features.indexes.is_empty() {
                let old = match old {
                    Old::Row(row) => Indexed::of_row(txn, &features, address, row.as_ref()),
                    Old::Unread(indexed) => indexed,
                };
                let new = Indexed::of_row(txn, &features, address, new.as_ref());
                index::update(txn, table, &mut features, address, [old, new]);
            }
            changes.push((sort, new));
        }
        if features.has_feed() && !changes.is_empty() {
            let write = feed::Write { table, partition, version, is_expiry };
            write.record(txn, changes, features.feed_retention_ms)?;
        }
        Ok(())
    }
}
