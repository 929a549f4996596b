//! Proposals that wait to go down the stack, and those that wait to come back up.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};

use crate::{Failure, FailureKind, Outcome, Proposal, ReplyTo, Urgency};

/// While this many entries are in the log and not yet applied, commands gather for the next
/// round. So rounds grow with the load, and nobody outruns their own player.
const ENTRIES_IN_FLIGHT_MAX: usize = 8;
const ROUND_BYTES_MAX: usize = 1 << 20;
/// About a tenth of a second of one shard's work at full rate, by either measure.
const WAITING_MAX: usize = 32_768;
const WAITING_BYTES_MAX: usize = 24 << 20;

/// The first header of every entry, by which a replica knows its own.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Ticket {
    proposer: [u8; 8],
    number: u64,
}

/// The commands that wait.
pub(super) enum Backlog {
    None,
    /// There is no room in flight.
    Blocked,
    /// Less than a round, and whether an earlier round is in flight.
    Partial {
        overlaps: bool,
    },
    Full,
}

pub(crate) struct Inbox {
    /// Drawn at random for each start of a replica.
    proposer: [u8; 8],
    queues: Mutex<Queues>,
    /// There may be something to take.
    pub(super) stirred: Notify,
}

#[derive(Default)]
struct Queues {
    commands: VecDeque<Proposal>,
    command_bytes: usize,
    /// Layers' own entries, each with the number of layers that it has to pass.
    urgent: Vec<(usize, Proposal)>,
    in_flight: BTreeMap<u64, (Urgency, ReplyTo)>,
    normal_in_flight: usize,
    tickets_issued: u64,
    closed: bool,
}

impl Inbox {
    pub(super) fn new(random: u64) -> Self {
        Self { proposer: random.to_le_bytes(), queues: Mutex::default(), stirred: Notify::new() }
    }

    pub fn push(&self, proposal: Proposal) {
        let mut queues = self.queues.lock();
        let refusal = if queues.closed {
            stopped()
        } else if queues.commands.len() >= WAITING_MAX || queues.command_bytes >= WAITING_BYTES_MAX
        {
            FailureKind::Overloaded.because("too many writes are waiting; back off, then retry")
        } else {
            queues.command_bytes += proposal.bytes().len();
            queues.commands.push_back(proposal);
            if queues.commands.len() == 1 {
                self.stirred.notify_one();
            }
            return;
        };
        drop(queues);
        proposal.into_reply_to().send(Err(refusal));
    }

    pub fn push_urgent(
        &self,
        depth: usize,
        mut proposal: Proposal,
    ) -> impl Future<Output = Outcome> + Send + use<> {
        let (outcome, told) = oneshot::channel();
        proposal.redirect(|_| ReplyTo::new(move |result| drop(outcome.send(result))));
        let mut queues = self.queues.lock();
        if queues.closed {
            proposal.into_reply_to().send(Err(stopped()));
        } else {
            queues.urgent.push((depth, proposal));
            self.stirred.notify_one();
        }
        async { told.await.expect("a proposer is always told") }
    }

    pub(super) fn take_urgent(&self) -> Vec<(usize, Proposal)> {
        std::mem::take(&mut self.queues.lock().urgent)
    }

    pub(super) fn backlog(&self) -> Backlog {
        let queues = self.queues.lock();
        if queues.commands.is_empty() {
            Backlog::None
        } else if queues.normal_in_flight >= ENTRIES_IN_FLIGHT_MAX {
            Backlog::Blocked
        } else if queues.command_bytes >= ROUND_BYTES_MAX {
            Backlog::Full
        } else {
            Backlog::Partial { overlaps: queues.normal_in_flight > 0 }
        }
    }

    /// The next commands to send.
    pub(super) fn take_round(&self) -> Vec<Proposal> {
        let mut queues = self.queues.lock();
        let (mut count, mut bytes) = (0, 0);
        for length in queues.commands.iter().map(|proposal| proposal.bytes().len()) {
            if count > 0 && bytes + length > ROUND_BYTES_MAX {
                break;
            }
            (count, bytes) = (count + 1, bytes + length);
        }
        queues.command_bytes -= bytes;
        queues.commands.drain(..count).collect()
    }

    pub(super) fn refuse_commands(&self, why: &Failure) {
        let refused = {
            let mut queues = self.queues.lock();
            queues.command_bytes = 0;
            std::mem::take(&mut queues.commands)
        };
        refused.into_iter().for_each(|proposal| proposal.into_reply_to().send(Err(why.clone())));
    }

    /// Tickets an entry, and keeps its proposer until [`finish`](Self::finish).
    pub(super) fn launch(
        &self,
        mut proposal: Proposal,
        urgency: Urgency,
    ) -> (Ticket, bytes::Bytes) {
        let mut queues = self.queues.lock();
        queues.tickets_issued += 1;
        let ticket = Ticket { proposer: self.proposer, number: queues.tickets_issued };
        proposal.prepend(&ticket);
        let (entry, reply_to) = proposal.into_entry();
        queues.in_flight.insert(ticket.number, (urgency, reply_to));
        queues.normal_in_flight += usize::from(urgency == Urgency::Normal);
        (ticket, entry)
    }

    pub(super) fn issued(&self, ticket: Ticket) -> bool {
        ticket.proposer == self.proposer
    }

    pub(super) fn finish(&self, ticket: Ticket, outcome: Outcome) {
        let mut queues = self.queues.lock();
        let Some((urgency, reply_to)) = queues.in_flight.remove(&ticket.number) else { return };
        queues.normal_in_flight -= usize::from(urgency == Urgency::Normal);
        if !queues.commands.is_empty() {
            self.stirred.notify_one();
        }
        drop(queues);
        reply_to.send(outcome);
    }

    /// Tells everyone in flight that their outcome is unknown: this replica may never play it.
    pub(super) fn abandon_in_flight(&self) {
        let _abandoned = {
            let mut queues = self.queues.lock();
            queues.normal_in_flight = 0;
            std::mem::take(&mut queues.in_flight)
        };
        self.stirred.notify_one();
    }

    pub(super) fn close(&self) {
        self.queues.lock().closed = true;
        self.refuse_commands(&stopped());
        drop(self.take_urgent());
        self.abandon_in_flight();
    }
}

fn stopped() -> Failure {
    FailureKind::Unavailable.because("this replica has shut down; try another node")
}
