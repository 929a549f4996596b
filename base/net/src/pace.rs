//! How often a node pings, and so how soon it finds a peer silent.
//!
//! When many peers answer late, they are not failing: the machines or the network are overloaded.
//! Pings would add to that, and so would the seals and elections that follow each false alarm. So
//! the ticks grow longer. A peer that stops outright answers nothing late, and slows no tick.

/// In the ticks that were counted since a ping. It is two whole ones at least.
pub(crate) const TICKS_TO_LATE: u32 = 3;
/// Fewer may have troubles of their own.
const LATE_PEERS_MIN: usize = 3;
const STRETCH_MAX: u32 = 8;
const CALM_SECONDS_TO_HALVE: u32 = 3;

#[derive(Default)]
pub(crate) struct Pace {
    doublings: u32,
    calm_seconds: u32,
}

impl Pace {
    /// How many times longer than usual a tick is.
    pub fn stretch(&self) -> u32 {
        1 << self.doublings
    }

    /// Takes the number of peers that answered late in the last second.
    pub fn adjust(&mut self, late_peers: usize) {
        self.calm_seconds += 1;
        if late_peers >= LATE_PEERS_MIN {
            *self =
                Self { doublings: STRETCH_MAX.ilog2().min(self.doublings + 1), calm_seconds: 0 };
        } else if self.calm_seconds >= CALM_SECONDS_TO_HALVE {
            *self = Self { doublings: self.doublings.saturating_sub(1), calm_seconds: 0 };
        }
    }
}
