//! A store as files: on the way out, and on the way in.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rocksdb::DB;

use super::RocksStore;
use super::generation::Generation;
use crate::{Checkpoint, CheckpointFile, Incoming, StoreError};

/// Syncing as it goes keeps a transfer from leaving gigabytes for the log's fsync to wait behind.
const SYNC_EVERY_BYTES: usize = 4 << 20;

/// A folder that is removed unless it is kept.
struct Scratch(Option<PathBuf>);

impl Scratch {
    fn path(&self) -> &Path {
        self.0.as_ref().expect("not yet kept")
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if let Some(folder) = self.0.take() {
            std::thread::spawn(|| fs::remove_dir_all(folder)); // else the next start removes it
        }
    }
}

/// Hard links to the database's files, which RocksDB never changes.
pub(super) struct LinkedFiles {
    folder: Scratch,
    sizes: BTreeMap<String, u64>,
}

impl LinkedFiles {
    pub fn of(db: &DB, folder: PathBuf) -> Result<Self, StoreError> {
        let folder = Scratch(Some(folder));
        rocksdb::checkpoint::Checkpoint::new(db)?.create_checkpoint(folder.path())?;
        let mut sizes = BTreeMap::new();
        for entry in fs::read_dir(folder.path())? {
            let entry = entry?;
            sizes.insert(entry.file_name().to_string_lossy().into_owned(), entry.metadata()?.len());
        }
        Ok(Self { folder, sizes })
    }
}

impl Checkpoint for LinkedFiles {
    fn files(&self) -> Vec<CheckpointFile> {
        self.sizes.iter().map(|(name, &size)| CheckpointFile { name: name.clone(), size }).collect()
    }

    fn read(&self, file: &str, offset: u64, length: usize) -> Result<Bytes, StoreError> {
        let mut bytes = vec![0; length];
        File::open(inside(self.folder.path(), file)?)?.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.into())
    }

    fn folder(&self) -> Option<&Path> {
        Some(self.folder.path())
    }
}

pub(super) struct ArrivingFiles {
    store: RocksStore,
    number: u64,
    folder: Scratch,
    unsynced_bytes: usize,
    /// The files are links to ones in use here, so reading them all would show nothing new.
    are_linked: bool,
}

impl ArrivingFiles {
    pub fn as_generation(store: RocksStore, number: u64) -> Result<Self, StoreError> {
        let folder = Generation::folder(store.root(), number);
        fs::create_dir(&folder)?;
        Ok(Self {
            store,
            number,
            folder: Scratch(Some(folder)),
            unsynced_bytes: 0,
            are_linked: false,
        })
    }
}

impl Incoming for ArrivingFiles {
    fn append(&mut self, file: &str, bytes: &[u8]) -> Result<(), StoreError> {
        let path = inside(self.folder.path(), file)?;
        let mut file = File::options().create(true).append(true).open(path)?;
        file.write_all(bytes)?;
        self.unsynced_bytes += bytes.len();
        if self.unsynced_bytes >= SYNC_EVERY_BYTES {
            self.unsynced_bytes = 0;
            file.sync_data()?;
        }
        Ok(())
    }

    fn take_all(&mut self, checkpoint: &dyn Checkpoint) -> Result<(), StoreError> {
        let other_kind = || StoreError::Disk("a store of another kind cannot be forked".into());
        let folder = checkpoint.folder().ok_or_else(other_kind)?;
        for CheckpointFile { name, .. } in checkpoint.files() {
            fs::hard_link(folder.join(&name), self.folder.path().join(&name))?;
        }
        self.are_linked = true;
        Ok(())
    }

    fn install(mut self: Box<Self>) -> Result<(), StoreError> {
        for entry in fs::read_dir(self.folder.path())? {
            File::open(entry?.path())?.sync_all()?;
        }
        File::open(self.folder.path())?.sync_all()?;
        if !self.are_linked {
            Generation::verify(self.folder.path())?;
        }
        let generation = Generation::open(self.store.root(), self.number, self.store.options())?;
        self.folder.0 = None;
        self.store.switch_to(generation)
    }
}

/// File names come from a peer, and must not lead out of the folder.
fn inside(folder: &Path, name: &str) -> Result<PathBuf, StoreError> {
    match Path::new(name).file_name() {
        Some(plain) if plain == name => Ok(folder.join(name)),
        _ => Err(StoreError::Damaged(format!("{name:?} is not a checkpoint's file"))),
    }
}
