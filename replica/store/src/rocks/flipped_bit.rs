//! Tests in which a bit flips in RocksDB's own memory, as it would in a bad chip.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use rocksdb::{BottommostLevelCompaction, CompactOptions, CompactionDecision};

use super::trailer::TRAILER_BYTES;
use super::{Generation, RocksEngine, RocksStore, verify};
use crate::row_sum::{changed_in_memory, sum_rows};
use crate::{Change, Direction, END_OF_KEYS, Store};

const PAGE_BYTES: usize = 4096;

fn flip_at(address: u64) {
    let (memory, mut byte) = (File::options().read(true).write(true).open("/proc/self/mem"), [0]);
    let memory = memory.unwrap();
    memory.read_exact_at(&mut byte, address).unwrap();
    memory.write_all_at(&[byte[0] ^ 1], address).unwrap();
}

/// Flips a bit of `first` in the block that has `second` next, as the value of a one-byte key.
/// Nothing else in this process may have those two so close together, not even in memory that
/// another test has freed, so each caller has words of its own.
fn flip_in_block(first: &[u8], second: &[u8]) {
    // Between them are a trailer, three lengths, the key and its kind.
    let pair_bytes = first.len() + TRAILER_BYTES + 3 + 1 + 8 + second.len();
    flip_first(pair_bytes, |it| it[0] == first[0] && it.starts_with(first) && it.ends_with(second));
}

/// Flips a bit at the start of the first `length` bytes of this process's memory that are wanted.
fn flip_first(length: usize, is_wanted: impl Fn(&[u8]) -> bool) {
    // A search copies what another looks for, so there is one at a time, and it leaves no copy.
    static PAGE: Mutex<[u8; PAGE_BYTES + 64]> = Mutex::new([0; _]);
    let mut page = PAGE.lock();
    let (memory, maps) = (File::open("/proc/self/mem"), fs::read_to_string("/proc/self/maps"));
    let (memory, maps) = (memory.unwrap(), maps.unwrap());
    let pages = maps.lines().filter(|line| line.contains(" rw-p ")).flat_map(|line| {
        let mut ends = line.split([' ', '-']).map(|it| u64::from_str_radix(it, 16).unwrap());
        (ends.next().unwrap()..ends.next().unwrap()).step_by(PAGE_BYTES)
    });
    let found = pages.into_iter().find_map(|start| {
        let read = memory.read_at(&mut page[..], start);
        let read = read.or_else(|_| memory.read_at(&mut page[..PAGE_BYTES], start)).ok()?;
        let at = page[..read].windows(length).position(&is_wanted)?;
        Some(start + at as u64)
    });
    page.fill(0);
    flip_at(found.expect("RocksDB is building that block"));
}

#[test]
fn a_row_that_changes_in_the_block_that_is_being_built_is_not_flushed() {
    let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(1 << 20));
    let store = RocksStore::open(&engine, &folder.path().join("s1")).unwrap();
    store.enable_row_checksums();
    let rows: [Change; 3] = [(b"a", Some(b"flushed")), (b"b", Some(b"behind")), (b"c", None)];
    let mut flipping = rows.into_iter().inspect(|(key, _)| {
        if key == b"c" {
            flip_in_block(b"flushed", b"behind");
        }
    });
    let check = |sum| (sum == sum_rows(rows.into_iter())).then_some(()).ok_or(changed_in_memory());
    let written = store.write_if(&mut flipping, &check);
    assert_eq!(store.snapshot().get(b"a"), Ok(None));
    assert_eq!(written, Err(changed_in_memory()));
    assert_eq!(store.write_if(&mut rows.into_iter(), &check), Ok(()));
}

#[test]
fn a_key_that_changes_in_the_filter_that_is_being_built_brings_no_older_row_back() {
    // RocksDB's hashes of the first two keys, which it holds side by side until the filter is full.
    // They are inverted, so that the search does not find its own copy.
    const HASHES: u128 = !0xffd0_d475_7486_a5e7_d31d_61e2_83e0_b7df;
    let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(1 << 20));
    let store = RocksStore::open(&engine, &folder.path().join("s1")).unwrap();
    store.write(&mut [(&b"hashed"[..], Some(&b"old"[..]))].into_iter()).unwrap();
    let rows: [Change; 3] = [(b"hashed", Some(b"new")), (b"hashed too", None), (b"last", None)];
    let written = store.write(&mut rows.into_iter().inspect(|(key, _)| {
        if key == b"last" {
            let inverted = std::hint::black_box(HASHES.to_le_bytes());
            // So small a filter goes by the high bits alone.
            let from_top = &inverted[7..];
            flip_first(from_top.len(), |it| it.iter().zip(from_top).all(|(a, b)| *a == !b));
        }
    }));
    assert_eq!(store.snapshot().get(b"hashed"), Ok(Some("old".into())));
    assert!(matches!(written, Err(crate::StoreError::Damaged(_))), "the write passed");
}

/// Merges the keys `a`, `b` and `c`, and calls `meddle` with each row as it is taken up.
fn merge_in(folder: &Path, value: &[u8], meddle: fn(&[u8], &[u8])) -> Arc<Generation> {
    let engine = RocksEngine::new(1 << 20);
    let store = RocksStore::open(&engine, folder).unwrap();
    store.enable_row_checksums();
    let files: [&[Change]; 2] =
        [&[(b"a", Some(value)), (b"c", Some(b""))], &[(b"b", Some(b"next"))]];
    for rows in files {
        store.write(&mut rows.iter().copied()).unwrap();
    }
    let setup = store.options().clone();
    drop(store);
    let mut options = engine.options();
    // A second merge would flip the bit back.
    options.set_disable_auto_compactions(true);
    options.set_compaction_filter("meddle", move |_, key: &[u8], value: &[u8]| {
        meddle(key, value);
        CompactionDecision::Keep
    });
    let generation = Generation::open_with(folder, 1, &setup, &options).unwrap();
    let mut once = CompactOptions::default();
    once.set_bottommost_level_compaction(BottommostLevelCompaction::Skip);
    generation.db().compact_range_opt(None::<&[u8]>, None::<&[u8]>, &once);
    generation
}

#[test]
fn a_row_that_changes_in_the_block_that_a_compaction_builds_is_not_kept() {
    let folder = tempfile::tempdir().unwrap();
    let merged = merge_in(folder.path(), b"merged", |key, _| {
        if key == b"c" {
            flip_in_block(b"merged", b"next");
        }
    });
    let kept = merged.clone().snapshot().get(b"a");
    assert_eq!(kept, Ok(Some("merged".into())), "a spoilt row is on the disk");
    let flaw = merged.db().put(b"d", b"").unwrap_err();
    assert!(matches!(flaw.into(), crate::StoreError::Damaged(_)));
}

#[test]
fn a_row_that_changes_between_two_checks_of_a_compaction_is_neither_served_nor_copied() {
    let folder = tempfile::tempdir().unwrap();
    let merged = merge_in(folder.path(), b"in hand", |key, value| {
        if key == b"a" {
            flip_at(value.as_ptr().expose_provenance() as u64);
        }
    });
    assert_eq!(verify::checkpoint(merged.db().path()), Err(changed_in_memory()));
    let snapshot = merged.snapshot();
    assert_eq!(snapshot.get(b"a"), Err(changed_in_memory()));
    let rows = Vec::from_iter(snapshot.range(&[], END_OF_KEYS, Direction::Forward));
    assert_eq!(rows, [Err(changed_in_memory())]);
    assert_eq!(snapshot.get(b"b"), Ok(Some("next".into())));
}

#[test]
#[should_panic(expected = "the row is hidden")] // known issue
fn a_key_that_changes_between_two_checks_of_a_compaction_hides_no_row() {
    let folder = tempfile::tempdir().unwrap();
    let merged = merge_in(folder.path(), b"renamed", |key, _| {
        if key == b"a" {
            flip_at(key.as_ptr().expose_provenance() as u64);
        }
    });
    assert_ne!(merged.snapshot().get(b"a"), Ok(None), "the row is hidden");
}
