//! Which server passes the next batch on to the others, when the log grows fast.
//!
//! The sequencer would otherwise send four copies, each down one connection. With the servers
//! taking turns it sends one, and each connection between two servers carries a quarter of the log.
//! That costs a hop, and lets any one server delay a commit. So it begins only once the direct
//! links are strained, and then lasts as long as the flood.
//!
//! A relay is only a piece of network, which may delay, repeat or lose a store like any other. It
//! cannot make one up, and each server answers the sequencer for itself. So it can cost only time.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_host::Instant;
use stratum_types::NodeId;

use crate::Settings;

/// The rate is taken over this long, so that one large write is not mistaken for a flood.
const PERIOD: Duration = Duration::from_millis(250);
/// Longer than a stall, after which the flood is at its worst.
const FLOOD_LASTS: Duration = Duration::from_secs(2);
/// Longer than a hiccup.
const STRAIN_TOLERATED: Duration = Duration::from_millis(100);
/// How long a server is not asked again, once it has held up a commit.
const DISGRACE: Duration = Duration::from_secs(5);

pub(super) struct Relays {
    period_bytes_min: u64,
    period_ends: Instant,
    period_bytes: u64,
    lag_min: Duration,
    strained_since: Option<Instant>,
    flood_ends: Instant,
    disgraced_until: BTreeMap<NodeId, Instant>,
    turn: usize,
}

impl Relays {
    pub fn new(settings: &Settings) -> Self {
        let bytes_per_second = settings.relay_above_bytes_per_second;
        Self {
            period_bytes_min: (bytes_per_second as f64 * PERIOD.as_secs_f64()) as u64,
            period_ends: Instant::default(),
            period_bytes: 0,
            lag_min: settings.relay_above_lag,
            strained_since: None,
            flood_ends: Instant::default(),
            disgraced_until: BTreeMap::new(),
            turn: 0,
        }
    }

    /// `lag` is how much longer the other servers take to answer than the sequencer's own.
    pub fn note_growth(&mut self, bytes: usize, lag: Duration, now: Instant) {
        if now >= self.period_ends {
            (self.period_ends, self.period_bytes) = (now + PERIOD, 0);
        }
        self.period_bytes += bytes as u64;
        self.strained_since = self.strained_since.or(Some(now)).filter(|_| lag >= self.lag_min);
        let is_strained = self.strained_since.is_some_and(|it| now - it >= STRAIN_TOLERATED);
        if self.period_bytes >= self.period_bytes_min && (is_strained || now < self.flood_ends) {
            self.flood_ends = now + FLOOD_LASTS;
        }
    }

    pub fn disgrace(&mut self, relay: NodeId, now: Instant) {
        self.disgraced_until.insert(relay, now + DISGRACE);
    }

    /// Those of `able` that are to take turns now. None, unless there is something to gain.
    pub fn among(&self, able: impl Iterator<Item = NodeId>, now: Instant) -> Vec<NodeId> {
        if now >= self.flood_ends {
            return Vec::new();
        }
        let is_disgraced =
            |node: &NodeId| self.disgraced_until.get(node).is_some_and(|it| now < *it);
        let team: Vec<NodeId> = able.filter(|node| !is_disgraced(node)).collect();
        if team.len() > 1 { team } else { Vec::new() }
    }

    pub fn next_of(&mut self, team: &[NodeId]) -> NodeId {
        self.turn += 1;
        team[self.turn % team.len()]
    }
}
