//! Noticing a read that does not return, at the cost of no clock and no lock to the reader.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Only for steps that are bounded work, so that a slow one is the disk's doing.
#[derive(Default)]
pub(super) struct ReadWatch {
    /// Which of the two counts new reads join. The other can only fall.
    side: AtomicUsize,
    under_way: [AtomicUsize; 2],
}

impl ReadWatch {
    pub fn watch<T>(&self, read: impl FnOnce() -> T) -> T {
        let count = &self.under_way[self.side.load(Relaxed)];
        count.fetch_add(1, Relaxed);
        let result = read();
        count.fetch_sub(1, Relaxed);
        result
    }

    /// Whether a read that began before the last call is still under way.
    pub fn is_overdue(&self) -> bool {
        let other = 1 - self.side.load(Relaxed);
        let is_overdue = self.under_way[other].load(Relaxed) > 0;
        if !is_overdue {
            self.side.store(other, Relaxed);
        }
        is_overdue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_read_that_lasts_is_overdue_and_a_stream_of_short_ones_is_not() {
        let reads = ReadWatch::default();
        assert!((0..5).all(|_| reads.watch(|| !reads.is_overdue())));
        reads.watch(|| {
            assert!(!reads.is_overdue());
            assert!((0..5).all(|_| reads.watch(|| reads.is_overdue())));
        });
        assert!(!reads.is_overdue());
    }
}
