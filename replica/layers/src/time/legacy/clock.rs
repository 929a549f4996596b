//! What time one node puts on the entries that it proposes before format 8. It does no I/O.
//!
//! It is a time that most clocks had reached in the last poll. In a log that is ahead of all clocks, each
//! node [counts on](Counts) from the log's time by itself.

use std::time::Duration;

use stratum_host::{Instant, WallTime};

use crate::time::clock::LEAD_NEGLIGIBLE;
use crate::time::counts::{Counts, Restraint};
use crate::time::lead::slowed;
use crate::time::vote::{self, Bounds, Polled};

#[derive(Clone, Copy)]
struct LastPoll {
    began: Instant,
    ended: Instant,
    time: WallTime,
    /// How far that is beyond the latest that the wall clocks allow.
    lead: Duration,
    is_sure: bool,
}

#[derive(Default)]
pub(in crate::time) struct Clock {
    last: Option<LastPoll>,
    counts: Counts,
    restraint: Restraint,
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

    /// The latest bound. In a log that is ahead of the wall clocks it allows for how far
    /// another node may have counted on. Each count [was near the last stamp](Self::follow_stamp).
    pub fn latest_count(&self) -> WallTime {
        match (self.last, self.last_stamp) {
            (Some(last), Some((stamp, applied))) if last.lead > LEAD_NEGLIGIBLE => {
                last.time.max(stamp + LEAD_NEGLIGIBLE + slowed(last.ended.max(applied) - applied))
            }
            _ => self.latest,
        }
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
        let (time, lead, is_sure) = match (polled, self.last) {
            (Polled::Known { mut walls, voters }, _) => {
                // A lone wall clock may be right though it has leapt, as after a pause of its machine.
                let Bounds { latest, .. } = vote::count(walls.iter().map(|it| it.1), voters);
                self.restraint.restrain(&mut walls, is_alone, WallTime::default(), now);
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
                let time = self.counts.earliest(&walls, voters, reached, (began, now));
                self.latest = bounds.latest;
                (time, time - bounds.latest, bounds.is_sure())
            }
            (Polled::Unknown, Some(last)) => (reached, last.lead, false),
            _ => return,
        };
        self.last = Some(LastPoll { began, ended: now, time, lead, is_sure });
    }
}

fn since_1970(time: WallTime) -> Duration {
    time - WallTime(0)
}
