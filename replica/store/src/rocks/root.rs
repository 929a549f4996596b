//! A store's folder. It holds `current`, which names the generation in use, and that generation's
//! folder. Any other folder or sorted file there is left over from a transfer or a write.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use stratum_types::small_file;

use super::generation::{CLOSE_CHECK, CLOSE_WAIT_MAX, Generation, Setup, is_open_already};
use super::pending::PENDING;
use crate::StoreError;

const CURRENT: &str = "current";

pub(super) struct Root {
    pub path: PathBuf,
    folder: File,
    /// `None` once it is [unlocked](Self::unlock).
    lock: Mutex<Option<RootLock>>,
}

/// Keeps the folder from being opened again, since RocksDB's own lock does not cover a store that will
/// not open. Whatever changes the folder has a share in it meanwhile.
#[derive(Clone)]
pub(super) struct RootLock {
    _shared: Arc<Locked>,
}

struct Locked(File);

impl Drop for Locked {
    fn drop(&mut self) {
        // A child process may have the handle for a moment.
        let _else_it_is_when_closed = flock(&self.0, FlockOperation::Unlock);
    }
}

impl Root {
    pub fn lock(path: &Path) -> Result<Self, StoreError> {
        fs::create_dir_all(path)?;
        let (folder, began) = (File::open(path)?, Instant::now());
        loop {
            match flock(&folder, FlockOperation::NonBlockingLockExclusive) {
                Ok(()) => {
                    let lock = RootLock { _shared: Arc::new(Locked(folder)) };
                    let (folder, lock) = (File::open(path)?, Mutex::new(Some(lock)));
                    return Ok(Self { path: path.to_owned(), folder, lock });
                }
                Err(Errno::WOULDBLOCK) if began.elapsed() < CLOSE_WAIT_MAX => {
                    std::thread::sleep(CLOSE_CHECK);
                }
                Err(why) => {
                    return Err(StoreError::Disk(format!("cannot lock {}: {why}", path.display())));
                }
            }
        }
    }

    pub fn share_lock(&self) -> Result<RootLock, StoreError> {
        self.lock.lock().clone().ok_or_else(closed)
    }

    /// It takes effect once the changes that are under way have ended.
    pub fn unlock(&self) {
        *self.lock.lock() = None;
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
        let generation = match Generation::open(&self.path, number, setup) {
            Err(error) if is_open_already(&error) => self.move_on_from(number, setup)?,
            opened => opened?,
        };
        // The sync that was to make this one current may have failed.
        self.folder.sync_all()?;
        let kept = Generation::folder(&self.path, generation.number);
        self.contents()?.iter().filter(|it| **it != kept).try_for_each(|it| remove(it))?;
        Ok(generation)
    }

    /// Gives the files of a generation that has outlived its store to a new one. A reader may never let go,
    /// and RocksDB may never finish closing, but neither can write rows: only a store does, and it has this lock.
    fn move_on_from(&self, number: u64, setup: &Setup) -> Result<Arc<Generation>, StoreError> {
        let next =
            1 + self.contents()?.iter().filter_map(|it| number_of(it)).fold(number, u64::max);
        let [old, new] = [number, next].map(|it| Generation::folder(&self.path, it));
        let linked = link_database(&old, &new).map_err(StoreError::from);
        let generation = linked.and_then(|()| Generation::open(&self.path, next, setup));
        // The old one may have compacted meanwhile, so a file that is missing is no damage.
        let generation = generation.map_err(|why| {
            let _else_a_later_open_does = remove(&new);
            StoreError::Disk(format!("it is still open, and so is opened by links: {why}"))
        })?;
        self.point_at(&generation)?;
        Ok(generation)
    }

    /// After a failure, the next open may find either generation.
    pub fn point_at(&self, generation: &Generation) -> Result<(), StoreError> {
        let line = format!("{}\n", generation.number);
        Ok(small_file::replace(&self.path.join(CURRENT), line.as_bytes(), small_file::USUAL)?)
    }

    /// Its folders and sorted files.
    pub fn contents(&self) -> io::Result<Vec<PathBuf>> {
        folders_and_sorted_files(&self.path)
    }
}

pub(super) fn closed() -> StoreError {
    StoreError::Disk("it is closed".into())
}

/// The sorted files are listed last, so that they include all that the copy of the MANIFEST names.
fn link_database(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    for takes_rows in [false, true] {
        for entry in fs::read_dir(from)? {
            let name = entry?.file_name();
            let (old, new) = (from.join(&name), to.join(&name));
            match is_sorted_file(&old) || name == PENDING {
                true if takes_rows => fs::hard_link(old, new)?,
                // To close any handle of that file would release its lock.
                false if !takes_rows && name != "LOCK" => {
                    fs::copy(old, &new)?;
                    File::open(new)?.sync_all()?;
                }
                _ => {}
            }
        }
    }
    File::open(to)?.sync_all()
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
