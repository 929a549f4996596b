//! A sorted file on its way to the disk.
//!
//! RocksDB's writer drops what it writes from the page cache, and ranges would then wait for the
//! disk. To read a file in again holds up the log's syncs for as long as that takes. So the writer is
//! given a file in memory, and that is moved to the disk a step at a time.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};

/// Each is synced before the next is written, so the log's sync queues behind one at most.
pub(super) const STEP_BYTES: usize = 1 << 20;

pub(super) struct Draft {
    memory: File,
    disk: File,
    moved: u64,
    step: Vec<u8>,
}

impl Draft {
    pub fn create(path: &Path) -> io::Result<Self> {
        let memory = memfd_create("draft", MemfdFlags::CLOEXEC)?.into();
        Ok(Self { memory, disk: File::create(path)?, moved: 0, step: Vec::new() })
    }

    /// Where RocksDB is to write.
    pub fn inlet(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.memory.as_raw_fd()).into()
    }

    /// Makes all that has come in durable, and frees its memory.
    pub fn move_to_disk(&mut self) -> io::Result<()> {
        let size = self.memory.metadata()?.len();
        while self.moved < size {
            self.step.resize((size - self.moved).min(2 * STEP_BYTES as u64) as usize, 0);
            self.memory.read_exact_at(&mut self.step, self.moved)?;
            self.disk.write_all(&self.step)?;
            self.disk.sync_data()?;
            self.moved += self.step.len() as u64;
            let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(&self.memory, hole, 0, self.moved)?;
        }
        Ok(())
    }
}
