//! What time one node puts on the entries that it proposes. It does no I/O.
//!
//! It is a time that most clocks had reached in the last [poll](super::poll). This node adds nothing by
//! its own clocks, so it is not ahead of the true time, whatever a minority of clocks does.
//!
//! A clock that shows less than a time which was reached before it was read is [counted on](Count) from
//! that time. That keeps the time running beside a slow clock, and in a log that is ahead of all. It
//! never happens to a right clock, unless most were once ahead.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_host::{Instant, WallTime};
use stratum_types::NodeId;

use super::vote::{self, Bounds, Polled};

/// How long a poll serves the commands that were waiting when it began.
const FRESH_FOR: Duration = Duration::from_millis(250);
/// A log that is no further ahead of the wall clocks counts as level with them.
pub(super) const LEAD_NEGLIGIBLE: Duration = Duration::from_millis(500);
/// How far a lone node's two clocks may part between two polls.
const PARTING_MAX: Duration = Duration::from_millis(10);
/// A wall clock that parts further from this node's steady clock has been set, or that one has.
const STEP_MIN: Duration = Duration::from_secs(1);
/// How far a wall clock that has no other to check it can move the time, in one poll.
const LONE_STEP_MAX: Duration = Duration::from_secs(1);
/// Its step is believed once it has lasted this long, and a thousandth of its size: nine hours for a year.
const LONE_STEP_DOUBTED_FOR: Duration = Duration::from_secs(60);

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

#[derive(Clone, Copy)]
struct LastPoll {
    began: Instant,
    ended: Instant,
    time: WallTime,
    /// How far that is beyond the latest that the wall clocks allow.
    lead: Duration,
    is_known: bool,
    is_sure: bool,
}

#[derive(Default)]
pub(super) struct Clock {
    last: Option<LastPoll>,
    counts: BTreeMap<NodeId, Count>,
    /// From 1970. It keeps fractions of a millisecond, since polls may be that close.
    last_alone: Option<(Duration, Instant)>,
    /// Since when a lone wall clock has been ahead of that.
    restrained_since: Option<Instant>,
    /// The most that the time could be when the last poll began that told it.
    latest: WallTime,
    /// The log's time, and when this node last applied a stamp.
    last_stamp: Option<(WallTime, Instant)>,
}

impl Clock {
    pub fn read(&self) -> Option<WallTime> {
        self.last.map(|last| last.time)
    }

    pub fn read_without_lead(&self) -> Option<WallTime> {
        self.last.map(|last| WallTime(0) + since_1970(last.time).saturating_sub(last.lead))
    }

    /// By the steady clock. It says when to poll, and is never stamped.
    pub fn estimate(&self, now: Instant) -> Option<WallTime> {
        let (last, level) = (self.last?, self.read_without_lead()?);
        let age = now - last.ended;
        Some((level + age).max(last.time + slowed(age)))
    }

    pub fn lead(&self) -> Option<Duration> {
        self.last.filter(|it| it.is_sure).map(|it| it.lead)
    }

    pub fn is_set(&self) -> bool {
        self.last.is_some()
    }

    pub fn latest(&self) -> WallTime {
        self.latest
    }

    /// Like [`latest`](Self::latest), but in a log that is ahead of the wall clocks it allows for how far
    /// another node may have counted on. Each count [was near the last stamp](Self::follow_stamp).
    pub fn latest_count(&self) -> WallTime {
        match (self.last, self.last_stamp) {
            (Some(last), Some((stamp, applied))) if last.lead > LEAD_NEGLIGIBLE => {
                last.time.max(stamp + LEAD_NEGLIGIBLE + slowed(last.ended.max(applied) - applied))
            }
            _ => self.latest,
        }
    }

    pub fn is_known(&self) -> bool {
        self.last.is_some_and(|last| last.is_known)
    }

    pub fn is_disputed(&self) -> bool {
        self.is_known() && !self.is_sure()
    }

    pub fn is_sure(&self) -> bool {
        self.last.is_some_and(|last| last.is_sure)
    }

    /// Whether the last poll will do for a command that was `made` then. Equal readings show no order,
    /// since the steady clock may stand still.
    pub fn serves(&self, made: Instant, now: Instant) -> bool {
        self.last.is_some_and(|last| last.began > made && now - last.ended <= FRESH_FOR)
    }

    /// In a log that is ahead of the wall clocks, all must count on from the same stamps, or one would
    /// fire another's timers early. Says whether the count must begin anew, with a poll.
    pub fn follow_stamp(&mut self, stamp: WallTime, now: Instant) -> bool {
        self.last_stamp = Some((stamp, now));
        let (Some(level), Some(last)) = (self.read_without_lead(), &mut self.last) else {
            return false;
        };
        let age = now - last.began;
        let counted = last.time + slowed(age);
        let is_ahead = stamp.max(counted) > level.max(self.latest) + age + LEAD_NEGLIGIBLE;
        let is_astray = is_ahead && (stamp - counted).max(counted - stamp) > LEAD_NEGLIGIBLE;
        if is_astray {
            (last.time, last.lead) = (level, Duration::ZERO);
            self.counts.clear();
        }
        is_astray
    }

    /// `log_time` is from before the poll began, so that it is ahead only if the log is.
    pub fn follow_poll(
        &mut self,
        polled: Polled,
        (began, now): (Instant, Instant),
        log_time: WallTime,
        is_alone: bool,
    ) {
        let mut reached = self.read().unwrap_or_default().max(log_time);
        let is_known = matches!(polled, Polled::Known { .. });
        let (time, lead, is_sure) = match (polled, self.last) {
            (Polled::Known { mut walls, voters }, _) => {
                // A lone wall clock may be right though it has leapt, as after a pause of its machine.
                let Bounds { latest, .. } = vote::count(walls.iter().map(|it| it.1), voters);
                match &mut walls[..] {
                    [(_, wall)] if is_alone => *wall = self.restrain(*wall, now),
                    _ => self.last_alone = None,
                }
                let bounds = Bounds { latest, ..vote::count(walls.iter().map(|it| it.1), voters) };
                // Most clocks were ahead at the last poll. What the log has not got of that is forgotten.
                let were_ahead = self.read_without_lead() > Some(bounds.latest + LEAD_NEGLIGIBLE);
                // So is a lead that the log no longer shows, since no other node would allow for it.
                let has_hidden_lead = self.last.is_some_and(|it| it.lead > LEAD_NEGLIGIBLE)
                    && log_time <= bounds.latest + LEAD_NEGLIGIBLE;
                if were_ahead || has_hidden_lead {
                    reached = log_time;
                    self.counts.clear();
                }
                let counted = walls.iter().map(|&(node, shows)| {
                    let counted = self.counts.get(&node).and_then(|it| it.at(shows, now));
                    let time = counted.unwrap_or_default().max(shows);
                    if time < reached {
                        self.counts.insert(node, Count { reached, showed: shows, began });
                    } else if time == shows {
                        self.counts.remove(&node);
                    }
                    time.max(reached)
                });
                let Bounds { earliest: time, .. } = vote::count(counted, voters);
                self.latest = bounds.latest;
                (time, time - bounds.latest, bounds.is_sure())
            }
            (Polled::Unknown, Some(last)) => (reached, last.lead, false),
            _ => return,
        };
        self.last = Some(LastPoll { began, ended: now, time, lead, is_known, is_sure });
    }

    fn restrain(&mut self, lone: WallTime, now: Instant) -> WallTime {
        let mut time = since_1970(lone);
        let stepped = self.restrained_since.take().unwrap_or(now);
        if let Some((last, then)) = self.last_alone {
            let since = now - then;
            let step = time.saturating_sub(last + since);
            if step > PARTING_MAX && now - stepped < LONE_STEP_DOUBTED_FOR + step / 1000 {
                time = time.min(last + since + (since / 10).min(LONE_STEP_MAX));
                // Only a doubt keeps the polls coming, which show that the step lasts.
                let bounds = Bounds { earliest: WallTime(0) + time, latest: lone };
                self.restrained_since = (!bounds.is_sure()).then_some(stepped);
            }
        }
        self.last_alone = Some((time, now));
        WallTime(0) + time
    }
}

/// So that a log which has got ahead of the wall clocks comes back to them.
fn slowed(elapsed: Duration) -> Duration {
    elapsed / 16 * 15
}

fn since_1970(time: WallTime) -> Duration {
    time - WallTime(0)
}
