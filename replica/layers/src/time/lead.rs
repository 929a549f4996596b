//! How the wall clocks' time becomes the log's. The two are equal, unless most clocks were once ahead.
//!
//! The log's time never goes back, so it then has a *lead*. That is a line from one wall time and one log
//! time, which rises a sixteenth slower than the clocks until they have caught up. Every replica applies
//! the same line to both bounds of a poll, so a lifetime loses nothing, whichever node ends it.
//!
//! A new line takes two entries. The first pauses the time. The second has a poll that began after the
//! pause, and so after every earlier lifetime. `testing/models/src/lifetimes.rs` checks these rules.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_stack::{Position, WallTime};

use super::Reading;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Lead {
    /// Only a poll that began once the entries before this were applied may move the time.
    since: Position,
    wall: WallTime,
    time: WallTime,
    pub is_paused: bool,
}

impl Lead {
    pub fn time_at(self, wall: WallTime) -> WallTime {
        let passed = if self.is_paused { Duration::ZERO } else { wall - self.wall };
        wall.max(self.time + slowed(passed))
    }

    /// What the wall clocks must show for the log's time to move on from `time`.
    pub fn wall_at(self, time: WallTime) -> WallTime {
        time.min(self.wall + (time - self.time) / 15 * 16)
    }

    /// A time that most wall clocks have shown, since the log's has come to `time`.
    pub fn shown_by(self, time: WallTime) -> WallTime {
        // The line starts at a latest bound, which they may never have shown.
        if time > self.time { self.wall_at(time) } else { WallTime::default() }
    }

    pub fn counts(self, reading: Reading) -> bool {
        reading.applied >= self.since
    }

    /// Applies the `reading` of the entry at `position`, and returns the log's time, which was `now`.
    pub fn follow(&mut self, reading: Reading, position: Position, now: WallTime) -> WallTime {
        let (since, wall) = (position + 1, reading.latest());
        if self.is_paused {
            // Lifetimes that begin meanwhile count from the paused time, so the line starts after them.
            (self.wall, self.time) = (self.wall.max(wall), now);
            if self.counts(reading) {
                (self.since, self.is_paused) = (since, false);
            }
        } else if self.counts(reading) && reading.asks_for_pause {
            *self = Self { since, wall, time: now, is_paused: true };
        } else if self.counts(reading) {
            return now.max(self.time_at(reading.earliest));
        }
        now
    }
}

/// It decides what an entry does, so changing it needs a new format.
pub(super) fn slowed(elapsed: Duration) -> Duration {
    elapsed / 16 * 15
}
