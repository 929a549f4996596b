//! A global index's entries: where they lie, how they change, and how they are read.
//!
//! A unique index has one key for a value, its *claim*, which holds the row's address. Any other has a key for
//! each row. Those are spread over [`VALUE_HASHES`] places, so that transactions do not wait for each other.

use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_serving::Query;
use stratum_stack::{DatasetId, Direction, FailureKind, Fault, Place, Read, Txn, View};
use stratum_table_api::{VALUE_HASHES, partition_hash, value_hash};

use super::{GlobalIndexId, ShardIndex, Stage};
use crate::Table;
use crate::state::features::Features;
use crate::state::keys::{self, Key, PREFIX_BYTES, Space};
use crate::state::page_rows;

/// Where the hash begins in an entry's key. From there on, the key is the entry's *position*.
pub(crate) const HASH_START: usize = PREFIX_BYTES + size_of::<GlobalIndexId>();
const DIGEST_BYTES: usize = 16;
const ADDRESSES_BYTES_MAX: usize = 256 << 10;
/// The first byte of a `Value` message with a real.
const REAL: u8 = 4 << 3 | 1;

/// Stands for a row's values in an index, however long those are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ValueId {
    /// The first of its places.
    pub hash: u64,
    digest: [u8; DIGEST_BYTES],
}

impl ValueId {
    /// For what [`join`] gives.
    pub(crate) fn of(joined: &[u8]) -> Self {
        let digest = *digest(&SHA256, joined).as_ref().first_chunk().expect("it is twice as long");
        Self { hash: value_hash(joined), digest }
    }

    pub(crate) fn last_hash(self) -> u64 {
        self.hash + (VALUE_HASHES - 1)
    }

    /// Of a row's entry in an index that is not unique.
    pub(crate) fn hash_for(self, address: &[u8]) -> u64 {
        self.hash + partition_hash(address) % VALUE_HASHES
    }

    /// Likewise.
    pub(crate) fn position_for(self, address: &[u8]) -> Vec<u8> {
        [&self.hash_for(address).to_be_bytes()[..], &self.digest, address].concat()
    }

    pub(crate) fn claim_key(self, table: DatasetId, index: GlobalIndexId) -> Key {
        Space::Entries.key(table, &[&index.to_be_bytes(), &self.hash.to_be_bytes(), &self.digest])
    }
}

/// Joins `Value` messages, so that equal values give equal bytes. A row that lacks one is not indexed.
pub(crate) fn join(values: impl Iterator<Item = Option<impl AsRef<[u8]>>>) -> Option<Vec<u8>> {
    let mut joined = Vec::new();
    for value in values {
        joined.extend_from_slice(canonical(value?.as_ref()));
    }
    Some(joined)
}

/// Whether [`join`] would give that.
pub(crate) fn are_joined_as<'a>(
    mut values: impl Iterator<Item = Option<&'a [u8]>>,
    joined: &[u8],
) -> bool {
    values.try_fold(joined, |rest, value| rest.strip_prefix(canonical(value?))) == Some(&[])
}

fn canonical(value: &[u8]) -> &[u8] {
    let bits = value.strip_prefix(&[REAL]).and_then(|it| it.try_into().ok());
    match bits.map(f64::from_le_bytes) {
        Some(0.0) => &[REAL, 0, 0, 0, 0, 0, 0, 0, 0],
        Some(real) if real.is_nan() => &[REAL, !0, !0, !0, !0, !0, !0, !0, !0],
        _ => value,
    }
}

pub(super) fn prefix(table: DatasetId, index: GlobalIndexId) -> Key {
    Space::Entries.key(table, &[&index.to_be_bytes()])
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edit {
    pub index: GlobalIndexId,
    pub value: ValueId,
    pub change: EntryChange,
}

/// Each names rows by their addresses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EntryChange {
    Add(Bytes),
    Remove(Bytes),
    /// It is refused unless the claim is as it `was` planned.
    Claim {
        was: Option<Bytes>,
        becomes: Option<Bytes>,
    },
}

impl Edit {
    pub(crate) fn hash(&self) -> u64 {
        match &self.change {
            EntryChange::Add(row) | EntryChange::Remove(row) => self.value.hash_for(row),
            EntryChange::Claim { .. } => self.value.hash,
        }
    }

    pub(crate) fn adds(&self) -> bool {
        matches!(
            self.change,
            EntryChange::Add(_) | EntryChange::Claim { was: None, becomes: Some(_) }
        )
    }

    pub(crate) fn key(&self, table: DatasetId) -> Key {
        match &self.change {
            EntryChange::Add(row) | EntryChange::Remove(row) => {
                let position = self.value.position_for(row);
                Space::Entries.key(table, &[&self.index.to_be_bytes(), &position])
            }
            EntryChange::Claim { .. } => self.value.claim_key(table, self.index),
        }
    }
}

pub(crate) fn edit(txn: &mut Txn, table: DatasetId, edits: &[Edit]) -> Result<(), Fault> {
    // What was promised before a loss is applied all the same.
    if !txn.is_promised() && !are_as_planned(txn, table, edits)? {
        return Err(txn.refuse(FailureKind::Outdated.because("an index has changed; try again")));
    }
    for edit in edits {
        match &edit.change {
            EntryChange::Claim { was, becomes } if was == becomes => {}
            EntryChange::Add(_) => txn.put(&edit.key(table), Bytes::new()),
            EntryChange::Claim { becomes: Some(row), .. } => txn.put(&edit.key(table), row.clone()),
            EntryChange::Remove(_) | EntryChange::Claim { .. } => txn.delete(&edit.key(table)),
        }
    }
    Ok(())
}

/// A shard that lacks an index would never free its entries.
fn are_as_planned(txn: &Txn, table: DatasetId, edits: &[Edit]) -> Result<bool, Fault> {
    let features = Features::read(txn, table)?;
    for edit in edits {
        if features.global_index(edit.index).is_none_or(|index| index.is_suspect) {
            return Ok(false);
        }
        if let EntryChange::Claim { was, .. } = &edit.change
            && (Claim { table, index: edit.index, value: edit.value }).holder(txn, &features)?
                != *was
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The address of the row that has a value in a unique index, ready or not.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub table: DatasetId,
    pub index: GlobalIndexId,
    pub value: ValueId,
}

impl Query for Claim {
    type Database = Table;
    const NAME: &'static str = "claim";
    type Answer = Option<Bytes>;

    fn place(&self) -> Option<Place> {
        Some(Place { dataset: self.table, hash: self.value.hash })
    }

    fn read(&self, view: &View) -> Result<Option<Bytes>, Fault> {
        self.holder(view, &Features::read(view, self.table)?)
    }
}

impl Claim {
    /// Once a drop has begun, every value is free: other shards may no longer give up their rows' claims.
    fn holder(&self, state: &impl Read, features: &Features) -> Result<Option<Bytes>, Fault> {
        match features.global_index(self.index) {
            Some(index) if index.definition.stage != Stage::Dropping => {
                state.get(&self.value.claim_key(self.table, self.index))
            }
            _ => Ok(None),
        }
    }
}

/// Some of one value's entries, in the index on these columns.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub columns: Arc<[String]>,
    pub value: ValueId,
    /// The position to begin at, which has one of the value's hashes. Empty for the first.
    pub from: Bytes,
    /// The last that the map gives the same shard. One that has never split does not know its own.
    pub last_hash: u64,
    pub limit: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Entries {
    NoIndex,
    NotReady,
    Unique(Option<Bytes>),
    /// With the position to go on from, if there may be more.
    Page {
        addresses: Vec<Bytes>,
        next: Option<Bytes>,
    },
}

impl Entries {
    pub fn are_none(&self) -> bool {
        match self {
            Self::Unique(address) => address.is_none(),
            Self::Page { addresses, next } => addresses.is_empty() && next.is_none(),
            Self::NoIndex | Self::NotReady => false,
        }
    }
}

impl Wanted {
    pub fn first_hash(&self) -> u64 {
        self.from.first_chunk().map_or(self.value.hash, |hash| u64::from_be_bytes(*hash))
    }

    pub fn index_among<'a>(&self, features: &'a Features) -> Option<&'a ShardIndex> {
        features.global.iter().find(|it| it.definition.columns == *self.columns)
    }

    pub fn read(&self, view: &View, table: DatasetId) -> Result<Entries, Fault> {
        let features = Features::read(view, table)?;
        let index = match self.index_among(&features) {
            None => return Ok(Entries::NoIndex),
            Some(index) if index.definition.stage == Stage::Dropping => {
                return Ok(Entries::NoIndex);
            }
            Some(index) if !index.is_ready() => {
                return Ok(Entries::NotReady);
            }
            Some(index) => &index.definition,
        };
        if !index.is_unique {
            return self.page(view, table, index.id);
        }
        let claim = self.from.is_empty().then(|| view.get(&self.value.claim_key(table, index.id)));
        Ok(Entries::Unique(claim.transpose()?.flatten()))
    }

    fn page(&self, view: &View, table: DatasetId, index: GlobalIndexId) -> Result<Entries, Fault> {
        let key = |position: &[u8]| Space::Entries.key(table, &[&index.to_be_bytes(), position]);
        let last_hash = self.last_hash.min(*view.ownership().hashes(table).end());
        let from = key(&self.from).max(key(&self.value.hash.to_be_bytes()));
        let until = keys::after(&key(&last_hash.to_be_bytes()));
        let (mut addresses, mut bytes) = (Vec::new(), 0);
        for entry in view.range(&from, Some(&until), Direction::Forward) {
            let (entry, _) = entry?;
            if addresses.len() == page_rows(self.limit as usize) || bytes >= ADDRESSES_BYTES_MAX {
                return Ok(Entries::Page { addresses, next: Some(entry.slice(HASH_START..)) });
            }
            // Other values may share these hashes.
            let (_, rest) = keys::split_number(&entry[HASH_START..])?;
            if let Some(address) = rest.strip_prefix(&self.value.digest) {
                bytes += address.len();
                addresses.push(entry.slice_ref(address));
            }
        }
        let next = (last_hash < self.value.last_hash()).then(|| last_hash + 1);
        Ok(Entries::Page { addresses, next: next.map(|it| it.to_be_bytes().to_vec().into()) })
    }
}
