//! One replica's part: counting renewals, and proposing expiries.
//!
//! An expiry leader counts silence only while it knows that it could hear and commit, and it
//! confirms a renewal only after a barrier has shown that no successor has begun to count.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_net::Responder;
use stratum_stack::Position;
use stratum_types::wire;
use tokio::sync::Notify;

use super::report::{Receipt, Report};
use super::{Header, Key, Liveness, State};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// After a longer break between two ticks, every watch gets its full timeout anew. Every timeout
/// is this much longer, which covers the shorter breaks.
pub(super) const GAP_MAX: Duration = Duration::from_millis(700);
/// How long a replica that does not lead goes unconfirmed before it claims to be expiry leader.
const PATIENCE: Duration = Duration::from_millis(1500);
const EXPIRIES_PER_TICK_MAX: usize = 256;
const CHECKS_PER_TICK_MAX: usize = 4096;
const WAITING_MAX: usize = 65_536;

/// The reports that wait for the next tick.
#[derive(Default)]
pub(super) struct PendingReports {
    waiting: Mutex<Vec<(Responder<Report>, Vec<Key>)>>,
    urgent: Notify,
}

impl Liveness {
    pub(super) async fn stand_for_expiry_leader(self: &Arc<Self>) {
        loop {
            if let Some((over, support)) = self.claim()
                && self.holds(&Header::Claim { over, by: self.context.me(), support }).await
            {
                let expiry_leader = self.clone();
                let _serving = self.context.peers().serve(move |_, report, responder| {
                    expiry_leader.hear(report, responder);
                });
                self.preside(over + 1).await;
            }
            self.context.host().sleep(CHECK_INTERVAL / 2).await;
        }
    }

    /// The term to end, and the support that this node needs for that. One node that cannot reach
    /// the expiry leader must not depose it again and again, or nothing would ever expire.
    fn claim(&self) -> Option<(u64, usize)> {
        let (me, members) = (self.context.me(), self.context.log().members());
        let (now, confirmed) = (self.context.host().now(), self.confirmed());
        let State { term, term_began, watched, .. } = &*self.state.lock();
        let unheard = now - confirmed.max(*term_began);
        let is_vacant = term.expiry_leader.is_none() || unheard > GAP_MAX;
        if watched.is_empty() || self.context.is_stepped_down() {
            None
        } else if term.expiry_leader == Some(me) || (members.leader == me && is_vacant) {
            Some((term.number, 1))
        } else {
            let should_claim = unheard > PATIENCE && !term.claimants.contains(&me);
            should_claim.then_some((term.number, members.replicas.len() / 2 + 1))
        }
    }

    async fn holds(&self, header: &Header) -> bool {
        let outcome = self.context.host().timeout(PATIENCE, self.context.propose(header)).await;
        matches!(outcome, Ok(Ok(answer)) if wire::decode(&answer) == Ok(true))
    }

    fn hear(&self, report: Report, responder: Responder<Report>) {
        let (now, mut state) = (self.context.host().now(), self.state.lock());
        for (key, age) in report.renewed {
            if let Some(watched) = state.watched.get_mut(&key) {
                watched.renewed = watched.renewed + (now - watched.renewed).saturating_sub(age);
            }
        }
        let (mut waiting, is_urgent) =
            (self.pending_reports.waiting.lock(), !report.asked.is_empty());
        if waiting.len() < WAITING_MAX {
            waiting.push((responder, report.asked));
        }
        if is_urgent {
            self.pending_reports.urgent.notify_one();
        }
    }

    /// Returns when the term is over, or an expiry's fate is unknown. Only a new term voids that.
    async fn preside(&self, term: u64) {
        let host = self.context.host();
        let (mut last_tick, mut alert_since, mut committed) = (host.now(), host.now(), host.now());
        loop {
            let (tick, waiting) =
                (host.now(), std::mem::take(&mut *self.pending_reports.waiting.lock()));
            let (position, now) = (self.barrier().await, host.now());
            if self.state.lock().term.number != term {
                return;
            }
            let is_writable = position.is_some() && self.context.log().check().is_ok();
            if !is_writable || now - last_tick > GAP_MAX {
                host.mark("liveness.gap");
                alert_since = now;
            }
            last_tick = tick;
            let mut pause = CHECK_INTERVAL;
            if let Some(position) = position {
                for (responder, asked) in waiting {
                    let receipt = self.state.lock().receipt(position, asked, alert_since, now);
                    responder.reply(&receipt);
                }
                let mut keys = self.state.lock().overdue(alert_since, now);
                if !keys.is_empty() {
                    // A barrier may pass while nothing can commit. So try that first, with no keys.
                    if now - committed > CHECK_INTERVAL {
                        keys.clear();
                    }
                    if !self.holds(&Header::Expire { term, as_of: position, keys }).await {
                        return;
                    }
                    committed = host.now();
                }
                if self.state.lock().checks.first().is_some_and(|&(at, _)| at <= now) {
                    pause = Duration::ZERO;
                }
            }
            let _ = host.timeout(pause, self.pending_reports.urgent.notified()).await;
        }
    }

    async fn barrier(&self) -> Option<Position> {
        let view = self.context.host().timeout(GAP_MAX, self.context.barrier()).await;
        Some(view.ok()?.ok()?.position())
    }
}

impl State {
    fn receipt(
        &self,
        barrier: Position,
        asked: Vec<Key>,
        alert_since: Instant,
        now: Instant,
    ) -> Receipt {
        let position = if asked.is_empty() { barrier } else { barrier.max(self.changed_until) };
        let left = asked.into_iter().map(|key| Some(self.deadline(key, alert_since)? - now));
        Receipt { position, left: left.collect() }
    }

    fn deadline(&self, key: Key, alert_since: Instant) -> Option<Instant> {
        self.watched.get(&key).map(|watched| watched.renewed.max(alert_since) + watched.timeout)
    }

    /// Looks at the watches whose time has come, and puts off those that were renewed since.
    fn overdue(&mut self, alert_since: Instant, now: Instant) -> Vec<Key> {
        let (mut overdue, mut put_off) = (Vec::new(), Vec::new());
        for &(_, key) in
            self.checks.iter().take(CHECKS_PER_TICK_MAX).take_while(|(at, _)| *at <= now)
        {
            match self.deadline(key, alert_since).map(|deadline| deadline + GAP_MAX) {
                Some(end) if end > now => put_off.push((end, key)),
                _ if overdue.len() == EXPIRIES_PER_TICK_MAX => break,
                _ => overdue.push(key),
            }
        }
        for (end, key) in put_off {
            self.watched.entry(key).and_modify(|watched| {
                self.checks.remove(&(std::mem::replace(&mut watched.check_at, end), key));
                self.checks.insert((end, key));
            });
        }
        overdue
    }
}

#[cfg(test)]
mod tests {
    use stratum_stack::Tag;

    use super::*;

    /// Otherwise a client could hear that its lease has ended, and then still read its keys.
    #[test]
    fn an_end_that_no_view_shows_yet_is_told_with_its_position() {
        let (state, now) =
            (State { changed_until: Position(8), ..State::default() }, Instant::default());
        let receipt = state.receipt(Position(7), vec![(Tag::of("kv"), 1)], now, now);
        assert_eq!((receipt.position, receipt.left), (Position(8), vec![None]));
    }
}
