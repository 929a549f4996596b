//! Secondary indexes. An entry lives on its row's shard and changes in the same transaction, so the
//! two never disagree, and a query asks every shard.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{DatasetId, Direction, Fault, Read, Txn, WallTime};
use stratum_table_api::limits::INDEXED_BYTES_MAX;
use stratum_table_api::pb::value::Kind;

use super::StoredRow;
use super::chores::Share;
use super::features::Features;
use super::keys::{self, Address, Hashes, Key, PREFIX_BYTES, Space};
use super::listing::{Listing, Room};

/// Each shard gives these out by itself. An index that is dropped and made again has another.
pub type IndexId = u64;

/// How many entries of other shards' rows a page passes over for each row that it has room for.
const PASSED_A_ROW: usize = 8;
const DISK_FULL_PAUSE: Duration = Duration::from_secs(1);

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
    let start = PREFIX_BYTES + size_of::<IndexId>();
    let (kind, rest) = entry.get(start..)?.split_first()?;
    let length = match kind {
        1 | 2 => rest.windows(2).position(|pair| pair == [0, 0])? + 2,
        3 | 4 => 8,
        _ => 1,
    };
    Some(start + 1 + length)
}

fn value_in(row: &StoredRow, column: &str, bytes_max: usize) -> Option<Vec<u8>> {
    Some(ordered(&StoredRow::cells(Some(row)).pick([column].into_iter()).next()??, bytes_max))
}

/// An index that is being built follows writes too, whichever side of the builder they are on.
pub(super) fn update(
    txn: &mut Txn,
    table: DatasetId,
    indexes: &BTreeMap<String, IndexId>,
    address: &[u8],
    old: &Option<StoredRow>,
    new: &Option<StoredRow>,
) {
    if indexes.is_empty() {
        return;
    }
    let columns = || indexes.keys().map(String::as_str);
    let [old, new] = [old, new].map(|row| StoredRow::cells(row.as_ref()).pick(columns()));
    for (&id, values) in indexes.values().zip(old.zip(new)) {
        let [old, new] = <[_; 2]>::from(values).map(|it| Some(ordered(&it?, INDEXED_BYTES_MAX)));
        if old != new {
            if let Some(old) = old {
                txn.delete(&entry(table, id, &old, address));
            }
            if let Some(new) = new {
                txn.put(&entry(table, id, &new, address), Bytes::new());
            }
        }
    }
}

/// Indexes some of the rows that were there first, and says when to go on.
pub(super) fn build_some(
    txn: &mut Txn,
    table: DatasetId,
    features: &mut Features,
) -> Result<Option<WallTime>, Fault> {
    if txn.is_disk_full() && !features.building.is_empty() {
        return Ok(Some(txn.now() + DISK_FULL_PAUSE));
    }
    let Some((id, from)) = features.building.pop_first() else { return Ok(None) };
    let column = features.indexes.iter().find(|(_, it)| **it == id).map(|(name, _)| name);
    let (first, until) = keys::rows_of(table, &txn.ownership().hashes(table));
    let Share { rows, next } =
        Share::of(txn, &first.max(Space::Rows.key(table, &[&from])), &until)?;
    for (key, row) in rows {
        let row = StoredRow(row);
        if let Some(value) = column.and_then(|name| value_in(&row, name, INDEXED_BYTES_MAX)) {
            txn.put(&entry(table, id, &value, &key[PREFIX_BYTES..]), Bytes::new());
        }
    }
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
}

impl Bounds {
    pub fn bytes(&self) -> usize {
        self.values.0.len() + self.values.1.len()
    }

    pub fn equal_to(value: &Kind) -> Self {
        let around = |bytes_max| {
            let value = ordered(value, bytes_max);
            (value.clone(), keys::after(&value).to_vec())
        };
        Self { values: around(usize::MAX), entries: around(INDEXED_BYTES_MAX) }
    }

    /// A missing bound is the end of the other's kind. There are none if the two differ in kind.
    pub fn between(from: Option<&Kind>, to: Option<&Kind>) -> Option<Self> {
        let kinds = [from, to].map(|bound| bound.map(|value| ordered(value, 0)[0]));
        let (first, end) = match kinds {
            [None, None] => (vec![], vec![0xff]),
            [Some(one), Some(other)] if one != other => return None,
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
        Some(Self { values: (values_from, values_to), entries: (entries_from, entries_to) })
    }
}

/// The rows with these hashes whose `column` is within `bounds`, from the place `from`.
pub fn query(
    state: &impl Read,
    (table, hashes): (DatasetId, &Hashes),
    (column, id): (&str, IndexId),
    (bounds, from): (&Bounds, &[u8]),
    mut room: Room,
) -> Result<Listing, Fault> {
    let key_at = |place: &[u8]| Space::Index.key(table, &[&id.to_be_bytes(), place]);
    let (first, until) = (key_at(from.max(&bounds.entries.0)), key_at(&bounds.entries.1));
    let (mut listing, place_start) = (Listing::default(), key_at(&[]).len());
    let mut entries_left = room.rows.saturating_mul(PASSED_A_ROW);
    for entry in state.range(&first, Some(&until), Direction::Forward) {
        let (key, _) = entry?;
        let place = key.slice(place_start..);
        if !room.is_left() || entries_left == 0 {
            listing.next = Some(place);
            break;
        }
        entries_left -= 1;
        let address =
            address_start(&key).and_then(|start| key.get(start..)).ok_or_else(keys::too_short)?;
        let Address { hash, partition, sort } = Address::parse(address)?;
        if !hashes.contains(&hash) {
            continue;
        }
        let row = state.get(&Space::Rows.key(table, &[address]))?.map(StoredRow);
        let row = row.ok_or_else(|| Fault::Damaged("an index entry has no row".into()))?;
        room.take(row.message_size(partition, sort));
        let may_be_cut = place.len() - address.len() > INDEXED_BYTES_MAX;
        let is_within = |value: Vec<u8>| bounds.values.0 <= value && value < bounds.values.1;
        if !may_be_cut || value_in(&row, column, usize::MAX).is_some_and(is_within) {
            listing.rows.push((place, row.to_message(partition, sort)));
        }
    }
    Ok(listing)
}
