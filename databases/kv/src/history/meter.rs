//! Bounds the time and the memory that one request may take.

use crate::Refusal::TooMuchWork;
use crate::refusal::Checked;

/// For a read's answer.
const ANSWER_BYTES_MAX: usize = 128 << 20;
/// For the keys that one command deletes, with its answer. The shard applies no other meanwhile.
pub const COMMAND_BYTES_MAX: usize = 32 << 20;

/// What a row counts for, given the bytes in it.
pub fn weight(bytes: usize) -> usize {
    bytes + 128
}

/// What is left, in bytes.
pub struct Meter {
    to_visit: usize,
    to_keep: usize,
}

impl Meter {
    /// Every replica pays for a command, and other commands wait. This decides what is applied.
    pub const COMMAND: Self = Self { to_visit: 4 * COMMAND_BYTES_MAX, to_keep: COMMAND_BYTES_MAX };
    /// For a read on a thread that others need.
    pub const QUICK_READ: Self = Self { to_visit: 256 << 10, to_keep: 256 << 10 };
    pub const LONG_READ: Self = Self { to_visit: usize::MAX, to_keep: ANSWER_BYTES_MAX };

    pub fn visit(&mut self, bytes: usize) -> Checked {
        self.to_visit = self.to_visit.checked_sub(weight(bytes)).ok_or(TooMuchWork)?;
        Ok(())
    }

    pub fn keep(&mut self, bytes: usize) -> Checked {
        self.to_keep = self.to_keep.checked_sub(weight(bytes)).ok_or(TooMuchWork)?;
        Ok(())
    }

    /// Undoes a [`keep`](Self::keep).
    pub fn release(&mut self, bytes: usize) {
        self.to_keep += weight(bytes);
    }
}
