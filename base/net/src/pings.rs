//! Finds peers that have fallen silent, with as few packets and wake-ups as will do.
//!
//! A pong proves both directions, so a one-way cut shows too. So does a reply, and a link whose calls
//! are all answered needs no ping. After any other message the peer is pinged, but that is put off
//! for as long as something comes from it in each tick. A thin stream of replies or records would be
//! followed by a ping each time, and so by none. A peer that was lately asked about, sent routine
//! messages or is waited for exchanges one ping a second. The rest get none: their links are
//! *dormant*, and cost a tick nothing.

use std::mem::{replace, take};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use stratum_host::Instant;
use stratum_types::{Incarnation, NodeId};

use crate::calls::CallId;
use crate::frame::Envelope;
use crate::health::Vitals;
use crate::link::Link;
use crate::pace::{IDLE_TICKS_SLOW, Lateness, TICKS_TO_LATE};
use crate::silence::{SilenceTimeout, TICKS_TO_SILENT};
use crate::strand::{STRANDS, Strand};
use crate::{Health, Peers};

pub(crate) const TICK: Duration = Duration::from_millis(50);
pub(crate) const IDLE_TICK: Duration = Duration::from_secs(1);
/// A watch ends this long after the last question, so that former peers do not add up.
const IDLE_TICKS_WATCHED: u32 = 15;
/// With this many left, whoever waits for news is woken, and renews the watch by asking again.
const IDLE_TICKS_OF_NOTICE: u32 = 2;
const IDLE_TICKS_AFTER_ROUTINE: u32 = 3;
/// A peer that is gone is looked for ever more seldom, down to this. One that comes back calls those
/// that it works with, and so does not wait to be found.
const IDLE_TICKS_TO_REDIAL_MAX: u32 = 8;
/// One reply in so many counts as a streamed message, so that a caller who never rests is soon missed.
const REPLIES_FOR_A_MESSAGE: u32 = 4;
/// In a stream with fewer messages for each idle tick, a tick with none is no sign of anything.
const STEADY_MESSAGES_MIN: u32 = (IDLE_TICK.as_millis() / TICK.as_millis()) as u32;

pub(crate) type Pong = (Incarnation, bool, [Option<CallId>; STRANDS]);

/// What has passed on a link since its last tick. It is on every message's path, so it has no lock.
#[derive(Default)]
pub(crate) struct Traffic {
    /// Messages and requests that were sent, less the replies that came.
    unconfirmed: AtomicU32,
    replies_sent: AtomicU32,
    /// Since the last idle tick, and whether the stream was steady before that.
    streamed: AtomicU32,
    was_steady: AtomicBool,
    was_heard: AtomicBool,
}

impl Traffic {
    /// Says whether all that was sent before is confirmed.
    pub fn note_sent(&self) -> bool {
        self.unconfirmed.fetch_add(1, Relaxed) == 0
    }

    /// Says whether this one counts as a message.
    pub fn note_reply_sent(&self) -> bool {
        self.replies_sent.fetch_add(1, Relaxed).is_multiple_of(REPLIES_FOR_A_MESSAGE)
            && self.note_streamed()
    }

    /// Says whether this one counts as a message.
    pub fn note_streamed(&self) -> bool {
        self.streamed.fetch_add(1, Relaxed) >= STEADY_MESSAGES_MIN || self.was_steady.load(Relaxed)
    }

    fn note_idle_tick(&self) {
        self.was_steady.store(self.streamed.swap(0, Relaxed) >= STEADY_MESSAGES_MIN, Relaxed);
    }

    pub fn note_reply_heard(&self) {
        let _ = self.unconfirmed.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
    }

    pub fn note_heard(&self) {
        self.was_heard.store(true, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct Pings {
    /// When the oldest ping that has no answer was sent, and the ticks since.
    unanswered: Option<(Instant, u32)>,
    pub last_sent: Option<Instant>,
    /// Whether a ping is due, and waits for the peer to go quiet.
    is_put_off: bool,
    /// How many more ticks it is pinged in while it is down, since it was last sent something.
    ticks_sought: u32,
    idle_ticks_gone: u32,
    /// When the peer last pinged this node.
    heard_at: Option<Instant>,
    /// The longest that a pong has lately taken. It fades.
    pub round_trip_max: Duration,
    timeout: SilenceTimeout,
    /// Since the last idle tick.
    lateness: Lateness,
    /// How many more idle ticks it counts as slow for, since it was not prompt.
    idle_ticks_slow: u32,
    /// How many more idle ticks it is watched for, since somebody asked about the node.
    idle_ticks_watched: u32,
    idle_ticks_briefly_watched: u32,
    /// How many more it is pinged for, after a routine message.
    idle_ticks_routine: u32,
}

impl Pings {
    pub fn is_watched(&self) -> bool {
        self.idle_ticks_watched > 0 || self.idle_ticks_briefly_watched > 0
    }

    pub fn renew_brief_watch(&mut self) {
        self.idle_ticks_briefly_watched = IDLE_TICKS_AFTER_ROUTINE;
    }

    pub fn renew_watch(&mut self) {
        self.idle_ticks_watched = IDLE_TICKS_WATCHED;
    }

    pub fn ticks_unanswered(&self) -> u32 {
        self.unanswered.map_or(0, |(_, ticks)| ticks)
    }

    pub fn unanswered_since(&self) -> Option<Instant> {
        self.unanswered.map(|(since, _)| since)
    }

    fn needs_idle_ticks(&self) -> bool {
        self.is_watched() || self.idle_ticks_routine > 0
    }

    fn send(&mut self, link: &Link, now: Instant) {
        self.unanswered.get_or_insert((now, 0));
        (self.last_sent, self.is_put_off) = (Some(now), false);
        link.ping();
    }
}

fn ticks_in(time: Duration) -> u32 {
    time.div_duration_f32(TICK) as u32
}

impl Vitals {
    pub fn is_pinged(&self) -> bool {
        self.needs_every_tick() || self.pings.needs_idle_ticks()
    }

    fn needs_every_tick(&self) -> bool {
        match self.health.is_down() {
            true => self.pings.ticks_sought > 0,
            false => self.pings.is_put_off || self.pings.unanswered.is_some(),
        }
    }

    fn tick(&mut self, link: &Link, now: Instant, pings_idle: bool) {
        let is_idle_due = pings_idle && self.is_idle_ping_due(now);
        let (pings, traffic) = (&mut self.pings, &link.traffic);
        link.is_hastened.store(false, Relaxed);
        let timeout = pings.timeout.ticks() + 2 * ticks_in(self.distance.round_trip());
        let is_used = traffic.unconfirmed.swap(0, Relaxed) > 0 || pings.is_put_off;
        let was_heard = traffic.was_heard.swap(false, Relaxed) && self.health.is_up();
        if let Some((_, ticks)) = &mut pings.unanswered {
            *ticks = ticks.saturating_add(1);
        }
        let is_due = match pings.unanswered {
            // A dial that gets no answer takes the pings with it when it runs out.
            _ if self.health == Health::Silent => {
                let sought = if is_used { 2 * TICKS_TO_SILENT } else { pings.ticks_sought };
                pings.ticks_sought = sought.saturating_sub(1);
                sought > 0
            }
            _ if self.health == Health::Gone => take(&mut pings.ticks_sought) > 0 || is_used,
            Some((_, ticks)) => ticks.is_multiple_of(timeout / 2),
            None => {
                pings.is_put_off = is_used;
                is_used && (pings_idle || !was_heard)
            }
        };
        // It may only be overloaded, as by all who ping it.
        let is_spared = self.health == Health::Silent
            && link.is_connected()
            && !pings.ticks_unanswered().is_multiple_of(TICKS_TO_SILENT);
        if is_due || is_idle_due {
            if pings.ticks_unanswered() >= timeout {
                link.reset();
                if !self.health.is_down() {
                    self.health = Health::Silent;
                }
            }
            if is_idle_due || !is_spared {
                pings.send(link, now);
            }
        }
    }

    fn is_idle_ping_due(&mut self, now: Instant) -> bool {
        let pings = &mut self.pings;
        let gone =
            if self.health == Health::Gone { pings.idle_ticks_gone.wrapping_add(1) } else { 0 };
        pings.idle_ticks_gone = gone;
        let is_needless = match self.health {
            // Of two nodes that watch each other, the one whose idle ticks come later need not ping.
            Health::Up => pings.heard_at.is_some_and(|then| now - then < IDLE_TICK * 9 / 20),
            Health::Gone => {
                !gone.is_power_of_two() && !gone.is_multiple_of(IDLE_TICKS_TO_REDIAL_MAX)
            }
            Health::Silent | Health::Unknown => false,
        };
        pings.needs_idle_ticks() && !is_needless
    }

    /// For each idle tick. A peer that does not answer is no sign that all is calm, so it has none.
    fn take_lateness(&mut self) -> Option<Lateness> {
        let Pings { lateness, idle_ticks_slow, .. } = &mut self.pings;
        let lateness = take(lateness);
        *idle_ticks_slow = match lateness {
            Lateness::Prompt => idle_ticks_slow.saturating_sub(1),
            _ => IDLE_TICKS_SLOW,
        };
        match idle_ticks_slow {
            0 => self.health.is_up().then_some(Lateness::Prompt),
            _ => Some(lateness.max(Lateness::LatelySlow)),
        }
    }
}

impl Link {
    pub fn is_dormant(&self) -> bool {
        !(self.vitals.lock().is_pinged() || self.is_hastened.load(Relaxed))
    }

    fn needs_every_tick(&self) -> bool {
        self.vitals.lock().needs_every_tick() || self.is_hastened.load(Relaxed)
    }
}

impl Peers {
    /// Pings `node`, which must then answer or be found silent. It is for whoever misses the reply to
    /// a [routine](crate::Message::IS_ROUTINE) request.
    pub fn probe(&self, node: NodeId) {
        let link = self.link(node);
        let (mut vitals, now) = (link.vitals.lock(), self.host().now());
        let pings = &mut vitals.pings;
        // Many calls may miss their replies at once.
        if pings.unanswered.is_none() || pings.last_sent.is_none_or(|then| now - then >= TICK) {
            pings.send(&link, now);
        }
        drop(vitals);
        self.hasten(&link);
    }

    pub(crate) fn note_use(&self, link: &Arc<Link>) {
        if link.traffic.note_sent() && !link.is_hastened.swap(true, Relaxed) {
            self.hasten(link);
        }
    }

    pub(crate) fn note_routine_use(&self, link: &Arc<Link>) {
        if replace(&mut link.vitals.lock().pings.idle_ticks_routine, IDLE_TICKS_AFTER_ROUTINE) == 0
        {
            self.rouse(link);
        }
    }

    /// A peer that pings may not be hearing us, so a ping that was put off goes with the pong.
    pub(crate) fn hear_ping(&self, link: &Link) {
        self.host().mark("net.pinged");
        self.pong(link);
        let (pings, now) = (&mut link.vitals.lock().pings, self.host().now());
        pings.heard_at = Some(now);
        if pings.is_put_off {
            pings.send(link, now);
        }
    }

    fn pong(&self, link: &Link) {
        let in_doubt = link.callee.lock().map(|callee| callee.last_in_doubt);
        let pong: Pong = (self.identity().incarnation, self.host().has_bad_disk(), in_doubt);
        link.post(Strand::CONTROL, Envelope::Pong, &pong);
    }

    /// For when a pong would say something new, since a peer that hears from us may not ping.
    pub(crate) fn announce_own_health(&self) {
        self.active_links().iter().filter(|link| link.seems_up()).for_each(|link| self.pong(link));
        self.announce_health_change();
    }

    pub(crate) fn hear_pong(&self, link: &Link, (incarnation, has_bad_disk, in_doubt): Pong) {
        let mut waited = None;
        self.update(link, |vitals| {
            let (now, pings) = (self.host().now(), &mut vitals.pings);
            let round_trip = vitals.distance.round_trip();
            if let Some((sent, ticks)) = pings.unanswered {
                waited = Some(now - sent);
                pings.timeout.note_pong(ticks, vitals.health == Health::Silent);
            }
            let (sent, ticks) = pings.unanswered.take().unwrap_or((now, 0));
            let ticks = ticks.saturating_sub(ticks_in(round_trip));
            pings.lateness = pings.lateness.max(match vitals.health {
                Health::Silent => Lateness::Returned,
                Health::Up | Health::Unknown if ticks >= TICKS_TO_LATE => Lateness::Late,
                _ => Lateness::Prompt,
            });
            if vitals.health != Health::Gone {
                let took = (now - sent).min(TICK * TICKS_TO_SILENT + round_trip);
                pings.round_trip_max = pings.round_trip_max.max(took);
            }
            vitals.health = Health::Up;
            (vitals.incarnation, vitals.has_bad_disk) = (Some(incarnation), has_bad_disk);
            vitals.leadership.forget_reports();
        });
        if let Some(waited) = waited {
            self.doubt_distance(link, waited);
        }
        self.reconsider_ticks();
        for strand in Strand::all() {
            if let Some(last) = in_doubt[strand.index()] {
                self.calls().abandon_up_to(link.node, strand, last);
            }
        }
    }

    pub(crate) async fn keep_ticking(self) {
        let (host, mut had_bad_disk, mut idle_ticks) = (self.host(), false, 0_u32);
        let mut next_idle_tick = host.now();
        loop {
            if replace(&mut had_bad_disk, host.has_bad_disk()) != had_bad_disk {
                self.announce_own_health();
            }
            let now = host.now();
            let is_idle_tick = now >= next_idle_tick;
            if is_idle_tick {
                (next_idle_tick, idle_ticks) =
                    (host.next_tick(IDLE_TICK), idle_ticks.wrapping_add(1));
                let lateness = |link: Arc<Link>| link.vitals.lock().take_lateness();
                let peers = Vec::from_iter(self.active_links().into_iter().filter_map(lateness));
                self.pace().lock().adjust(&peers);
                self.have_callees_pinged();
                self.review_usual_round_trip();
            }
            let stretch = self.pace().lock().stretch();
            let pings_idle = is_idle_tick && idle_ticks.is_multiple_of(stretch);
            for link in self.active_links() {
                self.update(&link, |vitals| vitals.tick(&link, now, pings_idle));
                self.look_at_leader(&link);
            }
            if is_idle_tick {
                self.introductions().note_idle_tick(stretch, pings_idle);
                self.age_watches();
            }
            self.until_next_tick(TICK * stretch, next_idle_tick).await;
        }
    }

    /// While no link needs every tick, there is none before the next idle one.
    async fn until_next_tick(&self, length: Duration, next_idle_tick: Instant) {
        let (host, mut due) = (self.host(), None);
        loop {
            let is_needed = self.active_links().iter().any(|link| link.needs_every_tick());
            due = is_needed.then(|| due.unwrap_or_else(|| host.now() + length));
            let end = due.unwrap_or(next_idle_tick);
            if host.timeout_at(end, self.until_ticks_change()).await.is_err() {
                return self.pace().lock().note_own_delay(host.now() - end);
            }
        }
    }

    /// Only a pong shows that a reply was lost, so a callee's own pings will not do.
    fn have_callees_pinged(&self) {
        for link in self.calls().callees().into_iter().map(|node| self.link(node)) {
            self.note_routine_use(&link);
            link.vitals.lock().pings.heard_at = None;
        }
    }

    fn age_watches(&self) {
        let mut is_notice_due = false;
        for link in self.active_links() {
            link.traffic.note_idle_tick();
            let pings = &mut link.vitals.lock().pings;
            pings.round_trip_max = crate::pace::faded(pings.round_trip_max);
            pings.timeout.note_idle_tick();
            pings.idle_ticks_routine = pings.idle_ticks_routine.saturating_sub(1);
            pings.idle_ticks_watched = pings.idle_ticks_watched.saturating_sub(1);
            pings.idle_ticks_briefly_watched = pings.idle_ticks_briefly_watched.saturating_sub(1);
            is_notice_due |= (1..=IDLE_TICKS_OF_NOTICE).contains(&pings.idle_ticks_watched);
        }
        if is_notice_due {
            self.announce_health_change();
        }
        self.set_dormant_links_aside();
    }
}
