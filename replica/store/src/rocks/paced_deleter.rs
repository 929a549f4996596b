//! Frees the space of deleted files a little at a time. A compaction deletes a gigabyte at once,
//! and on a disk that is told of freed blocks, the log's syncs wait until it has been told of them
//! all.
//!
//! A file keeps its space while it is open. So a busy store's files are held open here, and each is
//! cut down once it has no name left. A crash frees them all.

use std::collections::btree_map::{BTreeMap, Entry};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stratum_host::DiskSpace;

use super::sorted_files_in;
use crate::COMPACTION_BYTES_MAX;

const STEP_PAUSE: Duration = Duration::from_millis(50);
const STEP_BYTES_MIN: u64 = 4 << 20;
/// Steps grow with what waits, so that the disk is freed as fast as it is filled.
const STEP_SHARE: u64 = 200;
const LOOK_PAUSE: Duration = Duration::from_millis(500);
/// After so long with no write to any store, it lets go of its files and its thread.
const IDLE_AFTER: Duration = Duration::from_secs(60);
/// On a disk with room for fewer compactions than this, space matters more, and is freed at once.
const COMPACTIONS_FREE_MIN: u64 = 5;

#[derive(Clone, Default)]
pub(super) struct PacedDeleter(Arc<Mutex<Option<Held>>>);

struct Held {
    by_inode: BTreeMap<u64, File>,
    last_added: Instant,
}

impl PacedDeleter {
    /// Takes hold of a database's large files. If that fails, they are merely freed at once.
    pub fn hold_files_in(&self, folder: &Path) {
        let files = Vec::from_iter(sorted_files_in(folder));
        let rewritten = files.iter().map(|(_, it)| it.len()).sum::<u64>().min(COMPACTION_BYTES_MAX);
        if DiskSpace::at(folder).is_ok_and(|it| it.free_bytes < rewritten * COMPACTIONS_FREE_MIN) {
            return self.0.lock().iter_mut().for_each(|held| held.by_inode.clear());
        }
        for (path, metadata) in files.iter().filter(|(_, it)| it.len() > STEP_BYTES_MIN) {
            let _ = self.hold(metadata.ino(), path);
        }
    }

    fn hold(&self, inode: u64, path: &Path) -> io::Result<()> {
        let mut held = self.0.lock();
        if held.is_none() {
            let paced_deleter = self.clone();
            std::thread::Builder::new()
                .name("deleter".into())
                .spawn(move || paced_deleter.run())?;
        }
        let now = Instant::now();
        let held = held.get_or_insert_with(|| Held { by_inode: BTreeMap::new(), last_added: now });
        held.last_added = now;
        if let Entry::Vacant(place) = held.by_inode.entry(inode) {
            place.insert(File::options().write(true).open(path)?);
        }
        Ok(())
    }

    fn run(self) {
        while let Some(deleted) = self.take_deleted() {
            let waiting: u64 = deleted.iter().map(|(_, size)| size).sum();
            let step = STEP_BYTES_MIN.max(waiting / STEP_SHARE);
            for (file, mut size) in deleted {
                // The sync makes the file system deal with these blocks now, and not with the rest.
                while size > 0 {
                    size = size.saturating_sub(step);
                    let _ = file.set_len(size).and_then(|()| file.sync_all());
                    std::thread::sleep(STEP_PAUSE);
                }
            }
            std::thread::sleep(LOOK_PAUSE);
        }
    }

    /// The files that have no name, with their sizes. `None` if it is time to stop.
    fn take_deleted(&self) -> Option<Vec<(File, u64)>> {
        let mut held = self.0.lock();
        held.take_if(|held| held.last_added.elapsed() > IDLE_AFTER);
        let is_deleted = |_: &u64, file: &mut File| file.metadata().is_ok_and(|it| it.nlink() == 0);
        let deleted = held.as_mut()?.by_inode.extract_if(.., is_deleted);
        Some(
            deleted
                .filter_map(|(_, file)| file.metadata().ok().map(|it| (file, it.len())))
                .collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_file_is_cut_down_only_once_it_has_no_name_left() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        let [linked, deleted] = ["1.sst", "2.sst"].map(|name| File::create(path(name)).unwrap());
        [&linked, &deleted].iter().for_each(|file| file.set_len(2 * STEP_BYTES_MIN).unwrap());
        PacedDeleter::default().hold_files_in(folder.path());

        fs::hard_link(path("1.sst"), path("checkpoint")).unwrap();
        ["1.sst", "2.sst"].iter().for_each(|name| fs::remove_file(path(name)).unwrap());
        while deleted.metadata().unwrap().len() > 0 {
            std::thread::sleep(STEP_PAUSE);
        }
        assert_eq!(linked.metadata().unwrap().len(), 2 * STEP_BYTES_MIN);
    }
}
