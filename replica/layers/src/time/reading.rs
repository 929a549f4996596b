//! What this node can tell of the time, for its proposals and for those who ask outside the log.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use stratum_stack::{Failure, Format, Position, TimeNeed, WallTime};

use super::clock::LEAD_NEGLIGIBLE;
use super::poll::SPREAD_NEGLIGIBLE;
use super::vote::DISAGREEMENT_MAX;
use super::{Header, NO_TIME, Time, doubts};

/// A doubt of a second takes three, since a slow clock is counted on a sixteenth slow.
const POLLS_TO_WAIT_OUT_MAX: usize = 6;

impl Time {
    /// The time that this node would give a command now. It has none while it cannot read the wall
    /// clocks, since the log's own time misses any outage.
    pub async fn stamp(self: Arc<Self>) -> Option<WallTime> {
        self.refresh(TimeNeed::default()).await.ok()?;
        let time = self.best_known();
        // Ahead of the wall clocks, or in doubt, each node has its own count. None may stamp an earlier time hereafter.
        let is_disputed = self.state.lock().clock.is_disputed();
        if is_disputed || self.lead().is_some_and(|lead| lead > LEAD_NEGLIGIBLE) {
            self.context.propose(&self.tick(time)).await.ok()?;
        }
        Some(time)
    }

    /// Like a [stamp](Self::stamp), but it does not follow a log that is ahead of the wall clocks.
    pub async fn wall_time(&self) -> Option<WallTime> {
        self.refresh(TimeNeed::default()).await.ok()?;
        let clock = &self.state.lock().clock;
        clock.read_without_lead().filter(|_| clock.is_known())
    }

    /// The earliest and the latest start of a life that begins now, and is kept outside the log. If they
    /// differ, the log has noted the doubt, and [`counts_from`](Self::counts_from) chooses between them.
    pub async fn start_life(&self) -> Option<RangeInclusive<WallTime>> {
        let earliest = self.wall_time().await?;
        let latest = self.state.lock().clock.latest().max(earliest);
        if latest - earliest <= doubts::NEGLIGIBLE {
            return Some(latest..=latest);
        }
        if self.context.format() < Format::Seventh {
            return Some(earliest..=earliest);
        }
        self.context.propose(&Header::Between(earliest, latest)).await.ok()?;
        // The log's time may have come so near that it noted nothing.
        let now = self.state.lock().now;
        Some(if latest - now <= doubts::NEGLIGIBLE { latest } else { now }..=latest)
    }

    /// The latest that a [life](Self::start_life) can have begun, by what this replica has applied.
    pub fn counts_from(&self, start: RangeInclusive<WallTime>) -> WallTime {
        let ((earliest, latest), state) = (start.into_inner(), self.state.lock());
        let spell = state.spells.iter().rfind(|it| it.from <= earliest);
        spell.map_or(earliest, |it| it.until.min(latest).max(earliest))
    }

    /// How far the last [stamp](Self::stamp) was ahead of the wall clocks, if those agreed.
    pub fn lead(&self) -> Option<Duration> {
        self.state.lock().clock.lead()
    }

    /// The last few spells in which applied entries had no sure time, and the last entry of each.
    pub async fn doubts(self: Arc<Self>) -> Result<Vec<(Range<WallTime>, Position)>, Failure> {
        let view = self.context.view()?;
        let spells = self.context.host().unblock(move || doubts::read(&view)).await?;
        // A clock that was far ahead leaves no doubt about what came after those entries.
        let need = TimeNeed { starts_lifetime: true, ..TimeNeed::default() };
        let is_bounded = !spells.is_empty() && self.refresh(need).await.is_ok();
        let latest = if is_bounded { self.state.lock().clock.latest() } else { WallTime(u64::MAX) };
        Ok(spells.iter().map(|it| (it.from..it.until.min(latest), it.position)).collect())
    }

    /// No entry before `position` has a later time than this. This replica must have applied them.
    pub fn latest_before(&self, position: Position) -> WallTime {
        let state = self.state.lock();
        if position <= state.loaded.0 { state.loaded.1 } else { state.now }
    }

    pub(super) fn best_known(&self) -> WallTime {
        let state = self.state.lock();
        state.clock.read().unwrap_or_default().max(state.now)
    }

    /// Waits for a poll that began after the commands were made, or else after this call. Nothing else
    /// shows that this node's clocks have leapt or stood still.
    pub(super) async fn refresh(&self, need: TimeNeed) -> Result<(), String> {
        let (is_fresh, begun) = {
            let (state, now) = (self.state.lock(), self.context.host().now());
            (need.since.is_some_and(|made| state.clock.serves(made, now)), state.polls_begun)
        };
        let was_heard = is_fresh || {
            self.poll_wanted.notify_one();
            self.polled.subscribe().wait_for(|it| it.0 > begun).await.is_ok_and(|it| !it.1)
        };
        let clock = &self.state.lock().clock;
        let is_known = if need.starts_lifetime { clock.is_known() } else { clock.is_set() };
        if was_heard && is_known { Ok(()) } else { Err(NO_TIME.into()) }
    }

    /// Polls until a stamp is no earlier than the time can be now, or refuses if the doubt is too wide.
    pub(super) async fn wait_out_doubt(&self) -> Result<(), String> {
        let target = self.state.lock().clock.latest();
        for polls in 0..POLLS_TO_WAIT_OUT_MAX {
            let (doubt, is_known) = {
                let clock = &self.state.lock().clock;
                (clock.latest() - clock.read().unwrap_or_default(), clock.is_known())
            };
            if doubt > DISAGREEMENT_MAX {
                break;
            }
            // A clock that was ahead may have been outvoted since.
            let left = (target - self.best_known()).min(doubt);
            if left <= SPREAD_NEGLIGIBLE || !is_known {
                return Ok(());
            }
            // Right clocks differ only by when they were read, so they have passed the target already.
            if polls > 0 {
                self.context.host().sleep(left).await;
            }
            self.refresh(TimeNeed::default()).await?;
        }
        Err(NO_TIME.into())
    }
}
