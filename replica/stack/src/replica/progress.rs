//! Where the apply thread is. Only that thread writes it, and a panic, a hang or damage leaves it
//! as it was.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use stratum_types::Position;

use crate::Fault;

/// Longer apply batches leave the node's loop, since reads and messages wait behind them there.
const BRIEF_BATCH_MAX: Duration = Duration::from_millis(3);

/// It changes with every command, so it has a cache line to itself.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Progress {
    /// One more than the position of the entry being applied, or zero between entries.
    entry: AtomicU64,
    level: AtomicUsize,
    commands: AtomicU32,
    is_promised: AtomicBool,
    /// A moving average of the time that an apply batch takes.
    batch_micros: AtomicU64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Point {
    pub position: Position,
    /// The innermost layer or database that is running.
    pub level: usize,
    /// How many of the entry's calls to a database have begun.
    pub commands: u32,
    /// It is in a part of a transaction that has committed.
    pub is_promised: bool,
}

impl Progress {
    pub(super) fn begin_entry(&self, position: Position) {
        self.level.store(0, Relaxed);
        self.commands.store(0, Relaxed);
        self.set_promised(false);
        self.entry.store(position.0 + 1, Relaxed);
    }

    pub(super) fn end_entry(&self) {
        self.entry.store(0, Relaxed);
    }

    /// Returns the command's number in its entry.
    pub fn begin_command(&self) -> u32 {
        let number = self.commands.load(Relaxed);
        self.commands.store(number + 1, Relaxed);
        number
    }

    pub fn set_promised(&self, is_promised: bool) {
        self.is_promised.store(is_promised, Relaxed);
    }

    pub fn commands_begun(&self) -> u32 {
        self.commands.load(Relaxed)
    }

    /// The number of the command that was last begun.
    pub fn command(&self) -> u32 {
        self.commands.load(Relaxed) - 1
    }

    #[inline]
    pub fn within<T>(
        &self,
        level: usize,
        work: impl FnOnce() -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let outer = self.level.load(Relaxed);
        self.level.store(level, Relaxed);
        let result = work();
        if !matches!(result, Err(Fault::Damaged(_) | Fault::Undecodable(_))) {
            self.level.store(outer, Relaxed);
        }
        result
    }

    pub(super) fn note_batch_time(&self, time: Duration) {
        let average = (3 * self.batch_micros.load(Relaxed) + time.as_micros() as u64) / 4;
        self.batch_micros.store(average, Relaxed);
    }

    pub(super) fn are_batches_brief(&self) -> bool {
        Duration::from_micros(self.batch_micros.load(Relaxed)) < BRIEF_BATCH_MAX
    }

    pub(super) fn point(&self) -> Option<Point> {
        let position = Position(self.entry.load(Relaxed).checked_sub(1)?);
        let (level, commands) = (self.level.load(Relaxed), self.commands.load(Relaxed));
        Some(Point { position, level, commands, is_promised: self.is_promised.load(Relaxed) })
    }
}
