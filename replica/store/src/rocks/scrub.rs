//! Reads a store's files from the disk itself. The node's cache of blocks and the kernel's page cache may
//! each hold a good copy of a block that the disk has lost.
//!
//! The folder is opened a second time, read-only and with direct reads. That needs no room, and keeps no
//! file from being replaced. So a read may fail because a compaction has deleted its file, and a failure
//! counts only if it recurs while the store's files stay the same.

use std::collections::BTreeSet;
use std::path::Path;

use rocksdb::{DB, ReadOptions};
use rustix::fs::{Mode, OFlags};

use super::generation::Generation;
use super::{RocksEngine, RocksStore, trailer};
use crate::contract::retry_if_damaged;
use crate::{Scrub, StoreError};

const CACHE_BYTES: usize = 1 << 20;
/// With a limit, files are opened only as they are reached.
const OPEN_FILES_MAX: i32 = 32;
/// For each unmerged file, and each level.
const READ_AHEAD_BYTES: usize = 256 << 10;

pub(super) struct FileScrub {
    store: RocksStore,
    /// With the number of the generation that it is of.
    opened: Option<(DB, u64)>,
    /// The rows before this key have been read.
    next: Vec<u8>,
}

impl Scrub for FileScrub {
    fn check_part(&mut self, bytes: usize) -> Result<bool, StoreError> {
        let generation = self.store.current()?;
        let kept = self.opened.take().filter(|(_, number)| *number == generation.number);
        if let Some(Ok(has_more)) = kept.map(|(db, _)| self.read(db, &generation, bytes)) {
            return Ok(has_more);
        }
        let files = files_of(&generation)?;
        let read =
            retry_if_damaged(|| self.read(open_apart(generation.db().path())?, &generation, bytes));
        match read {
            Err(_) if files != files_of(&*self.store.current()?)? => Ok(true),
            read => read,
        }
    }
}

impl FileScrub {
    pub fn of(store: RocksStore) -> Self {
        Self { store, opened: None, next: Vec::new() }
    }

    /// It keeps `db` for the next part, unless it fails or is done.
    fn read(
        &mut self,
        db: DB,
        generation: &Generation,
        mut bytes: usize,
    ) -> Result<bool, StoreError> {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        options.set_readahead_size(READ_AHEAD_BYTES);
        let mut rows = db.raw_iterator_opt(options);
        rows.seek(&self.next);
        while let Some((key, stored)) = rows.item() {
            key.clone_into(&mut self.next);
            if bytes == 0 {
                drop(rows);
                self.opened = Some((db, generation.number));
                return Ok(true);
            }
            trailer::strip(generation.tag(), key, stored)?;
            bytes = bytes.saturating_sub(key.len() + stored.len());
            rows.next();
        }
        Ok(rows.status().map(|()| false)?)
    }
}

fn open_apart(folder: &Path) -> Result<DB, StoreError> {
    let mut options = RocksEngine::new(CACHE_BYTES).options();
    options.set_max_open_files(OPEN_FILES_MAX);
    // Some file systems refuse such reads.
    let direct = OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC;
    let can_read_directly = rustix::fs::open(folder.join("CURRENT"), direct, Mode::empty()).is_ok();
    options.set_use_direct_reads(can_read_directly);
    Ok(DB::open_for_read_only(&options, folder, false)?)
}

fn files_of(generation: &Generation) -> Result<(u64, BTreeSet<String>), StoreError> {
    let names = generation.db().live_files()?.into_iter().map(|file| file.name);
    Ok((generation.number, names.collect()))
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::FileExt;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use super::super::sorted_files_in;
    use super::*;
    use crate::{Direction, Store};

    fn write_rows(store: &RocksStore) {
        let keys = Vec::from_iter((0..2000_u32).map(u32::to_be_bytes));
        store.write(&mut keys.iter().map(|key| (&key[..], Some(&[7; 500][..])))).unwrap();
    }

    fn scrub(store: &RocksStore) -> Result<(), StoreError> {
        let mut scrub = store.scrub().unwrap();
        while scrub.check_part(50_000)? {}
        Ok(())
    }

    #[test]
    fn it_finds_damage_that_the_cache_of_blocks_hides() {
        let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(64 << 20));
        let store = RocksStore::open(&engine, &folder.path().join("s1")).unwrap();
        let count = || store.snapshot().range(&[], &[1], Direction::Forward).flatten().count();
        write_rows(&store);
        assert_eq!((count(), scrub(&store)), (2000, Ok(())));

        let files = sorted_files_in(store.current().unwrap().db().path());
        let (path, metadata) = files.max_by_key(|(_, it)| it.len()).unwrap();
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0; 16], metadata.len() / 2).unwrap();
        assert_eq!(count(), 2000);
        assert!(matches!(scrub(&store), Err(StoreError::Damaged(_))));
    }

    #[test]
    fn files_that_are_replaced_meanwhile_are_no_damage() {
        let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(1 << 20));
        let store = RocksStore::open(&engine, &folder.path().join("s1")).unwrap();
        let is_over = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for round in 0..60 {
                    write_rows(&store);
                    if round % 10 == 0 {
                        store.enable_row_checksums();
                        store.clear().unwrap();
                    } else if round % 2 == 0 {
                        store.reclaim().unwrap();
                    }
                }
                is_over.store(true, Relaxed);
            });
            while !is_over.load(Relaxed) {
                assert_eq!(scrub(&store), Ok(()));
            }
        });
    }
}
