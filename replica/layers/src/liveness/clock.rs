//! The clock on which an expiry leader measures silence. It does no I/O: the leader tells it how its
//! barriers and commits fare.
//!
//! It never runs faster than real time, so nothing expires early. It runs only while the log serves,
//! so a client that could not be heard is not taken for dead. And every barrier moves it on, so a
//! dead client expires however slow the log is, and whatever other clients do.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use stratum_host::Instant;
use stratum_types::NodeId;

use super::Client;

/// The most that one tick adds. An answer of the log that takes longer is late. Every timeout is this
/// much longer, which covers the delays that are shorter.
pub(super) const TICK_MAX: Duration = Duration::from_millis(700);
/// A log that gives no answer for this long is not slow, but out.
pub(super) const OUTAGE: Duration = Duration::from_secs(5);
/// While some frontend has a backlog of clients to hear, the clock runs so many times slower. It does
/// not stop, since one client can keep up a backlog for ever.
const BACKLOG_SLOWDOWN: u32 = 4;
/// So many clients' backlogs slow only their own timeouts. More are a storm, and others will be in it too.
pub(super) const BACKLOGS_MAX: usize = 8;
/// Giving credit visits every watch, so it waits until this much is due. [`TICK_MAX`] covers the wait.
const CREDIT_MIN: Duration = Duration::from_millis(140);

/// A time on this clock.
pub(super) type Reading = Duration;

/// What has just ended, and may have cost clients their connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delay {
    /// A late answer, after others of its kind. The log is slow.
    Usual,
    /// A late answer, after a prompt one.
    Stall,
    /// The log refused work, was long silent, or failed over.
    Outage,
}

#[derive(Default)]
pub(super) struct Clock {
    reading: Reading,
    ticked: Instant,
    backlog_until: Instant,
    /// Until when each lasts, and by how much this clock has run too fast for that client.
    backlogs: BTreeMap<Client, (Instant, Duration)>,
    answered: Instant,
    log_leader: Option<NodeId>,
    /// Since the last barrier that passed.
    has_failed: bool,
    was_refused: bool,
    /// How many in a row have been late.
    late_barriers: u32,
    late_commits: u32,
}

impl Clock {
    /// What a tick would make it show.
    pub fn read(&self, now: Instant) -> Reading {
        let slowdown = if self.ticked < self.backlog_until { BACKLOG_SLOWDOWN } else { 1 };
        self.read_slowed(now, slowdown)
    }

    fn read_slowed(&self, now: Instant, slowdown: u32) -> Reading {
        self.reading + (now - self.ticked).min(TICK_MAX) / slowdown
    }

    /// For when a barrier has passed, and no commit is awaited.
    pub fn tick(&mut self, now: Instant) -> Reading {
        let (reading, slowed) = (self.read(now), self.read_slowed(now, BACKLOG_SLOWDOWN));
        self.backlogs.values_mut().for_each(|(_, credit)| *credit += reading - slowed);
        (self.reading, self.ticked) = (reading, now);
        self.reading
    }

    /// What is to be added to some clients' deadlines, so that their timeouts run slowly.
    pub fn take_credits(&mut self) -> Vec<(Client, Duration)> {
        let is_due =
            |(until, credit): &(Instant, Duration)| *until <= self.ticked || *credit >= CREDIT_MIN;
        if !self.backlogs.values().any(is_due) {
            return Vec::new();
        }
        let credits =
            self.backlogs.iter_mut().map(|(&client, (_, credit))| (client, take(credit))).collect();
        self.backlogs.retain(|_, (until, _)| self.ticked < *until);
        credits
    }

    pub fn last_tick(&self) -> Reading {
        self.reading
    }

    /// Some frontend has a backlog. Its next report, which is due within a tick, says if it still has.
    pub fn note_backlog(&mut self, now: Instant) {
        self.backlog_until = now + TICK_MAX;
    }

    pub fn note_backlog_of(&mut self, client: Client, now: Instant) {
        if self.backlogs.len() < BACKLOGS_MAX || self.backlogs.contains_key(&client) {
            self.backlogs.entry(client).or_default().0 = now + TICK_MAX;
        } else {
            self.note_backlog(now);
        }
    }

    pub fn note_failure(&mut self, is_refusal: bool) {
        self.has_failed = true;
        self.was_refused |= is_refusal;
    }

    pub fn note_barrier(&mut self, log_leader: NodeId, now: Instant) -> Option<Delay> {
        let silence = now - replace(&mut self.answered, now);
        let delay = count_late(&mut self.late_barriers, take(&mut self.has_failed), silence);
        let has_moved = self.log_leader.replace(log_leader) != Some(log_leader);
        let was_out = take(&mut self.was_refused) || silence > OUTAGE;
        if was_out || (has_moved && delay.is_some()) { Some(Delay::Outage) } else { delay }
    }

    pub fn note_commit(&mut self, proposed: Instant, now: Instant) -> Option<Delay> {
        self.answered = now;
        count_late(&mut self.late_commits, false, now - proposed)
    }

    /// Whether it takes another commit to tell a stall that is over from a log that has become slow.
    pub fn doubts_commits(&self) -> bool {
        self.late_commits == 1
    }
}

fn count_late(in_a_row: &mut u32, has_failed: bool, took: Duration) -> Option<Delay> {
    *in_a_row = if has_failed || took > TICK_MAX { in_a_row.saturating_add(1) } else { 0 };
    match in_a_row {
        0 => None,
        1 => Some(Delay::Stall),
        _ => Some(Delay::Usual),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Instant {
        Instant::after_boot(Duration::from_millis(millis))
    }

    #[test]
    fn it_keeps_real_time_but_for_late_ticks_and_backlogs() {
        let mut clock = Clock::default();
        assert_eq!([200, 400, 9000].map(|it| clock.tick(at(it)).as_millis()), [200, 400, 1100]);
        clock.note_backlog(at(9000));
        let readings = [9400, 9800, 10_200].map(|it| clock.tick(at(it)).as_millis());
        assert_eq!(readings, [1200, 1300, 1700]);
    }

    #[test]
    fn a_change_of_leader_is_an_outage_only_if_it_holds_the_log_up() {
        let mut clock = Clock::default();
        let delays = [(1, 200), (2, 400), (2, 1400), (2, 2400), (3, 3400), (3, 9000)]
            .map(|(leader, time)| clock.note_barrier(NodeId(leader), at(time)));
        let (stall, usual, outage) = (Some(Delay::Stall), Some(Delay::Usual), Some(Delay::Outage));
        assert_eq!(delays, [None, None, stall, usual, outage, outage]);
    }
}
