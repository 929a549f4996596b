//! How far a player is behind its log, in time.

use std::time::Duration;

use stratum_host::Instant;
use stratum_types::Position;

/// Times the player to where the log was, again and again.
#[derive(Default)]
pub(crate) struct Lag {
    /// How far the log was committed, and when.
    goal: Option<(Position, Instant)>,
    /// How long the goal before took.
    last: Duration,
}

impl Lag {
    pub(super) fn note(&mut self, applied: Position, committed: Position, now: Instant) {
        if applied >= committed {
            *self = Self::default();
        } else if let Some((_, set)) = self.goal.take_if(|(goal, _)| applied >= *goal) {
            *self = Self { goal: Some((committed, now)), last: now - set };
        } else {
            self.goal.get_or_insert((committed, now));
        }
    }

    pub fn at(&self, now: Instant) -> Duration {
        self.goal.map_or(Duration::ZERO, |(_, set)| self.last.max(now - set))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_grows_for_a_slow_player_and_not_for_one_that_is_always_a_little_behind() {
        let at = |millis| Instant::after_boot(Duration::from_millis(millis));
        let (mut slow, mut busy) = (Lag::default(), Lag::default());
        for tick in 10..10_000 {
            slow.note(Position(tick / 2), Position(tick), at(tick));
            busy.note(Position(tick - 10), Position(tick), at(tick));
        }
        assert!(slow.at(at(10_000)) > Duration::from_secs(2));
        assert_eq!(busy.at(at(10_000)), Duration::from_millis(10));
        slow.note(Position(10_000), Position(10_000), at(10_001));
        assert_eq!(slow.at(at(20_000)), Duration::ZERO);
    }
}
