//! Files, and what a loss of power does to them.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use crate::Watermark;

/// A node's data folder. Paths are relative to it.
///
/// Every call may block, so make it inside [`Host::unblock`](crate::Host::unblock). A loss of
/// power may keep or drop any part of what was written to a file since its last
/// [`sync`](File::sync), and any change to a folder since its last [`sync_dir`](Disk::sync_dir).
pub trait Disk: Send + Sync {
    /// Opens a file that exists.
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>>;

    /// Makes an empty file, or empties the one that is there.
    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>>;

    /// Makes a folder, and its parents, durably, if it is missing.
    fn create_dir(&self, path: &Path) -> io::Result<()>;

    /// The names in a folder, sorted.
    fn list(&self, dir: &Path) -> io::Result<Vec<String>>;

    /// Moves a file, replacing `to` in one step.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Removes a file. Whoever has it open can still read it.
    fn remove(&self, path: &Path) -> io::Result<()>;

    fn sync_dir(&self, dir: &Path) -> io::Result<()>;

    /// Syncs a file, and reads `range` of it past the page cache: what a loss of power would leave,
    /// even if an earlier sync failed. It is cut short where the file ends. What such a sync did not
    /// save may read as anything, or fail to.
    fn read_durable(&self, path: &Path, range: Range<u64>) -> io::Result<Vec<u8>>;

    /// The watermark of this name that the machine keeps for this folder.
    fn watermark(&self, name: &'static str) -> Watermark;

    /// A watermark for the data that has this random `id`, at this folder's path. So it is found
    /// again even if the folder itself was replaced by a copy, and is never another store's.
    fn watermark_of(&self, id: u64) -> Watermark;

    fn space(&self) -> io::Result<DiskSpace>;

    /// Tells the other nodes on this file system of this one's demand, and returns the sum of theirs.
    fn exchange_demand(&self, _own: DiskDemand) -> DiskDemand {
        DiskDemand::default()
    }

    /// The whole of a small file, or `None` if there is no such file.
    fn read_whole(&self, path: &Path) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let mut contents = vec![0; file.size()? as usize];
        file.read_at(0, &mut contents)?;
        Ok(Some(contents))
    }

    /// Durably gives a small file new contents. A crash leaves the old or the new, never a mix.
    fn replace_whole(&self, path: &Path, contents: &[u8]) -> io::Result<()> {
        let draft = path.with_extension("draft");
        let file = self.create(&draft)?;
        file.write_at(0, contents)?;
        file.sync()?;
        self.rename(&draft, path)?;
        self.sync_dir(path.parent().unwrap_or(Path::new("")))
    }
}

/// Of the file system that the data folder is on, leaving out what is kept for root, as `df` does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub size_bytes: u64,
    pub free_bytes: u64,
}

impl DiskSpace {
    /// What log files and flushes may still take. They leave the last of a disk alone, since a node
    /// must write a little in order to open its files again, and to delete those that it can spare.
    pub fn room_to_grow(self) -> u64 {
        self.free_bytes.saturating_sub((self.size_bytes / 8).min(32 << 20))
    }

    /// For one who has no room to grow.
    pub fn exhausted() -> io::Error {
        rustix::io::Errno::NOSPC.into()
    }
}

/// What nodes will yet do to a disk, even if they take no further write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskDemand {
    /// For flushes, and for stores that are arriving.
    pub owed_bytes: u64,
    /// Needed for as long as a compaction lasts, and not yet written.
    pub compaction_bytes: u64,
    /// Written by compactions under way, which will free about as much.
    pub transient_bytes: u64,
    /// How many whole stores are being rewritten for want of room.
    pub rewrites: u64,
}

pub trait File: Send + Sync {
    fn size(&self) -> io::Result<u64>;

    /// Fills all of `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes`, growing the file if needed. A failure may have written some.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Cuts the file down to `size`, which is no more than it has.
    fn truncate(&self, size: u64) -> io::Result<()>;

    /// Makes what was written durable. After a failure, what the file holds is unknown, and a
    /// later success proves nothing about it, nor about what is written there afterwards: ext4 may
    /// take such blocks for unwritten for good. So never write to that file again.
    fn sync(&self) -> io::Result<()>;

    /// Durably writes `bytes` after the first `end` of the file, which are all that matter in it.
    /// After a failure it tries to cut the rest off, since a kernel may refuse to read that again.
    fn append_durably(&self, end: u64, bytes: &[u8]) -> io::Result<()> {
        let synced = self.write_at(end, bytes).and_then(|()| self.sync());
        synced.inspect_err(|_| drop(self.truncate(end)))
    }
}
