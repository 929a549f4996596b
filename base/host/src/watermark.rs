//! The one thing that a node keeps outside its data folder.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// One word of the machine's memory, which outlives the process and dies with the machine's boot.
/// Putting the data folder back to an older copy does not put it back. So a store that sets it
/// between each sync and the acknowledgement can tell, at its next start, whether it lost anything.
///
/// It may be found empty, or be another store's. So mix something random into each value, and take
/// only a match for evidence.
#[derive(Clone)]
pub struct Watermark(Arc<dyn Word>);

pub(crate) trait Word: Send + Sync + 'static {
    fn atomic(&self) -> &AtomicU64;
}

impl Word for AtomicU64 {
    fn atomic(&self) -> &AtomicU64 {
        self
    }
}

impl Default for Watermark {
    /// One that lasts only as long as its clones.
    fn default() -> Self {
        Self::new(AtomicU64::new(0))
    }
}

impl Watermark {
    pub(crate) fn new(word: impl Word) -> Self {
        Self(Arc::new(word))
    }

    pub fn get(&self) -> Option<u64> {
        Some(self.0.atomic().load(SeqCst)).filter(|value| *value != 0)
    }

    /// Makes no system call, and cannot fail.
    pub fn set(&self, value: u64) {
        self.0.atomic().store(value, SeqCst);
    }

    pub fn clear(&self) {
        self.set(0);
    }
}
