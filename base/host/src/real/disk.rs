//! A folder of the operating system's.

use std::fs::{self, TryLockError};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
use rustix::time::{ClockId, clock_gettime};

use super::neighbours::Neighbours;
use crate::{Disk, DiskDemand, DiskSpace, File, Watermark, assert_not_control};

/// Direct reads must be aligned to the device's blocks, and none has larger ones.
const ALIGNMENT: usize = 64 << 10;

pub(super) struct Folder {
    root: PathBuf,
    /// The lock is on the folder itself, so that emptying the folder cannot release it.
    _lock: fs::File,
    /// `None` where no watermark can be kept either, which is warned of.
    neighbours: OnceLock<Option<Neighbours>>,
}

impl Folder {
    pub fn lock(root: &Path) -> io::Result<Self> {
        create_durably(root)?;
        let folder = fs::File::open(root)?;
        folder.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other(format!(
                "another process is using {}; stop it, or give this node a data folder of its own",
                root.display()
            )),
            TryLockError::Error(error) => error,
        })?;
        Ok(Self { root: root.to_owned(), _lock: folder, neighbours: OnceLock::new() })
    }

    /// For an operation that is about to begin.
    fn path(&self, within: &Path) -> PathBuf {
        assert_not_control("wait for the disk");
        self.root.join(within)
    }
}

fn create_durably(folder: &Path) -> io::Result<()> {
    assert_not_control("wait for the disk");
    if folder.is_dir() {
        return Ok(());
    }
    let folder = std::path::absolute(folder)?;
    let parent = folder.parent().ok_or(io::ErrorKind::NotFound)?;
    create_durably(parent)?;
    fs::create_dir_all(&folder)?;
    fs::File::open(parent)?.sync_all()
}

fn read_aligned(file: &fs::File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let start = range.start - range.start % ALIGNMENT as u64;
    let wanted = (range.start - start) as usize..(range.end.max(range.start) - start) as usize;
    let length = wanted.end.next_multiple_of(ALIGNMENT);
    let mut memory = vec![0; length + ALIGNMENT];
    let padding = memory.as_ptr().align_offset(ALIGNMENT);
    let (buffer, mut filled) = (&mut memory[padding..][..length], 0);
    while filled < wanted.end && !wanted.is_empty() {
        match FileExt::read_at(file, &mut buffer[filled..], start + filled as u64)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            bytes => filled += bytes,
        }
    }
    Ok(buffer[wanted].to_vec())
}

fn do_without_watermark(error: io::Error) -> Watermark {
    tracing::warn!(
        "cannot keep a watermark in /dev/shm ({error}), so after a restart this node \
         will need more of the others to be up; mount a tmpfs there that it may write to"
    );
    Watermark::default()
}

impl Disk for Folder {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(fs::File::options().read(true).write(true).open(self.path(path))?))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let mut options = fs::File::options();
        options.read(true).write(true).create(true).truncate(true);
        Ok(Arc::new(options.open(self.path(path))?))
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        create_durably(&self.path(path))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(self.path(dir))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(self.path(from), self.path(to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(self.path(path))
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        fs::File::open(self.path(dir))?.sync_all()
    }

    fn read_durable(&self, path: &Path, range: Range<u64>) -> io::Result<Vec<u8>> {
        let file = fs::File::open(self.path(path))?;
        file.sync_data()?;
        // This is only advice, but some file systems refuse direct reads, or serve them from the cache.
        fadvise(&file, 0, None, Advice::DontNeed)?;
        let _unsupported = fcntl_setfl(&file, OFlags::DIRECT);
        read_aligned(&file, range.start..range.end.min(file.size()?))
    }

    fn watermark(&self, name: &'static str) -> Watermark {
        super::watermark::open(&self.root, name).unwrap_or_else(do_without_watermark)
    }

    fn watermark_of(&self, id: u64) -> Watermark {
        super::watermark::open_by_path(&self.root, id).unwrap_or_else(do_without_watermark)
    }

    fn space(&self) -> io::Result<DiskSpace> {
        DiskSpace::at(&self.root)
    }

    fn exchange_demand(&self, own: DiskDemand) -> DiskDemand {
        let find = || Neighbours::of(&self.root, &super::watermark::home().ok()?).ok();
        let now = clock_gettime(ClockId::Boottime).tv_sec as u64;
        let neighbours = self.neighbours.get_or_init(find).as_ref();
        neighbours.and_then(|it| it.exchange(own, now).ok()).unwrap_or_default()
    }
}

impl DiskSpace {
    /// Of the file system that `path` is on.
    pub fn at(path: &Path) -> io::Result<Self> {
        assert_not_control("wait for the disk");
        let disk = rustix::fs::statvfs(path)?;
        // Some file systems have no size, and say so with zeros.
        if disk.f_blocks == 0 {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let [used, free_bytes] = [disk.f_blocks.saturating_sub(disk.f_bfree), disk.f_bavail]
            .map(|blocks| blocks.saturating_mul(disk.f_frsize));
        Ok(Self { size_bytes: used.saturating_add(free_bytes), free_bytes })
    }
}

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        assert_not_control("wait for the disk");
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        assert_not_control("wait for the disk");
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        assert_not_control("wait for the disk");
        self.write_all_at(bytes, offset)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        assert_not_control("wait for the disk");
        self.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        assert_not_control("wait for the disk");
        self.sync_data()
    }
}
