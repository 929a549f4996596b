//! The real store: RocksDB, with neither its write-ahead log nor its memtables. Each write becomes
//! a sorted file, so it is slow and durable, and belongs below a [`Buffered`](crate::Buffered).
//!
//! A store's folder holds `current`, which names the generation in use, and that generation's
//! folder. Anything else there is left over from a transfer.

mod block_cache;
mod draft;
mod engine;
#[cfg(test)]
mod flipped_bit;
mod generation;
mod increments;
mod ingest;
mod merging;
mod paced_deleter;
mod pinning;
mod read_back;
mod read_watch;
mod throttle;
mod trailer;
mod transfer;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::RwLock;
use rocksdb::properties::LIVE_SST_FILES_SIZE;
use rocksdb::{BottommostLevelCompaction, CompactOptions, Options};

use self::block_cache::IndexRoom;
pub use self::engine::RocksEngine;
use self::generation::Generation;
use self::trailer::Tag;
use self::transfer::{ArrivingFiles, LinkedFiles};
use crate::contract::retry_if_damaged;
use crate::{Change, Checkpoint, Footprint, Incoming, Snapshot, Store, StoreError};
use stratum_host::assert_not_control;

const CURRENT: &str = "current";

#[derive(Clone)]
pub struct RocksStore(Arc<Inner>);

struct Inner {
    root: PathBuf,
    engine: RocksEngine,
    options: Options,
    index_room: IndexRoom,
    current: RwLock<Arc<Generation>>,
    /// The last number given to a generation or a checkpoint.
    numbered: AtomicU64,
    /// Whether a generation that has no [`Tag`] is to draw one.
    wants_trailers: AtomicBool,
    postponement: merging::Postponement,
}

impl RocksStore {
    /// Opens the store in `root`, whose parent must exist, or makes one. One that is too damaged to
    /// open is set aside, in case it was the last copy, and an empty one takes its place. *Slow.*
    pub fn open(engine: &RocksEngine, root: &Path) -> Result<Self, StoreError> {
        fs::create_dir_all(root)?;
        let options = engine.options();
        let generation = match retry_if_damaged(|| open_current(root, &options)) {
            Ok(Some(generation)) => generation,
            Ok(None) => start_afresh(root, &options)?,
            Err(damage @ StoreError::Damaged(_)) => {
                let aside = set_aside(root)?;
                tracing::error!(
                    "{damage}; it was moved to {}, and will be rebuilt",
                    aside.display()
                );
                start_afresh(root, &options)?
            }
            Err(error) => return Err(error),
        };
        let (numbered, current) = (AtomicU64::new(generation.number), RwLock::new(generation));
        let (root, engine) = (root.to_owned(), engine.clone());
        let (wants_trailers, postponement) = Default::default();
        let index_room = IndexRoom::within(&engine.blocks);
        let inner = Inner {
            root,
            engine,
            options,
            index_room,
            current,
            numbered,
            wants_trailers,
            postponement,
        };
        let store = Self(Arc::new(inner));
        store.make_room_for_indexes();
        Ok(store)
    }

    fn root(&self) -> &Path {
        assert_not_control("use RocksDB");
        &self.0.root
    }

    fn options(&self) -> &Options {
        &self.0.options
    }

    fn current(&self) -> Arc<Generation> {
        assert_not_control("use RocksDB");
        self.0.current.read().clone()
    }

    fn make_room_for_indexes(&self) {
        self.0.index_room.set(self.current().index_bytes() as usize);
    }

    fn next_number(&self) -> u64 {
        self.0.numbered.fetch_add(1, Relaxed) + 1
    }

    fn next_draft(&self) -> PathBuf {
        self.root().join(format!("draft-{}.sst", self.next_number()))
    }

    /// The tag for new rows' trailers. A new one is durable before any row bears it.
    fn tag_for(&self, generation: &Generation) -> Result<Option<Tag>, StoreError> {
        if generation.tag().is_none() && self.0.wants_trailers.load(Relaxed) {
            let (tag, draft) = (Tag::random(), self.next_draft());
            let row = &mut [(Tag::KEY, Some(&[][..]))].into_iter();
            let engine = &self.0.engine;
            ingest::write(engine, generation, self.options(), &draft, Some(tag), row, &|_| Ok(()))?;
            generation.load_tag()?;
        }
        Ok(generation.tag())
    }

    fn switch_to(&self, generation: Arc<Generation>) -> Result<(), StoreError> {
        point_at(self.root(), &generation)?;
        std::mem::replace(&mut *self.0.current.write(), generation).retire();
        self.make_room_for_indexes();
        Ok(())
    }
}

impl Store for RocksStore {
    fn snapshot(&self) -> Arc<dyn Snapshot> {
        self.current().snapshot()
    }

    fn write(&self, changes: &mut dyn Iterator<Item = Change>) -> Result<(), StoreError> {
        self.write_if(changes, &|_| Ok(()))
    }

    fn write_if(
        &self,
        changes: &mut dyn Iterator<Item = Change>,
        check: &dyn Fn(u32) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let (engine, current) = (&self.0.engine, self.current());
        let (tag, draft) = (self.tag_for(&current)?, self.next_draft());
        current.merging.postpone(self.0.postponement.holds_for(self.size()));
        let options = &engine.options_with(current.index_parts(), current.pinning.is_on());
        ingest::write(engine, &current, options, &draft, tag, changes, check)?;
        current.measure_keys();
        self.make_room_for_indexes();
        Ok(())
    }

    fn enable_row_checksums(&self) {
        self.0.wants_trailers.store(true, Relaxed);
    }

    fn flush(&self) -> Result<(), StoreError> {
        Ok(())
    }

    fn clear(&self) -> Result<(), StoreError> {
        self.switch_to(create(self.root(), self.next_number(), self.options())?)
    }

    fn checkpoint(&self) -> Result<Box<dyn Checkpoint>, StoreError> {
        let folder = self.root().join(format!("checkpoint-{}", self.next_number()));
        Ok(Box::new(LinkedFiles::of(&self.current(), folder)?))
    }

    fn size(&self) -> u64 {
        self.current().db().property_int_value(LIVE_SST_FILES_SIZE).ok().flatten().unwrap_or(0)
    }

    fn size_between(&self, from: &[u8], until: &[u8]) -> u64 {
        self.current().db().get_approximate_sizes(&[rocksdb::Range::new(from, until)]).iter().sum()
    }

    fn footprint(&self) -> Footprint {
        let (live_bytes, current) = (self.size(), self.current());
        let files = [self.root(), current.db().path()].into_iter().flat_map(sorted_files_in);
        let all: u64 = files.map(|(_, metadata)| metadata.len()).sum();
        Footprint {
            live_bytes,
            unflushed_bytes: 0,
            transient_bytes: all.saturating_sub(live_bytes),
        }
    }

    fn is_read_overdue(&self) -> bool {
        self.0.current.read().reads.is_overdue()
    }

    fn postpone_compaction(&self) {
        self.0.postponement.renew();
    }

    fn wants_rewriting(&self) -> bool {
        // Each seek reads them anew if they do not fit.
        self.0.current.read().whole_index_bytes() > self.0.engine.blocks.bytes_max as u64
    }

    fn reclaim(&self) -> Result<(), StoreError> {
        self.0.engine.paced_deleter.hold_files_in(self.current().db().path());
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        // Else it rewrites its own output, for which a disk may have no room while a checkpoint
        // lasts.
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        self.0.engine.throttle.hurry_during(|| {
            self.current().db().compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
        });
        self.current().measure_keys();
        self.make_room_for_indexes();
        Ok(())
    }

    fn receive(&self) -> Result<Box<dyn Incoming>, StoreError> {
        Ok(Box::new(ArrivingFiles::as_generation(self.clone(), self.next_number())?))
    }
}

/// Those that cannot be looked at are left out.
fn sorted_files_in(folder: &Path) -> impl Iterator<Item = (PathBuf, fs::Metadata)> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let files = entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?)));
    files.filter(|(path, _)| path.extension().is_some_and(|it| it == "sst"))
}

/// `None` if there has never been a store here, or its making was cut short.
fn open_current(root: &Path, options: &Options) -> Result<Option<Arc<Generation>>, StoreError> {
    let pointer = match fs::read(root.join(CURRENT)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && !has_rows(root)? => {
            remove_leftovers(root, None)?;
            return Ok(None);
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        read => read?,
    };
    let number = String::from_utf8_lossy(&pointer).trim().parse();
    let number = number.map_err(|_| StoreError::Damaged(format!("{CURRENT:?} is unreadable")))?;
    let generation = Generation::open(root, number, options)?;
    remove_leftovers(root, Some(number))?;
    Ok(Some(generation))
}

/// Rows are only ever in sorted files.
fn has_rows(folder: &Path) -> io::Result<bool> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (path, is_folder) = (entry.path(), entry.file_type()?.is_dir());
        if path.extension().is_some_and(|it| it == "sst") || is_folder && has_rows(&path)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn remove_leftovers(root: &Path, current: Option<u64>) -> io::Result<()> {
    let kept = current.map(|number| Generation::folder(root, number));
    for entry in fs::read_dir(root)? {
        let leftover = entry?.path();
        if leftover.is_dir() && Some(&leftover) != kept.as_ref() {
            fs::remove_dir_all(leftover)?;
        } else if leftover.extension().is_some_and(|extension| extension == "sst") {
            fs::remove_file(leftover)?;
        }
    }
    Ok(())
}

/// What was set aside before stays too: the store that followed it may never have been filled.
fn set_aside(root: &Path) -> io::Result<PathBuf> {
    let (mut aside, mut number) = (root.with_extension("damaged"), 1);
    while aside.try_exists()? {
        number += 1;
        aside = root.with_extension(format!("{number}.damaged"));
    }
    fs::rename(root, &aside)?;
    fs::create_dir(root)?;
    Ok(aside)
}

fn start_afresh(root: &Path, options: &Options) -> Result<Arc<Generation>, StoreError> {
    let generation = create(root, 1, options)?;
    point_at(root, &generation)?;
    File::open(root.join(".."))?.sync_all()?;
    Ok(generation)
}

fn create(root: &Path, number: u64, options: &Options) -> Result<Arc<Generation>, StoreError> {
    let mut options = options.clone();
    options.create_if_missing(true);
    Generation::open(root, number, &options)
}

fn point_at(root: &Path, generation: &Generation) -> io::Result<()> {
    let draft = root.join("draft");
    let mut file = File::create(&draft)?;
    writeln!(file, "{}", generation.number)?;
    file.sync_all()?;
    fs::rename(draft, root.join(CURRENT))?;
    File::open(root)?.sync_all()
}
