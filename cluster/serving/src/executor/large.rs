//! The reads that let small ones go first. Each [stage](Stage) has an equal share of the turns.

use stratum_host::{FairQueue, Flow, Instant, Offer, Spared};
use stratum_stack::Database;

use super::{Group, Outlet, Stage, Work};

/// So many wait, and are refused, together.
const GROUP_READS_MAX: usize = 16;
const BURST_READS_MAX: usize = 2048;
const SPARED: Spared = Spared { flow_cost: GROUP_READS_MAX, queue_cost: 4 * GROUP_READS_MAX };

pub(super) struct Large<D: Database, W> {
    begun: Option<Group<D, W>>,
    waiting: FairQueue<Group<D, W>>,
    /// When the latest reads arrived, and how many did then.
    latest_burst: (Instant, usize),
}

impl<D: Database, W> Default for Large<D, W> {
    fn default() -> Self {
        Self { begun: None, waiting: FairQueue::new(SPARED), latest_burst: Default::default() }
    }
}

impl<D: Database, W: Work> Large<D, W> {
    /// How many reads there are.
    pub fn count(&self) -> usize {
        self.waiting.cost() + self.begun.as_ref().map_or(0, |group| group.reads.len())
    }

    /// Whether the rest of a burst had better stay in its message, where it takes less memory.
    pub fn has_enough_of_burst(&self) -> bool {
        self.latest_burst.1.min(self.count()) >= BURST_READS_MAX
    }

    /// Sheds the reads that an overload leaves no room for, unless they have cost a visit to the disk.
    pub fn offer(&mut self, mut group: Group<D, W>, outlet: &mut impl Outlet<W>, now: Instant) {
        while let Some(mut part) = group.take(GROUP_READS_MAX) {
            let flow = Flow { kind: part.stage as u32, ..Flow::default() };
            let offer = Offer { flow, cost: part.reads.len(), arrived: part.arrived(now) };
            if part.stage == Stage::Warmed || self.waiting.admits(offer, false) {
                let (arrived, count) = self.latest_burst;
                let earlier = if arrived == offer.arrived { count } else { 0 };
                self.latest_burst = (offer.arrived, earlier + offer.cost);
                self.waiting.push(offer, part);
            } else {
                part.shed(outlet);
            }
        }
    }

    /// The group whose turn it is. It stays so until all of its reads are taken.
    pub fn front(&mut self, outlet: &mut impl Outlet<W>, now: Instant) -> Option<&mut Group<D, W>> {
        while let Some(mut stale) = self.waiting.pop_stale(now) {
            stale.shed(outlet);
        }
        if self.begun.as_ref().is_none_or(|group| group.reads.is_empty()) {
            self.begun = self.waiting.pop(now);
        }
        self.begun.as_mut()
    }

    /// Says whether the group whose turn it was is finished. Its view is then let go.
    pub fn finish_front(&mut self) -> bool {
        self.begun.take_if(|group| group.reads.is_empty()).is_some()
    }
}
