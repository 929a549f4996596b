//! One replica's part: counting renewals, and proposing expiries.
//!
//! An expiry leader counts silence only while it knows that it could hear and commit, and it
//! confirms a renewal only after a barrier has shown that no successor has begun to count.

use std::mem::{replace, take};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_net::Responder;
use stratum_stack::Position;
use stratum_types::{NodeId, wire};
use tokio::sync::Notify;

use super::report::{Receipt, Report};
use super::{Header, Key, Liveness, State, Term, Watched};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A longer break between two ticks is [excused](State::excuse). Every timeout is this much longer,
/// which covers the shorter breaks.
pub(super) const GAP_MAX: Duration = Duration::from_millis(700);
/// A longer time with no answer from the log is an outage, after which every watch gets its full
/// timeout anew. A slow log may take this long over a commit, and as long again over a barrier.
const OUTAGE: Duration = Duration::from_secs(5);
/// A break that lasted for as long as this many commits take is a stall. Slowness does not explain
/// it, so it counts as an outage too.
const STALL_COMMITS: u32 = 8;
/// But only among the first breaks in a client's silence, or nothing would expire on a log that is
/// merely uneven.
const STALL_BREAKS_MAX: u32 = 6;
/// A log that stalls again and again must not pass for quick by two commits in one instant.
const TRIAL_PAUSE: Duration = Duration::from_millis(50);
/// How long a replica that does not lead goes unconfirmed before it claims to be expiry leader.
const PATIENCE: Duration = Duration::from_millis(1500);
/// A report takes up to this long on a sound shard.
const LAG_USUAL: Duration = Duration::from_millis(300);
/// A report waits for two barriers, and a replica goes unconfirmed for two reports. So the
/// [slack](State::slack) must reach four of the slowest barriers.
const LAG_MAX: Duration = OUTAGE;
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
            if self.state.lock().inherited_term.is_none() && self.barrier().await.is_some() {
                let state = &mut *self.state.lock();
                state.inherited_term = Some(state.term.number);
            }
            self.probe_if_unconfirmed().await;
            if let Some((over, by, support)) = self.claim()
                && self.holds_claim(&Header::Claim { over, by, support }).await
                && by == self.context.me()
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

    /// The log may have stalled for everybody, and then a new term would only keep the dead alive.
    /// The log's leader does not wait to find out: it takes over once, and failovers stay quick.
    async fn probe_if_unconfirmed(&self) {
        let (host, log) = (self.context.host(), self.context.log());
        let (began, log_leader) = (host.now(), log.members().leader);
        let expiry_leader = self.state.lock().term.expiry_leader;
        if began - self.confirmed() > GAP_MAX
            && expiry_leader == Some(log_leader)
            && log_leader != self.context.me()
            && let Ok(Ok(_)) = host.timeout(OUTAGE, self.context.barrier()).await
            && log.members().leader == log_leader
        {
            // A report waits for two barriers.
            self.state.lock().note_lag(2 * (host.now() - began));
        }
    }

    /// The term to end, who is to lead the next, and the support that this needs. One node that
    /// cannot reach the expiry leader must not depose it again and again, or nothing would ever
    /// expire. Nor would it under a leader that keeps restarting, so one that has names another.
    fn claim(&self) -> Option<(u64, NodeId, usize)> {
        let (me, members) = (self.context.me(), self.context.log().members());
        let (now, confirmed) = (self.context.host().now(), self.confirmed());
        let state = &*self.state.lock();
        let State { term, term_began, watched, inherited_term, .. } = state;
        let is_down = |node| node != me && self.context.peers().health(node).is_down();
        let mut unheard = now - confirmed.max(*term_began);
        if !state.slack().is_zero() && !term.expiry_leader.is_some_and(is_down) {
            unheard = unheard.saturating_sub(state.slack());
        }
        let is_vacant = term.expiry_leader.is_none() || unheard > GAP_MAX;
        let is_unfit = self.context.is_stepped_down() || self.context.is_unaudited();
        if watched.is_empty() || is_unfit || inherited_term.is_none() {
            None
        } else if term.expiry_leader == Some(me) && Some(term.number) == *inherited_term {
            let may_lead = |&node: &NodeId| node != me && !is_down(node);
            let successor = [members.leader].into_iter().chain(members.replicas).find(may_lead);
            Some((term.number, successor.unwrap_or(me), 1))
        } else if term.expiry_leader == Some(me) || (members.leader == me && is_vacant) {
            Some((term.number, me, 1))
        } else {
            let should_claim = unheard > PATIENCE && !term.claimants.contains(&me);
            should_claim.then_some((term.number, me, members.replicas.len() / 2 + 1))
        }
    }

    fn holds(&self, header: &Header) -> impl Future<Output = bool> + Send + use<> {
        let (host, proposing) = (self.context.host().clone(), self.context.propose(header));
        async move {
            let outcome = host.timeout(OUTAGE, proposing).await;
            matches!(outcome, Ok(Ok(answer)) if wire::decode(&answer) == Ok(true))
        }
    }

    /// On a very slow log no report is answered in time, and no term is soon over. Then only this
    /// shows the lag.
    async fn holds_claim(&self, claim: &Header) -> bool {
        let (host, proposing) = (self.context.host(), self.holds(claim));
        let began = host.now();
        let (holds, took) = (proposing.await, host.now() - began);
        if (PATIENCE..OUTAGE).contains(&took) {
            self.state.lock().note_lag(took);
        }
        holds
    }

    fn hear(&self, report: Report, responder: Responder<Report>) {
        let (now, mut state) = (self.context.host().now(), self.state.lock());
        for (key, age) in report.renewed {
            if let Some(watched) = state.watched.get_mut(&key) {
                let later_by = (now - watched.renewed).saturating_sub(age);
                if !later_by.is_zero() {
                    (watched.renewed, watched.breaks) = (watched.renewed + later_by, 0);
                }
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
        let log = self.context.log();
        let mut count = Count::new(log.members().leader, host.now());
        self.state.lock().forget_breaks();
        let mut trial = None::<BoxFuture<Option<Duration>>>;
        loop {
            let (tick, waiting) = (host.now(), take(&mut *self.pending_reports.waiting.lock()));
            let (position, now) = (self.barrier().await, host.now());
            if self.state.lock().term.number != term {
                return;
            }
            let is_refused = log.check().is_err();
            count.is_outage |= is_refused;
            if position.is_some() {
                count.note_answer(now);
            }
            let is_writable = position.is_some() && !is_refused;
            if !is_writable || now - count.last_tick > GAP_MAX {
                host.mark("liveness.gap");
                count.is_broken = true;
            }
            count.last_tick = tick;
            let is_counting = is_writable && trial.is_none();
            if is_counting {
                let leader = log.members().leader;
                count.go_on(&mut self.state.lock(), leader, now);
            }
            let mut pause = CHECK_INTERVAL;
            if let Some(position) = position {
                let alert_since = if count.is_broken { now } else { count.alert_since };
                for (responder, asked) in waiting {
                    let receipt = self.state.lock().receipt(position, asked, alert_since, now);
                    responder.reply(&receipt);
                }
            }
            if let Some(as_of) = position.filter(|_| is_counting) {
                let keys = self.state.lock().overdue(count.alert_since, now);
                if keys.is_empty() {
                    count.trials.clear();
                } else if count.needs_trial() {
                    let pause = TRIAL_PAUSE * count.trials.len() as u32;
                    trial = Some(self.trial(term, as_of, tick, pause).boxed());
                } else {
                    self.state.lock().condemn(&keys);
                    if !self.holds(&Header::Expire { term, as_of, keys }).await {
                        return;
                    }
                    count.note_expiry(tick, host.now());
                }
                let is_due = self.state.lock().checks.first().is_some_and(|&(at, _)| at <= now);
                if is_due && trial.is_none() {
                    pause = Duration::ZERO;
                }
            }
            // Renewals are confirmed during a trial, or a slow one would cost this node its term.
            tokio::select! {
                biased;
                Some(took) = OptionFuture::from(trial.as_mut()) => {
                    let Some(took) = took else { return };
                    count.trials.push(took);
                    trial = None;
                }
                _ = host.timeout(pause, self.pending_reports.urgent.notified()) => {}
            }
        }
    }

    /// A barrier may pass while nothing can commit. So an expiry with no keys is tried first. This
    /// says how long after the `tick` it was committed.
    async fn trial(
        &self,
        term: u64,
        as_of: Position,
        tick: Instant,
        pause: Duration,
    ) -> Option<Duration> {
        let host = self.context.host();
        host.sleep(pause).await;
        let held = self.holds(&Header::Expire { term, as_of, keys: Vec::new() }).await;
        held.then(|| host.now() - tick)
    }

    async fn barrier(&self) -> Option<Position> {
        let patience = PATIENCE + self.state.lock().slack();
        let view = self.context.host().timeout(patience, self.context.barrier()).await;
        Some(view.ok()?.ok()?.position())
    }
}

/// For how long an expiry leader has been able to hear and to commit.
///
/// A break is an outage, a stall, or else the log is slow. Only a trial can tell the last two apart,
/// so it is excused at once, and taken for a stall later, but before anything expires.
struct Count {
    /// The start of its term, or the end of the last outage.
    alert_since: Instant,
    counted_until: Instant,
    last_tick: Instant,
    last_answer: Instant,
    log_leader: NodeId,
    /// There has been a break since `counted_until`.
    is_broken: bool,
    /// And the log has refused work, which a slow one does not, or has long been silent.
    is_outage: bool,
    /// Since the last outage or stall.
    longest_break: Option<Duration>,
    /// The end of the last break that was counted. The tick after one is late too, and is not.
    last_break: Instant,
    /// How long each has taken, since something became overdue.
    trials: Vec<Duration>,
}

impl Count {
    fn new(log_leader: NodeId, now: Instant) -> Self {
        Self {
            alert_since: now,
            counted_until: now,
            last_tick: now,
            last_answer: now,
            log_leader,
            is_broken: false,
            is_outage: false,
            longest_break: None,
            last_break: now,
            trials: Vec::new(),
        }
    }

    fn note_answer(&mut self, now: Instant) {
        self.is_outage |= now - replace(&mut self.last_answer, now) > OUTAGE;
    }

    fn note_expiry(&mut self, tick: Instant, now: Instant) {
        self.note_answer(now);
        // While every tick has an expiry, only these show that the log is quick again.
        if let Some(took) = self.trials.last_mut() {
            *took = (*took).min(now - tick);
        }
    }

    fn go_on(&mut self, state: &mut State, log_leader: NodeId, now: Instant) {
        let uncounted = now - replace(&mut self.counted_until, now);
        let was_broken = take(&mut self.is_broken) || uncounted > GAP_MAX;
        let was_failover = replace(&mut self.log_leader, log_leader) != log_leader && was_broken;
        if take(&mut self.is_outage) || was_failover {
            (self.alert_since, self.longest_break) = (now, None);
            state.forget_breaks();
        } else if was_broken {
            let is_new = now - self.last_break > GAP_MAX;
            if is_new {
                self.last_break = now;
            }
            state.excuse(uncounted, is_new, now);
            self.longest_break = Some(self.longest_break.unwrap_or(GAP_MAX).max(uncounted));
        }
        if let Some(&commit) = self.trials.iter().min()
            && self.longest_break.take_if(|it| *it > STALL_COMMITS * commit).is_some()
        {
            state.excuse_stall();
        }
    }

    /// One slow trial may have met an outage. Only two show that the log is slow.
    fn needs_trial(&self) -> bool {
        self.trials.len() < if self.longest_break.is_some() { 2 } else { 1 }
    }
}

impl State {
    pub(super) fn note_lag(&mut self, lag: Duration) {
        self.lag = lag.min(LAG_MAX).max(self.lag * 19 / 20);
    }

    /// A term that is soon over may have been ended only for being slow, so it counts as lag.
    pub(super) fn begin_term(&mut self, term: Term, now: Instant) {
        if self.term.expiry_leader.is_some() && now - self.term_began < OUTAGE {
            self.note_lag(self.lag.max(LAG_USUAL) + LAG_USUAL);
        }
        (self.term, self.term_began) = (term, now);
    }

    /// How much longer everything may take while the log is slow. Another leader would be no
    /// quicker, and each new term gives every watch its full timeout anew.
    pub(super) fn slack(&self) -> Duration {
        4 * self.lag.saturating_sub(LAG_USUAL)
    }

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
        let watched = self.watched.get(&key)?;
        Some(watched.renewed.max(watched.excused_until).max(alert_since) + watched.timeout)
    }

    /// The first break in a client's silence gives it its full timeout anew. Later ones give it only
    /// their length, or else nothing would expire while the disks are slow. After many, they give
    /// only what exceeds [`GAP_MAX`], since on a busy log nearly every tick is one.
    fn excuse(&mut self, uncounted: Duration, is_new: bool, now: Instant) {
        for Watched { excused_until, stalled_until, breaks, .. } in self.watched.values_mut() {
            *breaks = breaks.saturating_add(is_new.into());
            let counted = if *breaks <= STALL_BREAKS_MAX { CHECK_INTERVAL } else { GAP_MAX };
            let length = uncounted.saturating_sub(counted);
            for (until, breaks_max) in [(excused_until, 1), (stalled_until, STALL_BREAKS_MAX)] {
                *until = if *breaks <= breaks_max { now } else { now.min(*until + length) };
            }
        }
    }

    fn excuse_stall(&mut self) {
        self.watched.values_mut().for_each(|watched| watched.excused_until = watched.stalled_until);
    }

    fn forget_breaks(&mut self) {
        self.watched.values_mut().for_each(|watched| watched.breaks = 0);
    }

    /// An entry may have no room for all of them. The time that it takes must not save the rest.
    fn condemn(&mut self, keys: &[Key]) {
        for &key in keys {
            self.watched.entry(key).and_modify(|watched| {
                (watched.stalled_until, watched.breaks) = (watched.excused_until, u32::MAX);
            });
        }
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
                self.checks.remove(&(replace(&mut watched.check_at, end), key));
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
