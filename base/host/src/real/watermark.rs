//! Watermarks, as mapped files in `/dev/shm/stratum-<user>`. Each has its word, and then the path
//! of its data folder. To delete one is always safe.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;

use memmap2::MmapRaw;
use rustix::fs::{statfs, statvfs};

use crate::Watermark;
use crate::watermark::Word;

const WORD_BYTES: usize = size_of::<AtomicU64>();
const TMPFS_MAGIC: i128 = 0x0102_1994;
/// Whoever makes one more than a multiple of this many files removes those whose data folders have gone.
/// Not sooner, since the folder of a neighbour that is restarting in another container looks gone too.
/// Nor at each start, since all of a machine's nodes would then open each other's files.
const FILES_BEFORE_SWEEP: usize = 256;

struct Mapped {
    map: MmapRaw,
    /// Keeps the file from being swept.
    _lock: File,
}

impl Word for Mapped {
    #[allow(unsafe_code)]
    fn atomic(&self) -> &AtomicU64 {
        // SAFETY: the mapping starts on a page, is longer than a word and lives as long as `self`.
        // Only this user can reach the file, and every process changes the word atomically.
        unsafe { AtomicU64::from_ptr(self.map.as_mut_ptr().cast()) }
    }
}

pub(super) fn open(data: &Path, name: &str) -> io::Result<Watermark> {
    open_in(&home()?, data, prefix, name)
}

pub(super) fn open_by_path(data: &Path, id: u64) -> io::Result<Watermark> {
    open_in(&home()?, data, path_prefix, &format!("{id:x}"))
}

type Prefix = fn(&Path) -> io::Result<String>;

fn open_in(home: &Path, data: &Path, prefix: Prefix, name: &str) -> io::Result<Watermark> {
    let data = fs::canonicalize(data)?;
    let path = home.join(format!("{}{name}", prefix(&data)?));
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.lock_shared()?;
    let is_new = file.metadata()?.len() == 0;
    // This also allocates the page, so a store cannot find the file system full.
    let owner = data.as_os_str().as_bytes();
    file.write_all_at(owner, WORD_BYTES as u64)?;
    file.set_len((WORD_BYTES + owner.len()) as u64)?;
    if is_new {
        sweep(home)?;
    }
    Ok(Watermark::new(Mapped { map: MmapRaw::map_raw(&file)?, _lock: file }))
}

/// A folder that is in memory, and that no other user can reach into.
pub(super) fn home() -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let home = PathBuf::from(format!("/dev/shm/stratum-{user}"));
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&home)?;
    let found = fs::symlink_metadata(&home)?;
    if !found.is_dir() || found.uid() != user || found.mode() & 0o077 != 0 {
        return Err(io::Error::other(format!("{} is not private", home.display())));
    }
    if i128::from(statfs(&home)?.f_type) != TMPFS_MAGIC {
        return Err(io::Error::other("it is not in memory"));
    }
    Ok(home)
}

/// Not the folder's path, which is the same in every container.
fn prefix(data: &Path) -> io::Result<String> {
    Ok(format!("{:x}-{}.", statvfs(data)?.f_fsid, fs::metadata(data)?.ino()))
}

/// A hash that is the same in every build.
fn path_prefix(data: &Path) -> io::Result<String> {
    let mix = |hash: u64, &byte: &u8| hash.wrapping_mul(257).wrapping_add(byte.into());
    Ok(format!("{:x}.", fs::canonicalize(data)?.as_os_str().as_bytes().iter().fold(0, mix)))
}

fn sweep(home: &Path) -> io::Result<()> {
    let files: Vec<_> = fs::read_dir(home)?.flatten().collect();
    if files.len() > FILES_BEFORE_SWEEP && files.len() % FILES_BEFORE_SWEEP == 1 {
        // One that fails is in use, or was removed by another node.
        files.iter().for_each(|file| drop(remove_if_orphaned(file)));
    }
    Ok(())
}

fn remove_if_orphaned(entry: &fs::DirEntry) -> io::Result<()> {
    let lock = File::open(entry.path())?;
    lock.try_lock()?;
    let contents = fs::read(entry.path())?;
    let data = Path::new(OsStr::from_bytes(contents.get(WORD_BYTES..).unwrap_or_default()));
    let mut prefixes = [prefix(data), path_prefix(data)].into_iter().flatten();
    let is_owned = prefixes.any(|it| entry.file_name().as_bytes().starts_with(it.as_bytes()));
    if is_owned { Ok(()) } else { fs::remove_file(entry.path()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_folder_keeps_its_own_and_only_orphans_are_swept() {
        let [home, stopped, running] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let open = |data: &Path| open_in(home.path(), data, prefix, "log").unwrap();
        let count = || fs::read_dir(home.path()).unwrap().count();
        open(stopped.path()).set(7);
        let in_use = open(running.path());
        assert_eq!(in_use.get(), None);

        let orphaned =
            Vec::from_iter((2..FILES_BEFORE_SWEEP).map(|_| tempfile::tempdir().unwrap()));
        orphaned.iter().for_each(|folder| open(folder.path()).set(1));
        let last = tempfile::tempdir().unwrap();
        drop((orphaned, running));
        assert_eq!(count(), FILES_BEFORE_SWEEP);
        open(last.path());
        assert_eq!((count(), open(stopped.path()).get()), (3, Some(7)));
    }

    #[test]
    fn a_restart_sweeps_nothing() {
        let [home, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open = || open_in(home.path(), data.path(), prefix, "log").unwrap();
        open().set(7);
        for orphan in 0..FILES_BEFORE_SWEEP {
            fs::write(home.path().join(orphan.to_string()), "").unwrap();
        }
        open();
        assert_eq!(fs::read_dir(home.path()).unwrap().count(), FILES_BEFORE_SWEEP + 1);
    }

    #[test]
    fn one_that_goes_by_the_path_outlives_its_folder() {
        let [home, parent] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let data = parent.path().join("data");
        let open = || open_in(home.path(), &data, path_prefix, "1").unwrap();
        fs::create_dir(&data).unwrap();
        open().set(7);
        fs::rename(&data, parent.path().join("aside")).unwrap();
        fs::create_dir(&data).unwrap();
        assert_eq!(open().get(), Some(7));
    }
}
