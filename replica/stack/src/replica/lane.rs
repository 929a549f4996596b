//! Commands of one class that wait their turn to go to the log, in a [`FairQueue`].

use std::time::Duration;

use stratum_host::{FairQueue, Instant, Offer, Spared, Timing};

use super::batch_size;
use super::credit::ENTRIES_IN_FLIGHT_MAX;
use crate::{ClientId, Proposal};

/// For a burst or a stall: about a tenth of a second of one shard's work at full rate.
pub(super) const WAITING_MAX: usize = 32_768;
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

    /// When the command that is next was made.
    pub fn next_made(&self) -> Option<Instant> {
        self.commands.iter().next().map(|(next, _)| next.0.made)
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

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: usize = batch_size::weight(100, 100);

    fn at(millis: u64) -> Instant {
        Instant::after_boot(Duration::from_millis(millis))
    }

    fn command(client: u64) -> Proposal {
        let mut proposal = Proposal::joining([&[0][..]].into_iter());
        proposal.0.flow.client = ClientId(client);
        proposal
    }

    fn try_push(lane: &mut Lane, proposal: Proposal, now: Instant) -> bool {
        lane.admits(&proposal, now).then(|| lane.push(proposal, now)).is_some()
    }

    /// Offers so many commands each millisecond to a log that has room for `batches(millisecond)`
    /// batches of 100. Returns the milliseconds in which it refused, and its longest queue.
    fn run(commands: impl Fn(u64) -> usize, batches: impl Fn(u64) -> usize) -> (Vec<u64>, usize) {
        let (mut lane, mut refused, mut longest) = (Lane::for_batches_of(BATCH), Vec::new(), 0);
        for millis in 0..4000 {
            for _ in 0..commands(millis) {
                if !try_push(&mut lane, command(0), at(millis)) {
                    refused.push(millis);
                }
            }
            longest = longest.max(lane.commands.len());
            (0..batches(millis)).for_each(|_| drop(lane.take_batch(BATCH, at(millis))));
        }
        (refused, longest)
    }

    #[test]
    fn twice_what_the_log_takes_is_halved_before_the_lane_is_full() {
        let (refused, longest) = run(|millis| if millis < 2000 { 200 } else { 50 }, |_| 1);
        assert!((190_000..=200_000).contains(&refused.len()), "{}", refused.len());
        assert!(longest < WAITING_MAX && refused.last() < Some(&2050));
    }

    #[test]
    fn a_stall_of_the_log_refuses_nothing() {
        let batches = |millis| usize::from(!(1000..1400).contains(&millis));
        assert_eq!(run(|_| 50, batches).0.len(), 0);
    }

    #[test]
    fn overload_ends_behind_a_log_that_is_often_late() {
        let in_clumps = |millis| usize::from(millis % 50 < 8);
        let (refused, _) = run(|millis| if millis < 2000 { 40 } else { 10 }, in_clumps);
        assert!((1900..2200).contains(refused.last().unwrap()), "{:?}", refused.last());
    }

    /// Offers a command each millisecond for 30 s, each from a client of its own, to a log that takes
    /// a batch when `takes` says so. Returns how many were refused, and the last one's wait.
    fn run_slowly(has_deadline: bool, takes: impl Fn(u64) -> bool) -> (usize, Duration) {
        let (mut lane, mut refused, mut waited) = (Lane::for_batches_of(BATCH), 0, Duration::ZERO);
        for millis in 0..30_000 {
            let (now, mut proposal) = (at(millis), command(millis));
            proposal.0.made = now;
            proposal.0.terms.send_by =
                has_deadline.then(|| Timing::begin_by(now, now + Timing::CALL));
            refused += usize::from(!try_push(&mut lane, proposal, now));
            refused += lane.take_unwanted(now).len();
            if takes(millis) {
                waited = now - lane.take_batch(BATCH, now)[0].0.made;
            }
        }
        (refused, waited)
    }

    #[test]
    fn a_slow_log_spends_its_time_on_commands_whose_callers_still_wait() {
        let (_, waited) = run_slowly(true, |millis| millis % 500 == 0);
        assert!(waited + Duration::from_millis(500) <= Timing::CALL, "{waited:?}");
    }

    #[test]
    fn a_stall_of_many_seconds_refuses_nothing_that_has_no_deadline() {
        assert_eq!(run_slowly(false, |millis| !(1000..20_000).contains(&millis)).0, 0);
    }

    #[test]
    fn a_full_lane_takes_a_few_commands_from_another_client_and_not_just_one() {
        let mut lane = Lane::for_batches_of(BATCH);
        for client in [1, 2] {
            while try_push(&mut lane, command(client), at(0)) {}
        }
        assert_eq!(lane.commands.len(), WAITING_MAX + 4);
    }
}
