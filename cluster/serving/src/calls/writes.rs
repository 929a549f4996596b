//! One stream's writes to replicas on this node. They share a mailbox and one timer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use stratum_access::Charge;
use stratum_host::{Host, Instant};
use stratum_stack::{Answer, Caller, Database, Failure, FailureKind, Gathered, Handle};
use stratum_types::{LogId, wire};

use super::debts::Payer;
use super::{Owed, Replies};
use crate::limits::unconfirmed;
use crate::propose::Write;
use crate::{Query, Served};

type Outcome<D> = Result<Answer<D>, Failure>;
/// Each with its write's number, and its size.
type Outcomes<D> = VecDeque<(u64, usize, Outcome<D>)>;

pub(super) struct Writes<D: Database> {
    /// By the order of proposal, which is also that of their deadlines.
    in_flight: BTreeMap<u64, Box<InFlight<D>>>,
    proposed: u64,
    /// From the first write on.
    mailbox: Option<Arc<Mutex<Mailbox<D>>>>,
    /// From the mailbox, so that no player waits while they are answered. It still pays for them.
    taken: Outcomes<D>,
    caller: Option<Caller>,
    /// Set for the deadline of what was the oldest write then.
    alarm: Option<BoxFuture<'static, ()>>,
    /// Those that reached a shard which has given their place away, to be sent on.
    pub moved: Vec<InFlight<D>>,
    /// Those whose place a transaction holds, to wait at their shard's leader.
    pub held: Vec<InFlight<D>>,
}

pub(super) struct InFlight<D: Database> {
    pub owed: Owed,
    pub deadline: Instant,
    pub shard: LogId,
    pub job: Write<D>,
}

/// Where players leave outcomes.
struct Mailbox<D: Database> {
    outcomes: Outcomes<D>,
    reader: Option<Waker>,
    /// The outcomes come whether or not the client is reading.
    charge: Charge,
}

impl<D: Database> Mailbox<D> {
    fn push(&mut self, number: u64, outcome: Outcome<D>) {
        // What is this small was paid for with the call, and need not touch the account.
        let bytes = Some(wire::size(&outcome)).filter(|&bytes| bytes > 64).unwrap_or(0);
        if bytes > 0 {
            self.charge.set(self.charge.bytes() + bytes);
        }
        self.outcomes.push_back((number, bytes, outcome));
        if let Some(reader) = self.reader.take() {
            reader.wake();
        }
    }

    /// Moves all to `taken`, which must be empty. If there are none, the next one wakes the task.
    fn take_all(&mut self, taken: &mut Outcomes<D>, context: &Context) {
        std::mem::swap(&mut self.outcomes, taken);
        self.reader = taken.is_empty().then(|| context.waker().clone());
    }

    fn uncharge(&mut self, bytes: usize) {
        self.charge.set(self.charge.bytes() - bytes);
    }
}

impl<D: Database> Default for Writes<D> {
    fn default() -> Self {
        let (in_flight, proposed, mailbox, taken, caller, alarm, moved, held) = Default::default();
        Self { in_flight, proposed, mailbox, taken, caller, alarm, moved, held }
    }
}

impl<D: Database> Writes<D> {
    pub fn propose(
        &mut self,
        served: &Served<D>,
        (replica, others): (&Handle<D>, &mut Gathered),
        owed: Owed,
        job: Write<D>,
        made: Instant,
    ) {
        let new_mailbox = || {
            let charge = served.account.hold(0);
            Arc::new(Mutex::new(Mailbox { outcomes: VecDeque::new(), reader: None, charge }))
        };
        self.proposed += 1;
        let (number, mailbox) =
            (self.proposed, self.mailbox.get_or_insert_with(new_mailbox).clone());
        let proposing =
            job.prepare(served, replica, made).wanted_by(self.caller.get_or_insert_default());
        let (shard, deadline) = (replica.replica().shard(), made + served.patience());
        self.in_flight.insert(number, Box::new(InFlight { owed, deadline, shard, job }));
        proposing.then_among(others, move |outcome| mailbox.lock().push(number, outcome));
    }

    /// Replies to the writes that have ended or are overdue. Unless that fills the turn, the task
    /// is woken when there are more.
    pub fn collect<Q: Query<Database = D>>(
        &mut self,
        host: &Host,
        payer: &mut Payer<impl Replies<Query = Q>>,
        context: &mut Context,
    ) {
        let Some(mailbox) = self.mailbox.as_ref().filter(|_| !self.in_flight.is_empty()) else {
            return;
        };
        loop {
            if self.taken.is_empty() {
                mailbox.lock().take_all(&mut self.taken, context);
            }
            let Some((number, bytes, outcome)) = self.taken.pop_front() else { break };
            if bytes > 0 {
                mailbox.lock().uncharge(bytes);
            }
            let Some(write) = self.in_flight.remove(&number) else { continue };
            match outcome {
                Err(Failure { kind: FailureKind::Moved, .. }) => self.moved.push(*write),
                Err(Failure { kind: FailureKind::Held, .. }) => self.held.push(*write),
                outcome => payer.written(write.owed, outcome),
            }
            if payer.is_full() {
                return;
            }
        }
        while let Some(owed) = self.next_overdue(host, context) {
            host.mark("serving.write_overdue");
            payer.fail(owed, &unconfirmed());
        }
    }

    fn next_overdue(&mut self, host: &Host, context: &mut Context) -> Option<Owed> {
        loop {
            let oldest = self.in_flight.first_entry()?;
            let deadline = oldest.get().deadline;
            if self.alarm.is_none() && deadline <= host.now() {
                return Some(oldest.remove().owed);
            }
            let alarm = self.alarm.get_or_insert_with(|| host.sleep_until(deadline));
            if alarm.poll_unpin(context).is_pending() {
                return None;
            }
            self.alarm = None;
        }
    }
}
