//! Commands that wait their turn to go to the log, and when to take no more of them.
//!
//! It is a fair queue: clients take turns, and each client's commands stay in order.

use std::collections::BTreeMap;
use std::time::Duration;

use stratum_host::{Congestion, Instant, Wait};

use super::batch_size;
use crate::{ClientId, Proposal};

const WAIT_TOLERATED: Duration = Duration::from_millis(20);
/// A batch that began so promptly found no queue. Behind a slow disk or network some batches are
/// always late, so without this an overload there would never be over.
const WAIT_OF_NO_QUEUE: Duration = Duration::from_millis(3);
/// But not so soon after a refusal, when it may be the shedding that emptied the queue.
const SHEDDING_LASTS: Duration = Duration::from_millis(500);
/// In overload only so many wait: enough to fill the log's window if it all comes free at once.
const OVERLOADED_BATCHES_MAX: usize = 8;
/// For a burst or a stall: about a tenth of a second of one shard's work at full rate.
const WAITING_MAX: usize = 32_768;
const WAITING_BYTES_MAX: usize = 24 << 20;
/// Callers wait about this long. Once commands have been leaving later than that for as long again,
/// it is no passing stall: the log is slow, and spends all its time on those whose callers have left.
const CALLERS_PATIENCE: Duration = Duration::from_secs(3);
/// Then those that have waited this long are refused, so that the rest are answered in time.
const WAIT_MAX_FOR_SLOW_LOG: Duration = Duration::from_secs(1);
/// While fewer clients than this wait, another's first command would be in the next batch.
const FEW_CLIENTS: usize = 64;
/// A client with less than this waiting, as a few small commands, has not made the queue.
const MODEST_WEIGHT_MAX: u64 = batch_size::weight(4, 0) as u64;

/// A command's place in the queue: the virtual time at which its client's earlier commands will
/// have been served, and then the order of arrival.
type Place = (u64, u64);

#[derive(Default)]
pub(super) struct Lane {
    commands: BTreeMap<Place, Waiting>,
    /// For each client that waits, the virtual time at which all its commands will have been
    /// served.
    served_by: BTreeMap<ClientId, u64>,
    virtual_now: u64,
    arrivals: u64,
    bytes: usize,
    congestion: Congestion,
    shedding_until: Instant,
    /// Since when the next to leave has been later than its caller waits.
    late_since: Option<Instant>,
    log_is_slow_until: Instant,
}

struct Waiting {
    proposal: Proposal,
    arrived: Instant,
}

impl Lane {
    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    pub fn weight(&self) -> usize {
        batch_size::weight(self.commands.len(), self.bytes)
    }

    /// Whose command is next, and about what the next batch weighs.
    pub fn next_client_and_weight(&self, weight_max: usize) -> Option<(ClientId, usize)> {
        let next = &self.commands.first_key_value()?.1.proposal;
        Some((next.0.client, self.weight().min(weight_max).max(weight_of(next))))
    }

    /// It is the newcomer that is refused, since nothing has been spent on it yet. A client is
    /// spared if the queue is the doing of a few others.
    pub fn must_refuse(&mut self, client: ClientId, batch_weight: usize, now: Instant) -> bool {
        let must_shed = self.is_long(batch_weight) && self.congestion.is_overloaded();
        if must_shed {
            self.shedding_until = now + SHEDDING_LASTS;
        }
        self.refuses(client, must_shed)
    }

    fn is_long(&self, batch_weight: usize) -> bool {
        self.weight() >= OVERLOADED_BATCHES_MAX * batch_weight
    }

    fn refuses(&self, client: ClientId, must_shed: bool) -> bool {
        let is_full = self.commands.len() >= WAITING_MAX || self.bytes >= WAITING_BYTES_MAX;
        let is_greedy = |served_by: &u64| *served_by >= self.virtual_now + MODEST_WEIGHT_MAX;
        (must_shed || is_full)
            && (self.served_by.len() >= FEW_CLIENTS
                || self.served_by.get(&client).is_some_and(is_greedy))
    }

    pub fn push(&mut self, proposal: Proposal, now: Instant) {
        let served_by = self.served_by.entry(proposal.0.client).or_insert(self.virtual_now);
        let place = (*served_by, self.arrivals);
        *served_by += weight_of(&proposal) as u64;
        self.arrivals += 1;
        self.bytes += proposal.bytes().len();
        self.commands.insert(place, Waiting { proposal, arrived: now });
    }

    /// The commands that are to be refused before the next batch is taken.
    pub fn take_stale(&mut self, now: Instant) -> Vec<Proposal> {
        let next_has_waited = |lane: &Self, time| {
            lane.commands.first_key_value().is_some_and(|(_, next)| now - next.arrived > time)
        };
        self.late_since =
            next_has_waited(self, CALLERS_PATIENCE).then(|| self.late_since.unwrap_or(now));
        let is_slow = now < self.log_is_slow_until
            || self.late_since.is_some_and(|since| now - since >= CALLERS_PATIENCE);
        let mut stale = Vec::new();
        while is_slow && next_has_waited(self, WAIT_MAX_FOR_SLOW_LOG) {
            self.log_is_slow_until = now + CALLERS_PATIENCE;
            stale.extend(self.pop().map(|waiting| waiting.proposal));
        }
        stale
    }

    fn pop(&mut self) -> Option<Waiting> {
        let ((start, _), waiting) = self.commands.pop_first()?;
        let proposal = &waiting.proposal;
        if self.served_by[&proposal.0.client] == start + weight_of(proposal) as u64 {
            self.served_by.remove(&proposal.0.client);
        }
        self.virtual_now = start;
        self.bytes -= proposal.bytes().len();
        Some(waiting)
    }

    /// What [`take_batch`](Self::take_batch) would give.
    pub fn next_batch(&self, weight_max: usize) -> impl Iterator<Item = &Proposal> {
        let mut weight = 0;
        self.commands.values().map(|waiting| &waiting.proposal).take_while(move |next| {
            let is_first = weight == 0;
            weight += weight_of(next);
            is_first || weight <= weight_max
        })
    }

    /// At least one command, if any waits.
    pub fn take_batch(&mut self, weight_max: usize, now: Instant) -> Vec<Proposal> {
        let (mut batch, mut weight, mut oldest) = (Vec::new(), 0, now);
        while let Some((_, next)) = self.commands.first_key_value()
            && (batch.is_empty() || weight + weight_of(&next.proposal) <= weight_max)
            && let Some(Waiting { proposal, arrived }) = self.pop()
        {
            (weight, oldest) = (weight + weight_of(&proposal), oldest.min(arrived));
            batch.push(proposal);
        }
        if !batch.is_empty() && (now - oldest > WAIT_OF_NO_QUEUE || now < self.shedding_until) {
            self.congestion.must_shed(Wait { arrived: oldest, now }, WAIT_TOLERATED);
        } else {
            self.congestion = Congestion::default();
        }
        batch
    }

    pub fn into_commands(self) -> impl Iterator<Item = Proposal> {
        self.commands.into_values().map(|waiting| waiting.proposal)
    }
}

fn weight_of(proposal: &Proposal) -> usize {
    batch_size::weight(1, proposal.bytes().len())
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: usize = batch_size::weight(100, 100);

    fn command(client: u64, byte: u8) -> Proposal {
        let mut proposal = Proposal::joining([&[byte][..]].into_iter());
        proposal.0.client = ClientId(client);
        proposal
    }

    /// Offers so many commands each millisecond to a log that has room for `batches(millisecond)`
    /// batches of 100. Returns the milliseconds in which it refused, and its longest queue.
    fn offer(commands: impl Fn(u64) -> usize, batches: impl Fn(u64) -> usize) -> (Vec<u64>, usize) {
        let (mut lane, mut refused, mut longest) = (Lane::default(), Vec::new(), 0);
        for millis in 0..4000 {
            let now = Instant::after_boot(Duration::from_millis(millis));
            for _ in 0..commands(millis) {
                if lane.must_refuse(ClientId(0), BATCH, now) {
                    refused.push(millis);
                } else {
                    lane.push(command(0, 0), now);
                }
            }
            longest = longest.max(lane.commands.len());
            (0..batches(millis)).for_each(|_| drop(lane.take_batch(BATCH, now)));
        }
        (refused, longest)
    }

    #[test]
    fn twice_what_the_log_takes_is_halved_before_the_lane_is_full() {
        let (refused, longest) = offer(|millis| if millis < 2000 { 200 } else { 50 }, |_| 1);
        assert!((190_000..=200_000).contains(&refused.len()), "{}", refused.len());
        assert!(longest < WAITING_MAX && refused.last() < Some(&2050));
    }

    #[test]
    fn a_stall_of_the_log_refuses_nothing() {
        let batches = |millis| usize::from(!(1000..1400).contains(&millis));
        assert_eq!(offer(|_| 50, batches).0.len(), 0);
    }

    /// Offers a command each millisecond for 30 s, each from a client of its own, to a log that takes
    /// a batch when `takes` says so. Returns how many were refused, and the last one's wait.
    fn offer_slowly(takes: impl Fn(u64) -> bool) -> (usize, Duration) {
        let (mut lane, mut refused, mut waited) = (Lane::default(), 0, Duration::ZERO);
        for millis in 0..30_000 {
            let (now, mut proposal) =
                (Instant::after_boot(Duration::from_millis(millis)), command(millis, 0));
            proposal.0.made = now;
            lane.push(proposal, now);
            if takes(millis) {
                refused += lane.take_stale(now).len();
                waited = now - lane.take_batch(BATCH, now)[0].0.made;
            }
        }
        (refused, waited)
    }

    #[test]
    fn a_slow_log_spends_its_time_on_commands_whose_callers_still_wait() {
        let (_, waited) = offer_slowly(|millis| millis % 500 == 0);
        assert!(waited <= WAIT_MAX_FOR_SLOW_LOG, "{waited:?}");
    }

    #[test]
    fn a_stall_that_outlasts_the_callers_patience_refuses_nothing() {
        assert_eq!(offer_slowly(|millis| !(1000..20_000).contains(&millis)).0, 0);
    }

    #[test]
    fn overload_ends_behind_a_log_that_is_often_late() {
        let in_clumps = |millis| usize::from(millis % 50 < 8);
        let (refused, _) = offer(|millis| if millis < 2000 { 40 } else { 10 }, in_clumps);
        assert!((1900..2200).contains(refused.last().unwrap()), "{:?}", refused.last());
    }

    #[test]
    fn a_client_that_fills_the_lane_neither_shuts_out_another_nor_makes_it_wait() {
        let (mut lane, now) = (Lane::default(), Instant::default());
        while !lane.must_refuse(ClientId(1), BATCH, now) {
            lane.push(command(1, 0), now);
        }
        drop(lane.take_batch(BATCH, now));
        for byte in 1..=3 {
            assert!(!lane.must_refuse(ClientId(2), BATCH, now));
            lane.push(command(2, byte), now);
        }
        let batch = Vec::from_iter(lane.take_batch(BATCH, now).iter().map(|it| it.bytes()[0]));
        assert_eq!(batch[..5], [1, 0, 2, 0, 3]);
    }

    #[test]
    fn a_full_lane_takes_a_few_commands_from_another_client_and_not_just_one() {
        let (mut lane, now) = (Lane::default(), Instant::default());
        for client in [1, 2] {
            while !lane.must_refuse(ClientId(client), BATCH, now) {
                lane.push(command(client, 0), now);
            }
        }
        assert_eq!(lane.commands.len(), WAITING_MAX + 4);
    }
}
