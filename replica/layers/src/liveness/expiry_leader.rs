//! One replica's part: counting renewals, and proposing expiries.
//!
//! An expiry leader counts silence only while it knows that it could hear and commit, and it
//! confirms a renewal only after a barrier has shown that no successor has begun to count.

use std::mem::take;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use stratum_host::{Instant, yield_now};
use stratum_net::Handler;
use stratum_stack::Position;
use stratum_types::{NodeId, wire};
use tokio::sync::Notify;

use super::clock::{Clock, Delay, OUTAGE};
use super::deadlines::WATCHES_PER_SLICE;
use super::report::{Attributed, Receipt};
use super::{Header, Key, Liveness, State, Term};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const WAITING_MAX: usize = 65_536;

/// For how long a replica goes without an answer from the expiry leader before it claims its place.
/// Unless that leader is down, the log must also have served the replica for so many rounds meanwhile.
/// On a slow log another leader would be no quicker, and a new term only keeps the dead alive.
struct Patience {
    time: Duration,
    rounds: u32,
}

/// It takes over once, so it may be quick to.
const LOG_LEADER_PATIENCE: Patience = Patience { time: Duration::from_millis(500), rounds: 1 };
/// A report waits for two barriers and an expiry at most.
const FOLLOWER_PATIENCE: Patience = Patience { time: Duration::from_millis(1200), rounds: 3 };

/// A replica that reaches the log and few of its peers may be the last one alive. If it keeps being deposed
/// it is not, so its patience doubles, until it outlasts the longest session.
const DOUBLINGS_MAX: u32 = 6;

type Reply = Box<dyn FnOnce(&Receipt) + Send>;

/// The reports that wait for the next tick.
#[derive(Default)]
pub(super) struct PendingReports {
    waiting: Mutex<Vec<(Reply, Vec<Key>)>>,
    urgent: Notify,
}

impl Liveness {
    pub(super) async fn stand_for_expiry_leader(self: &Arc<Self>) {
        loop {
            if self.state.lock().inherited_term.is_none() && self.barrier().await.is_some() {
                let state = &mut *self.state.lock();
                state.inherited_term = Some(state.term.number);
            }
            if let Some((over, by, support)) = self.claim().await
                && self.holds(&Header::Claim { over, by, support }).await
                && by == self.context.me()
            {
                let _serving = self.take_reports();
                self.preside(over + 1).await;
                self.note_deposal();
                // Their senders then turn to the next leader at once.
                self.pending_reports.waiting.lock().clear();
            }
            self.context.host().sleep(CHECK_INTERVAL / 2).await;
        }
    }

    /// The term to end, who is to lead the next, and the support that this needs. One node that
    /// cannot reach the expiry leader must not depose it again and again, or nothing would ever
    /// expire. Nor would it under a leader that keeps restarting, so one that has names another.
    async fn claim(&self) -> Option<(u64, NodeId, usize)> {
        let (me, members) = (self.context.me(), self.context.log().members());
        let (term, inherited_term, deposals) = {
            let mut state = self.state.lock();
            state.deposals *= u32::from(members.leader == me);
            let inherited_term = state.inherited_term.filter(|_| !state.deadlines.is_empty())?;
            (state.term.clone(), inherited_term, state.deposals)
        };
        if self.context.is_stepped_down() || self.context.is_unaudited() {
            None
        } else if term.expiry_leader == Some(me) && term.number == inherited_term {
            let may_lead = |&node: &NodeId| node != me && !self.is_down(node);
            let successor = [members.leader].into_iter().chain(members.replicas).find(may_lead);
            Some((term.number, successor.unwrap_or(me), 1))
        } else if term.expiry_leader.unwrap_or(members.leader) == me {
            Some((term.number, me, 1))
        } else if members.leader == me {
            // A log with no sequencer has two leaders while the link between them is cut.
            let mut patience = if deposals > 0 { FOLLOWER_PATIENCE } else { LOG_LEADER_PATIENCE };
            if deposals > 1 && self.are_most_down() {
                patience.time *= 1 << (deposals - 1).min(DOUBLINGS_MAX);
            }
            self.has_lost(patience, &term).await.then_some((term.number, me, 1))
        } else {
            let should_claim =
                !term.claimants.contains(&me) && self.has_lost(FOLLOWER_PATIENCE, &term).await;
            should_claim.then_some((term.number, me, members.replicas.len() / 2 + 1))
        }
    }

    /// It takes one round, if that is what it lacks to know.
    async fn has_lost(&self, patience: Patience, term: &Term) -> bool {
        let (now, confirmed) = (self.context.host().now(), self.confirmed());
        let State { leader_heard, rounds_unheard, .. } = *self.state.lock();
        if now - confirmed.max(leader_heard) <= patience.time {
            return false;
        }
        if rounds_unheard >= patience.rounds || term.expiry_leader.is_none_or(|it| self.is_down(it))
        {
            return true;
        }
        let nothing = Header::Expire { term: term.number, as_of: Position::ZERO, keys: Vec::new() };
        if self.holds(&nothing).await && self.barrier().await.is_some() {
            let mut state = self.state.lock();
            state.rounds_unheard += u32::from(state.leader_heard == leader_heard);
        }
        false
    }

    fn note_deposal(&self) {
        let is_alone = self.are_most_down();
        let deposals = &mut self.state.lock().deposals;
        *deposals = if is_alone { *deposals + 1 } else { 1 };
    }

    fn are_most_down(&self) -> bool {
        let nodes = self.context.log().members().replicas;
        nodes.iter().filter(|&&it| self.is_down(it)).count() > nodes.len() / 2
    }

    pub(super) fn is_down(&self, node: NodeId) -> bool {
        self.context.peers().health(node).is_down()
    }

    fn holds(&self, header: &Header) -> impl Future<Output = bool> + Send + use<> {
        let (host, proposing) = (self.context.host().clone(), self.context.propose(header));
        async move {
            let outcome = host.timeout(OUTAGE, proposing).await;
            matches!(outcome, Ok(Ok(answer)) if wire::decode(&answer) == Ok(true))
        }
    }

    fn take_reports(self: &Arc<Self>) -> Handler {
        let (this, serving) = (self.clone(), Arc::new(()));
        self.context.peers().serve(move |_, report: Attributed, responder| {
            let reply = Box::new(|receipt: &Receipt| responder.reply(receipt));
            if report.report.renewed.len() <= WATCHES_PER_SLICE || !report.report.asked.is_empty() {
                return this.hear(report, reply);
            }
            let hearing = this.clone().hear_in_slices(report, reply, Arc::downgrade(&serving));
            this.context.host().spawn(hearing).detach();
        })
    }

    /// As if its renewals had come in several reports, of which only the last wants a receipt.
    async fn hear_in_slices(
        self: Arc<Self>,
        mut rest: Attributed,
        reply: Reply,
        serving: Weak<()>,
    ) {
        self.context.host().mark("liveness.heard_in_slices");
        while serving.strong_count() > 0 {
            let first = rest.report.renewed.len().saturating_sub(WATCHES_PER_SLICE);
            if first == 0 {
                return self.hear(rest, reply);
            }
            let clients = rest.clients.split_off(first.min(rest.clients.len()));
            let (renewed, now) = (rest.report.renewed.split_off(first), self.context.host().now());
            self.state.lock().count_renewals(renewed, clients, Some(rest.from), now);
            yield_now().await;
        }
    }

    fn hear(&self, report: Attributed, reply: Reply) {
        let Attributed { report, from, incarnation, clients, backlogs } = report;
        let (now, mut state) = (self.context.host().now(), self.state.lock());
        state.reporters.hear(from, incarnation, now);
        // A client that waits for the receipt is told nothing that could be lost.
        let unconfirmed_at = report.asked.is_empty().then_some(from);
        state.count_renewals(report.renewed, clients, unconfirmed_at, now);
        if report.has_backlog {
            state.deadlines.clock.note_backlog(now);
        }
        backlogs.into_iter().for_each(|client| state.deadlines.clock.note_backlog_of(client, now));
        let (mut waiting, is_urgent) =
            (self.pending_reports.waiting.lock(), !report.asked.is_empty());
        if waiting.len() < WAITING_MAX {
            waiting.push((reply, report.asked));
        }
        if is_urgent {
            self.pending_reports.urgent.notify_one();
        }
    }

    /// Returns when the term is over, or an expiry's fate is unknown. Only a new term voids that.
    async fn preside(&self, term: u64) {
        let host = self.context.host();
        // The last leader may have confirmed any renewal.
        self.state.lock().deadlines.clock.note_failure(true);
        // A barrier may pass while nothing can commit. So an expiry with no keys is tried first.
        let (mut probe, mut commits_work) = (None::<BoxFuture<bool>>, false);
        loop {
            let waiting = take(&mut *self.pending_reports.waiting.lock());
            let position = self.barrier().await;
            if self.state.lock().term.number != term {
                return;
            }
            let is_serving = self.note_barrier(position.is_some());
            if let Some(position) = position {
                for (reply, asked) in waiting {
                    let receipt = self.state.lock().receipt(position, asked, host.now());
                    reply(&receipt);
                }
            }
            self.renew_for_lost_reporters();
            let mut pause = CHECK_INTERVAL;
            if let Some(as_of) = position.filter(|_| is_serving && probe.is_none()) {
                let overdue = self.state.lock().deadlines.overdue(host.now());
                commits_work &= !overdue.is_empty();
                if commits_work {
                    if !self.commit_expiry(term, as_of, overdue).await {
                        return;
                    }
                } else if !overdue.is_empty() || self.state.lock().deadlines.clock.doubts_commits()
                {
                    probe = Some(self.commit_expiry(term, as_of, Vec::new()).boxed());
                }
                if probe.is_none() && self.state.lock().deadlines.has_checks_due() {
                    pause = Duration::ZERO;
                }
            }
            // Renewals are confirmed during a probe, or a slow one would cost this node its term.
            tokio::select! {
                biased;
                Some(held) = OptionFuture::from(probe.as_mut()) => {
                    if !held {
                        return;
                    }
                    (probe, commits_work) = (None, true);
                }
                _ = host.timeout(pause, self.pending_reports.urgent.notified()) => {}
            }
            while self.state.lock().deadlines.put_off_slice(host.now()) {
                yield_now().await;
            }
        }
    }

    /// Such a replica may have answered pings that it never reported. So its clients count as heard now.
    fn renew_for_lost_reporters(&self) {
        let (now, state) = (self.context.host().now(), &mut *self.state.lock());
        for node in state.reporters.take_lost(now) {
            state.deadlines.renew_all_reported_by(node, now);
        }
    }

    /// Says whether it held.
    async fn commit_expiry(&self, term: u64, as_of: Position, keys: Vec<Key>) -> bool {
        let proposed = self.context.host().now();
        self.state.lock().deadlines.condemn(&keys);
        let held = self.holds(&Header::Expire { term, as_of, keys }).await;
        if held {
            self.tell_clock(|clock, now| clock.note_commit(proposed, now));
        }
        held
    }

    pub(super) async fn barrier(&self) -> Option<Position> {
        let view = self.context.host().timeout(OUTAGE, self.context.barrier()).await;
        Some(view.ok()?.ok()?.position())
    }

    /// Says whether the log serves, as far as a barrier can show.
    fn note_barrier(&self, has_passed: bool) -> bool {
        let log = self.context.log();
        let (log_leader, is_refused) = (log.members().leader, log.check().is_err());
        if is_refused || !has_passed {
            self.context.host().mark("liveness.gap");
            self.state.lock().deadlines.clock.note_failure(is_refused);
            return false;
        }
        self.tell_clock(|clock, now| clock.note_barrier(log_leader, now));
        true
    }

    fn tell_clock(&self, tell: impl FnOnce(&mut Clock, Instant) -> Option<Delay>) {
        let (host, deadlines) = (self.context.host(), &mut self.state.lock().deadlines);
        let now = host.now();
        if let Some(delay) = tell(&mut deadlines.clock, now) {
            deadlines.restart_after(delay, now);
        }
    }
}

impl State {
    fn count_renewals(
        &mut self,
        renewed: Vec<(Key, Duration)>,
        clients: Vec<Option<u32>>,
        unconfirmed_at: Option<NodeId>,
        now: Instant,
    ) {
        let mut clients = clients.into_iter();
        for (key, age) in renewed {
            self.deadlines.renew(key, age, now);
            self.deadlines.note_reporter((key, age), unconfirmed_at, clients.next().flatten(), now);
        }
    }

    fn receipt(&self, barrier: Position, asked: Vec<Key>, now: Instant) -> Receipt {
        let position = if asked.is_empty() { barrier } else { barrier.max(self.changed_until) };
        let left = asked.into_iter().map(|key| self.deadlines.time_left(key, now));
        Receipt { position, left: left.collect() }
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
        let receipt = state.receipt(Position(7), vec![(Tag::of("kv"), 1)], now);
        assert_eq!((receipt.position, receipt.left), (Position(8), vec![None]));
    }
}
