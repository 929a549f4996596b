//! Reads every block and row of files that have arrived, so that their checksums are checked.
//!
//! The files are opened apart from the node's cache, which may hold good copies of their blocks.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use parking_lot::Mutex;
use rocksdb::{DB, ReadOptions};

use super::generation::Generation;
use super::trailer::{self, Tag};
use super::{RocksEngine, pending};
use crate::StoreError;

const CACHE_BYTES: usize = 8 << 20;
/// One reads about as fast as files arrive, and the log grows until they are done.
const THREADS_MAX: usize = 8;
/// An increment's file is read in parts of about this size.
const PART_BYTES: u64 = 16 << 20;

/// Of the database in `folder`.
pub(super) fn checkpoint(folder: &Path) -> Result<(), StoreError> {
    let db = DB::open_for_read_only(&RocksEngine::new(CACHE_BYTES).options(), folder, false)?;
    let (tag, starts) = (Tag::load(&db)?, starts_of_files(&db)?);
    side_by_side(ranges(&starts, usize::MAX), |(from, until)| read_rows(&db, tag, from, until))
}

/// Of a file that `generation` is about to ingest. It is read as a database of its own, in `scratch`.
pub(super) fn increment(
    file: &Path,
    generation: &Generation,
    scratch: &Path,
) -> Result<(), StoreError> {
    let mut options = RocksEngine::new(CACHE_BYTES).options();
    options.create_if_missing(true);
    let (db, link) = (DB::open(&options, scratch)?, scratch.join("link"));
    fs::hard_link(file, &link)?;
    pending::ingest(&db, &link)?;
    // New keys lie about where the old ones do.
    let (tag, starts) = (Tag::load(&db)?.or(generation.tag()), starts_of_files(generation.db())?);
    let parts = ranges(&starts, (file.metadata()?.len() / PART_BYTES) as usize);
    side_by_side(parts, |(from, until)| read_rows(&db, tag, from, until))
}

/// In order, and beginning with the empty key.
fn starts_of_files(db: &DB) -> Result<Vec<Vec<u8>>, StoreError> {
    let starts = db.live_files()?.into_iter().filter_map(|file| file.start_key);
    Ok(Vec::from_iter(BTreeSet::from_iter(starts.chain([Vec::new()]))))
}

/// Divides all keys at some of the `starts`.
fn ranges(starts: &[Vec<u8>], count_max: usize) -> Vec<(&[u8], Option<&[u8]>)> {
    let starts = starts.iter().step_by(starts.len().div_ceil(count_max.max(1))).map(Vec::as_slice);
    starts.clone().zip(starts.skip(1).map(Some).chain([None])).collect()
}

fn read_rows(
    db: &DB,
    tag: Option<Tag>,
    from: &[u8],
    until: Option<&[u8]>,
) -> Result<(), StoreError> {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    until.into_iter().for_each(|until| options.set_iterate_upper_bound(until));
    let mut rows = db.raw_iterator_opt(options);
    rows.seek(from);
    while let Some((key, stored)) = rows.item() {
        trailer::strip(tag, key, stored)?;
        rows.next();
    }
    Ok(rows.status()?)
}

/// This thread works too, so all parts are checked even if no other is to be had.
fn side_by_side<T: Send>(
    parts: Vec<T>,
    check: impl Fn(T) -> Result<(), StoreError> + Sync,
) -> Result<(), StoreError> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = parts.len().min(cores.div_ceil(2)).min(THREADS_MAX);
    let (parts, failure) = (Mutex::new(parts), Mutex::new(None));
    let next = || parts.lock().pop().filter(|_| failure.lock().is_none());
    let work = || {
        if let Err(error) = std::iter::from_fn(next).try_for_each(&check) {
            failure.lock().get_or_insert(error);
        }
    };
    std::thread::scope(|scope| {
        for _ in 1..threads {
            drop(std::thread::Builder::new().name("verify".into()).spawn_scoped(scope, work));
        }
        work();
    });
    failure.into_inner().map_or(Ok(()), Err)
}
