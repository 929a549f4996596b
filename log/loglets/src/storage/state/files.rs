//! The files in use. In order of their numbers: those that are closed, the active one, which
//! takes the commits, and those that are ready to follow it.

use std::collections::BTreeMap;
use std::sync::Arc;

use stratum_host::File;

use crate::storage::format::{Address, FileNumber, Listed};

pub struct LogFile {
    pub handle: Arc<dyn File>,
    pub listed: Listed,
    /// The file is full once its commits reach this far. The last one may run over.
    pub capacity: u64,
}

impl LogFile {
    pub fn bytes(&self) -> u64 {
        self.capacity.max(self.listed.end)
    }
}

#[derive(Default)]
pub struct Files {
    all: BTreeMap<FileNumber, LogFile>,
    active: FileNumber,
    /// The first that was made since storage was last opened.
    first_own: FileNumber,
    last_commit_end: Address,
    /// The bytes committed since the start.
    written_bytes: u64,
}

impl Files {
    /// Files from before a restart are all closed. Writing on after a torn commit could complete
    /// it with the pieces of another, since they would have the same salt and address.
    pub fn recovered(all: BTreeMap<FileNumber, LogFile>, next: FileNumber) -> Self {
        Self { all, active: next, first_own: next, ..Self::default() }
    }

    /// Whether the file is known never to have failed a sync. A failure ends an opening, and
    /// leaves no trace that outlives the process, so that is known only of this opening's files.
    pub fn is_reusable(&self, number: FileNumber) -> bool {
        number >= self.first_own
    }

    pub fn get(&self, number: FileNumber) -> &LogFile {
        &self.all[&number]
    }

    pub fn iter(&self) -> impl Iterator<Item = (FileNumber, &LogFile)> {
        self.all.iter().map(|(&number, file)| (number, file))
    }

    pub fn closed(&self) -> impl Iterator<Item = (FileNumber, &LogFile)> {
        self.iter().take_while(|(number, _)| *number < self.active)
    }

    pub fn active(&self) -> &LogFile {
        self.get(self.active)
    }

    pub fn has_ready(&self) -> bool {
        self.all.contains_key(&(self.active + 1))
    }

    pub fn next_number(&self) -> FileNumber {
        self.all.range(self.active..).next_back().map_or(self.active, |(&last, _)| last + 1)
    }

    pub fn add(&mut self, number: FileNumber, file: LogFile) {
        self.all.insert(number, file);
    }

    pub fn remove(&mut self, number: FileNumber) -> LogFile {
        assert!(number < self.active, "file {number} is not closed; {} is active", self.active);
        self.all.remove(&number).expect("a file is removed once")
    }

    /// Closes the active file if it is full, and says so. With no file ready it just grows, so a
    /// commit never waits for one. No commit may be under way.
    pub fn roll_if_full(&mut self) -> bool {
        let rolls = self.active().listed.end >= self.active().capacity && self.has_ready();
        self.active += u64::from(rolls);
        rolls
    }

    pub fn next_commit_address(&self) -> Address {
        Address { file: self.active, byte: self.active().listed.end }
    }

    pub fn last_commit_end(&self) -> Address {
        self.last_commit_end
    }

    pub fn note_commit(&mut self, bytes: usize) {
        self.last_commit_end = self.next_commit_address().plus(bytes);
        self.written_bytes += bytes as u64;
        let active = self.all.get_mut(&self.active).expect("the active file is never removed");
        active.listed.end = self.last_commit_end.byte;
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }
}
