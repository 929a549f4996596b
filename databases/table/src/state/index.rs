//! Secondary indexes. An entry lives on its row's shard and changes in the same transaction, so the
//! two never disagree, and a query asks every shard.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_layers::jobs::Job;
use stratum_serving::{KeyRange, Listing, ShardQuery};
use stratum_stack::{
    Abort, Addressed, DatasetId, Failure, FailureKind, Fault, Feature, Read, Slice, Txn, View,
    WallTime,
};
use stratum_table_api::limits::{INDEXED_BYTES_MAX, INDEXES_MAX};
use stratum_table_api::pb::value::Kind;
use stratum_types::wire;

use super::chores::Share;
use super::features::Features;
use super::keys::{self, Address, Key, PREFIX_BYTES, Space};
use super::{Command, StoredRow, Table};

/// Each shard gives these out by itself. An index that is dropped and made again has another.
pub type IndexId = u64;

/// Where the value begins in an entry.
const VALUE_START: usize = PREFIX_BYTES + size_of::<IndexId>();
const DISK_FULL_PAUSE: Duration = Duration::from_secs(1);
/// In place of the value in a reverse entry. It comes after all values, so no query meets it.
const REVERSE: &[u8] = &[0xff, 0];
/// The longest write can afford to read rows of this size. To change it needs a new format.
const SMALL_ROW_BYTES_MAX: usize = 5 << 10;

pub(super) fn prefix(table: DatasetId, id: IndexId) -> Key {
    Space::Index.key(table, &[&id.to_be_bytes()])
}

/// Bytes that are ordered as the values are, cut to `bytes_max`. None begins another.
fn ordered(value: &Kind, bytes_max: usize) -> Vec<u8> {
    let string = |kind: u8, bytes: &[u8]| {
        let escaped = bytes.iter().take(bytes_max).flat_map(|&byte| match byte {
            0 => [Some(0), Some(0xff)],
            _ => [Some(byte), None],
        });
        [kind].into_iter().chain(escaped.flatten()).chain([0, 0]).collect()
    };
    let number = |kind: u8, bits: u64| [&[kind][..], &bits.to_be_bytes()].concat();
    match value {
        Kind::Blob(blob) => string(1, blob),
        Kind::Text(text) => string(2, text.as_bytes()),
        Kind::Integer(integer) => number(3, *integer as u64 ^ 1 << 63),
        Kind::Real(real) => {
            // The two zeros are equal.
            let bits = if *real == 0.0 { 0 } else { real.to_bits() };
            number(4, if bits >> 63 == 1 { !bits } else { bits | 1 << 63 })
        }
        Kind::Flag(flag) => vec![5, *flag as u8],
    }
}

fn entry(table: DatasetId, id: IndexId, value: &[u8], address: &[u8]) -> Key {
    Space::Index.key(table, &[&id.to_be_bytes(), value, address])
}

/// Where the value ends in an entry.
pub(super) fn address_start(entry: &[u8]) -> Option<usize> {
    let (kind, rest) = entry.get(VALUE_START..)?.split_first()?;
    let length = match kind {
        1 | 2 => rest.windows(2).position(|pair| pair == [0, 0])? + 2,
        3 | 4 => 8,
        _ => 1,
    };
    Some(VALUE_START + 1 + length)
}

fn value_in(row: &StoredRow, column: &str, bytes_max: usize) -> Option<Vec<u8>> {
    Some(ordered(&StoredRow::cells(Some(row)).pick([column].into_iter()).next()??, bytes_max))
}

/// Spares a write that replaces or deletes a large row from reading it.
#[derive(Serialize, Deserialize)]
struct ReverseEntry {
    value: Option<Vec<u8>>,
    expiry: Option<WallTime>,
}

/// What a table's indexes have of one row.
pub(super) struct Indexed {
    /// By index, in the order of their columns.
    values: Vec<Option<Vec<u8>>>,
    pub expiry: Option<WallTime>,
    /// If not, it has no reverse entries.
    is_large: bool,
    has_all_reverse_entries: bool,
}

impl Indexed {
    pub fn of_row(txn: &Txn, features: &Features, address: &[u8], row: Option<&StoredRow>) -> Self {
        let values = StoredRow::cells(row).pick(features.indexes.keys().map(String::as_str));
        Self {
            values: values.map(|it| Some(ordered(&it?, INDEXED_BYTES_MAX))).collect(),
            expiry: row.and_then(StoredRow::expiry),
            is_large: row.is_some_and(|row| is_large(txn, address, row)),
            has_all_reverse_entries: false,
        }
    }

    /// There is none unless every index has one for that row.
    pub fn of_reverse_entries(
        txn: &Txn,
        table: DatasetId,
        features: &Features,
        address: &[u8],
    ) -> Result<Option<Self>, Fault> {
        if !features.has_reverse_entries {
            return Ok(None);
        }
        let (mut values, mut expiry) = (Vec::new(), None);
        for &id in features.indexes.values() {
            let found = txn.get_value::<ReverseEntry>(&entry(table, id, REVERSE, address))?;
            let Some(found) = found else { return Ok(None) };
            values.push(found.value);
            expiry = found.expiry;
        }
        Ok(Some(Self { values, expiry, is_large: true, has_all_reverse_entries: true }))
    }
}

/// Then to read it would cost a write more than to delete all of its entries, of both kinds.
fn is_large(txn: &Txn, address: &[u8], row: &StoredRow) -> bool {
    row.bytes()
        > SMALL_ROW_BYTES_MAX + 2 * INDEXES_MAX * (VALUE_START + REVERSE.len() + address.len())
        && txn.has(Feature::IndexesHaveReverseEntries)
}

/// An index that is being built follows writes too, whichever side of the builder they are on.
pub(super) fn update(
    txn: &mut Txn,
    table: DatasetId,
    features: &mut Features,
    address: &[u8],
    [old, new]: [Indexed; 2],
) {
    for (&id, (was, is)) in features.indexes.values().zip(old.values.iter().zip(&new.values)) {
        if was != is {
            if let Some(was) = was {
                txn.delete(&entry(table, id, was, address));
            }
            if let Some(is) = is {
                txn.put(&entry(table, id, is, address), Bytes::new());
            }
        }
        if new.is_large && (was != is || old.expiry != new.expiry || !old.has_all_reverse_entries) {
            let reverse = ReverseEntry { value: is.clone(), expiry: new.expiry };
            txn.put_value(&entry(table, id, REVERSE, address), &reverse);
        } else if old.is_large && !new.is_large {
            txn.delete(&entry(table, id, REVERSE, address));
        }
    }
    if new.is_large {
        features.note_reverse_entry(txn, table);
    }
}

/// Sees to it that each new index gets the rows that were there first. Says when to be called again.
pub(super) fn keep_building(
    txn: &mut Txn,
    table: DatasetId,
    features: &mut Features,
) -> Result<Option<WallTime>, Fault> {
    wire::declare_stored::<ReverseEntry>();
    if !txn.has(Feature::Jobs) {
        return build_some(txn, table, features);
    }
    for (&index, address) in &features.building {
        let [from, until] = rows_from(txn, table, address).map(|key| Bytes::copy_from_slice(&key));
        let step = Addressed::to::<Table>(&Command::Build { table, index });
        txn.ask(Job::Over { key: job_key(table, index), step, from, until });
    }
    Ok(None)
}

/// One step of the job for an index.
pub(super) fn build(txn: &mut Txn, table: DatasetId, id: IndexId) -> Result<(), Fault> {
    let mut features = Features::read(txn, table)?;
    if txn.ownership().has_dropped(table) || !features.building.contains_key(&id) {
        txn.ask(Job::Cancel { key: job_key(table, id) });
        return Ok(());
    }
    let [first, until] = rows_from(txn, table, &[]);
    while !txn.is_disk_full()
        && let Some(row) = txn.next_job_row()?
    {
        // After a split, some are the other half's.
        if (&first[..]..&until[..]).contains(&&row.0[..]) {
            add_entry(txn, table, &mut features, id, row);
        }
    }
    if txn.is_job_done() {
        features.building.remove(&id);
        features.write(txn, table);
    }
    Ok(())
}

fn job_key(table: DatasetId, id: IndexId) -> Bytes {
    Bytes::copy_from_slice(&prefix(table, id))
}

/// The bounds of this shard's rows, from an address on.
fn rows_from(txn: &Txn, table: DatasetId, address: &[u8]) -> [Key; 2] {
    let (first, until) = keys::rows_of(table, &txn.ownership().hashes(table));
    [first.max(Space::Rows.key(table, &[address])), until]
}

fn add_entry(
    txn: &mut Txn,
    table: DatasetId,
    features: &mut Features,
    id: IndexId,
    (key, row): (Bytes, Bytes),
) {
    let column = features.indexes.iter().find(|(_, it)| **it == id).map(|(name, _)| name);
    let (address, row) = (&key[PREFIX_BYTES..], StoredRow(row));
    let value = column.and_then(|name| value_in(&row, name, INDEXED_BYTES_MAX));
    if let Some(value) = &value {
        txn.put(&entry(table, id, value, address), Bytes::new());
    }
    if is_large(txn, address, &row) {
        let reverse = ReverseEntry { value, expiry: row.expiry() };
        txn.put_value(&entry(table, id, REVERSE, address), &reverse);
        features.note_reverse_entry(txn, table);
    }
}

/// A chore's share of the building, before the third format.
fn build_some(
    txn: &mut Txn,
    table: DatasetId,
    features: &mut Features,
) -> Result<Option<WallTime>, Fault> {
    if txn.is_disk_full() && !features.building.is_empty() {
        return Ok(Some(txn.now() + DISK_FULL_PAUSE));
    }
    let Some((id, from)) = features.building.pop_first() else { return Ok(None) };
    let [from, until] = rows_from(txn, table, &from);
    let Share { rows, next } = Share::of(txn, &from, &until)?;
    rows.into_iter().for_each(|row| add_entry(txn, table, features, id, row));
    features.building.extend(next.map(|next| (id, next.slice(PREFIX_BYTES..))));
    Ok((!features.building.is_empty()).then_some(txn.now()))
}

/// Which values a query wants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bounds {
    /// Of whole values: the first that matches, and the first after that which does not.
    values: (Vec<u8>, Vec<u8>),
    /// The same for entries, which have only the start of a long value.
    entries: (Vec<u8>, Vec<u8>),
    /// Entries go by a real's bits, which puts NaNs on both sides of the numbers.
    is_for_nans: bool,
}

impl Bounds {
    pub fn equal_to(value: &Kind) -> Self {
        if is_nan(value) {
            let kind = ordered(value, 0)[0];
            let reals = (vec![kind], vec![kind + 1]);
            return Self { values: reals.clone(), entries: reals, is_for_nans: true };
        }
        let around = |bytes_max| {
            let value = ordered(value, bytes_max);
            (value.clone(), keys::after(&value).to_vec())
        };
        Self { values: around(usize::MAX), entries: around(INDEXED_BYTES_MAX), is_for_nans: false }
    }

    /// A missing bound is the end of the other's kind. There are none if the two differ in kind,
    /// or one is NaN, which is neither less nor more than anything.
    pub fn between(from: Option<&Kind>, to: Option<&Kind>) -> Option<Self> {
        if [from, to].into_iter().flatten().any(is_nan) {
            return None;
        }
        let kinds = [from, to].map(|bound| bound.map(|value| ordered(value, 0)[0]));
        let (first, end) = match kinds {
            [None, None] => (vec![], vec![0xff]),
            [Some(one), Some(other)] if one != other => return None,
            _ if matches!(from.or(to), Some(Kind::Real(_))) => real_numbers(),
            [Some(kind), _] | [_, Some(kind)] => (vec![kind], vec![kind + 1]),
        };
        let [from, to] = [from, to].map(|bound| bound.map(Self::equal_to));
        let (values_from, entries_from) =
            from.map_or((first.clone(), first), |from| (from.values.0, from.entries.0));
        // Entries that look like `to` may be of lesser values.
        let (values_to, entries_to) = to.map_or((end.clone(), end), |to| {
            let is_whole = to.values == to.entries;
            (to.values.0, if is_whole { to.entries.0 } else { to.entries.1 })
        });
        let (values, entries) = ((values_from, values_to), (entries_from, entries_to));
        Some(Self { values, entries, is_for_nans: false })
    }
}

fn is_nan(value: &Kind) -> bool {
    matches!(value, Kind::Real(real) if real.is_nan())
}

/// The first of the reals that are not NaN, and what comes after the last.
fn real_numbers() -> (Vec<u8>, Vec<u8>) {
    let [first, last] = [f64::NEG_INFINITY, f64::INFINITY].map(|it| ordered(&Kind::Real(it), 0));
    (first, keys::after(&last).to_vec())
}

/// The rows whose `column` is within `bounds`, in the order of its values, as `Row` messages.
#[derive(Clone, Serialize, Deserialize)]
pub struct IndexedRows {
    pub column: String,
    pub bounds: Bounds,
}

impl Listing for IndexedRows {
    type Database = Table;
    const NAME: &'static str = "indexed_rows";
    type Item = Bytes;

    fn keys(&self, view: &View, table: DatasetId) -> Result<KeyRange, Abort<Failure>> {
        let (column, features) = (&self.column, Features::read(view, table)?);
        let Some(id) = features.indexes.get(column) else {
            let why = format!("the table has no index on {column:?}; create one");
            return Err(Abort::Rejected(FailureKind::Invalid.because(why)));
        };
        if features.building.contains_key(id) {
            let why = format!("the index on {column:?} is being built; retry later");
            return Err(Abort::Rejected(FailureKind::Unavailable.because(why)));
        }
        let (from, until) = self.bounds.entries.clone();
        Ok(KeyRange { prefix: prefix(table, *id).to_vec(), from, until: Some(until) })
    }

    fn item(&self, view: &View, entry: &[u8], _: Bytes) -> Result<Option<Bytes>, Fault> {
        let parts = address_start(entry).and_then(|start| entry.split_at_checked(start));
        let (before, address) = parts.ok_or_else(keys::too_short)?;
        if self.bounds.is_for_nans {
            let (first, end) = real_numbers();
            if (&first[..]..&end[..]).contains(&&before[VALUE_START..]) {
                return Ok(None);
            }
        }
        let row = view.get(&Space::Rows.key(keys::table_of(entry)?, &[address]))?.map(StoredRow);
        let row = row.ok_or_else(|| Fault::Damaged("an index entry has no row".into()))?;
        let may_be_cut = before.len() - VALUE_START > INDEXED_BYTES_MAX;
        let (from, until) = &self.bounds.values;
        let is_within = |value: Vec<u8>| *from <= value && value < *until;
        if may_be_cut && !value_in(&row, &self.column, usize::MAX).is_some_and(is_within) {
            return Ok(None);
        }
        let Address { partition, sort, .. } = Address::parse(address)?;
        Ok(Some(row.to_message(partition, sort)))
    }
}

/// The columns whose indexes a shard has finished building.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadyIndexes;

impl ShardQuery for ReadyIndexes {
    type Database = Table;
    const NAME: &'static str = "ready_indexes";
    type Answer = Vec<String>;

    fn read(&self, view: &View, slice: Slice) -> Result<Vec<String>, Fault> {
        let Features { mut indexes, building, .. } = Features::read(view, slice.dataset)?;
        indexes.retain(|_, id| !building.contains_key(id));
        Ok(indexes.into_keys().collect())
    }
}
