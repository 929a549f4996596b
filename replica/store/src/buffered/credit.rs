//! How many more passes of the clock's hand a cached row survives.
//!
//! Most rows that are read from the disk are not asked for again. So a row earns credit only from its
//! second use on, and the others leave at the next pass.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// Each use pays for so many passes of a small row, and for one of a large row. It takes about as long
/// to read either again, and a large one has the room of many.
const PASSES_A_USE: u8 = 3;
const SMALL_ROW_BYTES_MAX: usize = 2 << 10;
const PASSES_MAX: u8 = 4 * PASSES_A_USE;
/// The read that it was fetched for is still to come. That is worth one pass.
const AWAITED: u8 = u8::MAX;

#[derive(Default)]
pub(super) struct Credit(AtomicU8);

impl Credit {
    pub fn of_fetched() -> Self {
        Self(AWAITED.into())
    }

    /// For the row that is written over this one.
    pub fn of_successor(&self) -> Self {
        match self.0.load(Relaxed) {
            AWAITED | 0 => Self(1.into()),
            passes => Self(passes.into()),
        }
    }

    /// It writes nothing for a hot row, which many cores read.
    pub fn note_use(&self) {
        match self.0.load(Relaxed) {
            PASSES_MAX => {}
            AWAITED => self.0.store(0, Relaxed),
            passes => self.0.store(PASSES_MAX.min(passes + PASSES_A_USE), Relaxed),
        }
    }

    /// Says whether it had any left.
    pub fn pay_for_pass(&mut self, row_bytes: usize) -> bool {
        let (passes, is_small) = (self.0.get_mut(), row_bytes <= SMALL_ROW_BYTES_MAX);
        let left = match *passes {
            AWAITED => 0,
            _ => passes.saturating_sub(if is_small { 1 } else { PASSES_A_USE }),
        };
        std::mem::replace(passes, left) > 0
    }
}
