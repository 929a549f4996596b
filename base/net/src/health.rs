//! Who answers. It is only ever a hint: it decides when to act, never what is true.
//!
//! A node pings the peers that it is sending to often, those that it has lately asked about, sent
//! routine messages or is waiting for rarely, and the rest never: their links are *dormant*, and
//! cost a tick nothing. A pong proves both directions, so a one-way cut shows too.

use std::mem::{replace, take};
use std::sync::Arc;
use std::time::Duration;

use stratum_host::Instant;
use stratum_types::{Incarnation, NodeId};

use crate::link::Link;
use crate::pace::{IDLE_TICKS_SLOW, Lateness, TICKS_TO_LATE};
use crate::{Identity, Peers};

const TICK: Duration = Duration::from_millis(100);
/// Silence is counted in our own ticks, not in time, so that a node which was itself paused or
/// starved does not blame its peers.
const TICKS_TO_SILENT: u32 = 5;
const TICKS_TO_IDLE: u32 = 10;
const IDLE_TICK: Duration = Duration::from_secs(1);
/// A watch ends this long after the last question, so that former peers do not add up.
const IDLE_TICKS_WATCHED: u32 = 15;
/// With this many left, whoever waits for news is woken, and renews the watch by asking again.
const IDLE_TICKS_OF_NOTICE: u32 = 2;
const IDLE_TICKS_AFTER_ROUTINE: u32 = 3;
/// A way that stays blocked, and is used, times out again well within this.
const BLOCKAGE_MEMORY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Health {
    /// Not asked lately; the answer is half a second away at most.
    #[default]
    Unknown,
    Up,
    /// It has not answered for half a second, or for longer while many peers are late: it is
    /// paused, cut off, or without power.
    Silent,
    /// Nothing listens at its address, or it hung up on us as a dying process does.
    Gone,
}

impl Health {
    pub fn is_up(self) -> bool {
        self == Health::Up
    }

    pub fn is_down(self) -> bool {
        matches!(self, Health::Silent | Health::Gone)
    }
}

#[derive(Default)]
pub(crate) struct Vitals {
    health: Health,
    incarnation: Option<Incarnation>,
    has_bad_disk: bool,
    /// When a connection to it last timed out, though it answered pings.
    blocked_at: Option<Instant>,
    ticks_unanswered: u32,
    /// Since the last idle tick.
    lateness: Lateness,
    /// How many more idle ticks it counts as slow for, since it was not prompt.
    idle_ticks_slow: u32,
    /// How many more ticks the link counts as busy, after its last message.
    ticks_busy: u32,
    /// Whether the next tick is to ping it, however quiet the link is.
    is_probed: bool,
    /// How many more idle ticks it is watched for, since somebody asked about the node.
    idle_ticks_watched: u32,
    /// How many more it is pinged for, after a routine message.
    idle_ticks_routine: u32,
}

impl Vitals {
    fn known(&self) -> (Health, Option<Incarnation>, bool) {
        (self.health, self.incarnation, self.has_bad_disk && self.health.is_up())
    }

    /// For each idle tick. A peer that does not answer is no sign that all is calm, so it has none.
    fn take_lateness(&mut self) -> Option<Lateness> {
        let lateness = take(&mut self.lateness);
        self.idle_ticks_slow = match lateness {
            Lateness::Prompt => self.idle_ticks_slow.saturating_sub(1),
            _ => IDLE_TICKS_SLOW,
        };
        match self.idle_ticks_slow {
            0 => self.health.is_up().then_some(Lateness::Prompt),
            _ => Some(lateness.max(Lateness::LatelySlow)),
        }
    }

    fn is_watched(&self) -> bool {
        self.idle_ticks_watched > 0
    }

    fn needs_idle_ticks(&self) -> bool {
        self.is_watched() || self.idle_ticks_routine > 0
    }

    fn needs_every_tick(&self) -> bool {
        self.ticks_busy > 0
            || self.is_probed
            || (self.ticks_unanswered > 0 && !self.health.is_down())
    }
}

impl Link {
    pub fn seems_up(&self) -> bool {
        self.vitals.lock().health.is_up()
    }

    pub fn is_dormant(&self) -> bool {
        let vitals = self.vitals.lock();
        !(vitals.needs_every_tick() || vitals.needs_idle_ticks() || self.is_marked_used())
    }
}

impl Peers {
    /// Asking about a node starts watching it. To go on watching, ask again at each of the
    /// [`health_changes`](Self::health_changes).
    pub fn health(&self, node: NodeId) -> Health {
        if node == self.me() { Health::Up } else { self.watch(node).0 }
    }

    /// Starts no watch, so it may be asked about every node of a large cluster.
    pub fn health_if_watched(&self, node: NodeId) -> Health {
        if node == self.me() {
            return Health::Up;
        }
        let Some(link) = self.existing_link(node) else { return Health::Unknown };
        let vitals = link.vitals.lock();
        if vitals.is_watched() { vitals.health } else { Health::Unknown }
    }

    /// The incarnation in which `node` last answered. It may have ended since.
    pub fn incarnation(&self, node: NodeId) -> Option<Incarnation> {
        if node == self.me() { Some(self.identity().incarnation) } else { self.watch(node).1 }
    }

    /// Whether `node` is up, and says that its disk hangs or refuses writes.
    pub fn has_bad_disk(&self, node: NodeId) -> bool {
        if node == self.me() { self.host().has_bad_disk() } else { self.watch(node).2 }
    }

    /// Whether `node` has lately taken nothing on some connection for seconds, while it answered
    /// pings. So it is when only large packets are lost, and not when the way is merely slow.
    pub fn is_blocked(&self, node: NodeId) -> bool {
        let blocked_at = self.existing_link(node).and_then(|link| link.vitals.lock().blocked_at);
        blocked_at.is_some_and(|then| self.host().now() - then < BLOCKAGE_MEMORY)
    }

    pub(crate) fn found_blocked(&self, link: &Link) {
        if link.seems_up() {
            tracing::warn!(
                "{} answers pings but takes no data; check the MTU and firewalls",
                link.node
            );
            link.vitals.lock().blocked_at = Some(self.host().now());
        }
    }

    fn watch(&self, node: NodeId) -> (Health, Option<Incarnation>, bool) {
        let link = self.link(node);
        let mut vitals = link.vitals.lock();
        let is_new = !vitals.is_watched();
        if is_new && !vitals.needs_every_tick() && !vitals.needs_idle_ticks() {
            vitals.health = Health::Unknown; // what was known may be hours old
        }
        vitals.idle_ticks_watched = IDLE_TICKS_WATCHED;
        let known = vitals.known();
        drop(vitals);
        if is_new {
            self.probe(node);
            link.ping();
        }
        known
    }

    /// For work that can be refused. While many peers are late, it may bring only a few new ones,
    /// since connecting to a node and watching it costs far more than a call.
    pub fn admit_peer(&self, node: NodeId) -> bool {
        self.existing_link(node).is_some_and(|link| !link.is_dormant())
            || self.pace().lock().admit_new_peer()
    }

    /// Has `node` pinged at the next tick, and then until it answers or is found silent. It is for
    /// whoever misses the reply to a [routine](crate::Message::IS_ROUTINE) request.
    pub fn probe(&self, node: NodeId) {
        let link = self.link(node);
        link.vitals.lock().is_probed = true;
        self.hasten(&link);
    }

    pub(crate) fn note_routine_use(&self, link: &Arc<Link>) {
        if replace(&mut link.vitals.lock().idle_ticks_routine, IDLE_TICKS_AFTER_ROUTINE) == 0 {
            self.rouse(link);
        }
    }

    /// Whether another process with the caller's ID is up at another address.
    pub(crate) fn answers_elsewhere(&self, caller: &Identity) -> bool {
        if caller.node == self.me() {
            return true;
        }
        let link = self.link(caller.node);
        // What we know may be old. If so, the caller's next attempt will find it corrected.
        self.note_use(&link);
        let vitals = link.vitals.lock();
        vitals.health.is_up()
            && vitals.incarnation != Some(caller.incarnation)
            && self.address(caller.node).as_ref() != Some(&caller.address)
    }

    pub(crate) fn found_up(&self, link: &Link, incarnation: Incarnation, has_bad_disk: bool) {
        self.update(link, |vitals| {
            vitals.lateness = vitals.lateness.max(match vitals.health {
                Health::Silent => Lateness::Returned,
                Health::Up | Health::Unknown if vitals.ticks_unanswered >= TICKS_TO_LATE => {
                    Lateness::Late
                }
                _ => Lateness::Prompt,
            });
            vitals.health = Health::Up;
            vitals.incarnation = Some(incarnation);
            vitals.has_bad_disk = has_bad_disk;
            vitals.ticks_unanswered = 0;
        });
    }

    pub(crate) fn found_gone(&self, link: &Link) {
        self.update(link, |vitals| vitals.health = Health::Gone);
    }

    fn update(&self, link: &Link, change: impl FnOnce(&mut Vitals)) {
        let mut vitals = link.vitals.lock();
        let before = vitals.known();
        change(&mut vitals);
        let after = vitals.known();
        if !vitals.is_watched() {
            return;
        }
        drop(vitals);
        if before != after {
            let disk = if after.2 { ", with a bad disk" } else { "" };
            tracing::info!("{} is {:?}{disk}", link.node, after.0);
            self.announce_health_change();
        }
        if after.0.is_down() && !before.0.is_down() && !self.pace().lock().is_stretched() {
            self.look_again_at_the_lost();
        }
    }

    /// Losses are about to be added up, and a quiet link may not have noticed a return.
    fn look_again_at_the_lost(&self) {
        let is_lost = |link: &&Arc<Link>| self.health_if_watched(link.node).is_down();
        for link in self.active_links().iter().filter(is_lost) {
            self.note_use(link);
            link.ping();
        }
    }

    pub(crate) async fn watch_health(self) {
        let (mut next_idle_tick, mut had_bad_disk) = (self.host().now(), false);
        let mut idle_ticks = 0_u32;
        loop {
            if replace(&mut had_bad_disk, self.host().has_bad_disk()) != had_bad_disk {
                self.announce_health_change();
            }
            let idle_tick = self.host().now() >= next_idle_tick;
            if idle_tick {
                next_idle_tick = self.host().now() + IDLE_TICK;
                idle_ticks = idle_ticks.wrapping_add(1);
                let lateness = |link: Arc<Link>| link.vitals.lock().take_lateness();
                let peers = Vec::from_iter(self.active_links().into_iter().filter_map(lateness));
                self.pace().lock().adjust(&peers);
            }
            let stretch = self.pace().lock().stretch();
            let pings_idle = idle_tick && idle_ticks.is_multiple_of(stretch);
            self.active_links().iter().for_each(|link| self.tick(link, pings_idle));
            if idle_tick {
                self.age_watches();
            }
            self.host().sleep(TICK * stretch).await;
            if !self.active_links().iter().any(|link| link.vitals.lock().needs_every_tick()) {
                let rest = next_idle_tick - self.host().now();
                let _ = self.host().timeout(rest, self.until_used()).await;
            }
        }
    }

    fn age_watches(&self) {
        // Only pings show that a reply was lost, or that the callee is.
        self.calls().callees().into_iter().for_each(|node| self.note_routine_use(&self.link(node)));
        let mut is_notice_due = false;
        for link in self.active_links() {
            let mut vitals = link.vitals.lock();
            vitals.idle_ticks_routine = vitals.idle_ticks_routine.saturating_sub(1);
            vitals.idle_ticks_watched = vitals.idle_ticks_watched.saturating_sub(1);
            is_notice_due |= (1..=IDLE_TICKS_OF_NOTICE).contains(&vitals.idle_ticks_watched);
        }
        if is_notice_due {
            self.announce_health_change();
        }
        self.set_dormant_links_aside();
    }

    fn tick(&self, link: &Link, pings_idle: bool) {
        self.update(link, |vitals| {
            let busy = if link.take_use() { TICKS_TO_IDLE } else { vitals.ticks_busy };
            vitals.ticks_busy = busy.saturating_sub(1);
            if !(vitals.needs_every_tick() || (pings_idle && vitals.needs_idle_ticks())) {
                return;
            }
            vitals.is_probed = false;
            if vitals.ticks_unanswered < TICKS_TO_SILENT {
                vitals.ticks_unanswered += 1;
            } else {
                link.reset();
                if !vitals.health.is_down() {
                    vitals.health = Health::Silent;
                }
            }
            link.ping();
        });
    }
}
