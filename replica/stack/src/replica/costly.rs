//! Costly entries, which carry the commands that the [meter](crate::state::Meter) has postponed.
//!
//! A shard takes one at a time. Each names the turn that its proposer saw to be next, and does
//! nothing if another has taken that. So no two are in the log together, and whatever else was
//! waiting gets in between them.

use std::time::Duration;

use stratum_host::Instant;

use super::inbox::Ticket;
use super::lane::Lane;
use super::{Replica, batch_size};
use crate::state::{Budget, COSTLY_TURN};
use crate::{Entry, FailureKind, Fault, LayerTxn, Outcome, Proposal, Read};

/// After its own entry a node waits this many times what that took, so that others get turns too.
const REST_FACTOR: u32 = 2;
const REST_MAX: Duration = Duration::from_millis(500);
/// Only a command of thousands of parts takes longer. Every node rests after that, whoever sent it,
/// or else such entries would follow one another from all nodes, with hardly a gap for small writes.
const USUAL_TIME_MAX: Duration = Duration::from_millis(100);
const COMMON_REST_MAX: Duration = Duration::from_millis(1500);

/// Counts a shard's costly entries.
pub(super) type Turn = u64;

impl Replica {
    pub(super) fn apply_costly(
        &self,
        txn: &mut LayerTxn,
        (ticket, claimed): (Ticket, Turn),
        entry: Entry,
    ) -> Result<Outcome, Fault> {
        let (host, inbox) = (self.shared.peers.host(), &self.shared.inbox);
        let next: Turn = txn.get_value(COSTLY_TURN)?.unwrap_or_default();
        if claimed != next {
            host.mark("stack.overtaken");
            inbox.with_costly(|costly| costly.next_turn = next);
            return Ok(Err(FailureKind::Postponed.because("another costly entry came first")));
        }
        txn.put_value(COSTLY_TURN, &(next + 1));
        txn.end_batch();
        txn.meter.begin_entry(Budget::Costly);
        let began = host.now();
        let outcome = entry.apply(txn)?;
        let (was_full, now) = (txn.meter.is_step_done(), host.now());
        inbox.with_costly(|costly| {
            costly.next_turn = next + 1;
            if inbox.issued(ticket) {
                costly.note_applied(was_full, now - began, now);
            }
            let rest = (now - began).saturating_sub(USUAL_TIME_MAX) * REST_FACTOR;
            if !rest.is_zero() {
                costly.rests_until = costly.rests_until.max(now + rest.min(COMMON_REST_MAX));
            }
        });
        Ok(outcome)
    }
}

/// One replica's postponed commands.
#[derive(Default)]
pub(super) struct Costly {
    pub lane: Lane,
    /// A wrong guess, as after a start, costs one overtaken entry.
    pub next_turn: Turn,
    pub rests_until: Instant,
    /// The last batch, and the next. What an entry does not reach is sent again, so batches are
    /// kept near what one does.
    sent_weight: usize,
    batch_weight: usize,
}

impl Costly {
    pub fn take_batch(&mut self, now: Instant) -> Vec<Proposal> {
        let weight_before = self.lane.weight();
        let batch = self.lane.take_batch(self.batch_weight, now);
        self.sent_weight = weight_before - self.lane.weight();
        batch
    }

    /// This replica's own entry has had its turn.
    fn note_applied(&mut self, was_full: bool, took: Duration, now: Instant) {
        let weight = if was_full { self.sent_weight / 2 } else { self.sent_weight * 2 };
        self.batch_weight = weight.min(batch_size::WEIGHT_MAX);
        self.rests_until = now + (took * REST_FACTOR).min(REST_MAX);
    }
}
