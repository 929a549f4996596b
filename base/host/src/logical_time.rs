//! A clock that is not set back with the wall clock, for names that must sort after earlier ones.

use std::sync::atomic::Ordering::Relaxed;

use crate::{Host, WallTime};

impl Host {
    /// The wall clock, unless this node has [heard](Self::advance_logical_time) of a later time. It
    /// counts on from that one a sixteenth slow, so that the wall clock catches up in the end.
    pub fn logical_time(&self) -> WallTime {
        let heard = self.logical_base.load(Relaxed).saturating_add(self.slow_millis());
        self.wall_time().max(WallTime(heard))
    }

    pub fn advance_logical_time(&self, to: WallTime) {
        self.logical_base.fetch_max(to.0.saturating_sub(self.slow_millis()), Relaxed);
    }

    fn slow_millis(&self) -> u64 {
        (self.now().since_boot() / 16 * 15).as_millis() as u64
    }
}
