//! Corrections to what wall clocks show, by what this node has seen of them. It does no I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_host::{Instant, WallTime};
use stratum_types::NodeId;

use super::lead::slowed;
use super::vote;

/// How far a lone node's two clocks may part between two polls.
const PARTING_MAX: Duration = Duration::from_millis(10);
/// A wall clock that parts further from this node's steady clock has been set, or that one has.
const STEP_MIN: Duration = Duration::from_secs(1);
/// How far a wall clock that has no other to check it can move the time, in one poll.
const LONE_STEP_MAX: Duration = Duration::from_secs(1);

/// A clock that shows less than a time which was reached before it was read is counted on from that time,
/// a sixteenth slow. That keeps the time running beside a slow clock.
#[derive(Default)]
pub(super) struct Counts(BTreeMap<NodeId, Count>);

/// A wall clock `showed` that after the time had `reached` this, in a poll that `began` then.
#[derive(Clone, Copy)]
struct Count {
    reached: WallTime,
    showed: WallTime,
    began: Instant,
}

impl Count {
    /// The steady clock only holds it back or ends it, so that a wall clock's correction does not count.
    fn at(self, shows: WallTime, now: Instant) -> Option<WallTime> {
        let (wall, steady) = (shows - self.showed, now - self.began);
        (shows >= self.showed && wall.abs_diff(steady) < STEP_MIN + steady / 16)
            .then(|| self.reached + slowed(wall.min(steady)))
    }
}

impl Counts {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// The earliest bound of a poll that `began` after the time had `reached` this.
    pub fn earliest(
        &mut self,
        walls: &[(NodeId, WallTime)],
        voters: usize,
        reached: WallTime,
        (began, now): (Instant, Instant),
    ) -> WallTime {
        let counted = walls.iter().map(|&(node, shows)| {
            let counted = self.0.get(&node).and_then(|it| it.at(shows, now));
            let time = counted.unwrap_or_default().max(shows);
            if time < reached {
                self.0.insert(node, Count { reached, showed: shows, began });
            } else if time == shows {
                self.0.remove(&node);
            }
            time.max(reached)
        });
        vote::count(counted, voters).earliest
    }
}

/// Follows a forward step of a lone node's wall clock slowly, since no other clock can check it. It holds
/// the last time from 1970, with fractions of a millisecond, since polls may be that close.
#[derive(Default)]
pub(super) struct Restraint(Option<(Duration, Instant)>);

impl Restraint {
    /// A step up to `harmless` is followed at once.
    pub fn restrain(
        &mut self,
        walls: &mut [(NodeId, WallTime)],
        is_alone: bool,
        harmless: WallTime,
        now: Instant,
    ) {
        let (last, [(_, wall)], true) = (self.0.take(), walls, is_alone) else { return };
        let mut time = *wall - WallTime(0);
        if let Some((last, then)) = last {
            let since = now - then;
            if time > last + since + PARTING_MAX {
                let allowed = last + since + (since / 10).min(LONE_STEP_MAX);
                time = time.min(allowed.max(harmless - WallTime(0)));
            }
        }
        self.0 = Some((time, now));
        *wall = WallTime(0) + time;
    }
}
