//! A disk that keeps no more than it promised.

mod contents;
mod file_system;
mod inode;

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;

use self::file_system::{FileId, FileSystem};
use super::executor::Crashed;
use super::process::Process;
use super::world::Crash;
use crate::{Disk, DiskSpace, File, Watermark};

/// A machine's files at some instant. Taking and keeping one is cheap.
#[derive(Clone, Default)]
pub struct DiskCopy(pub(super) FileSystem);

impl DiskCopy {
    /// This copy with the files of `other` in place of its own, wherever `is_swapped`.
    pub fn with_files_of(&self, other: &Self, is_swapped: impl Fn(&Path) -> bool) -> Self {
        Self(self.0.with_files_of(&other.0, is_swapped))
    }
}

/// A machine's files, and the faults set on them.
pub(super) struct Drive {
    pub files: FileSystem,
    pub size_bytes: u64,
    pub latency: Range<Duration>,
    pub full: bool,
    pub sync_failing: bool,
    /// Those that fail, counting from the next.
    pub failing_reads: Range<u32>,
    pub hung: bool,
    /// How many more changes succeed before this crash.
    pub crash_ahead: Option<(u32, Crash)>,
}

impl Default for Drive {
    fn default() -> Self {
        Self {
            files: FileSystem::default(),
            size_bytes: 1 << 40,
            latency: Duration::from_micros(100)..Duration::from_millis(2),
            full: false,
            sync_failing: false,
            failing_reads: 0..0,
            hung: false,
            crash_ahead: None,
        }
    }
}

impl Drive {
    fn begin_read(&mut self) -> io::Result<()> {
        let (fails, Range { start, end }) = (self.failing_reads.contains(&0), &self.failing_reads);
        self.failing_reads = start.saturating_sub(1)..end.saturating_sub(1);
        if fails { Err(device_error()) } else { Ok(()) }
    }
}

impl Process {
    fn use_drive<T>(
        &self,
        call: impl FnOnce(&mut Drive, &mut SmallRng) -> io::Result<T>,
    ) -> io::Result<T> {
        let world = &mut *self.world.lock();
        if !world.is_alive(self.id) {
            return Err(io::Error::other("the simulated process has crashed"));
        }
        let drive = &mut world.machines[self.id.machine].drive;
        assert!(!drive.hung, "NoTaskBlocks: a task used a hung disk outside `Host::unblock`");
        call(drive, &mut world.random)
    }

    fn change_drive<T>(
        &self,
        call: impl FnOnce(&mut Drive, &mut SmallRng) -> io::Result<T>,
    ) -> io::Result<T> {
        self.crash_if_due();
        self.use_drive(call)
    }

    fn crash_if_due(&self) {
        let mut world = self.world.lock();
        if !world.is_alive(self.id) {
            return;
        }
        match &mut world.machines[self.id.machine].drive.crash_ahead {
            None => {}
            Some((calls @ 1.., _)) => *calls -= 1,
            &mut Some((0, how)) => {
                world.crash(self.id.machine, how);
                if world.tasks.running == Some(self.id) && !std::thread::panicking() {
                    std::panic::resume_unwind(Box::new(Crashed));
                }
            }
        }
    }

    fn watermark_named(&self, name: String) -> Watermark {
        let mut world = self.world.lock();
        match world.is_alive(self.id) {
            true => world.machines[self.id.machine].watermarks.entry(name).or_default().clone(),
            false => Watermark::default(),
        }
    }

    fn handle(&self, id: FileId) -> Arc<dyn File> {
        Arc::new(OpenFile { process: self.clone(), id })
    }
}

impl Disk for Process {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(self.handle(self.use_drive(|drive, _| drive.files.open(path))?))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let id = self.change_drive(|drive, _| match drive.full {
            true => Err(ErrorKind::StorageFull.into()),
            false => drive.files.create(path),
        })?;
        Ok(self.handle(id))
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.change_drive(|drive, _| drive.files.create_dir(path))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.use_drive(|drive, _| drive.files.list(dir))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.change_drive(|drive, _| drive.files.rename(from, to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.change_drive(|drive, _| drive.files.remove(path))
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.change_drive(|drive, _| match drive.sync_failing {
            true => Err(device_error()),
            false => drive.files.sync_dir(dir),
        })
    }

    fn read_durable(&self, path: &Path, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.open(path)?.sync()?;
        self.use_drive(|drive, _| {
            drive.begin_read()?;
            let id = drive.files.find(path)?;
            let inode = drive.files.inode(id);
            if inode.has_unwritten(range.clone()) {
                return Err(device_error());
            }
            let durable = &inode.durable;
            let length = range.end.min(durable.size()).saturating_sub(range.start);
            let mut bytes = vec![0; length as usize];
            durable.read(range.start, &mut bytes).map(|()| bytes)
        })
    }

    fn watermark(&self, name: &'static str) -> Watermark {
        self.watermark_named(name.into())
    }

    fn watermark_of(&self, id: u64) -> Watermark {
        self.watermark_named(id.to_string())
    }

    fn space(&self) -> io::Result<DiskSpace> {
        self.use_drive(|&mut Drive { ref files, size_bytes, full, .. }, _| {
            let used = if full { size_bytes } else { files.sizes().iter().map(|it| it.1).sum() };
            Ok(DiskSpace { size_bytes, free_bytes: size_bytes.saturating_sub(used) })
        })
    }
}

fn device_error() -> io::Error {
    io::Error::other("simulated input/output error")
}

struct OpenFile {
    process: Process,
    id: FileId,
}

impl File for OpenFile {
    fn size(&self) -> io::Result<u64> {
        self.process.use_drive(|drive, _| Ok(drive.files.inode(self.id).cached.size()))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.process.use_drive(|drive, _| {
            drive.begin_read()?;
            drive.files.inode(self.id).cached.read(offset, buffer)
        })
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let now = self.process.world.lock().now;
        self.process.change_drive(|drive, _| {
            let inode = drive.files.inode(self.id);
            inode.written_at = now;
            let room = inode.cached.size().saturating_sub(offset) as usize;
            if drive.full && bytes.len() > room {
                inode.write(offset, &bytes[..room]);
                return Err(ErrorKind::StorageFull.into());
            }
            inode.write(offset, bytes);
            Ok(())
        })
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.process.change_drive(|drive, _| {
            drive.files.inode(self.id).truncate(size);
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.process.change_drive(|drive, random| {
            let inode = drive.files.inode(self.id);
            if drive.sync_failing {
                inode.save_some(random);
                return Err(if drive.full {
                    ErrorKind::StorageFull.into()
                } else {
                    device_error()
                });
            }
            inode.save_all();
            Ok(())
        })
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        let (world, process) = (&mut *self.process.world.lock(), self.process.id);
        if world.is_alive(process) {
            world.machines[process.machine].drive.files.close(self.id);
        }
    }
}
