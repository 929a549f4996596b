//! Costly entries, which carry the commands that the [meter](crate::state::Meter) has postponed.
//!
//! A shard takes one at a time. Each names the turn that its proposer saw to be next, and does
//! nothing if another has taken that. So no two are in the log together, and whatever else was
//! waiting gets in between them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{Host, Instant, Timing};

use super::credit::{Class, Limit};
use super::inbox::Ticket;
use super::lane::Lane;
use super::scheduler::{Batch, Wait};
use super::{Replica, Shared, batch_size};
use crate::state::{Budget, COSTLY_TURN};
use crate::{Entry, FailureKind, Fault, LayerTxn, Outcome, Proposal, Read};

/// After its own entry a node waits this many times what that took, so that others get turns too.
const REST_FACTOR: u32 = 2;
const REST_MAX: Duration = Duration::from_millis(500);
/// Only a command of thousands of parts takes longer. Every node rests after that, whoever sent it,
/// or else such entries would follow one another from all nodes, with hardly a gap for small writes.
const USUAL_TIME_MAX: Duration = Duration::from_millis(100);
const COMMON_REST_MAX: Duration = Duration::from_millis(1500);
/// Smaller commands have too few parts to take long.
const LARGE_BYTES_MIN: usize = 16 << 10;
/// An entry that was sent is usually being applied by then.
const COMMIT_TIME: Duration = Duration::from_millis(200);
/// For this long after a long entry of its own, a client must wait while the node rests.
const LONG_ENTRY_REMEMBERED: Duration = Duration::from_secs(30);
const NODE_CHECK_PAUSE: Duration = Duration::from_millis(10);

/// Counts a shard's costly entries.
pub(super) type Turn = u64;

/// When a node may next send a large costly entry. All its replicas share one.
///
/// Such an entry may take a second and hundreds of megabytes, on each replica, and a table's owner
/// chooses how many shards it has. So a node sends none while it sends, applies or stores another, or rests
/// after one. Two nodes may still send at the same moment. Only clients that have sent long entries
/// wait for the rest, or else one of them with many shards would win every turn.
#[derive(Clone, Default)]
pub struct CostlyPace(Arc<Mutex<Pace>>);

#[derive(Default)]
struct Pace {
    /// Until then, an entry that this node has sent may be on its way.
    sending_until: Instant,
    /// When each of the large entries that are being applied or stored was begun.
    under_way: Vec<Instant>,
    rests_until: Instant,
    /// When each client's last long entry from this node was applied. It goes by name, since a client
    /// can get another number by connecting anew, or through another node.
    long_entries: BTreeMap<String, Instant>,
}

impl CostlyPace {
    fn try_claim(&self, client: &str, now: Instant) -> bool {
        let mut pace = self.0.lock();
        pace.long_entries.retain(|_, applied| now < *applied + LONG_ENTRY_REMEMBERED);
        let must_rest = now < pace.rests_until && pace.long_entries.contains_key(client);
        // No longer, since an entry may hang.
        pace.under_way.retain(|&began| now < began + Timing::CALL);
        let is_free = now >= pace.sending_until && pace.under_way.is_empty() && !must_rest;
        if is_free {
            pace.sending_until = now + COMMIT_TIME;
        }
        is_free
    }

    fn note_begun(&self, now: Instant) {
        let mut pace = self.0.lock();
        pace.sending_until = now;
        pace.under_way.push(now);
    }

    fn note_stored(&self, began: Instant) {
        let under_way = &mut self.0.lock().under_way;
        if let Some(index) = under_way.iter().position(|&it| it == began) {
            under_way.swap_remove(index);
        }
    }

    /// The `sender` is known only to the node that sent the entry.
    fn note_long_entry(&self, sender: Option<String>, now: Instant, rest: Duration) {
        let mut pace = self.0.lock();
        pace.rests_until = pace.rests_until.max(now + rest);
        pace.long_entries.extend(sender.map(|client| (client, now)));
    }
}

impl Shared {
    pub(crate) fn resend_as_costly(&self, mut postponed: Proposal) {
        let host = self.peers.host();
        host.mark("stack.postponed");
        self.postponed.inc();
        if postponed.0.terms.may_be_refused() {
            postponed.0.terms.send_by.get_or_insert(postponed.0.made + Timing::CALL);
        }
        self.inbox.push_to(Class::Costly, postponed, host.now());
    }
}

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
        let (began, is_large) = (host.now(), entry.bytes().len() >= LARGE_BYTES_MIN);
        if is_large {
            self.shared.costly_pace.note_begun(began);
        }
        let outcome = entry.apply(txn)?;
        let (is_own, was_full) = (inbox.issued(ticket), txn.meter.is_step_done());
        inbox.with_costly(|costly| {
            costly.next_turn = next + 1;
            costly.unstored = Some(Unstored { began, is_large, is_own, was_full });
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
    rests_until: Instant,
    /// The last batch, and the next. What an entry does not reach is sent again, so batches are
    /// kept near what one does.
    sent_weight: usize,
    batch_weight: usize,
    /// Whose large command is in the batch that is in flight.
    large_sender: Option<String>,
    unstored: Option<Unstored>,
}

/// A costly entry that has been applied. It ends its apply batch, which is stored next.
struct Unstored {
    began: Instant,
    is_large: bool,
    is_own: bool,
    was_full: bool,
}

impl Costly {
    /// The next commands, unless this shard rests, or they have to wait for another shard's.
    pub fn take_batch(&mut self, pace: &CostlyPace, now: Instant) -> Result<Batch, Wait> {
        if now >= self.rests_until {
            self.large_sender = self.next_large_sender(now);
            if self.large_sender.as_ref().is_some_and(|client| !pace.try_claim(client, now)) {
                self.rests_until = now + NODE_CHECK_PAUSE;
            }
        }
        if now < self.rests_until {
            return Err(Wait { limit: Limit::Rest, until: self.rests_until });
        }
        let weight_before = self.lane.weight();
        let commands = self.lane.take_batch(self.batch_weight, now);
        self.sent_weight = weight_before - self.lane.weight();
        Ok(Batch { class: Class::Costly, commands })
    }

    /// Who has a large command in the next batch that is still wanted.
    fn next_large_sender(&self, now: Instant) -> Option<String> {
        let mut next = self.lane.next_batch(self.batch_weight);
        next.find(|it| it.bytes().len() >= LARGE_BYTES_MIN && it.0.terms.is_wanted(now))
            .map(|it| it.sender().into())
    }

    /// Begins the rests that a costly entry has earned, if the batch that is now stored had one.
    pub fn note_stored(&mut self, pace: &CostlyPace, host: &Host) {
        let Some(Unstored { began, is_large, is_own, was_full }) = self.unstored.take() else {
            return;
        };
        let now = host.now();
        let took = now - began;
        if is_own {
            let weight = if was_full { self.sent_weight / 2 } else { self.sent_weight * 2 };
            self.batch_weight = weight.min(batch_size::WEIGHT_MAX);
            self.rests_until = now + (took * REST_FACTOR).min(REST_MAX);
        }
        let rest = (took.saturating_sub(USUAL_TIME_MAX) * REST_FACTOR).min(COMMON_REST_MAX);
        self.rests_until = self.rests_until.max(now + rest);
        if is_large {
            if !rest.is_zero() {
                // Nodes wake at different times, so that the later ones find the first one's entry.
                let sender = self.large_sender.clone().filter(|_| is_own);
                pace.note_long_entry(sender, now, host.jitter(rest));
            }
            pace.note_stored(began);
        }
    }
}
