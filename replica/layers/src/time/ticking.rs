//! The layer's work on each node: polling the clocks, and proposing ticks when they are needed.

use std::time::Duration;

use stratum_host::Instant;
use stratum_stack::Position;

use super::vote::Polled;
use super::{Header, Time, UNCERTAINTY_NEGLIGIBLE, poll};

/// How late the leader proposes a tick, so that timers which are close together share one.
const LEADER_DELAY: Duration = Duration::from_millis(10);
/// How late any other replica does, in case the leader has not.
pub(super) const FALLBACK_DELAY: Duration = Duration::from_millis(500);
/// The leader dates entries no more often. Meanwhile some write may bring a reading that does.
const DATING_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const DISPUTED_PAUSE: Duration = Duration::from_millis(125);
const HASTY_PAUSE: Duration = Duration::from_millis(20);
/// So that this many shards together trickle no faster than one job.
const SHARDS_ON_A_DISK: usize = 16;
/// For [added](super::Added) data. All of the shard's timers wait meanwhile.
const REST_MAX: Duration = Duration::from_secs(10);
/// A timer may be set for any time at all, and a sleep may not.
const SLEEP_MAX: Duration = Duration::from_secs(3600);

/// Why the log wants a new reading, though no timer is due.
#[derive(Clone, Copy, PartialEq)]
enum Want {
    /// This node's last poll does not fit the lead.
    Pause,
    Resume,
    /// Of the entry at that position.
    Date(Position),
    /// A date is far ahead, and a poll that is sure would narrow it.
    Narrow,
}

impl Time {
    pub(super) fn leads(&self) -> bool {
        self.context.log().members().leader == self.context.me()
    }

    pub(super) fn tick(&self) -> Header {
        if self.sends_readings() { Header::ReadAndTick(self.reading()) } else { self.legacy_tick() }
    }

    /// How long it is until this node should propose a tick, if it ever should. That goes by its steady
    /// clock, which is never stamped.
    fn until_tick(&self) -> Option<Duration> {
        let (leads, sends_readings) = (self.leads(), self.sends_readings());
        let (state, instant) = (self.state.lock(), self.context.host().now());
        let now = if sends_readings {
            let wall = state.clock.reading().earliest + state.clock.age(instant)?;
            state.log.lead.time_at(wall)
        } else {
            state.legacy.clock.estimate(instant)?
        };
        let due = state.timers.first()?.0;
        // Waking when it is due shows whether this node has come to lead meanwhile.
        let on_time = due + LEADER_DELAY > now;
        Some(due + if leads || on_time { LEADER_DELAY } else { FALLBACK_DELAY } - now)
    }

    pub(super) async fn keep_ticking(&self) {
        let host = self.context.host();
        loop {
            match self.until_tick() {
                None => self.rescheduled.notified().await,
                Some(Duration::ZERO) => {
                    let added = std::mem::take(&mut self.state.lock().added) * SHARDS_ON_A_DISK;
                    if added > 0 {
                        let rest = self.context.quota().pause_after(added, host.now());
                        host.sleep(rest.min(REST_MAX)).await;
                    } else if self.poll_anew().await.is_err()
                        || (self.until_tick() == Some(Duration::ZERO)
                            && self.context.propose(&self.tick()).await.is_err())
                    {
                        host.sleep(RETRY_PAUSE).await;
                    }
                }
                Some(wait) => {
                    let _ = host.timeout(wait.min(SLEEP_MAX), self.rescheduled.notified()).await;
                }
            }
        }
    }

    fn want(&self) -> Option<Want> {
        let sends_readings = self.sends_readings();
        let state = self.state.lock();
        let (reading, lead) = (state.clock.reading(), state.log.lead);
        match state.dates.awaited() {
            _ if !sends_readings => None,
            _ if lead.is_paused => Some(Want::Resume),
            _ if reading.asks_for_pause && lead.counts(reading) => Some(Want::Pause),
            Some(position) => Some(Want::Date(position)),
            None => state
                .dates
                .reach_past(state.log.now + UNCERTAINTY_NEGLIGIBLE)
                .then_some(Want::Narrow),
        }
    }

    /// Any entry may bring the reading that is wanted. This sends one if none does.
    pub(super) async fn keep_supplying_readings(&self) {
        let (host, mut next_dating) = (self.context.host(), Instant::default());
        loop {
            let Some(want) = self.want() else {
                self.reading_wanted.notified().await;
                continue;
            };
            let delay = match want {
                Want::Pause | Want::Resume => LEADER_DELAY,
                Want::Date(_) => LEADER_DELAY.max(next_dating.max(host.now()) - host.now()),
                Want::Narrow => FALLBACK_DELAY,
            };
            let is_first = self.leads() || want == Want::Pause;
            host.sleep(delay + if is_first { Duration::ZERO } else { FALLBACK_DELAY }).await;
            next_dating = host.now() + DATING_INTERVAL;
            if self.want() != Some(want) {
                continue;
            }
            let is_useful = self.poll_anew().await.is_ok() && {
                let clock = &self.state.lock().clock;
                if want == Want::Narrow { clock.is_sure() } else { clock.is_known() }
            };
            if !is_useful || self.context.propose(&Header::Read(self.reading())).await.is_err() {
                host.sleep(RETRY_PAUSE).await;
            }
        }
    }

    pub(super) async fn keep_reading_wall_clocks(&self) {
        let (host, mut pause) = (self.context.host(), RETRY_PAUSE);
        let mut took = Duration::ZERO;
        loop {
            let (members, began) = (self.context.log().members(), host.in_order(host.now()));
            let log = {
                let state = &mut *self.state.lock();
                state.polls_begun += 1;
                state.log
            };
            let polled = poll::poll(self.context.peers(), &members, took).await;
            took = host.now() - began;
            let is_cut_off = matches!(polled, Polled::CutOff);
            let (number, is_set, is_disputed) = {
                let (state, span) = (&mut *self.state.lock(), (began, host.now()));
                let is_alone = members.replicas.len().max(members.servers.len()) == 1;
                state.legacy.clock.follow_poll(polled.clone(), span, log.now, is_alone);
                state.clock.follow_poll(polled, span, log, is_alone);
                if state.log.now != log.now && state.clock.lags(state.log) {
                    self.poll_wanted.notify_one();
                }
                (state.polls_begun, state.clock.is_set(), state.clock.is_disputed())
            };
            self.polled.send_replace((number, is_cut_off));
            self.rescheduled.notify_one();
            self.reading_wanted.notify_one();
            if is_disputed {
                // Timers that a slow clock has delayed are due as soon as it is outvoted.
                let _ = host.timeout(DISPUTED_PAUSE, self.poll_wanted.notified()).await;
            } else if is_set {
                self.poll_wanted.notified().await;
            } else {
                // Commands that wait for it cut the pause short.
                host.sleep(HASTY_PAUSE).await;
                let _ = host.timeout(pause, self.poll_wanted.notified()).await;
                pause = (pause * 2).min(FALLBACK_DELAY);
            }
        }
    }
}
