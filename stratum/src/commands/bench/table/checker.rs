//! Checks every answer as it comes, with one word of memory a key.
//!
//! A value ends in a checksum that depends on its key. For each key, the checker keeps the newest
//! version that any ended operation wrote or read, with a part of that value's checksum. An
//! operation that begins later must not find anything older.

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use stratum_client::{Row, Value};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::sightings::Sightings;
use crate::commands::bench::tally::Miss;

pub const COLUMN: &str = "v";
/// The low bits of a sighting are of the checksum, and the rest are the version.
const CHECKSUM_BITS: u32 = 16;

pub struct Checker {
    newest: Sightings,
    value_bytes: usize,
}

/// An operation on one key, with what was known of the key before it was sent.
pub struct Began<'a> {
    key: u64,
    known: u64,
    newest: &'a Sightings,
}

impl Checker {
    pub fn new(keys: u64, value_bytes: usize) -> Self {
        Self { newest: Sightings::new(keys), value_bytes }
    }

    /// Random, so that compression flatters nothing.
    pub fn new_value(&self, key: u64) -> Bytes {
        let mut value = vec![0; self.value_bytes];
        let (body, checksum) = value.split_last_chunk_mut().expect("values have room for it");
        SmallRng::seed_from_u64(rand::random()).fill_bytes(body);
        *checksum = xxh3_64_with_seed(body, key).to_le_bytes();
        value.into()
    }

    pub fn begin(&self, key: u64) -> Began<'_> {
        Began { key, known: self.newest.get(key), newest: &self.newest }
    }
}

/// Checks only that the row holds a value which was written to this key.
pub fn check_alone(key: u64, row: &Row) -> Result<(), Miss> {
    match row.columns.get(COLUMN) {
        Some(Value::Blob(value)) if intact_checksum(key, value).is_some() => Ok(()),
        _ => Err(Miss::Wrong(format!("row {key} has a damaged or foreign value"))),
    }
}

fn intact_checksum(key: u64, value: &[u8]) -> Option<u64> {
    let (body, checksum) = value.split_last_chunk()?;
    Some(u64::from_le_bytes(*checksum)).filter(|&it| it == xxh3_64_with_seed(body, key))
}

impl Began<'_> {
    pub fn wrote(self, version: u64, value: &[u8]) -> Result<(), Miss> {
        if version <= self.known >> CHECKSUM_BITS {
            return Err(self.too_old("was written at", version));
        }
        self.saw(version, value)
    }

    pub fn read(self, row: Option<&Row>) -> Result<(), Miss> {
        let version = row.map_or(0, |row| row.version);
        if version < self.known >> CHECKSUM_BITS {
            return Err(self.too_old("was read at", version));
        }
        match row.map(|row| row.columns.get(COLUMN)) {
            None => Ok(()),
            Some(Some(Value::Blob(value))) => self.saw(version, value),
            Some(_) => Err(self.wrong(format!("has no value at version {version}"))),
        }
    }

    fn saw(self, version: u64, value: &[u8]) -> Result<(), Miss> {
        let Some(checksum) = intact_checksum(self.key, value) else {
            return Err(self.wrong(format!("has a damaged or foreign value at version {version}")));
        };
        let sighting = version << CHECKSUM_BITS | checksum >> (u64::BITS - CHECKSUM_BITS);
        // Most reads find nothing new, and then leave a hot key's cache line alone.
        let other =
            if sighting == self.known { sighting } else { self.newest.raise(self.key, sighting) };
        if [self.known, other].iter().any(|&it| it != sighting && it >> CHECKSUM_BITS == version) {
            return Err(self.wrong(format!("has had two values at version {version}")));
        }
        Ok(())
    }

    fn too_old(&self, what: &str, version: u64) -> Miss {
        let known = self.known >> CHECKSUM_BITS;
        self.wrong(format!("{what} version {version}, after it was seen at {known}"))
    }

    fn wrong(&self, what: String) -> Miss {
        Miss::Wrong(format!("row {} {what}", self.key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(version: u64, value: &Bytes) -> Row {
        Row {
            key: ("", "").into(),
            columns: [(COLUMN.into(), value.clone().into())].into(),
            version,
            expires_at: None,
        }
    }

    #[test]
    fn every_kind_of_wrong_answer_is_caught() {
        let checker = Checker::new(2, 32);
        let top_bits = |value: &Bytes| value[30..].to_vec();
        let old = checker.new_value(0);
        let mut values = std::iter::repeat_with(|| checker.new_value(0));
        let new = values.find(|value| top_bits(value) != top_bits(&old)).unwrap();
        let read = |row: Option<Row>| checker.begin(0).read(row.as_ref());
        assert_eq!(read(None), Ok(()));
        assert_eq!(checker.begin(0).wrote(1, &old), Ok(()));
        let concurrent = checker.begin(0);
        assert_eq!(checker.begin(0).wrote(2, &new), Ok(()));
        assert_eq!(concurrent.read(Some(&row(1, &old))), Ok(()));
        assert_eq!(read(Some(row(2, &new))), Ok(()));

        for (what, verdict) in [
            ("a stale read", read(Some(row(1, &old)))),
            ("a lost row", read(None)),
            ("a damaged value", read(Some(row(3, &new.slice(1..))))),
            ("another key's value", read(Some(row(3, &checker.new_value(1))))),
            ("an old value under a new version", read(Some(row(2, &old)))),
            ("another key's value, alone", check_alone(0, &row(3, &checker.new_value(1)))),
            ("a version used again", checker.begin(0).wrote(2, &new)),
        ] {
            assert!(matches!(verdict, Err(Miss::Wrong(_))), "{what}");
        }
    }
}
