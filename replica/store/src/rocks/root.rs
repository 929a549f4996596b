//! A store's folder. It holds `current`, which names the generation in use, and that generation's
//! folder. Any other folder or sorted file there is left over from a transfer or a write.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use super::generation::{CLOSE_CHECK, CLOSE_WAIT_MAX, Generation, Setup};
use crate::StoreError;

const CURRENT: &str = "current";

pub(super) struct Root {
    pub path: PathBuf,
    /// It is locked, since RocksDB's own lock does not cover a store that will not open.
    folder: File,
}

impl Root {
    pub fn lock(path: &Path) -> Result<Self, StoreError> {
        fs::create_dir_all(path)?;
        let (folder, began) = (File::open(path)?, Instant::now());
        loop {
            match flock(&folder, FlockOperation::NonBlockingLockExclusive) {
                Ok(()) => return Ok(Self { path: path.to_owned(), folder }),
                Err(Errno::WOULDBLOCK) if began.elapsed() < CLOSE_WAIT_MAX => {
                    std::thread::sleep(CLOSE_CHECK);
                }
                Err(why) => {
                    return Err(StoreError::Disk(format!("cannot lock {}: {why}", path.display())));
                }
            }
        }
    }

    pub fn unlock(&self) {
        let _else_it_is_when_closed = flock(&self.folder, FlockOperation::Unlock);
    }

    /// Makes the first if there has never been one, or its making was cut short.
    pub fn open_current(&self, setup: &Setup) -> Result<Arc<Generation>, StoreError> {
        let pointer = match fs::read(self.path.join(CURRENT)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && !has_rows(&self.path)? => {
                self.contents()?.iter().try_for_each(|it| remove(it))?;
                File::open(self.path.join(".."))?.sync_all()?;
                let generation = Generation::create(&self.path, 1, setup)?;
                self.point_at(&generation)?;
                return Ok(generation);
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        let number = String::from_utf8_lossy(&pointer).trim().parse();
        let number =
            number.map_err(|_| StoreError::Damaged(format!("{CURRENT:?} is unreadable")))?;
        let generation = Generation::open(&self.path, number, setup)?;
        // The sync that was to make this one current may have failed.
        self.folder.sync_all()?;
        let kept = Generation::folder(&self.path, number);
        self.contents()?.iter().filter(|it| **it != kept).try_for_each(|it| remove(it))?;
        Ok(generation)
    }

    /// After a failure, the next open may find either generation.
    pub fn point_at(&self, generation: &Generation) -> Result<(), StoreError> {
        let draft = self.path.join("draft");
        let mut file = File::create(&draft)?;
        writeln!(file, "{}", generation.number)?;
        file.sync_all()?;
        fs::rename(draft, self.path.join(CURRENT))?;
        Ok(self.folder.sync_all()?)
    }

    /// Its folders and sorted files.
    pub fn contents(&self) -> io::Result<Vec<PathBuf>> {
        folders_and_sorted_files(&self.path)
    }
}

/// Of one of the [contents](Root::contents), such as `generation-7`.
pub(super) fn number_of(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.rsplit_once('-')?.1.parse().ok()
}

/// Has another thread drop the folder's `user`, which is no database, and remove it.
pub(super) fn remove_later(folder: PathBuf, user: impl Send + 'static) {
    let removal = removal_of(folder);
    std::thread::spawn(move || {
        drop(user);
        removal();
    });
}

/// Gives the work of removing a folder, for another thread. The next open removes what that cannot.
///
/// The folder is locked meanwhile, so that the next open waits, and does not use its name again too soon.
pub(super) fn removal_of(folder: PathBuf) -> impl FnOnce() + Send {
    let lock = lock_folder(&folder);
    move || {
        if let Ok(_lock) = lock {
            let _ = fs::remove_dir_all(folder);
        }
    }
}

fn lock_folder(path: &Path) -> io::Result<File> {
    let folder = File::open(path)?;
    flock(&folder, FlockOperation::LockExclusive)?;
    Ok(folder)
}

/// Removes one of the [contents](Root::contents), unless [another thread](remove_later) does.
pub(super) fn remove(path: &Path) -> io::Result<()> {
    let removed = match is_sorted_file(path) {
        true => fs::remove_file(path),
        false => lock_folder(path).and_then(|_lock| fs::remove_dir_all(path)),
    };
    match removed {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

pub(super) fn is_sorted_file(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "sst")
}

fn folders_and_sorted_files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() || is_sorted_file(&entry.path()) {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}

/// Rows are only ever in sorted files.
fn has_rows(folder: &Path) -> io::Result<bool> {
    for path in folders_and_sorted_files(folder)? {
        if is_sorted_file(&path) || has_rows(&path)? {
            return Ok(true);
        }
    }
    Ok(false)
}
