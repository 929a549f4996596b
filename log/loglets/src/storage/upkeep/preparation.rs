//! Making the file that the writer will move on to.
//!
//! A sync is cheapest when the write lands on blocks that were written before, since the file
//! system then has nothing of its own to record. So files are used again, or zeroed ahead.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use stratum_host::{Disk, DiskSpace, File, Instant};

use super::removal::remove_gently;
use crate::storage::Settings;
use crate::storage::format::{self, FileNumber, Listed, Salt};
use crate::storage::shared::Shared;
use crate::storage::state::LogFile;

/// How long a file should last at the present traffic.
const FILE_LIFE: Duration = Duration::from_secs(4);

/// Each file is kept open, so a log that is not trimmed gets larger ones, whatever its traffic.
const SHARES_OF_HELD: u64 = 32;

/// One burst says little about the traffic, so sizes go up by at most this factor a file.
const GROWTH_MAX: u64 = 4;

/// A file takes its room all at once, and on a small disk that must not be much of the reserve.
const FILES_PER_DISK_MIN: u64 = 64;

/// Zeros are synced in steps, so that a commit never queues behind many of them.
const ZEROING_STEP_BYTES: u64 = 256 << 10;

/// Remembers how things stood when it last made a file.
pub struct Preparer {
    time: Instant,
    written_bytes: u64,
    size: u64,
    files_made: u64,
}

impl Preparer {
    pub fn new(now: Instant) -> Self {
        Self { time: now, written_bytes: 0, size: 0, files_made: 0 }
    }

    /// Durably makes a file that suits the traffic, unless one is ready.
    pub async fn prepare_if_needed(
        &mut self,
        shared: &Shared,
    ) -> io::Result<Option<(FileNumber, LogFile)>> {
        let Shared { host, settings, state, .. } = shared;
        let written_before = self.written_bytes;
        let (number, spare, bytes_per_second, held_bytes) = {
            let state = &mut *state.lock();
            if state.files.has_ready() {
                return Ok(None);
            }
            // The newest spare, so that those that are not needed grow old and are removed.
            let spare = state.spares.pop_back().map(|(spare, _)| spare);
            let traffic = self.measure_traffic(host.now(), state.files.written_bytes());
            let held_bytes: u64 = state.files.iter().map(|(_, file)| file.bytes()).sum();
            (state.files.next_number(), spare, traffic, held_bytes)
        };
        let reused = spare.filter(|spare| state.lock().files.is_reusable(*spare));
        if reused.is_some() {
            host.mark("storage.file_recycled");
        } else if let Some(spare) = spare {
            // The new file takes its room, and none of its blocks.
            host.mark("storage.file_replaced");
            remove_gently(shared, spare).await?;
        }
        let disk = host.disk();
        let space = host.unblock(move || disk.space()).await.ok();
        // The writer goes on in its file until the next is ready, and so may overrun both.
        let overrun = 2 * (self.written_bytes - written_before);
        let room = space.map_or(u64::MAX, |it| it.room_to_grow().saturating_sub(overrun));
        let size_max = space.map_or(u64::MAX, |it| room.min(it.size_bytes / FILES_PER_DISK_MIN));
        // Two small files are made regardless, so that the storage can open and be told of a trim.
        self.files_made += 1;
        if room == 0 && spare.is_none() && self.files_made > 2 {
            return Err(DiskSpace::exhausted());
        }
        let suited = bytes_per_second.saturating_mul(FILE_LIFE.as_secs());
        let size = self.choose_size(suited.max(held_bytes / SHARES_OF_HELD), size_max, settings);
        // Only zeros keep the room from being taken by something else.
        let zeroed = bytes_per_second <= settings.zeroing_bytes_per_second_max || room < 2 * size;
        let zeroed_bytes = if zeroed { size } else { 0 };
        let disk = host.disk();
        let (handle, had_bytes) = host
            .unblock(shared.counted(move || make(&*disk, number, reused, zeroed_bytes)))
            .await?;
        let capacity = had_bytes.min(settings.file_bytes_max).max(size);
        let listed = Listed::unused(Salt(host.random()));
        Ok(Some((number, LogFile { handle, listed, capacity })))
    }

    fn measure_traffic(&mut self, now: Instant, written_bytes: u64) -> u64 {
        let rate = (written_bytes - self.written_bytes) as f64 / (now - self.time).as_secs_f64();
        (self.time, self.written_bytes) = (now, written_bytes);
        rate as u64
    }

    fn choose_size(&mut self, suited: u64, size_max: u64, settings: &Settings) -> u64 {
        let allowed = (self.size * GROWTH_MAX).min(settings.file_bytes_max).min(size_max);
        self.size = suited.min(allowed).max(settings.file_bytes_min);
        self.size
    }
}

/// Returns the file, and the size that it had before.
fn make(
    disk: &dyn Disk,
    number: FileNumber,
    spare: Option<FileNumber>,
    zeroed_bytes: u64,
) -> io::Result<(Arc<dyn File>, u64)> {
    let path = number.path();
    let file = match spare {
        Some(spare) => disk.rename(&spare.path(), &path).and_then(|()| disk.open(&path))?,
        None => disk.create(&path)?,
    };
    let had_bytes = file.size()?;
    for start in (had_bytes..zeroed_bytes).step_by(ZEROING_STEP_BYTES as usize) {
        file.write_at(start, &vec![0; ZEROING_STEP_BYTES.min(zeroed_bytes - start) as usize])?;
        file.sync()?;
    }
    disk.sync_dir(format::folder())?;
    Ok((file, had_bytes))
}
