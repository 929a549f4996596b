//! Keeps the files that a database ingests after a checkpoint, for that checkpoint's receiver.
//!
//! Each has one drain's changes, so together they are no larger than the rows that were written.
//! The files that compactions make meanwhile would be many times as large.

use std::fs;
use std::path::Path;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stratum_host::DiskSpace;

use super::transfer::{LinkedFile, Scratch};
use crate::contract::no_increment;
use crate::{CheckpointFile, StoreError};

/// A backlog is given up unless its disk has this many times as much room left.
const ROOM_PER_BACKLOG_MIN: u64 = 2;

/// One database's.
#[derive(Default)]
pub(super) struct Increments(Mutex<Vec<Weak<Backlog>>>);

/// The files that one receiver has yet to be offered, oldest first. `None` once any is missing.
pub(super) struct Backlog(Mutex<Option<Vec<LinkedFile>>>);

impl Increments {
    /// Each file is either in what `checkpoint` makes, or in the backlog.
    pub fn begin<T>(&self, checkpoint: impl FnOnce() -> T) -> (T, Arc<Backlog>) {
        let (mut backlogs, backlog) = (self.0.lock(), Backlog(Mutex::new(Some(Vec::new()))).into());
        backlogs.push(Arc::downgrade(&backlog));
        (checkpoint(), backlog)
    }

    /// Runs `ingest`, which moves `file` into the database.
    pub fn record(
        &self,
        file: &Path,
        ingest: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut backlogs = self.0.lock();
        backlogs.retain(|it| it.upgrade().is_some_and(|backlog| backlog.0.lock().is_some()));
        if backlogs.is_empty() {
            return ingest();
        }
        let room = DiskSpace::at(file).map_or(0, DiskSpace::room_to_grow);
        let (link, ingested) = (link_to(file), ingest());
        for backlog in backlogs.iter().filter_map(Weak::upgrade) {
            backlog.push(link.clone().filter(|_| ingested.is_ok()), room);
        }
        ingested
    }

    /// The store has gone on to another database.
    pub fn end(&self) {
        self.0.lock().iter().filter_map(Weak::upgrade).for_each(|it| *it.0.lock() = None);
    }
}

impl Backlog {
    fn push(&self, file: Option<LinkedFile>, room: u64) {
        let mut files = self.0.lock();
        let longer = files.take().zip(file).map(|(files, file)| [files, vec![file]].concat());
        *files = longer.filter(|files| {
            files.iter().map(|it| it.file.size).sum::<u64>() <= room / ROOM_PER_BACKLOG_MIN
        });
    }

    pub fn take(&self) -> Result<Vec<LinkedFile>, StoreError> {
        self.0.lock().as_mut().map(std::mem::take).ok_or_else(no_increment)
    }
}

fn link_to(file: &Path) -> Option<LinkedFile> {
    let folder = Arc::new(Scratch::create(file.with_extension("increment")).ok()?);
    let (name, size) = (file.file_name()?.to_str()?.to_owned(), file.metadata().ok()?.len());
    fs::hard_link(file, folder.path().join(&name)).ok()?;
    Some(LinkedFile { folder, file: CheckpointFile { name, size } })
}
