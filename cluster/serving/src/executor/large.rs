//! The reads that let small ones go first. Each [stage](Stage) has an equal share of the turns.

use stratum_host::{FairQueue, Flow, Instant, Offer, Spared};
use stratum_stack::Database;

use super::{Group, Outlet, Stage, Work};

/// So many wait, and are refused, together.
const GROUP_READS_MAX: usize = 16;
const SPARED: Spared = Spared { flow_cost: GROUP_READS_MAX, queue_cost: 4 * GROUP_READS_MAX };

pub(super) struct Large<D: Database, W> {
    begun: Option<Group<D, W>>,
    waiting: FairQueue<Group<D, W>>,
}

impl<D: Database, W> Default for Large<D, W> {
    fn default() -> Self {
        Self { begun: None, waiting: FairQueue::new(SPARED) }
    }
}

impl<D: Database, W: Work> Large<D, W> {
    /// How many reads there are.
    pub fn count(&self) -> usize {
        self.waiting.cost() + self.begun.as_ref().map_or(0, |group| group.reads.len())
    }

    /// Sheds the reads that an overload leaves no room for, unless they have cost a visit to the disk.
    pub fn offer(&mut self, mut group: Group<D, W>, outlet: &mut impl Outlet<W>, now: Instant) {
        while let Some(mut part) = group.take(GROUP_READS_MAX) {
            let flow = Flow { kind: part.stage as u32, ..Flow::default() };
            let offer = Offer { flow, cost: part.reads.len(), arrived: part.arrived(now) };
            if part.stage == Stage::Warmed || self.waiting.admits(offer, false) {
                self.waiting.push(offer, part);
            } else {
                part.shed(outlet);
            }
        }
    }

    /// The group whose turn it is. It stays so until all of its reads are taken.
    pub fn front(&mut self, now: Instant) -> Option<&mut Group<D, W>> {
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
