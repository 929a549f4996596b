//! A ready-made layout for the keys of a sharded database, so that it need not handle bytes.
//!
//! ```text
//! keyspace (1) | dataset (4) | hash of the name (8) | length of the name (4) | name | row's key
//! ```
//!
//! The numbers are big-endian. All of it is stored, so neither it nor the hash may ever change.

use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stratum_types::wire;
use xxhash_rust::xxh3::xxh3_64;

use crate::{DatasetId, Fault, Place, Read, Txn};

const HASH_OFFSET: usize = 1 + size_of::<u32>();

/// The rows that always share a shard, so that one command or query may use any of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    pub dataset: DatasetId,
    pub name: String,
}

impl Partition {
    pub fn new(dataset: DatasetId, name: impl Into<String>) -> Self {
        Self { dataset, name: name.into() }
    }

    /// For [`Sharded::place_of`](crate::Sharded::place_of), and for a query's `place`.
    pub fn place(&self) -> Place {
        Place { dataset: self.dataset, hash: xxh3_64(self.name.as_bytes()) }
    }

    /// The [`Sharded::hash_in_key`](crate::Sharded::hash_in_key) of a database whose keys all
    /// come from [`Keyspace`]s.
    pub fn hash_in_key(key: &[u8]) -> Option<(DatasetId, usize)> {
        let [_keyspace, dataset @ ..] = *key.first_chunk::<HASH_OFFSET>()?;
        Some((DatasetId(u32::from_be_bytes(dataset)), HASH_OFFSET))
    }
}

/// One kind of row: in each partition, an ordered map from `K` to `V`.
pub struct Keyspace<K, V> {
    number: u8,
    rows: PhantomData<fn() -> (K, V)>,
}

impl<K: RowKey, V: Serialize + DeserializeOwned> Keyspace<K, V> {
    /// Give each keyspace of a database a number of its own, and never change it.
    pub const fn new(number: u8) -> Self {
        Self { number, rows: PhantomData }
    }

    pub fn get(&self, state: &impl Read, at: &Partition, key: &K) -> Result<Option<V>, Fault> {
        state.get_value(&self.key(at, key))
    }

    pub fn put(&self, txn: &mut Txn, at: &Partition, key: &K, value: &V) {
        txn.put_value(&self.key(at, key), value);
    }

    pub fn delete(&self, txn: &mut Txn, at: &Partition, key: &K) {
        txn.delete(&self.key(at, key));
    }

    /// A partition's rows, in the order of their keys. Each is read only once it is asked for.
    pub fn rows<'a, S: Read>(
        &self,
        state: &'a S,
        at: &Partition,
    ) -> impl Iterator<Item = Result<(K, V), Fault>> + use<'a, S, K, V> {
        let keyspace = Self::new(self.number);
        state.with_prefix(&self.partition_prefix(at)).map(move |row| {
            let (key, value) = row?;
            Ok((keyspace.decode_key(&key)?.1, keyspace.decode_value(&value)?))
        })
    }

    /// What the keys of every partition begin with, for a listing or a watch.
    pub fn dataset_prefix(&self, DatasetId(id): DatasetId) -> Vec<u8> {
        [&[self.number][..], &id.to_be_bytes()].concat()
    }

    /// What the keys of one partition begin with, and those of no other.
    pub fn partition_prefix(&self, at: &Partition) -> Vec<u8> {
        let length = u32::try_from(at.name.len()).expect("no command or query is so large");
        let mut prefix = self.dataset_prefix(at.dataset);
        prefix.extend(at.place().hash.to_be_bytes());
        prefix.extend(length.to_be_bytes());
        prefix.extend(at.name.as_bytes());
        prefix
    }

    /// A row's whole key. No other row of the database has it, so it can also name a timer.
    pub fn key(&self, at: &Partition, key: &K) -> Vec<u8> {
        let mut whole = self.partition_prefix(at);
        key.append_to(&mut whole);
        whole
    }

    /// Whether a whole key, or a prefix of one, is of this keyspace.
    pub fn contains(&self, key: &[u8]) -> bool {
        key.first() == Some(&self.number)
    }

    /// Undoes [`key`](Self::key).
    pub fn decode_key(&self, whole: &[u8]) -> Result<(Partition, K), Fault> {
        let decode = || {
            let (dataset, offset) = Partition::hash_in_key(whole)?;
            let (length, rest) = whole.get(offset + size_of::<u64>()..)?.split_first_chunk()?;
            let (name, key) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
            Some((Partition::new(dataset, str::from_utf8(name).ok()?), K::decode(key)?))
        };
        decode().filter(|_| self.contains(whole)).ok_or_else(|| {
            let (key, number) = (whole.escape_ascii(), self.number);
            Fault::Fatal(format!("\"{key}\" is no key of keyspace {number}; check the numbers"))
        })
    }

    pub fn decode_value(&self, value: &[u8]) -> Result<V, Fault> {
        Ok(wire::decode(value)?)
    }
}

/// What tells a partition's rows apart. Rows are in the order of these bytes.
pub trait RowKey: Sized {
    fn append_to(&self, bytes: &mut Vec<u8>);
    fn decode(bytes: &[u8]) -> Option<Self>;
}

/// For a keyspace with one row in each partition.
impl RowKey for () {
    fn append_to(&self, _: &mut Vec<u8>) {}

    fn decode(bytes: &[u8]) -> Option<Self> {
        bytes.is_empty().then_some(())
    }
}

impl RowKey for u64 {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.to_be_bytes());
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok().map(Self::from_be_bytes)
    }
}

impl RowKey for String {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.as_bytes());
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        str::from_utf8(bytes).ok().map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAMES: Keyspace<String, ()> = Keyspace::new(7);

    #[test]
    fn the_stored_layout_stays_as_it_is() {
        let (at, key) = (Partition::new(DatasetId(2), "a"), "b".to_owned());
        let whole = NAMES.key(&at, &key);
        assert_eq!(whole, b"\x07\0\0\0\x02\xe6\xc6\x32\xb6\x1e\x96\x4e\x1f\0\0\0\x01ab");
        assert_eq!(NAMES.decode_key(&whole).unwrap(), (at, key));
    }

    #[test]
    fn a_key_that_is_cut_short_or_of_another_keyspace_is_refused() {
        let whole = NAMES.partition_prefix(&Partition::new(DatasetId(2), "name"));
        assert!((0..whole.len()).all(|end| NAMES.decode_key(&whole[..end]).is_err()));
        assert!(Keyspace::<String, ()>::new(8).decode_key(&whole).is_err());
    }
}
