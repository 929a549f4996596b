//! Commands that wait their turn to go to the log, and when to take no more of them.

use std::collections::VecDeque;
use std::time::Duration;

use stratum_host::{Congestion, Instant, Wait};

use crate::Proposal;

const WAIT_TOLERATED: Duration = Duration::from_millis(20);
/// A round that began so promptly found no queue. Behind a slow disk or network some rounds are
/// always late, so without this an overload there would never be over.
const WAIT_OF_NO_QUEUE: Duration = Duration::from_millis(3);
/// For a burst or a stall: about a tenth of a second of one shard's work at full rate.
const WAITING_MAX: usize = 32_768;
const WAITING_BYTES_MAX: usize = 24 << 20;

#[derive(Default)]
pub(super) struct Lane {
    /// Each with when it came.
    commands: VecDeque<(Proposal, Instant)>,
    bytes: usize,
    congestion: Congestion,
}

impl Lane {
    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// It is the newcomer that is refused, since nothing has been spent on it yet.
    pub fn must_refuse(&mut self, now: Instant) -> bool {
        let Some(&(_, arrived)) = self.commands.front() else { return false };
        self.commands.len() >= WAITING_MAX
            || self.bytes >= WAITING_BYTES_MAX
            || (self.congestion.is_overloaded()
                && self.congestion.must_shed(Wait { arrived, now }, WAIT_TOLERATED))
    }

    pub fn push(&mut self, proposal: Proposal, now: Instant) {
        self.bytes += proposal.bytes().len();
        self.commands.push_back((proposal, now));
    }

    pub fn take_round(&mut self, bytes_max: usize, now: Instant) -> Vec<Proposal> {
        match self.commands.front() {
            Some(&(_, arrived)) if now - arrived > WAIT_OF_NO_QUEUE => {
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
