//! Where new files come from, and where emptied ones go.
//!
//! A sync is cheapest when the write lands on blocks that were written before, since the file
//! system then has nothing of its own to record. So files are used again, or zeroed ahead.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use stratum_host::{File, Host};

use crate::storage::Settings;
use crate::storage::format::{self, FileNumber, Listed, Salt};
use crate::storage::state::LogFile;

/// How long a file should last at the present traffic.
const FILE_LIFE: Duration = Duration::from_secs(4);

/// One burst says little about the traffic, so sizes go up by at most this factor a file.
const GROWTH_MAX: u64 = 4;

/// Zeros are synced in steps, so that a commit never queues behind many of them.
const ZEROING_STEP_BYTES: u64 = 256 << 10;

/// Its methods block.
pub struct Supply {
    host: Host,
    settings: Settings,
    /// Files that the manifest no longer lists.
    spares: Vec<FileNumber>,
    last_size: u64,
}

impl Supply {
    pub fn new(host: Host, settings: Settings) -> Self {
        Self { host, settings, spares: Vec::new(), last_size: 0 }
    }

    /// Durably makes a file that suits the traffic.
    pub fn prepare(&mut self, number: FileNumber, bytes_per_second: u64) -> io::Result<LogFile> {
        let Settings { file_bytes_min, file_bytes_max, .. } = self.settings;
        let suited = bytes_per_second.saturating_mul(FILE_LIFE.as_secs());
        let size = suited.min(self.last_size * GROWTH_MAX).min(file_bytes_max).max(file_bytes_min);
        self.last_size = size;

        let disk = self.host.disk();
        let handle = match self.spares.pop() {
            Some(spare) => {
                self.host.mark("storage.file_recycled");
                disk.rename(&spare.path(), &number.path())?;
                disk.open(&number.path())?
            }
            None => disk.create(&number.path())?,
        };
        let capacity = handle.size()?.min(file_bytes_max).max(size);
        if bytes_per_second <= self.settings.zeroing_bytes_per_second_max {
            extend_with_zeros(&handle, capacity)?;
        }
        disk.sync_dir(format::folder())?;
        Ok(LogFile { handle, listed: Listed::unused(Salt(self.host.random())), capacity })
    }

    /// Takes a file that the manifest no longer lists.
    pub fn take_back(&mut self, number: FileNumber) -> io::Result<()> {
        if self.spares.len() < self.settings.spare_files_max {
            self.spares.push(number);
            return Ok(());
        }
        self.host.mark("storage.file_removed");
        self.host.disk().remove(&number.path())
    }
}

fn extend_with_zeros(file: &Arc<dyn File>, size: u64) -> io::Result<()> {
    let zeros = vec![0; ZEROING_STEP_BYTES.min(size) as usize];
    for start in (file.size()?..size).step_by(zeros.len()) {
        file.write_at(start, &zeros[..ZEROING_STEP_BYTES.min(size - start) as usize])?;
        file.sync()?;
    }
    Ok(())
}
