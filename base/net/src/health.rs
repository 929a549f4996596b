//! The one record of each peer's health. It is only ever a hint: it decides when to act, never what
//! is true.
//!
//! Sensors write it: [pings](crate::pings), refused dials, connections that time out, the peer's word
//! on its own disk, and [its followers' reports](crate::leaders). The rest of the node only reads it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stratum_host::Instant;
use stratum_types::{Incarnation, NodeId};

use crate::distance::Distance;
use crate::leaders::Leadership;
use crate::link::Link;
use crate::pings::{IDLE_TICK, Pings};
use crate::{Identity, Peers};

/// A way that stays blocked, and is used, times out again well within this.
const BLOCKAGE_MEMORY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Health {
    /// Not asked lately; the answer is half a second away at most.
    #[default]
    Unknown,
    Up,
    /// It is paused, cut off, or without power. That takes half a second to find, longer while many
    /// peers are late, and a fifth of a second for a [leader](Peers::follow).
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
    pub health: Health,
    pub incarnation: Option<Incarnation>,
    pub has_bad_disk: bool,
    /// When a connection to it last timed out, though it answered pings.
    blocked_at: Option<Instant>,
    pub pings: Pings,
    pub distance: Distance,
    pub leadership: Leadership,
}

impl Vitals {
    fn known(&self) -> (Health, Option<Incarnation>, bool) {
        (self.health, self.incarnation, self.has_bad_disk && self.health.is_up())
    }
}

impl Link {
    pub fn seems_up(&self) -> bool {
        self.vitals.lock().health.is_up()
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
        if vitals.pings.is_watched() { vitals.health } else { Health::Unknown }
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

    /// For work that can be refused. While many peers are late, it may bring only a few new ones,
    /// since connecting to a node and watching it costs far more than a call.
    pub fn admit_peer(&self, node: NodeId) -> bool {
        self.is_in_touch_with(node) || self.pace().lock().admit_new_peer()
    }

    pub(crate) fn is_in_touch_with(&self, node: NodeId) -> bool {
        self.existing_link(node).is_some_and(|link| !link.is_dormant())
    }

    /// How many times longer than usual a peer is given to answer just now, because of an overload.
    /// Whoever acts when a peer is late should wait as many times longer.
    pub fn slowdown(&self) -> u32 {
        self.pace().lock().stretch()
    }

    /// Watches `node` for little longer than this waits, unless it is down. That suits a caller who may
    /// meet every node of a large cluster in passing.
    pub async fn until_health(&self, node: NodeId, holds: fn(Health) -> bool) -> Health {
        let mut changes = self.health_changes();
        loop {
            let mut health = self.watch_for(node, Pings::renew_brief_watch).0;
            if health.is_down() || node == self.me() {
                health = self.health(node);
            }
            if holds(health) {
                return health;
            }
            let _ = self.host().timeout(IDLE_TICK, changes.changed()).await;
        }
    }

    fn watch(&self, node: NodeId) -> (Health, Option<Incarnation>, bool) {
        self.watch_for(node, Pings::renew_watch)
    }

    fn watch_for(
        &self,
        node: NodeId,
        renew: fn(&mut Pings),
    ) -> (Health, Option<Incarnation>, bool) {
        let link = self.link(node);
        let mut vitals = link.vitals.lock();
        let is_new = !vitals.pings.is_watched();
        if !vitals.is_pinged() {
            // What was known may be hours old.
            (vitals.health, vitals.pings) = Default::default();
        }
        renew(&mut vitals.pings);
        let known = vitals.known();
        drop(vitals);
        if is_new {
            self.probe(node);
        }
        known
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

    pub(crate) fn found_blocked(&self, link: &Link) {
        if link.seems_up() {
            tracing::warn!(
                "{} answers pings but takes no data; check the MTU and firewalls",
                link.node
            );
            link.vitals.lock().blocked_at = Some(self.host().now());
        }
    }

    pub(crate) fn found_gone(&self, link: &Link) {
        self.host().mark("net.dial_refused");
        self.update(link, |vitals| vitals.health = Health::Gone);
    }

    /// Every change to the record goes through here, so that those who watch it are told.
    pub(crate) fn update(&self, link: &Link, change: impl FnOnce(&mut Vitals)) {
        let mut vitals = link.vitals.lock();
        let before = vitals.known();
        change(&mut vitals);
        let after = vitals.known();
        if !vitals.pings.is_watched() {
            return;
        }
        drop(vitals);
        if before != after {
            let disk = if after.2 { ", with a bad disk" } else { "" };
            tracing::info!("{} is {:?}{disk}", link.node, after.0);
            self.announce_health_change();
        }
        if after.0.is_down() && !before.0.is_down() && !self.pace().lock().is_stretched() {
            self.look_again_at_the_lost(link.node);
        }
    }

    /// Losses are about to be added up, and a quiet link may not have noticed a return.
    fn look_again_at_the_lost(&self, latest: NodeId) {
        let is_lost =
            |link: &&Arc<Link>| link.node != latest && self.health_if_watched(link.node).is_down();
        // A zone is found down node by node, and once a tick is enough for each.
        let is_sought = |link: &Link| self.is_cluster_large() && link.is_hastened.load(Relaxed);
        for link in self.active_links().iter().filter(|it| !is_sought(it)).filter(is_lost) {
            self.note_use(link);
            link.ping();
        }
    }
}
