//! How large a proposal batch may be: what the player applies in a few milliseconds.
//!
//! Lease renewals and barriers wait behind all of the batches in flight. A fixed limit would let
//! that wait outlast a lease, if the machine is slow or the commands do much.

use std::time::Duration;

pub(super) const PLAYING_TIME: Duration = Duration::from_millis(4);
pub(super) const WEIGHT_MIN: usize = 32 << 10;
pub(super) const WEIGHT_MAX: usize = 1 << 20;
/// How much of the past is kept at each apply batch.
pub(super) const MEMORY: f64 = 0.9;

/// The size of some commands, in which even the smallest counts for something.
pub(super) const fn weight(commands: usize, bytes: usize) -> usize {
    commands * 512 + bytes
}

#[derive(Default)]
pub(super) struct BatchSize {
    weight: f64,
    seconds: f64,
}

impl BatchSize {
    pub fn note_applied(&mut self, weight: usize, took: Duration) {
        self.weight = self.weight * MEMORY + weight as f64;
        self.seconds = self.seconds * MEMORY + took.as_secs_f64();
    }

    pub fn weight_max(&self) -> usize {
        if self.seconds == 0.0 {
            return WEIGHT_MAX;
        }
        let weight = self.weight / self.seconds * stratum_host::micros!("play", 4000).as_secs_f64();
        (weight as usize).clamp(WEIGHT_MIN, WEIGHT_MAX)
    }
}
