//! How much a proposer may send now: the least that the log and its player allow.

use std::time::Duration;

use stratum_host::{CongestionWindow, Flight, Instant};
use stratum_types::NodeId;

use super::apply_pace::ApplyPace;
use super::batch_size::{self, BatchSize};

/// While this many entries are in the log and not yet applied, commands gather for the next
/// batch. So batches grow with the load, and nobody outruns their own player.
pub(super) const ENTRIES_IN_FLIGHT_MAX: usize = 8;
/// Bulky entries have as many again, but only so few while there are other commands about, since
/// those wait for all that is ahead of them in the log.
const BULKY_IN_FLIGHT_AMONG_OTHERS_MAX: usize = 2;
const OTHERS_ARE_ABOUT_FOR: Duration = Duration::from_secs(1);

/// What an entry carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    /// A layer's own business. It needs no credit.
    Urgent,
    Common,
    /// Large commands that others may overtake.
    Bulky,
    /// Commands that were more work than an ordinary entry had room for.
    Costly,
}

/// Why commands wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Limit {
    /// For others to share their batch.
    Batching,
    /// For earlier entries to be committed and applied.
    InFlight,
    /// For the player to have [time](super::apply_pace) for more.
    Apply,
    /// For room in the congestion window, since the log takes no more without a queue.
    Log,
    /// For a share of the bulk that the whole node may have in flight.
    Node,
    /// To leave others a turn after a [costly](super::costly) entry.
    Rest,
}

impl Limit {
    /// In the order of the variants.
    pub const NAMES: [&str; 6] = ["batching", "in_flight", "apply", "log", "node", "rest"];
}

/// Each class is counted by itself, so that a large command leaves room for small ones.
#[derive(Default)]
pub(super) struct Credit {
    pub apply_pace: ApplyPace,
    pub batch_size: BatchSize,
    window: CongestionWindow,
    /// Where the window was measured to.
    leader: Option<NodeId>,
    others_about_until: Instant,
    entries_in_flight: [usize; 4],
    bytes_in_flight: [usize; 4],
}

impl Credit {
    /// The most that the next batch of `class` may weigh.
    pub fn available(&self, class: Class, now: Instant) -> Result<usize, Limit> {
        // A batch must be quick to apply, and a small part of what the log takes without a queue.
        let (playable, window) = (self.batch_size.weight_max(), self.window.bytes());
        let (entries_max, weight_max) = match class {
            Class::Urgent | Class::Common => (stratum_host::knob!("flight", 8) as usize, playable),
            Class::Bulky if now < self.others_about_until => {
                (BULKY_IN_FLIGHT_AMONG_OTHERS_MAX, batch_size::WEIGHT_MAX)
            }
            Class::Bulky => (ENTRIES_IN_FLIGHT_MAX, batch_size::WEIGHT_MAX),
            Class::Costly => (1, batch_size::WEIGHT_MAX),
        };
        let (entries, bytes) = (self.entries_in_flight(class), self.bytes_in_flight(class));
        if entries >= entries_max || bytes >= ENTRIES_IN_FLIGHT_MAX * playable {
            Err(Limit::InFlight)
        } else if bytes >= window {
            Err(Limit::Log)
        } else {
            Ok(weight_max.min(window / 2))
        }
    }

    pub fn entries_in_flight(&self, class: Class) -> usize {
        self.entries_in_flight[class as usize]
    }

    pub fn bytes_in_flight(&self, class: Class) -> usize {
        self.bytes_in_flight[class as usize]
    }

    /// Charges for an entry that is being sent.
    pub fn spend(&mut self, class: Class, bytes: usize, now: Instant) -> Flight {
        if class == Class::Common {
            self.others_about_until = now + OTHERS_ARE_ABOUT_FOR;
        }
        self.entries_in_flight[class as usize] += 1;
        self.bytes_in_flight[class as usize] += bytes;
        self.window.begin(bytes, self.bytes_in_flight(class), now)
    }

    pub fn release(&mut self, class: Class, flight: Flight, was_applied: bool, now: Instant) {
        if was_applied {
            self.window.note_committed(flight, now);
            self.apply_pace.note_own(flight.bytes);
        }
        self.entries_in_flight[class as usize] -= 1;
        self.bytes_in_flight[class as usize] -= flight.bytes;
    }

    pub fn release_all(&mut self) {
        (self.entries_in_flight, self.bytes_in_flight) = Default::default();
    }

    /// For each apply batch, whoever proposed its entries.
    pub fn note_applied(&mut self, commands: usize, bytes: usize, took: Duration) {
        let weight = batch_size::weight(commands, bytes);
        self.apply_pace.note_applied(weight, bytes, took);
        self.batch_size.note_applied(weight, took);
    }

    pub fn note_leader(&mut self, leader: NodeId) {
        if self.leader.replace(leader) != Some(leader) {
            self.window.note_new_route();
        }
    }
}
