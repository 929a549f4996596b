//! How large a round may be: what the player applies in a few milliseconds.
//!
//! Lease renewals and barriers wait behind all of the rounds in flight. A limit in bytes alone lets
//! that wait outlast a lease, if the machine is slow or the commands are small and many.

use std::time::Duration;

const PLAYING_TIME: Duration = Duration::from_millis(4);
const BYTES_MIN: usize = 32 << 10;
pub(super) const BYTES_MAX: usize = 1 << 20;
/// How much of the past is kept at each run.
const MEMORY: f64 = 0.9;

#[derive(Default)]
pub(super) struct RoundSize {
    bytes: f64,
    seconds: f64,
}

impl RoundSize {
    pub fn note_run(&mut self, bytes: usize, took: Duration) {
        self.bytes = self.bytes * MEMORY + bytes as f64;
        self.seconds = self.seconds * MEMORY + took.as_secs_f64();
    }

    pub fn bytes_max(&self) -> usize {
        if self.seconds == 0.0 {
            return BYTES_MAX;
        }
        let bytes = self.bytes / self.seconds * PLAYING_TIME.as_secs_f64();
        (bytes as usize).clamp(BYTES_MIN, BYTES_MAX)
    }
}
