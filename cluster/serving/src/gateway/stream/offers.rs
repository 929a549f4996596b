//! Which replica a gateway takes.
//!
//! Gateways prefer their own zone, and otherwise all ask in one order, the leader first. A replica
//! takes them until it is busy. So as few replicas serve reads as the load needs, and the others run
//! no read rounds.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_net::{Message, Peers, Request};
use stratum_stack::Database;
use stratum_types::{LogId, NodeId};

use super::delay::Motive;
use crate::Served;

/// A replica takes further gateways up to so many calls a second, which are about half a core's work.
const TAKEN_RATE_MAX: u64 = 120_000;
/// Beyond this it sends one away each second, if another replica has room.
const KEPT_RATE_MAX: u64 = 180_000;
/// So many bytes of a batch count as one more call. A replica then takes gateways up to about 250 MB a second.
const BYTES_A_CALL: usize = 2 << 10;
const RATE_PERIOD: Duration = Duration::from_secs(1);

/// Is answered once the replica has passed a read barrier.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Inquiry {
    /// See [`Downstream::position`](super::Downstream::position).
    pub position: u64,
    pub calls_per_second: u64,
    pub motive: Motive,
    /// See [`Motive::delay_bound`].
    pub delay_bound: Duration,
}

impl Message for Inquiry {
    const NAME: &'static str = "serving.stream_inquiry";
}

impl Request for Inquiry {
    /// There is none from a replica that cannot serve, or that is too slow for a gateway with a choice.
    type Reply = Option<Offer>;
}

/// Whether a replica that has no room could serve a gateway all the same. One of 0.8.0 does not say.
#[derive(Serialize, Deserialize)]
pub(super) struct IsFit;

impl Message for IsFit {
    const NAME: &'static str = "serving.stream_is_fit";
}

impl Request for IsFit {
    type Reply = bool;
}

/// The greater is the better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Offer {
    /// Without that, the gateway must hang up on its clients.
    pub can_resume: bool,
    /// It is fit, and not busy.
    pub has_room: bool,
    pub is_quick: bool,
}

impl Offer {
    pub const BEST: Self = Self { can_resume: true, has_room: true, is_quick: true };
}

/// Counts calls by the second.
#[derive(Default)]
pub(super) struct Rate {
    since: Instant,
    calls: u64,
    per_second: u64,
    has_shed: bool,
}

impl Rate {
    pub fn add(&mut self, calls: u64) {
        self.calls += calls;
    }

    pub fn add_bytes(&mut self, bytes: usize) {
        self.add((bytes / BYTES_A_CALL) as u64);
    }

    pub fn per_second(&mut self, now: Instant) -> u64 {
        let elapsed = now - self.since;
        if elapsed >= RATE_PERIOD {
            let per_second = (self.calls as f64 / elapsed.as_secs_f64()) as u64;
            *self = Self { since: now, per_second, ..Self::default() };
        }
        self.per_second
    }

    /// Many gateways may ask at once, so what one is offered counts from then on.
    pub fn reserve(&mut self, calls_per_second: u64, now: Instant) -> bool {
        let taken = self.per_second(now);
        let has_room = taken + calls_per_second <= TAKEN_RATE_MAX;
        self.per_second += if has_room { calls_per_second } else { 0 };
        has_room
    }

    /// True for one caller a second, while the replica is too busy.
    pub fn should_shed(&mut self, now: Instant) -> bool {
        self.per_second(now) > KEPT_RATE_MAX && !std::mem::replace(&mut self.has_shed, true)
    }
}

impl<D: Database> Served<D> {
    pub(super) fn peers_for_streams(&self, shard: LogId) -> Peers {
        self.shared.peers.about_name(&format!("{}/{shard}", D::NAME))
    }

    pub(super) fn replicas_by_preference(&self, shard: LogId) -> Vec<NodeId> {
        let (directory, peers) = (&self.shared.directory, &self.shared.peers);
        let mut nodes = directory.hosts(shard).writers;
        nodes.sort_by_cached_key(|&node| {
            (peers.health_if_watched(node).is_down(), !directory.is_in_own_zone(node))
        });
        nodes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateways_that_ask_at_once_are_not_all_offered_the_same_room() {
        let (mut rate, now) = (Rate::default(), Instant::after_boot(RATE_PERIOD));
        let offers = [(); 4].map(|()| rate.reserve(TAKEN_RATE_MAX / 3, now));
        assert_eq!(offers, [true, true, true, false]);
        assert!(rate.reserve(TAKEN_RATE_MAX / 3, now + RATE_PERIOD), "none of them came");
    }

    #[test]
    fn a_busy_replica_sheds_one_gateway_a_second() {
        let mut rate = Rate::default();
        for second in 1..=2 {
            rate.add(KEPT_RATE_MAX + 1);
            let now = Instant::after_boot(RATE_PERIOD * second);
            assert_eq!([(); 2].map(|()| rate.should_shed(now)), [true, false]);
        }
    }
}
