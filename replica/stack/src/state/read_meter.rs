//! Counts the work and the memory of one read. Replicas need not agree on where it stops.

use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed};

use stratum_store::ColdRows;

use super::work::Work;
use crate::Fault;

/// What keeping a row takes besides its bytes.
const ROW_OVERHEAD: u64 = 64;
const MEMORY_MAX: u64 = 64 << 20;

/// How long a read may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Length {
    /// For a thread that others need. It also gives up at a long run of tombstones.
    Brief,
    Short,
    Long,
}

/// What a brief read may wait for the disk for. At anything else that is cold, it stops.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum DiskUse {
    Nothing,
    /// Only a range can tell cheaply that its rows are cached.
    Gets,
    Anything,
}

pub(crate) struct ReadMeter {
    length: Length,
    work: AtomicU64,
    memory: AtomicU64,
    is_stopped: AtomicBool,
    /// A [`DiskUse`].
    disk: AtomicU8,
    /// Whether it stopped at a row that is only on the disk.
    is_cold: AtomicBool,
}

impl ReadMeter {
    /// A brief one begins with [`DiskUse::Gets`].
    pub fn new(length: Length) -> Self {
        let (work, memory, is_stopped, is_cold) = Default::default();
        Self { length, work, memory, is_stopped, disk: (DiskUse::Gets as u8).into(), is_cold }
    }

    /// Begins to count another read.
    pub fn restart(&self, disk: DiskUse) {
        self.work.store(0, Relaxed);
        self.memory.store(0, Relaxed);
        self.is_stopped.store(false, Relaxed);
        self.is_cold.store(false, Relaxed);
        self.disk.store(disk as u8, Relaxed);
    }

    fn uses(&self, disk: DiskUse) -> bool {
        self.disk.load(Relaxed) == disk as u8
    }

    pub fn gets_avoid_disk(&self) -> bool {
        self.uses(DiskUse::Nothing)
    }

    pub fn cold_rows(&self) -> ColdRows {
        if self.uses(DiskUse::Anything) { ColdRows::Fetch } else { ColdRows::GiveUp }
    }

    pub fn stop_as_cold(&self) -> Fault {
        self.is_cold.store(true, Relaxed);
        self.stop();
        Fault::OverBudget
    }

    pub fn is_cold(&self) -> bool {
        self.is_cold.load(Relaxed)
    }

    pub fn bytes_kept(&self) -> usize {
        self.memory.load(Relaxed) as usize
    }

    /// It fails only if the work was used up before, so that one row of any size can be read.
    pub fn spend(&self, work: Work) -> Result<(), Fault> {
        let work_max = match self.length {
            Length::Brief => 512 << 10,
            Length::Short => 8 << 20,
            Length::Long => 2 << 30,
        };
        self.go_on_if(self.work.fetch_add(work, Relaxed) <= work_max)
    }

    pub fn keep(&self, bytes: usize) -> Result<(), Fault> {
        let bytes = bytes as u64 + ROW_OVERHEAD;
        self.go_on_if(self.memory.fetch_add(bytes, Relaxed) + bytes <= MEMORY_MAX)
    }

    pub fn is_brief(&self) -> bool {
        self.length == Length::Brief
    }

    /// Makes all that the read does from now on fail.
    pub fn stop(&self) {
        self.is_stopped.store(true, Relaxed);
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Relaxed)
    }

    fn go_on_if(&self, is_within: bool) -> Result<(), Fault> {
        if !is_within {
            self.stop();
        }
        if self.is_stopped() { Err(Fault::OverBudget) } else { Ok(()) }
    }
}
