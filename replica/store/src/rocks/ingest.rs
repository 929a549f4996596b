//! Adds a batch of changes to a database as one sorted file.

use std::fs;
use std::path::Path;
use std::time::Duration;

use rocksdb::properties::{BACKGROUND_ERRORS, num_files_at_level};
use rocksdb::{DB, ErrorKind, Options, SstFileWriter, WaitForCompactOptions};
use stratum_host::DiskSpace;

use super::draft::{Draft, STEP_BYTES};
use super::engine::RocksEngine;
use super::generation::Generation;
use super::read_back::ReadBack;
use super::trailer::Tag;
use crate::{Change, StoreError};

/// A read may have to look in each of these files, so beyond this many writes wait for compaction.
pub(super) const UNMERGED_FILES_MAX: u64 = 24;
const COMPACTION_CHECK: Duration = Duration::from_millis(20);

pub(super) fn write(
    engine: &RocksEngine,
    generation: &Generation,
    options: &Options,
    draft: &Path,
    tag: Option<Tag>,
    changes: &mut dyn Iterator<Item = Change>,
    check: &dyn Fn(u32) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let mut changes = changes.peekable();
    if changes.peek().is_none() {
        return check(0);
    }
    generation.check_writable()?;
    wait_for_compaction(engine, generation, UNMERGED_FILES_MAX)?;
    let written = write_file(options, draft, tag, changes).and_then(|sum| {
        check(sum)?;
        generation.increments.record(draft, || generation.ingest(draft))
    });
    let _ = fs::remove_file(draft);
    engine.paced_deleter.hold_files_in(generation.db().path());
    written
}

/// Returns the sum of the checksums of the rows that it then finds in the file.
fn write_file<'a>(
    options: &Options,
    path: &Path,
    tag: Option<Tag>,
    changes: impl Iterator<Item = Change<'a>>,
) -> Result<u32, StoreError> {
    let (mut draft, mut file) = (Draft::create(path)?, SstFileWriter::create(options));
    file.open(draft.inlet())?;
    let (mut unchecked_bytes, mut read_back, mut buffer) = (0, ReadBack::new(tag), Vec::new());
    for (key, value) in changes {
        unchecked_bytes += key.len() + value.map_or(0, |value| value.len());
        // A smaller file, such as of deletions, is written for as long as the disk takes it.
        if unchecked_bytes >= STEP_BYTES {
            if DiskSpace::at(path).is_ok_and(|space| space.room_to_grow() < unchecked_bytes as u64)
            {
                return Err(DiskSpace::exhausted().into());
            }
            draft.move_to_disk()?;
            read_back.catch_up(&draft)?;
            unchecked_bytes = 0;
        }
        let stored = value.map(|value| tag.map_or(value, |it| it.append(key, value, &mut buffer)));
        match stored {
            Some(stored) => file.put(key, stored)?,
            None => file.delete(key)?,
        }
        read_back.note_row(key.len() + stored.map_or(0, <[u8]>::len), file.file_size());
    }
    file.finish()?;
    draft.move_to_disk()?;
    read_back.finish(&draft)
}

/// It does not wait for compactions that fail. The ingestion then says what went wrong, or it is of
/// the deletions that make room.
pub(super) fn wait_for_compaction(
    engine: &RocksEngine,
    generation: &Generation,
    files_max: u64,
) -> Result<(), StoreError> {
    let db = generation.db();
    let count = || db.property_int_value(num_files_at_level(0)).map(Option::unwrap_or_default);
    let due = generation.merging.review(db, count()?);
    // This counts every failure since the database was opened.
    let failures = || db.property_int_value(BACKGROUND_ERRORS);
    let earlier_failures = failures()?;
    loop {
        generation.check_writable()?;
        let files = count()?;
        engine.throttle.note_backlog((files + 1).saturating_sub(due));
        if files < files_max || failures()? > earlier_failures || has_standing_error(db) {
            return Ok(());
        }
        std::thread::sleep(COMPACTION_CHECK);
    }
}

/// Whether RocksDB has yet to recover from an error. Of its calls, only this one tells.
fn has_standing_error(db: &DB) -> bool {
    let mut at_once = WaitForCompactOptions::default();
    at_once.set_timeout(1);
    db.wait_for_compact(&at_once).is_err_and(|error| error.kind() != ErrorKind::TimedOut)
}
