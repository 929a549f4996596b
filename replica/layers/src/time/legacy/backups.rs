//! What a backup asks of the time while it restores to moments, and has no restore point.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use stratum_stack::{Failure, Position, TimeNeed, WallTime};

use super::doubts;
use crate::time::Time;
use crate::time::clock::LEAD_NEGLIGIBLE;

impl Time {
    /// Such a backup takes an entry's time for when it was made, so each must wait for a poll.
    pub fn poll_before_every_write(&self, is_needed: bool) {
        self.state.lock().legacy.polls_before_every_write = is_needed;
    }

    /// The time that this node would give a command now. It has none while it cannot read the wall
    /// clocks, since the log's own time misses any outage.
    pub async fn stamp(self: Arc<Self>) -> Option<WallTime> {
        self.poll_anew().await.ok()?;
        let (sends_readings, time) = (self.sends_readings(), self.best_known());
        let (is_disputed, reading, log) = {
            let state = self.state.lock();
            (state.clock.is_disputed(), state.clock.reading(), state.log)
        };
        // Ahead of the wall clocks, or in doubt, nodes may differ. None may stamp an earlier time hereafter.
        if is_disputed || self.lead().is_some_and(|lead| lead > LEAD_NEGLIGIBLE) {
            self.context.propose(&self.tick()).await.ok()?;
            return Some(if sends_readings { self.state.lock().log.now } else { time });
        }
        Some(if sends_readings { log.now.max(reading.earliest) } else { time })
    }

    /// How far the last [stamp](Self::stamp) was ahead of the wall clocks, if those agreed.
    pub fn lead(&self) -> Option<Duration> {
        let (sends_readings, state) = (self.sends_readings(), self.state.lock());
        if !sends_readings {
            return state.legacy.clock.lead();
        }
        let (reading, log) = (state.clock.reading(), state.log);
        let moves_time = log.lead.counts(reading) && !reading.asks_for_pause;
        let time = if moves_time { log.lead.time_at(reading.earliest) } else { log.now };
        state.clock.is_sure().then(|| time - reading.latest())
    }

    /// The last few spells in which applied entries had no sure time, and the last entry of each.
    pub async fn doubts(self: Arc<Self>) -> Result<Vec<(Range<WallTime>, Position)>, Failure> {
        let view = self.context.view()?;
        let spells = self.context.host().unblock(move || doubts::read(&view)).await?;
        // A clock that was far ahead leaves no doubt about what came after those entries.
        let need = TimeNeed { since: None, needs_poll: true };
        let is_bounded = !spells.is_empty() && self.read_for(need).await.is_ok();
        let latest = if is_bounded { self.reading().latest() } else { WallTime(u64::MAX) };
        Ok(spells.iter().map(|it| (it.from..it.until.min(latest), it.position)).collect())
    }

    /// No entry before `position` has a later time than this. This replica must have applied them.
    pub fn latest_before(&self, position: Position) -> WallTime {
        let state = self.state.lock();
        let (loaded, time) = state.legacy.loaded;
        if position <= loaded { time } else { state.log.now }
    }
}
