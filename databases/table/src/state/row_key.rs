//! A row's key in the store, from which its parts can be had again.

use stratum_stack::{DatasetId, Place};
use stratum_table_api::partition_hash;

use super::keys::{Key, PREFIX_BYTES, Space};

const LENGTH_AT: usize = PREFIX_BYTES + size_of::<u64>();
const PARTITION_AT: usize = LENGTH_AT + size_of::<u16>();

/// A short one takes no allocation.
#[derive(Clone)]
pub(crate) struct RowKey {
    bytes: Key,
    sort_at: usize,
}

impl RowKey {
    pub fn new(table: DatasetId, partition: &[u8], sort: &[u8]) -> Self {
        let sort_at = PARTITION_AT + partition.len();
        let mut bytes = Key::from_elem(0, sort_at + sort.len());
        let key = &mut bytes[..];
        key[..size_of::<u32>()].copy_from_slice(&table.0.to_be_bytes());
        key[size_of::<u32>()] = Space::Rows as u8;
        key[PREFIX_BYTES..LENGTH_AT].copy_from_slice(&partition_hash(partition).to_be_bytes());
        // The frontend lets in no name that is longer than this can say.
        key[LENGTH_AT..PARTITION_AT].copy_from_slice(&(partition.len() as u16).to_be_bytes());
        key[PARTITION_AT..sort_at].copy_from_slice(partition);
        key[sort_at..].copy_from_slice(sort);
        Self { bytes, sort_at }
    }

    /// No row has it.
    pub fn at(Place { dataset, hash }: Place) -> Self {
        let bytes = Space::Rows.key(dataset, &[&hash.to_be_bytes(), &[0; 2]]);
        Self { bytes, sort_at: PARTITION_AT }
    }

    pub fn place(&self) -> Place {
        let [a, b, c, d, _space, hash @ ..]: [u8; LENGTH_AT] =
            *self.bytes.first_chunk().expect("it begins with these");
        Place {
            dataset: DatasetId(u32::from_be_bytes([a, b, c, d])),
            hash: u64::from_be_bytes(hash),
        }
    }

    pub fn partition(&self) -> &[u8] {
        &self.bytes[PARTITION_AT..self.sort_at]
    }

    pub fn sort(&self) -> &[u8] {
        &self.bytes[self.sort_at..]
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn into_bytes(self) -> Key {
        self.bytes
    }
}
