//! Whom a read barrier asks first, and how long it waits before it asks the others.

use std::time::Duration;

use stratum_types::NodeId;

const HEDGE_AFTER_MIN: Duration = Duration::from_micros(1500);
const HEDGE_AFTER_MAX: Duration = Duration::from_millis(20);
/// A bare majority has so many round trips to answer. That is the most that a slow server adds to a read.
const HEDGE_AFTER_TRIPS: u32 = 3;
/// One round in so many waits the least, so that a server cannot stay first by slowing down gradually.
const PROBE_EVERY: u32 = 64;

#[derive(Default)]
pub(super) struct Hedging {
    /// The majority that answered the last round.
    pub quickest: Vec<NodeId>,
    /// About the shortest recent round.
    round_trip: Option<Duration>,
    rounds: u32,
}

impl Hedging {
    /// How long this round's bare majority has.
    pub fn begin_round(&mut self) -> Duration {
        self.rounds = (self.rounds + 1) % PROBE_EVERY;
        let round_trip = self.round_trip.filter(|_| self.rounds > 0).unwrap_or_default();
        (round_trip * HEDGE_AFTER_TRIPS).clamp(HEDGE_AFTER_MIN, HEDGE_AFTER_MAX)
    }

    pub fn end_round(&mut self, hedge_after: Duration, took: Duration, majority: Vec<NodeId>) {
        let known = self.round_trip.unwrap_or(took);
        // Only a round that soon asked everyone shows that no majority is quicker.
        let longest = if hedge_after == HEDGE_AFTER_MIN { known + known / 4 } else { known };
        (self.round_trip, self.quickest) = (Some(took.min(longest)), majority);
    }
}
