//! What time one node puts on the entries that it proposes. It does no I/O.
//!
//! It trusts neither of its own clocks. It counts on from its last [poll](super::poll) for a moment
//! only, and only while those two agree on how long ago that was.

use std::time::Duration;

use stratum_host::{Host, Instant, WallTime};

use super::vote::{Counts, Polled};

/// How long a poll serves. One that is in use is repeated after half of that.
pub(super) const FRESH_FOR: Duration = Duration::from_millis(500);
/// How far a node's two clocks may part meanwhile.
const PARTING_MAX: Duration = Duration::from_millis(10);
/// How far a wall clock that has no other to check it can move the time, in one poll.
const LONE_STEP_MAX: Duration = Duration::from_secs(1);

/// Both of this node's clocks.
#[derive(Clone, Copy)]
pub(super) struct Local {
    steady: Instant,
    wall: WallTime,
}

impl Local {
    pub fn read(host: &Host) -> Self {
        Self { steady: host.now(), wall: host.wall_time() }
    }
}

/// Its times count from 1970. They keep fractions of a millisecond, since polls may be that close.
#[derive(Clone, Copy)]
struct LastPoll {
    began: Instant,
    ended: Local,
    by_wall_clocks: Duration,
    /// The log's own time, counted on.
    by_log: Duration,
    is_known: bool,
    is_sure: bool,
    /// The greatest age at which it was seen to serve.
    served: Duration,
}

impl LastPoll {
    /// There is none once it has ceased to serve.
    fn age(&self, now: Local) -> Option<Duration> {
        let (steady, wall) = (now.steady - self.ended.steady, now.wall - self.ended.wall);
        (now.steady - self.began <= FRESH_FOR && steady.abs_diff(wall) <= PARTING_MAX)
            .then_some(steady)
    }

    fn after(&self, age: Duration) -> WallTime {
        WallTime(0) + (self.by_wall_clocks + age).max(self.by_log + slowed(age))
    }
}

#[derive(Default)]
pub(super) struct Clock {
    last: Option<LastPoll>,
    last_sure: Option<(Duration, Instant)>,
    /// The most that the time could be when the last poll began that told it.
    latest: WallTime,
    /// The log's time, less the slowed steady clock. It is the most that this has been.
    log_base: Duration,
}

impl Clock {
    /// It stands still once the last poll has ceased to serve.
    pub fn read(&self, now: Local) -> Option<WallTime> {
        self.last.map(|last| last.after(last.age(now).unwrap_or(last.served)))
    }

    /// By the steady clock alone. It says when to poll, and is never stamped.
    pub fn estimate(&self, now: Instant) -> Option<WallTime> {
        self.last.map(|last| last.after(now - last.ended.steady))
    }

    pub fn counts(&self, now: Instant) -> Counts {
        Counts {
            running: self.last_sure.map(|(time, then)| WallTime(0) + (time + (now - then))),
            passed: WallTime(0) + (self.log_base + slowed(now.since_boot())),
        }
    }

    pub fn lead(&self) -> Option<Duration> {
        self.last.filter(|it| it.is_sure).map(|it| it.by_log.saturating_sub(it.by_wall_clocks))
    }

    pub fn is_set(&self) -> bool {
        self.last.is_some()
    }

    pub fn latest(&self) -> WallTime {
        self.latest
    }

    pub fn is_known(&self) -> bool {
        self.last.is_some_and(|last| last.is_known)
    }

    pub fn is_sure(&self) -> bool {
        self.last.is_some_and(|last| last.is_sure)
    }

    /// Says whether the last poll still serves. If so, no later [reading](Self::read) is before `now`.
    pub fn advance(&mut self, now: Local) -> bool {
        let Some(last) = &mut self.last else { return false };
        last.age(now).map(|age| last.served = age).is_some()
    }

    pub fn has_polled_since(&self, then: Instant) -> bool {
        self.last.is_some_and(|last| last.began >= then)
    }

    pub fn is_poll_due(&self, now: Local) -> bool {
        let is_young = |last: LastPoll| now.steady - last.began <= FRESH_FOR / 2;
        self.last.is_none_or(|last| last.age(now).is_none() || !is_young(last))
    }

    pub fn note_passed(&mut self, time: WallTime, now: Instant) {
        let base = since_1970(time).saturating_sub(slowed(now.since_boot()));
        self.log_base = self.log_base.max(base);
    }

    /// In a log that is ahead of the wall clocks, all must count on from the same stamps, or one would
    /// fire another's timers early. Says whether the count must begin anew, with a poll.
    pub fn follow_stamp(&mut self, stamp: WallTime, now: Instant) -> bool {
        self.note_passed(stamp, now);
        let Some(last) = &mut self.last else { return false };
        let (stamp, age) = (since_1970(stamp), now - last.ended.steady);
        let counted = last.by_log + slowed(age);
        let is_ahead = stamp.max(counted) > last.by_wall_clocks + age + FRESH_FOR;
        let is_astray = is_ahead && stamp.abs_diff(counted) > FRESH_FOR;
        if is_astray {
            last.by_log = Duration::ZERO;
        }
        is_astray
    }

    /// `log_time` is from before the poll began, so that it is ahead only if the log is.
    pub fn follow_poll(
        &mut self,
        polled: Polled,
        (began, now): (Instant, Local),
        log_time: WallTime,
        is_alone: bool,
    ) {
        let age = self.last.and_then(|last| last.age(now)).unwrap_or_default();
        let is_sure = matches!(polled, Polled::Known(bounds) if bounds.is_sure());
        let mut time = match (polled, self.last) {
            (Polled::Known(bounds), Some(last)) if !is_sure => {
                since_1970(bounds.earliest).max(last.by_wall_clocks + slowed(age))
            }
            (Polled::Known(bounds), _) => since_1970(bounds.earliest),
            (Polled::Unknown, Some(last)) => last.by_wall_clocks + slowed(age),
            _ => return,
        };
        if let Some((sure, then)) = self.last_sure.filter(|_| is_alone) {
            let since = now.steady - then;
            if time > sure + since + PARTING_MAX {
                time = time.min(sure + since + (since / 10).min(LONE_STEP_MAX));
            }
        }
        // Either kind of clock may have jumped, so it counts only the time that both show.
        let counted = self.last.map_or(Duration::ZERO, |last| {
            let by_polls =
                if last.is_sure { time.saturating_sub(last.by_wall_clocks) } else { age };
            last.by_log + slowed(by_polls.min(now.steady - last.ended.steady).max(age))
        });
        let by_log = counted.max(since_1970(log_time));
        self.last = Some(LastPoll {
            began,
            ended: now,
            by_wall_clocks: time,
            by_log,
            is_known: polled != Polled::Unknown,
            is_sure,
            served: Duration::ZERO,
        });
        if let (Polled::Known(bounds), false) = (polled, is_alone) {
            self.latest = bounds.latest;
        }
        if is_sure {
            self.last_sure = Some((time, now.steady));
        }
    }
}

/// So that a log which has got ahead of the wall clocks comes back to them.
fn slowed(elapsed: Duration) -> Duration {
    elapsed / 16 * 15
}

fn since_1970(time: WallTime) -> Duration {
    time - WallTime(0)
}
