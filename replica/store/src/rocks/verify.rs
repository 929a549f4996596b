//! Reads every block and row of files that have arrived, so that their checksums are checked.
//!
//! The files are opened apart from the node's cache, which may hold good copies of their blocks.

use std::fs;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rocksdb::{DB, ReadOptions};

use super::trailer::{self, Tag};
use super::{RocksEngine, pending};
use crate::StoreError;

const CACHE_BYTES: usize = 8 << 20;
/// One reads about as fast as files arrive, and the log grows until they are done.
const THREADS_MAX: usize = 4;

/// Of the database in `folder`.
pub(super) fn checkpoint(folder: &Path) -> Result<(), StoreError> {
    let db = DB::open_for_read_only(&RocksEngine::new(CACHE_BYTES).options(), folder, false)?;
    let (tag, files) = (Tag::load(&db)?, db.live_files()?);
    let mut starts = Vec::from_iter(files.into_iter().filter_map(|file| file.start_key));
    starts.push(Vec::new());
    starts.sort();
    starts.dedup();
    let ends = starts.iter().skip(1).map(Some).chain([None]);
    side_by_side(Vec::from_iter(starts.iter().zip(ends)), |(from, until)| {
        read_rows(&db, tag, from, until.map(Vec::as_slice))
    })
}

/// Of files that a database with this `tag` is about to ingest. Each is read as a database of its own,
/// within `scratch`.
pub(super) fn increment(
    files: &[PathBuf],
    tag: Option<Tag>,
    scratch: &Path,
) -> Result<(), StoreError> {
    let mut options = RocksEngine::new(CACHE_BYTES).options();
    options.create_if_missing(true);
    side_by_side(Vec::from_iter(files.iter().enumerate()), |(number, file)| {
        let folder = scratch.join(number.to_string());
        let (db, link) = (DB::open(&options, &folder)?, folder.join("link"));
        fs::hard_link(file, &link)?;
        pending::ingest(&db, &link)?;
        read_rows(&db, Tag::load(&db)?.or(tag), &[], None)
    })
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
