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
    first_arrived: Instant,
    first_wait: Duration,
    last_arrived: Instant,
    arrivals: u32,
}

impl Lateness {
    /// Takes note of when the head of the queue arrived, and says whether the queue stands.
    pub fn stands(&mut self, arrived: Instant, now: Instant) -> bool {
        let wait = now - arrived;
        if wait <= Timing::STALE {
            self.streak = None;
            return false;
        }
        let stands = now < self.stands_until || self.completes_streak(arrived, wait);
        if stands {
            self.stands_until = now + Timing::CALM;
        }
        stands
    }

    fn completes_streak(&mut self, arrived: Instant, wait: Duration) -> bool {
        let new =
            Streak { first_arrived: arrived, first_wait: wait, last_arrived: arrived, arrivals: 1 };
        let streak = self.streak.get_or_insert(new);
        if arrived > streak.last_arrived {
            (streak.last_arrived, streak.arrivals) = (arrived, streak.arrivals + 1);
        }
        let is_long = |it: &mut Streak| {
            it.arrivals >= STALE_ARRIVALS_MIN
                && it.last_arrived - it.first_arrived >= Timing::BURST_MAX
        };
        self.streak.take_if(is_long).is_some_and(|it| wait >= it.first_wait)
    }
}
