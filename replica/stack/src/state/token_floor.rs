//! Where a shard's counters go on from after it has lost writes.

use serde::{Deserialize, Serialize};
use stratum_host::WallTime;

/// After a recovery or a restore, every new zxid, revision, row version and fencing token is above
/// `value`. The default is the floor of a shard that has had neither.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenFloor {
    pub value: u64,
    pub raised_at: WallTime,
}

impl TokenFloor {
    /// More tokens than a shard gives out between two losses.
    pub const STEP: u64 = 1_000_000_000_000;
    /// Many readers of JSON round any larger integer.
    pub const VALUE_MAX: u64 = 1 << 53;

    /// The floor that follows this one, unless it would exceed [`VALUE_MAX`](Self::VALUE_MAX).
    ///
    /// Only the clock can put it above a floor of which no trace is left. So it is the time in
    /// microseconds, which passes faster than a shard gives out tokens.
    ///
    /// It takes a step too if the clock has gone back, or this floor was ahead of it. Time then counts at
    /// half speed: the clock catches up, and of two floors that follow this one the later is the higher.
    pub fn next(self, now: WallTime, requested: u64) -> Option<Self> {
        let microseconds = |milliseconds: u64| milliseconds.saturating_mul(1000);
        let elapsed = microseconds(now.0.saturating_sub(self.raised_at.0));
        // Earlier releases did not add 1. Any floor of theirs may have been followed by a step.
        let by_clock = |time: WallTime| microseconds(time.0).saturating_add(1);
        let follows_clock = elapsed > 0 && self.value == by_clock(self.raised_at);
        let step = if follows_clock { 0 } else { Self::STEP + elapsed / 2 };
        let stepped = self.value.saturating_add(step);
        let value = stepped.max(by_clock(now)).max(requested);
        (value <= Self::VALUE_MAX).then_some(Self { value, raised_at: now })
    }

    /// Like [`next`](Self::next), where nothing was lost, so that no floor can have followed this one
    /// unseen. One that is ahead of the clock then keeps its lead, and takes no step.
    pub fn next_without_loss(self, now: WallTime, requested: u64) -> Option<Self> {
        let stepped = self.next(now, requested)?;
        let lead = self.value.saturating_sub(self.raised_at.0.saturating_mul(1000));
        if now <= self.raised_at || lead <= 1 {
            return Some(stepped);
        }
        let value = (now.0 * 1000 + lead).max(requested).min(stepped.value);
        Some(Self { value, ..stepped })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const NOW: WallTime = WallTime(1_800_000_000_000);
    const MINUTE: Duration = Duration::from_secs(60);
    const DAY: Duration = Duration::from_secs(86_400);

    fn first() -> TokenFloor {
        TokenFloor::default().next(NOW, 0).unwrap()
    }

    #[test]
    fn a_floor_is_a_step_above_the_last_if_the_clock_has_gone_back() {
        assert_eq!(first().value, NOW.0 * 1000 + 1);
        assert_eq!(first().next(WallTime(0), 0).unwrap().value, first().value + TokenFloor::STEP);
    }

    #[test]
    fn the_later_of_two_floors_that_follow_the_same_one_is_the_higher() {
        let second = first().next(NOW, 0).unwrap();
        for last in [TokenFloor::default(), first(), second] {
            let [earlier, later] = [1, 2].map(|n| last.next(NOW + n * MINUTE, 0).unwrap().value);
            assert!(later >= earlier + 60 * 500_000, "{last:?}");
        }
    }

    #[test]
    fn with_right_clocks_a_floor_is_above_any_number_that_it_knows_nothing_of() {
        let missed = (1..100).fold(first(), |last, n| last.next(NOW + n * MINUTE, 0).unwrap());
        let blind = TokenFloor::default().next(NOW + 100 * MINUTE, 0).unwrap();
        assert_eq!(blind.value, missed.value + 60_000_000);
    }

    #[test]
    fn a_floor_of_an_earlier_release_is_followed_by_a_step() {
        let old = TokenFloor { value: NOW.0 * 1000, raised_at: NOW };
        assert!(old.next(NOW + MINUTE, 0).unwrap().value > old.value + TokenFloor::STEP);
    }

    #[test]
    fn the_clock_catches_up_with_a_step() {
        let (second, later) = (first().next(NOW, 0).unwrap(), NOW + 12 * DAY);
        assert!(TokenFloor::default().next(later, 0).unwrap() > second);
        assert_eq!(second.next(NOW + 47 * DAY, 0).unwrap().value, (NOW + 47 * DAY).0 * 1000 + 1);
    }

    #[test]
    fn without_a_loss_a_floor_that_is_ahead_rises_as_the_clock_does_and_stays_below_a_recoverys() {
        let ahead = first().next(NOW, 0).unwrap();
        let routine = |last: TokenFloor, n| last.next_without_loss(NOW + n * MINUTE, 0).unwrap();
        assert_eq!((1..=100).fold(ahead, routine).value, ahead.value + 100 * 60_000_000);
        assert_eq!(routine(ahead, 0).value, ahead.value + TokenFloor::STEP);
        assert_eq!(routine(first(), 1), first().next(NOW + MINUTE, 0).unwrap());
        let late = ahead.next_without_loss(NOW + 30 * DAY, 0).unwrap();
        assert!(late < ahead.next(NOW + 30 * DAY + MINUTE, 0).unwrap());
    }

    #[test]
    fn a_request_raises_the_floor_but_not_past_what_json_holds() {
        assert_eq!(first().next(NOW, 1 << 52).unwrap().value, 1 << 52);
        assert_eq!(first().next(NOW, (1 << 53) + 1), None);
        assert_eq!(first().next(WallTime(u64::MAX), 0), None);
    }
}
