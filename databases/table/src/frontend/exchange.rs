//! The calls of one stream: each is checked, finds its table, and goes to the serving path.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use prost::Message;
use stratum_access::{Keys, Permit};
use stratum_host::Instant;
use stratum_serving::{Call, Calls, Effect, FromSettings, Owed, Replies, Served};
use stratum_stack::{Answer, Dataset};
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::{Failure, Mutation};
use stratum_table_api::shallow::reply::Response;
use stratum_types::wire;

use super::global::look_ups::{self, LookUp, Next};
use super::global::writes::minds;
use super::metering::{self, Admission, Grouping};
use super::outbox::Outbox;
use super::plain_get::PlainGet;
use super::plain_look_up::PlainLookUp;
use super::plain_put::PlainPut;
use super::reads::Read;
use super::writes::Prepared;
use super::{
    Frontend, Tables, checks, claims, find, global, rights, transactions, translate, writes,
};
use crate::state::global::GlobalIndex;
use crate::{Command, Table};

const MUTATION_BYTES: usize = 512;
/// A transaction's part has a future, a job and a copy at its coordinator.
const PART_BYTES: usize = 4 << 10;
pub(super) const COLUMN_BYTES: usize = 128;

pub(super) struct Exchange {
    frontend: Arc<Frontend>,
    permit: Permit,
    calls: Calls<Read>,
    /// The table of this turn's last call, which is usually that of the next.
    last_table: Option<Arc<Dataset>>,
    last_name: String,
    /// This turn's last that was decoded. Another like it would pass the same checks.
    last_look_up: Option<Arc<LookUp>>,
    /// Calls for tables that this node had not heard of.
    strangers: FuturesUnordered<BoxFuture<'static, Stranger>>,
    indexes: FromSettings<Vec<GlobalIndex>>,
    /// Those that take several steps, such as transactions.
    long_calls: FuturesUnordered<BoxFuture<'static, (Owed, Result<Ended, Failure>)>>,
    pub grouping: Grouping,
    pub outbox: Outbox,
    /// When the message came whose calls are being admitted.
    pub arrived: Instant,
}

type Stranger = (Owed, Request, usize, Result<Arc<Dataset>, Failure>);

enum Ended {
    Written(Answer<Table>),
    With(Response),
}

impl Exchange {
    pub fn new(frontend: Arc<Frontend>, permit: Permit) -> Self {
        Self {
            calls: frontend.served.by(permit.account()).calls(),
            outbox: Outbox::new(frontend.clone()),
            arrived: frontend.served.host().now(),
            grouping: Grouping::Separate,
            last_table: None,
            last_name: String::new(),
            last_look_up: None,
            strangers: FuturesUnordered::new(),
            indexes: FromSettings::default(),
            long_calls: FuturesUnordered::new(),
            frontend,
            permit,
        }
    }

    pub fn served(&self) -> &Served<Table> {
        self.calls.served()
    }

    pub fn wants_calls(&self) -> bool {
        self.calls.wants_more()
    }

    /// Whether every call has its reply, and those have been taken.
    pub fn is_settled(&self) -> bool {
        self.calls.is_settled() && self.outbox.is_empty()
    }

    /// Takes a call of `bytes` bytes, which will get exactly one reply.
    pub fn admit(&mut self, tag: u64, bytes: usize, request: Request) {
        let checked = checks::request(&request).and_then(|()| rights::call(&self.permit, &request));
        if let Err(failure) = checked {
            return self.refuse(tag, failure);
        }
        let held = bytes + decoded_bytes(&request);
        let Some(owed) = self.calls.admit(tag, held, request.is_write()) else {
            return self.outbox.shed(tag);
        };
        let owed = owed.arrived_at(self.arrived);
        let Some(table) = self.known(request.table().as_bytes()).cloned() else {
            let served = self.served().clone();
            return self.strangers.push(Box::pin(async move {
                let table = find(&served, request.table()).await;
                (owed, request, bytes, table)
            }));
        };
        self.begin(owed, request, bytes, &table);
    }

    /// The same, if the get is sound and its table is known. Says whether it took the call.
    pub fn admit_plain(&mut self, get: &PlainGet, bytes: usize) -> bool {
        let PlainGet { tag, table, partition, sort } = *get;
        let Some(table) = self.known(table).map(|table| table.id) else { return false };
        let may_read = rights::may_read(&self.permit, &self.last_name, Keys::One(partition));
        if !may_read || checks::key_parts(partition, sort).is_err() {
            return false;
        }
        let call = Call { row: sort, bytes, ..Effect::Read.on(partition) };
        self.admit_read(tag, bytes, call, || Read::get(table, partition, sort));
        true
    }

    /// The same, for a look-up that is like the last.
    pub fn admit_plain_look_up(&mut self, call: &PlainLookUp, bytes: usize) -> bool {
        if self.last_look_up.is_none() || self.known(call.table).is_none() {
            return false;
        }
        let came = self.calls.expect_second_read();
        let known = self.last_look_up.as_ref().zip(self.last_table.as_ref());
        let Some(look_up) = known.and_then(|(last, table)| last.alike(table, call, came)) else {
            return false;
        };
        let (held, counted) = (bytes + COLUMN_BYTES, Call { bytes, ..Effect::Read.on(b"") });
        self.admit_read(call.tag, held, counted, || Read::entries(Arc::new(look_up)));
        true
    }

    /// The same, for a put.
    pub fn admit_plain_put(&mut self, put: &PlainPut, bytes: usize) -> bool {
        let PlainPut { tag, partition, sort, .. } = *put;
        // It is put back, which costs less than to count one more owner of it on every core.
        let Some(table) = self.known(put.table).is_some().then(|| self.last_table.take()).flatten()
        else {
            return false;
        };
        let attached = rights::may_write(&self.permit, &self.last_name, Keys::One(partition))
            .then(|| writes::attachments(&self.frontend, &self.permit, &table, (&put.id, &None)));
        let attached = attached.and_then(Result::ok);
        let is_taken = attached.is_some();
        if let Some((attachments, unclaimed)) = attached {
            let held = bytes + MUTATION_BYTES + put.column_count() * COLUMN_BYTES;
            match self.calls.admit(tag, held, true) {
                Some(owed) => {
                    let mut owed = owed.arrived_at(self.arrived);
                    let call = Effect::Write.on(partition);
                    let call = Call { table: &self.last_name, row: sort, bytes, ..call };
                    let checked = self.served().meter().check(&mut owed.ticket, call);
                    let command = put.to_command(table.id);
                    let write = Prepared { command, attachments, unclaimed };
                    match Admission::of(checked.map(|()| Default::default()), put.id.is_some()) {
                        Admission::Granted(_) => self.send(owed, write, None, &table),
                        Admission::OnlyIfRetry(why) => self.send(owed, write, Some(why), &table),
                        Admission::Refused(why) => {
                            self.outbox.refuse(self.calls.withdraw(owed), why)
                        }
                    }
                }
                None => self.outbox.shed(tag),
            }
        }
        self.last_table = Some(table);
        is_taken
    }

    /// For one of the last table that has passed its checks, and takes `held` bytes of memory.
    #[inline]
    fn admit_read(&mut self, tag: u64, held: usize, call: Call, read: impl FnOnce() -> Read) {
        let Some(mut owed) = self.calls.admit(tag, held, false) else {
            return self.outbox.shed(tag);
        };
        let call = Call { table: &self.last_name, ..call };
        match self.served().meter().check(&mut owed.ticket, call) {
            Ok(()) => self.calls.read(owed.arrived_at(self.arrived), read()),
            Err(over) => self.outbox.refuse(self.calls.withdraw(owed), metering::refusal(over)),
        }
    }

    /// For a call that has not been admitted.
    pub fn refuse(&mut self, tag: u64, failure: Failure) {
        self.served().meter().count_refusal();
        self.outbox.refuse(tag, failure);
    }

    /// The same, as overloaded.
    pub fn shed(&mut self, tag: u64) {
        self.served().meter().count_refusal();
        self.outbox.shed(tag);
    }

    fn known(&mut self, name: &[u8]) -> Option<&Arc<Dataset>> {
        if self.last_table.is_none() || self.last_name.as_bytes() != name {
            let name = str::from_utf8(name).ok()?;
            self.last_table = Some(self.served().known(name)?);
            name.clone_into(&mut self.last_name);
        }
        self.last_table.as_ref()
    }

    /// Does a turn's work, and says whether that was all that can be done now. If so, the task is
    /// woken when there is more.
    pub fn advance(&mut self, context: &mut Context) -> bool {
        (self.last_table, self.last_look_up) = (None, None);
        while let Poll::Ready(Some((owed, request, bytes, table))) =
            self.strangers.poll_next_unpin(context)
        {
            match table {
                Ok(table) => self.begin(owed, request, bytes, &table),
                Err(failure) => self.outbox.refuse(self.calls.withdraw(owed), failure),
            }
        }
        loop {
            if !self.long_calls.is_empty() {
                self.answer_long_calls(context);
            }
            let is_done = self.calls.advance(context, &mut self.outbox);
            if self.outbox.look_ups.is_empty() {
                return is_done;
            }
            self.continue_look_ups();
        }
    }

    /// The second step counts as a call of its own, so that quotas see the row's bytes.
    fn continue_look_ups(&mut self) {
        for (tag, look_up, entries) in std::mem::take(&mut self.outbox.look_ups) {
            let bytes = look_up.bytes() + entries.as_ref().map_or(0, wire::size);
            let Some(mut owed) = self.calls.admit(tag, bytes, false) else {
                self.outbox.shed(tag);
                continue;
            };
            let call = Call { table: &look_up.name, is_follow_up: true, ..Effect::Read.on(b"") };
            let _never_refused = self.served().meter().check(&mut owed.ticket, call);
            let came = look_up.came;
            match look_up.next(&self.frontend, &self.permit, entries) {
                Next::Get(read) => self.calls.read_again(owed, read, came),
                Next::Finish(rest) if self.calls.admit_more(&mut owed, PART_BYTES) => {
                    self.await_reply(owed, rest.map(|it| it.map(Response::LookUp)));
                }
                Next::Finish(_) => self.outbox.shed(self.calls.withdraw(owed)),
            }
        }
    }

    fn await_reply(
        &mut self,
        owed: Owed,
        answering: impl Future<Output = Result<Response, Failure>> + Send + 'static,
    ) {
        self.long_calls.push(Box::pin(answering.map(|answer| (owed, answer.map(Ended::With)))));
    }

    fn answer_long_calls(&mut self, context: &mut Context) {
        while let Poll::Ready(Some((mut owed, answer))) =
            pin!(tokio::task::unconstrained(self.long_calls.next())).poll(context)
        {
            let answer = std::mem::take(&mut owed.ticket).end_with(answer);
            let tag = self.calls.withdraw(owed);
            match answer {
                Ok(Ended::Written(answer)) => self.outbox.written(tag, answer),
                Ok(Ended::With(response)) => self.outbox.reply(tag, &response),
                Err(failure) => self.outbox.refuse(tag, failure),
            }
        }
    }

    fn begin(&mut self, mut owed: Owed, request: Request, bytes: usize, table: &Dataset) {
        let (mut tickets, refusal) =
            match self.grouping.admit(self.calls.served(), &mut owed.ticket, &request, bytes) {
                Admission::Granted(tickets) => (tickets, None),
                Admission::OnlyIfRetry(refusal) => (Default::default(), Some(refusal)),
                Admission::Refused(why) => {
                    return self.outbox.refuse(self.calls.withdraw(owed), why);
                }
            };
        let permit = &self.permit;
        let prepared = match request {
            Request::Get(get) => {
                let key = get.key.unwrap_or_default();
                return self.calls.read(owed, Read::get(table.id, &key.partition, &key.sort));
            }
            Request::Transact(request) => {
                let answering =
                    transactions::answer(self.frontend.clone(), permit.clone(), request, refusal);
                return self.await_reply(owed, async move {
                    let answer = answering.await;
                    let results = answer.iter().flat_map(|it| &it.results);
                    tickets.count_answers(results.map(Message::encoded_len));
                    tickets.end_with(answer).map(Response::Transact)
                });
            }
            Request::LookUp(mut request) => {
                if let Some(stamp) = look_ups::take_stamp(&mut request)
                    && stamp != look_ups::stamp_of(self.served(), table.id)
                {
                    let served = self.served().clone();
                    return self.await_reply(owed, async move {
                        Err(look_ups::refuse_page(&served, &request.table, stamp).await)
                    });
                }
                let checked = self.frontend.tables.check_format();
                let came = self.calls.expect_second_read();
                let indexes = self.indexes.get(table, global::indexes_of).map_or(&[][..], |it| it);
                match checked.and_then(|()| LookUp::new((table, indexes), request, came)) {
                    Ok(look_up) => {
                        let look_up = self.last_look_up.insert(Arc::new(look_up)).clone();
                        return self.calls.read(owed, Read::entries(look_up));
                    }
                    Err(failure) => Err(failure),
                }
            }
            Request::Scan(scan) => return self.calls.read(owed, Read::scan(table.id, scan)),
            Request::Write(write) => writes::prepare(&self.frontend, permit, table, write),
            Request::ConditionalWrite(write) => {
                writes::prepare_conditional(&self.frontend, permit, table, write)
            }
        };
        match prepared {
            Ok(write) => self.send(owed, write, refusal, table),
            Err(failure) => self.outbox.refuse(self.calls.withdraw(owed), failure),
        }
    }

    /// With a quota's `refusal`, it only asks for the answer to an earlier try.
    fn send(
        &mut self,
        owed: Owed,
        write: Prepared,
        refusal: Option<stratum_stack::Failure>,
        table: &Dataset,
    ) {
        if let Some(why) = refusal {
            return self.calls.recall(owed, write.command, write.attachments, why);
        }
        match self.may_change_global_index(table, &write.command) {
            false if write.unclaimed.is_none() => {
                self.calls.propose(owed, write.command, write.attachments)
            }
            is_indexed => self.write_in_steps(owed, write, is_indexed),
        }
    }

    fn may_change_global_index(&mut self, table: &Dataset, write: &Command) -> bool {
        self.indexes.get(table, global::indexes_of).is_some_and(|indexes| minds(indexes, write))
    }

    /// For one that may change a global index, or whose ID must be claimed.
    fn write_in_steps(&mut self, mut owed: Owed, write: Prepared, is_indexed: bool) {
        let Prepared { command, attachments, unclaimed } = write;
        // An indexed one is copied for each of its steps, and most such writes have two or three parts.
        let bytes = if is_indexed { 3 * (wire::size(&command) + PART_BYTES) } else { PART_BYTES };
        if !self.calls.admit_more(&mut owed, bytes) {
            return self.outbox.shed(self.calls.withdraw(owed));
        }
        let Tables(served) = self.frontend.tables.by(self.permit.account());
        let writing = async move {
            if let Some(id) = unclaimed {
                claims::claim(&served, id, std::slice::from_ref(&command)).await?;
            }
            match is_indexed {
                true => Tables(served).write(command, attachments).await,
                false => served.propose(command).with_all(attachments).await,
            }
        };
        let ended = |answer: Result<_, _>| (owed, answer.map(Ended::Written).map_err(translate));
        self.long_calls.push(Box::pin(writing.map(ended)));
    }
}

/// About what a request takes in memory besides its bytes: most for many small columns.
fn decoded_bytes(request: &Request) -> usize {
    let of =
        |all: &[Mutation]| all.len() * MUTATION_BYTES + checks::columns_named(all) * COLUMN_BYTES;
    match request {
        Request::Get(_) | Request::Scan(_) => 0,
        Request::LookUp(look_up) => look_up.values.len() * COLUMN_BYTES,
        Request::Write(write) | Request::ConditionalWrite(write) => of(&write.mutations),
        Request::Transact(transaction) => {
            let parts = transaction.parts.iter();
            parts.map(|it| PART_BYTES + of(&it.mutations) + it.gets.len() * MUTATION_BYTES).sum()
        }
    }
}
