//! The end of a time to live that began while the time was uncertain. It is looked at when it could first be
//! due, and put off until it surely is.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_stack::{Feature, Txn, WallTime};

use super::{UNCERTAINTY_NEGLIGIBLE, legacy};

/// The latest bound of an entry that had no poll.
pub(super) const NEVER: WallTime = WallTime(u64::MAX);

/// It decides what an entry does, so changing it needs a new format.
const LOOK_PAUSE_MIN: Duration = Duration::from_millis(250);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Deadline {
    /// The end that its owner was told.
    pub named: WallTime,
    /// By then it has surely had its `ttl`.
    pub end: WallTime,
    pub ttl: Duration,
    /// The earliest end, unless that is the named one.
    pub earliest: Option<WallTime>,
    /// How long it was last put off. The log's time may leap, so that says nothing of how long it has waited.
    pub pause_ms: u64,
    /// Whether its entry is among the layer's [dates](super::dates).
    is_dated: bool,
}

impl Deadline {
    /// One that begins in this entry, which was made no later than `latest`.
    pub fn after(txn: &mut Txn, ttl: Duration, latest: WallTime) -> Self {
        let (end, earliest) = (latest + ttl, Some(txn.now() + ttl));
        let is_dated = txn.has(Feature::LifetimesAreDated);
        txn.ask_for_date();
        Self { named: end, end, ttl, earliest, pause_ms: 0, is_dated }
    }

    /// For an end that has come, and cannot be acted on yet.
    pub fn passed(named: WallTime) -> Self {
        Self { named, end: named, ttl: Duration::ZERO, earliest: None, pause_ms: 0, is_dated: true }
    }

    pub fn first_look(&self) -> WallTime {
        self.earliest.unwrap_or(self.named)
    }

    /// When to look again, unless it has come. The pauses double, since its date may yet be narrowed.
    pub fn put_off(&mut self, txn: &Txn) -> Option<WallTime> {
        if !self.is_dated {
            return legacy::put_off(self, txn);
        }
        let began = WallTime(0) + (self.first_look() - (WallTime(0) + self.ttl));
        if let Some(made) = txn.made_by(began) {
            // A negligible uncertainty is cut off no end that was named, whatever the rest of it was.
            let kept = if self.named == NEVER { Duration::ZERO } else { UNCERTAINTY_NEGLIGIBLE };
            self.end = self.end.min(made.max(began + kept) + self.ttl);
        }
        let pause = (Duration::from_millis(self.pause_ms) * 2).max(LOOK_PAUSE_MIN);
        self.pause_ms = pause.as_millis() as u64;
        (txn.now() < self.end).then(|| self.end.min(txn.now() + pause))
    }
}
