//! Time as it was before format 8, when every entry had a poll of its own and each database cut its
//! lifetimes back by itself. It replays old entries, ends the lifetimes that those began, and serves a
//! cluster until its upgrade has ended and its backup has a restore point.

mod backups;
mod clock;
mod doubts;

use std::time::Duration;

use stratum_host::Instant;
use stratum_stack::{Fault, Feature, LayerTxn, Position, Txn, View, WallTime};

use self::clock::Clock;
use self::doubts::Spell;
use super::deadline::Deadline;
use super::poll::SPREAD_NEGLIGIBLE;
use super::ticking::FALLBACK_DELAY;
use super::{Header, Time, UNCERTAINTY_NEGLIGIBLE};

const LOOK_PAUSE_MIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct State {
    pub clock: Clock,
    pub polls_before_every_write: bool,
    /// Where the store was when it was loaded, and its time there.
    loaded: (Position, WallTime),
    /// Whether this apply batch has had a stamp.
    is_stamped: bool,
    /// A copy of the stored ones.
    spells: Vec<Spell>,
}

impl State {
    /// Says whether this node's count must begin anew, with a poll.
    pub fn follow_stamp(&mut self, stamp: WallTime, now: Instant) -> bool {
        std::mem::take(&mut self.is_stamped) && self.clock.follow_stamp(stamp, now)
    }

    /// The latest that an entry with this time can have been made, by the spells.
    pub fn made_by(&self, time: WallTime) -> WallTime {
        self.spells.iter().rfind(|it| it.from <= time).map_or(time, |it| it.until)
    }
}

/// Moves the log's time by a stamp, and returns the latest that it allows.
pub(super) fn follow(header: &Header, state: &mut super::State) -> WallTime {
    let now = state.log.now;
    let (time, latest) = match *header {
        Header::Stamp(time) | Header::Tick(time) | Header::Settle(time, _) => (time, time),
        Header::Between(time, latest) | Header::TickBetween(time, latest) => (time, latest),
        Header::Guess(time) if now == WallTime::default() => (time, time),
        _ => (now, now),
    };
    (state.log.now, state.legacy.is_stamped) = (now.max(time), true);
    latest
}

/// Lets the timers of this tick cut back the lifetimes that began in a spell.
pub(super) fn tell_of_last_doubt(txn: &mut LayerTxn) -> Result<(), Fault> {
    if txn.has(Feature::TimeHasTwoBounds)
        && let Some(last) = doubts::read(&**txn)?.pop().filter(|it| it.is_settled)
    {
        txn.set_doubt_ended(last.until);
    }
    Ok(())
}

/// Before format 7 a row names its earliest end, and has an entry of expiry only there.
pub(super) fn naming_earliest_end(txn: &mut Txn, ttl: Duration) -> Deadline {
    let mut deadline = Deadline::after(txn, ttl, txn.now_at_most());
    deadline.named = deadline.first_look();
    deadline.earliest = None;
    deadline
}

/// [`Deadline::put_off`], for one from before format 8.
pub(super) fn put_off(deadline: &mut Deadline, txn: &Txn) -> Option<WallTime> {
    let (now, earliest) = (txn.now(), deadline.first_look());
    if let Some(ended) = txn.doubt_ended() {
        let end = (ended + deadline.ttl).max(earliest + UNCERTAINTY_NEGLIGIBLE);
        deadline.end = deadline.end.min(end);
    }
    let mut pause = (now - earliest).max(LOOK_PAUSE_MIN);
    if txn.has(Feature::RowsNameLatestEnd) {
        pause = pause.min(Duration::from_millis(deadline.pause_ms) * 2).max(LOOK_PAUSE_MIN);
        deadline.pause_ms = pause.as_millis() as u64;
    }
    (now < deadline.end).then(|| deadline.end.min(now + pause))
}

impl Time {
    pub(super) fn legacy_stamp(&self) -> Header {
        let time = self.best_known();
        self.latest_beside(time).map_or(Header::Stamp(time), |latest| Header::Between(time, latest))
    }

    pub(super) fn legacy_tick(&self) -> Header {
        let time = self.best_known();
        self.latest_beside(time)
            .map_or(Header::Tick(time), |latest| Header::TickBetween(time, latest))
    }

    fn best_known(&self) -> WallTime {
        let state = self.state.lock();
        state.legacy.clock.read().unwrap_or_default().max(state.log.now)
    }

    /// The most that the time can be, if that is well after `time`.
    fn latest_beside(&self, time: WallTime) -> Option<WallTime> {
        let latest = self.state.lock().legacy.clock.latest_count();
        (latest - time > SPREAD_NEGLIGIBLE).then_some(latest)
    }

    pub(super) fn load_legacy(&self, view: &View, now: WallTime) -> Result<(), Fault> {
        self.set_spells(doubts::read(view)?);
        self.state.lock().legacy.loaded = (view.position(), now);
        Ok(())
    }

    /// Keeps the list of spells, which a backup with no restore point needs in format 8 too.
    pub(super) fn follow_doubts(&self, txn: &mut LayerTxn, header: &Header) -> Result<(), Fault> {
        let spells = match *header {
            Header::Settle(time, before) => doubts::settle(txn, time, before)?,
            Header::Between(..) | Header::Read(_) => doubts::note(txn)?,
            _ => None,
        };
        if let Some(spells) = spells {
            self.set_spells(spells);
        }
        Ok(())
    }

    fn set_spells(&self, spells: Vec<Spell>) {
        self.state.lock().legacy.spells = spells;
        self.doubted.notify_one();
    }

    /// The sooner a spell is settled, the less it lengthens lifetimes.
    pub(super) async fn keep_settling(&self) {
        let host = self.context.host();
        loop {
            self.doubted.notified().await;
            while self.state.lock().legacy.spells.last().is_some_and(|it| !it.is_settled) {
                host.sleep(FALLBACK_DELAY * if self.leads() { 1 } else { 4 }).await;
                let Ok(applied) = self.context.view().map(|view| view.position()) else { continue };
                if self.poll_anew().await.is_err() || !self.state.lock().clock.is_sure() {
                    continue;
                }
                // A reading's time is the log's only once it has passed through the lead.
                if self.sends_readings() && self.context.propose(&self.tick()).await.is_err() {
                    continue;
                }
                if let Some(time) = self.time_to_settle_by(applied) {
                    let _tried_again = self.context.propose(&Header::Settle(time, applied)).await;
                }
            }
        }
    }

    fn time_to_settle_by(&self, applied: Position) -> Option<WallTime> {
        if !self.sends_readings() {
            return Some(self.best_known());
        }
        let state = self.state.lock();
        let (reading, log) = (state.clock.reading(), state.log);
        let has_landed = log.lead.time_at(reading.latest()) <= log.now + UNCERTAINTY_NEGLIGIBLE;
        (reading.applied >= applied && has_landed).then_some(log.now)
    }
}
