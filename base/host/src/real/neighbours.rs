//! Lets the nodes on one file system tell each other what they are about to write to it.
//!
//! They share a file beside the [watermarks](super::watermark), in which each has a record. It is only a
//! hint, so it takes no lock: of two that take one place at once, the loser takes another next time.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::statvfs;

use crate::DiskDemand;

/// A node tells its demand every two seconds at least. One that has not for this long has stopped.
const STALE_SECONDS: u64 = 10;
/// The inode of a data folder, the second at which it was written, and the demand.
type Record = [[u8; 8]; 6];
const RECORD_BYTES: usize = size_of::<Record>();

pub(super) struct Neighbours {
    file: File,
    own_inode: u64,
}

impl Neighbours {
    pub fn of(data: &Path, home: &Path) -> io::Result<Self> {
        let folder = fs::metadata(data)?;
        let path = home.join(format!("disk-{:x}-{:x}", folder.dev(), statvfs(data)?.f_fsid));
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        // This keeps it from being swept.
        file.lock_shared()?;
        Ok(Self { file, own_inode: folder.ino() })
    }

    /// It writes before it reads, so of two that call at once, one at least sees the other.
    pub fn exchange(&self, own: DiskDemand, now_seconds: u64) -> io::Result<DiskDemand> {
        let is_stale = |record: &[u64; 6]| record[1].abs_diff(now_seconds) > STALE_SECONDS;
        let records = self.read()?;
        let place = records.iter().position(|record| record[0] == self.own_inode);
        let place = place.or_else(|| records.iter().position(is_stale)).unwrap_or(records.len());
        let DiskDemand { owed_bytes, compaction_bytes, transient_bytes, rewrites } = own;
        let record: Record =
            [self.own_inode, now_seconds, owed_bytes, compaction_bytes, transient_bytes, rewrites]
                .map(u64::to_le_bytes);
        self.file.write_all_at(record.as_flattened(), (place * RECORD_BYTES) as u64)?;

        let mut others = self.read()?;
        others.retain(|record| record[0] != self.own_inode && !is_stale(record));
        let [owed_bytes, compaction_bytes, transient_bytes, rewrites] =
            [2, 3, 4, 5].map(|word| others.iter().map(|it| it[word]).fold(0, u64::saturating_add));
        Ok(DiskDemand { owed_bytes, compaction_bytes, transient_bytes, rewrites })
    }

    fn read(&self) -> io::Result<Vec<[u64; 6]>> {
        let mut bytes = vec![0; self.file.metadata()?.len() as usize];
        self.file.read_exact_at(&mut bytes, 0)?;
        let records: &[Record] = bytes.as_chunks().0.as_chunks().0;
        Ok(records.iter().map(|record| record.map(u64::from_le_bytes)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_hears_the_sum_of_the_others_that_still_run() {
        let [home, folders @ ..] = [(); 4].map(|()| tempfile::tempdir().unwrap());
        let [a, b, c] =
            folders.each_ref().map(|it| Neighbours::of(it.path(), home.path()).unwrap());
        let tell = |node: &Neighbours, owed_bytes, now| {
            let own = DiskDemand { owed_bytes, ..Default::default() };
            node.exchange(own, now).unwrap().owed_bytes
        };
        assert_eq!([tell(&a, 1, 100), tell(&b, 10, 100), tell(&a, 2, 105)], [0, 1, 10]);
        assert_eq!(tell(&c, 100, 111), 2, "the second has stopped");
        assert_eq!(c.read().unwrap().len(), 2, "its place was taken");
        assert_eq!(tell(&b, 20, 111), 102);
    }
}
