//! One stream's writes, from proposal to reply. They share a mailbox and one timer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use stratum_access::{Account, Charge};
use stratum_host::Instant;
use stratum_layers::fencing::Fence;
use stratum_layers::sessions::{SessionId, WriteId};
use stratum_stack::{Answer, Database, Dataset, DatasetId, Failure, FailureKind, Handle, Place};
use stratum_table_api::fields;
use stratum_table_api::limits::SMALL_BYTES_MAX;
use stratum_table_api::pb::{self, Code};
use stratum_table_api::shallow::{WriteResponse, reply::Response};
use stratum_types::LogId;

use super::outbox::{Outbox, Owed};
use super::{Frontend, PATIENCE, checks, translate};
use crate::{Change, Columns, Command, Mutation, Rejection, Table, Written};

const REPLY_WRITE: u32 = 4;
const RESPONSE_APPLIED: u32 = 1;
const RESPONSE_VERSION: u32 = 2;
const RESPONSE_ROW: u32 = 3;

type Outcome = Result<Answer<Table>, Failure>;

/// A write that is fit to propose.
pub(super) struct Prepared {
    command: Command,
    id: Option<WriteId>,
    fence: Option<Fence>,
}

impl Prepared {
    /// The request must have passed [`checks::request`].
    pub fn new(
        frontend: &Frontend,
        dataset: &Dataset,
        write: pb::WriteRequest,
    ) -> Result<Self, pb::Failure> {
        let table = dataset.id;
        let id = write.id.map(|id| write_id(frontend, dataset, &id)).transpose()?;
        let fence = write.fence.map(|it| fence(table, &it));
        let first_key = write.mutations.first().and_then(|first| first.key.as_ref());
        let partition = first_key.map(|key| key.partition.clone()).unwrap_or_default();
        let mutations = write.mutations.into_iter().map(mutation).collect::<Result<_, _>>()?;
        Ok(Self { command: Command::Write { table, partition, mutations }, id, fence })
    }
}

/// A write that reached a shard which has given its place away.
pub(super) struct Misrouted {
    pub owed: Owed,
    pub shard: LogId,
    pub place: Place,
    pub write: Prepared,
}

fn write_id(
    frontend: &Frontend,
    table: &Dataset,
    id: &pb::WriteId,
) -> Result<WriteId, pb::Failure> {
    let session = SessionId::parse(&id.session, &frontend.secret).map_err(translate)?;
    session.check_fit_for(table).map_err(translate)?;
    Ok(WriteId { session, request: id.request, settled_below: id.settled_below })
}

/// Each table has locks of its own, so that who may write one table cannot shut another's.
fn fence(table: DatasetId, fence: &pb::Fence) -> Fence {
    let lock = [&table.0.to_be_bytes(), fence.lock.as_bytes()].concat();
    Fence { lock: lock.into(), token: fence.token }
}

fn mutation(
    pb::Mutation { key, if_version, change }: pb::Mutation,
) -> Result<Mutation, pb::Failure> {
    let change = match change {
        Some(pb::mutation::Change::Put(put)) => {
            let columns = Columns::encode(put.columns);
            checks::row_size(columns.bytes())?;
            Some(match put.ttl_ms {
                0 => Change::Put(columns),
                ttl_ms => Change::PutFor { columns, ttl_ms },
            })
        }
        Some(pb::mutation::Change::Update(pb::mutation::Update { columns, remove, ttl_ms })) => {
            let (columns, remove) = (Columns::encode(columns), remove.into_iter().collect());
            Some(Change::Update { columns, remove, ttl_ms })
        }
        Some(pb::mutation::Change::Add(add)) => {
            Some(Change::Add { column: add.column, amount: add.amount })
        }
        Some(pb::mutation::Change::Delete(_)) => Some(Change::Delete),
        None => None,
    };
    Ok(Mutation { sort: key.unwrap_or_default().sort, if_version, change })
}

pub(super) struct Writes {
    /// By the order of proposal, which is also that of their deadlines.
    in_flight: BTreeMap<u64, InFlight>,
    proposed: u64,
    mailbox: Arc<Mutex<Mailbox>>,
    /// Set for the deadline of what was the oldest write then.
    alarm: Option<BoxFuture<'static, ()>>,
    /// For the exchange to send on.
    pub misrouted: Vec<Misrouted>,
}

struct InFlight {
    owed: Owed,
    deadline: Instant,
    shard: LogId,
    write: Prepared,
}

/// Where players leave outcomes.
struct Mailbox {
    outcomes: VecDeque<(u64, Outcome)>,
    reader: Option<Waker>,
    /// For the rows in them, which come whether or not the client is reading.
    charge: Charge,
}

impl Mailbox {
    fn push(&mut self, number: u64, outcome: Outcome) {
        self.account(&outcome, usize::saturating_add);
        self.outcomes.push_back((number, outcome));
        if let Some(reader) = self.reader.take() {
            reader.wake();
        }
    }

    fn pop(&mut self) -> Option<(u64, Outcome)> {
        self.outcomes.pop_front().inspect(|(_, it)| self.account(it, usize::saturating_sub))
    }

    fn account(&mut self, outcome: &Outcome, change: fn(usize, usize) -> usize) {
        if let Ok(Ok(Written { rows, .. })) = outcome {
            self.charge.set(change(self.charge.bytes(), rows.iter().map(|row| row.len()).sum()));
        }
    }
}

impl Writes {
    pub fn charging(account: &Account) -> Self {
        let mailbox = Mailbox { outcomes: VecDeque::new(), reader: None, charge: account.hold(0) };
        let (in_flight, proposed, alarm, misrouted) = Default::default();
        Self { in_flight, proposed, mailbox: Arc::new(Mutex::new(mailbox)), alarm, misrouted }
    }

    pub fn propose(&mut self, replica: &Handle<Table>, owed: Owed, write: Prepared, now: Instant) {
        self.proposed += 1;
        let (number, mailbox) = (self.proposed, self.mailbox.clone());
        let mut proposing =
            replica.propose(&write.command).by(owed.client).giving_way_above(SMALL_BYTES_MAX);
        if let Some(id) = write.id {
            proposing = proposing.with(id);
        }
        if let Some(fence) = &write.fence {
            proposing = proposing.with(fence.clone());
        }
        let (deadline, shard) = (now + PATIENCE, replica.replica().shard());
        self.in_flight.insert(number, InFlight { owed, deadline, shard, write });
        proposing.then(move |outcome| mailbox.lock().push(number, outcome));
    }

    /// Replies to the writes that have ended or are overdue. Unless the outbox fills, the task is
    /// woken when there are more.
    pub fn collect(&mut self, frontend: &Frontend, outbox: &mut Outbox, context: &mut Context) {
        if self.in_flight.is_empty() {
            return;
        }
        let mut mailbox = self.mailbox.lock();
        while let Some((number, outcome)) = mailbox.pop() {
            let Some(InFlight { owed, shard, write, .. }) = self.in_flight.remove(&number) else {
                continue;
            };
            let has_moved = outcome.as_ref().is_err_and(|it| it.kind == FailureKind::Moved);
            match has_moved.then(|| Table::place_of(&write.command)).flatten() {
                Some(place) => self.misrouted.push(Misrouted { owed, shard, place, write }),
                None => reply(owed, outcome, outbox),
            }
            if outbox.is_full() {
                return;
            }
        }
        mailbox.reader = Some(context.waker().clone());
        drop(mailbox);
        self.give_up_on_overdue(frontend, outbox, context);
    }

    fn give_up_on_overdue(
        &mut self,
        frontend: &Frontend,
        outbox: &mut Outbox,
        context: &mut Context,
    ) {
        while let Some((_, &InFlight { deadline, .. })) = self.in_flight.first_key_value() {
            let alarm = self.alarm.get_or_insert_with(|| frontend.host.sleep_until(deadline));
            if alarm.poll_unpin(context).is_pending() {
                return;
            }
            self.alarm = None;
            let now = frontend.host.now();
            while let Some(oldest) =
                self.in_flight.first_entry().filter(|it| it.get().deadline <= now)
            {
                frontend.host.mark("table.write_overdue");
                let why = "the write is not confirmed yet; send it again with the same WriteId";
                outbox.fail(oldest.remove().owed, Code::OutcomeUnknown.because(why));
            }
        }
    }
}

fn reply(owed: Owed, outcome: Outcome, outbox: &mut Outbox) {
    match outcome {
        Ok(Ok(written)) => reply_written(owed, &written, outbox),
        Ok(Err(Rejection::VersionDiffers)) => {
            outbox.reply(owed, &Response::Write(WriteResponse::default()));
        }
        Ok(Err(rejection)) => outbox.fail(owed, Code::Invalid.because(rejection.to_string())),
        Err(failure) if failure.kind == FailureKind::Overloaded => outbox.shed_owed(owed),
        Err(failure) => outbox.fail(owed, translate(failure)),
    }
}

fn reply_written(owed: Owed, Written { version, rows }: &Written, outbox: &mut Outbox) {
    let length = fields::integer_size(true.into())
        + fields::integer_size(*version)
        + rows.iter().map(|row| fields::size(row.len())).sum::<usize>();
    let out = outbox.begin(owed, fields::size(length));
    fields::begin(REPLY_WRITE, length, out);
    fields::put_integer(RESPONSE_APPLIED, true.into(), out);
    fields::put_integer(RESPONSE_VERSION, *version, out);
    rows.iter().for_each(|row| fields::put(RESPONSE_ROW, row, out));
}
