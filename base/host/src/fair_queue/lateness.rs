//! Finds a standing queue by its waits. Where work comes and goes in clumps, the rates of
//! [short periods](super::overload) swing too much to show it.

use std::time::Duration;

use crate::{Instant, Timing};

/// So many separate arrivals must be stale, so that a stall or two prove nothing.
const STALE_ARRIVALS_MIN: u32 = 8;

/// A queue stands if work has kept arriving, all of it has gone stale, and the wait is not shrinking.
#[derive(Default)]
pub(super) struct Lateness {
    streak: Option<Streak>,
    stands_until: Instant,
}

/// Stale arrivals that came to the head of the queue in a row.
struct Streak {
    /// When the first arrived, and how long it waited.
    first: Option<(Instant, Duration)>,
    last_arrived: Instant,
    arrivals: u32,
}

impl Lateness {
    /// Takes note of when the head of the queue arrived, and says whether the queue stands.
    pub fn stands(&mut self, arrived: Instant, now: Instant) -> bool {
        if now - arrived <= Timing::STALE {
            self.streak = None;
            return false;
        }
        let stands = now < self.stands_until || self.completes_streak(arrived, now);
        if stands {
            self.stands_until = now + Timing::CALM;
        }
        stands
    }

    /// An arrival's wait is that of the last of its work, so it is known when the next one is at the head.
    fn completes_streak(&mut self, arrived: Instant, now: Instant) -> bool {
        let new = Streak { first: None, last_arrived: arrived, arrivals: 1 };
        let streak = self.streak.get_or_insert(new);
        if arrived <= streak.last_arrived {
            return false;
        }
        let wait = now - streak.last_arrived;
        let (first_arrived, first_wait) = *streak.first.get_or_insert((streak.last_arrived, wait));
        (streak.last_arrived, streak.arrivals) = (arrived, streak.arrivals + 1);
        if streak.arrivals < STALE_ARRIVALS_MIN || arrived - first_arrived < Timing::BURST_MAX {
            return false;
        }
        self.streak = None;
        wait >= first_wait
    }
}
