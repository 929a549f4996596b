//! How long a call may wait in one stream's queue, once that is overloaded.

use std::time::Duration;

use stratum_host::{Instant, Timing};

const WAIT_MIN: Duration = Timing::QUEUE_WAIT_TARGET.saturating_mul(2);

/// Calls that come in clumps must last until the next clump, or the stream would stand idle.
#[derive(Default)]
pub(crate) struct WaitLimit {
    last_entry: Instant,
    /// About the longest time between two of the latest entries.
    gap: Duration,
}

impl WaitLimit {
    pub fn note_entry(&mut self, now: Instant) {
        let since_last = now - std::mem::replace(&mut self.last_entry, now);
        if !since_last.is_zero() {
            self.gap = since_last.min(Timing::STALE).max(self.gap * 3 / 4);
        }
    }

    pub fn is_exceeded(&self, entered: Instant, now: Instant) -> bool {
        let least = Duration::from_millis(stratum_host::knob!("wait", WAIT_MIN.as_millis() as u64));
        now - entered > self.gap.max(least)
    }
}
