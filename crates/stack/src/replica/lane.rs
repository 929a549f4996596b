//! Commands that wait their turn to go to the log, and when to take no more of them.

use std::collections::VecDeque;
use std::time::Duration;

use stratum_host::{Congestion, Instant, Wait};

use crate::Proposal;

const WAIT_TOLERATED: Duration = Duration::from_millis(20);
/// A round that began so promptly found no queue. Behind a slow disk or network some rounds are
/// always late, so without this an overload there would never be over.
const WAIT_OF_NO_QUEUE: Duration = Duration::from_millis(3);
/// But not so soon after a refusal, when it may be the shedding that emptied the queue.
const SHEDDING_LASTS: Duration = Duration::from_millis(500);
/// In overload only so many wait: enough to fill the log's window if it all comes free at once.
const OVERLOADED_ROUNDS_MAX: usize = 8;
/// For a burst or a stall: about a tenth of a second of one shard's work at full rate.
const WAITING_MAX: usize = 32_768;
const WAITING_BYTES_MAX: usize = 24 << 20;

#[derive(Default)]
pub(super) struct Lane {
    /// Each with when it came.
    commands: VecDeque<(Proposal, Instant)>,
    bytes: usize,
    congestion: Congestion,
    shedding_until: Instant,
}

impl Lane {
    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// It is the newcomer that is refused, since nothing has been spent on it yet.
    pub fn must_refuse(&mut self, round_bytes: usize, now: Instant) -> bool {
        let is_long = self.bytes >= OVERLOADED_ROUNDS_MAX * round_bytes;
        let must_shed = is_long && self.congestion.is_overloaded();
        if must_shed {
            self.shedding_until = now + SHEDDING_LASTS;
        }
        must_shed || self.commands.len() >= WAITING_MAX || self.bytes >= WAITING_BYTES_MAX
    }

    pub fn push(&mut self, proposal: Proposal, now: Instant) {
        self.bytes += proposal.bytes().len();
        self.commands.push_back((proposal, now));
    }

    pub fn take_round(&mut self, bytes_max: usize, now: Instant) -> Vec<Proposal> {
        match self.commands.front() {
            Some(&(_, arrived))
                if now - arrived > WAIT_OF_NO_QUEUE || now < self.shedding_until =>
            {
                self.congestion.must_shed(Wait { arrived, now }, WAIT_TOLERATED);
            }
            _ => self.congestion = Congestion::default(),
        }
        let (mut count, mut bytes) = (0, 0);
        for length in self.commands.iter().map(|(proposal, _)| proposal.bytes().len()) {
            if count > 0 && bytes + length > bytes_max {
                break;
            }
            (count, bytes) = (count + 1, bytes + length);
        }
        self.bytes -= bytes;
        self.commands.drain(..count).map(|(proposal, _)| proposal).collect()
    }

    pub fn into_commands(self) -> impl Iterator<Item = Proposal> {
        self.commands.into_iter().map(|(proposal, _)| proposal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers so many commands each millisecond to a log that has room for `rounds(millisecond)`
    /// rounds of 100. Returns the milliseconds in which it refused, and its longest queue.
    fn offer(commands: impl Fn(u64) -> usize, rounds: impl Fn(u64) -> usize) -> (Vec<u64>, usize) {
        let (mut lane, mut refused, mut longest) = (Lane::default(), Vec::new(), 0);
        for millis in 0..4000 {
            let now = Instant::after_boot(Duration::from_millis(millis));
            for _ in 0..commands(millis) {
                if lane.must_refuse(100, now) {
                    refused.push(millis);
                } else {
                    lane.push(Proposal::joining([&[0][..]].into_iter()), now);
                }
            }
            longest = longest.max(lane.commands.len());
            (0..rounds(millis)).for_each(|_| drop(lane.take_round(100, now)));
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
        let rounds = |millis| usize::from(!(1000..1400).contains(&millis));
        assert_eq!(offer(|_| 50, rounds).0.len(), 0);
    }

    #[test]
    fn overload_ends_behind_a_log_that_is_often_late() {
        let in_clumps = |millis| usize::from(millis % 50 < 8);
        let (refused, _) = offer(|millis| if millis < 2000 { 40 } else { 10 }, in_clumps);
        assert!((1900..2200).contains(refused.last().unwrap()), "{:?}", refused.last());
    }
}
