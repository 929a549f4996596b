//! Commands of one class that wait their turn to go to the log, in a [`FairQueue`].

use std::time::Duration;

use stratum_host::{FairQueue, Instant, Offer, Spared, Timing};

use super::batch_size;
use super::credit::ENTRIES_IN_FLIGHT_MAX;
use crate::{ClientId, Proposal};

/// For a burst or a stall: about a tenth of a second of one shard's work at full rate.
const WAITING_MAX: usize = 32_768;
const WAITING_BYTES_MAX: usize = 24 << 20;
/// A client with less than this waiting, as a few small commands, has not made the queue.
const LIGHT_WEIGHT: usize = batch_size::weight(4, 0);
/// How often all that wait are checked for callers who have gone, or are about to.
const SWEEP_INTERVAL: Duration = Timing::CALL.checked_div(12).unwrap();

pub(super) struct Lane {
    commands: FairQueue<Proposal>,
    sweep_due: Instant,
    /// They were taken out unsent, and have yet to be told.
    unwanted: Vec<Proposal>,
}

/// For large commands, of which a few make a batch.
impl Default for Lane {
    fn default() -> Self {
        Self::for_batches_of(batch_size::WEIGHT_MAX)
    }
}

impl Lane {
    /// It always has room to fill the log's window with batches of this `weight`.
    pub fn for_batches_of(weight: usize) -> Self {
        let spared = Spared { flow_cost: LIGHT_WEIGHT, queue_cost: ENTRIES_IN_FLIGHT_MAX * weight };
        Self {
            commands: FairQueue::new(spared),
            sweep_due: Instant::default(),
            unwanted: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    pub fn weight(&self) -> usize {
        self.commands.cost()
    }

    /// Whose command is next, and about what the next batch weighs.
    pub fn next_client_and_weight(&self, weight_max: usize) -> Option<(ClientId, usize)> {
        let (next, weight) = self.commands.iter().next()?;
        Some((next.0.flow.client, self.weight().min(weight_max).max(weight)))
    }

    /// It is the newcomer that is refused, since nothing has been spent on it yet.
    pub fn admits(&mut self, proposal: &Proposal, now: Instant) -> bool {
        let count = self.commands.len();
        let is_full =
            count >= WAITING_MAX || self.weight() >= batch_size::weight(count, WAITING_BYTES_MAX);
        !proposal.0.terms.may_be_refused() || self.commands.admits(offer(proposal, now), is_full)
    }

    pub fn push(&mut self, proposal: Proposal, now: Instant) {
        match proposal.0.terms.is_first {
            true => self.commands.push_first(offer(&proposal, now), proposal),
            false => self.commands.push(offer(&proposal, now), proposal),
        }
    }

    /// The commands that are not to be sent after all.
    pub fn take_unwanted(&mut self, now: Instant) -> Vec<Proposal> {
        if now >= self.sweep_due {
            self.sweep_due = now + SWEEP_INTERVAL;
            self.unwanted.extend(self.commands.withdraw(|it| !it.0.terms.is_wanted(now)));
        }
        std::mem::take(&mut self.unwanted)
    }

    /// What [`take_batch`](Self::take_batch) would take.
    pub fn next_batch(&self, weight_max: usize) -> impl Iterator<Item = &Proposal> {
        let mut weight = 0;
        let fits = move |&(_, next): &(&Proposal, usize)| {
            weight += next;
            weight == next || weight <= weight_max
        };
        self.commands.iter().take_while(fits).map(|(proposal, _)| proposal)
    }

    /// It takes at least one command, if any waits, and gives those that are still wanted.
    pub fn take_batch(&mut self, weight_max: usize, now: Instant) -> Vec<Proposal> {
        let count = self.next_batch(weight_max).count();
        let mut batch = Vec::with_capacity(count);
        for proposal in self.commands.pop_many(count, now) {
            let is_wanted = proposal.0.terms.is_wanted(now);
            if is_wanted { &mut batch } else { &mut self.unwanted }.push(proposal);
        }
        batch
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Proposal> + use<> {
        self.commands.withdraw(|_| true).into_iter().chain(std::mem::take(&mut self.unwanted))
    }
}

fn offer(proposal: &Proposal, arrived: Instant) -> Offer {
    Offer { flow: proposal.0.flow, cost: batch_size::weight(1, proposal.bytes().len()), arrived }
}
