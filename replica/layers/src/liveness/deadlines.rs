//! When each watch is overdue, by the [clock](super::clock).

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;
use std::time::Duration;

use stratum_host::Instant;
use stratum_stack::Tag;
use stratum_types::NodeId;

use super::Key;
use super::clock::{Clock, Delay, Reading, TICK_MAX};
use super::report::Renewal;

/// So many stalls in one silence give a full timeout anew. With no limit, nothing would expire on a
/// log that is merely uneven.
const RESTARTS_MAX: u32 = 6;
/// The leader's steady clock may gain one part in so many.
const DRIFT_DIVISOR: u32 = 50;
const EXPIRIES_PER_TICK_MAX: usize = 256;
const CHECKS_PER_TICK_MAX: usize = 4096;
/// About 0.1 ms of work. Control tasks yield after so many, since the log and its barriers wait for them.
pub(super) const WATCHES_PER_SLICE: usize = 256;

/// Every replica has the watches, but only the expiry leader renews them and moves the clock.
#[derive(Default)]
pub(super) struct Deadlines {
    pub clock: Clock,
    watched: BTreeMap<Key, Watched>,
    /// When to look at each watch next. Renewals do not move it, so they cost no reordering.
    checks: BTreeSet<(Reading, Key)>,
    restarted: Reading,
}

struct Watched {
    timeout: Duration,
    renewed: Instant,
    deadline: Reading,
    /// How often its timeout has begun anew since its last renewal, or the last outage.
    restarts: u32,
    check_at: Reading,
    reported: Option<Reported>,
    /// The hash of the client that last renewed it.
    client: Option<u32>,
    /// Its last renewal at this replica's own frontends, which a new expiry leader must hear of.
    own_renewal: Option<Renewal>,
}

impl Watched {
    /// It is overdue from then on.
    fn end(&self) -> Reading {
        self.deadline + TICK_MAX + self.timeout / DRIFT_DIVISOR
    }
}

/// The latest renewal that any replica has reported.
#[derive(Clone, Copy)]
struct Reported {
    /// The replica, if it answers its client before the renewals count.
    by: Option<NodeId>,
    heard: Instant,
    age_then: Duration,
    /// That replica has been lost since.
    was_lost: bool,
}

impl Reported {
    fn age(&self, now: Instant) -> Duration {
        now - self.heard + self.age_then
    }
}

impl Deadlines {
    pub fn is_empty(&self) -> bool {
        self.watched.is_empty()
    }

    pub fn has(&self, key: Key) -> bool {
        self.watched.contains_key(&key)
    }

    pub fn start(&mut self, key: Key, timeout: Duration, now: Instant) {
        let deadline = self.clock.read(now) + timeout;
        let watched = Watched {
            timeout,
            renewed: now,
            deadline,
            restarts: 0,
            check_at: deadline,
            reported: None,
            client: None,
            own_renewal: None,
        };
        // A session that is resumed keeps its place, unless its timeout has become shorter.
        if let Some(old) = self.watched.get_mut(&key).filter(|old| old.check_at <= deadline) {
            return *old = Watched { check_at: old.check_at, client: old.client, ..watched };
        }
        self.stop(key);
        self.watched.insert(key, watched);
        self.checks.insert((deadline, key));
    }

    pub fn stop(&mut self, key: Key) {
        if let Some(watched) = self.watched.remove(&key) {
            self.checks.remove(&(watched.check_at, key));
        }
    }

    /// A renewal that is reported again is older by then, and so counts once.
    pub fn renew(&mut self, key: Key, age: Duration, now: Instant) {
        let Some(watched) = self.watched.get_mut(&key) else { return };
        let later_by = (now - watched.renewed).saturating_sub(age);
        if !later_by.is_zero() {
            let deadline = (self.clock.read(now) + watched.timeout).saturating_sub(age);
            (watched.renewed, watched.restarts) = (watched.renewed + later_by, 0);
            watched.deadline = watched.deadline.max(deadline);
        }
    }

    pub fn renew_all_of(&mut self, asker: Tag, now: Instant) {
        let watches = self.watched.range((asker, 0)..=(asker, u64::MAX));
        for key in Vec::from_iter(watches.map(|(&key, _)| key)) {
            self.renew(key, Duration::ZERO, now);
        }
    }

    /// A replica that the client has left may report an older renewal after the new one has.
    pub fn note_reporter(
        &mut self,
        (key, age): (Key, Duration),
        by: Option<NodeId>,
        client: Option<u32>,
        now: Instant,
    ) {
        let Some(watched) = self.watched.get_mut(&key) else { return };
        if watched.reported.is_none_or(|last| age <= last.age(now)) {
            let reported = Reported { by, heard: now, age_then: age, was_lost: false };
            (watched.reported, watched.client) = (Some(reported), client);
        }
    }

    /// After the first time, only for clients that were heard within their timeouts. So a replica that
    /// keeps failing keeps nobody alive.
    pub fn renew_all_reported_by(&mut self, node: NodeId, now: Instant) {
        let keys = self.watched.iter_mut().filter_map(|(&key, watched)| {
            let last = watched.reported.as_mut().filter(|it| it.by == Some(node))?;
            (!replace(&mut last.was_lost, true) || last.age(now) < watched.timeout).then_some(key)
        });
        for key in Vec::from_iter(keys) {
            self.renew(key, Duration::ZERO, now);
        }
    }

    pub fn note_own_renewal(&mut self, key: Key, renewal: Renewal) {
        self.watched.entry(key).and_modify(|it| it.own_renewal = Some(renewal));
    }

    pub fn own_renewals(&self) -> impl Iterator<Item = (Key, Renewal)> {
        self.watched.iter().filter_map(|(&key, it)| Some((key, it.own_renewal?)))
    }

    pub fn time_left(&self, key: Key, now: Instant) -> Option<Duration> {
        let watched = self.watched.get(&key)?;
        Some(watched.deadline.saturating_sub(self.clock.read(now)).min(watched.timeout))
    }

    /// Gives watches their full timeouts anew, since their clients may have to find a node again.
    pub fn restart_after(&mut self, delay: Delay, now: Instant) {
        let reading = self.clock.read(now);
        // A barrier and a commit may both meet one stall, and it counts once.
        let is_another = replace(&mut self.restarted, reading) != reading;
        for watched in self.watched.values_mut() {
            watched.restarts = match (delay, watched.restarts) {
                (Delay::Outage, _) => 0,
                (Delay::Stall, count @ ..RESTARTS_MAX) | (Delay::Usual, count @ 0) => {
                    count + u32::from(is_another)
                }
                _ => continue,
            };
            watched.deadline = watched.deadline.max(reading + watched.timeout);
        }
    }

    /// An entry may have no room for all of them. The time that it takes must not save the rest.
    pub fn condemn(&mut self, keys: &[Key]) {
        for &key in keys {
            self.watched.entry(key).and_modify(|watched| watched.restarts = RESTARTS_MAX);
        }
    }

    /// Whether [`overdue`](Self::overdue) has more to look at.
    pub fn has_checks_due(&self) -> bool {
        self.checks.first().is_some_and(|&(at, _)| at <= self.clock.last_tick())
    }

    fn give_credits(&mut self, reading: Reading) {
        let credits = self.clock.take_credits();
        if credits.is_empty() {
            return;
        }
        for (key, watched) in &mut self.watched {
            let own = credits.iter().filter(|((asker, client), _)| {
                *asker == key.0 && watched.client.is_none_or(|it| it == *client)
            });
            if let Some(credit) = own.map(|&(_, credit)| credit).max() {
                watched.deadline = (watched.deadline + credit)
                    .min(reading + watched.timeout)
                    .max(watched.deadline);
            }
        }
    }

    /// Spares [`overdue`](Self::overdue) a slice of the watches whose time has come, if there are so many and
    /// all have been renewed. Says whether it has.
    pub fn put_off_slice(&mut self, now: Instant) -> bool {
        let reading = self.clock.read(now);
        let due = self.checks.iter().take(WATCHES_PER_SLICE).take_while(|(at, _)| *at <= reading);
        let ends = due.map(|&(_, key)| (self.watched[&key].end(), key));
        let renewed = Vec::from_iter(ends.take_while(|&(end, _)| end > reading));
        let is_whole = renewed.len() == WATCHES_PER_SLICE;
        if is_whole {
            self.put_off(renewed);
        }
        is_whole
    }

    fn put_off(&mut self, checks: Vec<(Reading, Key)>) {
        for (end, key) in checks {
            self.watched.entry(key).and_modify(|watched| {
                self.checks.remove(&(replace(&mut watched.check_at, end), key));
                self.checks.insert((end, key));
            });
        }
    }

    /// Ticks the clock, looks at the watches whose time has come, and puts off the renewed.
    pub fn overdue(&mut self, now: Instant) -> Vec<Key> {
        let reading = self.clock.tick(now);
        self.give_credits(reading);
        let (mut overdue, mut put_off) = (Vec::new(), Vec::new());
        let due = self.checks.iter().take(CHECKS_PER_TICK_MAX).take_while(|(at, _)| *at <= reading);
        for &(_, key) in due {
            match self.watched[&key].end() {
                end if end > reading => put_off.push((end, key)),
                _ if overdue.len() == EXPIRIES_PER_TICK_MAX => break,
                _ => overdue.push(key),
            }
        }
        self.put_off(put_off);
        overdue
    }
}
