//! Checks that a sharded database says truly where its commands and keys belong.
//!
//! A split trusts `place_of` and `hash_in_key`, and a mistake in either loses rows only for the
//! partitions that some split happens to divide. So these checks do not wait for that. They hold
//! the two functions against each other, and against what each command really touched.

use std::collections::BTreeMap;
use std::fmt::Debug;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_stack::testing::{Observed, Write};
use stratum_stack::{Database, DatasetId, Place};
use stratum_types::wire;

/// A key with no hash that is written so often, and only for one partition, is that partition's.
const EXCLUSIVE_WRITES: usize = 8;
/// A nearly idle run writes no key so often. But it is no chance either if this many keys, and most
/// of all, are written this often for one partition each.
const EXCLUSIVE_KEYS_AND_WRITES: (usize, usize) = (4, 3);
/// A small hash, such as zero, can be in a key by chance.
const DISTINCTIVE_HASH: u64 = 1 << 48;

#[derive(Default)]
pub struct Placement(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    /// The bytes before each hash, with the dataset and one key that began with them.
    prefixes: BTreeMap<Bytes, (DatasetId, Bytes)>,
    /// For each key with no hash, the place of each command that wrote it.
    shared: BTreeMap<Bytes, Vec<Option<Place>>>,
}

/// Where a split takes a key to belong. A key of no partition stays on both halves.
pub fn place_of_key<D: Database>(key: &[u8]) -> Option<Place> {
    let (dataset, offset) = D::SHARDING.hash_in_key(key).filter(|_| D::SHARDING.is_sharded())?;
    let Some(hash) = key.get(offset..).and_then(<[u8]>::first_chunk) else {
        panic!("Placement: `hash_in_key` gives offset {offset}, too near the end of {}", show(key));
    };
    Some(Place { dataset, hash: u64::from_be_bytes(*hash) })
}

pub fn show(key: &[u8]) -> String {
    format!("the key \"{}\"", key.escape_ascii())
}

pub fn show_place(Place { dataset, hash }: Place) -> String {
    format!("hash {hash:#018x} of dataset {}", dataset.0)
}

fn offset_of(hash: [u8; 8], key: &[u8]) -> Option<usize> {
    memchr::memmem::find(key, &hash)
}

impl Placement {
    /// `database` must be a new one, since it applies the command again.
    pub fn check<D: Database<Command: Debug>>(
        &self,
        database: &D,
        observed: &Observed<D>,
        is_from_client: bool,
    ) {
        let command: D::Command = wire::decode(observed.command).expect("it was just applied");
        let (place, writes) = (D::SHARDING.place_of(&command), observed.writes());
        for (key, value) in &writes {
            match (place, place_of_key::<D>(key)) {
                (Some(place), Some(found)) if found != place => {
                    panic!("Placement: {}", explain_mismatch::<D>(&command, place, key, &writes));
                }
                (Some(place), None) => check_has_no_hash(&command, place, key),
                // A timer's may, since it fires on both halves of a split.
                (None, Some(found)) => assert!(
                    !is_from_client && (value.is_none() || observed.ownership().owns(found)),
                    "Placement: `place_of` gives no place for {command:?}, so it is applied on \
                     shards that do not own {}, which it wrote. It must give {}",
                    show(key),
                    show_place(found),
                ),
                _ => {}
            }
            self.0.lock().note::<D>(place, key);
        }
        if let Some(place) = place {
            check_reads(database, observed, &command, place);
        }
    }

    /// What only a whole run can show.
    pub fn finish(&self) {
        let Seen { prefixes, shared } = &*self.0.lock();
        if let (true, Some((key, _))) = (prefixes.is_empty(), shared.first_key_value()) {
            panic!(
                "Placement: `hash_in_key` recognised no key that was written, such as {}. A split \
                 would leave every row on both halves",
                show(key)
            );
        }
        let written = |times| shared.iter().filter(move |(_, writers)| writers.len() >= times);
        let exclusive_among = |times| {
            Vec::from_iter(written(times).filter_map(|(key, writers)| {
                Some((key, writers[0].filter(|_| writers.iter().all(|it| *it == writers[0]))?))
            }))
        };
        let (keys_min, times) = EXCLUSIVE_KEYS_AND_WRITES;
        let mut exclusive = exclusive_among(times);
        if exclusive.len() < keys_min.max(written(times).count() * 3 / 4) {
            exclusive = exclusive_among(EXCLUSIVE_WRITES);
        }
        for &(key, place) in &exclusive {
            assert!(
                !exclusive.iter().any(|(_, it)| it.dataset == place.dataset && *it != place),
                "Placement: `hash_in_key` does not recognise {}, though only the commands for {} \
                 write it. Put that hash in the key, or a split leaves a stale copy on one half",
                show(key),
                show_place(place),
            );
        }
    }
}

impl Seen {
    fn note<D: Database>(&mut self, place: Option<Place>, key: &Bytes) {
        let Some((dataset, offset)) = D::SHARDING.hash_in_key(key) else {
            return self.shared.entry(key.clone()).or_default().push(place);
        };
        // A sweep passes over all the keys with one prefix and a range of hashes, having seen one.
        let prefix = key.slice(..offset);
        let before = self.prefixes.range(..=prefix.clone()).next_back();
        let after = self.prefixes.range(prefix.clone()..).next();
        for (other, (their_dataset, their_key)) in before.into_iter().chain(after) {
            let overlap = other.starts_with(&prefix) || prefix.starts_with(other);
            assert!(
                !overlap || (other.len(), *their_dataset) == (offset, dataset),
                "Placement: `hash_in_key` must decide by the bytes before the hash alone, but {} \
                 and {} begin alike, and differ in their offsets or datasets",
                show(key),
                show(their_key),
            );
        }
        self.prefixes.entry(prefix).or_insert_with(|| (dataset, key.clone()));
    }
}

/// A command for `place` wrote a key that is said to belong elsewhere.
fn explain_mismatch<D: Database<Command: Debug>>(
    command: &D::Command,
    place: Place,
    key: &[u8],
    writes: &[Write],
) -> String {
    let (_, offset) = D::SHARDING.hash_in_key(key).expect("it has a place");
    let found = place_of_key::<D>(key).expect("it has a place");
    let (shown, claimed, actual) = (show(key), show_place(place), show_place(found));
    let has_own_key = writes.iter().any(|(key, _)| place_of_key::<D>(key) == Some(place));
    if found.hash == place.hash {
        format!(
            "`place_of` and `hash_in_key` name different datasets: {command:?} is for {claimed}, \
             and wrote {shown}, which is said to be of dataset {}",
            found.dataset.0
        )
    } else if let Some(right) = offset_of(place.hash.to_be_bytes(), key) {
        format!("`hash_in_key` gives offset {offset} for {shown}, but its hash is at {right}")
    } else if offset_of(place.hash.to_le_bytes(), key).is_some() {
        format!("`hash_in_key` needs the hash big-endian, and {shown} has it little-endian")
    } else if has_own_key {
        format!(
            "{command:?} writes two partitions: {claimed}, which `place_of` names, and {actual}, \
             with {shown}. A split may part them, so make it two commands"
        )
    } else {
        format!(
            "`place_of` gives {claimed} for {command:?}, but it wrote {shown}, where `hash_in_key` \
             finds {actual}. Both must come from the same hash of the partition's name"
        )
    }
}

fn check_has_no_hash(command: &impl Debug, place: Place, key: &[u8]) {
    let offset = offset_of(place.hash.to_be_bytes(), key);
    if let Some(offset) = offset.filter(|_| place.hash >= DISTINCTIVE_HASH) {
        panic!(
            "Placement: `hash_in_key` does not recognise {}, which {command:?} wrote with its \
             hash at offset {offset}. A split would leave a stale copy on one half",
            show(key)
        );
    }
}

/// The command must do the same where a split has taken every other partition away.
fn check_reads<D: Database>(database: &D, observed: &Observed<D>, command: &impl Debug, at: Place) {
    // What it writes to the keys of no partition, such as when the next timer is due, may differ.
    let result = |keep_all: bool| {
        let keep = move |key: &[u8]| keep_all || place_of_key::<D>(key).is_none_or(|it| it == at);
        let (answer, mut writes) = observed.retry_keeping(database, keep).ok()?;
        writes.retain(|(key, _)| D::SHARDING.hash_in_key(key).is_some());
        Some((answer, writes))
    };
    let (alone, with_others) = (result(false), result(true));
    // If even the same state gives another result, it is for `ReplicasAgree` to say so.
    assert!(
        alone == with_others || with_others != result(true),
        "Placement: {command:?} reads a partition other than {}, which `place_of` gives. It has \
         another result once a split has taken the others away",
        show_place(at),
    );
}
