//! How often a node pings, and so how soon it finds a peer silent.
//!
//! When many peers answer late, they are not failing: the machines or the network are overloaded.
//! Pings and new connections would add to that, and so would the seals and elections that follow
//! each false alarm. So the ticks grow longer, and the node takes on few new peers. They also grow
//! while the node itself waits long for a core, since its peers may share its machine or its load.

use std::time::Duration;

/// In the ticks that were counted since a ping.
pub(crate) const TICKS_TO_LATE: u32 = 4;
/// A longer delay of this node's own was a pause, which says no more about the next.
const OWN_DELAY_MAX: Duration = Duration::from_millis(500);
/// Fewer may have troubles of their own.
const LATE_PEERS_MIN: usize = 3;
/// More than a log has servers, since these also come back together when a cut is healed.
const RETURNED_PEERS_MIN: usize = 6;
/// An overload soon shows at most peers, if only at some in each second. While fewer than one in so
/// many have lately been slow, it is they who are in trouble.
const PEERS_FOR_EACH_SLOW_ONE_MAX: usize = 4;
/// What "lately" means. It is longer than a quiet peer ever goes without a ping.
pub(crate) const IDLE_TICKS_SLOW: u32 = STRETCH_MAX + 2;
const STRETCH_MAX: u32 = 8;
/// A node whose own ticks all come this late is starved, and stretches them the most. One pause, however
/// long, stretches nothing.
const STARVED_DELAY: Duration = Duration::from_millis(80);
const CALM_SECONDS_TO_HALVE: u32 = 3;
/// While ticks are stretched, there may be so many at first, and then one a second.
const NEW_PEERS_AT_ONCE: u32 = 5;

/// The worst of a peer's answers in one second.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lateness {
    #[default]
    Prompt,
    /// It was not prompt in one of the seconds before.
    LatelySlow,
    /// It had been found silent.
    Returned,
    Late,
}

#[derive(Default)]
pub(crate) struct Pace {
    doublings: u32,
    calm_seconds: u32,
    new_peers: u32,
    own_delay_max: Duration,
    own_delay_mean: Duration,
}

/// What is remembered of a delay a second later.
pub(crate) fn faded(delay: Duration) -> Duration {
    delay * 3 / 4
}

impl Pace {
    /// How many times longer than usual a tick is.
    pub fn stretch(&self) -> u32 {
        let own = self.own_delay_mean.div_duration_f32(STARVED_DELAY / STRETCH_MAX).round() as u32;
        own.max(1 << self.doublings)
    }

    pub fn is_stretched(&self) -> bool {
        self.doublings > 0
    }

    /// The most that a tick has lately come late by, as it does on a crowded machine.
    pub fn own_delay_max(&self) -> Duration {
        self.own_delay_max
    }

    pub fn note_own_delay(&mut self, delay: Duration) {
        self.own_delay_max = self.own_delay_max.max(delay.min(OWN_DELAY_MAX));
        self.own_delay_mean = (self.own_delay_mean * 5 + delay.min(STARVED_DELAY)) / 6;
    }

    pub fn admit_new_peer(&mut self) -> bool {
        let is_admitted = !self.is_stretched() || self.new_peers < NEW_PEERS_AT_ONCE;
        self.new_peers += u32::from(is_admitted && self.is_stretched());
        is_admitted
    }

    /// Takes how each peer answered in the last second, but for those of which nothing is known.
    pub fn adjust(&mut self, peers: &[Lateness]) {
        let count = |least| peers.iter().filter(|&&it| it >= least).count();
        self.new_peers = self.new_peers.saturating_sub(1);
        self.own_delay_max = faded(self.own_delay_max);
        self.calm_seconds += 1;
        let are_many_slow = count(Lateness::Late) >= LATE_PEERS_MIN
            || count(Lateness::Returned) >= RETURNED_PEERS_MIN;
        let is_widespread =
            count(Lateness::LatelySlow) * PEERS_FOR_EACH_SLOW_ONE_MAX >= peers.len();
        if are_many_slow && is_widespread {
            (self.doublings, self.calm_seconds) = (STRETCH_MAX.ilog2().min(self.doublings + 1), 0);
        } else if self.calm_seconds >= CALM_SECONDS_TO_HALVE {
            (self.doublings, self.calm_seconds) = (self.doublings.saturating_sub(1), 0);
        }
    }
}
