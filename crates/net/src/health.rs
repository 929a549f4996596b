//! Who answers. It is only ever a hint: it decides when to act, never what is true.
//!
//! A node pings just the peers that it deals with, often while it talks to them and rarely when
//! idle. A pong proves both directions, so a one-way cut shows too.

use std::time::Duration;

use stratum_types::{Incarnation, NodeId};

use crate::frame::Envelope;
use crate::link::Link;
use crate::{Lane, Peers};

const TICK: Duration = Duration::from_millis(100);
/// Silence is counted in our own ticks, not in time, so that a node which was itself paused or
/// starved does not blame its peers.
const TICKS_TO_SILENT: u32 = 5;
const TICKS_TO_IDLE: u32 = 10;
const IDLE_TICK: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Health {
    /// Not asked before; the answer is half a second away at most.
    #[default]
    Unknown,
    Up,
    /// It has not answered for half a second: paused, cut off, or without power.
    Silent,
    /// Nothing listens at its address.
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
    ticks_unanswered: u32,
}

impl Peers {
    /// Asking about a node starts watching it.
    pub fn health(&self, node: NodeId) -> Health {
        if node == self.me() { Health::Up } else { self.link(node).vitals.lock().health }
    }

    /// The life in which `node` last answered. It may have ended since.
    pub fn incarnation(&self, node: NodeId) -> Option<Incarnation> {
        if node == self.me() {
            return Some(self.identity().incarnation);
        }
        self.link(node).vitals.lock().incarnation
    }

    pub(crate) fn found_up(&self, link: &Link, incarnation: Incarnation) {
        self.update(link, |vitals| {
            *vitals =
                Vitals { health: Health::Up, incarnation: Some(incarnation), ticks_unanswered: 0 };
        });
    }

    pub(crate) fn found_gone(&self, link: &Link) {
        self.update(link, |vitals| vitals.health = Health::Gone);
    }

    fn update(&self, link: &Link, change: impl FnOnce(&mut Vitals)) {
        let mut vitals = link.vitals.lock();
        let before = (vitals.health, vitals.incarnation);
        change(&mut vitals);
        let after = (vitals.health, vitals.incarnation);
        drop(vitals);
        if before != after {
            tracing::info!("{} is {:?}", link.node, after.0);
            self.announce_health_change();
        }
    }

    pub(crate) async fn watch_health(self) {
        let mut quiet_ticks = 0;
        loop {
            self.host().sleep(TICK).await;
            let awaited = self.links().iter().any(|link| {
                let vitals = link.vitals.lock();
                vitals.ticks_unanswered > 0 && !vitals.health.is_down()
            });
            quiet_ticks = if self.take_activity() || awaited { 0 } else { quiet_ticks + 1 };
            if quiet_ticks >= TICKS_TO_IDLE {
                quiet_ticks = TICKS_TO_IDLE;
                let _ = self.host().timeout(IDLE_TICK, self.until_active()).await;
            }
            self.links().iter().for_each(|link| self.ping(link));
        }
    }

    fn ping(&self, link: &Link) {
        self.update(link, |vitals| {
            if vitals.ticks_unanswered == TICKS_TO_SILENT {
                vitals.ticks_unanswered = 0;
                if !vitals.health.is_down() {
                    vitals.health = Health::Silent;
                }
                link.reset();
            }
            vitals.ticks_unanswered += 1;
        });
        link.post(Lane::Control, Envelope::Ping, &());
    }
}
